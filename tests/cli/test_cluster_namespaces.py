"""Operator commands that see other pids or addresses than the running nodes did."""

import shutil
import subprocess

import pytest

from tests.runtime.launcher.processes import wait_until
from tests.support.standing import (
    GACT,
    SHORT_ROUNDS,
    kill_nodes,
    read_statuses,
    run_command,
    run_process,
    stop_on_exit,
)

pytestmark = pytest.mark.live
UNSHARE = ["unshare", "--map-root-user", "--pid", "--fork"]


def require_namespaces():
    if not shutil.which("unshare") or subprocess.run([*UNSHARE, "true"], check=False).returncode:
        pytest.skip("needs user and pid namespaces")


def test_node_in_a_child_pid_namespace_is_seen_to_catch_up(tmp_path):
    require_namespaces()
    with stop_on_exit(tmp_path / "cluster") as directory:
        run_command(directory, "cluster", "up", "--advisor=none", *SHORT_ROUNDS)
        kill_nodes(directory, [3])
        process = subprocess.Popen([*UNSHARE, GACT, "node", "--directory", directory, "--id=3"])
        wait_until(lambda: read_statuses(directory)[3]["is_caught_up"])
        assert "did not catch up" not in run_process(directory, "cluster", "up").stderr
    process.wait()


def test_invisible_nodes_are_not_taken_for_stopped(tmp_path):
    require_namespaces()
    with stop_on_exit(tmp_path / "cluster") as directory:
        run_command(directory, "cluster", "up", "--advisor=none", *SHORT_ROUNDS)
        for arguments in (["status"], ["down"], ["down", "--fence"]):
            command = [*UNSHARE, GACT, "cluster", *arguments, "--directory", directory]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            assert result.returncode == 3 and "another pid namespace" in result.stderr
        assert not list(directory.glob("keys/*.fenced"))


def test_down_stops_the_nodes_of_a_host_that_has_lost_its_address(tmp_path):
    with stop_on_exit(tmp_path / "cluster") as directory:
        run_command(directory, "cluster", "up", "--advisor=none", *SHORT_ROUNDS)
        path = directory / "cluster.json"
        text = path.read_text()
        path.write_text(text.replace("127.0.0.1", "192.0.2.1"))  # `down` connects to no address
        try:
            run_command(directory, "cluster", "down", "--fence")
        finally:
            path.write_text(text)
        assert not any(status["pid"] for status in read_statuses(directory))
        assert len(list(directory.glob("keys/*.fenced"))) == 4
