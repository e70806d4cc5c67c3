"""A comparison's baseline can be chosen, and a setting of the protocol can be compared."""

import json

import pytest
from playwright.sync_api import expect

import gact
from gact.report.page import write_report
from tests.campaign.support import run_gact

KEY = "cluster.base_timeout_ms"
STUDY = """
runtime = "sim"
[[experiments]]
name = "crash"
sweep = { "cluster.base_timeout_ms" = [500, 1000, 2000], seed = "1-2" }
[experiments.set]
duration_s = 8
load.rate_per_s = 50
advisor.kind = "none"
faults = [{ nodes = "leader", window_s = [2, 7] }]
"""


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("baselines") / "study.toml"
    path.write_text(STUDY)
    gact.run_campaign(gact.load_campaign(path), path.with_name("results"), 2)
    return path.with_name("results")


def test_values_of_a_key_are_paired_by_seed(directory):
    result = run_gact("compare", directory, "--by", KEY, "--baseline", 2000, "--json")
    contrasts = json.loads(result.stdout)["contrasts"]
    assert [(x["baseline"], x["design"], x["scenario"], x["pair_count"]) for x in contrasts] == [
        (f"{KEY} = 2000", f"{KEY} = {value}", "crash", 2) for value in (500, 1000)
    ]
    short, long = (x["effects"]["max_commit_gap_ms"]["value"] for x in contrasts)
    assert short < long < 1
    for kind in ("policy", "cluster.unknown"):
        assert KEY in run_gact("compare", directory, "--by", kind, exit_status=2).stderr


def test_baseline_is_chosen_on_the_page_and_survives_a_reload(page, directory):
    page.goto(write_report(directory).as_uri())
    cells = page.locator(".designs td.advisor")
    expect(cells).to_contain_text([f"{x} against {KEY} = 500" for x in (1000, 2000)])
    for action in (lambda: page.select_option(".designs select", f"{KEY} = 2000"), page.reload):
        action()
        expect(cells).to_contain_text([f"{x} against {KEY} = 2000" for x in (500, 1000)])
    page.select_option(".designs select", "")
    expect(cells).to_contain_text([f"{x} against {KEY} = 500" for x in (1000, 2000)])
