import pytest
from playwright.sync_api import expect

from gact.series.trend import compute_trend
from gact.series.trend_page import write_trend
from tests.report.conftest import browser, page  # noqa: F401
from tests.series.test_changes import build_entry, scale_latency


@pytest.fixture
def open_trend(page, monkeypatch, tmp_path):  # noqa: F811
    def open_page(nights):
        summaries = {tmp_path / f"night-{index}": night for index, night in enumerate(nights)}
        monkeypatch.setattr("gact.series.trend.select_nights", lambda paths: (summaries, []))
        page.goto(write_trend(compute_trend(list(summaries)), tmp_path).as_uri())
        return page

    return open_page


def test_labels_are_level_with_their_values_and_counts_agree(build_night, open_trend):
    benefit = {"latency_mean_ms": 400, "latency_p50_ms": 400}
    trend = open_trend([build_night([build_entry()], lambda _, x=x: x) for x in (benefit, {})])
    chart = trend.locator("figure", has_text="mean latency")
    label, line = (chart.locator(f"{tag}.neutral").bounding_box() for tag in ("span", "path"))
    assert label["y"] + label["height"] / 2 == pytest.approx(line["y"], abs=2)
    expect(chart.locator(".trend-axis span")).to_have_text(["-60%", "0"])
    expect(chart.locator(".trend-nights span")).to_have_text(["night-0", "night-1"])
    expect(trend.locator("h1")).to_contain_text("1 finding regressed")
    expect(trend.locator("#night-list td.number").first).to_have_text("1")


def test_clipped_interval_and_unconfirmed_change_are_marked(build_night, open_trend):
    entries = [build_entry(seeds=[1, 2])]
    trend = open_trend(
        [build_night(entries), build_night(entries, lambda x: scale_latency(x.seed))]
    )
    for title, mark_count in (("mean latency", 2), ("median latency", 0)):
        marks = trend.locator("figure", has_text=title).locator(".clip-marks")
        assert marks.get_attribute("d").count("M") == mark_count
    expect(trend.locator("h1")).to_have_text("No confirmed regression in 2 nights.")
    expect(trend.locator("#changes li")).to_contain_text("unconfirmed: the effect on mean latency")
