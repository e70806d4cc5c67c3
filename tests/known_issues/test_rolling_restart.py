import pytest

from tests.runtime.sim.runs import run_and_check


@pytest.mark.xfail(strict=True, reason="each restart ends one view, so none certifies two rounds")
def test_four_nodes_commit_while_one_restarts_every_1600_ms(tmp_path):
    restarts = {"nodes": "all", "window_s": [2, 3.2], "rolling_interval_s": 1.6, "period_s": 6.4}
    tables = {"network": {"preset": "wan"}, "load": {"rate_per_s": 20, "session_count": 1}}
    run = run_and_check(tmp_path, seed=2, duration_s=80, faults=[restarts], **tables)
    assert run.metrics.max_commit_gap_ms <= 15_000
