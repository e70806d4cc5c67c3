"""A node whose volume fails or hangs must not keep the host's other nodes from starting."""

import errno
import os
import shutil
import signal
from threading import Event

import pytest

from gact.errors import RunError
from gact.runtime.launcher import inspection
from gact.runtime.launcher.process_locks import get_node_name
from gact.standing import cluster, file_sync
from gact.transport.membership import ClusterDirectory
from tests.support.standing import SHORT_ROUNDS, invoke_command, read_statuses, read_values

pytestmark = pytest.mark.live


@pytest.fixture
def directory(tmp_path, stack):
    invoke_command(directory := tmp_path / "cluster", "up", "--advisor=none", *SHORT_ROUNDS)
    invoke_command(directory, "down")
    return directory


def inject_sync_fault(monkeypatch, failed_paths, run_fault):
    sync_path = file_sync.sync_path
    monkeypatch.setattr(
        file_sync,
        "sync_path",
        lambda path: (run_fault if path in failed_paths else sync_path)(path),
    )


def raise_io_error(path):
    raise OSError(errno.EIO, os.strerror(errno.EIO))


def list_running_nodes(directory):
    return [status["node"] for status in read_statuses(directory) if status["pid"]]


@pytest.mark.parametrize("name", ["nodes/3/genesis", "keys/3.signed", "trace/node-3"])
def test_other_nodes_start_beside_an_io_error(directory, monkeypatch, name):
    with monkeypatch.context() as patch:
        inject_sync_fault(patch, {directory / name}, raise_io_error)
        message = invoke_command(directory, "up", expected_status=3)
    assert f"node 3 cannot start: cannot sync {directory / name}" in message
    assert "3 of this host's 4 nodes keep running" in message
    assert list_running_nodes(directory) == [0, 1, 2]
    assert read_values(directory, [b"key"]) == {b"key": None}
    invoke_command(directory, "up")
    assert list_running_nodes(directory) == [0, 1, 2, 3]


def test_other_nodes_start_beside_a_hung_disk(directory, monkeypatch, stack):
    stack.callback((release := Event()).set)
    inject_sync_fault(monkeypatch, {directory / "nodes/0"}, lambda _: release.wait(60))
    options = "--no-wait", "--set=live.start_timeout_s=8"
    message = invoke_command(directory, "up", *options, expected_status=3)
    assert "node 0 cannot start: its files were not synced within" in message
    assert list_running_nodes(directory) == [1, 2, 3]


def test_no_node_starts_beside_an_io_error_of_a_shared_file(directory, monkeypatch):
    inject_sync_fault(monkeypatch, {directory / "cluster.json"}, raise_io_error)
    assert "cannot sync" in invoke_command(directory, "up", expected_status=3)
    assert list_running_nodes(directory) == []


def test_status_names_a_hung_disk(directory, monkeypatch, stack):
    stack.callback((release := Event()).set)
    read_disk_status, blocked_paths = inspection.read_disk_status, []

    def read_or_block(path):
        if path.name == "2":
            blocked_paths.append(path)
            release.wait(60)
        return read_disk_status(path)

    monkeypatch.setattr(inspection, "read_disk_status", read_or_block)
    monkeypatch.setattr(inspection, "_READ_TIMEOUT_S", 3, raising=False)
    for _ in range(2):
        disks = [status["disk"] for status in read_statuses(directory)]
        assert disks == ["intact", "intact", "unresponsive", "intact"]
    assert len(blocked_paths) == 1


def test_process_that_outlasts_sigkill_blocks_neither_a_start_nor_a_fence(directory, monkeypatch):
    invoke_command(directory, "up")
    hung_pid, send_signal = read_statuses(directory)[3]["pid"], os.kill
    send_signal(hung_pid, signal.SIGSTOP)
    with monkeypatch.context() as patch:
        patch.setattr(cluster, "STOP_TIMEOUT_S", 2)
        patch.setattr(os, "kill", lambda pid, number: pid == hung_pid or send_signal(pid, number))
        assert "survived SIGKILL" in invoke_command(directory, "down", expected_status=3)
        shutil.rmtree(directory / "nodes/3")  # the operator exchanges the disk
        message = invoke_command(directory, "up", expected_status=3)
        assert get_node_name(3) in message and "3 of this host's 4 nodes keep running" in message
        assert read_values(directory, [b"key"]) == {b"key": None}
        invoke_command(directory, "down", "--fence", expected_status=3)
    assert len(list(directory.glob("keys/*.fenced"))) == 4


def test_start_waits_for_a_running_node_that_has_not_read_its_disk(directory):
    """Such a node has emptied its status file. A restored backup still says that it is intact."""
    invoke_command(directory, "up", "--set=live.start_timeout_s=15")
    os.kill(read_statuses(directory)[3]["pid"], signal.SIGSTOP)
    (directory / "status/3").write_bytes(b"")
    message = invoke_command(directory, "up", expected_status=3)
    assert "node 3 did not finish reading the data directory" in message


def test_foreground_node_does_not_start_with_unsynced_files(directory, monkeypatch):
    inject_sync_fault(monkeypatch, {directory / "nodes/1/genesis"}, raise_io_error)
    monkeypatch.setattr(cluster, "prepare_start", lambda *_: pytest.fail("the node has started"))
    with pytest.raises(RunError, match="node 1 cannot start: cannot sync"):
        cluster.run_foreground_node(ClusterDirectory(directory), 1)
