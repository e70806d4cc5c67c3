import numpy as np
import pytest

from gact.spec.experiment import ExperimentSpec
from gact.spec.plugins.table import PluginsSpec
from gact.spec.verdict import VerdictSpec
from gact.verdict.confirmation import DifferenceTest, decide_difference
from gact.verdict.metrics import build_metrics
from gact.verdict.results import HARMFUL_RESULTS, OPEN_RESULTS, PairValues

METRICS = build_metrics(VerdictSpec(), ExperimentSpec())
LIMIT = 8
EQUAL, LOSS, GAIN, EXTREME = (2900, 2900), (5700, 2900), (2900, 5700), (30_000, 2900)


def decide_values(name, screened, pairs, screened_count=1, **options):
    """Each of `pairs` is the values of two runs, or a list of those of their forks."""
    trials = []
    for index, pair in enumerate([screened, *pairs]):
        forks = enumerate(pair) if isinstance(pair, list) else [(None, pair)]
        trials += [PairValues(index, *values, draw_index) for draw_index, values in forks]
    test = DifferenceTest(METRICS[name], 0, screened_count, len(pairs) == LIMIT, **options)
    return decide_difference(trials, test)


def decide_gaps(values_ms):
    """`values_ms` is indexed by pair, then by fork if there are any, and then by arm."""
    screened, *pairs = (
        list(map(tuple, item)) if values_ms.ndim == 3 else tuple(item)
        for item in values_ms.tolist()
    )
    if all(
        METRICS["max_commit_gap_ms"].compute_excess(*x) <= 0
        for x in values_ms[0].reshape(-1, 2)[:5]
    ):
        return "immaterial"
    results = (decide_values("max_commit_gap_ms", screened, pairs[:x]) for x in range(LIMIT + 1))
    return next((item for item in results if item not in OPEN_RESULTS), "open")


@pytest.mark.parametrize(
    ("screened", "pairs", "expected"),
    [
        ((6500, 2900), [], "undecided"),
        ((6500, 2900), [EQUAL], "undecided"),
        (LOSS, [EQUAL] * 2, "cleared"),
        ((6500, 2900), [EQUAL] * 2, "outlier"),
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
    ("pairs", "expected"),
    [
        ([[EQUAL] * 15], "undecided"),
        ([[EQUAL] * 16], "cleared"),
        ([[LOSS, GAIN] + [EQUAL] * 14], "cleared"),
        ([[LOSS] + [EQUAL] * 15], "undecided"),
        ([[LOSS] + [EQUAL] * 15, [EQUAL] * 16], "cleared"),
        ([[EQUAL] * 16, [LOSS] * 16], "cleared"),  # one further pair's accident
        ([[EQUAL] * 16, [LOSS] * 16, [LOSS] + [EQUAL] * 15], "undecided"),
        ([[LOSS] * 64], "undecided"),  # the forks of one pair may have inherited an accident
        ([[LOSS] * 64, [LOSS] * 64, [GAIN] * 16, [GAIN] * 16], "undecided"),
        ([[LOSS] * 3 + [EQUAL] * 13] * 5, "undecided"),
        ([[LOSS] * 3 + [EQUAL] * 13] * 6, "confirmed"),  # although the mean is immaterial
    ],
)
def test_result_of_forks(pairs, expected):
    assert decide_values("max_commit_gap_ms", [LOSS, EQUAL], pairs) == expected


@pytest.mark.parametrize(("count", "expected"), [(1, "outlier"), (4, "outlier"), (5, "rare")])
def test_extreme_values_are_never_cleared_and_several_are_a_harm(count, expected):
    screened, *pairs = [[EXTREME] * (index < count) + [EQUAL] * 8 for index in range(LIMIT + 1)]
    assert decide_values("max_commit_gap_ms", screened, pairs) == expected


@pytest.mark.parametrize(("can_fork", "expected"), [(True, "cleared"), (False, "undecided")])
def test_two_losses_and_no_gain_are_cleared_only_beside_forks(can_fork, expected):
    pairs = [EQUAL] * 7 + [LOSS]
    assert decide_values("max_commit_gap_ms", LOSS, pairs, can_fork=can_fork) == expected


def test_lower_count_is_the_worse_one():
    pairs = [(9000, 10_000), (9010, 10_000), (8990, 10_000), (9000, 10_000)]
    assert decide_values("acknowledged_count", pairs[0], pairs) == "confirmed"
    assert decide_values("acknowledged_count", pairs[0], [(10_000, 9000)] * 2) == "cleared"
    assert decide_values("acknowledged_count", (1000, 10_000), [(10_000, 10_000)] * 8) == "outlier"


def test_recovery_that_met_a_stall_which_the_controls_have_too_is_no_outlier():
    arguments = "first_commit_ms", (3850, 126), [(377, 119), (318, 368)]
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
    assert compute_harmed_share(draw_gaps_ms(generator, (600, LIMIT + 1, 8, 2))) <= 0.005
    controls_ms = 2000 + gaps_ms[:300, :, 1]
    advised_ms = 3 * controls_ms * generator.lognormal(0, 0.2, controls_ms.shape)
    assert compute_harmed_share(np.stack((advised_ms, controls_ms), axis=2)) >= 0.95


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
