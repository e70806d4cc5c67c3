"""`compare --by` must not attribute a change of gact to an advisor or a policy."""

import pytest
from msgspec.structs import replace

import gact
from gact.campaign.plan import read_plan, write_plan
from gact.report.designs import compare_design_directories
from gact.report.designs_text import format_designs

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
