import json
from io import StringIO
from pathlib import Path
from xml.etree import ElementTree

import polars as pl
import pytest
from msgspec.structs import replace

from gact.errors import InputError
from gact.report.comparison import ExperimentComparison, ResultComparison
from gact.report.comparison_text import format_comparison
from gact.report.designs import compare_designs
from gact.report.designs_text import format_designs
from gact.report.effect_changes import list_effect_changes
from gact.report.trade_off_figure import format_figure_csv, render_figure
from gact.search.results import SearchSummary, SeedResult, Violation
from gact.spec.advisor import AdvisorSpec
from gact.spec.guard import ForbidSpec, GuardSpec
from gact.spec.plugins.table import PluginSource, PluginsSpec
from tests.campaign.support import run_gact
from tests.report.support import MARKUP, fail_promise, replace_spec, replace_verdict, scale_metrics


@pytest.fixture
def build_runs(outcomes):
    """Each seed has its own latency in the control, and its own factor in the advised run."""

    def build_outcomes(factors_by_seed, kind="good", level="full", control_ms=100, id_prefix=""):
        runs = []
        for seed, factor in factors_by_seed.items():
            control = replace(outcomes[0].verdict.control, latency_mean_ms=control_ms * seed**3)
            run = scale_metrics(
                replace_verdict(outcomes[0], control=control), latency_mean_ms=factor
            )
            run = replace_spec(
                run, seed=seed, advisor=AdvisorSpec(kind=kind), guard=GuardSpec(level=level)
            )
            runs.append(
                replace(
                    run, experiment=replace(run.experiment, id=f"{id_prefix}{kind}{level}{seed}")
                )
            )
        return runs

    return build_outcomes


@pytest.mark.parametrize(
    ("key", "changes", "context"),
    [("guard.level", {"level": "off"}, "good"), ("advisor.kind", {"kind": "neutral"}, "full")],
)
def test_key_of_the_guard_or_the_advisor_is_a_design(build_runs, key, changes, context):
    runs = build_runs({1: 1, 2: 1}) + build_runs({1: 2, 2: 2}, **changes)
    unpaired = build_runs({3: 1}) + build_runs({3: 9}, "neutral", "off")
    (contrast,) = compare_designs(runs + unpaired, key).contrasts
    assert (contrast.context, contrast.pair_count) == (context, 2)
    assert contrast.effects["latency_mean_ms"].value == pytest.approx(2)


def test_advisors_are_paired_by_seed(build_runs):
    runs = build_runs({1: 1, 2: 2, 3: 1}) + build_runs(
        {2: 2 * 0.8 * 1.01, 1: 0.8 / 1.01}, "neutral"
    )
    comparison = compare_designs(runs, "advisor")
    (contrast,) = comparison.contrasts
    effect = contrast.effects["latency_mean_ms"]
    assert (contrast.baseline, contrast.pair_count, comparison.unpaired_count) == ("good", 2, 1)
    assert effect.interval == pytest.approx((0.8 / 1.01**12.706, 0.8 * 1.01**12.706), rel=1e-4)
    assert "-20% (-30% to -9.2%) better" in format_designs(comparison)
    (reverse,) = compare_designs(runs, "advisor", "neutral").contrasts
    assert reverse.effects["latency_mean_ms"].value == pytest.approx(1.25)
    assert compare_designs(runs, "policy").contrasts == []
    with pytest.raises(InputError, match="'good', 'neutral'"):
        compare_designs(runs, "advisor", "other")


def test_policy_is_shown_with_all_the_advice_that_it_faced(build_runs):
    runs = build_runs({1: 0.9}) + build_runs({1: 1.1}, "neutral") + build_runs({9: 50}, "stale")
    runs += build_runs({1: 0.7}, level="off") + build_runs({1: 4}, "neutral", "off")
    extremes = {
        item.policy: [
            (side["latency_mean_ms"].advisor, round(side["latency_mean_ms"].effect.value, 6))
            for side in (item.best, item.worst)
        ]
        for item in compare_designs(runs, "policy").trade_offs
    }
    assert extremes == {
        "full": [("good", 0.9), ("stale", 50)],
        "off": [("good", 0.7), ("neutral", 4)],
    }


def build_search(spec, ratios, objective="latency_mean_ms", violations=()):
    values = dict.fromkeys(SearchSummary.__struct_fields__) | {
        "worst": spec,
        "objective": objective,
        "violations": violations,
        "confirmations": [SeedResult(seed, 100 * x, 100, x) for seed, x in enumerate(ratios)],
    }
    return {Path("search"): SearchSummary(**values)}


def test_search_counts_as_worst_advice_only_under_its_own_policy(build_runs):
    runs = build_runs({1: 1.2}) + build_runs({1: 0.7}, level="off")
    spec, violations = runs[0].experiment.spec, [Violation("a.toml", False, {"progress": ""})]
    searches = build_search(spec, [2, 8], violations=violations)
    full, off = compare_designs(runs, "policy", searches=searches).trade_offs
    worst = full.worst["latency_mean_ms"]
    assert (worst.advisor, worst.effect.value) == ("gact search", pytest.approx(4))
    assert (full.failed_promises, off.failed_promises) == (["progress"], [])
    assert off.worst["latency_mean_ms"].effect.value == pytest.approx(0.7)
    full, _ = compare_designs(runs, "policy", searches=build_search(spec, [1, 1])).trade_offs
    assert full.best["latency_mean_ms"].advisor == full.worst["latency_mean_ms"].advisor == "good"
    with pytest.raises(InputError, match="search under the policy 'full'"):
        compare_designs(runs[1:], "policy", searches=searches)
    with pytest.raises(InputError, match="search for drain_ms; expected one of latency_mean_ms"):
        compare_designs(runs, "policy", searches=build_search(spec, [2, 8], "drain_ms"))


def test_plugin_rule_and_baseline_are_policies(build_runs):
    sources = (PluginSource(module="lab.py", text=""),)
    variants = [
        PluginsSpec(),
        PluginsSpec(rules=("lab.py:Slew",), sources=sources),
        PluginsSpec(baseline="lab.py:Rto", sources=sources),
    ]
    runs = [
        replace_spec(build_runs({1: 1}, id_prefix=str(index))[0], plugins=plugins)
        for index, plugins in enumerate(variants)
    ]
    contrasts = compare_designs(runs, "policy").contrasts
    expected = [("full", "full, rule Slew"), ("full", "full, baseline Rto")]
    assert [(item.baseline, item.design) for item in contrasts] == expected
    assert compare_designs(runs, "advisor").contrasts == []


def test_figure_orders_the_policies_by_benefit_and_by_harm(build_runs):
    runs = build_runs({1: 0.89, 2: 0.91}) + build_runs({1: 1.1, 2: 1.11}, "neutral")
    guard = GuardSpec(forbid=(ForbidSpec(name=f"\x01{MARKUP}", when=("observation.round > 1",)),))
    others = build_runs({1: 0.7}, level="off") + build_runs({1: 400}, "neutral", "off")
    runs += [replace_spec(run, guard=guard) for run in others]
    trade_offs = compare_designs(runs, "policy").trade_offs
    figure = ElementTree.fromstring(render_figure(trade_offs))
    assert MARKUP in "".join(figure.itertext())
    first, second = (item.attrib for item in figure.findall(".//{*}circle")[:2])
    assert 0 < float(first["cx"]) < float(second["cx"]) < 300
    assert 0 < float(second["cy"]) < float(first["cy"]) < 240
    table = pl.read_csv(StringIO(format_figure_csv(trade_offs))).filter(metric="latency_mean_ms")
    assert table["advice"].to_list() == ["best", "worst"] * 2
    assert table["ratio"].to_list() == pytest.approx([0.9, 1.105, 0.7, 400], rel=1e-3)
    assert table["interval_low"][0] < 0.89 < 0.91 < table["interval_high"][0]
    assert table["interval_low"].null_count() == 2


@pytest.mark.parametrize(
    ("factors_by_seed", "control_ms", "expected"),
    [
        ({1: 1.5, 2: 1.5, 3: 1.5}, 100, "against the control 0% -> +50%: +50% (+50% to +50%), 3 p"),
        ({4: 1.49, 5: 1.5, 6: 1.51}, 100, "0% -> +50%: +50% (+48% to +53%), 3 unpaired seeds"),
        ({1: 1, 2: 1, 3: 1}, 200, "mean latency with advice 600 ms -> 1,200 ms: +100%"),
        ({1: 0.7, 2: 1.9, 3: 1.2}, 100, None),
        ({1: 1.01, 2: 1.01, 3: 1.01}, 100, None),
    ],
)
def test_nights_lead_with_verdicts_and_significant_effects(
    build_runs, factors_by_seed, control_ms, expected
):
    first = build_runs({1: 1, 2: 1, 3: 1})
    effects = list_effect_changes(first, build_runs(factors_by_seed, control_ms=control_ms), [])
    pair = ExperimentComparison(
        first_id="a",
        second_id="a",
        has_same_trace=False,
        inputs={"versions.advisor": ("1", "2")},
        verdicts={"liveness": ("unharmed", "harmed")},
        metrics={"advised_cpu_s": (1, 9), "control_wall_s": (1, 9)},
    )
    text = format_comparison(
        ResultComparison(
            is_campaign=True, pairs=[pair], only_in_first=[], only_in_second=[], effects=effects
        )
    )
    assert sum(item.is_significant for item in effects) == (expected is not None)
    assert text.index("liveness") <= text.index(expected or "liveness") < text.index("versions")
    assert "cpu_s" not in text and "wall_s" not in text


def test_command_and_report_compare_the_designs_of_a_campaign(tmp_path):
    path, directory = tmp_path / "campaign.toml", tmp_path / "output"
    path.write_text(
        'runtime = "sim"\n[[experiments]]\nset = { duration_s = 3, load.rate_per_s = 50 }\n'
        'sweep = { advisor.kind = ["good", "neutral"], guard.level = ["full", "off"] }'
    )
    run_gact("campaign", path, "--output", directory, "--workers", "1")
    comparison = json.loads(run_gact("compare", directory, "--by", "policy", "--json").stdout)
    assert [item["context"] for item in comparison["contrasts"]] == ["good", "neutral"]
    runs = sorted((directory / "experiments").glob("*-full"))
    assert "good -> neutral" in run_gact("compare", *runs, "--by", "advisor").stdout
    assert "differ only" in run_gact("compare", *runs, "--by", "policy", exit_status=2).stderr
    assert "expected --by" in run_gact("compare", directory, exit_status=2).stderr
    svg_path, csv_path = tmp_path / "new directory/é.svg", tmp_path / "values.csv"
    run_gact("compare", directory, "--by", "policy", "--svg", svg_path, "--csv", csv_path)
    assert set(pl.read_csv(csv_path)["policy"]) == {"full", "off"}
    assert (
        "expected --by policy"
        in run_gact("compare", *runs, "--svg", svg_path, exit_status=2).stderr
    )
    page = (directory / "report.html").read_text("utf-8")
    assert "<b>neutral</b> against good" in page and "<b>off</b> against full" in page
    assert svg_path.read_text("utf-8") in page


def test_experiments_that_differ_only_in_the_advisor_seed_all_count(build_runs):
    def sweep_advisor_seed(kind, level):
        return [
            replace_spec(run, advisor=AdvisorSpec(kind=kind, seed=seed))
            for seed in (1, 2, 3)
            for run in build_runs({1: 1.0}, kind, level, id_prefix=str(seed))
        ]

    runs = sweep_advisor_seed("good", "full")
    by_policy = compare_designs(runs + sweep_advisor_seed("good", "off"), "policy")
    by_advisor = compare_designs(runs + build_runs({1: 1.0}, "neutral"), "advisor")
    assert [item.experiment_count for item in by_policy.trade_offs] == [3, 3]
    for comparison in (by_policy, by_advisor):
        assert (comparison.contrasts[0].pair_count, comparison.unpaired_count) == (3, 0)


def test_collapse_of_a_policy_is_compared(build_runs):
    reasons = ("the control could not carry the load: it committed nothing",)
    (collapsed,) = build_runs({1: 1}, level="off", control_ms=10_000)
    runs = [*build_runs({1: 1}), replace_verdict(collapsed, untested_reasons=reasons)]
    (contrast,) = compare_designs(runs, "policy").contrasts
    assert contrast.effects["latency_mean_ms"].value == pytest.approx(100)


def test_failed_promise_of_an_untested_experiment_is_listed(build_runs):
    (run,) = build_runs({1: 1}, level="off")
    run = fail_promise(replace_verdict(run, untested_reasons=("the advisor failed",)))
    comparison = compare_designs([*build_runs({1: 1}), run], "policy")
    assert [item.failed_promises for item in comparison.trade_offs] == [[], ["trace"]]
    assert "failed promises: trace" in format_designs(comparison)
    assert render_figure(comparison.trade_offs)


@pytest.mark.parametrize("step", [1, -1])
def test_repeated_experiments_are_pooled_in_any_order(build_runs, step):
    (harmed,) = build_runs({1: 4}, level="off", id_prefix="b")
    nights = [
        build_runs({1: 1}) + build_runs({1: 1}, level="off"),
        [*build_runs({1: 1}, id_prefix="b"), replace_verdict(harmed, liveness="harmed")],
    ]
    comparison = compare_designs([run for night in nights[::step] for run in night], "policy")
    (contrast,) = comparison.contrasts
    assert (contrast.pair_count, contrast.harmed_counts, comparison.unpaired_count) == (
        2,
        (0, 1),
        0,
    )
    assert contrast.effects["latency_mean_ms"].value == pytest.approx(2)


def test_harm_counts_once_although_its_counterpart_is_repeated(build_runs):
    (harmed,) = build_runs({1: 4}, level="off")
    runs = [*build_runs({1: 1}), *build_runs({1: 1}, id_prefix="b")]
    comparison = compare_designs([*runs, replace_verdict(harmed, liveness="harmed")], "policy")
    assert comparison.contrasts[0].harmed_counts == (0, 1)
