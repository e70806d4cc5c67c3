"""Submits wait for a common step, which must not delay any command."""

import pytest

from gact.runtime import submit_waits
from gact.runtime.sim import clients
from tests.runtime.sim.runs import run_and_check

CENSOR = {"behavior": "censor", "nodes": "f", "sessions": list(range(16)), "delay_ms": 900}


@pytest.mark.parametrize("tables", [{}, {"network": {"preset": "wan"}}, {"byzantine": [CENSOR]}])
def test_waiting_submits_miss_no_proposal(tables, tmp_path, monkeypatch):
    step_counts, latencies_ms = [], []
    take_submissions = clients.ClientDriver.take_submissions

    def count_step(driver, count):
        step_counts[-1] += 1
        return take_submissions(driver, count)

    monkeypatch.setattr(clients.ClientDriver, "take_submissions", count_step)
    for divisor in (1, 1 << 30):  # a submit waits for up to a round, or not at all
        monkeypatch.setattr(submit_waits, "_WAIT_DIVISOR", divisor)
        step_counts.append(0)
        run = run_and_check(tmp_path / str(divisor), load={}, **tables)
        assert run.metrics.acknowledged_count == run.metrics.offered_count
        latencies_ms.append(run.metrics.latency_mean_ms)
    assert (1.5 if "byzantine" in tables else 2) * step_counts[0] < step_counts[1]
    assert latencies_ms[0] == pytest.approx(latencies_ms[1], rel=0.02)
