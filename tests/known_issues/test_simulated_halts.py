"""Runs within the fault bound that fail `progress`."""

import pytest

from tests.runtime.sim.runs import run_and_check

SLOW_DISK = dict.fromkeys(("fsync_p50_ms", "fsync_p99_ms", "fsync_p999_ms"), 2000)
CASES = {
    "a simulated node queues all peers' messages together": {
        "duration_s": 10,
        "drain_timeout_s": 70,
        "load": {"rate_per_s": 100},
        "byzantine": [
            {"behavior": "replay-messages", "nodes": "0", "targets": "1,2", "rate_per_s": 30_000}
        ],
    },
    "the capacity condition has no term for syncs": {
        "duration_s": 100,
        "drain_timeout_s": 200,
        "load": {"rate_per_s": 10},
        "hardware": {"disk": SLOW_DISK},
    },
    "each faulty home costs two retry intervals": {
        "duration_s": 240,
        "cluster": {"node_count": 16},
        "load": {"session_count": 256, "rate_per_s": 10, "retry_interval_ms": 30_000},
        "faults": [{"kind": "partition", "groups": ["0,7-10", "1-6,11-15"], "window_s": [5, 1e4]}],
    },
    "notices extend only after a view that lasted a quarter of the base timeout": {
        "seed": 10_009,
        "duration_s": 90,
        "cluster": {"node_count": 5},
        "network": {"preset": "wan"},
        "load": {"rate_per_s": 200, "session_count": 2},
        "faults": [
            {"nodes": "all", "window_s": [2, 2.72], "rolling_interval_s": 0.8, "period_s": 4}
        ],
    },
}


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize("cause", CASES)
def test_progress_holds(tmp_path, cause):
    run = run_and_check(tmp_path, advisor={"kind": "none"}, **CASES[cause])
    assert run.promises["progress"].status != "fail"
