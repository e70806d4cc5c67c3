"""Nodes whose data and signing record were rolled back together, so that they look intact."""

import copy
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gact.replication.conflicts import contradicts_log
from gact.replication.messages.sync import SyncQuery
from gact.state.commands import SessionHead
from tests.replication.builders import GENESIS
from tests.support.scripted_network import ScriptedNetwork


def build_two_histories(abandoned_count, later_count):
    """Return a network whose node 0 is stopped, and has a log that the others have abandoned."""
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
    return network


@pytest.mark.parametrize(("abandoned_count", "later_count"), [(3, 30), (12, 30), (40, 3)])
def test_nodes_with_two_histories_report_the_conflict(abandoned_count, later_count):
    network = build_two_histories(abandoned_count, later_count)
    network.start_node(0)
    network.run_until(lambda: network.list_trace_events("commit_conflict"), timeout_s=10)


def test_node_with_a_conflict_queries_no_more():
    network = build_two_histories(3, 30)
    network.start_node(0)
    network.run_until(lambda: network.list_trace_events("commit_conflict", 0), timeout_s=10)
    query_count = len(network.list_sent(SyncQuery, 0))
    network.run_for(3.5 * network.config.max_query_timeout_us / 1e6)
    assert len(network.list_sent(SyncQuery, 0)) == query_count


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


@pytest.mark.parametrize(
    ("height", "round_number", "head", "is_conflict"),
    [
        (20, 30, SessionHead(5, b"a"), False),
        (20, 30, SessionHead(6, b"b"), False),
        (20, 30, SessionHead(5, b"b"), True),
        (20, 30, SessionHead(4, b"b"), True),
        (20, 29, SessionHead(5, b"a"), True),  # 10 blocks in 9 rounds
        (10, 21, SessionHead(5, b"a"), True),
        (5, 15, SessionHead(4, b"b"), False),
        (5, 15, SessionHead(6, b"b"), True),
    ],
)
def test_snapshot_contradicts_the_log_by_its_round_or_a_head(
    height, round_number, head, is_conflict
):
    header = replace(GENESIS.header, height=10, round=20)
    tree = Mock(committed=Mock(header=header, heads=(SessionHead(), SessionHead(5, b"a"))))
    anchor = replace(header, height=height, round=round_number)
    assert contradicts_log(tree, Mock(anchor=anchor, heads=(SessionHead(), head))) == is_conflict
