"""The report of a running campaign."""

import subprocess
import time

import psutil
from playwright.sync_api import expect

from gact.report.refresh import compute_interval_s
from tests.campaign.support import (
    GACT,
    WAITING_MODEL,
    find_waiting_advisor,
    release_waiting_advisor,
    write_campaign,
)

CAMPAIGN = """
runtime = "sim"
[[experiments]]
file = "base.toml"
set = { "advisor.kind" = "good" }
[[experiments]]
file = "base.toml"
set.advisor = { kind = "python", target = "model.py:Model", latency.p50_ms = 1 }
"""
SHORT_INTERVAL_COMMAND = """
from gact.cli.main import main
from gact.report import refresh
refresh._MIN_INTERVAL_S, refresh._MAX_CPU_FRACTION = 0.2, 100
main()
"""


def test_open_page_follows_a_running_campaign(page, tmp_path):
    (tmp_path / "model.py").write_text(WAITING_MODEL)
    report = tmp_path / "night/report.html"
    arguments = "campaign", write_campaign(tmp_path, CAMPAIGN), "-o", report.parent, "--workers=2"
    command = [GACT[0], "-c", SHORT_INTERVAL_COMMAND, *arguments]
    process = psutil.Popen(command, stdout=subprocess.DEVNULL)
    try:
        while not (
            report.exists()
            and "1 of 2 experiments finished" in report.read_text("utf-8")
            and find_waiting_advisor(process)
        ):
            assert process.poll() is None
            time.sleep(0.1)
        page.clock.install()
        page.goto(report.as_uri() + "?text=good")
        expect(page.locator("#refresh-time")).to_be_in_viewport()
        while process.poll() is None:
            release_waiting_advisor(process)
            time.sleep(0.1)
    finally:
        if process.poll() is None:
            process.kill()
    assert process.wait() == 0
    page.clock.fast_forward(31_000)
    expect(page.locator("header").first).to_contain_text("2 of 2 experiments finished")
    expect(page.locator("#refresh-time")).to_have_count(0)
    expect(page.locator("#filter")).to_have_value("good")
    assert not list(report.parent.glob("*.tmp"))


def test_interval_keeps_refreshes_within_half_a_percent_of_the_cores():
    assert compute_interval_s(0.1, 16) == 10
    assert compute_interval_s(8, 16) == 100
