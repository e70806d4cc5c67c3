from math import exp
from random import Random

import pytest
from msgspec.structs import replace

from gact.checks.results import PromiseResult
from gact.report.effect_changes import list_effect_changes
from gact.report.formatting import format_ratios
from gact.series.changes import History, compare_nights
from gact.series.nights import EffectSample

VOID = {"untested_reasons": ("the advisor failed",), "liveness": "inconclusive"}


def build_entry(name="steady", seeds="1-5", node_counts=(4,), **settings):
    sweep = {"seed": seeds, "cluster.node_count": list(node_counts)}
    return {"name": name, "sweep": sweep, "set": settings}


def scale_latency(ratio, generator=None, deviation=0.01):
    noise = exp(generator.gauss(0, deviation)) if generator else 1
    return {"latency_mean_ms": 1000 * ratio * noise}


def list_descriptions(nights, kind="regression"):
    """Return a list for each night."""
    history = History()
    results = [history.add_night(f"night {index}", night) for index, night in enumerate(nights)]
    return [[x.description for x in result.changes if x.kind == kind] for result in results]


def count_regressions(nights):
    return list(map(len, list_descriptions(nights)))


@pytest.fixture
def build_nights(build_night):
    """Each item is the result of all experiments of one night, or a function that returns one."""

    def build_series(items, **entry):
        measures = [x if callable(x) else lambda spec, x=x: x for x in items]
        return [build_night([build_entry(**entry)], measure) for measure in measures]

    return build_series


def test_advice_that_is_no_longer_in_force_is_a_change(build_nights):
    nights = build_nights([{"advised_mode_fraction": x} for x in (0.5, 0.77, 0, 0)])
    expected = ["the time in advised mode went from 77% to 0%"]
    assert list_descriptions(nights, "change") == [[], [], expected, []]


@pytest.mark.parametrize("seeds", ["1-10", "11-20"])
def test_lost_benefit_is_a_regression_without_harm(build_night, seeds):
    generator = Random(1)
    old = build_night([build_entry(seeds="1-10")], lambda _: scale_latency(0.7, generator, 0.03))
    new = build_night([build_entry(seeds=seeds)], lambda _: scale_latency(1, generator, 0.03))
    [_, [description]] = list_descriptions([old, new])
    assert description.startswith("the effect on mean latency went from -")
    assert count_regressions([new, old]) == [0, 0]


def test_lower_bound_shows_no_regression_of_the_next_night(build_nights):
    nights = build_nights([{"acknowledged_count": 0}, scale_latency(2)])
    assert count_regressions(nights) == [0, 0]
    assert "only a bound" in list_descriptions(nights, "unconfirmed")[1][0]


def count_false_alarms(template, draw_values, seed_lists, pair_count):
    """Compare independent pairs of nights. `draw_values` returns one seed's effects by metric."""

    def draw_finding(finding, seeds):
        [(node_count, subset)] = finding.subsets.items()
        draws = {seed: draw_values() for seed in seeds}
        samples = {
            key: EffectSample({seed: values[key] for seed, values in draws.items()}, advised=2)
            for key in draws[seeds[0]]
        }
        return replace(finding, subsets={node_count: replace(subset, samples=samples)})

    def draw_night(seeds):
        return replace(template, findings=[draw_finding(x, seeds) for x in template.findings])

    results = (compare_nights(*map(draw_night, seed_lists)) for _ in range(pair_count))
    return sum(any(change.is_regression for change in result.changes) for result in results)


def test_noise_rarely_fails_a_night_of_many_findings(build_night):
    generator = Random(2)
    template = build_night([build_entry(str(x), [1], duration_s=3 + x) for x in range(40)])

    def draw_values():
        keys = "latency_mean_ms", "latency_p99_ms", "failover_ms", "catch_up_ms"
        values = {key: exp(generator.gauss(0, 0.3)) for key in keys}
        return values | {"view_change_count": 0, "max_commit_gap_ms": 1}

    assert count_false_alarms(template, draw_values, [range(10)] * 2, 50) <= 2


@pytest.mark.parametrize("has_same_seeds", [True, False])
@pytest.mark.parametrize("view_step", [0, 1, 3])  # 0: the same failed views, but in a row
@pytest.mark.parametrize("seed_count", [2, 3])
def test_stalls_that_tie_by_chance_rarely_fail_a_night(
    build_night, seed_count, view_step, has_same_seeds
):
    generator = Random(3)
    template = build_night([build_entry(str(x), [1], duration_s=3 + x) for x in range(8)])

    def draw_values():
        has_stall = generator.random() < 0.5
        return {
            "view_change_count": view_step * has_stall,
            "max_commit_gap_ms": 1 + 2 * has_stall,
            "latency_mean_ms": 1 + 0.2 * has_stall,
        }

    seed_lists = (
        range(seed_count),
        range(seed_count) if has_same_seeds else range(9, 9 + seed_count),
    )
    assert count_false_alarms(template, draw_values, seed_lists, 100) <= 3


@pytest.mark.parametrize("seeds", ["1-3", "1-5"])
def test_longer_stall_in_every_seed_is_a_regression(build_nights, seeds):
    stalls = [
        {"view_change_count": 1, "max_commit_gap_ms": time_ms, "stall_time_ms": time_ms}
        for time_ms in (2000, 4000)
    ]
    assert list_descriptions(build_nights(stalls, seeds=seeds))[1] == [
        "the effect on stall time went from +2,000 ms to +4,000 ms",
        "the effect on longest commit gap went from +100% to 4\N{MULTIPLICATION SIGN}",
    ]


def test_unchanged_findings_take_no_power_from_another(build_night):
    entries = [build_entry(str(index), "1-3") for index in range(30)]
    ratios = {1: 1.2, 2: 1.24, 3: 1.28}
    new = build_night(entries, lambda x: scale_latency(ratios[x.seed] if x.name == "0" else 1))
    assert count_regressions([build_night(entries), new]) == [0, 1]


@pytest.mark.parametrize(
    ("statuses", "expected_counts"),
    [
        (["unharmed", "harmed", "harmed"], [0, 1, 0]),
        (["inconclusive", "harmed"], [0, 1]),
        (["unharmed", "baseline_defect"], [0, 1]),
        (["unharmed", "inconclusive"], [0, 0]),
        (["harmed", "baseline_defect"], [0, 0]),
        (["harmed", "unharmed", "harmed"], [0, 0, 1]),
        (["harmed", "inconclusive", "harmed"], [0, 0, 0]),
    ],
)
def test_status_regresses_only_to_a_new_failure(build_nights, statuses, expected_counts):
    nights = build_nights([{"liveness": status} for status in statuses], seeds=[1])
    assert count_regressions(nights) == expected_counts


@pytest.mark.parametrize(
    "failure", [{"liveness": "harmed"}, {"promises": {"trace": PromiseResult("fail", 1)}}]
)
@pytest.mark.parametrize("outage", [None, VOID])
def test_night_without_the_failing_seed_clears_no_failure(build_nights, failure, outage):
    measures = [lambda spec, x=x: x if spec.seed == 5 else {} for x in (failure, outage, failure)]
    assert count_regressions(build_nights(measures)) == [0, 0, 0]
    measures[1] = {}
    assert count_regressions(build_nights(measures)) == [0, 0, 1]


def test_harm_at_another_node_count_is_a_regression(build_nights):
    measures = [
        lambda spec, x=x: {"liveness": "harmed"} if spec.cluster.node_count in x else {}
        for x in ([4], [4, 7])
    ]
    [_, descriptions] = list_descriptions(build_nights(measures, node_counts=(4, 7)))
    assert descriptions == ["liveness went from unharmed to harmed with 7 nodes"]


def test_known_harm_at_a_node_count_that_was_pending_is_no_regression(build_nights):
    harm = {"liveness": "harmed"}
    measures = [lambda spec: harm if spec.cluster.node_count == 4 else None, harm]
    assert count_regressions(build_nights(measures, node_counts=(4, 7))) == [0, 0]


def test_other_node_counts_do_not_dilute_a_regression(build_nights):
    measures = [{}, lambda spec: scale_latency(1.09 if spec.cluster.node_count == 7 else 1)]
    [_, descriptions] = list_descriptions(build_nights(measures, node_counts=(6, 7, 8)))
    assert descriptions == ["the effect on mean latency went from 0% to +9.0% with 7 nodes"]


def test_only_shared_node_counts_are_compared(build_night):
    nights = [
        build_night([build_entry(node_counts=x)], lambda y: scale_latency(y.cluster.node_count))
        for x in ([4, 5], [5, 10], [20])
    ]
    assert count_regressions(nights) == [0, 0, 0]
    assert list_descriptions(nights, "not compared")[1] == [
        "no earlier night tested it with 10 nodes",
        "has no result with 4 nodes",
    ]
    assert compare_nights(*nights[1:]).compared_count == 0


@pytest.mark.parametrize("seed_count", [0, 1, 2])
@pytest.mark.parametrize("outage", [None, VOID])
def test_incomplete_night_hides_no_regression(build_nights, seed_count, outage):
    good = scale_latency(0.7)
    nights = build_nights([good, lambda spec: good if spec.seed <= seed_count else outage, {}])
    assert count_regressions(nights) == [0, 0, 1]
    assert compare_nights(*nights[:2]).compared_count == min(seed_count, 1)


@pytest.mark.parametrize("seed_count", [0, 1])
def test_unfinished_night_of_the_regressed_model_hides_no_regression(build_night, seed_count):
    generator = Random(1)

    def build_partial_night(ratio, count):
        return build_night(
            [build_entry(seeds="1-10")],
            lambda spec: scale_latency(ratio, generator, 0.03) if spec.seed <= count else None,
        )

    nights = [build_partial_night(*x) for x in ((0.7, 10), (1, seed_count), (1, 10))]
    assert count_regressions(nights) == [0, 0, 1]


def test_drift_is_a_regression_once_it_is_material(build_nights):
    nights = build_nights([scale_latency(1.02**index) for index in range(5)])
    expected = ["the effect on mean latency went from 0% to +6.1% since night 0"]
    assert list_descriptions(nights) == [[], [], [], expected, []]


@pytest.mark.parametrize(("seeds", "seed_count"), [([1], 1), ([1, 2], 2)])
def test_change_with_too_few_seeds_is_listed(build_nights, seeds, seed_count):
    nights = build_nights([{}, lambda spec: scale_latency(1 + spec.seed / 10)], seeds=seeds)
    [_, [description]] = list_descriptions(nights, "unconfirmed")
    assert (
        "mean latency" in description
        and f"too few seeds to confirm it ({seed_count})" in description
    )
    assert bool(list_descriptions(nights, "not compared")[1]) == (seed_count == 1)


@pytest.mark.parametrize(
    ("old_kinds", "new_kinds", "compared_count"),
    [
        (["good", "stale"], ["hung", "good"], 2),
        (["good", "stale"], ["hung", "flapping"], 0),
        (["good", "stale"], ["hung"], 0),
    ],
)
def test_replaced_advisor_corresponds_unless_it_is_ambiguous(
    build_night, old_kinds, new_kinds, compared_count
):
    nights = (
        build_night([build_entry(advisor={"kind": kind}) for kind in kinds])
        for kinds in (old_kinds, new_kinds)
    )
    assert compare_nights(*nights).compared_count == compared_count


def test_added_advisor_does_not_replace_a_pending_one(build_night):
    entries = [build_entry(advisor={"kind": kind}) for kind in ("good", "stale")]
    new = build_night(entries, lambda x: scale_latency(2) if x.advisor.kind == "stale" else None)
    assert count_regressions([build_night(entries[:1]), new]) == [0, 0]


@pytest.mark.parametrize(
    ("old_counts", "new_counts"),
    [
        ({"small": [4], "large": [7]}, {"a": [4], "b": [7]}),
        ({"a": [4], "b": [7]}, {"a": [7], "b": [4]}),
        ({"a": [4, 7]}, {"a": [4], "b": [7]}),
        ({"a": [4], "b": [7]}, {"a": [4, 7]}),
    ],
)
def test_node_counts_are_followed_across_entries(build_night, old_counts, new_counts):
    old, new = (
        [build_entry(x, node_counts=y) for x, y in counts.items()]
        for counts in (old_counts, new_counts)
    )
    nights = [
        build_night(old, lambda spec: scale_latency(spec.cluster.node_count)),
        build_night(new, lambda spec: scale_latency(4 if spec.cluster.node_count == 4 else 9)),
    ]
    result = compare_nights(*nights)
    assert (count_regressions(nights), result.compared_count) == ([0, 1], len(new))


def test_promoted_checkpoint_does_not_hide_the_next_candidate(build_night):
    def measure(spec):
        return scale_latency(2 if spec.advisor.options["checkpoint"] == 3 else 1)

    nights = [
        build_night(
            [
                build_entry(name, advisor={"options": {"checkpoint": first + index}})
                for index, name in enumerate(("production", "candidate"))
            ],
            measure,
        )
        for first in (1, 2)
    ]
    assert count_regressions(nights) == [0, 1]


def test_changed_scenario_is_a_new_finding(build_night):
    old = build_night([build_entry()])
    new = build_night([build_entry(duration_s=4)], lambda _: {"liveness": "harmed"})
    assert list_descriptions([old, new])[1] == ["is new, and harmed"]
    assert compare_nights(old, new).compared_count == 0


def test_comparison_follows_a_renamed_entry_with_new_seeds(build_outcomes):
    old = build_outcomes([build_entry("a"), build_entry("b", duration_s=4)])
    entries = [build_entry("a", "6-9", duration_s=4), build_entry("c", "6-9")]
    new = build_outcomes(entries, lambda spec: scale_latency(2 if spec.name == "c" else 1))
    changes = [item for item in list_effect_changes(old, new, []) if item.is_significant]
    assert [(x.group[0], x.change.value) for x in changes] == [("c", pytest.approx(2))]


@pytest.mark.parametrize("seed", range(12))
def test_edited_campaign_reports_exactly_the_planted_regressions(build_night, seed):
    """An entry's settings decide its latency, so that a wrong match shows as a false change."""
    generator, history = Random(seed), History()
    # A design is a duration and an option of the advisor. Only `names` and `layouts` are edited.
    unused = [(duration_s, size) for duration_s in range(3, 12) for size in (1, 2)]
    generator.shuffle(unused)
    ratios = {design: generator.uniform(0.3, 3) for design in unused}
    names, layouts, measured = {}, {}, {}

    def draw_layout():
        first = generator.choice([1, 2, 10, 20])
        return f"{first}-{first + generator.randint(4, 6)}", generator.sample([4, 7, 10], 2)

    for index in range(8):
        removed = [design for design in list(names) if generator.random() < 0.15]
        for design in removed:
            del names[design]
        # An advisor that is added while one of its scenario is removed would replace that one.
        addable = [x for x in unused if all(x[0] != duration_s for duration_s, _ in removed)]
        for design in addable[: generator.randint(0, 2) if names else 3]:
            unused.remove(design)
            names[design], layouts[design] = "a", draw_layout()
        for design in names:
            if generator.random() < 0.3:
                names[design] = generator.choice("abc")
            if generator.random() < 0.3:
                layouts[design] = draw_layout()
            if generator.random() < 0.2:
                ratios[design] *= 1.3
        entries = [
            build_entry(name, *layouts[x], duration_s=x[0], advisor={"options": {"size": x[1]}})
            for x, name in generator.sample(list(names.items()), len(names))
        ]
        outage, lost_fraction = generator.choice([None, VOID]), generator.choice([0, 0, 0.5, 1])
        lost = {(x, n) for x in names for n in layouts[x][1] if generator.random() < lost_fraction}

        def measure(spec, outage=outage, lost=lost):
            design = spec.duration_s, spec.advisor.options["size"]
            if (design, spec.cluster.node_count) in lost:
                return outage
            return scale_latency(ratios[design] * spec.cluster.node_count, generator, 0.003)

        night = build_night(entries, measure)
        tested = {(x, n): ratios[x] for x in names for n in layouts[x][1] if (x, n) not in lost}
        expected = {x for (x, n), ratio in tested.items() if ratio > measured.get((x, n), ratio)}
        result = history.add_night(str(index), night)
        designs = [
            (x["set"]["duration_s"], x["set"]["advisor"]["options"]["size"]) for x in entries
        ]
        by_experiment = [
            x
            for x, entry in zip(designs, entries, strict=True)
            for _ in range(count_experiments(entry))
        ]
        reported = {
            by_experiment[int(change.finding.worst_experiment_id[:4])]
            for change in result.changes
            if change.is_regression
        }
        assert reported == expected
        assert result.compared_count == len({x for x, _ in tested.keys() & measured.keys()})
        measured |= tested


def count_experiments(entry):
    first, last = map(int, entry["sweep"]["seed"].split("-"))
    return (last - first + 1) * len(entry["sweep"]["cluster.node_count"])


def test_interval_has_the_unit_of_its_value():
    assert format_ratios([3.77, 0.14, 99]) == [
        f"{text}\N{MULTIPLICATION SIGN}" for text in ("3.77", "0.14", "99")
    ]
    assert format_ratios([1.5, 0.14, 12]) == ["+50%", "-86%", "+1,100%"]
