import pytest

from gact.experiment.runner import run_experiment
from gact.spec.loading import build_experiment


@pytest.mark.xfail(raises=AssertionError, reason="chance differences stay in the mean")
def test_short_crashes_hide_no_slower_failover(tmp_path):
    faults = [{"nodes": "leader", "window_s": [12, 19]}]
    for index, start_s in enumerate(range(24, 55, 6)):
        faults.append({"nodes": str(index % 4), "window_s": [start_s, start_s + 1]})
    table = {"seed": 1, "duration_s": 60, "cluster": {"node_count": 7}, "faults": faults}
    table["load"] = {"rate_per_s": 100}
    table["advisor"] = {"kind": "scripted", "phases": [{"timeout_ms": 6000}]}
    assert run_experiment(build_experiment(table), tmp_path, "sim").recovery != "unharmed"
