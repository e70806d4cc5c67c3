import polars as pl
import pytest
from markupsafe import Markup
from msgspec.structs import asdict, replace

from gact.campaign.analysis.findings import build_findings_table, compute_findings
from gact.report.findings_text import format_findings
from gact.verdict.results import ComparedStatistic, HarmBound, PairValues, ScreenedDifference
from tests.campaign.support import run_gact
from tests.report.support import replace_spec, replace_verdict

CONTROL_MS = 1000


@pytest.fixture
def build_runs(outcomes):
    """Each run has one ratio in the mean latency, whose threshold is 1.2."""

    def build_run(seed, ratio, node_count, result, pair_ratios, statistic_count):
        statistic = ComparedStatistic(
            dimension="liveness",
            metric="latency_mean_ms",
            phase_s=None,
            table=None,
            advised=ratio * CONTROL_MS,
            control=CONTROL_MS,
            threshold=1.2 * CONTROL_MS,
            is_open=False,
            window_s=(0, 20),
        )
        pairs = tuple(PairValues(1, item * CONTROL_MS, CONTROL_MS) for item in pair_ratios)
        difference = ScreenedDifference(
            **asdict(statistic), result=result, pairs=pairs, description="the mean"
        )
        others = (
            replace(statistic, phase_s=(index, index + 1), advised=CONTROL_MS)
            for index in range(statistic_count - 1)
        )
        is_open = ratio > 1.2 and result in ("undecided", "outlier")
        run = replace_verdict(
            outcomes[0],
            statistics=(statistic, *others),
            differences=(difference,) * (ratio > 1.2),
            liveness="inconclusive" if is_open else "unharmed",
            reasons={"liveness": "the mean; it is open"} if is_open else {},
        )
        cluster = replace(run.experiment.spec.cluster, node_count=node_count)
        run = replace_spec(run, seed=seed, cluster=cluster)
        return replace(run, experiment=replace(run.experiment, id=f"n{node_count}-{seed}"))

    def build_outcomes(ratios, node_count=4, result="undecided", pair_ratios=(), statistic_count=1):
        return [
            build_run(seed, ratio, node_count, result, pair_ratios, statistic_count)
            for seed, ratio in enumerate(ratios)
        ]

    return build_outcomes


def decide_liveness(runs):
    (finding,) = compute_findings(runs)
    return finding.decision.statuses["liveness"]


@pytest.mark.parametrize(
    ("ratios", "expected"),
    [
        ([1.3, 1.32, 1.28], "harmed"),
        ([1.3, 1.32], "inconclusive"),  # the experiments' own verdicts
        ([1.1, 1.11, 1.09, 1.1], "unharmed"),  # significant, but not material
        ([1, 1, 3], "inconclusive"),  # material, but not significant
        ([1, 0.9, 1.25, 1], "unharmed"),
    ],
)
def test_harm_is_material_and_significant_over_three_seeds(build_runs, ratios, expected):
    assert decide_liveness(build_runs(ratios)) == expected


def test_more_statistics_need_stronger_evidence(build_runs):
    ratios = [1.3, 1.32, 1.28]
    assert decide_liveness(build_runs(ratios, statistic_count=100)) == "inconclusive"
    assert decide_liveness(build_runs(ratios * 2, statistic_count=100)) == "harmed"


def test_experiments_with_one_seed_count_once(build_runs):
    runs = build_runs([1.3, 1.32]) + build_runs([1.31, 1.3], 7)
    (finding,) = compute_findings(runs)
    assert (finding.is_harmed, finding.decision.is_pooled) == (False, False)


def test_other_node_counts_do_not_dilute_a_harm(build_runs):
    runs = build_runs([1] * 8) + build_runs([1.4, 1.41, 1.39], 7)
    (row,) = build_findings_table(runs).to_dicts()
    assert (row["liveness"], row["harmed_node_counts"], row["harmed_count"]) == ("harmed", [7], 0)
    assert row["pooled_harms"] == (
        "latency_mean_ms is 1,400 against the controls' 1,000 over 3 seeds with 7 nodes"
    )


def test_pooling_hides_no_harmed_experiment_and_no_outlier(build_runs):
    runs = build_runs([0.5] * 9)
    runs[0] = replace_verdict(runs[0], recovery="harmed")
    (headline,), _ = format_findings(runs)
    assert headline.startswith("Advice harmed recovery in 1 of 1 finding pooled from 9 experiments")
    assert decide_liveness(build_runs([0.5] * 8 + [3], result="outlier")) == "inconclusive"


@pytest.mark.parametrize(("loss_count", "expected"), [(0, "unharmed"), (5, "inconclusive")])
def test_pooling_offsets_no_loss_by_milder_gains(build_runs, loss_count, expected):
    runs = build_runs([2] + [0.5] * 5, pair_ratios=[2] * loss_count + [0.5] * 20)
    assert decide_liveness(runs) == expected


def test_seeds_that_agree_by_chance_are_outweighed_by_their_replicate_pairs(build_runs):
    assert (
        decide_liveness(build_runs([1.5] * 3, result="cleared", pair_ratios=[1] * 4)) == "unharmed"
    )


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"reasons": {"liveness": "a host was saturated"}}, "inconclusive"),
        ({"untested_reasons": ("the advisor failed",)}, "inconclusive"),
        ({"statistics": (), "differences": None}, "inconclusive"),  # an earlier release's
        ({"liveness": "baseline_defect", "reasons": {"liveness": "overload"}}, "baseline_defect"),
    ],
)
def test_invalid_measurements_are_not_pooled(build_runs, changes, expected):
    runs = [replace_verdict(run, **changes) for run in build_runs([1.3, 1.32, 1.28])]
    assert decide_liveness(runs) == expected


def test_difference_that_the_advice_did_not_cause_is_no_harm(build_runs):
    assert decide_liveness(build_runs([1.3, 1.32, 1.28], result="not_attributed")) == "unharmed"


def test_command_fails_on_a_harm_that_only_the_pooled_seeds_show(tmp_path):
    path, directory = tmp_path / "campaign.toml", tmp_path / "output"
    path.write_text("""
        runtime = "sim"
        [set]
        duration_s = 30
        load.rate_per_s = 50
        guard.level = "off"
        verdict.max_replicate_count = 0
        advisor = { kind = "scripted", phases = [{ timeout_ms = 6000 }] }
        faults = [{ kind = "crash", nodes = "leader", window_s = [10, 20] }]
        [[experiments]]
        name = "crash"
        sweep.seed = "1-4"
    """)
    options = "--output", directory, "--workers", "2", "--fail-on", "harm"
    lines = run_gact("campaign", path, *options, exit_status=1).stdout.splitlines()
    assert lines[0].startswith("Advice harmed liveness")
    assert lines[0].endswith("in 1 of 1 finding pooled from 4 experiments with a reduced guard.")
    (row,) = pl.read_parquet(directory / "findings.parquet").to_dicts()
    assert (row["liveness"], row["seed_count"], row["harmed_count"]) == ("harmed", 4, 0)
    assert "failover_ms" in row["pooled_harms"]
    page = (directory / "report.html").read_text("utf-8")
    assert "Pooled: " in page
    # A second value beside the effect's, from other runs, would contradict it.
    line = Markup(page.partition("Pooled: ")[2].partition("</td>")[0]).striptags()
    assert "_ms" in line and "against" not in line


@pytest.mark.parametrize("seed_count", [4, 10])
@pytest.mark.parametrize("untested_reasons", [(), ("the advisor failed",)])
def test_valid_seeds_do_not_clear_an_unpooled_seed(build_runs, seed_count, untested_reasons):
    runs, reasons = build_runs([1] * seed_count), {"liveness": "a host was saturated"}
    runs[3:] = [
        replace_verdict(
            run, liveness="inconclusive", reasons=reasons, untested_reasons=untested_reasons
        )
        for run in runs[3:]
    ]
    assert decide_liveness(runs) == "inconclusive"


@pytest.mark.parametrize("order", [1, -1])
def test_seed_bound_counts_a_loss_at_any_node_count(build_runs, order):
    runs = build_runs([2, 2, 1, 1]) + build_runs([1, 1, 2, 2], 7)
    assert compute_findings(runs[::order])[0].seed_bound == 1


def test_seed_bound_holds_for_the_node_count_with_the_fewest_seeds(build_runs):
    (finding,) = compute_findings(build_runs([1] * 9) + build_runs([1] * 3, 7))
    assert finding.seed_bound == pytest.approx(1 - 0.05 ** (1 / 3), abs=1e-4)


def test_seed_bound_is_rounded_up_like_the_others(build_runs):
    bounds = (HarmBound(None, False, 1, 1, 0, 1),)
    runs = [replace_verdict(run, bounds=bounds) for run in build_runs([1] * 3)]
    assert compute_findings(runs)[0].describe_bounds().count("64%") == 2


def test_invalid_run_is_no_clean_trial_of_the_seed_bound(build_runs):
    runs = build_runs([1] * 9)
    runs[3:] = [replace_verdict(run, invalid_reasons=("a host was saturated",)) for run in runs[3:]]
    assert compute_findings(runs)[0].seed_bound == pytest.approx(1 - 0.05 ** (1 / 3), abs=1e-4)


@pytest.mark.parametrize("order", [1, -1])
def test_overlapping_seeds_add_no_trials_and_drop_no_loss(build_runs, order):
    def add_bounds(runs, loss_count):
        bounds = (HarmBound(None, False, 1, 3, loss_count, 1),)
        return [replace_verdict(run, bounds=bounds) for run in runs]

    runs = add_bounds(build_runs([1] * 4), 0) + add_bounds(build_runs([1] * 3), 1)
    (finding,) = compute_findings(runs[::order])
    assert (finding.bound.trial_count, finding.bound.loss_count) == (12, 3)
