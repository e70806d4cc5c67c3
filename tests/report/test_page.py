import csv
import os
import re
import shlex
from xml.etree import ElementTree

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from gact.evidence.documents import write_document
from gact.report.formatting import format_number, format_ratio
from gact.report.page import write_report
from gact.verdict.results import ScreenedDifference
from tests.report.support import MARKUP, scale_metrics


def download_text(page, button_selector):
    with page.expect_download() as download:
        page.click(button_selector)
    return download.value.path().read_text()


def test_campaign_opens_on_the_answer_with_the_worst_case_first(page, report_uri):
    page.goto(report_uri)
    expect(page.locator("h1")).to_have_text(
        "No harm found in 2 of 3 experiments with the full guard; 1 tested nothing."
    )
    expect(page.locator("#card-liveness")).to_contain_text("reduced or off: harmed in 1 of 1")
    expect(page.locator("#worst-cases tbody tr").first).to_contain_text("ablation: guard off")
    expect(page.locator("#experiments tbody tr").first).to_contain_text("0002-storm")
    expect(page.locator("#experiments tbody tr").last).to_contain_text("<img src=x")
    expect(page.locator(".notes")).to_contain_text("An external advisor failed in 1 ")
    expect(page.locator(".context")).to_contain_text(MARKUP)


def test_experiments_can_be_filtered_sorted_and_grouped(page, report_uri):
    page.goto(report_uri)
    rows = page.locator("#experiments tbody tr:visible")
    page.fill("#filter", "harmed")
    expect(rows).to_contain_text(["0002-storm"])
    expect(rows).to_have_count(1)
    page.click("#clear-filter")
    page.locator("#experiments th", has_text="Seed").dblclick()
    expect(rows.first).to_contain_text("0001-good-seed2")
    page.select_option("#grouping", "advisor")
    page.locator("#effects tr:visible", has_text="good").get_by_role("button").click()
    expect(rows).to_have_count(2)


def test_experiment_view_has_both_runs_the_fault_and_the_rejections(page, report_uri):
    page.goto(report_uri)
    page.click("#experiments >> text=0000-good-seed1")
    page.wait_for_selector("#timeline .hm image")
    traces = page.evaluate("document.getElementById('timeline').data")
    assert {"advised", "control", "advised p99"} <= {trace.get("name") for trace in traces}
    assert (traces[0]["y"], traces[0]["base"], traces[0]["x"]) == (["crash"], [12], [3])
    assert [traces[-1]["z"][1][time_s] for time_s in (2, 11, 13)] == [0, 100, None]
    expect(page.locator("#advice")).to_contain_text(MARKUP)
    page.go_back()
    expect(page.locator("#experiments")).to_be_visible()


def test_run_report_shows_markup_in_names_and_hints_as_text(page, campaign_directory):
    (directory,) = campaign_directory.glob("experiments/0003-*")
    page.goto(write_report(directory).as_uri())
    page.wait_for_selector("#timeline .hm image")
    expect(page.locator("h1")).to_have_text(MARKUP)
    expect(page.locator(".notes")).to_contain_text("</script><img src=x")
    replay_command = page.inner_text("#commands").splitlines()[0]
    assert shlex.split(replay_command) == ["gact", "replay", str(directory)]


def test_summary_has_the_largest_cost_the_exclusions_and_the_untested(
    page, campaign_copy, outcomes
):
    verdicts = [
        scale_metrics(outcomes[0], latency_mean_ms=1.1 * 1.001).verdict,
        scale_metrics(outcomes[1], latency_mean_ms=1.1 / 1.001).verdict,
        outcomes[2].verdict,
        replace(outcomes[3].verdict, untested_reasons=("the advisor failed: crashed",)),
    ]
    for outcome, verdict in zip(outcomes, verdicts, strict=False):
        path = campaign_copy / "experiments" / outcome.experiment.id / "verdict.json"
        write_document(path, verdict)
    page.goto(write_report(campaign_copy).as_uri())
    expect(page.locator("#findings")).to_be_in_viewport(ratio=0.5)
    expect(page.locator("#largest-cost")).to_contain_text("Mean latency +10%")
    expect(page.locator("#largest-cost")).to_contain_text("+8.6% to +11% over 2 seeds")
    weakest_ratio = max(verdict.sensitivity["latency_mean_ms"] for verdict in verdicts[:2])
    expect(page.locator("#excluded")).to_contain_text(f"mean latency {format_ratio(weakest_ratio)}")
    expect(page.locator("#untested")).to_contain_text("1 of 4 finished experiments. In 1, the adv")
    page.click("#untested button")
    rows = page.locator("#experiments tbody tr:visible")
    expect(rows).to_contain_text("inconclusive")
    expect(rows).not_to_contain_text("unharmed")


def test_relative_change_is_labelled_and_has_its_absolute_values(page, report_uri, outcomes):
    page.goto(report_uri)
    effect = outcomes[2].verdict.effects["latency_p999_ms"]
    expect(page.locator("#experiments th").nth(10)).to_contain_text("Change in p99.9 latency")
    expect(page.locator("#experiments td").nth(10)).to_have_text(
        f"{format_ratio(effect.ratio)} {effect.control:,.0f} → {effect.advised:,.0f}"
    )


def test_field_filters_combine_and_include_fault_kinds(page, report_uri):
    page.goto(report_uri)
    rows = page.locator("#experiments tbody tr:visible")
    page.select_option('[name="fault kind"]', "equivocate")
    expect(rows).to_contain_text("0003-")
    page.select_option('[name="fault kind"]', "crash")
    expect(rows).to_have_count(3)
    page.select_option('[name="liveness"]', "unharmed")
    page.select_option('[name="seed"]', "1")
    expect(rows).to_contain_text("0000-good-seed1")
    page.click("#clear-filter")
    expect(rows).to_have_count(5)


@pytest.mark.parametrize("selector", ["#experiments", "#effects table:visible"])
def test_header_stays_in_view_while_its_table_scrolls(page, report_uri, selector):
    page.set_viewport_size({"width": 900, "height": 150})
    page.goto(report_uri)
    table = page.locator(selector)
    table.evaluate("table => scrollBy(0, table.getBoundingClientRect().top + 100)")
    assert table.bounding_box()["y"] == pytest.approx(-100, abs=1)
    assert table.locator("thead").bounding_box()["y"] == pytest.approx(0, abs=1)


@pytest.mark.parametrize("steps", [["back"], ["link"], ["reload", "back"], ["link", "reload"]])
def test_filter_order_and_position_survive_a_visit_to_an_experiment(page, report_uri, steps):
    page.goto(report_uri)
    page.select_option("#grouping", "advisor")
    page.select_option('[name="fault kind"]', "crash")
    page.fill("#filter", "good")
    page.locator("#experiments th", has_text="Seed").dblclick()
    page.locator("#experiment-list").evaluate("element => element.scrollIntoView()")
    scroll_y = page.evaluate("scrollY")
    page.click("#experiments >> text=0000-good-seed1")
    page.wait_for_selector("#export-svg")
    actions = {
        "back": page.go_back,
        "reload": page.reload,
        "link": page.locator('[href="#"]').click,
    }
    for step in steps:
        actions[step]()
    links = page.locator("#experiments a:visible")
    expect(links).to_have_text(["0001-good-seed2", "0000-good-seed1"])
    expect(page.locator("#filter")).to_have_value("good")
    expect(page.locator('[name="fault kind"]')).to_have_value("crash")
    expect(page.locator("#grouping")).to_have_value("advisor")
    assert page.evaluate("scrollY") == scroll_y > 0


def test_timeout_and_batch_limit_are_charted_and_exported_with_their_data(page, report_uri):
    page.goto(f"{report_uri}#0002-storm")
    assert "Batch limit in force" in download_text(page, "#export-svg")
    page.select_option("#exported-chart", label="Timeout in force")
    svg = ElementTree.fromstring(download_text(page, "#export-svg"))
    texts = " ".join(text for item in svg.findall(".//{*}text") for text in item.itertext())
    assert "Timeout in force" in texts
    assert "Throughput" not in texts
    data = svg.findtext("{*}metadata")
    assert data == download_text(page, "#export-csv")
    rows = [row for row in csv.DictReader(data.splitlines()) if row["start_s"] == "8"]
    assert {row["series"]: row["value"] for row in rows} == {"advised": "100", "control": "2000"}


def test_each_chart_has_a_time_axis_and_exports_as_vectors(page, report_uri):
    page.goto(f"{report_uri}#0002-storm")
    page.wait_for_selector("#export-svg")
    chart_count = page.locator("#exported-chart option").count() - 1
    ticks = page.locator("#timeline .xaxislayer-above text")
    expect(ticks.filter(has_text=re.compile("^10 s$"))).to_have_count(chart_count)
    page.evaluate("Plotly.relayout('timeline', {'xaxis3.range': [2, 6]}).then(() => null)")
    expect(ticks.filter(has_text=re.compile("^10 s$"))).to_have_count(0)
    page.select_option("#exported-chart", label="Mode by node")
    svg = ElementTree.fromstring(download_text(page, "#export-svg"))
    assert svg.find(".//{*}image") is None
    styles = " ".join(item.get("style", "") for item in svg.findall(".//{*}path"))
    assert "fill: rgb(31, 95, 191)" in styles  # of advised mode
    assert max(float(x["start_s"]) for x in csv.DictReader(svg[0].text.splitlines())) <= 6


def test_trace_command_shows_the_undecided_difference(page, campaign_copy, outcomes):
    cleared = ScreenedDifference(
        **{"dimension": "liveness", "metric": "stall_time_ms", "table": None, "pairs": ()},
        **{"advised": 9000, "control": 10, "threshold": 100, "window_s": (1, 2)},
        **{"result": "cleared", "description": ""},
    )
    undecided = replace(
        cleared, metric="max_node_lag_ms", result="undecided", node=1, window_s=(13, 16)
    )
    verdict = replace(outcomes[0].verdict, differences=(cleared, undecided))
    write_document(campaign_copy / "experiments/0000-good-seed1/verdict.json", verdict)
    page.goto(f"{write_report(campaign_copy).as_uri()}#0000-good-seed1")
    expect(page.locator("#commands")).to_contain_text("--node 1 --time 8-23")
    expect(page.locator("#commands")).to_contain_text("--metric max_node_lag_ms")


def test_experiment_view_has_the_budget_byzantine_actions_and_response_times(
    page, report_uri, outcomes
):
    verdict = outcomes[3].verdict
    page.goto(f"{report_uri}#{outcomes[3].experiment.id}")
    expect(page.locator("#experiment header .tag")).to_have_text("unsandboxed")
    expect(page.locator("#promises")).to_contain_text("budget (1% of the time)")
    expect(page.locator("#replicates")).to_contain_text("0 replicate pairs")
    counts = [format_number(counts[0]) for counts in verdict.byzantine_action_counts.values()]
    expect(page.locator("#byzantine td")).to_have_text(["equivocate", "0", *counts])
    medians = [format_number(verdict.advisor[f"{name}_p50_ms"]) for name in ("latency", "response")]
    expect(page.locator("#response-times td:nth-child(2)")).to_have_text(medians)


def test_time_that_never_ended_is_not_shown_as_a_number(page, campaign_copy, outcomes):
    verdict, directory = outcomes[0].verdict, campaign_copy / "experiments/0000-good-seed1"
    (recovery,) = verdict.recoveries["advised"]
    recovery = replace(recovery, catch_up_ms=None, lower_bounds_ms={"catch_up_ms": 90_000})
    advised = replace(verdict.advised, is_commit_gap_open=True)
    recoveries = verdict.recoveries | {"advised": (recovery,)}
    verdict = replace(verdict, advised=advised, recoveries=recoveries)
    write_document(directory / "verdict.json", verdict)
    page.goto(write_report(campaign_copy).as_uri())
    expect(page.locator("#summary")).to_contain_text("never ended in 1 run")
    page.click("#summary a")
    expect(page.locator("#recoveries td").nth(3)).to_have_text("never ended over 90,000")
    expect(page.locator("#metrics tr", has_text="commit gap")).to_contain_text("never ended")


@pytest.mark.parametrize("name", ["timeseries.parquet", "modes.parquet", "advised/manifest.json"])
def test_damaged_or_missing_file_costs_only_that_experiments_charts(page, campaign_copy, name):
    os.truncate(campaign_copy / "experiments/0000-good-seed1" / name, 40)
    (campaign_copy / "experiments/0001-good-seed2" / name).unlink()
    uri = write_report(campaign_copy).as_uri()
    for experiment_id in ("0000-good-seed1", "0001-good-seed2"):
        page.goto(f"{uri}#{experiment_id}")
        expect(page.locator("#experiment .context")).to_contain_text(experiment_id)
        expect(page.locator("#chart-note")).to_contain_text("missing or damaged")
        expect(page.locator("#metrics")).to_be_visible()
    page.goto(f"{uri}#0002-storm")
    page.wait_for_selector("#timeline .hm image")
