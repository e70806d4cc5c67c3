"""The pages of a single run and of a search, and the commands that they print."""

import shlex

from playwright.sync_api import expect

import gact
from gact.report.page import write_report
from gact.report.search import write_search_report
from gact.search.runner import run_search
from gact.spec.loading import build_experiment
from tests.campaign.support import run_gact
from tests.search.support import load_scenario


def run_printed_commands(text, directory, expected_names):
    results = {}
    for line in text.strip().splitlines():
        program, name, *arguments = shlex.split(line)
        assert program == "gact"
        results[name] = run_gact(name, *arguments, cwd=directory)
    assert list(results) == expected_names
    return results


def test_commands_on_the_page_of_a_harmed_run_work(page, tmp_path):
    table = {
        "duration_s": 15,
        "load": {"rate_per_s": 20, "session_count": 1},
        "guard": {"level": "off"},
        "advisor": {"kind": "scripted", "phases": [{"batch_limit": 0, "window_s": [2, 14]}]},
    }
    directory = tmp_path / "a run's $results"
    gact.run_experiment(build_experiment(table), directory, "sim")
    page.goto(write_report(directory).as_uri())
    page.wait_for_selector("#timeline .hm image")
    expect(page.locator(".card.harmed")).to_be_in_viewport(ratio=1)
    names = ["replay", "trace", "explain", "shrink"]
    results = run_printed_commands(page.inner_text("#commands"), tmp_path, names)
    assert '"batch_limit":0' in results["trace"].stdout
    assert "The hints on batch_limit" in results["explain"].stdout
    assert (directory / "shrunk.toml").exists()


def test_unconfirmed_search_says_so_and_offers_no_upload(page, tmp_path):
    search = load_scenario(tmp_path, faults=[], network={"loss_fraction": 0.1})
    summary = run_search(search, tmp_path / "a search", 6, worker_count=2)
    assert not summary.is_confirmed
    page.goto(write_search_report(tmp_path / "a search").as_uri())
    expect(page.locator(".card").first).to_contain_text("not confirmed")
    caption = page.locator(".panel", has_text="Harm against trials").locator("p")
    expect(caption).to_contain_text(f"The highest has a ratio of {summary.best_trial_ratio:.3f}")
    buttons = page.locator(".modebar-btn")
    expect(buttons).to_have_count(3)
    assert [item.get_attribute("data-title") for item in buttons.all()] == [
        "Zoom",
        "Pan",
        "Reset axes",
    ]
    run_printed_commands(page.locator("pre").first.inner_text(), tmp_path, ["run"])
    assert (tmp_path / "worst-run/verdict.json").exists()
