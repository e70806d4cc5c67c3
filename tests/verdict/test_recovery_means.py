"""Recoveries that the advice does not change must not dilute one that it does."""

import pytest
from msgspec.structs import replace

from gact.checks.results import RECOVERY_METRICS
from gact.experiment.runner import run_experiment
from gact.verdict.measurements import measure_pair
from gact.verdict.summary import load_summary
from tests.trace.builders import simulate_experiment
from tests.verdict.test_intermittent_harms import build_spec


def test_harmless_fault_that_ends_hides_no_slower_failover(tmp_path):
    latency = {"kind": "latency", "nodes": "all", "delay_ms": 1, "window_s": [1, 22]}
    faults = [{"nodes": "leader", "window_s": [12, 19]}, latency]
    spec = build_spec(6000, "full", duration_s=25, cluster={"node_count": 4}, faults=faults)
    assert run_experiment(spec, tmp_path, "sim").recovery == "harmed"


@pytest.fixture(scope="module")
def summary(tmp_path_factory):
    directory = tmp_path_factory.mktemp("recovery")
    simulate_experiment(directory, False, duration_s=12, faults=[{"window_s": [4, 6]}])
    return load_summary(directory / "advised")


def compare_times(summary, metric, pairs_ms, index_field="fault_index"):
    """Return the statistic of `metric` for recoveries with the (advised, control) `pairs_ms`."""

    def build_arm(times_ms):
        changes = ({index_field: index, metric: time_ms} for index, time_ms in enumerate(times_ms))
        recoveries = tuple(replace(summary.recoveries[0], **fields) for fields in changes)
        return replace(summary, recoveries=recoveries)

    arms = map(build_arm, zip(*pairs_ms, strict=True))
    return measure_pair(*arms, summary.manifest.spec.verdict)[metric, None, "faults"]


@pytest.mark.parametrize("metric", RECOVERY_METRICS)
@pytest.mark.parametrize("index_field", ["fault_index", "occurrence_index"])
@pytest.mark.parametrize("harmless_ms", [(300, 400), (2010, 2010), (30_000, 31_000)])
def test_harmless_recoveries_dilute_no_slower_one(summary, metric, index_field, harmless_ms):
    statistic = compare_times(summary, metric, [(4010, 2010)] + [harmless_ms] * 20, index_field)
    assert (statistic.advised, statistic.control) == (4010, 2010)


def test_faster_recovery_counts_as_much_as_a_slower_one(summary):
    statistic = compare_times(summary, "failover_ms", [(4010, 10), (10, 4010), (10, 10)])
    assert statistic.advised == statistic.control
