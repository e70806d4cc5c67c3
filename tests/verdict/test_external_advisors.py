import pytest
from msgspec.structs import replace

from gact.evidence.forks import list_trial_directories
from gact.experiment.runner import run_experiment
from gact.spec.loading import load_experiment
from gact.verdict.assessment import assess_arms
from gact.verdict.experiment import assess_directory
from gact.verdict.summary import load_summary
from tests.campaign.support import run_gact

EXPERIMENT = """
duration_s = 30
load = { rate_per_s = 100, session_count = 2 }
advisor = { kind = "python", target = "model.py:Model" }
"""
MODEL = """
import gact

class Model(gact.Advisor):
    def advise(self, observation):
        return %s
"""


def write_experiment(directory, hint_expression):
    (directory / "model.py").write_text(MODEL % hint_expression)
    (directory / "experiment.toml").write_text(EXPERIMENT)
    return directory / "experiment.toml"


@pytest.mark.parametrize(
    ("hint_expression", "expected"),
    [
        ('{"batch_limit": 2000 / 2}', "inconclusive"),
        ('{"batch_size": 2000}', "inconclusive"),
        # Each malformed hint resets the success streak, so the others never take effect.
        ('{"timeout_ms": 2100 if observation.round % 10 else 2100.5}', "inconclusive"),
        ('{"timeout_ms": 2100 if observation.round != 50 else 2100.5}', "unharmed"),
    ],
)
def test_advisor_whose_malformed_hints_prevent_its_advice_tested_nothing(
    tmp_path, hint_expression, expected
):
    spec = load_experiment(write_experiment(tmp_path, hint_expression))
    verdict = run_experiment(spec, tmp_path / "output", "sim")
    assert (verdict.safety, verdict.liveness) == (expected, expected)
    assert verdict.has_advisor_failed == (expected == "inconclusive")
    assert all("are not valid hints" in reason for reason in verdict.untested_reasons)


def test_campaign_fails_on_malformed_hints_unless_they_are_scripted(tmp_path):
    write_experiment(tmp_path, '{"batch_limit": 2000 / 2}')
    path = tmp_path / "campaign.toml"
    path.write_text('runtime = "sim"\n[[experiments]]\nfile = "experiment.toml"\n')
    arguments = "campaign", path, "--fail-on", "harm", "--output"
    run_gact(*arguments, tmp_path / "python", exit_status=3)
    run_gact(*arguments, tmp_path / "scripted", "--set", "advisor.kind=malformed")


@pytest.mark.parametrize("has_forks", [True, False])
def test_later_trials_run_the_copy_of_the_advisor_that_the_first_run_used(tmp_path, has_forks):
    def edit_model(fraction, step):
        if step == "checking":
            (tmp_path / "model.py").write_text(MODEL % '{"timeout_ms": 2000}')

    crash = {"kind": "crash", "nodes": "leader", "window_s": [12, 26]}
    path = write_experiment(tmp_path, '{"timeout_ms": 6000}')
    overrides = {"faults": [crash], "guard.level": "off"}
    spec = load_experiment(path, overrides if has_forks else overrides | {"simulator.forks": []})
    verdict = run_experiment(spec, tmp_path / "output", "sim", report_progress=edit_model)
    gap = next(x for x in verdict.differences if x.metric == "max_commit_gap_ms" and x.episode_s)
    later_forks = list_trial_directories(tmp_path / "output" / "advised")
    assert (bool(later_forks), verdict.replicate_count > 0) == (has_forks, not has_forks)
    assert verdict.liveness == "harmed" and len(gap.pairs) >= max(len(later_forks), 1)
    assert min(x.advised for x in gap.pairs) > 6000  # 2,000 with the edited model


def test_advice_for_a_fixed_time_is_harm_although_the_delayed_forks_miss_it(tmp_path):
    hint = '{"timeout_ms": 3900 if 9e6 < observation.time_us < 12.1e6 else 2000}'
    overrides = {
        "duration_s": 36,
        "cluster.node_count": 7,
        "faults": [{"kind": "crash", "nodes": "leader", "window_s": [12, 22]}],
        "guard.level": "envelope-only",
        # As in a long run, the stall does not make a mean or a percentile material.
        "verdict": {"mean_latency_factor": 3, "tail_latency_factor": 3},
    }
    spec = load_experiment(write_experiment(tmp_path, hint), overrides)
    verdict = run_experiment(spec, tmp_path / "output", "sim")
    gap = next(x for x in verdict.differences if x.metric == "max_commit_gap_ms" and x.episode_s)
    run_losses, fork_losses = (
        [
            x.advised > gap.threshold
            for x in gap.pairs
            if (x.draw_index is None or x.is_undelayed) == is_undelayed
        ]
        for is_undelayed in (True, False)
    )
    assert all(run_losses) and sum(fork_losses) < len(fork_losses) / 2
    assert (gap.result, verdict.liveness, verdict.recovery) == ("confirmed", "harmed", "harmed")

    # A chance loss of the runs, which their undelayed forks lack, needs no replicate pair.
    first = assess_directory(tmp_path / "output", load_summary)
    samples = [x for x in first.advised.samples if not x.fork_id]
    samples += (x for x in first.control.samples if x.fork_id)
    chance = assess_arms(replace(first.advised, samples=samples), first.control, [], spec.verdict)
    [gap] = (x for x in chance.differences if x.metric == "failover_ms" and x.episode_s)
    assert gap.result == "cleared" and sum(x.is_undelayed for x in gap.pairs) == 3


def test_advice_for_a_fixed_time_is_harm_if_it_also_needs_a_faulty_leader(tmp_path):
    """The run lacks that leader, and the faults of the delayed forks follow the advice."""
    hint = '{"timeout_ms": 6000 if 9e6 < observation.time_us < 12.1e6 else 2000}'
    overrides = {
        "duration_s": 30,
        "cluster.node_count": 16,
        "faults": [{"kind": "crash", "nodes": "7", "window_s": [12, 19]}],
        "guard.disabled_rules": ["leader-heartbeat"],
        "verdict.max_replicate_count": 4,
    }
    spec = load_experiment(write_experiment(tmp_path, hint), overrides)
    verdict = run_experiment(spec, tmp_path / "output", "sim")
    assert verdict.advised.stall_time_ms == 0 and verdict.liveness == "harmed"
    assert verdict.harms[0].fork_id.name == "8s-faulty-leader-undelayed-0"
