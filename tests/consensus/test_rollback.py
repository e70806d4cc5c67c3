"""Nodes whose data and signing record were rolled back together, so that they look intact."""

import copy

import pytest
from msgspec.structs import replace

from tests.support.scripted_network import ScriptedNetwork


@pytest.mark.parametrize(("abandoned_count", "later_count"), [(3, 30), (12, 30), (40, 3)])
def test_nodes_with_two_histories_report_the_conflict(abandoned_count, later_count):
    network = ScriptedNetwork()
    network.run_until_commits(2)
    old_disks = copy.deepcopy(network.disks)
    network.submit_requests(network.build_request(value=b"abandoned"))
    network.run_until_commits(abandoned_count)
    network.stop_node(0)
    for node in (1, 2, 3):
        network.disks[node] = old_disks[node]
        network.start_node(node)
    network.run_until_commits(later_count, timeout_s=200)
    assert not network.list_trace_events("commit_conflict")
    network.start_node(0)
    network.run_until(lambda: network.list_trace_events("commit_conflict"), timeout_s=10)


@pytest.mark.parametrize("abandoned_count", [0, 1], ids=["lower-head", "other-head"])
def test_higher_snapshot_of_another_history_does_not_replace_the_log(abandoned_count):
    network = ScriptedNetwork(snapshot_interval_block_count=8)
    network.run_until_commits(2)
    old_disks = copy.deepcopy(network.disks)
    later = network.build_request(value=b"later")
    for _ in range(abandoned_count):
        network.submit_requests(network.sign_request(replace(later, stamp=1)))
    network.run_until_commits(60, timeout_s=200)
    network.stop_node(0)
    for node in (1, 2, 3):
        network.disks[node] = old_disks[node]
        network.start_node(node)
    network.run_until_commits(2, timeout_s=200)
    network.submit_requests(later)
    network.run_until_commits(12, timeout_s=200)
    network.start_node(0)
    network.run_until(lambda: network.list_trace_events("commit_conflict"), timeout_s=10)
    assert not network.list_trace_events("snapshot_installed")
    for node in (1, 2, 3):
        assert network.get_replica(node).tree.committed.heads[0].request_digest == later.digest
