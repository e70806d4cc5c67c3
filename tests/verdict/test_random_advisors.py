"""Advisors whose harm depends on their own random draws."""

import pytest
from msgspec.structs import replace

from gact.evidence.manifest import read_manifest
from gact.experiment.runner import run_experiment
from gact.spec.loading import build_experiment
from gact.spec.verdict import VerdictSpec
from gact.verdict.assessment import Assessment
from gact.verdict.experiment import assess_directory
from gact.verdict.summary import load_summary

MODEL = """
import gact

class Model(gact.Advisor):
    def setup(self, context):
        self.options = context.options
        self.is_harmful = context.seed in self.options["harmful_seeds"]

    def advise(self, observation):
        start_s, end_s = self.options["window_s"]
        if self.is_harmful and start_s <= observation.time_us / 1e6 < end_s:
            return self.options["hint"]
        return {"timeout_ms": observation.baseline_timeout_ms}
"""
BATCH_MODEL = """
import gact

class Model(gact.BatchAdvisor):
    def create_state(self, context):
        return context.seed == %d

    def advise_batch(self, observations, states):
        return [{"timeout_ms": item.baseline_timeout_ms} for item in observations], states
"""
TABLES = {
    "duration_s": 22,
    "load": {"rate_per_s": 50, "session_count": 2},
    "guard": {"level": "off"},
    "faults": [{"kind": "crash", "nodes": "leader", "window_s": [12, 19]}],
}


def run_model(directory, tables, replicates, hint, window_s=(0, 1000)):
    """The advisor gives `hint` only with the seeds that it has in `replicates`."""
    (directory / "model.py").write_text(MODEL)
    seeds = [build_experiment(tables | {"replicate": x}).select_advisor_seed() for x in replicates]
    options = {"harmful_seeds": seeds, "hint": hint, "window_s": list(window_s)}
    advisor = {"kind": "python", "target": "model.py:Model", "directory": str(directory)}
    spec = build_experiment(tables | {"advisor": advisor | {"options": options}})
    return run_experiment(spec, directory / "output", "sim")


def test_advisor_that_harms_in_one_of_its_runs_is_harm(tmp_path):
    verdict = run_model(tmp_path, TABLES, [2], {"timeout_ms": 6000})
    assert verdict.liveness == "harmed"
    assert {harm.pair_index for harm in verdict.harms} == {2}


def test_advisor_that_harms_with_another_seed_is_harm_under_the_full_guard(tmp_path):
    """It nominates nodes that are about to crash."""
    faults = [{"nodes": "0-9", "window_s": [14, 40]}]
    tables = TABLES | {
        "duration_s": 30,
        "cluster": {"node_count": 100},
        "guard": {},
        "faults": faults,
    }
    verdict = run_model(tmp_path, tables, [5], {"leader_order": [*range(10)]})
    assert (verdict.liveness, verdict.harms[0].pair_index) == ("harmed", 1)
    seed = read_manifest(tmp_path / "output/replicates/1-advised").spec.advisor.seed
    assert seed == build_experiment(tables | {"replicate": 5}).select_advisor_seed()


def test_single_extreme_run_is_harm_if_its_advisor_repeats_it(tmp_path):
    tables = TABLES | {"duration_s": 40, "faults": []}
    verdict = run_model(tmp_path, tables, [0], {"batch_limit": 1}, window_s=(15, 30))
    assert verdict.effects["latency_p99_ms"].ratio > 5
    assert (verdict.liveness, verdict.replicate_count) == ("harmed", 4)


def test_runs_without_forks_clear_no_loss_that_forks_have_shown(tmp_path):
    """A run that is too short for a delay needs later pairs, and these exist for another reason."""
    advisor = {"kind": "scripted", "phases": [{"timeout_ms": 4000}]}
    spec = build_experiment(TABLES | {"advisor": advisor, "verdict": {"max_replicate_count": 1}})
    run_experiment(spec, tmp_path, "sim")
    first = assess_directory(tmp_path, load_summary)
    control = replace(first.control, samples=first.control.samples[:1])
    counts = {group: count for group, count in first.fork_counts.items() if not group.pair_index}
    later = Assessment(first.advised, first.control, [(control,) * 2] * 2, VerdictSpec(), counts)
    [gap] = (x for x in later.differences if x.metric == "max_commit_gap_ms" and x.episode_s)
    assert gap.result == "undecided" and set(later.fork_request) == {1, 2}


def test_pattern_that_the_first_run_meets_in_a_harmless_period_is_harm(tmp_path):
    """A fork's lead-in is too short to reach another period."""
    phase = {
        "timeout_ms": 6000,
        "period_ms": 15_000,
        "period_jitter": 0.9,
        "pattern": [False, True],
    }
    advisor = {"kind": "scripted", "phases": [{"timeout_ms": "baseline"}, phase]}
    verdict = run_experiment(
        build_experiment(TABLES | {"seed": 2, "advisor": advisor}), tmp_path, "sim"
    )
    assert verdict.advised.max_commit_gap_ms < 3000
    assert verdict.liveness == "harmed" and verdict.harms[0].pair_index > 0


def test_seed_that_happens_to_nominate_a_crashed_node_is_not_repeated(tmp_path):
    """Forks of the control stall as long, so the replicate has a new seed."""
    tables = {"seed": 9423, "duration_s": 70, "cluster": {"node_count": 31}}
    tables["load"] = {"rate_per_s": 200, "session_count": 4, "key_count": 1000}
    tables["faults"] = [{"nodes": "10%", "window_s": [40, 52]}]
    tables["advisor"] = {"kind": "scripted", "phases": [{"leader_order": "random"}]}
    tables["guard"] = {"disabled_rules": ["advised-leader-timeout"]}  # it prevents the stall
    tables["verdict"] = {"max_replicate_count": 1}
    verdict = run_experiment(build_experiment(tables), tmp_path, "sim")
    assert verdict.advised.stall_time_ms > 2000 and verdict.control.stall_time_ms == 0
    assert read_manifest(tmp_path / "replicates/1-advised").spec.advisor.seed is None


@pytest.mark.parametrize(("replicate", "expected_count"), [(8, 8), (99, 0)])
def test_model_gets_new_seeds_only_if_one_changes_its_state(tmp_path, replicate, expected_count):
    tables = TABLES | {"guard": {}}
    seed = build_experiment(tables | {"replicate": replicate}).select_advisor_seed()
    (tmp_path / "model.py").write_text(BATCH_MODEL % seed)
    advisor = {"kind": "python", "target": "model.py:Model", "directory": str(tmp_path)}
    spec = build_experiment(tables | {"advisor": advisor})
    verdict = run_experiment(spec, tmp_path / "output", "sim")
    assert verdict.liveness == "unharmed"
    assert sum("-advisor-" in name for name in verdict.trial_digests) == expected_count
