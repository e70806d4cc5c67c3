import itertools
from itertools import product

import pytest

from gact.faults.conditions import NO_LINK_FAULT, ActiveFault, FaultConditions, LinkFault
from gact.spec.faults import FaultSpec

FAULT_INDEXES = itertools.count()


def build_fault(kind, nodes=(), groups=(), **parameters):
    spec = FaultSpec(kind=kind, groups=tuple(map(str, groups)), **parameters)
    return ActiveFault(next(FAULT_INDEXES), spec, nodes, groups, 0, 1)


@pytest.mark.parametrize(
    ("parameters", "expected"),
    [
        ({"nodes": (0, 1)}, {(0, 2), (1, 2), (2, 0), (2, 1)}),
        ({"nodes": (0, 1), "one_way": True}, {(0, 2), (1, 2)}),
        ({"groups": ((1,), (0,))}, {(0, 1), (1, 0)}),
        ({"groups": ((1,), (0,)), "one_way": True}, {(1, 0)}),
    ],
)
def test_partition_blocks_exactly_these_links(parameters, expected):
    conditions = FaultConditions([build_fault("partition", **parameters)])
    links = product(range(3), repeat=2)
    assert {link for link in links if conditions.get_link_fault(*link).is_blocked} == expected


def test_overlapping_faults_combine():
    conditions = FaultConditions(
        [
            build_fault("latency", (0,), delay_ms=10),
            build_fault("latency", (1,), delay_ms=5, jitter_ms=1, one_way=True),
            build_fault("packet_loss", (0,), loss_fraction=0.5),
            build_fault("packet_loss", (1,), loss_fraction=0.5),
            build_fault("bandwidth", (0,), bandwidth_mbit_per_s=8),
            build_fault("bandwidth", (0, 1), bandwidth_mbit_per_s=16),
            build_fault("slow_disk", (2,), delay_ms=1),
            build_fault("slow_disk", (2,), delay_ms=2),
        ]
    )
    assert conditions.get_link_fault(1, 0) == LinkFault(False, 15_000, 1_000, 0.75, 1)
    assert conditions.get_link_fault(0, 1) == LinkFault(False, 10_000, 0, 0.75, 1)
    assert conditions.get_link_fault(0, 0) == conditions.get_link_fault(2, 3) == NO_LINK_FAULT
    assert {node: items[0][0] for node, items in conditions.throttles["egress"].items()} == {
        0: 1,
        1: 2,
    }
    assert conditions.list_throttles("ingress", 0) == []
    assert conditions.fsync_delay_us == {2: 3_000}
