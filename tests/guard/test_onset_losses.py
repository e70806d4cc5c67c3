"""Advice nominates only nodes that turn faulty at once. journal/onset-harms.md has the bounds."""

import pytest

from gact.runtime.protocol import describe_protocol
from gact.spec.node_sets import format_node_set
from tests.runtime.sim.runs import LIGHT_LOAD, build_spec, run_and_check

# Views last 1.6 s, and view 8 is reserved, so these fall into each round of the advised view 5.
ONSETS_S = [6.2, 6.6, 7.0, 7.4]
CLUSTER = {"node_count": 19}
PROTOCOL = describe_protocol(build_spec(cluster=CLUSTER))
# These f nodes are no baseline leaders in a run, so a control loses nothing.
LEADERS = sorted(set(range(19)) - set(map(PROTOCOL.get_baseline_leader, range(1, 12))))[:6]
FAULTY_NODES = format_node_set(LEADERS)
CORRECT_NODE = PROTOCOL.get_baseline_leader(1)


def run_onset(run_directory, phases=(), disabled_rules=(), **tables):
    run_directory.mkdir()
    run = run_and_check(
        run_directory,
        duration_s=13,
        cluster=CLUSTER,
        guard={"success_streak_round_count": 2, "disabled_rules": list(disabled_rules)},
        advisor={"kind": "scripted", "phases": [{"leader_order": LEADERS}, *phases]},
        **tables,
    )
    assert [name for name, result in run.promises.items() if result.status == "fail"] == []
    return run.metrics


@pytest.mark.parametrize("onset_s", ONSETS_S)
@pytest.mark.parametrize("phases", [[], [{"nodes": str(CORRECT_NODE), "timeout_ms": 1}]])
def test_crash_of_an_advised_leader_costs_under_three_quarters_of_a_timeout(
    tmp_path, onset_s, phases
):
    """With f nodes down the signals of all others count, also of those in baseline mode."""
    faults = [{"kind": "crash", "nodes": FAULTY_NODES, "window_s": [onset_s, 100]}]
    limited = run_onset(tmp_path / "limited", phases, faults=faults)
    unlimited = run_onset(tmp_path / "unlimited", phases, ["advised-leader-timeout"], faults=faults)
    assert limited.max_commit_gap_ms < 1500 < 2000 < unlimited.max_commit_gap_ms


@pytest.mark.parametrize("sessions", [[0], [0, 1]])
def test_censoring_advised_leader_has_no_advised_successor(tmp_path, sessions):
    censor = {
        "behavior": "censor",
        "nodes": FAULTY_NODES,
        "sessions": sessions,
        "window_s": [5, 100],
    }
    tables = {"byzantine": [censor], "load": LIGHT_LOAD | {"rate_per_s": 400}}
    limited = run_onset(tmp_path / "limited", **tables)
    unlimited = run_onset(tmp_path / "unlimited", [], ["session-absent"], **tables)
    assert limited.latency_p999_ms < 2500 < 3500 < unlimited.latency_p999_ms
