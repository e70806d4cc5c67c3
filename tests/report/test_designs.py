import json

import pytest
from msgspec.structs import replace

from gact.errors import InputError
from gact.report.comparison import ExperimentComparison, ResultComparison
from gact.report.comparison_text import format_comparison
from gact.report.designs import compare_designs
from gact.report.designs_text import format_designs
from gact.report.effect_changes import list_effect_changes
from gact.spec.advisor import AdvisorSpec
from gact.spec.guard import GuardSpec
from tests.campaign.support import run_gact
from tests.report.support import replace_spec, replace_verdict, scale_metrics


@pytest.fixture
def build_runs(outcomes):
    """Each seed has its own latency in the control, and its own factor in the advised run."""

    def build_outcomes(factors_by_seed, kind="good", level="full", control_ms=100):
        runs = []
        for seed, factor in factors_by_seed.items():
            control = replace(outcomes[0].verdict.control, latency_mean_ms=control_ms * seed**3)
            run = scale_metrics(
                replace_verdict(outcomes[0], control=control), latency_mean_ms=factor
            )
            run = replace_spec(
                run, seed=seed, advisor=AdvisorSpec(kind=kind), guard=GuardSpec(level=level)
            )
            runs.append(replace(run, experiment=replace(run.experiment, id=f"{kind}{level}{seed}")))
        return runs

    return build_outcomes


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
    page = (directory / "report.html").read_text("utf-8")
    assert "<b>neutral</b> against good" in page and "<b>off</b> against full" in page
