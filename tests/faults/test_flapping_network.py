import pytest

from tests.runtime.sim.runs import run_and_check


@pytest.mark.parametrize("seed", range(3))
def test_short_splits_cost_little_more_than_their_duration(tmp_path, seed):
    """Neither side has a quorum, for 1 s in every 3."""
    faults = [
        {"kind": "partition", "groups": ["45%", "45%-100%"], "window_s": [start_s, start_s + 1]}
        for start_s in range(25, 74, 3)
    ]
    metrics = run_and_check(
        tmp_path,
        seed=seed,
        duration_s=100,
        cluster={"node_count": 25},
        network={"preset": "wan"},
        faults=faults,
    ).metrics
    assert metrics.view_change_count <= 4 and metrics.latency_mean_ms < 2000
