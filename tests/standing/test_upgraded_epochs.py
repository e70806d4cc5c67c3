"""Data of an earlier release starts only if its epoch is known to have one history."""

import shutil
from collections import Counter
from contextlib import ExitStack, closing, nullcontext
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from gact.errors import InputError
from gact.replication.records import RecoveredState, SafetyRecord
from gact.runtime.launcher.jobs import NodeJob
from gact.runtime.launcher.node_disks import initialize_disk
from gact.standing import history_check
from gact.standing.cluster import fence_cluster, run_foreground_node
from gact.standing.recovery.commands import recover_cluster, restore_cluster
from gact.storage.disk import DiskDirectory
from gact.storage.files import StorageError
from gact.storage.inspection import read_disk
from gact.storage.signing import SignedRounds, SigningRecord
from gact.storage.signing_file import SigningFile
from gact.storage.store import NodeStore
from gact.transport.membership import ClusterDirectory
from tests.standing.test_hidden_abandoned_history import (
    create_upgraded_cluster,
    write_disks_with_lagging_node,
)
from tests.support.scripted_disks import (
    create_host_directories,
    read_initial_snapshot,
    run_scripted_history,
    write_disk,
)
from tests.support.standing import run_command, stop_on_exit


@pytest.fixture
def cluster(tmp_path):
    with ExitStack() as stack:
        yield create_upgraded_cluster(tmp_path / "cluster", stack)


def use_earlier_format():
    return patch("gact.storage.genesis.FORMAT_VERSION", 3)


def write_partly_restored_disks(hosts):
    """Node 0 keeps the data and signing record of a higher history that a restore abandoned."""
    abandoned = run_scripted_history(hosts[0], [b"abandoned"] * 4, 60, stopped_nodes=[3])
    later = run_scripted_history(hosts[0], [b"later"], 20, stopped_nodes=[0])
    with use_earlier_format():
        for node, host in enumerate(hosts):
            write_disk(host, later if node else abandoned, node)


def run_start_checks(cluster, node):
    with patch.object(NodeJob, "prepare_runner") as prepare_runner:
        run_foreground_node(cluster, node)
    prepare_runner.assert_called_once()


def read_node_files(cluster):
    paths = [*cluster.path.glob("nodes/*/*"), *cluster.path.glob("keys/*")]
    return {path: path.read_bytes() for path in paths}


def distribute_epoch(source, hosts):
    for host in hosts:
        shutil.copytree(source.path / "epochs", host.path / "epochs")
        shutil.copy(source.path / "cluster.json", host.path)


def test_several_hosts_start_only_in_a_new_epoch(cluster):
    write_partly_restored_disks(hosts := create_host_directories(cluster))
    for node, host in enumerate(hosts):
        contents = read_node_files(host)
        with pytest.raises(InputError, match=r"down --fence.*gact cluster recover"):
            run_start_checks(host, node)
        assert read_node_files(host) == contents
        fence_cluster(host, [node])
    with pytest.raises(InputError, match="pass --restore"):
        recover_cluster(hosts[3], [host.path for host in hosts[:3]], True)
    result = restore_cluster(hosts[3].path, [host.path for host in hosts[1:]], True)
    assert b"later" in read_initial_snapshot(result)
    distribute_epoch(hosts[3], hosts[:3])
    for node, host in enumerate(hosts):
        run_start_checks(ClusterDirectory(host.path), node)


def test_host_that_a_recovery_omitted_is_not_told_to_restore_an_abandoned_history(cluster):
    write_partly_restored_disks(hosts := create_host_directories(cluster))
    for node, host in enumerate(hosts):
        fence_cluster(host, [node])
    recover_cluster(hosts[3], [hosts[1].path, hosts[2].path], False)
    distribute_epoch(hosts[3], hosts[:1])
    with pytest.raises(InputError, match="abandoned the history of node 0; never pass"):
        run_start_checks(ClusterDirectory(hosts[0].path), 0)


def test_several_hosts_that_no_earlier_release_has_run_need_no_recovery(cluster):
    hosts = create_host_directories(cluster)
    with use_earlier_format():
        initialize_disk(hosts[1], 1)
    write_disk(hosts[2], run_scripted_history(cluster, [b"value"], 20), 2)
    for node in range(3):
        run_start_checks(hosts[node], node)


@pytest.mark.live
def test_up_on_the_only_host_refuses_two_histories(cluster):
    write_partly_restored_disks([cluster] * 4)
    contents = read_node_files(cluster)
    with stop_on_exit(cluster.path):
        error = run_command(cluster.path, "cluster", "up", "--no-wait", expected_status=2)
    assert "gact cluster recover" in error and read_node_files(cluster) == contents
    result = restore_cluster(cluster.path, [cluster.get_data_directory(3)], True)
    assert b"later" in read_initial_snapshot(result)


@pytest.mark.parametrize("unmounted_nodes", [(), (0,), (1, 2, 3)])
def test_no_node_of_the_only_host_starts_beside_another_history(cluster, unmounted_nodes):
    write_partly_restored_disks([cluster] * 4)
    for node in unmounted_nodes:
        shutil.rmtree(cluster.get_data_directory(node))
    for node in set(range(4)).difference(unmounted_nodes):
        with pytest.raises(InputError, match="do not show that a quorum holds its last history"):
            run_start_checks(cluster, node)


@pytest.mark.parametrize("has_lost_disk", [False, True])
def test_only_host_checks_one_history_once(cluster, has_lost_disk):
    with use_earlier_format():
        write_disks_with_lagging_node([cluster] * 4)
    if has_lost_disk:
        shutil.rmtree(cluster.get_data_directory(0))
    run_start_checks(cluster, 1)
    with patch.object(history_check, "describe_recovery_risk", side_effect=AssertionError):
        run_start_checks(cluster, 3)  # the disk of the running node 1 may change during a read


def test_check_is_repeated_for_later_data_without_a_signing_record(cluster):
    write_partly_restored_disks([cluster] * 4)
    path = cluster.get_data_directory(0)
    backup = path.rename(cluster.path.with_name("backup"))
    cluster.get_signing_path(0).unlink()
    run_start_checks(cluster, 1)
    backup.rename(path)
    with pytest.raises(InputError, match="gact cluster recover"):
        run_start_checks(cluster, 0)


@pytest.mark.parametrize("is_upgraded", [False, True])
@pytest.mark.parametrize("vote_count", [0, 1, 4])
def test_check_is_repeated_for_data_with_few_votes_above_its_record(
    cluster, vote_count, is_upgraded
):
    write_partly_restored_disks([cluster] * 4)
    path, identity = cluster.get_data_directory(0), cluster.get_disk_identity(0)
    abandoned = read_disk(path, identity, SignedRounds())
    later = run_scripted_history(cluster, [b"later"], 20)
    with use_earlier_format():
        for node in range(4):
            write_disk(cluster, later, node)
    run_start_checks(cluster, 1)
    votes = {x.voted_round: x for x in abandoned.records if isinstance(x, SafetyRecord)}
    records = [x for x in abandoned.records if not isinstance(x, SafetyRecord)]
    records += list(votes.values())[-max(vote_count, 1) :]
    if not vote_count:  # the node has fetched a snapshot, and not yet voted
        records[-1] = replace(records[-1], voted_round=1, proposed_round=0)
    shutil.rmtree(path)
    data_format = nullcontext() if is_upgraded else use_earlier_format()
    with data_format, closing(NodeStore(DiskDirectory(path), identity)) as store:
        store.initialize()
        for record in records:
            store.append(record)
        store.sync()
    with pytest.raises(InputError, match="do not show that a quorum holds its last history"):
        run_start_checks(cluster, 0)


@pytest.mark.parametrize("unrecorded_count", [1, 2])
def test_data_with_the_unrecorded_votes_of_a_crash_starts(cluster, unrecorded_count):
    history = run_scripted_history(cluster, [b"value"], 20)
    with use_earlier_format():
        for node in range(4):
            write_disk(cluster, history, node)
    with closing(SigningFile(cluster.get_signing_path(0), cluster.get_disk_identity(0))) as file:
        last_round = file.read_record().rounds.voted_round - unrecorded_count
        file.write_record(SigningRecord(SignedRounds(last_round, 0, last_round)))
    for node in (1, 0):
        run_start_checks(cluster, node)


@pytest.mark.parametrize("failure_count", [0, 2])
def test_crashed_node_starts_beside_peers_whose_disks_advance_during_the_check(
    cluster, monkeypatch, failure_count
):
    """A read of a running node's files can miss a renamed one, or get a segment in two states."""
    read_counts = Counter()

    def read_changing_disk(path, identity, signed):
        read_counts[path] += 1
        if path.name == "0" or read_counts[path] > failure_count:
            return read_disk(path, identity, signed)
        if read_counts[path] == 1:
            raise StorageError(f"cannot read {path}: No such file or directory")
        return RecoveredState("damaged")

    monkeypatch.setattr("gact.standing.recovery.disks.read_disk", read_changing_disk)
    network = run_scripted_history(cluster, [b"value"], 20)
    for node in range(4):
        write_disk(cluster, network, node)
        network.run_to_round(30 + 10 * node, timeout_s=600)
        with closing(
            SigningFile(cluster.get_signing_path(node), cluster.get_disk_identity(node))
        ) as file:
            file.read_record()
            file.write_record(SigningRecord(SignedRounds(18, 0, 18)))
    with patch.object(history_check, "find_listening_nodes", return_value={1, 2, 3}):
        run_start_checks(cluster, 0)
    assert (cluster.path / "history-checked").exists()


def test_check_is_repeated_after_a_rollback_of_the_upgrade(cluster):
    with use_earlier_format():
        write_disks_with_lagging_node([cluster] * 4)
    run_start_checks(cluster, 1)
    path = cluster.path / "standing.json"
    path.write_text(path.read_text().replace('"format_version": 4', '"format_version": 2', 1))
    write_partly_restored_disks([cluster] * 4)
    with pytest.raises(InputError, match="gact cluster recover"):
        run_start_checks(cluster, 0)
