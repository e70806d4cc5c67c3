"""The report's figures agree with the data, and one name means one quantity."""

import shlex

import polars as pl
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

import gact
from gact.campaign.analysis.effects import build_group
from gact.campaign.outcomes import read_outcomes
from gact.campaign.results import build_results_table
from gact.report.charts import build_chart_data
from gact.report.page import write_report
from gact.spec.loading import build_experiment
from tests.campaign.support import run_gact
from tests.report.support import replace_verdict
from tests.report.test_page import download_text
from tests.runtime.sim.runs import LIGHT_LOAD


def run_with_stalls(directory, windows_s, **table):
    phases = [{"timeout_ms": 2000}]
    phases += [{"batch_limit": 0, "window_s": window_s} for window_s in windows_s]
    advice = {"guard": {"level": "off"}, "advisor": {"kind": "scripted", "phases": phases}}
    spec = build_experiment({"load": LIGHT_LOAD} | advice | table)
    return spec, gact.run_experiment(spec, directory, "sim")


@pytest.fixture(scope="module")
def stalled_directory(tmp_path_factory):
    """Its advised run never acknowledges the commands from 10 s on."""
    directory = tmp_path_factory.mktemp("stalled")
    run_with_stalls(directory, [[10, 999]], duration_s=20)
    return directory


def test_longest_failover_is_that_of_a_fault_in_the_effects_and_the_table(outcomes):
    (fault,) = outcomes[0].verdict.recoveries["advised"]
    recoveries = replace(fault, failover_ms=100), replace(fault, table="byzantine", failover_ms=900)
    outcome = replace_verdict(outcomes[0], recoveries={"advised": recoveries, "control": (fault,)})
    assert build_group({}, [outcome]).effects["failover_ms"].advised == pytest.approx(100)
    assert build_results_table([outcome])["advised_recovery_failover_ms"].item() == 100


def test_harm_of_a_total_has_a_bar_for_each_period(tmp_path):
    spec, verdict = run_with_stalls(tmp_path, [[15, 25], [75, 85]], duration_s=100)
    assert (0, 100) in {harm.window_s for harm in verdict.harms if harm.is_confirmed}
    windows_s = build_chart_data(tmp_path, spec, verdict, 100)["harm_windows_s"]
    covered = [any(start <= time_s < end for start, end in windows_s) for time_s in range(100)]
    assert all(covered[16:23]) and all(covered[76:83]) and not any(covered[40:70])


def test_lower_bound_in_a_chart_is_not_rounded_up(stalled_directory):
    (outcome,) = read_outcomes(stalled_directory).outcomes
    charts = build_chart_data(stalled_directory, outcome.experiment.spec, outcome.verdict, 3600)
    seconds = pl.read_parquet(stalled_directory / "timeseries.parquet").filter(arm="advised")
    points = pl.DataFrame(charts["arms"]["advised"]).with_columns(exact=seconds["latency_p99_ms"])
    bounds = points.filter("latency_p99_ms_is_open")
    assert len(bounds) > 5 and (bounds["latency_p99_ms"] <= bounds["exact"]).all()


def test_comparisons_mark_lower_bounds(stalled_directory, tmp_path):
    run_with_stalls(tmp_path, [], duration_s=20, guard={"level": "envelope-only"})
    text = run_gact("compare", tmp_path, stalled_directory).stdout
    (line,) = (line for line in text.splitlines() if "advised_latency_p99_ms" in line)
    assert line.count("\N{GREATER-THAN OR EQUAL TO}") == 2
    run_with_stalls(tmp_path / "guarded", [[10, 999]], duration_s=20, guard={"level": "full"})
    text = run_gact("compare", tmp_path / "guarded", stalled_directory, "--by", "policy").stdout
    (line,) = (line for line in text.splitlines() if line.startswith("  p99 latency "))
    assert "-> \N{GREATER-THAN OR EQUAL TO}" in line


def test_trace_command_names_a_running_node_and_modes_name_their_groups(page, tmp_path):
    table = {
        "duration_s": 6,
        "cluster": {"node_count": 103},
        "load": LIGHT_LOAD,
        "faults": [{"nodes": "101-102"}],
    }
    gact.run_experiment(build_experiment(table), tmp_path, "sim", control=False)
    page.goto(write_report(tmp_path).as_uri())
    page.wait_for_selector("#timeline .hm image")
    command = shlex.split(page.inner_text("#commands").splitlines()[1])
    assert command[command.index("--node") + 1] == "100"
    groups = pl.read_parquet(tmp_path / "modes.parquet")["first_node", "last_node"].unique()
    rows = sorted(groups.rows())
    heat_map = page.evaluate("document.getElementById('timeline').data.at(-1)")
    assert rows[0][1] > 0 and heat_map["y"][-1] == 102.5
    assert heat_map["y"][: len(rows)] == [first - 0.5 for first, _ in rows]
    label = "nodes {}-{}".format(*rows[1])
    assert heat_map["text"][1][0] == label and label in download_text(page, "#export-csv")
    page.locator("#timeline .hm image").hover(force=True)
    expect(page.locator("#timeline .hoverlayer")).to_contain_text("nodes ")
