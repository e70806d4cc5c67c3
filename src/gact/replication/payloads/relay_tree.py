"""The two-level tree that carries payloads: the leader, one relay per group, the group."""

from collections.abc import Sequence
from functools import lru_cache
from itertools import accumulate, groupby

from gact.core.config import NO_NODE, ClusterConfig
from gact.core.effects import Relay
from gact.core.local import look_up, read_exact
from gact.replication.messages.blocks import Header
from gact.replication.messages.unions import Message
from gact.replication.payloads.stripe_layout import OPEN_ROUND_COUNT, StripeLayout
from gact.replication.payloads.stripe_plans import StripePlanner

_MIN_HOST_NODE_COUNT = 4
_FETCH_RATE_DIVISOR = 4


class RelayTree:
    """Groups have about sqrt(n) nodes of one region, and of as few hosts as possible."""

    def __init__(self, config: ClusterConfig) -> None:
        self._config = config
        self.stripe_layout = StripeLayout(config)
        self.planner = StripePlanner(config, self.stripe_layout)
        # Otherwise a faulty peer's pieces of earlier rounds could evict the current layout.
        self._get_packed_planner = lru_cache(OPEN_ROUND_COUNT)(self._build_packed_planner)
        self._nodes = tuple(range(config.node_count))
        self._fan_out = config.fan_out
        self._bytes_per_s = min(config.relay_bytes_per_s, config.egress_bytes_per_s)
        # On a thin link, direct copies would take longer than the relay's further hop.
        broadcast_bytes_per_s = config.broadcast_bytes_per_s or config.egress_bytes_per_s
        link_bytes = broadcast_bytes_per_s * config.base_timeout_us // 8_000_000
        self._direct_bytes = min(config.direct_broadcast_bytes, link_bytes)
        locations = config.locations or ((0, 0),) * config.node_count
        ordered = sorted(range(config.node_count), key=locations.__getitem__)
        self._host_nodes: dict[int, tuple[int, ...]] = {}
        if 1 < len({host for _, host in locations}) <= config.node_count // _MIN_HOST_NODE_COUNT:
            # A host's relays and their receivers share its link and cores.
            self._bytes_per_s = max(self._bytes_per_s // 2, 1)
            for _, host in groupby(ordered, key=locations.__getitem__):
                host_nodes = tuple(host)
                self._host_nodes |= dict.fromkeys(host_nodes, host_nodes)
        self._groups: list[list[int]] = []
        for _, region in groupby(ordered, key=lambda node: locations[node][0]):
            nodes = list(region)
            count = -(-len(nodes) // self._fan_out)
            self._groups += [
                nodes[index * len(nodes) // count : (index + 1) * len(nodes) // count]
                for index in range(count)
            ]
        self._group_indexes = {
            node: index for index, group in enumerate(self._groups) for node in group
        }
        self._group_bits = [sum(1 << node for node in group) for group in self._groups]
        self._members = tuple(node for group in self._groups for node in group)
        bounds = [0, *accumulate(map(len, self._groups))]
        indexes = [self._group_indexes[node] for node in range(config.node_count)]
        self._starts = tuple(bounds[index] for index in indexes)
        self._stops = tuple(bounds[index + 1] for index in indexes)

    def get_planner(self, header: Header, is_packed: bool) -> StripePlanner:
        return self._get_packed_planner(header.parent_qc.voters) if is_packed else self.planner

    def get_layout(self, header: Header, is_packed: bool) -> StripeLayout:
        return self.get_planner(header, is_packed).layout

    def _build_packed_planner(self, voters: bytes) -> StripePlanner:
        return StripePlanner(self._config, StripeLayout(self._config, voters))

    @property
    def has_shared_links(self) -> bool:
        """Whether the cluster has several hosts, each with many nodes behind one link."""
        return bool(self._host_nodes)

    def list_host_nodes(self, node: int) -> tuple[int, ...]:
        """Return the nodes that share the link of `node`, itself included, or none."""
        return self._host_nodes[read_exact(node)] if self._host_nodes else ()

    def compute_stagger_us(self, node: int, header: Header) -> int:
        """Return the delay with which a host's nodes take turns to fetch over its link."""
        if not (nodes := self.list_host_nodes(node)):
            return 0
        rank = (nodes.index(read_exact(node)) + header.round) % len(nodes)
        total_us = self.estimate_transfer_us(
            _FETCH_RATE_DIVISOR * len(nodes) * header.payload_bytes
        )
        return min(total_us, self._config.base_timeout_us // 4) * rank // len(nodes)

    def is_direct(self, header: Header) -> bool:
        """Whether the payload is small enough for the leader to send it to every node."""
        return header.payload_bytes * self._config.node_count <= self._direct_bytes

    def is_striped(self, header: Header) -> bool:
        """Whether a correct leader sends the payload in pieces."""
        return header.payload_bytes >= self.planner.min_striped_bytes and not self.is_direct(header)

    def estimate_delay_us(self, header: Header) -> int:
        """Return how long after the header a relayed payload is overdue."""
        return self._config.fetch_delay_us + self.estimate_path_us(header)

    def estimate_path_us(self, header: Header) -> int:
        """Return the payload's time on all links from the leader to a node, if they are cold."""
        if self.is_striped(header):
            return self.planner.estimate_path_us(header.payload_bytes, header.proposer)
        transfer_us = self.estimate_transfer_us(2 * self._fan_out * header.payload_bytes)
        return transfer_us + self.planner.estimate_slow_start_us(header.payload_bytes)

    def estimate_transfer_us(self, sent_bytes: int) -> int:
        return sent_bytes * 1_000_000 // self._bytes_per_s

    def select_relays(self, header: Header, advised_peers: Sequence[int]) -> tuple[int, ...]:
        """Advised peers relay for at most a quarter of the groups, so the rest hold a quorum.

        In the others the relay rotates by view. Any relay that is absent from the parent QC is
        skipped, so that crashed and silent nodes cost no fetch.
        """
        view, proposer = self._config.views.get_view(header.round), header.proposer
        eligible_bits = int.from_bytes(header.parent_qc.voters, "little") & ~(1 << proposer)
        relays: dict[int, int] = {}
        for peer in advised_peers:
            is_eligible = peer in self._group_indexes and eligible_bits >> peer & 1
            if is_eligible and len(relays) < len(self._groups) // 4:
                relays.setdefault(self._group_indexes[peer], peer)
        for index, group_bits in enumerate(self._group_bits):
            if candidate_bits := eligible_bits & group_bits or group_bits & ~(1 << proposer):
                group = self._groups[index]
                position = view % len(group)
                while not candidate_bits >> group[position] & 1:
                    position = (position + 1) % len(group)
                relays.setdefault(index, group[position])
        return tuple(relays.values())

    def build_optional_send(self, flag: int, node: int, message: Message) -> Relay:
        """Return an effect that sends `message` to `node` if the local integer `flag` is 1."""
        return Relay(self._nodes, node, node + flag, NO_NODE, message)

    def get_group(self, node: int) -> tuple[tuple[int, ...], int, int]:
        """Return all nodes in the order of their groups, and the bounds of the group of `node`."""
        return self._members, look_up(self._starts, node), look_up(self._stops, node)
