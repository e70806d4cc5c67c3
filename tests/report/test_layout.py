"""Long names of advisors and policies do not widen the page or overlap in the figure."""

from itertools import combinations

import pytest

import gact
from gact.report.page import write_report

STUDY = """
runtime = "sim"
set = { duration_s = 3, load.rate_per_s = 50, advisor.kind = "scripted" }

[[experiments]]
sweep.advisor.phases = [
    [{ timeout_ms = "maximum", leader_order = "faulty", batch_limit = "lowest-accepted" }],
    [{ timeout_ms = "minimum", leader_order = "random", batch_limit = "lowest-accepted" }],
]
sweep.guard.disabled_rules = [[], ["cost-budget", "pending-too-old", "timeout-near-round-time"]]
"""


@pytest.fixture(scope="module")
def report_url(tmp_path_factory):
    path = tmp_path_factory.mktemp("layout") / "study.toml"
    path.write_text(STUDY)
    directory = path.with_name("results")
    gact.run_campaign(gact.load_campaign(path), directory, 2)
    write_report(directory)
    return (directory / "report.html").as_uri()


@pytest.mark.parametrize("width", [1366, 1280])
def test_page_is_no_wider_than_the_viewport(page, report_url, width):
    page.set_viewport_size({"width": width, "height": 650})
    page.goto(report_url)
    assert page.evaluate("document.documentElement.scrollWidth") <= width


def test_advisor_names_in_the_figure_do_not_overlap(page, report_url):
    page.goto(report_url)
    names = page.locator("#policy-comparison svg text", has_text="scripted")
    boxes = [name.bounding_box() for name in names.all()]
    assert len(boxes) >= 8
    for first, second in combinations(boxes, 2):
        assert first["y"] != second["y"] or first["x"] + first["width"] <= second["x"]
