import pytest
from msgspec.structs import replace

from gact.report.overview import build_overview
from gact.spec.advisor import AdvisorSpec
from gact.spec.load import BurstSpec, LoadSpec
from gact.verdict.results import PairValues, ScreenedDifference
from tests.report.support import (
    fail_promise,
    label_outcomes,
    replace_spec,
    replace_verdict,
    scale_metrics,
)


def summarize_outcomes(*outcomes):
    return build_overview(outcomes, label_outcomes(outcomes))


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, "No harm found in {}."),
        ({"recovery": "harmed"}, "Advice harmed recovery in 1 of {}."),
        ({"safety": "inconclusive"}, "No harm found in 1 of {}; 1 had no conclusion."),
        ({"liveness": "baseline_defect"}, "No harm found in 1 of {}; 1 had no conclusion."),
        ({"untested_reasons": ("reason",)}, "No harm found in 1 of {}; 1 tested nothing."),
        ({"control": None}, "No harm found in 1 of {}; 1 tested nothing."),
        (
            {"advisor": {"kind": "python", "state": "crashed"}},
            "No harm found in 1 of {}; 1 tested nothing.",
        ),
    ],
)
def test_headline_counts_only_conclusive_experiments_as_harmless(outcomes, changes, expected):
    overview = summarize_outcomes(replace_verdict(outcomes[0], **changes), outcomes[1])
    assert overview.headline.text == expected.format("2 experiments with the full guard")


def test_headline_does_not_claim_both_harms_for_each_experiment(outcomes):
    both = replace_verdict(outcomes[0], liveness="harmed", recovery="harmed")
    overview = summarize_outcomes(both, replace_verdict(outcomes[1], liveness="harmed"))
    assert overview.headline.text.startswith("Advice harmed liveness or recovery in 2 of 2")
    assert "liveness and recovery in 1 of 1" in summarize_outcomes(both).headline.text


def test_headline_names_a_failed_promise_and_advice_that_was_never_in_force(outcomes):
    assert (
        "promise trace failed in 1" in summarize_outcomes(fail_promise(outcomes[0])).headline.text
    )
    for fraction, word in ((0, "never"), (0.05, "rarely")):
        metrics = replace(outcomes[0].verdict.advised, advised_mode_fraction=fraction)
        overview = summarize_outcomes(replace_verdict(outcomes[0], advised=metrics))
        assert f"but advice was {word} in force" in overview.headline.text


@pytest.mark.parametrize(
    "changes",
    [
        {"duration_s": 10},
        {"faults": (), "load": LoadSpec(bursts=(BurstSpec(window_s=(100, 110)),))},
        {"advisor": AdvisorSpec(kind="none")},
    ],
)
def test_unharmed_verdict_that_tested_nothing_supports_no_claim(outcomes, changes):
    overview = summarize_outcomes(replace_spec(outcomes[0], **changes))
    assert (
        overview.headline.text == "No conclusion: 1 experiment with the full guard tested nothing."
    )
    assert list(overview.primary_statuses.values()) == [{"untested": 1}] * 3
    assert (overview.untested_count, overview.pooled_costs, overview.exclusions) == (1, [], {})


def test_worst_case_is_the_run_with_the_larger_cost_and_its_largest_harm(outcomes):
    def build_harm(metric, advised, control):
        values = {"metric": metric, "description": metric, "advised": advised, "control": control}
        return replace(outcomes[2].verdict.harms[0], is_confirmed=True, is_open=False, **values)

    brief = replace_verdict(
        scale_metrics(outcomes[0], latency_mean_ms=1.3, throughput_per_s=1),
        liveness="harmed",
        harms=(build_harm("throughput_per_s", 0, 20_000),),
    )
    lasting = replace_verdict(
        scale_metrics(outcomes[1], latency_mean_ms=8, throughput_per_s=0.9),
        liveness="harmed",
        harms=(build_harm("max_node_lag_ms", 2100, 5), build_harm("latency_mean_ms", 4000, 500)),
    )
    (case,) = summarize_outcomes(brief, lasting).worst_cases
    assert case.experiment_ids == ["0001-good-seed2", "0000-good-seed1"]
    assert case.description == "latency_mean_ms"


def test_largest_costs_cover_the_full_guard_and_count_lost_throughput(outcomes):
    first = scale_metrics(outcomes[0], latency_mean_ms=1.5, throughput_per_s=0.25)
    second = scale_metrics(outcomes[1], latency_mean_ms=1.5, latency_p999_ms=0.1)
    overview = summarize_outcomes(first, second, outcomes[2])
    effects = [cost.effect for cost in overview.pooled_costs]
    assert [(item.metric.key, round(item.value, 6), item.direction) for item in effects] == [
        ("throughput_per_s", 0.5, "unclear"),
        ("latency_mean_ms", 1.5, "worse"),
    ]
    assert overview.largest_experiment_cost.experiment_id == "0000-good-seed1"


def test_only_unharmed_dimensions_exclude_a_cost(outcomes):
    first = replace_verdict(outcomes[0], sensitivity={"throughput_per_s": 0.5, "catch_up_ms": 2})
    second = replace_verdict(
        outcomes[1], sensitivity={"throughput_per_s": 1, "catch_up_ms": 9}, recovery="inconclusive"
    )
    exclusions = summarize_outcomes(first, second).exclusions
    assert exclusions == {"throughput_per_s": (0.75, 0.5, 2, 0.5), "catch_up_ms": (2, 2, 1, 2)}


@pytest.mark.parametrize(
    ("metric", "threshold", "values", "expected"),
    [
        ("latency_p99_ms", 161, [190, 100, 171, 90], 1.71),
        ("latency_p99_ms", 161, [190, 100, 20, 20], 1.61),
        ("throughput_per_s", 80, [50, 100, 70, 300, 300], 0.7),
    ],
)
def test_cleared_change_that_repeated_is_not_excluded(
    outcomes, metric, threshold, values, expected
):
    difference = ScreenedDifference(
        dimension="liveness",
        metric=metric,
        advised=values[0],
        control=100,
        threshold=threshold,
        window_s=(0, 1),
        table=None,
        result="cleared",
        pairs=tuple(PairValues(index, value, 100) for index, value in enumerate(values)),
        description="",
    )
    sensitivity = {metric: threshold / 100}
    outcome = replace_verdict(outcomes[0], sensitivity=sensitivity, differences=(difference,))
    assert summarize_outcomes(outcome).exclusions[metric].unrepeated_ratio == expected
