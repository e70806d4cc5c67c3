"""An effect on a recovery time compares equal recoveries, and marks each lower bound."""

import polars as pl
import pytest
from msgspec.structs import replace

from gact.campaign.analysis.effects import build_effects_table
from gact.report.comparison import ResultComparison
from gact.report.comparison_text import format_comparison
from gact.report.designs import compare_designs
from gact.report.effect_changes import list_effect_changes
from gact.report.trade_off_figure import format_figure_csv
from gact.spec.advisor import AdvisorSpec
from tests.report.support import replace_spec, replace_verdict


def set_catch_ups(outcomes, advised_ms, control_ms):
    """Each time is that of one fault. None: it outlasted the run. Negative: a lower bound."""
    template = outcomes[0].verdict.recoveries["control"][0]

    def build_recoveries(times_ms):
        return tuple(
            replace(
                template,
                fault_index=index,
                catch_up_ms=time_ms if time_ms and time_ms > 0 else None,
                lower_bounds_ms={"catch_up_ms": -time_ms} if time_ms and time_ms < 0 else {},
                has_fault_ended=time_ms is not None,
            )
            for index, time_ms in enumerate(times_ms)
        )

    recoveries = {"advised": build_recoveries(advised_ms), "control": build_recoveries(control_ms)}
    return [replace_verdict(outcome, recoveries=recoveries) for outcome in outcomes[:2]]


@pytest.mark.parametrize(
    ("advised_ms", "control_ms", "expected_rows"),
    [
        ([200, 900], [100, None], [(200, 100, 0, 0)]),
        ([200, -900], [100], [(200, 100, 0, 0)]),
        ([200, None], [100, 900], [(200, 100, 0, 0)]),
        ([None, 900], [100, None], []),
        ([500], [-50], [(500, 50, 0, 2)]),
        ([-500, 200], [100, 300], [(500, 300, 2, 0)]),
    ],
)
def test_table_compares_common_recoveries(outcomes, advised_ms, control_ms, expected_rows):
    table = build_effects_table(set_catch_ups(outcomes, advised_ms, control_ms))
    table = table.filter(grouping="advisor", metric="catch_up_ms")
    columns = pl.col("advised", "control").round(3), "open_count", "control_open_count"
    assert table.select(*columns).rows() == expected_rows


def test_designs_compare_common_recoveries(outcomes):
    first, second = (set_catch_ups(outcomes, times, [100]) for times in ([100], [200, 900]))
    second = [replace_spec(item, advisor=AdvisorSpec(kind="neutral")) for item in second]
    second = [
        replace(item, experiment=replace(item.experiment, id=f"neutral-{index}"))
        for index, item in enumerate(second)
    ]
    (contrast,) = compare_designs(first + second, "advisor").contrasts
    assert contrast.effects["catch_up_ms"].value == pytest.approx(2)


def test_campaigns_compare_common_recoveries(outcomes):
    first, second = (set_catch_ups(outcomes, [100, time_ms], [100]) for time_ms in (None, 900))
    changes = list_effect_changes(first, second, [])
    values = [item.change.value for item in changes if item.change.metric.key == "catch_up_ms"]
    assert values == pytest.approx([1, 1])


def test_change_of_an_effect_marks_the_lower_bound_of_a_control(outcomes):
    first, second = (set_catch_ups(outcomes, [500], [time_ms]) for time_ms in (500, -250))
    effects = list_effect_changes(first, second, [])
    comparison = ResultComparison(
        is_campaign=True, pairs=[], only_in_first=[], only_in_second=[], effects=effects
    )
    assert "-> \N{LESS-THAN OR EQUAL TO}+100%: \N{LESS-THAN OR EQUAL TO}+100%" in (
        format_comparison(comparison)
    )


def test_figure_counts_the_lower_bounds_of_controls(outcomes):
    control = replace(outcomes[0].verdict.control, acknowledged_count=0)
    runs = [replace_verdict(outcome, control=control) for outcome in outcomes[:2]]
    text = format_figure_csv(compare_designs(runs, "policy").trade_offs)
    table = pl.read_csv(text.encode()).filter(metric="latency_mean_ms")
    assert table.select("open_count", "control_open_count").rows() == [(0, 2)] * 2


@pytest.mark.parametrize(("times_ms", "expected_ratio"), [([50, 900], 1), ([900, 1800], 2)])
def test_campaigns_with_different_faults_compare_their_longest_recoveries(
    outcomes, times_ms, expected_ratio
):
    first, second = (set_catch_ups(outcomes, times, times) for times in ([900], times_ms))
    second = [replace_spec(item, faults=item.experiment.spec.faults * 2) for item in second]
    changes = list_effect_changes(first, second, list(zip(first, second, strict=True)))
    values = {
        item.quantity: item.change.value
        for item in changes
        if item.change.metric.key == "catch_up_ms"
    }
    assert values == pytest.approx({"effect": 1, "advised": expected_ratio})
