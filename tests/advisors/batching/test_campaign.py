"""Campaigns whose runs share the replicas of a `gact.BatchAdvisor`."""

import os
import re
import signal
import threading
from contextlib import suppress

import psutil
import pytest
import tomli_w
from msgspec.structs import replace

import gact
from gact.evidence.manifest import read_manifest
from gact.experiment.advisor_trials import run_trial
from gact.spec.loading import build_experiment
from tests.advisors.batching.test_single_run import create_keys
from tests.advisors.builders import read_status

SEEDS = [1, 2, 3, 4]
# The lock stands for a server that answers one call at a time.
SERIAL_MODEL = """
import fcntl, os, time, gact

class Model(gact.Advisor):
    def advise(self, observation):
        with open(os.environ["LOCK_PATH"]) as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            time.sleep(0.1)
"""


def run_campaign(directory, worker_count, *arguments, duration_s=20, retry_count=0, **advisor):
    """Return the table of results."""
    keys = create_keys(directory, **{"latency": {"p50_ms": 1}} | advisor)
    settings = {"duration_s": duration_s, "cluster.node_count": 4, "load.rate_per_s": 20}
    campaign = {"runtime": "sim", "retry_count": retry_count, "replay_fraction": 0}
    campaign |= {"set": settings | {"advisor": keys}, "experiments": [{"sweep": {"seed": SEEDS}}]}
    (directory / "campaign.toml").write_text(tomli_w.dumps(campaign))
    plan = gact.load_campaign(directory / "campaign.toml", control=False)
    gact.run_campaign(plan, directory / "output", worker_count, *arguments)
    return gact.load_results(directory / "output")


def list_batches(directory):
    """Return the number of different runs in each batch of the shared replicas."""
    texts = [path.read_text() for path in directory.glob("output/logs/replica-*.log")]
    return [int(count) for text in texts for count in re.findall(r" (\d+)\n", text)]


def list_servers():
    servers = []
    for process in psutil.Process().children():
        with suppress(psutil.Error):
            servers += [process] * ("gact.advisors.hosting.batching.server" in process.cmdline())
    return servers


@pytest.fixture(scope="module")
def expected_digests(tmp_path_factory):
    """Those of runs that share no batch."""
    directory = tmp_path_factory.mktemp("serial")
    results = run_campaign(directory, 1, max_batch_size=4, max_concurrent_run_count=1)
    assert set(list_batches(directory)) == {1}
    assert len(list(directory.glob("output/logs/replica-*.log"))) == 1
    return results["trace_digest"].to_list()


def test_concurrent_runs_share_padded_batches_with_equal_results(tmp_path, expected_digests):
    results = run_campaign(tmp_path, 4, options={"size": 4, "delay_s": 0.02}, max_batch_size=4)
    assert results["trace_digest"].to_list() == expected_digests
    assert len(set(expected_digests)) == 4 and max(list_batches(tmp_path)) > 1
    assert len(list(tmp_path.glob("output/logs/replica-*.log"))) == 1 and not list_servers()


def test_quick_model_is_not_padded_by_default(tmp_path, monkeypatch):
    monkeypatch.setattr("gact.experiment.advisor_trials._MIN_BATCHED_CALL_S", 60)
    table = {"cluster": {"node_count": 4}, "advisor": create_keys(tmp_path)}
    spec = build_experiment(table, "test", tmp_path)
    assert run_trial(spec, False, default_batch_size=16).batch_size == 1
    spec = replace(spec, advisor=replace(spec.advisor, max_batch_size=2))
    assert run_trial(spec, False, default_batch_size=16).batch_size == 2


def test_input_that_crashes_the_model_fails_only_its_own_run(tmp_path, expected_digests):
    options = {"bad_seed": 2, "defect": "os.abort()", "delay_s": 0.02}
    results = run_campaign(tmp_path, 4, options=options, replica_count=2)
    runs = sorted(tmp_path.glob("output/experiments/*/advised"))
    assert [read_status(run)["state"] for run in runs] == ["ok", "crashed", "ok", "ok"]
    digests = zip(results["trace_digest"], expected_digests, strict=True)
    assert [first == second for first, second in digests] == [True, False, True, True]
    assert read_manifest(runs[0]).spec.advisor.max_batch_size == len(SEEDS)


@pytest.mark.parametrize(
    ("victim", "signal_number"),
    [("replica", signal.SIGKILL), ("replica", signal.SIGSTOP), ("server", signal.SIGKILL)],
)
def test_failure_of_a_process_changes_no_result(tmp_path, expected_digests, victim, signal_number):
    has_ended, victims = threading.Event(), []

    def send_signal():
        while len(list_batches(tmp_path)) < 10:
            if has_ended.wait(0.01):
                return
        (server,) = list_servers()
        victims.append(server if victim == "server" else server.children(recursive=True)[-1])
        os.kill(victims[0].pid, signal_number)

    thread = threading.Thread(target=send_signal)
    thread.start()
    try:
        results = run_campaign(tmp_path, 4, options={"delay_s": 0.02}, response_timeout_s=3)
    finally:
        has_ended.set()
        thread.join()
    assert results["trace_digest"].to_list() == expected_digests
    assert victims and not victims[0].is_running()


@pytest.mark.parametrize(("limit", "status"), [(None, "finished"), (4, "failed")])
def test_measured_latency_behind_other_runs_gives_no_verdict(tmp_path, monkeypatch, limit, status):
    (tmp_path / "lock").touch()
    monkeypatch.setenv("LOCK_PATH", str(tmp_path / "lock"))
    keys = {"name": "Model", "source": SERIAL_MODEL, "latency": "measured", "sandbox": False}
    keys |= {"max_concurrent_run_count": limit} if limit else {}
    results = run_campaign(tmp_path, 4, duration_s=8 if limit else 2, **keys)
    assert results["status"].to_list() == [status] * 4
    assert not limit or "advisor.max_concurrent_run_count" in results["error"][0]
