import json
import shutil
from contextlib import ExitStack
from unittest.mock import patch

import pytest

from gact.errors import InputError
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.rounds import Vote
from gact.standing.fences import write_fences
from gact.standing.recovery.commands import recover_cluster, restore_cluster
from gact.storage.disk import DiskDirectory
from gact.storage.inspection import read_data_version
from gact.storage.recovery import recover_directory
from gact.storage.signing_file import read_signing_record
from gact.transport.membership import ClusterDirectory, write_membership
from tests.support.scripted_disks import (
    create_cluster,
    create_host_directories,
    read_initial_snapshot,
    run_scripted_history,
    write_disk,
)
from tests.support.standing import run_command, stop_on_exit


def create_upgraded_cluster(path, stack):
    """Return a cluster whose `cluster.json` version 0.2.0 created and this one has rewritten."""
    membership_path = create_cluster(path, stack).path / "cluster.json"
    table = json.loads(membership_path.read_text())
    keys = "config", "endpoints", "public_keys", "data_root", "epoch"
    membership_path.write_text(
        json.dumps({"format_version": 2} | {key: table[key] for key in keys})
    )
    return write_membership(path, ClusterDirectory(path).membership)


def write_disks_with_lagging_node(hosts):
    """Node 3 stops below the others' checkpoint, and before the put of b"later"."""
    network = run_scripted_history(hosts[0], [b"earlier"], 14)
    write_disk(hosts[3], network, 3)
    network.stop_node(3)
    network.submit_requests(network.build_request(value=b"later"))
    network.run_to_round(70, timeout_s=600)
    for node in range(3):
        write_disk(hosts[node], network, node)


@pytest.mark.parametrize("has_current_records", [False, True])
@pytest.mark.parametrize("has_record", [False, True])
@pytest.mark.parametrize(
    ("current_nodes", "last_round"),
    [((1, 2, 3), 72), ((3,), 20)],
    ids=["later timeouts", "no abandoned vote"],
)
def test_recovery_does_not_keep_a_hidden_abandoned_history(
    tmp_path, current_nodes, last_round, has_record, has_current_records
):
    with ExitStack() as stack:
        cluster = create_upgraded_cluster(tmp_path / "cluster", stack)
        shutil.rmtree(cluster.path / "nodes", ignore_errors=True)
        abandoned = run_scripted_history(cluster, [b"abandoned"] * 4, 60, stopped_nodes=[3])
        with patch("gact.storage.genesis.FORMAT_VERSION", 3):
            write_disk(cluster, abandoned, 0)
        if not has_record:  # a restore by version 0.2.0 deleted it, and a start rebuilt it
            cluster.get_signing_path(0).unlink()
        later = run_scripted_history(cluster, [b"later"], 20, stopped_nodes=[0])
        later.drop_messages(
            lambda sender, destination, message: isinstance(message, Proposal | Vote)
        )
        later.run_to_round(last_round, timeout_s=600)
        for node in current_nodes:
            write_disk(cluster, later, node)
            if not has_current_records:
                cluster.get_signing_path(node).unlink()
        try:
            if b"later" not in read_initial_snapshot(recover_cluster(cluster, [], True)):
                pytest.fail("the new epoch lacks the put that followed the restore")
        except InputError as error:
            assert "conflicting histories" in str(error)


@pytest.mark.parametrize("has_record", [False, True])
def test_start_without_a_quorum_does_not_make_an_abandoned_history_current(tmp_path, has_record):
    with ExitStack() as stack:
        cluster = create_upgraded_cluster(tmp_path / "cluster", stack)
        shutil.rmtree(cluster.path / "nodes", ignore_errors=True)
        abandoned = run_scripted_history(cluster, [b"abandoned"] * 4, 60, stopped_nodes=[3])
        with patch("gact.storage.genesis.FORMAT_VERSION", 3):
            write_disk(cluster, abandoned, 0)
        if not has_record:
            cluster.get_signing_path(0).unlink()
        path = cluster.get_data_directory(0)
        identity = cluster.get_disk_identity(0)
        record = read_signing_record(cluster.get_signing_path(0), identity)
        recover_directory(
            DiskDirectory(path), identity, record and record.rounds, may_be_abandoned=True
        )
        assert read_data_version(path) > 3
        write_disk(cluster, run_scripted_history(cluster, [b"later"], 20, stopped_nodes=[0]), 3)
        with pytest.raises(InputError, match="conflicting histories"):
            recover_cluster(cluster, [], True)


def test_copies_with_records_from_before_a_restore_do_not_replace_its_history(tmp_path):
    with ExitStack() as stack:
        hosts = create_host_directories(create_upgraded_cluster(tmp_path / "cluster", stack))
        abandoned = run_scripted_history(hosts[0], [b"abandoned"] * 4, 60, stopped_nodes=[3])
        with patch("gact.storage.genesis.FORMAT_VERSION", 3):
            for node in (0, 1):
                write_disk(hosts[node], abandoned, node)
        write_disk(hosts[3], run_scripted_history(hosts[0], [b"later"], 20, stopped_nodes=[0]), 3)
        with pytest.raises(InputError, match="may hold conflicting histories"):
            recover_cluster(hosts[3], [hosts[0].path, hosts[1].path], True)


@pytest.mark.live
def test_node_does_not_start_from_an_upgraded_backup_of_an_abandoned_history(tmp_path):
    with ExitStack() as stack:
        cluster = create_upgraded_cluster(tmp_path / "cluster", stack)
        later = run_scripted_history(cluster, [b"later"], 20)
        for node in range(4):
            write_disk(cluster, later, node)
        record = cluster.get_signing_path(0).read_bytes()
        write_disk(cluster, run_scripted_history(cluster, [b"abandoned"] * 4, 62), 0)
        cluster.get_signing_path(0).write_bytes(record)
        stack.enter_context(stop_on_exit(cluster.path))
        error = run_command(cluster.path, "cluster", "up", "--no-wait", expected_status=3)
        assert "votes that the signing record lacks" in error
        assert "3 of this host's 4 nodes keep running" in error


def test_lost_records_of_current_data_do_not_imply_an_abandoned_history(tmp_path):
    with ExitStack() as stack:
        cluster = create_cluster(tmp_path / "cluster", stack)
        write_disks_with_lagging_node([cluster] * 4)
        for node in range(3):
            cluster.get_signing_path(node).unlink()
        assert b"later" in read_initial_snapshot(recover_cluster(cluster, [], True))


@pytest.mark.parametrize("lost_count", [0, 1, 2])
def test_upgraded_cluster_with_a_lagging_node_is_recoverable(tmp_path, lost_count):
    with ExitStack() as stack:
        cluster = create_upgraded_cluster(tmp_path / "cluster", stack)
        write_disks_with_lagging_node([cluster] * 4)
        for node in range(lost_count):
            shutil.rmtree(cluster.get_data_directory(node))
        if lost_count < 2:
            result = recover_cluster(cluster, [], accepts_loss=lost_count > 0)
        else:
            with pytest.raises(InputError, match=r"highest chain is in: \S+/nodes/2\n"):
                recover_cluster(cluster, [], True)
            result = restore_cluster(cluster.path, [cluster.get_data_directory(2)], True)
        assert b"later" in read_initial_snapshot(result)
        assert ClusterDirectory(cluster.path).membership.has_single_history


def test_fences_show_that_a_host_of_an_upgraded_cluster_only_lags(tmp_path):
    with ExitStack() as stack:
        hosts = create_host_directories(create_upgraded_cluster(tmp_path / "cluster", stack))
        write_disks_with_lagging_node(hosts)
        copy_paths = [host.path for host in hosts[:3]]
        with pytest.raises(InputError, match="down --fence"):
            recover_cluster(hosts[3], copy_paths, True)
        for node, host in enumerate(hosts):
            write_fences(host, [node])
        assert b"later" in read_initial_snapshot(recover_cluster(hosts[3], copy_paths, False))
