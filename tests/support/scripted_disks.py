"""Writes the disks of a standing cluster from nodes that ran in virtual time with its keys."""

import shutil
from copy import copy
from unittest.mock import patch

from gact.replication.messages.blocks import Proposal
from gact.replication.records import RecoveredState
from gact.runtime.launcher.node_disks import initialize_disk
from gact.standing.first_start import read_initial_state
from gact.storage.conflicts import write_conflict
from gact.storage.damage import erase_files
from gact.storage.disk import DiskDirectory
from gact.storage.replaced_logs import keep_replaced_log
from gact.transport.membership import ClusterDirectory
from tests.support import scripted_network
from tests.support.standing import assign_free_ports, invoke_command


def create_network(cluster):
    scheme = copy(cluster.membership.create_scheme())
    scheme.get_signer = cluster.load_private_keys
    with patch.multiple(
        scripted_network, ClusterConfig=lambda **_: cluster.config, TokenScheme=lambda *_: scheme
    ):
        return scripted_network.ScriptedNetwork(cluster.config.node_count)


def run_scripted_history(cluster, values, round_number, stopped_nodes=()):
    network = create_network(cluster)
    for node in stopped_nodes:
        network.stop_node(node)
    network.submit_requests(*(network.build_request(value=value) for value in values))
    network.run_to_round(round_number, timeout_s=600)
    return network


def write_disk(cluster, network, node):
    """Write the data and signing record of `node`, with the logs that snapshots have replaced."""
    disk, path = network.disks[node], cluster.get_data_directory(node)
    shutil.rmtree(path, ignore_errors=True)
    for effect, replaced in disk.replaced:
        _write_store(cluster, replaced, node)
        snapshot_round = effect.checkpoint.offer.anchor.round
        keep_replaced_log(path, node, snapshot_round)
        erase_files(DiskDirectory(path))
    _write_store(cluster, disk, node)
    if disk.conflict:
        write_conflict(DiskDirectory(path), disk.conflict)


def _write_store(cluster, disk, node):
    """Leave out the log that the checkpoint covers."""
    checkpoint, records = disk.checkpoint, disk.records
    height = checkpoint.snapshot.height if checkpoint else 0
    last_index = max(
        (index for index, record in enumerate(records) if not isinstance(record, Proposal)),
        default=0,
    )
    first_index = next(
        (
            index
            for index, record in enumerate(records)
            if isinstance(record, Proposal) and record.header.height > height
        ),
        last_index,
    )
    records = records[min(first_index, last_index) :]
    cluster.get_signing_path(node).unlink(missing_ok=True)
    initialize_disk(cluster, node, RecoveredState("intact", checkpoint, tuple(records)))


def create_cluster(directory, stack, *options):
    setting = "--set=cluster.snapshot_interval_block_count=8"
    schedule = "--set=cluster.leader_schedule=round-robin"  # histories count on failed views
    invoke_command(directory, "create", "--advisor=none", setting, schedule, *options)
    assign_free_ports(directory, stack)
    return ClusterDirectory(directory)


def create_host_directories(cluster):
    """Give each node its own host, and return each host's directory, without node data."""
    path, nodes = cluster.path / "cluster.json", range(cluster.config.node_count)
    for node in nodes:
        path.write_text(path.read_text().replace("127.0.0.1", f"127.0.0.{node + 2}", 1))
    ignore_state = shutil.ignore_patterns("nodes", "*.signed")
    targets = (cluster.path.with_name(f"host-{node}") for node in nodes)
    return [
        ClusterDirectory(shutil.copytree(cluster.path, target, ignore=ignore_state))
        for target in targets
    ]


def read_initial_snapshot(result):
    return b"".join(read_initial_state(result.cluster).checkpoint.snapshot.chunks)
