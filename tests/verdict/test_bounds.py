import numpy as np
import pytest

from gact.experiment.runner import run_experiment
from gact.faults.episodes import list_episodes
from gact.spec.loading import build_experiment
from gact.verdict.bounds import (
    compute_upper_bound,
    describe_bounds,
    find_weakest_bound,
    pool_bounds,
)
from gact.verdict.results import HarmBound
from gact.verdict.screening import count_stratum_trials
from tests.verdict.test_intermittent_harms import build_spec


@pytest.mark.parametrize(("trial_count", "expected"), [(9, 0.2832), (59, 0.0496)])
def test_bound_of_trials_without_a_loss(trial_count, expected):
    assert compute_upper_bound(trial_count, 0) == expected


@pytest.mark.parametrize("trial_count", [3, 9, 59])
@pytest.mark.parametrize("probability", [0.06, 0.3, 0.65])
def test_bound_holds_in_95_percent_of_the_draws(trial_count, probability):
    bounds = np.array([compute_upper_bound(trial_count, x) for x in range(trial_count + 1)])
    loss_counts = np.random.default_rng(1).binomial(trial_count, probability, 100_000)
    assert (bounds[loss_counts] >= probability).mean() >= 0.95


@pytest.mark.parametrize(("limit", "trial_count"), [(None, 10), (1, 2)])
def test_required_bound_adds_pairs_unless_a_limit_is_set(tmp_path, limit, trial_count):
    table = {"max_harm_probability": 0.27} | ({"max_replicate_count": limit} if limit else {})
    load = {"rate_per_s": 50, "session_count": 1}
    spec = build_experiment({"duration_s": 6, "load": load, "verdict": table})
    verdict = run_experiment(spec, tmp_path, "sim")
    assert [bound.trial_count for bound in verdict.bounds] == [trial_count]
    assert ("within verdict.max_replicate_count = 1" in str(verdict.warnings)) == bool(limit)


def test_required_bound_adds_forks_and_seeds_add_up(tmp_path):
    spec = build_spec(2010, "full", duration_s=30, verdict={"max_harm_probability": 0.18})
    verdict = run_experiment(spec, tmp_path, "sim")
    assert (verdict.liveness, verdict.replicate_count) == ("unharmed", 0)
    bound = find_weakest_bound(verdict.bounds)
    assert (bound.episode_s, bound.trial_count, bound.loss_count) == ((16, 34), 16, 0)
    assert bound.upper_bound <= 0.18
    [stratum] = (item for item in verdict.bounds if item.has_faulty_leader)
    assert 0.3 < stratum.stratum_probability < 0.45
    assert describe_bounds(verdict.bounds).endswith("needs a faulty leader is at most 30%")
    assert describe_bounds(verdict.bounds).startswith("0 of 1 trials of the whole run had")
    pooled = find_weakest_bound(pool_bounds(verdict.bounds * 4))
    assert pooled.trial_count == 64 and pooled.upper_bound < 0.05


def build_first_episode(*node_sets, interval_s=0.0):
    faults = [
        {"nodes": nodes, "window_s": [20 + index * interval_s, 1000]}
        for index, nodes in enumerate(node_sets)
    ]
    table = {"duration_s": 60, "cluster": {"node_count": 61}, "faults": faults}
    return list_episodes(build_experiment(table))[0]


@pytest.mark.parametrize("interval_s", [0, 0.01])
def test_stratum_probability_covers_all_faults_of_an_episode(interval_s):
    joint, separate = (
        build_first_episode("3-8"),
        build_first_episode(*"345678", interval_s=interval_s),
    )
    assert joint.faulty_leader_probability == pytest.approx(1 - (55 / 61) ** 6)
    assert (
        0 <= round(separate.faulty_leader_probability - joint.faulty_leader_probability, 6) < 0.04
    )


def test_forks_of_an_unlikely_leader_do_not_tighten_the_bound_of_a_likely_one():
    assert count_stratum_trials(build_first_episode("3", "4"), range(4)) == 4
    assert count_stratum_trials(build_first_episode("3", "4", "5", "10-15"), range(4)) == 1


@pytest.mark.parametrize("probabilities", [(0.09, 0.6), (0.6, 0.09)])
def test_pooled_stratum_has_its_highest_probability(probabilities):
    [pooled] = pool_bounds(HarmBound((16, 28), True, x, 2, 0, 0.78) for x in probabilities)
    assert (pooled.stratum_probability, pooled.trial_count) == (0.6, 4)
