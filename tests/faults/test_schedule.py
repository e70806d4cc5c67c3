from gact.faults.schedule import FaultSchedule
from gact.spec.cluster import ClusterSpec
from gact.spec.experiment import ExperimentSpec
from gact.spec.faults import FaultSpec


def list_transitions(*faults):
    schedule = FaultSchedule(ExperimentSpec(cluster=ClusterSpec(node_count=5), faults=faults))
    leaders = iter([3, 4])
    transitions = []
    while schedule.next_time_us is not None:
        transitions.append(schedule.pop_transition(lambda: next(leaders)))
    return transitions


def summarize_transitions(*faults):
    return [(t.time_us / 1e6, t.phase, t.fault.nodes) for t in list_transitions(*faults)]


def test_leader_is_resolved_at_the_start_and_every_disk_is_backed_up():
    fault = FaultSpec(nodes="leader", window_s=(8, 9), restart_disk="old")
    assert summarize_transitions(fault) == [
        (3, "backup", (0, 1, 2, 3, 4)),
        (8, "start", (3,)),
        (9, "end", (3,)),
    ]


def test_rolling_batch_ends_before_the_next_starts():
    fault = FaultSpec(nodes="all", window_s=(1, 3), rolling_interval_s=2, rolling_node_count=3)
    assert summarize_transitions(fault) == [
        (1, "start", (0, 1, 2)),
        (3, "end", (0, 1, 2)),
        (3, "start", (3, 4)),
        (5, "end", (3, 4)),
    ]


def test_node_stays_down_until_the_last_overlapping_fault_ends():
    transitions = list_transitions(
        FaultSpec(nodes="0,1", window_s=(1, 3)),
        FaultSpec(kind="power_loss", nodes="1", window_s=(2, 4)),
    )
    assert [t.conditions.down_nodes for t in transitions] == [{0, 1}, {0, 1}, {1}, set()]
