from collections import Counter

from gact.evidence.entries import RecordedEvent
from tests.runtime.sim.runs import run_and_check
from tests.trace.builders import read_records


def test_stretching_leader_sends_heartbeats_under_a_lengthened_timeout(tmp_path):
    run = run_and_check(
        tmp_path,
        duration_s=10,
        cluster={"node_count": 4},
        guard={"success_streak_round_count": 2},
        advisor={"kind": "scripted", "phases": [{"timeout_ms": "maximum"}]},
        byzantine=[{"behavior": "stretch-timeout", "nodes": "f"}],
    )
    assert [name for name, result in run.promises.items() if result.status == "fail"] == []
    records = read_records(tmp_path)
    faulty_events, correct_events = (
        [entry for entry, _ in records[node] if type(entry) is RecordedEvent] for node in (0, 3)
    )
    assert [event for event in faulty_events if event.kind == "timer_late"] == []
    # A late vote accounts for at most one heartbeat per round; the others are repeated headers.
    counts_by_round = Counter(event.value for event in correct_events if event.kind == "heartbeat")
    assert max(counts_by_round.values()) > 1
