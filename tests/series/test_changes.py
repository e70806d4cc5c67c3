from math import exp
from random import Random
from statistics import geometric_mean

import pytest
from msgspec.structs import replace

from gact.report.formatting import format_ratios
from gact.series.changes import list_changes, match_findings
from gact.series.nights import NightEffect, NightFinding, NightSummary
from gact.series.trend import compute_trend

RATIO_METRICS = "latency_mean_ms", "latency_p99_ms", "failover_ms", "catch_up_ms"


def build_finding(scenario="steady", advisor="model", liveness="unharmed", **effects):
    return NightFinding(
        name=f"{advisor} in {scenario}",
        key={"scenario": scenario, "advisor": advisor},
        statuses={"liveness": liveness},
        failed_promises=[],
        worst_experiment_id="0",
        advised_mode_fraction=1,
        effects=effects,
    )


def build_effect(ratio, generator, seeds=range(10), deviation=0.03, is_lower_bound=False):
    values = {seed: ratio * exp(generator.gauss(0, deviation)) for seed in seeds}
    return NightEffect(geometric_mean(values.values()), None, values, is_lower_bound, False)


def compare_findings(previous, current):
    keys = {"source_digest": "", "is_campaign": True, "start_time_s": 0, "model_versions": []}
    nights = (NightSummary(**keys, unfinished_count=0, findings=x) for x in (previous, current))
    return list_changes(*nights)


def list_regressions(previous, current):
    return [item.description for item in compare_findings(previous, current) if item.is_regression]


def test_advice_that_is_no_longer_in_force_is_a_change():
    old, similar, new = (replace(build_finding(), advised_mode_fraction=x) for x in (0.77, 0.5, 0))
    [change] = compare_findings([old], [new])
    assert change.description == "the time in advised mode went from 77% to 0%"
    assert compare_findings([old], [similar]) == compare_findings([new], [new]) == []


@pytest.mark.parametrize("seeds", [range(10), range(10, 20)])
def test_lost_benefit_is_a_regression_without_harm(seeds):
    generator = Random(1)
    old = build_finding(latency_mean_ms=build_effect(0.7, generator))
    new = build_finding(latency_mean_ms=build_effect(1.0, generator, seeds))
    [description] = list_regressions([old], [new])
    assert description.startswith("the effect on mean latency went from -")
    assert list_regressions([new], [old]) == []


def test_lower_bound_shows_no_regression_of_the_next_night():
    generator = Random(1)
    old = build_finding(failover_ms=build_effect(1, generator, is_lower_bound=True))
    assert list_regressions([old], [build_finding(failover_ms=build_effect(2, generator))]) == []


def test_noise_rarely_fails_a_night_of_many_findings():
    generator = Random(2)

    def build_night():
        return [
            build_finding(
                str(index), **{x: build_effect(1, generator, deviation=0.3) for x in RATIO_METRICS}
            )
            for index in range(40)
        ]

    assert sum(bool(list_regressions(build_night(), build_night())) for _ in range(50)) <= 2


@pytest.mark.parametrize(
    ("old", "new", "expected_count"),
    [
        ("unharmed", "harmed", 1),
        ("inconclusive", "harmed", 1),
        ("unharmed", "baseline_defect", 1),
        ("unharmed", "inconclusive", 0),
        ("harmed", "baseline_defect", 0),
    ],
)
def test_status_regresses_only_to_a_failure(old, new, expected_count):
    findings = [build_finding(liveness=old)], [build_finding(liveness=new)]
    assert len(list_regressions(*findings)) == expected_count


def test_findings_correspond_by_label_and_then_by_elimination():
    previous = [build_finding("a", "old"), build_finding("a", "good"), build_finding("b", "old")]
    current = [build_finding("a", "good"), build_finding("a", "new"), build_finding("c", "old")]
    assert match_findings(previous, current) == {0: 1, 1: 0}
    assert list_regressions(previous, [*previous, build_finding("c", liveness="harmed")])


def test_interval_has_the_unit_of_its_value():
    assert format_ratios([3.77, 0.14, 99]) == [
        f"{text}\N{MULTIPLICATION SIGN}" for text in ("3.77", "0.14", "99")
    ]
    assert format_ratios([1.5, 0.14, 12]) == ["+50%", "-86%", "+1,100%"]


@pytest.mark.parametrize("seed_count", [0, 1])
def test_unfinished_night_hides_no_regression(monkeypatch, tmp_path, seed_count):
    generator, keys = Random(1), {"source_digest": "", "is_campaign": True, "model_versions": []}
    old, new = (build_finding(latency_mean_ms=build_effect(x, generator)) for x in (0.7, 1.0))
    partial = [build_finding(latency_mean_ms=build_effect(1, generator, [0]))] * seed_count
    summaries = [
        NightSummary(**keys, start_time_s=index, unfinished_count=index % 2, findings=items)
        for index, items in enumerate(([old], partial, [new]))
    ]
    monkeypatch.setattr("gact.series.trend.load_nights", lambda directories: summaries)
    trend = compute_trend([tmp_path / name for name in "abc"])
    assert [len(night.regressions) for night in trend.nights] == [0, 0, 1]
