"""An explanation's figures agree with the recorded runs."""

import numpy as np
import pytest
from msgspec.structs import replace

import gact
from gact.checks.run import check_run
from gact.explain.masks import HintSet
from gact.explain.measures import measure_window
from gact.explain.reduction import Reducer
from gact.explain.runner import explain_harm
from gact.explain.subjects import choose_subject
from gact.explain.trials import Trial
from gact.report.page import write_report
from gact.spec.loading import build_experiment
from tests.campaign.support import run_gact
from tests.runtime.sim.runs import LIGHT_LOAD

METRIC = """
class HintCount:
    def measure_run(self, evidence):
        decisions = evidence.iterate_decisions()
        return sum(len(item.nodes) * len(item.outcome.hints) for item in decisions)

class SecondFaultStartUs:
    def measure_run(self, evidence):
        return evidence.faults[1].start_us
"""


def explain_metric(directory, table, metric):
    spec = build_experiment({"load": LIGHT_LOAD} | table)
    verdict = gact.run_experiment(spec, directory, "sim")
    harm = choose_subject(directory, spec, verdict, verdict.harms, metric)
    return verdict, explain_harm(directory, harm)


def test_failover_is_that_of_the_fault_in_the_window(tmp_path):
    phases = [{"timeout_ms": 2000}, {"timeout_ms": 7000, "window_s": [40, 70]}]
    table = {
        "duration_s": 110,
        "cluster": {"node_count": 7},
        "guard": {"level": "off"},
        "advisor": {"kind": "scripted", "phases": phases},
        "faults": [
            {"kind": "crash", "nodes": "leader", "window_s": [15, 20]},
            {"kind": "crash", "nodes": "leader", "window_s": [50.1, 100]},
        ],
    }
    verdict, result = explain_metric(tmp_path, table, "failover_ms")
    advised, control = (verdict.recoveries[arm][1].failover_ms for arm in ("advised", "control"))
    assert advised > 6000 and result.effect.window_s[0] < 50 < result.effect.window_s[1] < 100
    assert result.effect.all_hints == pytest.approx(advised, abs=1)
    assert result.effect.no_hints == pytest.approx(control, abs=5)
    assert result.fields == ("timeout_ms",)


@pytest.mark.parametrize("metric", ["max_commit_gap_ms", "failover_ms"])
def test_gain_is_explained_where_the_control_was_worst(tmp_path, metric):
    phases = [{"timeout_ms": 3000}, {"timeout_ms": 900, "window_s": [65, 100]}]
    table = {
        "duration_s": 100,
        "cluster": {"node_count": 7, "base_timeout_ms": 3000},
        "guard": {"level": "off"},
        "advisor": {"kind": "scripted", "phases": phases},
        "faults": [
            {"kind": "pause", "nodes": "leader", "window_s": [15, 17]},
            {"kind": "crash", "nodes": "leader", "window_s": [80.1, 85]},
        ],
    }
    _, result = explain_metric(tmp_path, table, metric)
    assert result.harm.advised < result.harm.control
    assert (result.status, result.fields) == ("explained", ("timeout_ms",))
    assert result.window_s[0] >= 60


@pytest.mark.parametrize("kind", ["neutral", "malformed"])
def test_value_with_no_hints_is_the_controls(tmp_path, kind):
    (tmp_path / "metric.py").write_text(METRIC)
    table = {
        "duration_s": 20,
        "advisor": {"kind": kind},
        "plugins": {"metrics": [f"{tmp_path}/metric.py:HintCount"]},
    }
    _, result = explain_metric(tmp_path / "run", table, "HintCount")
    assert (result.status, result.fields) == ("explained", ())
    assert result.effect.no_hints == result.harm.control == 0
    assert result.effect.all_hints == pytest.approx(result.harm.advised, rel=0.05)
    assert result.effect.only_set + result.effect.without_set == pytest.approx(
        result.effect.all_hints, rel=0.05
    )
    assert result.summary.startswith("The hints for ")


def test_plugin_metric_does_not_run_on_a_truncated_trial(tmp_path):
    (tmp_path / "metric.py").write_text(METRIC)
    table = {
        "duration_s": 70,
        "advisor": {"kind": "scripted", "phases": [{"window_s": [0, 22], "batch_limit": 1000}]},
        "load": {"rate_per_s": 5000},
        "guard": {"level": "envelope-only"},
        "faults": [{"nodes": "1", "window_s": [15, 18]}, {"nodes": "2", "window_s": [60, 63]}],
        "verdict": {"max_replicate_count": 0},
        "plugins": {"metrics": [f"{tmp_path}/metric.py:SecondFaultStartUs"]},
    }
    _, result = explain_metric(tmp_path / "run", table, "drain_ms")
    assert (result.status, result.fields) == ("explained", ("batch_limit",))
    assert result.effect.window_s[1] < 50


def test_time_that_never_ended_is_marked_as_a_lower_bound(tmp_path):
    phases = [{"timeout_ms": 2100}, {"timeout_ms": 2100, "batch_limit": 0, "window_s": [10, 999]}]
    table = {
        "duration_s": 20,
        "guard": {"level": "off"},
        "advisor": {"kind": "scripted", "phases": phases},
    }
    _, result = explain_metric(tmp_path, table, "latency_p99_ms")
    values = result.effect.label_values()
    assert values["all hints"][1] and not values["no hints"][1]
    expected = f"\N{GREATER-THAN OR EQUAL TO}{result.effect.all_hints:,.0f}"
    page = write_report(tmp_path).read_text("utf-8")
    assert expected in page.partition('id="explanation"')[2].partition("</section>")[0]
    assert expected in run_gact("explain", tmp_path, "--metric", "latency_p99_ms").stdout


@pytest.mark.parametrize(("latency_ms", "is_cause"), [(300, True), (950, False)])
def test_field_stays_if_only_a_saturated_metric_hides_its_effect(latency_ms, is_cause):
    start = HintSet(("timeout_ms", "leader_order"), frozenset({0}), (0, 1))

    def run_trial(hint_set):
        if "leader_order" not in hint_set.fields:
            return Trial(0, hint_set, [])
        return Trial(0.87, hint_set, [], latency_mean_ms=latency_ms)

    reducer = Reducer(Trial(1, start, [], latency_mean_ms=1000), run_trial)
    assert reducer.reduce_set(start.fields, start.window_s)
    assert reducer.best.hint_set == (start if is_cause else replace(start, fields=start.fields[1:]))


def test_commit_gap_ignores_the_commits_of_byzantine_nodes(tmp_path):
    table = {
        "duration_s": 20,
        "cluster": {"node_count": 4},
        "load": LIGHT_LOAD,
        "network": {"jitter_ms": 200},
        "byzantine": [{"behavior": "equivocate", "nodes": "1", "window_s": [19, 20]}],
    }
    gact.run_experiment(build_experiment(table), tmp_path, "sim", control=False)
    run = check_run(tmp_path / "advised")
    for end_s in range(2, 20):
        window_s = end_s - 1, end_s
        edges_us = np.r_[0, run.commit_times_us].clip(*np.multiply(window_s, 1_000_000))
        gap = measure_window(tmp_path / "advised", run.manifest, "max_commit_gap_ms", window_s)
        assert gap.value == np.diff(edges_us).max() / 1000
