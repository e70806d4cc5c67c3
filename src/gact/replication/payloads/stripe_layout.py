"""Which nodes carry which piece of a striped payload.

The nodes of each zone form groups, and member i of every group relays *stripe* i. The leader sends
a stripe's piece to one of them, the *root*. The root sends it to the stripe's other relays, and
each relay to its own group. A node thus sends no piece but that of its own stripe, so a message
needs no index. A constant layout keeps the connections between zones warm, so it changes only while
the QCs name the running nodes. Those then come first in each group: the layout is *packed*.
"""

from collections.abc import Iterable, Sequence
from functools import lru_cache
from itertools import accumulate, chain, groupby

import numpy as np

from gact.arrays import BoolArray
from gact.core.config import ClusterConfig
from gact.core.local import flag_less, look_up
from gact.crypto.bitmaps import has_node, unpack_bitmap
from gact.crypto.hashing import hash_fields
from gact.replication.payloads.reed_solomon import MAX_PIECE_COUNT

OPEN_ROUND_COUNT = 32
"""A node collects the pieces of this many rounds at once: on a lossy path they take seconds."""

REPAIR_ROUND_COUNT = 4
"""It asks for missing pieces, and answers such queries, only in the newest of those rounds."""

_GROUP_NODE_COUNT = 30
_MAX_ADOPTED_GROUP_COUNT = 3
_MIN_ZONE_NODE_COUNTS = 4, 24  # the bounds of a sixth of all nodes

Group = tuple[int, ...]


class StripeLayout:
    def __init__(self, config: ClusterConfig, voters: bytes | None = None) -> None:
        """With `voters`, the layout is packed for the QC that they have signed."""
        node_count, self.is_packed = config.node_count, voters is not None

        def is_omitted(node: int) -> bool:
            return voters is not None and not has_node(voters, node)

        self.zones = tuple(
            tuple(tuple(sorted(group, key=is_omitted)) for group in _deal_groups(config, nodes))
            for nodes in _list_zones(config)
        )
        self.groups = groups = tuple(group for zone in self.zones for group in zone)
        self._has_distant_zones = len(self.zones) > 1 and config.max_round_trip_us > 0
        self.stripe_count = min(MAX_PIECE_COUNT, *map(len, groups))
        signer_count = min(len(group) - sum(map(is_omitted, group)) for group in groups)
        self.usable_count = min(self.stripe_count, signer_count)  # no relay of these is omitted
        positions = sorted(
            (node, index, stripe)
            for index, group in enumerate(groups)
            for stripe, node in enumerate(group)
        )
        self.group_indexes = tuple(index for _, index, _ in positions)
        self.stripes = tuple(stripe for _, _, stripe in positions)
        self.stripe_bits = tuple((item < self.stripe_count) << item for item in self.stripes)
        zone_bounds = (0, *accumulate(map(len, self.zones)))
        self._zone_ranges = [
            range(*zone_bounds[index : index + 2])
            for index, zone in enumerate(self.zones)
            for _ in zone
        ]
        # By node, the index of the first group of its zone.
        self.zone_indexes = tuple(self._zone_ranges[index].start for index in self.group_indexes)
        # Each stripe's relays twice, so that any rotation of them is a range.
        self._relays = tuple(
            group[stripe] for stripe in range(self.stripe_count) for group in groups * 2
        )
        self._relay_starts = tuple(
            2 * len(groups) * self.stripes[node] + self._zone_ranges[self.group_indexes[node]].stop
            for node in range(node_count)
        )
        # Likewise each zone's groups. The slowest links are served first, since they need longest,
        # and omitted nodes last.
        repeated = [group for zone in self.zones for group in zone * 2]
        self._members = tuple(
            chain.from_iterable(sorted(group, key=is_omitted) for group in map(reversed, repeated))
        )
        bounds = (0, *accumulate(map(len, repeated)))
        starts = [bounds[index + zone.start] for index, zone in enumerate(self._zone_ranges)]
        self._starts = tuple(starts[index] for index in self.group_indexes)
        self._neighbors = tuple(chain(*map(self._order_groups, range(len(groups)))))
        # By node, the rank among its neighbors of its group's counterpart in the next zone.
        self.remote_ranks = tuple(
            (len(self._zone_ranges[index]) - 1 + index - start) % max(len(groups) - 1, 1)
            for index, start in zip(self.group_indexes, self.zone_indexes, strict=True)
        )
        self._group_array = np.array(self.group_indexes)
        self._group_sizes = np.array([len(group) for group in groups])
        self._successors = np.arange(node_count)  # the same stripe's relay in the zone's next group
        for zone in self.zones:
            for group, following in zip(zone, zone[1:] + zone[:1], strict=True):
                self._successors[list(group[: self.stripe_count])] = following[: self.stripe_count]
        self.find_absent_nodes = lru_cache(3)(self._find_absent_nodes)
        self._list_stops = lru_cache(REPAIR_ROUND_COUNT)(self._compute_stops)

    def get_index(self, stripe: int, leader: int) -> int:
        """Return the index of the stripe's piece. The leader's own stripe carries none."""
        return stripe - flag_less(self.stripes[leader], stripe)

    def get_stripe(self, index: int, leader: int) -> int:
        return index + (index >= self.stripes[leader])

    def get_zone_groups(self, node: int) -> Sequence[Group]:
        indexes = self._zone_ranges[self.group_indexes[node]]
        return self.groups[indexes.start : indexes.stop]

    def list_roots(self, leader: int, indexes: Iterable[int], offset: int = 0) -> list[int]:
        """The roots are in the first group of the leader's zone, or `offset` groups after it."""
        group = self.groups[(self.zone_indexes[leader] + offset) % len(self.groups)]
        return [group[self.get_stripe(index, leader)] for index in indexes]

    def get_receivers(self, relay: int, voters: bytes) -> tuple[tuple[int, ...], int, int]:
        """Return nodes, and the bounds of those that `relay` serves if `voters` signed the parent.

        They are its group, and the zone's next groups as long as their relays are absent.
        """
        return self._members, look_up(self._starts, relay), look_up(self._list_stops(voters), relay)

    def get_relays(self, root: int) -> tuple[tuple[int, ...], int, int]:
        """Return nodes, and the start and count of the relays of `root`'s stripe: its zone last."""
        return self._relays, look_up(self._relay_starts, root), len(self.groups)

    def get_neighbor_group(self, node: int, rank: int) -> int:
        """Return the index of a group for `node` to fetch from. Lower ranks are in its zone."""
        group_count = len(self.groups)
        row = look_up(self.group_indexes, node) * group_count
        return look_up(self._neighbors, row + rank % group_count)

    def list_group_relays(
        self, group_index: int, stripes: Iterable[int]
    ) -> tuple[tuple[int, ...], list[int]]:
        """Return nodes, and the index of the group's relay of each stripe."""
        return self._relays, [2 * len(self.groups) * stripe + group_index for stripe in stripes]

    def names_running_nodes(
        self, leader: int, voters: bytes, earlier_voters: bytes, was_packed: bool
    ) -> bool:
        """Return whether two QCs agree, reach into every group, and also omit nodes near `leader`.

        Otherwise they may just omit distant nodes. After a packed round, any zone may be complete.
        """
        is_absent = self.find_absent_nodes(voters)
        stable_count = np.count_nonzero(is_absent & self.find_absent_nodes(earlier_voters))
        omitted_count = len(is_absent) - int.from_bytes(voters, "little").bit_count()
        if not self._has_distant_zones or 8 * stable_count <= 7 * omitted_count:
            return False
        # The slower half of a group can miss a QC at any distance.
        nodes = [
            node for group in self.get_zone_groups(leader) for node in group[: len(group) // 2]
        ]
        near_fraction = is_absent[nodes].mean()
        return was_packed or bool(2 * near_fraction >= is_absent.mean())

    def _find_absent_nodes(self, voters: bytes) -> BoolArray:
        """A QC has only the first votes, so a group with few of them may just be distant."""
        is_signer = unpack_bitmap(voters, len(self.stripes))
        is_near = 3 * np.bincount(self._group_array, is_signer) >= self._group_sizes
        is_absent: BoolArray = ~is_signer & is_near[self._group_array]
        return is_absent

    def _compute_stops(self, voters: bytes) -> tuple[int, ...]:
        is_absent, sizes = self.find_absent_nodes(voters), self._group_sizes[self._group_array]
        stops, is_serving, others = sizes + self._starts, ~is_absent, self._successors
        for _ in range(_MAX_ADOPTED_GROUP_COUNT):
            is_serving &= is_absent[others]
            stops += is_serving * sizes[others]
            others = self._successors[others]
        return tuple(stops.tolist())

    def _order_groups(self, index: int) -> list[int]:
        """The other groups of the same zone come first, and the group itself is last."""
        zone = self._zone_ranges[index]
        others = [*range(zone.stop, len(self.groups)), *range(zone.start)]
        return [*range(index + 1, zone.stop), *range(zone.start, index), *others, index]


def _list_zones(config: ClusterConfig) -> list[list[int]]:
    """A small zone joins the next one, because the smallest group bounds the number of stripes."""
    least_count, most_count = _MIN_ZONE_NODE_COUNTS
    min_count = min(max(config.node_count // 6, least_count), most_count)
    locations = config.locations or ((0, 0),) * config.node_count
    ordered = sorted(range(config.node_count), key=locations.__getitem__)
    zones: list[list[int]] = []
    for _, nodes in groupby(ordered, key=lambda node: locations[node][0]):
        if not zones or len(zones[-1]) >= min_count:
            zones.append([])
        zones[-1] += nodes
    if len(zones) > 1 and len(zones[-1]) < min_count:
        zones[-2:] = [zones[-2] + zones[-1]]
    return zones


def _deal_groups(config: ClusterConfig, nodes: list[int]) -> tuple[Group, ...]:
    """Give each group an equal share of each link rate, fastest first, and few locations.

    The seed orders equal nodes, so that no range of faulty ids fills a group or the first stripes.
    """

    def get_rank(node: int) -> tuple[int, object, bytes]:
        location = config.locations[node] if config.locations else None
        return (
            -config.get_link_bytes_per_s(node),
            location,
            hash_fields("stripe", config.seed, node),
        )

    groups: list[list[int]] = [[] for _ in range(max(len(nodes) // _GROUP_NODE_COUNT, 1))]
    dealt_count = 0
    for _, items in groupby(sorted(nodes, key=get_rank), key=config.get_link_bytes_per_s):
        equal_nodes = list(items)
        indexes = sorted((dealt_count + item) % len(groups) for item in range(len(equal_nodes)))
        for node, index in zip(equal_nodes, indexes, strict=True):
            groups[index].append(node)
        dealt_count += len(equal_nodes)
    return tuple(map(tuple, groups))
