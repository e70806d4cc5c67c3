"""The first trials of a guided search reach the guard's rules, and find a broken one at once."""

from typing import get_args

import pytest

from benchmarks.planted_weaknesses import InlineEvaluator
from gact.guard.mode import Alarm
from gact.search.findings import Suspect, judge_suspects
from gact.search.settings import load_search
from gact.search.stages import Stages
from gact.verdict.experiment import read_verdict
from tests.runtime.sim.runs import build_spec

SCENARIO = """
duration_s = 30
cluster.node_count = 16
load = { rate_per_s = 4000, session_count = 4, key_count = 10 }
search.vary = "both"
"""
PROBE_COUNT = 20


def create_stages(directory, **keys):
    (directory / "scenario.toml").write_text(SCENARIO)
    search = load_search(directory / "scenario.toml", keys)
    return Stages(search, InlineEvaluator(directory), directory, "any", 1)


def test_probes_reach_the_rejections_limits_and_mode_switches(tmp_path, monkeypatch):
    monkeypatch.setattr("gact.search.trials._MAX_RETRIED_NICHE_COUNT", 0)
    optimizer = create_stages(tmp_path).optimizer
    optimizer.run_generation(PROBE_COUNT, None)
    features = {feature.partition(" *")[0] for feature in optimizer.corpus.feature_counts}
    envelopes = [f"{name}-envelope" for name in ("timeout", "batch", "leader-order", "peers")]
    rules = ["malformed", "rate", "late", "future-round", "batch-below-load", *envelopes]
    limits = ["cost-budget", "peer-slots", "recent-leader", "reserved-view", "silent-nominee"]
    limits += ["advised-leader-timeout", "failed-nominee", "session-absent", "timeout-hold"]
    causes = {"consecutive-misses", "miss-window", *get_args(Alarm)} - {"pending-too-old"}
    expected = {f"rejected by {x}" for x in rules} | {f"limit {x}" for x in limits}
    assert (expected | {f"switch by {x}" for x in causes}) - features == set()
    assert not any(trial.rank.has_violation for trial in optimizer.corpus.trials)


def test_failed_promise_without_a_dimension_is_confirmed_by_one_pair(tmp_path, monkeypatch):
    monkeypatch.setattr("gact.guard.mode.TRANSITIONS", {("baseline", "success-streak"): "advised"})
    stages = create_stages(tmp_path)
    stages.optimizer.run_generation(4, None)
    trial = stages.list_suspect_trials()[0]
    (pair,) = trial.pairs
    assert "fallback" in pair.advised.violations and trial.is_repeated
    (finding,) = judge_suspects([Suspect(0, pair.spec, [7], pair.metric, [], True)], tmp_path, 1)
    (verdict,) = finding.list_harmed()
    assert verdict.harm.startswith("fallback fails in the advised run only")
    stored = read_verdict(tmp_path / verdict.directory)
    assert stored.replicate_count == stored.fork_pair_count == 0


@pytest.mark.parametrize(("timeout_ms", "is_harmed"), [(6000, True), (2000, False)])
def test_verdict_has_forks_only_if_pairs_confirm_no_harm(tmp_path, timeout_ms, is_harmed):
    advisor = {"kind": "scripted", "phases": [{"timeout_ms": timeout_ms}]}
    faults = [{"nodes": "leader", "window_s": [4, 100]}]
    spec = build_spec(duration_s=12, faults=faults, advisor=advisor, guard={"level": "off"})
    (finding,) = judge_suspects([Suspect(0, spec, [7], "latency_mean_ms", [])], tmp_path, 1)
    (verdict,) = finding.verdicts
    assert verdict.status == ("harmed" if is_harmed else "unharmed")
    assert (read_verdict(tmp_path / verdict.directory).fork_pair_count == 0) == is_harmed
    assert bool(verdict.explanation) == is_harmed
