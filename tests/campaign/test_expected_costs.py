"""Estimates include the replicate runs that are certain, and the advisors' copies."""

import re

import pytest
from msgspec.structs import replace

import gact
from gact.campaign.estimates.copies import measure_copied_bytes
from gact.campaign.estimates.forecast import Forecast
from gact.campaign.estimates.replicates import add_expected_replicates
from gact.campaign.jobs import build_jobs
from gact.verdict.pairs import PairRequest
from tests.campaign.support import run_gact, write_campaign, write_model
from tests.campaign.test_scheduler import create_scheduler

CAMPAIGN = """
runtime = "sim"
replay_fraction = 0
[[experiments]]
[experiments.set]
duration_s = 12
load.rate_per_s = 50
guard.level = "{level}"
faults = [{{ kind = "crash", nodes = "1", window_s = [3, 6] }}]
advisor = {{ kind = "python", target = "model.py:Model", files = ["weights"] }}
verdict.max_replicate_count = 3
{forks}
"""


def load_plan(directory, level, forks="simulator.forks = []"):
    write_model(directory)
    (directory / "weights").write_bytes(bytes(1_000_000))
    return gact.load_campaign(write_campaign(directory, CAMPAIGN.format(level=level, forks=forks)))


@pytest.mark.parametrize("forks", ["simulator.forks = []", ""])
def test_expected_runs_and_copies_are_those_of_the_campaign(tmp_path, forks):
    plan, output = load_plan(tmp_path, "envelope-only", forks), tmp_path / "output"
    expected = {job.directory for job in add_expected_replicates(build_jobs(plan))}
    assert measure_copied_bytes(plan, output) == pytest.approx(1_000_000, rel=0.01)
    gact.run_campaign(plan, output, 2)
    actual = {str(path.relative_to(output)) for path in output.glob("replicates/*")}
    assert len(actual) == 6
    assert {name for name in expected if name.startswith("replicates")} == actual
    assert measure_copied_bytes(plan, output) == 0


def test_time_left_falls_with_each_requested_pair(tmp_path):
    *_, verdict_job = build_jobs(load_plan(tmp_path, "off"))
    times_s = []
    for request in (None, PairRequest(2, 3, 12), PairRequest(3, 3, 12)):
        scheduler = create_scheduler([replace(verdict_job, pair_request=request)], worker_count=1)
        scheduler.graph.finished_ids.add("screening")
        times_s.append(Forecast(scheduler).estimate_remaining_s())
    assert times_s[0] - times_s[2] == pytest.approx(3 * (times_s[1] - times_s[2]))
    assert times_s[1] > times_s[2]


def test_full_guard_makes_no_pair_certain(tmp_path):
    jobs = build_jobs(load_plan(tmp_path, "full", forks=""))
    assert add_expected_replicates(jobs) == jobs
    added = [job for job in add_expected_replicates(jobs, True) if job.kind == "trials"]
    assert sum(job.estimate.retained_bytes for job in added) > 100_000


def test_dry_run_counts_the_replicates_and_the_copy(tmp_path):
    load_plan(tmp_path, "off")
    (tmp_path / "weights").write_bytes(bytes(20_000_000))
    output = run_gact("campaign", tmp_path / "campaign.toml", "--dry-run").stdout
    assert "about 6 replicate runs" in output
    assert re.search(r"Estimated disk: 2\d\.\d MB", output)
