"""A node whose volume fails or hangs must not keep the host's other nodes from starting."""

import errno
import os
from threading import Event

import pytest

from gact.standing import file_sync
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
