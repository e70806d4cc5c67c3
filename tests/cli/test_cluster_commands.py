"""Concurrent, interrupted and misplaced operator commands."""

import json
import os
import signal
import socket
import subprocess
from contextlib import ExitStack

import pytest

from gact.errors import InputError
from gact.runtime.launcher.ports import is_local_address
from gact.spec.experiment import ExperimentSpec
from gact.standing import cluster as standing
from gact.standing import creation
from gact.standing import directory as standing_directory
from gact.standing.recovery.commands import recover_cluster
from gact.transport.membership import ClusterDirectory
from tests.campaign.support import read_files
from tests.runtime.launcher.processes import wait_until
from tests.support.standing import (
    GACT,
    SHORT_ROUNDS,
    Hosts,
    kill_nodes,
    read_statuses,
    run_command,
    stop_on_exit,
)

pytestmark = pytest.mark.live
ADVISOR = """
import os, pathlib, time
import gact

class Blocking(gact.Advisor):
    def setup(self, context):
        root = pathlib.Path(os.environ["CONTROL_DIRECTORY"])
        (root / "pid").write_text(str(os.getpid()))
        while (root / "block").exists():
            time.sleep(0.05)

    def advise(self, observation):
        return None
"""


@pytest.fixture
def directory(tmp_path):
    with stop_on_exit(tmp_path / "cluster") as path:
        run_command(path, "cluster", "up", "--advisor=none", *SHORT_ROUNDS)
        yield path


@pytest.fixture
def advisor_options(tmp_path, monkeypatch):
    (tmp_path / "source").mkdir()
    (tmp_path / "source/advisor.py").write_text(ADVISOR)
    monkeypatch.setenv("CONTROL_DIRECTORY", str(tmp_path))
    monkeypatch.chdir(tmp_path / "source")
    settings = ["target=advisor.py:Blocking", "sandbox=false", 'environment=["CONTROL_DIRECTORY"]']
    return ["--advisor=python", *(f"--set=advisor.{setting}" for setting in settings)]


def test_address_is_not_local_because_bind_accepts_it(monkeypatch):
    monkeypatch.setattr(socket.socket, "bind", lambda *_: None)  # as with ip_nonlocal_bind = 1
    assert not is_local_address("203.0.113.7") and not is_local_address("2001:db8::7")
    assert is_local_address("127.0.0.9") and is_local_address("localhost")


def test_creation_overwrites_no_keys(tmp_path, monkeypatch):
    path, keys = tmp_path / "cluster", {}

    def create_concurrently(spec):
        run_command(path, "cluster", "create")
        keys.update(read_files(path / "keys"))

    monkeypatch.setattr(creation, "try_advisor", create_concurrently)
    with pytest.raises(InputError, match="new or empty"):
        creation.create_standing_cluster(path, ExperimentSpec())
    (path / "cluster.json").unlink()
    assert "restore that file" in run_command(path, "cluster", "up", expected_status=2)
    assert read_files(path / "keys") == keys != {}


def test_recovery_never_reuses_an_epoch(directory):
    run_command(directory, "cluster", "down")
    stale, membership = ClusterDirectory(directory), (directory / "cluster.json").read_bytes()
    run_command(directory, "cluster", "recover")
    files = read_files(directory / "epochs/1")
    assert recover_cluster(stale, [], False).cluster.membership.epoch == 2
    (directory / "cluster.json").write_bytes(membership)
    for command in ("up", "recover"):
        assert "has replaced" in run_command(directory, "cluster", command, expected_status=2)
    assert read_files(directory / "epochs/1") == files


def test_unstarted_epoch_without_signing_records_is_upgraded(directory):
    for command in ("down", "recover"):
        run_command(directory, "cluster", command)
    for path in [*directory.glob("epochs/1/keys/*.signed"), *directory.glob("epochs/1/*.json")]:
        path.unlink()
    path = directory / "standing.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"format_version": 2}))
    run_command(directory, "cluster", "up")


def test_slow_up_excludes_a_recovery(directory, tmp_path, advisor_options):
    run_command(directory, "cluster", "down")
    (tmp_path / "block").touch()
    with subprocess.Popen([GACT, "cluster", "up", f"--directory={directory}", *advisor_options]):
        try:
            wait_until((tmp_path / "pid").exists)
            error = run_command(directory, "cluster", "recover", expected_status=3)
        finally:
            (tmp_path / "block").unlink()
    assert "already running" in error


def test_up_restarts_a_dead_advisor_and_outlasts_a_hung_one(directory, tmp_path, advisor_options):
    run_command(directory, "cluster", "down")
    run_command(directory, "cluster", "up", *advisor_options)
    os.kill(int((tmp_path / "pid").read_text()), signal.SIGKILL)
    wait_until(lambda: "crashed" in (directory / "advisor/status.json").read_text())
    (tmp_path / "pid").rename(tmp_path / "block")
    kill_nodes(directory, range(4))
    run_command(directory, "cluster", "up")
    wait_until((tmp_path / "pid").exists)
    assert '"ok"' in (directory / "advisor/status.json").read_text()


def test_busy_metrics_port_fails_up_after_the_nodes_have_started(directory):
    run_command(directory, "cluster", "down")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        option = f"--set=live.metrics_port={listener.getsockname()[1]}"
        assert "metrics" in run_command(directory, "cluster", "up", option, expected_status=3)
    assert all(row["pid"] for row in read_statuses(directory))


def test_up_fails_if_a_node_of_an_earlier_command_dies(directory, monkeypatch):
    monkeypatch.setattr(standing, "warn_of_lost_disks", lambda *_: kill_nodes(directory, [1]))
    cluster = ClusterDirectory(directory)
    with pytest.raises(standing.RunError, match="not running: node 1"):
        standing.start_cluster(cluster, standing_directory.read_settings(cluster).spec, range(4))


def test_up_restarts_a_node_whose_data_directory_was_removed(directory, tmp_path):
    wait_until(lambda: read_statuses(directory)[1]["is_caught_up"])
    (directory / "nodes/1").rename(tmp_path / "removed")
    run_command(directory, "cluster", "up")
    assert all(row["pid"] and row["disk"] == "intact" for row in read_statuses(directory))


def test_plain_up_after_a_recovery_leaves_the_first_start_possible(tmp_path):
    with ExitStack() as stack:
        hosts = Hosts(tmp_path, stack, *SHORT_ROUNDS)
        run_command(hosts.template, "cluster", "recover", "--accept-data-loss")
        for node in range(4):
            hosts.install_copy(node)
        for node in (0, 1):
            hosts.run_command(node, "up", "--first-start", "--no-wait")
        hosts.run_command(2, "up", "--no-wait")
        wait_until((hosts.directories[2] / "epochs/1/nodes/2/checkpoint").exists)
        hosts.run_command(2, "up", "--first-start")
