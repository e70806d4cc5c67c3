"""A backup or copy that lacks part of its data never counts as intact."""

import errno
import os
import re
import shutil
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest

from gact.errors import InputError
from gact.standing.recovery.commands import recover_cluster, restore_cluster
from gact.storage.disk import BLOCK_BYTES, DiskDirectory
from gact.storage.inspection import has_log_end, read_disk, read_disk_status
from gact.storage.signing import SignedRounds
from gact.storage.signing_file import SigningFile
from gact.storage.store import NodeStore
from gact.transport.membership import ClusterDirectory
from tests.storage.builders import append_rounds, build_checkpoint, build_proposal, build_safety
from tests.storage.crashes import CrashError, CrashingDirectory
from tests.support.standing import assign_free_ports, run_command

FIXTURES = Path(__file__).parents[1] / "compatibility/fixtures"


def invert_byte(path):
    content = bytearray(path.read_bytes())
    content[100] ^= 0xFF
    path.write_bytes(content)


def halve_content(path):
    os.truncate(path, len(path.read_bytes().rstrip(b"\0")) // 2)


SEGMENT_FAULTS = {
    "missing": Path.unlink,
    "all missing": lambda path: [item.unlink() for item in path.parent.glob("log-*")],
    "empty": lambda path: os.truncate(path, 0),
    "halved": halve_content,
    "damaged": invert_byte,
}


@pytest.fixture
def directory(tmp_path):
    shutil.unpack_archive(FIXTURES / "cluster-99cec7e.tar.xz", tmp_path)
    with ExitStack() as stack:
        assign_free_ports(tmp_path / "cluster", stack)
        yield tmp_path / "cluster"


@pytest.mark.parametrize("fault", SEGMENT_FAULTS)
def test_incomplete_backup_needs_an_acceptance(tmp_path, directory, fault):
    backup = shutil.copytree(directory / "nodes/0", tmp_path / "backup/0")
    SEGMENT_FAULTS[fault](max(backup.glob("log-*")))
    with pytest.raises(InputError, match="backups are incomplete") as error:
        restore_cluster(directory, [backup], True)
    assert str(backup) in str(error.value) and not (directory / "epochs").exists()
    assert error.match("(without the end of the log|damaged): 0;")
    with pytest.raises(InputError, match="backups are incomplete"):  # the other may be older
        restore_cluster(directory, [backup, directory / "nodes"], True)
    assert "intact: 1." in restore_cluster(directory, [directory / "nodes/1"], True).summary[0]
    (backup / "accept-incomplete").touch()
    assert "intact" not in restore_cluster(directory, [backup], True).summary[0]


def deny_listing(path, monkeypatch):
    def wrap_function(function):
        def list_directory(item):
            if item == path or item == str(path):
                raise OSError(errno.EIO, os.strerror(errno.EIO), str(path))
            return function(item)

        return list_directory

    for name in ("scandir", "listdir"):
        monkeypatch.setattr(os, name, wrap_function(getattr(os, name)))


@pytest.mark.parametrize("name", ["3", "host/3"])
@pytest.mark.parametrize(
    "fault", ["empty", "lost+found", "dangling", "unreadable", "unreadable parent"]
)
def test_restore_skips_no_backup_that_it_cannot_read(tmp_path, directory, monkeypatch, name, fault):
    shutil.copytree(directory / "nodes/0", tmp_path / "backup/0")
    path = tmp_path / "backup/copies" / name
    path.parent.mkdir(parents=True)
    if fault == "dangling":
        path.symlink_to(tmp_path / "unmounted")
    elif fault == "empty":
        path.mkdir()
    elif fault == "lost+found":
        (path / fault).mkdir(parents=True)
    else:
        shutil.copytree(directory / "nodes/3", path)
        deny_listing(path := path if fault == "unreadable" else path.parent, monkeypatch)
    with pytest.raises(InputError, match=f"{path}: empty or unreadable"):
        restore_cluster(directory, [tmp_path / "backup"], True)
    assert not (directory / "epochs").exists()
    assert "intact: 0;" in restore_cluster(directory, [tmp_path / "backup/0"], True).summary[0]


def test_restore_finds_data_beside_a_membership_file_and_below_numbers(tmp_path, directory):
    shutil.copytree(directory / "nodes/0", tmp_path / "backup/1/2/0")
    shutil.copytree(directory / "nodes/3", tmp_path / "backup/host/3")
    shutil.copy(directory / "cluster.json", tmp_path / "backup/host")
    assert "intact: 0,3;" in restore_cluster(directory, [tmp_path / "backup"], True).summary[0]


def start_without_signing_record(directory, node):
    cluster = ClusterDirectory(directory)
    path, identity = cluster.get_data_directory(node), cluster.get_disk_identity(node)
    with (
        closing(SigningFile(cluster.get_signing_path(node), identity)) as register,
        closing(NodeStore(DiskDirectory(path), identity, register=register)) as store,
    ):
        assert store.recover().status != "intact"
    return path


@pytest.mark.parametrize("start_count", [1, 2])
def test_complete_backup_in_which_a_node_has_started_needs_no_acceptance(directory, start_count):
    copy_path = shutil.copytree(directory, directory.with_name("copy"))
    expected = restore_cluster(copy_path, [directory / "nodes/0"], True).summary
    for _ in range(start_count):
        path = start_without_signing_record(directory, 0)
    assert read_disk_status(path) == "old"
    assert restore_cluster(directory, [path], True).summary == expected


@pytest.mark.parametrize("start_counts", [(0, 1), (0, 2), (1, 0), (1, 1)], ids=str)
@pytest.mark.parametrize("fault", SEGMENT_FAULTS)
def test_start_does_not_hide_that_a_backup_is_incomplete(directory, fault, start_counts):
    path, (earlier_count, later_count) = directory / "nodes/0", start_counts
    for _ in range(earlier_count):
        start_without_signing_record(directory, 0)
    SEGMENT_FAULTS[fault](max(path.glob("log-*")))
    for _ in range(later_count):
        start_without_signing_record(directory, 0)
    with pytest.raises(InputError, match="backups are incomplete"):
        restore_cluster(directory, [path], True)


def test_command_refuses_a_backup_without_its_last_segment(tmp_path, directory):
    backup = shutil.copytree(directory / "nodes/0", tmp_path / "backup/0")
    max(backup.glob("log-*")).unlink()
    arguments = "cluster", "recover", f"--restore={backup.parent}", "--accept-data-loss"
    error = run_command(directory, *arguments, expected_status=2)
    assert f"{backup}: without the end of the log" in error


def test_older_backup_does_not_excuse_a_truncated_one(tmp_path, directory):
    identity = ClusterDirectory(directory).get_disk_identity(1)
    with closing(NodeStore(DiskDirectory(tmp_path / "backup/1"), identity)) as store:
        store.initialize()
    backup = shutil.copytree(directory / "nodes/0", tmp_path / "backup/0")
    halve_content(max(backup.glob("log-*")))
    with pytest.raises(InputError, match="backups are incomplete"):
        restore_cluster(directory, [tmp_path / "backup"], True)


def test_backup_of_a_later_epoch_is_refused_without_its_checkpoint(directory):
    path = recover_cluster(ClusterDirectory(directory), [], False).cluster.get_data_directory(0)
    (path / "checkpoint").unlink()
    with pytest.raises(InputError, match="damaged: 0"):
        restore_cluster(directory, [path], True)


def test_accepted_backup_without_its_checkpoint_keeps_the_initial_state_of_its_epoch(directory):
    result = recover_cluster(ClusterDirectory(directory), [], False)
    path = result.cluster.get_data_directory(0)
    invert_byte(path / "checkpoint")
    (path / "accept-incomplete").touch()
    summary = restore_cluster(directory, [path], True).summary
    [commands] = re.findall(r" [1-9][\d,]* commands", " ".join(result.summary))
    assert commands in " ".join(summary)


def test_checkpoint_does_not_hide_a_truncated_log_from_a_recovery(directory):
    cluster = recover_cluster(ClusterDirectory(directory), [], False).cluster
    for node in range(4):
        path, identity = cluster.get_data_directory(node), cluster.get_disk_identity(node)
        with (
            closing(SigningFile(cluster.get_signing_path(node), identity)) as register,
            closing(NodeStore(DiskDirectory(path), identity, register=register)) as store,
        ):
            state = store.recover()
            safety = append_rounds(store, range(10_000, 10_009))[-1]
            store.save_checkpoint(state.checkpoint, safety)
        halve_content(max(path.glob("log-*")))
    with pytest.raises(InputError, match="without the end of the log: 0-3"):
        recover_cluster(cluster, [], False)


def test_every_truncation_that_drops_a_record_is_detected(tmp_path):
    with closing(NodeStore(DiskDirectory(tmp_path))) as store:
        store.initialize()
        records = append_rounds(store, [1, 2, 3])
    (segment,) = tmp_path.glob("log-*")
    assert has_log_end(tmp_path)
    for size_bytes in reversed(range(segment.stat().st_size)):
        os.truncate(segment, size_bytes)
        if has_log_end(tmp_path):
            assert list(read_disk(tmp_path, b"", SignedRounds()).records) == records


def test_complete_log_has_its_end_at_a_block_boundary_and_after_a_restart(tmp_path):
    def write_log(value_bytes):
        path = tmp_path / str(value_bytes)
        with closing(NodeStore(DiskDirectory(path))) as store:
            store.initialize()
            store.append(build_proposal(1, b"v" * value_bytes))
            store.sync()
            assert has_log_end(path)
            store.recover()
        assert has_log_end(path)
        return len(max(path.glob("log-*")).read_bytes().rstrip(b"\0"))

    boundary_bytes = 1000 + BLOCK_BYTES - write_log(1000)
    assert BLOCK_BYTES in [write_log(boundary_bytes + offset) for offset in range(-6, 3)]


def test_restore_does_not_skip_a_host_whose_data_is_of_an_earlier_epoch(tmp_path, directory):
    recover_cluster(ClusterDirectory(directory), [], False)
    for name in ("started", "refused"):
        shutil.copytree(directory, tmp_path / "copies" / name)
    shutil.rmtree(tmp_path / "copies/refused/epochs/1/nodes")
    (tmp_path / "copies/refused/epochs/1/nodes/0").mkdir(parents=True)  # its volume is still empty
    with pytest.raises(InputError, match="refused/nodes is of an earlier epoch"):
        restore_cluster(directory, [tmp_path / "copies"], True)
    result = restore_cluster(directory, [tmp_path / "copies/refused/nodes"], True)
    assert "intact: 0-3" in result.summary[0]


def test_backup_is_refused_without_the_snapshot_that_its_node_fetched(tmp_path, directory):
    identity = ClusterDirectory(directory).get_disk_identity(1)
    with closing(NodeStore(DiskDirectory(tmp_path / "backup/1"), identity)) as store:
        store.initialize()
        append_rounds(store, [1, 2, 300, 301])
    with pytest.raises(InputError, match="without the checkpoint: 1"):
        restore_cluster(directory, [tmp_path / "backup"], True)


def test_log_of_a_node_that_is_killed_after_starting_a_segment_has_its_end(tmp_path):
    with closing(NodeStore(DiskDirectory(tmp_path), segment_bytes=1)) as store:
        store.initialize()
        append_rounds(store, [1])
        assert has_log_end(tmp_path)


@pytest.mark.parametrize("operation_count", range(1, 26))
def test_log_has_its_end_after_a_kill_at_each_step_between_segments(tmp_path, operation_count):
    with closing(NodeStore(DiskDirectory(tmp_path / "data"))) as store:
        store.initialize()
        records = append_rounds(store, [1])
        store.save_checkpoint(build_checkpoint(1), build_safety(12))  # as during an abstention
    directory = CrashingDirectory(DiskDirectory(tmp_path / "data"), operation_count)
    directory.retains_extents = False
    with closing(NodeStore(directory, segment_bytes=1)) as store:
        with suppress(CrashError):
            store.recover()
            for round_number in (2, 3):
                records += append_rounds(store, [round_number])
        backup = shutil.copytree(tmp_path / "data", tmp_path / "backup")  # without buffered writes
    state = read_disk(backup, b"", SignedRounds())
    assert has_log_end(backup) and state.status == "intact"
    assert list(state.records[1 : len(records) + 1]) == records


def test_old_data_is_damaged_without_an_earlier_segment(directory):
    cluster = ClusterDirectory(directory)
    path, identity = cluster.get_data_directory(0), cluster.get_disk_identity(0)
    with closing(NodeStore(DiskDirectory(path), identity, segment_bytes=1)) as store:
        store.recover()
        store.sync()  # starts a segment without a proposal
    start_without_signing_record(directory, 0)
    assert read_disk_status(path) == "old"
    *earlier_segments, _ = sorted(path.glob("log-*"))
    for segment in earlier_segments:
        segment.unlink()
    with pytest.raises(InputError, match="damaged: 0"):
        restore_cluster(directory, [path], True)


def test_acceptance_does_not_outlive_a_start_into_a_later_backup(directory):
    (directory / "nodes/0/accept-incomplete").touch()
    path = start_without_signing_record(directory, 0)
    halve_content(max(path.glob("log-*")))
    with pytest.raises(InputError, match="backups are incomplete"):
        restore_cluster(directory, [path], True)
