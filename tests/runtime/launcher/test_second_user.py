"""Commands of a user other than the cluster's owner. Root reads any file, so errors are mocked."""

import errno
import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from gact.errors import RunError
from gact.runtime.launcher.inspection import inspect_nodes
from gact.spec.loading import build_experiment
from gact.standing.creation import create_standing_cluster
from gact.standing.health import describe_halt, list_node_warnings


@pytest.fixture
def cluster(tmp_path):
    return create_standing_cluster(tmp_path, build_experiment({"load": {"session_count": 2}}))


def inject_error(monkeypatch, owner, name, pattern, error_number=errno.EACCES):
    function = getattr(owner, name)

    def call_function(path, *arguments, **options):
        if Path(str(path)).match(pattern):
            raise OSError(error_number, os.strerror(error_number), str(path))
        return function(path, *arguments, **options)

    monkeypatch.setattr(owner, name, call_function)


@pytest.mark.parametrize(("error_number", "is_halted"), [(errno.EACCES, False), (errno.EIO, True)])
def test_missing_permission_is_no_lost_disk(cluster, monkeypatch, error_number, is_halted):
    inject_error(monkeypatch, Path, "open", "nodes/*/*", error_number)
    reports = [replace(report, pid=1) for report in inspect_nodes(cluster, range(4))]
    assert bool(describe_halt(cluster, reports)) == is_halted


def test_status_of_a_stopped_cluster_needs_no_keys(cluster, monkeypatch):
    inject_error(monkeypatch, os, "stat", "keys/*")
    assert list_node_warnings(cluster, inspect_nodes(cluster, range(4))) == []


def test_session_with_an_unwritable_lock_file_is_skipped(cluster, monkeypatch):
    inject_error(monkeypatch, Path, "open", "session-0.lock")
    session, lock_file = cluster.acquire_session()
    with lock_file, pytest.raises(RunError, match=r"unwritable lock file.*session-0\.lock"):
        cluster.acquire_session()
    assert session == 1


def test_root_creates_a_lock_file_for_the_owner(cluster):
    try:
        os.chown(cluster.path / "locks", 54321, 54321)
    except OSError:
        pytest.skip("needs root")
    cluster.acquire_session()[1].close()
    assert (cluster.path / "locks/session-0.lock").stat().st_uid == 54321
