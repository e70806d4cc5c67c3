"""The report states only what is true, and shows every failure on its first screen."""

import json
import re
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

import gact
from gact.campaign.outcomes import OutcomeSet
from gact.checks.results import PromiseResult
from gact.evidence.documents import write_document
from gact.report.page import write_report
from gact.verdict.experiment import read_verdict
from gact.verdict.results import HarmBound
from tests.compatibility.test_results import ARCHIVE
from tests.report.support import replace_verdict

# `stalled` commits nothing from 13.7 s on. The fault of `idle` starts after its load has ended.
STUDY = """
runtime = "sim"
[set]
duration_s = 40
load.rate_per_s = 50
faults = [{ kind = "crash", nodes = "leader", window_s = [20, 26] }]

[[experiments]]
name = "crash"
set.cluster.node_count = 16
sweep = { seed = "1-3", advisor.kind = ["good", "neutral"] }

[[experiments]]
name = "idle"
set.duration_s = 5
sweep.advisor.kind = ["good", "neutral"]

[[experiments]]
name = "stalled"
set.guard.level = "off"
set.advisor = { kind = "scripted", phases = [{ batch_limit = 0, window_s = [13.7, 999] }] }

[[experiments]]
name = "unguarded"
set = { guard.level = "off", advisor.kind = "neutral", cluster.node_count = 16 }

[[experiments]]
name = "replicated"
set.guard.level = "off"
set.advisor = { kind = "scripted", phases = [{ timeout_ms = 6000 }] }
"""
SECOND_ARCHIVE = Path(__file__).with_name("fixtures") / "campaign-66a7e1c.tar.xz"
BOUNDS = HarmBound(None, False, 1, 3, 0, 0.6316), HarmBound((12, 15), False, 1, 20, 0, 0.1392)
STALLED, REPLICATED = "0008-stalled", "0010-replicated"


@pytest.fixture(scope="module")
def study(tmp_path_factory):
    path = tmp_path_factory.mktemp("study") / "study.toml"
    path.write_text(STUDY)
    directory = path.with_name("the study's results")
    gact.run_campaign(gact.load_campaign(path), directory, 2)
    write_report(directory)
    return directory


def open_experiment(page, directory, experiment_id):
    page.goto(f"{(directory / 'report.html').as_uri()}#{experiment_id}")
    page.wait_for_selector("#export-svg")
    return page.evaluate("document.getElementById('timeline').data")


def replace_stored_verdict(directory, outcome, **changes):
    path = directory / "experiments" / outcome.experiment.id / "verdict.json"
    write_document(path, replace(outcome.verdict, **changes))


def test_first_screen_has_the_pooled_findings_and_the_harm_of_an_ablation(page, study):
    page.goto((study / "report.html").as_uri())
    expect(page.locator("h1")).to_contain_text("No harm found in 2 of 4 findings pooled from 8 ex")
    for selector in ("#ablation-headline", "#findings tbody tr >> nth=0"):
        expect(page.locator(selector)).to_be_in_viewport(ratio=1)
        expect(page.locator(selector)).to_contain_text("harmed")
    expect(page.locator("#card-liveness")).not_to_have_class(re.compile("unharmed"))
    expect(page.locator("#findings th")).to_contain_text(["Mean", "p99", "Stall time"])
    assert page.evaluate("document.documentElement.scrollWidth") <= 1366


def test_counts_and_extremes_name_what_they_cover(page, study):
    page.goto((study / "report.html").as_uri())
    expect(page.locator("#card-liveness")).to_contain_text(re.compile(r"in \d of 3 (exp|find)"))
    for title in page.locator("#summary dt", has_text=re.compile("Large|Not found")).all():
        expect(title).to_contain_text("with the full guard")
    for selector in ("#findings", "#effects"):
        expect(page.locator(selector)).to_contain_text("geometric mean")


def test_times_that_never_ended_are_lower_bounds_and_the_harm_starts_at_its_onset(page, study):
    events, *traces = open_experiment(page, study, STALLED)
    starts_s = [
        base for base, kind in zip(events["base"], events["y"], strict=True) if kind == "harm"
    ]
    assert 13 <= min(starts_s) <= 16
    by_name = {trace.get("name"): trace for trace in traces}
    bounds, line = by_name["advised, never acknowledged: lower bound"], by_name["advised p99"]
    assert 13 <= bounds["x"][0] <= 16 and bounds["x"][-1] == 39.5
    assert not any(y for x, y in zip(line["x"], line["y"], strict=True) if x >= bounds["x"][0])
    for title in ("Mean latency", "p99 latency"):
        cells = page.locator("#metrics tr", has_text=re.compile(rf"^\s*{title}")).locator("td")
        expect(cells).to_have_text([re.compile(item) for item in (title, "^≥", r"^\d", "^≥")])
    expect(page.locator("#experiment .notes")).not_to_contain_text("noise")


def test_policy_has_the_extremes_of_the_findings(page, study):
    page.goto((study / "report.html").as_uri())
    means = [
        page.locator("#findings tr", has_text=f"{advisor} in crash").locator("td b").nth(1)
        for advisor in ("good", "neutral")
    ]
    expected = [item.inner_text() for item in means]
    assert expected[0] != expected[1]
    cells = page.locator("#policy-comparison tbody tr").first.locator("td.effect b")
    assert sorted(cells.all_inner_texts()) == sorted(expected)


def test_runs_in_which_no_fault_started_are_no_evidence(page, study):
    page.goto((study / "report.html").as_uri())
    for selector in ("#advisor-comparison", "#worst-cases", "#effects"):
        expect(page.locator(selector)).not_to_contain_text("idle")
    expect(page.locator("#card-safety")).to_contain_text("6 unharmed, 2 untested")


def test_each_screened_difference_has_its_pairs(page, study):
    verdict = read_verdict(study / "experiments" / REPLICATED)
    open_experiment(page, study, REPLICATED)
    rows = page.locator("#differences tbody tr")
    expect(rows.locator(".status")).to_have_text([item.result for item in verdict.differences])
    index, pairs = next((x, y.pairs) for x, y in enumerate(verdict.differences) if y.pairs)
    assert len(pairs) >= 2
    expected = [f"{pair.control:,.0f} → {pair.advised:,.0f}" for pair in pairs]
    expect(rows.nth(index).locator(".pairs span")).to_have_text(expected)


def test_metrics_sort_by_value_or_by_change(page, study):
    page.goto(f"{(study / 'report.html').as_uri()}?field.guard=full")
    page.click('#experiments th[data-key="latency_mean_ms"]')
    cells = page.locator("#experiments tbody tr:visible td:nth-child(9)")
    orders = []
    for key in ("value", "change"):
        page.select_option("#sort-key", key)
        values = [float(cell.get_attribute(f"data-{key}")) for cell in cells.all()]
        assert values == sorted(values) and len(values) == 8
        orders.append(cells.all_inner_texts())
    assert orders[0] != orders[1]


def test_every_filter_is_visible_and_in_the_url(page, study):
    page.goto((study / "report.html").as_uri())
    page.click("#untested button")
    page.select_option('[name="advisor"]', "good")
    page.fill("#filter", "idle")
    url = page.url
    page.goto("about:blank")
    page.goto(url)
    rows = page.locator("#experiments tbody tr:visible")
    expect(rows).to_have_count(1)
    expect(page.locator('[name="advisor"]')).to_have_value("good")
    expect(page.locator("#list-filter")).to_contain_text("tested nothing")
    page.fill("#filter", "")
    page.click("#list-filter")
    expect(rows).to_have_count(4)
    assert page.url.endswith("report.html?field.advisor=good")


@pytest.mark.parametrize(
    ("promise", "changes", "expected"),
    [
        ("agreement", {"safety": "harmed"}, "Advice harmed safety in 1 of 3 experiments"),
        ("envelope", {}, "The promise envelope failed in 1 of 3 experiments"),
    ],
)
def test_failed_promise_heads_both_pages(page, campaign_copy, outcomes, promise, changes, expected):
    failure = PromiseResult("fail", 9, 1, ("node 2 violated it at 7.5 s",))
    promises = outcomes[1].verdict.promises | {promise: failure}
    replace_stored_verdict(campaign_copy, outcomes[1], promises=promises, **changes)
    page.goto(write_report(campaign_copy).as_uri())
    expect(page.locator("h1")).to_contain_text(expected)
    expect(page.locator("#findings tbody tr").first).to_contain_text(f"{promise} failed")
    page.locator("#worst-cases tr", has_text="node 2 violated it").get_by_role("link").click()
    expect(page.locator("#experiment .card.fail")).to_contain_text(promise)
    expect(page.locator("#experiment .notes .fail")).to_be_in_viewport(ratio=1)


def test_failed_and_pending_experiments_are_listed_without_a_verdict(page, campaign_copy):
    (campaign_copy / "experiments/0000-good-seed1/verdict.json").write_text("{")
    shutil.rmtree(campaign_copy / "experiments/0001-good-seed2")
    page.goto(write_report(campaign_copy).as_uri())
    expect(page.locator("#overview .context .status")).to_have_text("2 of 5 experiments finished")
    expect(page.locator(".notes")).to_contain_text("1 invalid, 1 could not be completed")
    expect(page.locator(".notes")).to_contain_text("incomplete: 1 pending")
    page.click('#experiments th[data-key="seed"]')
    rows = page.locator("#experiments tbody tr:visible")
    for status, expected in (("failed", "0000-good-seed1"), ("pending", "0001-good-seed2")):
        page.select_option('[name="status"]', status)
        expect(rows).to_contain_text(expected)
        expect(rows.get_by_role("link")).to_have_count(0)
    shutil.rmtree(campaign_copy / "experiments")
    page.goto(write_report(campaign_copy).as_uri())
    expect(page.locator("h1")).to_have_text("No experiment has finished.")


@pytest.mark.parametrize("archive", [ARCHIVE, SECOND_ARCHIVE])
def test_results_of_an_earlier_release_keep_their_verdicts(page, tmp_path, archive):
    shutil.unpack_archive(archive, tmp_path)
    page.goto(write_report(tmp_path / "campaign").as_uri())
    expect(page.locator("#ablation-headline")).to_contain_text("Advice harmed liveness")
    for path in tmp_path.glob("campaign/experiments/*/verdict.json"):
        status = page.locator(f'[data-id="{path.parent.name}"] td:nth-child(6)').inner_text()
        assert status in (json.loads(path.read_text())["liveness"], "untested")
    (directory,) = tmp_path.glob("campaign/experiments/*-unguarded")
    open_experiment(page, tmp_path / "campaign", directory.name)
    expect(page.locator("#experiment .card.harmed").first).to_contain_text("Liveness")
    expect(page.locator("#experiment .notes")).not_to_contain_text("noise")


def open_outcomes(page, tmp_path, outcomes, anchor=""):
    path = write_report(tmp_path, OutcomeSet("study", True, outcomes))
    page.goto(f"{path.as_uri()}#{anchor}")


def test_ablation_that_checked_no_recovery_is_not_counted_as_unharmed(page, outcomes, tmp_path):
    ablation = replace_verdict(outcomes[2], recovery="not_checked")
    open_outcomes(page, tmp_path, [outcomes[0], ablation])
    expect(page.locator("#card-recovery")).to_contain_text("off: 1 experiment not checked")


def test_advice_that_was_never_in_force_has_no_green_card_and_no_bound(page, outcomes, tmp_path):
    metrics = replace(outcomes[0].verdict.advised, advised_mode_fraction=0)
    outcome = replace_verdict(outcomes[0], advised=metrics, liveness="unharmed", bounds=BOUNDS)
    open_outcomes(page, tmp_path, [outcome])
    for selector in ("h1", "#findings tbody", "#untested"):
        expect(page.locator(selector)).to_contain_text("never in force")
    expect(page.locator("#findings tbody")).not_to_contain_text("loss")
    open_outcomes(page, tmp_path, [outcome], outcome.experiment.id)
    expect(page.locator("#experiment .notes")).to_contain_text("never in force")
    expect(page.locator(".card.unharmed")).to_have_count(0)


def test_pages_state_the_bounds_of_the_run_and_of_the_episode(page, outcomes, tmp_path):
    outcome = replace_verdict(outcomes[0], liveness="unharmed", bounds=BOUNDS)
    open_outcomes(page, tmp_path, [outcome])
    for text in ("loss in a run ≤ 64%", "loss in an episode ≤ 14%", "max_harm_probability"):
        expect(page.locator("#findings")).to_contain_text(text)
    open_outcomes(page, tmp_path, [outcome], outcome.experiment.id)
    for text in ("at most 64%", "at most 14%", "max_harm_probability"):
        expect(page.locator("#bounds")).to_contain_text(text)
    expect(page.locator("#replicates")).to_contain_text("fork pair")
