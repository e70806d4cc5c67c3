import os
import shutil
import sys

import pytest
import tomli_w
from filelock import FileLock
from playwright.sync_api import expect, sync_playwright

import gact
from gact.campaign.outcomes import read_outcomes
from gact.report.page import write_report
from tests.advisors.builders import COMMAND_FUNCTIONS
from tests.report.support import MARKUP

BROWSER_NAMES = ("chromium", "chromium-browser", "google-chrome")
BROWSER_PATH = next(filter(None, map(shutil.which, BROWSER_NAMES)), None)
MARKUP_ADVISOR = (
    COMMAND_FUNCTIONS + f"report_ready()\nwhile read_call(): print({MARKUP!r}); send_answer()"
)
RESULTS_NAME = "results <b> [1]"


def run_example_campaign(directory):
    """Two seeds of good advice, a harmful ablation, markup in every text, and an invalid entry."""
    forbid_rule = {"name": MARKUP, "when": ["observation.round > 60"]}
    script = directory.with_name("markup.py")
    script.write_text(MARKUP_ADVISOR)
    markup_advisor = {"kind": "command", "argv": [sys.executable, script.name]}
    markup_settings = {
        "advisor": markup_advisor | {"sandbox": False},
        "faults": [],
        "byzantine": [{"behavior": "equivocate", "nodes": "0"}],
    }
    harmful_advisor = {
        "kind": "scripted",
        "phases": [{"timeout_ms": 2000}, {"timeout_ms": 100, "window_s": [3, 15]}],
    }
    # A timeout of 100 ms stalls commits only if a round takes longer, so the ablation uses a WAN.
    storm_settings = {"advisor": harmful_advisor, "guard.level": "off", "network.preset": "wan"}
    good_settings = {"guard.forbid": [forbid_rule], "verdict.max_replicate_count": 0}
    campaign = {
        "name": MARKUP,
        "runtime": "sim",
        "set": {"load.rate_per_s": 200, "faults": [{"nodes": "1", "window_s": [12, 15]}]},
        "experiments": [
            {"name": "good", "sweep": {"seed": [1, 2]}, "set": good_settings},
            {"name": "storm", "set": storm_settings},
            {"name": MARKUP, "labels": {MARKUP: MARKUP}, "set": markup_settings},
            {"name": "invalid", "set": {"advisor.kind": MARKUP}},
        ],
    }
    path = directory.with_name("campaign.toml")
    path.write_text(tomli_w.dumps(campaign))
    assert gact.run_campaign(gact.load_campaign(path), directory, 2).finished_count == 4


@pytest.fixture(scope="session")
def campaign_directory(tmp_path_factory):
    """The campaign runs once per pytest run. Tests write reports, so each worker gets a copy."""
    root = tmp_path_factory.getbasetemp()
    source = (root.parent if "PYTEST_XDIST_WORKER" in os.environ else root) / "report-source"
    with FileLock(source.with_suffix(".lock")):
        if not (finished_marker := source.with_suffix(".finished")).exists():
            source.mkdir(exist_ok=True)
            run_example_campaign(source / RESULTS_NAME)
            finished_marker.touch()
    return shutil.copytree(source, root / "report-copy", symlinks=True) / RESULTS_NAME


@pytest.fixture
def outcomes(campaign_directory):
    return read_outcomes(campaign_directory).outcomes


@pytest.fixture(scope="module")
def browser():
    if BROWSER_PATH is None:
        pytest.skip("Chromium is not on PATH")
    expect.set_options(timeout=60_000)  # a loaded machine needs over the default 5 s for a chart
    arguments = ["--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND"]
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=BROWSER_PATH, args=arguments)


@pytest.fixture(scope="module")
def report_uri(campaign_directory):
    return write_report(campaign_directory).as_uri()


@pytest.fixture
def page(browser):
    """Fails the test on a script error, a console message, injected markup or a second request."""
    page = browser.new_page(offline=True, viewport={"width": 1366, "height": 650})
    problems = []
    page.on("pageerror", lambda error: problems.append(error))
    page.on("console", lambda message: problems.append(message))
    page.on("request", lambda request: request.is_navigation_request() or problems.append(request))
    yield page
    assert page.locator("img").count() == 0
    assert page.evaluate("window.injected") is None
    assert problems == []
    page.close()


@pytest.fixture
def campaign_copy(campaign_directory, tmp_path):
    return shutil.copytree(campaign_directory, tmp_path / "copy", symlinks=True)
