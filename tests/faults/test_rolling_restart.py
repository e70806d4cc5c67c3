import pytest

from tests.runtime.sim.runs import run_and_check


@pytest.mark.parametrize(
    ("node_count", "group_size", "preset", "max_gap_ms"),
    [(4, 1, "lan", 5000), (35, 7, "wan", 15_000)],
)
def test_commits_continue_while_all_nodes_restart_in_turn(
    tmp_path, node_count, group_size, preset, max_gap_ms
):
    pass_s = 4 * node_count // group_size
    rolling = {"nodes": "all", "rolling_interval_s": 4, "rolling_node_count": group_size}
    run = run_and_check(
        tmp_path,
        duration_s=10 + 3 * pass_s,
        cluster={"node_count": node_count},
        network={"preset": preset},
        advisor={"kind": "none"},
        faults=[rolling | {"window_s": [5 + i * pass_s, 8 + i * pass_s]} for i in range(3)],
    )
    assert [name for name, result in run.promises.items() if result.status == "fail"] == []
    assert run.metrics.max_commit_gap_ms < max_gap_ms


def test_four_nodes_commit_while_one_restarts_every_1600_ms(tmp_path, protocol):
    """Each view used to end only with the next node's return, which blocked the following one."""
    restarts = {"nodes": "all", "window_s": [2, 3.2], "rolling_interval_s": 1.6, "period_s": 6.4}
    run = run_and_check(
        tmp_path,
        seed=2,
        duration_s=80,
        cluster={"protocol": protocol},
        network={"preset": "wan"},
        load={"rate_per_s": 20, "session_count": 1},
        faults=[restarts],
    )
    assert [name for name, result in run.promises.items() if result.status == "fail"] == []
    assert run.metrics.max_commit_gap_ms <= 15_000
