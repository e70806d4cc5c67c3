"""Byzantine leaders gain little time from the baseline controller and from the rules for hosts."""

import pytest

from tests.runtime.sim.runs import LIGHT_LOAD, run_and_check


def measure_run(run_directory, **tables):
    run_directory.mkdir(exist_ok=True)
    run = run_and_check(run_directory, advisor={"kind": "none"}, **tables)
    assert run.promises["progress"].status == "pass"
    return run.metrics


@pytest.mark.parametrize(
    ("settings", "min_stall_time_ms"),
    [
        ({}, 385_000),
        ({"network": {"preset": "wan"}}, 385_000),
        ({"network": {"round_trip_ms": [[550]]}}, 385_000),
        # Eight faulty leaders in a row, under the default load.
        ({"seed": 821096753, "load": {}}, 360_000),
    ],
)
def test_stretched_timeouts_cost_little_more_than_under_a_fixed_timeout(
    settings, min_stall_time_ms, tmp_path
):
    tables = {
        "duration_s": 520,
        "cluster": {"node_count": 150},
        "load": LIGHT_LOAD,
        "byzantine": [{"behavior": "stretch-timeout", "nodes": "f", "delay_ms": 350}],
        **settings,
    }
    fixed = measure_run(tmp_path / "fixed", guard={"baseline_max_timeout_ms": 2000}, **tables)
    # The attack works. Unlike the latency, its stalls do not depend on the congestion window.
    assert fixed.stall_time_ms > min_stall_time_ms
    adaptive = measure_run(tmp_path / "adaptive", **tables)
    assert adaptive.latency_mean_ms < 1.5 * fixed.latency_mean_ms


def test_equivocators_on_shared_hosts_keep_the_mean_latency_under_2_s(tmp_path):
    metrics = measure_run(
        tmp_path,
        seed=1,
        duration_s=120,
        cluster={"node_count": 150},
        hardware={"host_count": 5},
        load={},
        byzantine=[{"behavior": "equivocate", "nodes": "f", "window_s": [10, 100]}],
    )
    assert metrics.latency_mean_ms < 2000
