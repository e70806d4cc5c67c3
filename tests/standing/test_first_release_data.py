"""Data of the releases without a signing record counts as intact only if nothing contradicts it."""

import os
import shutil
from contextlib import closing
from pathlib import Path

import pytest

from gact.runtime.live.status import StatusWriter, read_status
from gact.standing import upgrades
from gact.standing.start_checks import prepare_start
from gact.storage.disk import DiskDirectory
from gact.storage.inspection import read_data_version
from gact.storage.recovery import recover_directory
from gact.storage.signing import SignedRounds, SigningRecord
from gact.storage.signing_file import SigningFile
from gact.transport.membership import ClusterDirectory
from tests.support.scripted_hosts import (
    ScriptedNodes,
    assert_restore_in_place_is_refused,
)
from tests.support.standing import assign_free_ports, invoke_command

FIXTURES = Path(__file__).parents[1] / "compatibility/fixtures"


@pytest.fixture
def directory(request, tmp_path, stack):
    release = getattr(request, "param", "99cec7e")
    shutil.unpack_archive(FIXTURES / f"cluster-{release}.tar.xz", tmp_path)
    assign_free_ports(tmp_path / "cluster", stack)
    return tmp_path / "cluster"


def open_data(cluster, node, may_be_abandoned):
    """Recover the data directory as a node's start does."""
    files, identity = (
        DiskDirectory(cluster.get_data_directory(node)),
        cluster.get_disk_identity(node),
    )
    return recover_directory(files, identity, SignedRounds(), may_be_abandoned).state


def test_fence_of_the_first_release_exposes_older_data(directory):
    invoke_command(directory, "down", "--fence")
    for node in range(4):
        segment = max((directory / f"nodes/{node}").glob("*[0-9]*"))
        os.truncate(segment, len(segment.read_bytes().rstrip(b"\0")) // 2)
    assert "old: 0-3" in invoke_command(directory, "recover", expected_status=2)


def test_data_restored_just_before_the_first_upgrade_is_not_intact(directory):
    for node in range(4):  # the nodes have committed 5 blocks since this data was copied
        status = read_status(directory, node)
        with closing(StatusWriter(directory, node)) as writer:
            writer.write_status(status._replace(committed_height=status.committed_height + 5))
    error = invoke_command(directory, "recover", expected_status=2)
    assert "without a signing record: 0-3" in error
    assert_restore_in_place_is_refused(directory)


@pytest.mark.parametrize("change", ["replacement host", "later data"])
def test_old_settings_do_not_make_restored_data_intact(directory, change):
    if change == "later data":
        settings, cluster = (directory / "standing.json").read_bytes(), ClusterDirectory(directory)
        prepare_start(cluster, range(4))
        for node in range(4):
            assert open_data(cluster, node, may_be_abandoned=False).status == "intact"
            assert read_data_version(cluster.get_data_directory(node)) > 1
        (directory / "standing.json").write_bytes(settings)
    else:
        shutil.rmtree(directory / "status")
    assert_restore_in_place_is_refused(directory)


def test_first_release_needs_no_records_after_a_recovery_by_an_earlier_one(directory, monkeypatch):
    invoke_command(directory, "recover")
    prepare_start(ClusterDirectory(directory), range(4))
    ScriptedNodes([directory] * 4).stop_nodes()
    for path in directory.glob("keys/*.signed"):  # which 0.2.0, with data version 3, did not create
        path.unlink()
    monkeypatch.setattr(upgrades, "read_data_version", lambda path: min(3, read_data_version(path)))
    prepare_start(ClusterDirectory(directory), range(4))
    assert len(list(directory.glob("keys/*.signed"))) == 4


@pytest.mark.parametrize("directory", ["99cec7e", "66a7e1c"], indirect=True)
def test_record_without_a_vote_does_not_make_restored_data_intact(directory):
    cluster = ClusterDirectory(directory)
    for node in (2, 3):  # as 0.2.0 did when it started a replacement host
        path, identity = cluster.get_signing_path(node), cluster.get_disk_identity(node)
        with closing(SigningFile(path, identity)) as register:
            register.read_record()
            register.write_record(SigningRecord())
    for command in ("recover", "up"):
        error = invoke_command(directory, command, expected_status=2)
        assert "intact: 0-1; without a signing record: 2-3" in error
    for node in (2, 3):  # a node's own check, without that of `up`
        assert open_data(cluster, node, may_be_abandoned=True).status == "old"


def test_copies_of_the_first_release_count_without_signing_records(directory, tmp_path):
    invoke_command(directory, "down", "--fence")
    (tmp_path / "data").mkdir()
    for node in (2, 3):
        (directory / f"nodes/{node}").rename(tmp_path / f"data/{node}")
    keys = shutil.copytree(directory / "keys", tmp_path / "keys")
    sources = ("--from", tmp_path / "data", "--from", keys)
    assert "intact: 0-3" in invoke_command(directory, "recover", *sources)
