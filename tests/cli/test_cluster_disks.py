"""Lost disks, dead disks and corrupt keys on one host."""

import os
import shutil
import subprocess
from contextlib import ExitStack

import pytest

from gact.transport.membership import ClusterDirectory
from tests.support.standing import (
    GACT,
    SHORT_ROUNDS,
    read_statuses,
    run_command,
    run_process,
    stop_on_exit,
    wipe_nodes,
)

pytestmark = pytest.mark.live


@pytest.fixture
def directory(tmp_path):
    with stop_on_exit(tmp_path / "cluster") as path:
        run_command(path, "cluster", "up", "--advisor=none", *SHORT_ROUNDS)
        run_command(path, "client", "put", "key", "value")
        yield path


def test_too_many_lost_disks_fail_up_and_status_names_the_halt(directory):
    wipe_nodes(directory, [1, 2])
    error = run_command(directory, "cluster", "up", expected_status=3)
    for text in (error, run_command(directory, "cluster", "status")):
        assert "halted: nodes 1-2 have lost their disks" in text and "gact cluster recover" in text
    assert "has run" in run_command(directory, "cluster", "up", "--first-start", expected_status=2)
    assert [row["disk"] for row in read_statuses(directory)] == ["intact", *["empty"] * 2, "intact"]


def replace_disk_with_a_file(directory):
    shutil.rmtree(directory / "nodes/2")
    (directory / "nodes/2").touch()
    return "nodes/2", "unreadable disk"


def corrupt_key(directory):
    (directory / "keys/2.key").write_bytes(os.urandom(32))
    return "does not match its public key", "node 2 cannot start"


@pytest.mark.parametrize("break_node", [replace_disk_with_a_file, corrupt_key])
def test_healthy_nodes_run_and_the_broken_one_is_named(directory, break_node):
    run_command(directory, "cluster", "down")
    expected_error, expected_status = break_node(directory)
    error = run_command(directory, "cluster", "up", expected_status=3)
    assert error.count("gact: node 2 ") == 1 and expected_error in error
    assert [bool(row["pid"]) for row in read_statuses(directory)] == [True, True, False, True]
    status = run_process(directory, "cluster", "status")
    assert expected_status in status.stdout + status.stderr and "halted" not in status.stdout
    assert run_command(directory, "client", "get", "key") == "value\n"


def test_created_cluster_needs_a_declared_first_start(tmp_path):
    with stop_on_exit(tmp_path / "cluster") as directory:
        run_command(directory, "cluster", "create", "--advisor=none", *SHORT_ROUNDS)
        assert "--first-start" in run_command(directory, "cluster", "up", expected_status=3)
        run_command(directory, "cluster", "up", "--first-start")
        run_command(directory, "client", "put", "key", "value")


def test_network_keys_change_after_down_and_fixed_keys_do_not(directory):
    run_command(directory, "cluster", "down")
    for setting in ("seed=2", "load.preload_keys=true", "guard.batch_limit_envelope=[10, 65536]"):
        run_command(directory, "cluster", "up", f"--set={setting}", expected_status=2)
    settings = ["network.preset=wan", "network.bandwidth_mbit_per_s=80"]
    settings.append("guard.batch_limit_envelope=[2000, 65536]")
    run_command(directory, "cluster", "up", *(f"--set={setting}" for setting in settings))
    config = ClusterDirectory(directory).config
    assert config.egress_bytes_per_s == 10_000_000 and any(config.leader_delays_us)
    assert run_command(directory, "client", "get", "key") == "value\n"


def test_client_names_a_corrupt_session_key(directory):
    (directory / "keys/4.key").write_bytes(os.urandom(32))
    assert "4.key" in run_command(directory, "client", "get", "key", expected_status=2)


def test_foreground_nodes_start_a_created_cluster(tmp_path):
    with stop_on_exit(tmp_path / "cluster") as directory, ExitStack() as stack:
        run_command(directory, "cluster", "create", "--advisor=none", *SHORT_ROUNDS)
        for node in range(3):
            command = [GACT, "node", f"--directory={directory}", f"--id={node}", "--first-start"]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        run_command(directory, "client", "put", "key", "value")
