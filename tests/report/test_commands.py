"""The pages of a single run and of a search, and the commands that they print."""

import re
import shlex

from markupsafe import Markup
from msgspec.structs import replace
from playwright.sync_api import expect

import gact
from gact.checks.results import PromiseResult
from gact.report import commands
from gact.report.page import write_report
from gact.report.ranking import rank_harms
from gact.report.search import write_search_report
from gact.search.runner import run_search
from gact.spec.loading import build_experiment
from gact.verdict.harms import find_promise_harms
from gact.verdict.summary import load_summary
from tests.campaign.support import run_gact
from tests.search.support import load_scenario
from tests.verdict.test_intermittent_harms import build_spec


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


def test_trace_command_selects_the_fork_or_the_pair_of_the_harm(tmp_path):
    spec = build_spec(6000, seed=1)
    verdict = gact.run_experiment(spec, tmp_path, "sim")
    harm = rank_harms(verdict, spec)[0]
    page = write_report(tmp_path).read_text("utf-8")
    arguments = shlex.split(
        Markup(re.search(r"gact trace (.* --time \d+-\d+)", page)[1]).unescape()
    )
    assert arguments[0] == str(harm.fork_id.get_directory(tmp_path / "advised"))
    assert '"timeout_ms":6000' in run_gact("trace", *arguments).stdout

    failures = {"progress": PromiseResult("fail", 1, violations=("replicate 3: no commit",))}
    advised = load_summary(tmp_path / "advised")
    runs = [*[advised] * 3, replace(advised, promises=advised.promises | failures)]
    harms = find_promise_harms("liveness", failures, runs)
    arguments = shlex.split(commands.format_trace_arguments(tmp_path, spec, list(harms)))
    assert arguments[0] == str(tmp_path / "replicates/3-advised")
