"""What an unattended command does about its disk, its data, Ctrl-C and killed workers."""

import json
import os
import shutil
import signal
import subprocess
from random import Random

import psutil
import pytest
import tomli_w

import gact
from gact.campaign.jobs import build_jobs
from gact.campaign.plan import read_plan
from tests.campaign.support import (
    GACT,
    WORKER_SERVER,
    list_processes,
    list_workers,
    run_gact,
    write_campaign,
)
from tests.explain.test_runner import STALL
from tests.runtime.launcher.processes import has_exited, wait_until


def write_entry(directory, entry):
    text = tomli_w.dumps({"runtime": "sim", "experiments": [{"file": "base.toml"} | entry]})
    return write_campaign(directory, text)


def send_signal(process, signal_number):
    """Return whether the process still existed."""
    try:
        process.send_signal(signal_number)
    except psutil.NoSuchProcess:
        return False
    return True


def run_with_killed_worker(*arguments):
    command = [*GACT, *map(str, arguments), "--workers", "2"]
    with psutil.Popen(command, stdout=subprocess.PIPE, text=True) as parent:
        wait_until(lambda: any(send_signal(item, signal.SIGKILL) for item in list_workers(parent)))
        descendants = parent.children(recursive=True)
        output = parent.stdout.read()
    assert parent.returncode == 0
    wait_until(lambda: all(map(has_exited, descendants)))
    return output


def test_experiment_that_is_too_large_for_the_disk_costs_only_itself(tmp_path, monkeypatch):
    usage = shutil.disk_usage(tmp_path)._replace(free=50_000_000)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    plan = gact.load_campaign(write_entry(tmp_path, {"sweep": {"duration_s": [4, 5e4, 5, 6]}}))
    assert gact.run_campaign(plan, tmp_path / "output", 2).exit_status == 3
    results = gact.load_results(tmp_path / "output")
    assert results["status"].to_list() == ["finished", "failed", "finished", "finished"]
    assert "has 50,000,000 free" in results["error"][1]


def test_embedded_data_is_in_the_plan_once_and_in_the_estimates(tmp_path):
    random, output = Random(1), tmp_path / "output"
    rows = (f"{time_s},{random.uniform(1, 100):.3f}\n" for time_s in range(100_000))
    (tmp_path / "rates.csv").write_text("time,rate\n" + "".join(rows))
    entry = {"set": {"load.rate_file": "rates.csv", "duration_s": 4}, "sweep": {"name": [*"abc"]}}
    plan = gact.load_campaign(write_entry(tmp_path, entry))
    gact.run_campaign(plan, output, 2)
    assert (output / "campaign.json").read_text().count("data:application") == 1
    stored = read_plan(output)
    assert stored == plan
    assert len({id(item.spec.load.rate_file) for item in stored.experiments}) == 1
    directories = (output / "controls", output / "experiments")
    paths = [path for directory in directories for path in directory.rglob("*") if path.is_file()]
    estimated_bytes = sum(job.estimate.retained_bytes for job in build_jobs(plan))
    assert estimated_bytes == pytest.approx(sum(path.stat().st_size for path in paths), rel=0.3)


def test_interruption_does_not_wait_for_the_first_compilation(tmp_path):
    def suspend_compilers():
        compilers = list_processes(runner, "gact.native.compiler")
        return [compiler for compiler in compilers if send_signal(compiler, signal.SIGSTOP)]

    command = [*GACT, "campaign", write_campaign(tmp_path), "--output", tmp_path / "output"]
    with psutil.Popen(command, env=os.environ | {"XDG_CACHE_HOME": str(tmp_path)}) as runner:
        wait_until(suspend_compilers)  # so the compilation never ends
        descendants = list_processes(runner, WORKER_SERVER)[0].children()
        runner.send_signal(signal.SIGINT)
        assert runner.wait(60) == 128 + signal.SIGINT
    wait_until(lambda: all(map(has_exited, descendants)))


def test_killed_worker_of_explore_costs_a_retry(tmp_path):
    arguments = ["explore", "--count", 8, "-o", tmp_path, "--set", "duration_s=5"]
    assert "8 schedules, 0 with a violation" in run_with_killed_worker(*arguments)


def test_killed_worker_of_export_costs_a_retry(tmp_path):
    path = write_entry(tmp_path, {"set": {"duration_s": 3}, "sweep": {"seed": "1-8"}})
    gact.run_campaign(gact.load_campaign(path, control=False), tmp_path / "output", 2)
    output = run_with_killed_worker("export", tmp_path / "output", "-o", tmp_path / "calls.parquet")
    assert "of 8 runs" in output


def test_killed_worker_of_explain_costs_a_retry(tmp_path):
    path, output = tmp_path / "campaign.toml", tmp_path / "output"
    path.write_text(tomli_w.dumps({"runtime": "sim", "experiments": [{"set": STALL}]}))
    run_gact("campaign", path, "-o", output, "--workers", 2, "--explain", 0)
    (explanation,) = json.loads(run_with_killed_worker("explain", output, "--json")).values()
    assert explanation["status"] == "explained" and "batch_limit" in explanation["summary"]
