import pytest

from gact.evidence.entries import CommittedBlock
from gact.evidence.manifest import read_manifest
from tests.runtime.sim.runs import run_and_check
from tests.trace.builders import read_records


def list_replaced_views(run_directory, node, faulty_count):
    """Return the views of correct baseline leaders that have no block of theirs."""
    protocol = read_manifest(run_directory).get_protocol()
    proposers = {
        protocol.get_view(entry.header.round): entry.header.proposer
        for entry, _ in read_records(run_directory)[node]
        if isinstance(entry, CommittedBlock)
    }
    leaders = {view: protocol.get_baseline_leader(view) for view in range(1, max(proposers))}
    assert len(leaders) > 25
    return [view for view, x in leaders.items() if x >= faulty_count and proposers.get(view) != x]


def assert_no_failure(run):
    assert [name for name, result in run.promises.items() if result.status == "fail"] == []


def test_dead_nodes_cost_views_only_at_the_onset(tmp_path):
    counts = {}
    for schedule in ("reputation", "round-robin"):
        run = run_and_check(
            tmp_path / schedule,
            duration_s=120,
            cluster={"node_count": 31, "leader_schedule": schedule},
            advisor={"kind": "none"},
            faults=[{"nodes": "f", "window_s": [5, 120]}],
        )
        assert_no_failure(run)
        counts[schedule] = run.metrics.view_change_count
    assert counts["reputation"] <= 3 and counts["round-robin"] >= 15


@pytest.mark.parametrize(("node_count", "preset"), [(4, "lan"), (10, "wan"), (40, "wan")])
def test_f_false_accusers_skip_no_correct_leader(tmp_path, node_count, preset):
    run = run_and_check(
        tmp_path,
        duration_s=60,
        cluster={"node_count": node_count},
        network={"preset": preset},
        advisor={"kind": "none"},
        byzantine=[{"behavior": "false-suspicion", "nodes": "f"}],
    )
    assert_no_failure(run)
    assert list_replaced_views(tmp_path, node_count - 1, (node_count - 1) // 3) == []


@pytest.mark.parametrize("timeout_ms", ["maximum", "lowest-accepted"])
def test_advisor_that_colludes_with_f_leaders_takes_no_reserved_view(tmp_path, timeout_ms):
    behaviors = ("false-suspicion", "stretch-timeout")
    phase = {"timeout_ms": timeout_ms, "leader_order": "faulty", "peers": "faulty"}
    run = run_and_check(
        tmp_path,
        duration_s=200,
        cluster={"node_count": 10},
        guard={"success_streak_round_count": 2},
        advisor={"kind": "scripted", "phases": [phase]},
        byzantine=[{"behavior": behavior, "nodes": "f"} for behavior in behaviors],
    )
    assert_no_failure(run)
    assert run.promises["budget"].status == "pass"
    assert [view for view in list_replaced_views(tmp_path, 9, 3) if view % 4 == 0] == []
