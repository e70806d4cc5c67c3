import pytest

from gact.checks.deadline import Deadlines
from gact.checks.scanning.faults import get_affected_nodes
from gact.evidence.manifest import FaultRecord
from gact.replication.schedule import LeaderSchedule
from gact.runtime.protocol import describe_protocol
from gact.spec.experiment import build_cluster_config
from gact.spec.loading import build_experiment


@pytest.mark.parametrize(
    ("schedule", "deadlines_ms"),
    [("round-robin", (42_000, 50_400, 67_200)), ("reputation", (50_400, 58_800, 75_600))],
)
def test_deadline_grows_with_the_longest_run_of_faulty_leaders(schedule, deadlines_ms):
    spec = build_experiment({"cluster": {"node_count": 1000, "leader_schedule": schedule}})
    get_leader = LeaderSchedule(build_cluster_config(spec)).get_baseline_leader
    deadlines = Deadlines(spec, describe_protocol(spec), view_count=20)
    for views, expected_ms in zip(((), (3, 5, 7), (3, 4, 5, 9)), deadlines_ms, strict=True):
        faulty_nodes = frozenset(map(get_leader, views))
        assert deadlines.compute_commit_deadline_us(faulty_nodes) == 1000 * expected_ms


def test_partition_affects_all_sides_but_the_largest():
    faults = [
        {"kind": "partition", "nodes": "0-4"},
        {"kind": "partition", "groups": ["0", "1-3", "4"]},
    ]
    spec = build_experiment({"cluster": {"node_count": 7}, "faults": faults})
    for index, expected in enumerate([{5, 6}, {0, 4}]):
        fault = FaultRecord(
            index=index, kind="partition", nodes=(0, 1, 2, 3, 4), start_us=0, end_us=1
        )
        assert get_affected_nodes(spec, fault) == expected


def test_session_waits_at_most_one_turn_for_each_other_session():
    spec = build_experiment({"load": {"session_count": 3}})
    deadlines = Deadlines(spec, describe_protocol(spec), view_count=0)
    delays_us = [deadlines.compute_turn_delay_us(count) for count in (0, 1, 2, 1000)]
    assert delays_us == [0, 12_800_000, 25_600_000, 25_600_000]
