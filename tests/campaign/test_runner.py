import csv
import json
import resource
import shutil
import signal
import subprocess

import polars as pl
import psutil
import pytest

import gact
from gact.campaign.scheduling.supervisor import CampaignObserver
from gact.errors import InputError, RunError
from tests.campaign.support import (
    CAMPAIGN,
    GACT,
    WAITING_MODEL,
    WORKER_SERVER,
    find_waiting_advisor,
    list_processes,
    list_workers,
    release_waiting_advisor,
    run_gact,
    write_campaign,
)
from tests.runtime.launcher.processes import has_exited, wait_until

# The second experiment's advised run cannot end before the test releases its advisor.
WAITING_CAMPAIGN = """
runtime = "sim"
[[experiments]]
file = "base.toml"
set.advisor.kind = "good"
[[experiments]]
file = "base.toml"
[experiments.set.advisor]
kind = "python"
target = "model.py:Model"
response_timeout_s = 500
latency = { p50_ms = 1 }  # otherwise a trial would take the call in which it waits
"""


class ReleasingObserver(CampaignObserver):
    def handle_progress(self, progress):
        release_waiting_advisor(psutil.Process())


def write_waiting_campaign(directory):
    (directory / "model.py").write_text(WAITING_MODEL)
    return write_campaign(directory, WAITING_CAMPAIGN)


def get_modification_times(directory):
    names = ("controls/*/manifest.json", "experiments/*/advised/manifest.json", "*/*/verdict.json")
    return {path: path.stat().st_mtime_ns for name in names for path in directory.glob(name)}


def test_killed_worker_and_runner_resume_to_the_same_results(tmp_path):
    path, output = write_waiting_campaign(tmp_path), tmp_path / "output"
    command = [*GACT, "campaign", path, "--output", output, "--workers", "1"]
    with psutil.Popen(command, stderr=subprocess.PIPE, text=True) as runner:
        try:
            advisor = wait_until(lambda: find_waiting_advisor(runner), 300)
            (worker,) = set(list_workers(runner)) & set(advisor.parents())  # not the report's
            worker.kill()
            wait_until(lambda: has_exited(advisor))
            retried = wait_until(lambda: find_waiting_advisor(runner), 300)
            with pytest.raises(InputError, match="another gact process"):
                gact.run_campaign(gact.load_campaign(path), output)
            orphans = list_workers(runner)
            assert len(set(orphans) & set(retried.parents())) == 1
        finally:
            runner.kill()
        assert "will be retried: the worker process ended with signal 9" in runner.stderr.read()
    wait_until(lambda: all(map(has_exited, orphans)))
    status = json.loads(run_gact("status", output, "--json").stdout)
    assert (status["finished_count"], status["pending_count"], status["is_running"]) == (
        1,
        1,
        False,
    )
    finished_before = get_modification_times(output)

    plan, observer = gact.load_campaign(path), ReleasingObserver()
    assert gact.run_campaign(plan, output, observer=observer).finished_count == 2
    assert finished_before.items() < get_modification_times(output).items()
    gact.run_campaign(plan, tmp_path / "reference", worker_count=3, observer=observer)
    digests = gact.load_results(output)["trace_digest"]
    assert digests.n_unique() == 2
    assert digests.equals(gact.load_results(tmp_path / "reference")["trace_digest"])
    with pytest.raises(InputError, match="cannot resume"):
        gact.run_campaign(gact.load_campaign(path, {"seed": 2}), output)


def test_killed_fork_server_costs_no_result_and_leaves_no_process(tmp_path):
    killed_workers, retries = [], []

    class ServerKillingObserver(CampaignObserver):
        def handle_progress(self, progress):
            if not killed_workers and (advisor := find_waiting_advisor(psutil.Process())):
                killed_workers.extend(list_workers(psutil.Process()))
                (server := killed_workers[0].parent()).kill()
                wait_until(lambda: has_exited(server))
                advisor.send_signal(signal.SIGUSR1)

        def handle_failure(self, job, failure, will_retry):
            retries.append(will_retry)

    plan, output = gact.load_campaign(write_waiting_campaign(tmp_path)), tmp_path / "output"
    summary = gact.run_campaign(plan, output, worker_count=1, observer=ServerKillingObserver())
    assert (summary.finished_count, retries) == (2, [])
    wait_until(lambda: has_exited(killed_workers[0]))
    assert list_processes(psutil.Process(), WORKER_SERVER) == []
    assert list(output.glob("logs/*")) == []


def test_invalid_entry_is_an_error_row_and_the_others_finish(tmp_path):
    text = "replay_fraction = 1" + CAMPAIGN.replace("silent", "silnt") + 'name = "=1+1"'
    output = tmp_path / "output"
    run_gact("campaign", write_campaign(tmp_path, text), "--output", output, exit_status=2)
    finished, invalid = pl.read_parquet(output / "results.parquet").to_dicts()
    assert (finished["status"], finished["promise_replay"]) == ("finished", "pass")
    assert (invalid["status"], invalid["name"]) == ("invalid", "=1+1")
    assert 'did you mean "silent"' in invalid["error"]
    assert (output / "experiments" / finished["id"] / "charts.json").exists()
    with (output / "results.csv").open() as file:
        assert [row["name"] for row in csv.DictReader(file)] == ["'=1+1"] * 2


def test_full_disk_stops_the_campaign_and_keeps_finished_experiments(tmp_path, monkeypatch):
    plan, output = gact.load_campaign(write_campaign(tmp_path)), tmp_path / "output"
    full_disk = shutil.disk_usage(tmp_path)._replace(free=0)

    class DiskFillingObserver(CampaignObserver):
        def handle_verdict(self, experiment_directory):
            monkeypatch.setattr(shutil, "disk_usage", lambda _: full_disk)

    with pytest.raises(RunError, match="the disk is full"):
        gact.run_campaign(plan, output, worker_count=1, observer=DiskFillingObserver())
    assert sorted(pl.read_csv(output / "results.csv")["status"]) == ["finished", "pending"]


def test_failed_write_publishes_no_partial_run(tmp_path):
    def limit_file_size():
        resource.setrlimit(resource.RLIMIT_FSIZE, (30_000, 30_000))

    path = write_campaign(tmp_path, "retry_count = 0\nset.duration_s = 200" + CAMPAIGN)
    output = tmp_path / "output"
    run_gact("campaign", path, "--output", output, exit_status=3, preexec_fn=limit_file_size)
    assert all("File too large" in error for error in gact.load_results(output)["error"])
    assert not list(output.glob("controls/*")) + list(output.glob("experiments/*"))


def test_timeout_ends_a_job_after_its_retries(tmp_path):
    text = 'runtime = "sim"\ntimeout_s = 0.2\n[[experiments]]\nset.duration_s = 10000'
    summary = gact.run_campaign(
        gact.load_campaign(write_campaign(tmp_path, text)), tmp_path / "out"
    )
    assert summary.exit_status == 3
    assert "not finished after timeout_s = 0.2" in summary.errors["0000-experiment"]


def test_dry_run_lists_the_experiments_and_writes_nothing(tmp_path):
    result = run_gact("campaign", write_campaign(tmp_path), "-o", tmp_path / "output", "--dry-run")
    assert "0001-base-silent" in result.stdout
    assert "2 experiments, 1 controls" in result.stdout
    assert not (tmp_path / "output").exists()
