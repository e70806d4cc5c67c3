"""A copy of a fence never makes `recover` take an outdated disk for a current one."""

import json
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.campaign.support import read_files
from tests.runtime.launcher.processes import list_processes
from tests.support.standing import (
    SHORT_ROUNDS,
    Hosts,
    assign_free_ports,
    read_values,
    run_command,
    stop_on_exit,
)

pytestmark = pytest.mark.live
FIXTURES = Path(__file__).parents[1] / "compatibility/fixtures"


def test_fenced_hosts_cannot_commit_after_their_copies(tmp_path):
    with ExitStack() as stack:
        hosts = Hosts(tmp_path, stack, *SHORT_ROUNDS)
        directory = hosts.directories[0]
        hosts.start_first_time()
        for node in (0, 1):
            hosts.run_command(node, "down", "--fence")
        error = hosts.run_command(0, "up", "--unfence", "--no-wait", expected_status=2).stderr
        assert "2 answered" in error  # one fewer than the quorum
        for node in (2, 3):
            hosts.run_command(node, "down", "--fence")
        for node in (1, 2, 3):
            shutil.copytree(hosts.directories[node], tmp_path / f"copies/{node}")
        files = read_files(hosts.directories[1] / "keys")
        error = hosts.run_command(1, "up", "--unfence", "--no-wait", expected_status=2).stderr
        assert "0 answered" in error and read_files(hosts.directories[1] / "keys") == files
        assert not list_processes(hosts.directories[1])
        source = f"--from={tmp_path / 'copies'}"
        nested = shutil.copytree(hosts.directories[1], tmp_path / "copies/1/host-1")  # by `cp -a`
        error = run_command(directory, "cluster", "recover", source, expected_status=2)
        assert "holds another copy" in error
        shutil.rmtree(nested)
        assert "intact: 0-3" in run_command(directory, "cluster", "recover", source)


def test_copies_of_hosts_that_were_fenced_in_turn_are_no_quorum(tmp_path):
    with ExitStack() as stack:
        hosts = Hosts(tmp_path, stack, *SHORT_ROUNDS)
        hosts.start_first_time()
        for node in (1, 2, 3):
            hosts.run_command(node, "down", "--fence")
            shutil.copytree(hosts.directories[node], tmp_path / f"copies/{node}")
            hosts.run_command(node, "up", "--unfence")
            log = (hosts.directories[node] / f"logs/node-{node}.log").read_text()
            assert "no signing record" in log
        for node in range(4):
            hosts.run_command(node, "down")
        source = f"--from={tmp_path / 'copies'}"
        error = run_command(hosts.template, "cluster", "recover", source, expected_status=2)
        assert "behind the node's own votes" in error


def test_only_host_can_remove_its_fences_and_their_copies_do_not_count(tmp_path):
    with stop_on_exit(tmp_path / "cluster") as directory:
        run_command(directory, "cluster", "up", "--advisor=none", *SHORT_ROUNDS)
        run_command(directory, "cluster", "down", "--fence")
        source = f"--from={shutil.copytree(directory, tmp_path / 'copy')}"
        run_command(directory, "cluster", "up", "--unfence")
        run_command(directory, "client", "put", "key", "after the copy")
        assert read_values(directory, [b"key"]) == {b"key": b"after the copy"}
    ignore_state = shutil.ignore_patterns("nodes", "status", "*.signed", "*fenced")
    replacement = shutil.copytree(directory, tmp_path / "replacement", ignore=ignore_state)
    error = run_command(replacement, "cluster", "recover", source, expected_status=2)
    assert "may be lost" in error


@pytest.mark.parametrize("release", ["99cec7e", "66a7e1c"])
def test_fence_stores_a_format_version_that_earlier_releases_refuse(tmp_path, release):
    shutil.unpack_archive(FIXTURES / f"cluster-{release}.tar.xz", tmp_path)
    with ExitStack() as stack, stop_on_exit(tmp_path / "cluster") as directory:
        assign_free_ports(directory, stack)
        run_command(directory, "cluster", "down", "--fence")
        assert json.loads((directory / "standing.json").read_text())["format_version"] > 2
        run_command(directory, "cluster", "up", "--unfence")
        assert read_values(directory, [b"overwritten-0"])[b"overwritten-0"]
