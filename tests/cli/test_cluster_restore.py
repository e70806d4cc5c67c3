"""The backups and restores of docs/guide/cluster.md on live processes."""

import os
import re
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.support.scripted_hosts import assert_restore_in_place_is_refused
from tests.support.standing import (
    GACT,
    SHORT_ROUNDS,
    Hosts,
    assign_free_ports,
    read_values,
    run_command,
    stop_on_exit,
)

pytestmark = pytest.mark.live
ROOT = Path(__file__).parents[2]


def run_guide_commands(working_directory, keyword):
    page = (ROOT / "docs/guide/cluster.md").read_text("utf-8")
    (script,) = (item for item in re.findall(r"```sh\n(.*?)```", page, re.S) if keyword in item)
    environment = os.environ | {"PATH": f"{Path(GACT).parent}{os.pathsep}{os.environ['PATH']}"}
    command = ["bash", "-eo", "pipefail", "-c", script]
    subprocess.run(command, cwd=working_directory, env=environment, check=True)


def put_value(directory, value):
    run_command(directory, "client", "put", "key", value)


def get_value(directory):
    return read_values(directory, [b"key"])[b"key"]


@pytest.mark.parametrize("has_data_directory", [False, True])
def test_guide_restores_a_backup_of_any_epoch(tmp_path, has_data_directory):
    options = [f"--set=live.data_directory={tmp_path / 'node data'}"] * has_data_directory
    with stop_on_exit(tmp_path / "cluster") as directory:
        run_command(directory, "cluster", "up", "--advisor=none", *options, *SHORT_ROUNDS)
        for value in ("first", "second"):
            put_value(directory, value)
            run_guide_commands(tmp_path, "mkdir backup")
            put_value(directory, "abandoned")
            run_command(directory, "cluster", "down")
            assert_restore_in_place_is_refused(directory)
            run_guide_commands(tmp_path, "--restore")
            assert get_value(directory) == value.encode()
            (tmp_path / "backup").rename(tmp_path / value)
        (tmp_path / "first").rename(tmp_path / "backup")
        run_guide_commands(tmp_path, "--restore")
        assert get_value(directory) == b"first"
        run_command(directory, "cluster", "down")
        sources = [f"--restore={tmp_path / name}" for name in ("backup", "second")]
        for arguments, message in ((sources, "different epochs"), (sources[:1], "Confirm with")):
            error = run_command(directory, "cluster", "recover", *arguments, expected_status=2)
            assert message in error
        run_guide_commands(tmp_path, "mkdir replacement")
        names = {path.name for path in (tmp_path / "replacement").rglob("*")}
        assert "0.key" in names and not names & {"genesis", "0.signed", "status"}


def test_staggered_backups_and_a_late_host_keep_later_puts(tmp_path):
    with ExitStack() as stack:
        hosts = Hosts(tmp_path, stack, *SHORT_ROUNDS)
        directory = hosts.directories[0]
        hosts.start_first_time()
        for node in (0, 3):
            put_value(directory, f"before backup {node}")
            hosts.run_command(node, "down")
            shutil.copytree(hosts.directories[node], tmp_path / f"backups/host-{node}")
            hosts.run_command(node, "up")
        for node in range(4):
            hosts.run_command(node, "down", "--fence")
        assert "--unfence" in hosts.run_command(3, "up", expected_status=2).stderr
        source = f"--restore={tmp_path / 'backups'}"
        run_command(directory, "cluster", "recover", source, "--accept-data-loss")
        for copy in hosts.directories[1:]:
            shutil.copytree(directory / "epochs", copy / "epochs")
        assert "has replaced" in hosts.run_command(3, "up", "--unfence", expected_status=2).stderr
        for copy in hosts.directories[1:]:
            shutil.copy(directory / "cluster.json", copy)
        for node in range(3):
            hosts.run_command(node, "up", "--first-start", "--no-wait")
        assert get_value(directory) == b"before backup 3"
        put_value(directory, "restored")
        hosts.run_command(3, "up", "--first-start")
        hosts.run_command(0, "down")
        assert get_value(directory) == b"restored"


@pytest.mark.parametrize("release", ["99cec7e", "66a7e1c"])
def test_backup_of_an_earlier_release_is_restored_only_into_a_new_epoch(tmp_path, release):
    shutil.unpack_archive(ROOT / f"tests/compatibility/fixtures/cluster-{release}.tar.xz", tmp_path)
    with ExitStack() as stack, stop_on_exit(tmp_path / "cluster") as directory:
        assign_free_ports(directory, stack)
        shutil.copytree(directory / "nodes", tmp_path / "backup")
        run_command(directory, "cluster", "up")
        values = read_values(directory, [b"overwritten-0", b"key"])
        put_value(directory, "abandoned")
        run_command(directory, "cluster", "down")
        shutil.rmtree(directory / "nodes")
        shutil.copytree(tmp_path / "backup", directory / "nodes")
        assert_restore_in_place_is_refused(directory)
        run_command(directory, "cluster", "recover", "--accept-data-loss")
        for path in directory.glob("epochs/1/*.json"):  # which 0.2.0 did not write
            path.unlink()
        run_guide_commands(tmp_path, "--restore")
        assert values[b"overwritten-0"] and read_values(directory, values) == values
