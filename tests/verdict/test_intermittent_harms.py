"""Harms that the first pair of runs does not meet."""

from functools import partial

import polars as pl
import pytest
from msgspec.structs import replace

from gact.campaign.analysis.findings import Experiment, decide_experiments
from gact.experiment.runner import run_experiment
from gact.explain.runner import explain_harm
from gact.report.charts import _LATENCY_COLUMNS, _list_harm_windows
from gact.report.page import write_report
from gact.spec.loading import build_experiment
from gact.verdict.experiment import assess_directory, compute_verdict
from gact.verdict.summary import load_summary

TABLES = {
    "duration_s": 50,
    "cluster": {"node_count": 16},
    "load": {"rate_per_s": 50, "session_count": 2},
    "faults": [{"kind": "crash", "nodes": "7", "window_s": [20, 32]}],
}


def build_spec(timeout_ms, level="off", **tables):
    advisor = {"kind": "scripted", "phases": [{"timeout_ms": timeout_ms}]}
    return build_experiment(TABLES | {"advisor": advisor, "guard": {"level": level}} | tables)


@pytest.fixture(scope="module")
def short_stall(tmp_path_factory):
    """The crashed node leads in some replicates, but not in the first pair."""
    directory = tmp_path_factory.mktemp("intermittent") / "output"
    return directory, run_experiment(build_spec(6000, seed=1), directory, "sim")


def test_stall_that_only_later_pairs_meet_is_harm(short_stall):
    _, verdict = short_stall
    assert verdict.advised.stall_time_ms == verdict.control.stall_time_ms == 0
    assert (verdict.liveness, verdict.replicate_count) == ("harmed", 8)
    [harm] = (item for item in verdict.harms if item.metric == "max_commit_gap_ms")
    assert harm.is_confirmed and harm.advised > 6000 and harm.advice_in_force.timeout_ms == 6000
    assert harm.description.startswith(f"in replicate pair {harm.pair_index}, ")


def test_harm_of_a_later_pair_is_explained_and_reported(short_stall):
    directory, verdict = short_stall
    [harm] = (item for item in verdict.harms if item.metric == "max_commit_gap_ms")
    explanation = explain_harm(directory, harm)
    assert (explanation.status, explanation.fields) == ("explained", ("timeout_ms",))
    assert f"in pair {harm.pair_index}" in write_report(directory).read_text("utf-8")


def test_pair_that_only_an_earlier_verdicts_text_names_is_explained_and_not_charted(short_stall):
    directory, verdict = short_stall
    [harm] = (item for item in verdict.harms if item.metric == "max_commit_gap_ms")
    text = f"progress fails in the advised run only: replicate {harm.pair_index}: no commit"
    stored_harm = replace(harm, pair_index=0, description=text)
    assert explain_harm(directory, stored_harm).status == "explained"
    seconds = pl.DataFrame({"arm": ["advised", "control"]} | dict.fromkeys(_LATENCY_COLUMNS, 1.0))
    list_windows = partial(_list_harm_windows, seconds, build_spec(6000))
    assert list_windows(replace(verdict, harms=(stored_harm,))) == []
    assert list_windows(replace(verdict, harms=(replace(harm, pair_index=0),)))


def test_risky_advice_is_not_unharmed_before_its_pairs_have_run(short_stall, tmp_path):
    directory, verdict = short_stall
    for arm in ("advised", "control"):
        (tmp_path / arm).symlink_to(directory / arm)
    assessment = assess_directory(tmp_path, load_summary)
    assert assessment.pair_request.duration_s == TABLES["duration_s"]
    assert "extended a timeout by 4,000 ms" in assessment.results["liveness"].reason
    thresholds = replace(verdict.thresholds, max_replicate_count=0)
    assert compute_verdict(tmp_path, thresholds=thresholds).liveness == "unharmed"


@pytest.mark.parametrize(
    ("level", "faults", "pair_count"),
    [("off", TABLES["faults"], 8), ("off", [], 0), ("full", TABLES["faults"], 0)],
)
def test_mild_advice_needs_pairs_only_in_a_fault_under_a_weakened_guard(
    tmp_path, level, faults, pair_count
):
    verdict = run_experiment(build_spec(2010, level, faults=faults), tmp_path, "sim")
    assert (verdict.liveness, verdict.replicate_count) == ("unharmed", pair_count)


BACKOFF_ADVISOR = """
import gact

class Backoff(gact.Advisor):
    has_seen_failure = False

    def advise(self, observation):
        self.has_seen_failure |= observation.trigger in ("timeout", "tc")
        return {"timeout_ms": 30_000 if self.has_seen_failure else observation.baseline_timeout_ms}
"""


@pytest.mark.parametrize("kind", ["python", "scripted"])
def test_reactive_advice_needs_pairs_although_the_first_run_never_triggers_it(tmp_path, kind):
    (tmp_path / "model.py").write_text(BACKOFF_ADVISOR)
    advisor = {
        "python": {"target": "model.py:Backoff", "directory": str(tmp_path), "sandbox": False},
        "scripted": {"phases": [{"when": "failed-view", "timeout_ms": 30_000}]},
    }[kind]
    tables = {"advisor": advisor | {"kind": kind}, "verdict": {"max_replicate_count": 0}}
    output_directory = tmp_path / "output"
    verdict = run_experiment(build_spec(0, seed=1, **tables), output_directory, "sim")
    advised = load_summary(output_directory / "advised")
    assert not any(advised.series["effective_evaluation_count"])
    thresholds = replace(verdict.thresholds, max_replicate_count=8)
    assert compute_verdict(output_directory, thresholds=thresholds).liveness == "inconclusive"


@pytest.mark.parametrize(("timeout_ms", "expected"), [(6000, "harmed"), (2010, "unharmed")])
def test_reactive_advice_under_the_full_guard_needs_a_failed_view(tmp_path, timeout_ms, expected):
    (tmp_path / "model.py").write_text(BACKOFF_ADVISOR.replace("30_000", str(timeout_ms)))
    advisor = {"target": "model.py:Backoff", "directory": str(tmp_path), "sandbox": False}
    tables = {
        "duration_s": 55,
        "advisor": advisor | {"kind": "python"},
        "faults": [{"kind": "crash", "nodes": "7", "window_s": [20, 42]}],
    }
    verdict = run_experiment(build_spec(0, "full", seed=13, **tables), tmp_path / "output", "sim")
    assert (verdict.advised.view_change_count, verdict.liveness) == (0, expected)
    # Pairs end as soon as the advice has proved mild after a failed view.
    assert verdict.replicate_count in ([8] if expected == "harmed" else range(2, 8))


@pytest.mark.parametrize(
    ("guard", "is_risky"),
    [
        ({"level": "envelope-only"}, True),
        ({"disabled_rules": ["congestion-window"]}, True),
        ({}, False),
    ],
)
def test_advice_that_only_lifts_the_congestion_window_is_risky(tmp_path, guard, is_risky):
    advisor = {"kind": "scripted", "phases": [{"batch_limit": 50_000}]}
    tables = TABLES | {"advisor": advisor, "guard": guard, "verdict": {"max_replicate_count": 2}}
    verdict = run_experiment(build_experiment(tables), tmp_path, "sim")
    assert (
        bool(verdict.replicate_count)
        == bool(verdict.advice.effect_counts["batch_limit"])
        == is_risky
    )


def test_pooling_does_not_clear_a_run_that_ends_in_a_halt(tmp_path):
    tables = {"duration_s": 20, "drain_timeout_s": 10, "verdict": {"max_replicate_count": 0}}
    faults = [{"nodes": "leader", "window_s": [14.2, 1000]}]
    spec = build_spec(60_000, faults=faults, **tables)
    halted = run_experiment(spec, tmp_path / "halted", "sim")
    assert halted.liveness == "inconclusive" and halted.promises["progress"].note
    other = run_experiment(build_spec(2000, faults=faults, **tables), tmp_path / "other", "sim")
    assert other.liveness == "unharmed"
    experiments = [Experiment(replace(spec, seed=seed), other) for seed in range(100, 200)]
    decision, _ = decide_experiments([Experiment(spec, halted), *experiments])
    assert decision.statuses["liveness"] == decision.statuses["recovery"] == "inconclusive"
