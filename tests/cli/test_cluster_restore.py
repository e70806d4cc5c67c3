"""Backups, restores and the copies that `recover` reads."""

import os
import re
import shutil
import subprocess
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from gact.runtime.launcher.standing import start_checks
from gact.runtime.live.status import StatusWriter, read_status
from gact.storage.disk import DiskDirectory
from gact.storage.inspection import read_data_version
from gact.storage.recovery import recover_directory
from gact.storage.signing import SignedRounds, SigningRecord
from gact.storage.signing_file import SigningFile
from gact.transport.membership import ClusterDirectory
from tests.campaign.support import read_files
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


def assert_restore_in_place_is_refused(directory):
    for path in directory.glob("keys/*.signed"):
        path.unlink()
    files = read_files(directory / "nodes")
    assert "recover --restore" in run_command(directory, "cluster", "up", expected_status=2)
    assert read_files(directory / "nodes") == files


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


def test_recovery_counts_no_disk_that_was_copied_with_a_directory(tmp_path):
    with ExitStack() as stack:
        hosts = Hosts(tmp_path, stack, *SHORT_ROUNDS)
        hosts.start_first_time()
        for node in (1, 0, 2, 3):  # the recovery needs the disks of the quorum that ran last
            hosts.run_command(node, "down")
        directory, *others = hosts.directories
        for name in ("nodes", "keys"):
            for other in others:
                shutil.copytree(other / name, directory / name, dirs_exist_ok=True)
        error = run_command(directory, "cluster", "recover", expected_status=2)
        assert "intact: 0; copied from another host: 1-3" in error
        (others[0] / "nodes").rename(others[0] / "nodes.old")
        for node in range(4):
            hosts.run_command(node, "down", "--fence")
        output = run_command(directory, "cluster", "recover", *(f"--from={x}" for x in others))
        assert "intact: 0,2-3" in output and "only if no host has run since its copy" in output


def test_recovery_counts_no_backup_of_a_host_that_was_not_fenced(tmp_path):
    with ExitStack() as stack:
        hosts = Hosts(tmp_path, stack, *SHORT_ROUNDS)
        hosts.start_first_time()
        directory = hosts.directories[0]
        for node in range(4):
            hosts.run_command(node, "down")
        for node in (1, 2, 3):
            shutil.copytree(hosts.directories[node], tmp_path / f"backups/{node}")
            hosts.run_command(node, "up", "--no-wait")
        put_value(directory, "after the backups")
        for node in (1, 2, 3):
            hosts.replace_host(node)
        sources = [f"--from={tmp_path / 'backups'}"]
        error = run_command(directory, "cluster", "recover", *sources, expected_status=2)
        assert "intact: 0; copied before `down --fence`: 1-3" in error and "copy the hosts" in error
        for node in range(4):  # a replacement's fence says nothing about its predecessor's backup
            hosts.run_command(node, "down", "--fence")
        sources += [f"--from={path}" for path in hosts.directories]
        error = run_command(directory, "cluster", "recover", *sources, expected_status=2)
        assert "intact: 0; copied before `down --fence`: 1-3" in error
        assert not (directory / "epochs").exists()


def test_own_signing_records_show_without_a_fence_that_a_copy_is_current(tmp_path):
    with stop_on_exit(tmp_path / "cluster") as directory:
        run_command(directory, "cluster", "up", "--advisor=none", *SHORT_ROUNDS)
        run_command(directory, "cluster", "down")
        source = f"--from={shutil.copytree(directory, tmp_path / 'backup')}"
        shutil.rmtree(directory / "nodes")
        unrecorded = tmp_path / "unrecorded"
        shutil.copytree(directory, unrecorded, ignore=shutil.ignore_patterns("*.signed"))
        error = run_command(unrecorded, "cluster", "recover", source, expected_status=2)
        assert "copied before `down --fence`: 0-3" in error
        assert "intact: 0-3" in run_command(directory, "cluster", "recover", source)


def test_fence_of_the_first_release_exposes_older_data(tmp_path):
    shutil.unpack_archive(ROOT / "tests/compatibility/fixtures/cluster-99cec7e.tar.xz", tmp_path)
    with ExitStack() as stack, stop_on_exit(tmp_path / "cluster") as directory:
        assign_free_ports(directory, stack)
        run_command(directory, "cluster", "down", "--fence")
        for node in range(4):
            segment = max((directory / f"nodes/{node}").glob("*[0-9]*"))
            os.truncate(segment, len(segment.read_bytes().rstrip(b"\0")) // 2)
        error = run_command(directory, "cluster", "recover", expected_status=2)
        assert "old: 0-3" in error


def test_data_restored_just_before_the_first_upgrade_is_not_intact(tmp_path):
    shutil.unpack_archive(ROOT / "tests/compatibility/fixtures/cluster-99cec7e.tar.xz", tmp_path)
    with ExitStack() as stack, stop_on_exit(tmp_path / "cluster") as directory:
        assign_free_ports(directory, stack)
        for node in range(4):  # the nodes have committed 5 blocks since this data was copied
            status = read_status(directory, node)
            with closing(StatusWriter(directory, node)) as writer:
                writer.write_status(status._replace(committed_height=status.committed_height + 5))
        error = run_command(directory, "cluster", "recover", expected_status=2)
        assert "without a signing record: 0-3" in error
        assert_restore_in_place_is_refused(directory)


def test_recovery_of_a_fenced_cluster_counts_no_earlier_copy(tmp_path):
    with ExitStack() as stack:
        hosts = Hosts(tmp_path, stack, *SHORT_ROUNDS)
        hosts.start_first_time()
        for node, directory in enumerate(hosts.directories):
            hosts.run_command(node, "down")
            shutil.copytree(directory, tmp_path / f"backups/host-{node}")
            hosts.run_command(node, "down", "--fence")
        directory, *others = hosts.directories
        source = f"--from={tmp_path / 'backups'}"
        error = run_command(directory, "cluster", "recover", source, expected_status=2)
        assert "intact: 0; copied before `down --fence`: 1-3" in error
        run_command(directory, "cluster", "recover", *(f"--from={path}" for path in others))
        shutil.copy(directory / "cluster.json", others[0])
        assert "epochs/1 is missing" in hosts.run_command(1, "up", expected_status=2).stderr


def test_recovery_counts_no_copies_that_are_older_than_a_signing_record(tmp_path):
    with ExitStack() as stack:
        hosts = Hosts(tmp_path, stack, *SHORT_ROUNDS)
        hosts.start_first_time()
        directory = hosts.directories[0]
        for node in (1, 2, 3):
            hosts.run_command(node, "down", "--fence")
            shutil.copytree(hosts.directories[node], tmp_path / f"backups/host-{node}")
        for node in (1, 2, 3):  # host 0 does not learn of the cancellation
            hosts.delete_fence(node)
            hosts.run_command(node, "up", "--no-wait")
        for index in range(4):
            put_value(directory, f"after the backups {index}")
        for node in range(4):
            hosts.run_command(node, "down", "--fence")
        shutil.rmtree(directory / "nodes")
        source = f"--from={tmp_path / 'backups'}"
        error = run_command(directory, "cluster", "recover", source, expected_status=2)
        assert "the copies are not current" in error
        run_command(directory, "cluster", "recover", *(f"--from={x}" for x in hosts.directories))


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


@pytest.mark.parametrize("change", ["replacement host", "later data"])
def test_old_settings_do_not_make_restored_data_intact(tmp_path, change):
    shutil.unpack_archive(ROOT / "tests/compatibility/fixtures/cluster-99cec7e.tar.xz", tmp_path)
    with ExitStack() as stack, stop_on_exit(tmp_path / "cluster") as directory:
        assign_free_ports(directory, stack)
        if change == "later data":
            settings = (directory / "standing.json").read_bytes()
            run_command(directory, "cluster", "up")
            run_command(directory, "cluster", "down")
            (directory / "standing.json").write_bytes(settings)
        else:
            shutil.rmtree(directory / "status")
        assert_restore_in_place_is_refused(directory)


def test_directory_that_missed_an_epoch_cannot_recover(tmp_path):
    option = f"--set=live.data_directory={tmp_path / 'host/data'}"
    with stop_on_exit(tmp_path / "host/cluster") as directory:
        run_command(directory, "cluster", "up", "--advisor=none", option, *SHORT_ROUNDS)
        run_command(directory, "cluster", "down")
        stale = shutil.copytree(directory, tmp_path / "stale")
        run_command(directory, "cluster", "recover")
        for name in ("--from", "--restore"):
            arguments = (name, tmp_path / "host", "--accept-data-loss")
            error = run_command(stale, "cluster", "recover", *arguments, expected_status=2)
            assert "is of epoch 1" in error
        assert not (stale / "epochs").exists()


def test_recovery_counts_no_directory_of_a_replaced_host(tmp_path):
    with ExitStack() as stack:
        hosts = Hosts(tmp_path, stack, *SHORT_ROUNDS)
        hosts.start_first_time()
        directory = hosts.directories[0]
        hosts.run_command(1, "down", "--fence")
        retired = shutil.copytree(hosts.directories[1], tmp_path / "retired")
        hosts.replace_host(1)
        hosts.run_command(1, "up")
        hosts.run_command(3, "down")
        put_value(directory, "needs the replacement's vote")
        for node in range(4):
            hosts.run_command(node, "down", "--fence")
        sources = ["--from", retired, "--from", hosts.directories[2]]
        error = run_command(directory, "cluster", "recover", *sources, expected_status=2)
        assert "intact: 0,2; behind the node's own votes: 1" in error
        run_command(directory, "cluster", "recover", *(f"--from={x}" for x in hosts.directories))


def test_recovery_names_unrecorded_data_that_is_ahead_of_the_other_disks(tmp_path):
    with stop_on_exit(tmp_path / "cluster") as directory:
        run_command(directory, "cluster", "up", "--advisor=none", *SHORT_ROUNDS)
        run_command(directory, "cluster", "down")
        earlier = shutil.copytree(directory, tmp_path / "earlier")
        run_command(directory, "cluster", "up")
        put_value(directory, "abandoned")
    shutil.rmtree(earlier / "nodes/3")
    shutil.copytree(directory / "nodes/3", earlier / "nodes/3")
    (earlier / "keys/3.signed").unlink()
    error = run_command(earlier, "cluster", "recover", expected_status=2)
    assert "leave out the data of node 3" in error
    shutil.rmtree(earlier / "nodes/3")
    assert "intact: 0-2" in run_command(earlier, "cluster", "recover")


def test_first_release_needs_no_records_after_a_recovery_by_an_earlier_one(tmp_path, monkeypatch):
    shutil.unpack_archive(ROOT / "tests/compatibility/fixtures/cluster-99cec7e.tar.xz", tmp_path)
    with ExitStack() as stack, stop_on_exit(tmp_path / "cluster") as directory:
        assign_free_ports(directory, stack)
        run_command(directory, "cluster", "recover")
        run_command(directory, "cluster", "up")
    for path in directory.glob("keys/*.signed"):  # which 0.2.0, with data version 3, did not create
        path.unlink()
    monkeypatch.setattr(
        start_checks, "read_data_version", lambda path: min(3, read_data_version(path))
    )
    start_checks.prepare_start(ClusterDirectory(directory), range(4))
    assert len(list(directory.glob("keys/*.signed"))) == 4


@pytest.mark.parametrize("release", ["99cec7e", "66a7e1c"])
def test_record_without_a_vote_does_not_make_restored_data_intact(tmp_path, release):
    shutil.unpack_archive(ROOT / f"tests/compatibility/fixtures/cluster-{release}.tar.xz", tmp_path)
    with ExitStack() as stack, stop_on_exit(tmp_path / "cluster") as directory:
        assign_free_ports(directory, stack)
        cluster = ClusterDirectory(directory)
        for node in (2, 3):  # as 0.2.0 did when it started a replacement host
            path, identity = cluster.get_signing_path(node), cluster.get_disk_identity(node)
            with closing(SigningFile(path, identity)) as register:
                register.read_record()
                register.write_record(SigningRecord())
        error = run_command(directory, "cluster", "recover", expected_status=2)
        assert "intact: 0-1; without a signing record: 2-3" in error
        error = run_command(directory, "cluster", "up", expected_status=2)
        assert "intact: 0-1; without a signing record: 2-3" in error
        for node in (2, 3):  # a node's own check, without that of `up`
            path, identity = cluster.get_data_directory(node), cluster.get_disk_identity(node)
            state = recover_directory(DiskDirectory(path), identity, SignedRounds(), True).state
            assert state.status == "old"


def test_copies_of_the_first_release_count_without_signing_records(tmp_path):
    shutil.unpack_archive(ROOT / "tests/compatibility/fixtures/cluster-99cec7e.tar.xz", tmp_path)
    with ExitStack() as stack, stop_on_exit(tmp_path / "cluster") as directory:
        assign_free_ports(directory, stack)
        run_command(directory, "cluster", "down", "--fence")
        (tmp_path / "data").mkdir()
        for node in (2, 3):
            (directory / f"nodes/{node}").rename(tmp_path / f"data/{node}")
        keys = shutil.copytree(directory / "keys", tmp_path / "keys")
        sources = ("--from", tmp_path / "data", "--from", keys)
        assert "intact: 0-3" in run_command(directory, "cluster", "recover", *sources)
