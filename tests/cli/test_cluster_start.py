"""What an `up` takes over from the running cluster, registers and requires."""

import json
from contextlib import ExitStack

import pytest

from gact.cli.cluster import start_standing_cluster
from gact.errors import RunError
from gact.runtime.launcher import limits
from tests.support.standing import SHORT_ROUNDS, Hosts, run_command, stop_on_exit

pytestmark = pytest.mark.live


def test_all_hosts_count_fault_windows_from_the_start_of_the_cluster(tmp_path):
    fault = '--set=faults=[{kind="full_disk", nodes="3", window_s=[9000, 9001]}]'
    with ExitStack() as stack:
        hosts = Hosts(tmp_path, stack, fault, *SHORT_ROUNDS)

        def read_time_zeros():
            paths = [directory / "standing.json" for directory in hosts.directories]
            return {json.loads(path.read_text())["time_zero_ns"] for path in paths}

        for node in range(4):
            hosts.run_command(node, "up", "--first-start", "--no-wait")
        (first_ns,) = read_time_zeros()
        hosts.run_command(3, "down")
        hosts.run_command(3, "up", "--no-wait")
        assert read_time_zeros() == {first_ns}
        for node in range(4):
            hosts.run_command(node, "down")
        for node in range(4):
            hosts.run_command(node, "up", "--no-wait")
        (second_ns,) = read_time_zeros()
        assert second_ns > first_ns


def test_moved_cluster_registers_its_ports_again(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    run_command(tmp_path / "created", "cluster", "create", "--advisor=none", *SHORT_ROUNDS)
    with stop_on_exit((tmp_path / "created").rename(tmp_path / "moved")) as directory:
        run_command(directory, "cluster", "up", "--first-start", "--no-wait")
    assert [link.resolve() for link in (tmp_path / "cache/gact/ports").iterdir()] == [directory]


def test_restart_needs_no_space_for_existing_data(tmp_path, monkeypatch):
    monkeypatch.setattr(limits, "measure_free_bytes", lambda path: 89 << 20)
    with stop_on_exit(tmp_path / "cluster") as directory:
        run_command(directory, "cluster", "create", "--advisor=none", *SHORT_ROUNDS)
        with pytest.raises(RunError, match="4 nodes need at least 120 MiB"):
            start_standing_cluster(directory, is_first_start=True)
        run_command(directory, "cluster", "up", "--first-start")
        run_command(directory, "cluster", "down")
        start_standing_cluster(directory)
