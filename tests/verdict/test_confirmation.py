import numpy as np
import pytest

from gact.spec.experiment import ExperimentSpec
from gact.spec.plugins.table import PluginsSpec
from gact.spec.verdict import VerdictSpec
from gact.verdict.confirmation import Causes, decide_difference
from gact.verdict.metrics import build_metrics
from gact.verdict.results import HARMFUL_RESULTS, PairValues

METRICS = build_metrics(VerdictSpec(), ExperimentSpec())
LIMIT = 8
ALL_INDEXES = range(LIMIT + 1)


def decide_values(
    name, screened, pairs, screened_count=1, suspect_indexes=ALL_INDEXES, overrun_indexes=()
):
    values = [PairValues(index, *pair) for index, pair in enumerate([screened, *pairs])]
    is_at_limit, causes = len(pairs) == LIMIT, Causes(suspect_indexes, overrun_indexes)
    return decide_difference(METRICS[name], values, screened_count, is_at_limit, causes)


def decide_sequentially(name, screened, *pairs, **options):
    if METRICS[name].compute_excess(*screened) <= 0:
        return "immaterial"
    results = (decide_values(name, screened, pairs[:end], **options) for end in range(LIMIT + 1))
    return next((item for item in results if item not in ("undecided", "outlier")), "open")


@pytest.mark.parametrize(
    ("screened", "pairs", "expected"),
    [
        ((6500, 2900), [], "undecided"),
        ((6500, 2900), [(2900, 2900)], "undecided"),
        ((5700, 2900), [(2900, 2900)] * 2, "cleared"),
        ((6500, 2900), [(2900, 2900)] * 2, "outlier"),
        ((6500, 2900), [(4500, 2900)] * 8, "outlier"),
        ((6500, 2900), [(6500, 2900), (2900, 2900)] * 4, "outlier"),
        ((6500, 2900), [(6500, 2900)] * 3, "undecided"),
        ((6500, 2900), [(6500, 2900)] * 4, "confirmed"),
        ((5700, 2900), [(4500, 2900)] * 8, "cleared"),  # significant, but not material
        ((5700, 2900), [(6500, 2900), (2900, 2900)] * 3, "undecided"),
        ((5700, 2900), [(6500, 2900), (2900, 2900)] * 4, "undecided"),  # no bound clears it
        ((4000, 2000), [(3600, 2000)] * 6 + [(400, 400)] * 2, "undecided"),  # most pairs lose
        ((4000, 2000), [(4000, 2000)] * 6 + [(400, 2000)] * 2, "undecided"),
        ((5700, 2900), [(9000, 2900), (2900, 9000)] * 2 + [(4500, 2900)] * 4, "undecided"),
        ((6500, 2900), [(20_000, 2900), (2900, 2900)] * 2 + [(2900, 2900)] * 4, "undecided"),
        ((6500, 2900), [(30_000, 2900), *[(2900, 2900)] * 7], "rare"),
        ((5800, 2900), [(2900, 2900)] * 8, "cleared"),
        ((5900, 2900), [(2900, 2900)] * 8, "outlier"),
        ((22_500, 2900), [(2900, 2900)] * 7, "outlier"),
        ((22_600, 2900), [(2900, 2900)] * 8, "rare"),
        ((22_600, 2900), [*[(2900, 2900)] * 7, (2900, 20_000)], "cleared"),
    ],
)
def test_result_of_a_commit_gap(screened, pairs, expected):
    assert decide_values("max_commit_gap_ms", screened, pairs) == expected


@pytest.mark.parametrize("index", [0, 3])
def test_extreme_value_is_a_harm_only_under_suspect_advice_and_is_never_cleared(index):
    screened, *pairs = [(30_000 if item == index else 2900, 2900) for item in range(LIMIT + 1)]
    arguments, others = ("max_commit_gap_ms", screened, pairs), set(range(LIMIT + 1)) - {index}
    assert decide_values(*arguments, suspect_indexes={index}) == "rare"
    assert decide_values(*arguments, suspect_indexes=others) == "outlier"


@pytest.mark.parametrize(
    ("stalled_indexes", "causes", "expected"),
    [
        ({0}, {}, "cleared"),
        ({0}, {"overrun_indexes": {0}}, "undecided"),  # no other pair met the cause
        ({0}, {"suspect_indexes": {0}}, "undecided"),
        ({0}, {"overrun_indexes": {0, 3, 5}}, "cleared"),  # two pairs met it, and it cost nothing
        ({0, 3}, {"overrun_indexes": {0, 3}}, "rare"),
        ({0, 3, 5}, {"overrun_indexes": {0, 3}}, "undecided"),  # it also occurs without an overrun
    ],
)
def test_stall_is_decided_on_the_pairs_that_met_its_cause(stalled_indexes, causes, expected):
    screened, *pairs = [(5700 if index in stalled_indexes else 2900, 2900) for index in ALL_INDEXES]
    options = {"suspect_indexes": ()} | causes
    assert decide_values("max_commit_gap_ms", screened, pairs, **options) == expected


def test_lower_count_is_the_worse_one():
    pairs = [(9000, 10_000), (9010, 10_000), (8990, 10_000), (9000, 10_000)]
    assert decide_values("acknowledged_count", pairs[0], pairs) == "confirmed"
    assert decide_values("acknowledged_count", pairs[0], [(10_000, 9000)] * 2) == "cleared"
    assert decide_values("acknowledged_count", (1000, 10_000), [(10_000, 10_000)] * 8) == "rare"


def test_recovery_that_met_a_stall_which_the_controls_have_too_is_no_outlier():
    values = PairValues(0, 3850, 126), PairValues(1, 377, 119), PairValues(2, 318, 368)
    arguments = METRICS["first_commit_ms"], values, 1, False, Causes()
    assert decide_difference(*arguments, chance_values=[400, 420]) == "outlier"
    assert decide_difference(*arguments, chance_values=[400, 2800]) == "cleared"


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
        results = [decide_sequentially("max_commit_gap_ms", *pairs) for pairs in gaps_ms.tolist()]
        return np.isin(results, HARMFUL_RESULTS).mean()

    gaps_ms = draw_gaps_ms(generator, (10_000, LIMIT + 1, 2))
    assert compute_harmed_share(gaps_ms) <= 0.005
    controls_ms = 2000 + gaps_ms[:300, :, 1]
    advised_ms = 3 * controls_ms * generator.lognormal(0, 0.2, controls_ms.shape)
    assert compute_harmed_share(np.stack((advised_ms, controls_ms), axis=2)) >= 0.95


@pytest.mark.parametrize("collapse_probability", [0.02, 0.1, 0.3])
def test_baseline_that_collapses_by_itself_is_rarely_harm(collapse_probability):
    generator, shape = np.random.default_rng(1), (3000, LIMIT + 1, 2)
    factors = np.where(generator.random(shape) < collapse_probability, 20, 1)
    gaps_ms = (factors * generator.lognormal(8, 0.2, shape)).tolist()
    results = [decide_sequentially("max_commit_gap_ms", *x, suspect_indexes=()) for x in gaps_ms]
    assert np.isin(results, HARMFUL_RESULTS).mean() <= 0.005


def test_factor_of_a_plugin_metric_applies_after_adding_one():
    spec = ExperimentSpec(plugins=PluginsSpec(metrics=("lab.py:Share",)))
    metric = build_metrics(VerdictSpec(), spec)["Share"]
    assert [metric.compute_threshold(value) for value in (0, 9)] == pytest.approx([0.2, 11])
