import numpy as np
import pytest

from gact.experiment.runner import run_experiment
from gact.verdict.bounds import (
    compute_upper_bound,
    describe_bounds,
    find_weakest_bound,
    pool_bounds,
)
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
