from itertools import takewhile

import numpy as np
import pytest

from gact.spec.experiment import ExperimentSpec
from gact.spec.plugins.table import PluginsSpec
from gact.spec.verdict import VerdictSpec
from gact.verdict.confirmation import (
    DifferenceTest,
    decide_difference,
    iterate_look_counts,
    list_suspect_trials,
)
from gact.verdict.metrics import build_metrics
from gact.verdict.results import HARMFUL_RESULTS, OPEN_RESULTS, PairValues

METRICS = build_metrics(VerdictSpec(), ExperimentSpec())
GAP = METRICS["max_commit_gap_ms"]
LIMIT = 8
LOOK_COUNTS = *takewhile(lambda count: count < 128, iterate_look_counts()), 128
EQUAL, LOSS, GAIN, EXTREME = (2900, 2900), (5700, 2900), (2900, 5700), (30_000, 2900)
STALLS = 5500, 5500  # a control that is about as bad as `LOSS`


def decide_values(name, screened, pairs, screened_count=1, **options):
    """Each of `pairs` is the values of two runs, or a list of those of their forks."""
    trials = []
    for index, pair in enumerate([screened, *pairs]):
        forks = enumerate(pair) if isinstance(pair, list) else [(None, pair)]
        trials += [PairValues(index, *values, draw_index) for draw_index, values in forks]
    test = DifferenceTest(METRICS[name], trials[0], screened_count, len(pairs) == LIMIT, **options)
    return decide_difference(trials, test)


def decide_gaps(values_ms):
    """`values_ms` is indexed by pair, then by fork if there are any, and then by arm."""
    screened, *pairs = (
        list(map(tuple, item)) if values_ms.ndim == 3 else tuple(item)
        for item in values_ms.tolist()
    )
    if GAP.compute_excess(*values_ms[0].reshape(-1, 2)[0]) <= 0:
        return "immaterial"
    results = (decide_values("max_commit_gap_ms", screened, pairs[:x]) for x in range(LIMIT + 1))
    return next((item for item in results if item not in OPEN_RESULTS), "open")


def decide_forks(values_ms, is_at_limit=False):
    """The first loss among these forks of one pair selects the difference."""
    trials = [PairValues(0, *values, index) for index, values in enumerate(values_ms)]
    selection = next(x for x in trials if GAP.compute_excess(x.advised, x.control) > 0)
    return decide_difference(trials, DifferenceTest(GAP, selection, 1, is_at_limit, True))


def count_followed_forks(values_ms):
    """Nine of the 128 forks screen. Return the result, and the forks that it took."""
    if all(GAP.compute_excess(*values) <= 0 for values in values_ms[:9]):
        return "immaterial", 9
    results = ((decide_forks(values_ms[:count], count == 128), count) for count in LOOK_COUNTS)
    return next((item for item in results if item[0] not in OPEN_RESULTS), ("open", 128))


def follow_forks(values_ms):
    return count_followed_forks(values_ms)[0]


@pytest.mark.parametrize(
    ("screened", "pairs", "expected"),
    [
        ((6500, 2900), [], "undecided"),
        ((6500, 2900), [EQUAL], "undecided"),
        (LOSS, [EQUAL, STALLS], "cleared"),
        (LOSS, [EQUAL] * 3, "undecided"),
        (LOSS, [EQUAL] * 4, "cleared"),
        ((6500, 2900), [EQUAL] * 4, "outlier"),
        (LOSS, [(500, 2900)] * 7 + [LOSS], "undecided"),  # no mild gain offsets them
        ((2500, 500), [(500, 2900)] * 7 + [(6500, 2900)], "outlier"),
        ((6500, 2900), [(4500, 2900)] * 8, "outlier"),
        ((6500, 2900), [(6500, 2900)] * 3, "undecided"),
        ((6500, 2900), [(6500, 2900)] * 4, "confirmed"),
        (LOSS, [(4500, 2900)] * 8, "cleared"),  # significant, but not material
        (LOSS, [(6500, 2900), EQUAL] * 3, "undecided"),
        (LOSS, [(6500, 2900), EQUAL] * 4, "undecided"),  # no bound clears it
        ((4000, 2000), [(3600, 2000)] * 6 + [(400, 400)] * 2, "undecided"),  # most pairs lose
        ((4000, 2000), [(4000, 2000)] * 6 + [(400, 2000)] * 2, "undecided"),
        (LOSS, [(9000, 2900), (2900, 9000)] * 2 + [(4500, 2900)] * 4, "undecided"),
        (LOSS, [EQUAL] * 2 + [LOSS] * 4 + [EQUAL] * 2, "undecided"),  # it was cleared too early
        ((5800, 2900), [EQUAL] * 8, "cleared"),
        ((5900, 2900), [EQUAL] * 8, "outlier"),
        ((22_600, 2900), [*[EQUAL] * 7, (2900, 20_000)], "cleared"),
    ],
)
def test_result_of_a_commit_gap(screened, pairs, expected):
    assert decide_values("max_commit_gap_ms", screened, pairs) == expected


@pytest.mark.parametrize(
    ("forks", "is_at_limit", "expected"),
    [
        ([EQUAL] * 11, False, "undecided"),
        ([STALLS] + [EQUAL] * 15, False, "undecided"),
        ([STALLS] + [EQUAL] * 18, False, "cleared"),
        ([EQUAL] * 64, False, "undecided"),  # no control is as bad
        ([EQUAL] * 71, False, "cleared"),
        ([(500, 2900)] * 64, False, "undecided"),
        ([LOSS] * 2 + [EQUAL] * 13, True, "undecided"),
        ([LOSS, GAIN] * 3 + [GAIN] + [EQUAL] * 4, False, "undecided"),  # too few for that noise
        ([LOSS, GAIN] * 6 + [GAIN] + [EQUAL] * 22, False, "cleared"),
        ([STALLS] * 19 + [LOSS] * 2 + [EQUAL] * 6, False, "cleared"),  # at an earlier look
        ([STALLS] * 19 + [LOSS] * 4 + [EQUAL] * 4, False, "undecided"),  # it was cleared too early
        ([GAIN, GAIN] + [EQUAL] * 13, False, "cleared"),
        ([LOSS, STALLS] + [EQUAL] * 35, False, "undecided"),
        ([LOSS, STALLS] + [EQUAL] * 38, False, "cleared"),
        ([LOSS] * 5 + [EQUAL] * 122, True, "undecided"),  # the mean alone does not clear it
        ([LOSS] * 8 + [EQUAL] * 55, False, "undecided"),
        ([LOSS] * 9 + [EQUAL] * 54, False, "confirmed"),  # although the mean is immaterial
        ([LOSS] * 20 + [GAIN] * 11, False, "undecided"),
        ([EXTREME] + [EQUAL] * 126, True, "outlier"),
        ([EXTREME] * 4 + [EQUAL] * 123, True, "rare"),
    ],
)
def test_result_of_independent_forks(forks, is_at_limit, expected):
    assert decide_forks([LOSS, *forks], is_at_limit) == expected


@pytest.mark.parametrize(
    ("pairs", "expected"),
    [
        ([[EQUAL] * 4], "undecided"),
        ([[STALLS] * 4] * 2, "cleared"),
        ([[EQUAL] * 4] * 4, "cleared"),
        ([[EQUAL] * 16, [LOSS] * 16], "undecided"),
        ([[LOSS] * 64], "undecided"),
        ([[LOSS] * 64, [LOSS] * 64, [GAIN] * 16, [GAIN] * 16], "undecided"),
        ([[LOSS] * 4] * 4, "confirmed"),
        ([[LOSS] * 3 + [EQUAL] * 13] * 5, "undecided"),
        ([[LOSS] * 3 + [EQUAL] * 13] * 6, "confirmed"),  # although the mean is immaterial
    ],
)
def test_result_of_forks_that_may_inherit_an_accident(pairs, expected):
    assert decide_values("max_commit_gap_ms", [LOSS] * 16, pairs) == expected


@pytest.mark.parametrize(("count", "expected"), [(1, "outlier"), (4, "undecided"), (5, "rare")])
def test_extreme_values_are_never_cleared_and_several_are_a_harm(count, expected):
    screened, *pairs = [[EXTREME] * (index < count) + [EQUAL] * 8 for index in range(LIMIT + 1)]
    assert decide_values("max_commit_gap_ms", screened, pairs) == expected


def test_two_losing_pairs_and_no_gain_are_not_cleared():
    assert decide_values("max_commit_gap_ms", LOSS, [EQUAL] * 7 + [LOSS]) == "undecided"


def test_losing_pairs_are_cleared_if_a_control_is_as_bad():
    pairs = [LOSS, EQUAL, EQUAL, EQUAL]
    assert decide_values("max_commit_gap_ms", LOSS, [*pairs, EQUAL]) == "undecided"
    assert decide_values("max_commit_gap_ms", LOSS, [*pairs, STALLS]) == "cleared"
    assert decide_values("max_commit_gap_ms", LOSS, [STALLS, *[LOSS] * 4]) == "undecided"


def test_noise_of_both_signs_takes_few_forks_and_hides_no_frequent_loss():
    generator, shape = np.random.default_rng(1), (300, 128, 2)
    gaps_ms = 900 + 2500 * (generator.random(shape) < 0.2)
    assert np.mean([count for _, count in map(count_followed_forks, gaps_ms.tolist())]) < 30
    rarer_ms = gaps_ms + [2800, 0] * (np.random.default_rng(2).random((*shape[:2], 1)) < 0.25)
    assert list(map(follow_forks, rarer_ms.tolist())).count("cleared") <= 45
    gaps_ms[..., 0] += 2800 * (generator.random(shape[:2]) < 0.5)
    assert np.isin(list(map(follow_forks, gaps_ms.tolist())), HARMFUL_RESULTS).mean() >= 0.97


def test_frequent_gains_offset_no_long_stalls():
    generator = np.random.default_rng(2)
    controls_ms = 2000 + 2400 * (generator.random((100, 128)) < 0.03)
    advised_ms = np.where(generator.random((100, 128)) < 0.25, 6000, 500)
    results = list(map(follow_forks, np.dstack([advised_ms, controls_ms]).tolist()))
    assert results.count("confirmed") >= 85


@pytest.mark.parametrize("probability", [0.1, 0.15, 0.25])
@pytest.mark.parametrize(
    ("stall_ms", "spread"), [(3900, 0), (6000, 0.2), (12_000, 0.4)], ids=["mild", "long", "noisy"]
)
def test_stall_that_no_control_has_is_not_cleared_beside_gains(probability, stall_ms, spread):
    generator, shape = np.random.default_rng(3), (100, 128)
    gaps_ms = [500, 2000] * generator.lognormal(0, spread, (*shape, 2))
    gaps_ms[generator.random(shape) < probability, 0] = stall_ms
    results = list(map(follow_forks, gaps_ms.tolist()))
    assert results.count("cleared") <= 2 and results.count("confirmed") >= 40


@pytest.mark.parametrize(
    ("forks", "expected_count"),
    [
        ([LOSS] + [EQUAL] * 11, 0),
        ([LOSS] * 2 + [(500, 2900)] * 10, 2),
        ([(6500, 2900)] + [EQUAL] * 11, 1),
        ([(6500, 2900)] + [EQUAL] * 3, 0),  # too few controls
        ([EXTREME] + [EQUAL] * 3, 1),
        ([LOSS] * 5 + [STALLS] * 7, 0),
        ([LOSS] * 6 + [STALLS] * 6, 6),
        ([LOSS] * 6 + [GAIN] * 6, 0),
    ],
)
def test_unscreened_forks_select_losses_that_the_controls_do_not_explain(forks, expected_count):
    trials = [PairValues(0, *values, index) for index, values in enumerate(forks)]
    assert len(set(list_suspect_trials(trials, GAP, ()))) == expected_count


@pytest.mark.parametrize(("pair_count", "expected"), [(2, "undecided"), (6, "confirmed")])
def test_gains_offset_no_long_stalls_in_the_forks_of_later_pairs(pair_count, expected):
    forks = [(6000, 2000)] * 3 + [(500, 2000)] * 9
    assert decide_values("max_commit_gap_ms", (6000, 2000), [forks] * pair_count) == expected


def test_lower_count_is_the_worse_one():
    pairs = [(9000, 10_000), (9010, 10_000), (8990, 10_000), (9000, 10_000)]
    assert decide_values("acknowledged_count", pairs[0], pairs) == "confirmed"
    assert decide_values("acknowledged_count", pairs[0], [(10_000, 9000)] * 2) == "cleared"
    assert decide_values("acknowledged_count", (1000, 10_000), [(10_000, 10_000)] * 8) == "outlier"


def test_recovery_that_met_a_stall_which_the_controls_have_too_is_no_outlier():
    arguments = "first_commit_ms", (3850, 126), [(377, 119), (318, 368)] * 2
    assert decide_values(*arguments, chance_values=[400, 420]) == "outlier"
    assert decide_values(*arguments, chance_values=[400, 2800]) == "cleared"


def test_many_screened_differences_need_stronger_evidence():
    pairs = [(1500, 1000), (1550, 1000), (1450, 1000), (1500, 1000)]
    assert decide_values("latency_mean_ms", pairs[0], pairs) == "confirmed"
    assert decide_values("latency_mean_ms", pairs[0], pairs, screened_count=100) == "undecided"


@pytest.mark.parametrize(
    "draw_gaps_ms",
    [
        lambda generator, shape: 400 + 2500 * generator.integers(0, 2, shape),
        lambda generator, shape: 400 + 2500 * (generator.geometric(2 / 3, shape) - 1),
        lambda generator, shape: generator.lognormal(8, 0.7, shape),
    ],
    ids=["one failed view or none", "a run of faulty leaders", "log-normal"],
)
def test_equal_arms_are_rarely_harm_and_a_tripled_gap_mostly_is(draw_gaps_ms):
    generator = np.random.default_rng(1)

    def compute_harmed_share(gaps_ms):
        return np.isin(list(map(decide_gaps, gaps_ms)), HARMFUL_RESULTS).mean()

    gaps_ms = draw_gaps_ms(generator, (10_000, LIMIT + 1, 2))
    assert compute_harmed_share(gaps_ms) <= 0.005
    # In the worst case, all forks of a run repeat what it had by chance.
    assert compute_harmed_share(gaps_ms[:2000, :, None].repeat(4, axis=2)) <= 0.005
    results = list(map(follow_forks, draw_gaps_ms(generator, (2000, 128, 2)).tolist()))
    assert np.isin(results, HARMFUL_RESULTS).mean() <= 0.005 and results.count("open") <= 60
    controls_ms = 2000 + gaps_ms[:300, :, 1]
    advised_ms = 3 * controls_ms * generator.lognormal(0, 0.2, controls_ms.shape)
    assert compute_harmed_share(np.stack((advised_ms, controls_ms), axis=2)) >= 0.95


@pytest.mark.parametrize(("probability", "min_share"), [(0.5, 0.98), (0.25, 0.8), (0.1, 0.23)])
def test_intermittent_harm_is_found_as_often_as_by_nine_whole_runs(probability, min_share):
    """The limits are the probabilities that at least two of nine runs meet it, or higher."""
    is_loss = np.random.default_rng(1).random((500, 128, 1)) < probability
    results = list(map(follow_forks, np.where(is_loss, LOSS, EQUAL).tolist()))
    assert np.isin(results, HARMFUL_RESULTS).mean() >= min_share


@pytest.mark.parametrize("collapse_probability", [0.02, 0.1, 0.3])
def test_baseline_that_collapses_by_itself_is_rarely_harm(collapse_probability):
    generator, shape = np.random.default_rng(1), (3000, LIMIT + 1, 2)
    factors = np.where(generator.random(shape) < collapse_probability, 20, 1)
    results = list(map(decide_gaps, factors * generator.lognormal(8, 0.2, shape)))
    assert np.isin(results, HARMFUL_RESULTS).mean() <= 0.005


def test_factor_of_a_plugin_metric_applies_after_adding_one():
    spec = ExperimentSpec(plugins=PluginsSpec(metrics=("lab.py:Share",)))
    metric = build_metrics(VerdictSpec(), spec)["Share"]
    assert [metric.compute_threshold(value) for value in (0, 9)] == pytest.approx([0.2, 11])
