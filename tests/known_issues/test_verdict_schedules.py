import pytest

from gact.experiment.runner import run_experiment
from gact.verdict.experiment import write_verdict
from tests.trace.builders import simulate_experiment
from tests.verdict.test_intermittent_harms import build_spec


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the faults' mean is compared")
def test_harmless_fault_that_ends_hides_no_slower_failover(tmp_path):
    latency = {"kind": "latency", "nodes": "all", "delay_ms": 1, "window_s": [1, 22]}
    faults = [{"nodes": "leader", "window_s": [12, 19]}, latency]
    spec = build_spec(6000, "full", duration_s=25, cluster={"node_count": 4}, faults=faults)
    assert run_experiment(spec, tmp_path, "sim").recovery == "harmed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the node counts as a voter")
def test_halt_by_selective_sending_is_no_overload(tmp_path):
    faults = [{"nodes": "1", "window_s": [10, 1000]}]
    byzantine = [{"behavior": "selective-send", "targets": "1"}]
    simulate_experiment(
        tmp_path, duration_s=25, drain_timeout_s=5, faults=faults, byzantine=byzantine
    )
    assert not write_verdict(tmp_path).untested_reasons
