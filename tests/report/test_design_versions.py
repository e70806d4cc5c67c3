"""`compare --by` must not attribute a change of gact to an advisor or a policy."""

import json
import shutil

import polars as pl
import pytest
from msgspec.structs import replace

import gact
from gact.campaign.plan import read_plan, write_plan
from gact.report.designs import compare_design_directories
from gact.report.designs_text import format_designs
from gact.search.runner import run_search
from tests.campaign.support import run_gact
from tests.search.support import load_scenario

CAMPAIGN = """
runtime = "sim"
replay_fraction = 0
[[experiments]]
name = "a"
set = { duration_s = 5, load.rate_per_s = 100, advisor.kind = "good" }
"""


@pytest.mark.parametrize(
    ("kind", "change"), [("advisor", {"advisor.kind": "none"}), ("policy", {"guard.level": "off"})]
)
def test_runs_of_different_code_are_not_paired(tmp_path, kind, change):
    (path := tmp_path / "campaign.toml").write_text(CAMPAIGN)
    old, new = tmp_path / "old", tmp_path / "new"
    for directory, overrides in ((old, {}), (new, change)):
        gact.run_campaign(gact.load_campaign(path, overrides, control=False), directory, 1)
    directories = [old, new / "experiments/0000-a"]
    assert compare_design_directories(directories, kind, None).contrasts[0].pair_count == 1
    write_plan(old, replace(read_plan(old), code_digest="other"))
    comparison = compare_design_directories(directories, kind, None)
    assert (comparison.contrasts, comparison.unpaired_count) == ([], 2)
    assert "2 versions of gact" in format_designs(comparison)


def test_experiment_counts_once_but_its_repetition_counts_too(tmp_path):
    sweep = 'labels.advisor = "named"\nsweep = { guard.level = ["full", "off"] }'
    (path := tmp_path / "campaign.toml").write_text(CAMPAIGN + sweep)
    first, second = tmp_path / "first", tmp_path / "second"
    for directory in (first, second):
        gact.run_campaign(gact.load_campaign(path, control=False), directory, 1)
    copy = shutil.copytree(experiment := first / "experiments/0000-a-full", tmp_path / "copy")
    gact.run_campaign(gact.load_campaign(path), first, 1)  # the copy lacks this control
    expected = compare_design_directories([first], "policy", None)
    for directories in ([first, experiment], [experiment, first], [copy, first]):
        assert compare_design_directories(directories, "policy", None) == expected
    assert compare_design_directories([first, second], "policy", None).contrasts[0].pair_count == 2


def test_each_output_reports_the_other_version_of_a_search(tmp_path):
    run, search, svg, csv = (tmp_path / name for name in ("run", "search", "f.svg", "f.csv"))
    gact.run_experiment(load_scenario(tmp_path).list_extreme_scenarios()[0], run, "sim")
    run_search(load_scenario(tmp_path), search, 1, worker_count=1)
    for version_count in (1, 2):
        text = run_gact("compare", run, search, "--by=policy", "--svg", svg, "--csv", csv).stdout
        for output in (text, svg.read_text()):
            assert ("versions of gact" in output) == (version_count == 2)
        assert set(pl.read_csv(csv)["version_count"]) == {version_count}
        identity = json.loads((path := search / "search-identity.json").read_text())
        identity["digests"]["version of gact"] = "other"
        path.write_text(json.dumps(identity))
