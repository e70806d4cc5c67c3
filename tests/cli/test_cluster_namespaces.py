"""Operator commands that see other pids or addresses than the running nodes did."""

import shutil
import subprocess

import pytest

from tests.support.standing import GACT, SHORT_ROUNDS, read_statuses, run_command, stop_on_exit

pytestmark = pytest.mark.live
UNSHARE = ["unshare", "--map-root-user", "--pid", "--fork"]


def test_invisible_nodes_are_not_taken_for_stopped(tmp_path):
    if not shutil.which("unshare") or subprocess.run([*UNSHARE, "true"], check=False).returncode:
        pytest.skip("needs user and pid namespaces")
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
