"""Operator commands in another pid namespace than the nodes, as in a second container."""

import shutil
import subprocess

import pytest

from tests.support.standing import GACT, SHORT_ROUNDS, run_command, stop_on_exit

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
