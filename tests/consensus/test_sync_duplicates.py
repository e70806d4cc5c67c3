"""While no QC forms, a catch-up limits the copies of a block, and keepalives detect lost ones."""

import pytest

from gact.consensus.messages import ChunkQuery, ChunkResponse, SyncResponse
from gact.consensus.sync.source import MAX_QUERY_COUNT, NO_CHUNK
from tests.consensus.test_sync_limits import build_network_with_snapshot
from tests.consensus.test_sync_under_load import IngressLink
from tests.support.scripted_network import SECOND, ScriptedNetwork

DEADLINE_S = 75.6  # the progress deadline with four faulty leaders


def build_halted_network(node_count=13):
    """The quorum needs node 0, which is stopped and lacks three blocks of 1 MB."""
    network = ScriptedNetwork(node_count, snapshot_interval_bytes=12 << 20)
    network.run_until_commits(3)
    network.stop_node(0)
    for _ in range(3):
        network.submit_requests(network.build_request(command_count=1, value=bytes(1_000_000)))
        network.run_until_commits(3)
    network.run_until_commits(10)
    for node in range(2, 2 + (node_count - 1) // 3):
        network.stop_node(node)
    network.run_for(1)
    return network


def test_cluster_commits_when_it_needs_a_node_that_lags_behind_an_idle_slow_link():
    network = build_halted_network()
    link, target_height = IngressLink(network, mbit_per_s=1), network.get_height(1) + 2
    network.start_node(0)
    deadline_us = network.now_us + DEADLINE_S * SECOND
    while network.get_height(0) < target_height:
        assert network.now_us < deadline_us, f"node 0 is at height {network.get_height(0)}"
        link.run_step()


@pytest.mark.parametrize("outage_s", [5, 20, 200])
def test_catch_up_resumes_after_the_responses_of_all_sources_were_lost(outage_s):
    network = build_halted_network()
    network.drop_messages(lambda _, __, message: type(message) in (SyncResponse, ChunkResponse))
    network.start_node(0)
    network.run_for(outage_s)
    target_height = network.get_height(1)
    assert network.get_height(0) < target_height
    network.drop_messages(lambda *_: False)
    network.run_for(15)
    assert network.get_height(0) >= target_height


def test_keepalives_evict_no_queued_query_and_are_answered_last():
    network = build_network_with_snapshot(bytes(50_000), egress_bytes_per_s=1_000_000)
    snapshot = network.get_replica(1).tree.checkpoint.snapshot
    query_ids = range(1 + MAX_QUERY_COUNT)  # the first is answered at once
    for query_id in query_ids:
        query = ChunkQuery(snapshot.height, len(snapshot.chunks) - 1, query_id=query_id)
        network.deliver(2, 1, query)
    for query_id in (100, 101):
        network.deliver(2, 1, ChunkQuery(snapshot.height, NO_CHUNK, query_id=query_id))
    network.run_for(5)
    assert [item.query_id for item in network.list_sent(ChunkResponse)] == [*query_ids, 101]
