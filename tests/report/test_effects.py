from pathlib import Path
from statistics import geometric_mean

import polars as pl
import pytest
from msgspec.structs import replace

import gact
from gact.campaign.analysis.effects import compute_effect_groups
from gact.campaign.analysis.labels import build_labels
from gact.report.effect_text import format_effect_change
from gact.report.formatting import format_ratio
from gact.spec.advisor import AdvisorSpec, PhaseSpec
from gact.spec.guard import ForbidSpec, GuardSpec
from tests.report.support import label_outcomes, replace_spec, replace_verdict, scale_metrics

EXAMPLES = Path(__file__).parents[2] / "examples"


def group_outcomes(outcomes, columns=("advisor",)):
    return compute_effect_groups(outcomes, label_outcomes(outcomes), columns)


def test_effect_is_a_paired_ratio_and_each_seed_counts_once(outcomes):
    first_seed = scale_metrics(outcomes[0], throughput_per_s=0.5)
    second_seed = scale_metrics(outcomes[1], throughput_per_s=2)
    (group,) = group_outcomes([first_seed, first_seed, second_seed])
    effect = group.effects["throughput_per_s"]
    assert (effect.seed_count, effect.direction) == (2, "unclear")
    assert (effect.value, effect.advised) == pytest.approx((1, effect.control))
    assert effect.interval == pytest.approx((2**-12.706, 2**12.706), rel=1e-3)


def test_zero_throughput_counts_and_no_interval_is_below_minus_100_percent(outcomes):
    scaled = [scale_metrics(outcomes[index], throughput_per_s=index) for index in (0, 1)]
    effect = group_outcomes(scaled)[0].effects["throughput_per_s"]
    assert effect.seed_count == 2
    assert 0 < effect.interval[0] < effect.value < 0.5
    assert format_ratio(effect.interval[0]) == "-100%"


def test_ablation_is_never_pooled_with_the_full_guard(outcomes):
    groups = group_outcomes(outcomes[:3], ())
    assert [(item.key["guard"], item.harmed_count) for item in groups] == [("full", 0), ("off", 1)]
    assert groups[1].effects["throughput_per_s"].interval is None


def build_forbidding_guard(condition):
    return GuardSpec(forbid=(ForbidSpec(name="rule", when=(condition,)),))


@pytest.mark.parametrize(
    ("table", "values", "column", "expected_labels"),
    [
        (
            "guard",
            [GuardSpec(budget_percent=5.0), GuardSpec()],
            "policy",
            ["budget_percent = 5.0", "default"],
        ),
        (
            "guard",
            [build_forbidding_guard(f"observation.round > {limit}") for limit in (1, 2)],
            "policy",
            ["forbid rule (variant 1)", "forbid rule (variant 2)"],
        ),
        (
            "advisor",
            [AdvisorSpec(kind="python", target="a.py:A", options={"key": key}) for key in "xy"],
            "advisor",
            ["a.py:A (variant 1)", "a.py:A (variant 2)"],
        ),
        (
            "advisor",
            [AdvisorSpec(phases=(PhaseSpec(timeout_ms=value),)) for value in (600, 900)],
            "advisor",
            ["good (variant 1)", "good (variant 2)"],
        ),
        ("advisor", [AdvisorSpec(target="unused.py:A"), AdvisorSpec(seed=3)], "advisor", ["good"]),
        ("duration_s", [20, 30], "scenario", ["good (variant 1)", "good (variant 2)"]),
    ],
)
def test_only_equal_settings_are_pooled(outcomes, table, values, column, expected_labels):
    changed = [replace_spec(outcomes[index], **{table: item}) for index, item in enumerate(values)]
    groups = group_outcomes(changed, ("scenario", "advisor"))
    assert [group.key[column] for group in groups] == expected_labels


def test_experiment_that_tested_nothing_is_not_pooled(outcomes):
    untested = replace_verdict(outcomes[0], untested_reasons=("the advisor failed: crashed",))
    (group,) = group_outcomes([untested, outcomes[1]])
    assert group.experiment_ids == ["0001-good-seed2"]


def test_time_that_never_ended_is_never_better(outcomes):
    scaled = [scale_metrics(outcome, max_node_lag_ms=0.5) for outcome in outcomes[:2]]
    assert group_outcomes(scaled)[0].effects["max_node_lag_ms"].direction == "better"
    advised = replace(scaled[0].verdict.advised, is_node_lag_open=True)
    (group,) = group_outcomes([replace_verdict(scaled[0], advised=advised), scaled[1]])
    effect = group.effects["max_node_lag_ms"]
    assert (effect.open_count, effect.direction) == (1, "unclear")


def test_campaign_stores_its_pooled_effects(campaign_directory, outcomes):
    table = pl.read_parquet(campaign_directory / "effects.parquet", glob=False)
    (row,) = table.filter(grouping="advisor", advisor="good", metric="latency_mean_ms").to_dicts()
    effects = [outcome.verdict.effects["latency_mean_ms"] for outcome in outcomes[:2]]
    assert row["effect"] == pytest.approx(geometric_mean(item.ratio for item in effects), rel=1e-5)
    assert row["control"] == pytest.approx(geometric_mean(item.control for item in effects))
    assert row["interval_low"] < row["effect"] < row["interval_high"]
    assert (row["seed_count"], row["guard"], row["node_count"]) == (2, "full", None)


def test_stall_time_is_a_ratio_of_sums_and_has_none_to_a_zero_control(outcomes):
    def set_stalls(outcome, advised_ms, control_ms):
        advised, control = (
            replace(outcome.verdict.control, stall_time_ms=value)
            for value in (advised_ms, control_ms)
        )
        return replace_verdict(outcome, advised=advised, control=control)

    runs = [set_stalls(outcomes[0], 2000, 0), set_stalls(outcomes[1], 4000, 4000)]
    assert group_outcomes(runs)[0].effects["stall_time_ms"].value == 1.5
    effect = group_outcomes(runs[:1])[0].effects["stall_time_ms"]
    assert format_effect_change(effect) == "up from 0"


def test_worst_case_campaign_covers_each_scenario_of_the_night_with_named_advice():
    night, worst = (
        gact.load_campaign(EXAMPLES / f"{name}.toml").experiments
        for name in ("night", "worst-case")
    )
    assert all(item.spec and not item.is_ablation for item in worst)
    labels = set(build_labels(worst).values())
    assert {item.scenario for item in labels} == {item.name for item in night}
    assert ("leader-failures", "long-faulty", "default") in labels
    assert not any("variant" in item.advisor for item in labels)
