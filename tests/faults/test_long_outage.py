import numpy as np

from tests.runtime.sim.runs import run_and_check
from tests.support.trace_rows import iterate_decision_rows


def test_timers_stay_in_range_through_2000_timeouts_without_a_quorum(tmp_path, protocol):
    run = run_and_check(
        tmp_path,
        duration_s=4120,
        cluster={"protocol": protocol},
        load={"rate_per_s": 0, "session_count": 1},
        advisor={"kind": "none"},
        faults=[{"kind": "partition", "nodes": "0-1", "window_s": [5, 4105]}],
    )
    for node in range(4):
        rows = iterate_decision_rows(tmp_path, run.manifest, node)
        times_us = [row.time_us for row in rows if row.trigger == "timeout"]
        assert len(times_us) > 2000
        assert 2_000_000 <= np.diff(times_us).min() <= np.diff(times_us).max() <= 6_000_000
    [recovery] = run.recoveries
    assert recovery.has_caught_up and recovery.first_commit_ms < 2000
    assert run.promises["progress"].status == "pass"
