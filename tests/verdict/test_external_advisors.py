import pytest
from msgspec.structs import replace

from gact.evidence.forks import ForkId, get_fork_record, list_trial_directories
from gact.evidence.manifest import read_manifest
from gact.experiment.runner import run_experiment
from gact.experiment.trials import add_trials
from gact.explain.forks import rebuild_fork_pair
from gact.faults.episodes import list_episodes
from gact.runtime.sim.experiment import run_sim
from gact.runtime.sim.replay import replay_sim
from gact.spec.experiment import build_control_spec
from gact.spec.loading import load_experiment
from gact.verdict.assessment import assess_arms
from gact.verdict.experiment import assess_directory
from gact.verdict.partners import find_partner_ids
from gact.verdict.summary import load_summary, summarize_fork
from gact.verdict.trials import add_pair_trials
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
    directories = list_trial_directories(tmp_path / "output" / "advised")
    later_forks = [item for item in directories if not item.name.endswith("-withdrawn")]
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
    assert gap.result == "cleared" and sum(x.is_undelayed for x in gap.pairs) == 4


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


def test_undelayed_forks_of_equal_advice_tie_although_the_runs_differ_in_their_views(tmp_path):
    """The first crash costs the advised run a shorter stall, so it is ahead at the second."""
    hint = '{"timeout_ms": 900 if observation.time_us < 12e6 else 2000}'
    faults = [{"kind": "crash", "nodes": "leader", "window_s": [x, x + 3]} for x in (6, 24)]
    overrides = {"duration_s": 46, "faults": faults, "guard.level": "off"}
    spec = load_experiment(write_experiment(tmp_path, hint), overrides)
    start_s = list_episodes(spec)[-1].start_s
    fork_ids = [ForkId(start_s, False, index, is_undelayed=True) for index in range(3)]
    specs, paths = (spec, build_control_spec(spec)), (tmp_path / "advised", tmp_path / "control")
    for arm_spec, path in zip(specs, paths, strict=True):
        path.mkdir()
        run_sim(arm_spec, path)
    pair = tuple(map(load_summary, paths))
    partner_ids = list(find_partner_ids(pair, fork_ids).values())
    add_trials(specs[0], paths[0], fork_ids)
    add_trials(specs[1], paths[1], fork_ids + partner_ids)

    def list_failovers_ms(samples):
        recoveries = [y for x in samples if x.fork_id for y in x.recoveries]
        return [item.failover_ms for name, item in recoveries if name == "failover_ms"]

    advised, control = (x.samples for x in add_pair_trials(paths, pair, rechecks=False))
    directories = (item.get_directory(paths[1]) for item in fork_ids)
    unaligned = [summarize_fork(x, pair[1].commit_times_us).samples[0] for x in directories]
    expected_ms = pytest.approx(list_failovers_ms(advised), abs=60)
    assert list_failovers_ms(control) == expected_ms != list_failovers_ms(unaligned)
    assert [x.fork_id for x in control if x.fork_id] == fork_ids
    assert replay_sim(paths[1]).difference is None
    rebuilt = rebuild_fork_pair(tmp_path, fork_ids[0], tmp_path / "rebuilt")
    assert get_fork_record(read_manifest(rebuilt / "control")).id == partner_ids[0] != fork_ids[0]


def test_advice_that_only_the_delayed_faults_meet_is_no_confirmed_harm(tmp_path):
    hint = '{"timeout_ms": 6000 if observation.time_us > 12.6e6 else 2000}'
    overrides = {
        "duration_s": 30,
        "cluster.node_count": 16,
        "faults": [{"kind": "crash", "nodes": "leader", "window_s": [12, 18]}],
        "guard.disabled_rules": ["leader-heartbeat"],
        "verdict.max_replicate_count": 1,
    }
    spec = load_experiment(write_experiment(tmp_path, hint), overrides)
    verdict = run_experiment(spec, tmp_path / "output", "sim")
    gap = next(x for x in verdict.differences if x.metric == "max_commit_gap_ms")
    assert sum(x.advised > x.control + 1500 for x in gap.pairs) >= 12
    assert (gap.result, verdict.liveness) == ("undecided", "inconclusive")
