"""Harms that the first pair of runs does not meet."""

import shlex
import shutil
from functools import partial

import polars as pl
import pytest
from msgspec import convert
from msgspec.structs import replace

from gact.campaign.analysis.findings import Experiment, decide_experiments
from gact.experiment.runner import run_experiment
from gact.explain.runner import explain_harm
from gact.report.charts import _LATENCY_COLUMNS, _list_harm_windows
from gact.report.commands import format_trace_arguments
from gact.report.page import write_report
from gact.spec.loading import build_experiment
from gact.verdict.bounds import find_weakest_bound
from gact.verdict.experiment import assess_directory
from gact.verdict.results import Harm
from gact.verdict.summary import load_summary
from gact.verdict.upgrades import upgrade_verdict_table
from tests.campaign.support import run_gact

TABLES = {
    "duration_s": 50,
    "cluster": {"node_count": 16},
    "load": {"rate_per_s": 50, "session_count": 2},
    "faults": [{"kind": "crash", "nodes": "7", "window_s": [20, 30]}],
}
WITHOUT_HEARTBEATS = {"disabled_rules": ["leader-heartbeat"]}  # so a long timeout can harm


def build_spec(timeout_ms, level="off", **tables):
    advisor = {"kind": "scripted", "phases": [{"timeout_ms": timeout_ms}]}
    table = TABLES | {"advisor": advisor, "guard": {"level": level}} | tables
    table["cluster"] = table["cluster"] | {"leader_schedule": "round-robin"}  # dead nodes lead
    return build_experiment(table)


@pytest.fixture(scope="module")
def short_stall(tmp_path_factory):
    """The crashed node leads in some leader orders, but not in that of the first pair."""
    directory = tmp_path_factory.mktemp("intermittent") / "output"
    return directory, run_experiment(
        build_spec(6000, cluster={"node_count": 150}), directory, "sim"
    )


def find_gap_harm(verdict):
    return next(
        x for x in verdict.harms if (x.metric, x.is_confirmed) == ("max_commit_gap_ms", True)
    )


def test_stall_that_the_first_runs_do_not_meet_is_harm(short_stall):
    _, verdict = short_stall
    assert verdict.advised.stall_time_ms == verdict.control.stall_time_ms == 0
    assert verdict.liveness == "harmed"
    harm = find_gap_harm(verdict)
    assert harm.advised > 6000 and harm.advice_in_force.timeout_ms == 6000
    assert harm.description.startswith(f"in fork {harm.fork_id.name} of pair 0, ")
    assert ", if a faulty node leads, as in 4.7% of the leader orders" in harm.description


def test_harm_of_a_fork_is_explained_reported_and_traced(short_stall):
    directory, verdict = short_stall
    harm = find_gap_harm(verdict)
    explanation = explain_harm(directory, harm)
    assert (explanation.status, explanation.fields) == ("explained", ("timeout_ms",))
    assert f"in fork {harm.fork_id.name}" in write_report(directory).read_text("utf-8")
    arguments = shlex.split(format_trace_arguments(directory, build_spec(6000), [harm]))
    assert arguments[0].endswith(harm.fork_id.name)
    assert "6000" in run_gact("trace", *arguments).stdout


def test_harm_of_a_later_pair_is_explained_and_not_charted(tmp_path):
    spec = build_spec(6000, seed=1, simulator={"forks": []})
    verdict = run_experiment(spec, tmp_path, "sim")
    assert (verdict.fork_pair_count, verdict.replicate_count) == (0, 8)
    assert verdict.liveness != "unharmed"
    item = next(x for x in verdict.differences if x.metric == "max_commit_gap_ms")
    assert item.description.startswith(f"in replicate pair {item.pair_index}, ")
    harm = convert(item, Harm, from_attributes=True)
    # Before format version 4, only the text of a failed promise names its pair.
    text = f"progress fails in the advised run only: replicate {harm.pair_index}: no commit"
    table = {"harms": [{"description": text}], "control": None}
    upgrade_verdict_table(table, version=3)
    stored_harm = replace(replace(harm, pair_index=0), **table["harms"][0])
    assert explain_harm(tmp_path, stored_harm).status == "explained"
    seconds = pl.DataFrame({"arm": ["advised", "control"]} | dict.fromkeys(_LATENCY_COLUMNS, 1.0))
    list_windows = partial(_list_harm_windows, seconds, spec)
    assert list_windows(replace(verdict, harms=(stored_harm,))) == []
    assert list_windows(replace(verdict, harms=(replace(harm, pair_index=0),)))


@pytest.mark.parametrize(
    ("level", "faults", "trial_count", "pair_count"),
    [
        ("off", TABLES["faults"], 9, 0),
        ("off", [], 9, 8),
        ("full", TABLES["faults"], 7, 0),
        ("full", [], 1, 0),
    ],
)
def test_mild_advice_needs_more_trials_only_under_a_weakened_guard(
    tmp_path, level, faults, trial_count, pair_count
):
    verdict = run_experiment(build_spec(2010, level, faults=faults), tmp_path, "sim")
    assert (verdict.liveness, verdict.replicate_count) == ("unharmed", pair_count)
    assert find_weakest_bound(verdict.bounds).trial_count == trial_count
    if trial_count == 9 and faults:
        shutil.rmtree(tmp_path / "advised/trials")
        result = assess_directory(tmp_path, load_summary).results["liveness"]
        assert result[:2] == ("inconclusive", "the episode from 16 s lacks fork 16s-6")


def test_advice_that_turns_harmful_in_the_middle_of_a_fault_is_harm(tmp_path):
    """It also replaces the faulty node wherever it may, so only a reserved view fails."""
    late = {"leader_order": [0, 1, 2], "timeout_ms": 6000, "window_s": [32, 1000]}
    advisor = {"kind": "scripted", "phases": [{"leader_order": [0, 1, 2]}, late]}
    faults = [{"nodes": "7", "window_s": [5, 45]}]
    tables = {"guard": WITHOUT_HEARTBEATS, "cluster": {"node_count": 64}}
    spec = build_spec(0, advisor=advisor, faults=faults, **tables)
    verdict = run_experiment(spec, tmp_path, "sim")
    assert verdict.advised.stall_time_ms == 0 and verdict.liveness == "harmed"


def test_forks_inherit_a_backlog_that_advice_built_earlier(tmp_path):
    advisor = {"kind": "scripted", "phases": [{"batch_limit": 10}]}
    verdict = {"max_replicate_count": 1}
    spec = build_spec(0, advisor=advisor, load={"rate_per_s": 40}, verdict=verdict, duration_s=35)
    differences = run_experiment(spec, tmp_path, "sim").differences
    [drain] = (x for x in differences if x.metric == "drain_ms" and not x.has_faulty_leader)
    forks = [trial for trial in drain.pairs if trial.draw_index is not None]
    assert forks and all(trial.advised > 5000 > trial.control for trial in forks)


BACKOFF_ADVISOR = """
import gact

class Backoff(gact.Advisor):
    has_seen_failure = False

    def advise(self, observation):
        self.has_seen_failure |= observation.trigger in ("timeout", "tc")
        return {"timeout_ms": 30_000 if self.has_seen_failure else observation.baseline_timeout_ms}
"""


@pytest.mark.parametrize(
    ("timeout_ms", "sandbox", "expected"),
    [
        (6000, True, {"harmed"}),
        (2010, True, {"unharmed"}),
        (6000, False, {"harmed", "inconclusive"}),
    ],
)
def test_advisor_that_acts_only_after_a_failed_view(tmp_path, timeout_ms, sandbox, expected):
    """Only a sandboxed advisor can be copied. Whole pairs are too few to confirm this harm."""
    (tmp_path / "model.py").write_text(BACKOFF_ADVISOR.replace("30_000", str(timeout_ms)))
    advisor = {"target": "model.py:Backoff", "directory": str(tmp_path), "sandbox": sandbox}
    tables = {
        "duration_s": 55,
        "advisor": advisor | {"kind": "python"},
        "faults": [{"kind": "crash", "nodes": "7", "window_s": [20, 42]}],
    }
    spec = build_spec(0, seed=13, guard=WITHOUT_HEARTBEATS, **tables)
    verdict = run_experiment(spec, tmp_path / "output", "sim")
    assert verdict.advised.view_change_count == 0 and verdict.liveness in expected
    assert (verdict.fork_pair_count > 0) == sandbox != ("cannot be copied" in str(verdict.warnings))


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


def test_seeds_pool_a_difference_of_a_span_that_got_no_trial(short_stall):
    """The verdict does not list a span's statistics, and a harmed dimension gets no more trials."""
    _, verdict = short_stall
    span = {"episode_s": (35, 45), "phase_s": (35, 45), "has_faulty_leader": False}
    item = replace(verdict.differences[0], **span, draw_index=None, pairs=(), result="undecided")
    verdicts = [replace(verdict, differences=(*verdict.differences, item)), *[verdict] * 3]
    experiments = [Experiment(build_spec(6000, seed=seed), x) for seed, x in enumerate(verdicts)]
    assert decide_experiments(experiments)[0].statuses["liveness"] == "harmed"
