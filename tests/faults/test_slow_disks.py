"""A round spans two syncs. Commits continue while those fit into the largest timeout, of 6 s."""

import pytest

from tests.runtime.sim.runs import run_and_check


@pytest.mark.parametrize("delay_ms", [2100, 2300, 2600])
def test_commits_continue_after_all_disks_slow_down(tmp_path, delay_ms):
    fault = {"kind": "slow_disk", "nodes": "all", "delay_ms": delay_ms, "window_s": [8, 1000]}
    run = run_and_check(tmp_path, duration_s=150, cluster={"node_count": 7}, faults=[fault])
    assert run.metrics.max_commit_gap_ms < 42_000


def test_progress_holds_on_slow_hardware(tmp_path):
    """A sync has two fsyncs."""
    disk = {"fsync_p50_ms": 1150, "fsync_p99_ms": 1200, "fsync_p999_ms": 1250}
    run = run_and_check(
        tmp_path, duration_s=150, cluster={"node_count": 7}, hardware={"disk": disk}
    )
    assert run.promises["progress"].status == "pass"


@pytest.mark.parametrize("seed", [1910, 1911, 1912])
def test_first_commit_is_timely_if_a_round_takes_nearly_the_largest_timeout(tmp_path, seed):
    """A round has four fsyncs, so it takes 5.2 to 5.7 of 6 s."""
    disk = {"fsync_p50_ms": 1300, "fsync_p99_ms": 1365, "fsync_p999_ms": 1430}
    run = run_and_check(
        tmp_path, seed=seed, duration_s=100, cluster={"node_count": 4}, hardware={"disk": disk}
    )
    assert run.promises["progress"].status == "pass"
    assert run.metrics.max_commit_gap_ms < 42_000
