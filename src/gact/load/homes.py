"""Gives the groups of a load with many sessions their home nodes. See journal/home-nodes.md."""

from collections import Counter
from itertools import chain, zip_longest

import numpy as np

from gact.client.homes import Home
from gact.load.shards import has_homes, list_shards
from gact.spec.experiment import ExperimentSpec

_MIN_LARGE_NODE_COUNT = 16
_PART_COUNT = 3
"""In a smaller cluster every node may be a home, so a failed one's sessions move to several."""


def assign_homes(spec: ExperimentSpec, sessions: range) -> list[Home]:
    """Return the homes of `sessions`: one for those of each process and region, or none at all.

    Every other candidate is in the group's region, because a whole region can fail.
    """
    if not has_homes(spec):
        return []
    node_count, homes, counts = spec.cluster.node_count, list[Home](), Counter[int]()
    regions = np.array(spec.list_address_regions())
    node_regions, session_regions = regions[:node_count], regions[node_count:]
    # A prime stride above any node count is a permutation that scatters ranges of faulty ids.
    nodes = np.arange(node_count) * 2_654_435_761 % node_count
    part_count = _PART_COUNT if node_count < _MIN_LARGE_NODE_COUNT else 1
    for shard in list_shards(spec):
        members = np.array(shard)
        for region in np.unique(session_regions[members]).tolist():
            is_near, counts[region] = node_regions[nodes] == region, counts[region] + 1
            near, far = (np.roll(nodes[mask], 1 - counts[region]) for mask in (is_near, ~is_near))
            first, *others = (item for item in chain(*zip_longest(near, far)) if item is not None)
            own = members[session_regions[members] == region]
            for index, part in enumerate(np.array_split(own, min(part_count, len(own)))):
                # The next candidates are far from those of the other groups.
                rest = np.roll(np.array(others, int), -(len(others) // 4 * 2 + index))
                homes.append(Home(part, [int(first), *rest.tolist()]))
    return [home for home in homes if home.sessions.item(0) in sessions]
