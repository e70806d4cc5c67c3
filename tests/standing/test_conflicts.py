"""A node that has stopped at a conflict, and the recovery of its cluster."""

import re
import shutil
import subprocess
import sys
from copy import deepcopy

import pytest

from gact.errors import InputError
from gact.standing.recovery.commands import recover_cluster, restore_cluster
from gact.storage.inspection import read_stored_conflict
from gact.storage.replaced_logs import list_replaced_logs
from tests.support.conflict_schedules import (
    PUT_VALUE,
    list_stopped_nodes,
    put_beside_abandoned_history,
    recover_as_printed,
    run_schedule,
)
from tests.support.scripted_disks import (
    create_cluster,
    create_network,
    read_initial_snapshot,
    run_scripted_history,
    write_disk,
)
from tests.support.standing import run_process

LEGACY_MESSAGE = (
    "node 0 {}: directories were restored from different times, or more than f nodes are faulty. "
    "If the other nodes commit, replace this node's disk to adopt their log; otherwise stop every "
    "node and run `gact cluster recover`"
)
LEGACY_HEIGHT = "and a peer have committed conflicting logs, at or below height {}"
LEGACY_VOTE = (
    "has voted in round 20 after it forgot its vote of round 90, so it and a peer may have "
    "committed conflicting logs"
)
NODE_SCRIPT = """
import sys
from pathlib import Path
from unittest.mock import patch
from gact.errors import RunError
from gact.replication.conflicts import ConflictFoundError
from gact.standing.cluster import run_foreground_node
from gact.transport.membership import ClusterDirectory

def handle_timers(replica):
    raise {"conflict": ConflictFoundError, "other": RunError}[sys.argv[2]](sys.argv[3])

with patch("gact.consensus.protocol.handle_timers", handle_timers):
    run_foreground_node(ClusterDirectory(Path(sys.argv[1])), 0)
"""


@pytest.fixture
def cluster(tmp_path, stack):
    return create_cluster(tmp_path / "cluster", stack)


def write_disks(cluster, network):
    for node in range(cluster.config.node_count):
        write_disk(cluster, network, node)


def write_legacy_conflict(cluster, node, finding):
    (cluster.get_data_directory(node) / "conflict").write_text(LEGACY_MESSAGE.format(finding))


def build_hidden_conflict(cluster):
    """Nodes 0 to 2 have the put. Node 3 is stopped, and has the votes of nodes 0 and 1."""
    network = create_network(cluster)
    put_beside_abandoned_history(network, [0, 1, 3], [0, 1, 2], 30)
    return network


@pytest.mark.parametrize("index", [1, 5, 11, 949, 2277])
def test_put_survives_a_schedule_that_rolls_back_a_quorum(index):
    assert run_schedule(index) == "reported"


@pytest.mark.parametrize("restarted_nodes", [[], [0, 1, 2]], ids=["running", "restarted"])
def test_recovery_lists_the_history_of_the_restored_nodes(cluster, restarted_nodes):
    network = build_hidden_conflict(cluster)
    for node in (*restarted_nodes, 3):
        network.start_node(node)
    network.run_for(10)
    assert list_stopped_nodes(network) == [0, 1, 2, 3]
    write_disks(cluster, network)
    with pytest.raises(InputError, match="The rollback of nodes 0-1"):
        recover_cluster(cluster, [], True)
    assert PUT_VALUE in recover_as_printed(cluster)


def test_recovery_reads_the_conflicts_of_0_4_0_which_kept_no_replaced_log(cluster):
    network = build_hidden_conflict(cluster)
    write_disks(cluster, network)
    for node in (0, 1):
        network.stop_node(node)
        write_legacy_conflict(cluster, node, LEGACY_VOTE)
    network.start_node(3)
    network.run_until(lambda: network.disks[2].replaced)
    network.disks[2].replaced.clear()
    write_disk(cluster, network, 2)
    assert PUT_VALUE in recover_as_printed(cluster)


def test_recovery_does_not_count_a_node_that_a_snapshot_has_moved_to_the_highest_chain(cluster):
    network = build_hidden_conflict(cluster)
    for node in (0, 1):
        network.stop_node(node)
    network.start_node(3)
    network.run_for(10)
    assert network.disks[2].replaced and not list_stopped_nodes(network)
    write_disks(cluster, network)
    assert PUT_VALUE in recover_as_printed(cluster)


@pytest.mark.parametrize("late_nodes", [(), (0, 1)], ids=["stopped", "returned"])
def test_recovery_finds_the_put_after_a_quorum_has_continued_the_other_history(
    tmp_path, stack, late_nodes
):
    cluster = create_cluster(tmp_path / "cluster", stack, "--nodes=6")
    network = create_network(cluster)
    put_beside_abandoned_history(network, [0, 1, 4, 5], [0, 1, 2, 3], 30)
    for node in (0, 1):
        network.stop_node(node)
    for nodes, block_count in (((4, 5), 12), (late_nodes, 2)):
        for node in nodes:
            network.start_node(node)
        network.run_until_commits(block_count, 600)
    assert not list_stopped_nodes(network)
    write_disks(cluster, network)
    assert PUT_VALUE in recover_as_printed(cluster)


def test_hosts_that_were_restored_in_turn_need_no_choice(cluster):
    network = run_scripted_history(cluster, [b"earlier"], 6)
    images = deepcopy(network.disks)
    network.submit_requests(network.build_request(value=b"later"))
    network.run_until_commits(30)
    for node in (0, 1):
        network.disks[node] = images[node]
        network.start_node(node)
        network.run_until(lambda node=node: network.get_replica(node).restart.is_rejoined, 600)
    network.run_until_commits(2)
    assert network.disks[0].replaced and network.disks[1].replaced
    write_disks(cluster, network)
    assert b"later" in read_initial_snapshot(recover_cluster(cluster, [], False))


def test_recovery_without_the_other_history_needs_a_confirmation(cluster):
    write_disks(cluster, run_scripted_history(cluster, [b"value"], 14))
    write_legacy_conflict(cluster, 0, LEGACY_VOTE)
    with pytest.raises(InputError, match=r"(?s)may be lost.*Keep every old disk: node 0"):
        recover_cluster(cluster, [], False)


def test_log_that_a_snapshot_replaced_within_one_history_needs_no_confirmation(cluster, tmp_path):
    network = run_scripted_history(cluster, [b"earlier"], 6)
    network.stop_node(0)
    network.submit_requests(network.build_request(value=b"later"))
    network.run_until_commits(30, 600)
    network.start_node(0)
    network.run_until_commits(2, 600)
    write_disks(cluster, network)
    (path,) = list_replaced_logs(cluster.get_data_directory(0), 0)
    backup = shutil.copytree(cluster.get_data_directory(0), tmp_path / "backup" / "0")
    assert b"later" in read_initial_snapshot(recover_cluster(cluster, [], False))
    assert b"later" in read_initial_snapshot(restore_cluster(cluster.path, [backup.parent], True))
    assert b"earlier" in read_initial_snapshot(restore_cluster(cluster.path, [path], True))


@pytest.mark.parametrize(
    ("finding", "is_kept"),
    [(LEGACY_HEIGHT.format(9), False), (LEGACY_HEIGHT.format(10), True), (LEGACY_VOTE, True)],
    ids=["anchor", "above-anchor", "vote"],
)
def test_only_a_conflict_that_0_4_0_may_have_invented_is_dropped(cluster, finding, is_kept):
    network = run_scripted_history(cluster, [b"value"], 14)
    assert network.disks[0].checkpoint.snapshot.height == 8
    write_disk(cluster, network, 0)
    write_legacy_conflict(cluster, 0, finding)
    stored = read_stored_conflict(cluster.get_data_directory(0), cluster.get_disk_identity(0))
    assert stored == (finding if is_kept else "")


def test_node_with_a_conflict_exits_at_each_start_and_advises_keeping_its_disk(tmp_path, stack):
    cluster = create_cluster(tmp_path / "cluster", stack, "--set=cluster.base_timeout_ms=1000")
    write_disk(cluster, run_scripted_history(cluster, [b"value"], 6), 0)
    write_legacy_conflict(cluster, 0, LEGACY_VOTE)
    results = [
        run_process(cluster.path, "node", "--id=0", expected_status=3),
        run_process(cluster.path, "cluster", "status"),
    ]
    for result in results:
        assert re.search("node 0 has voted in round 20.*Keep every disk", result.stderr)
        assert "replace" not in result.stderr


@pytest.mark.parametrize("kind", ["conflict", "other"])
def test_only_a_conflict_keeps_a_running_node_stopped_until_its_disk_is_replaced(
    tmp_path, stack, kind
):
    cluster = create_cluster(tmp_path / "cluster", stack, "--set=cluster.base_timeout_ms=1000")
    write_disk(cluster, run_scripted_history(cluster, [b"value"], 6), 0)

    def run_failing_node(*arguments):
        """Return the error of a real node, whose first timer fails unless it is stopped."""
        command = [sys.executable, "-c", NODE_SCRIPT, str(cluster.path), *arguments]
        result = subprocess.run(command, capture_output=True, text=True, timeout=150, check=False)
        return result.stderr.splitlines()[-1]

    assert "first evidence" in run_failing_node(kind, "first evidence")
    expected = "first evidence" if kind == "conflict" else "second evidence"
    assert expected in run_failing_node("other", "second evidence")
    warnings = run_process(cluster.path, "cluster", "status").stderr
    assert ("node 0 cannot start" in warnings) == (kind == "conflict")
    shutil.rmtree(cluster.get_data_directory(0))
    assert "third evidence" in run_failing_node("other", "third evidence")
