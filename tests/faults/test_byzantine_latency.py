"""Byzantine leaders gain little time from the baseline controller and from the rules for hosts."""

import pytest

from tests.runtime.sim.runs import LIGHT_LOAD, run_and_check


def measure_mean_latency_ms(run_directory, **tables):
    run_directory.mkdir(exist_ok=True)
    run = run_and_check(run_directory, advisor={"kind": "none"}, **tables)
    assert run.promises["progress"].status == "pass"
    return run.metrics.latency_mean_ms


@pytest.mark.parametrize(
    "settings",
    [
        {},
        {"network": {"preset": "wan"}},
        {"network": {"round_trip_ms": [[550]]}},
        {"seed": 821096753, "load": {}},  # eight faulty leaders in a row, under the default load
    ],
)
def test_stretched_timeouts_cost_little_more_than_under_a_fixed_timeout(settings, tmp_path):
    tables = {
        "duration_s": 520,
        "cluster": {"node_count": 150},
        "load": LIGHT_LOAD,
        "byzantine": [{"behavior": "stretch-timeout", "nodes": "f", "delay_ms": 350}],
        **settings,
    }
    fixed_ms = measure_mean_latency_ms(
        tmp_path / "fixed", guard={"baseline_max_timeout_ms": 2000}, **tables
    )
    assert fixed_ms > 2800  # the attack itself works
    assert measure_mean_latency_ms(tmp_path / "adaptive", **tables) < 1.5 * fixed_ms


def test_equivocators_on_shared_hosts_keep_the_mean_latency_under_2_s(tmp_path):
    mean_ms = measure_mean_latency_ms(
        tmp_path,
        seed=1,
        duration_s=120,
        cluster={"node_count": 150},
        hardware={"host_count": 5},
        load={},
        byzantine=[{"behavior": "equivocate", "nodes": "f", "window_s": [10, 100]}],
    )
    assert mean_ms < 2000
