"""A catch-up limits the copies of a block, and keepalives detect lost ones."""

import pytest
from msgspec.structs import replace

from gact.replication.messages.sync import ChunkQuery, ChunkResponse, SyncNotice, SyncResponse
from gact.replication.sync.source import MAX_PADDING_BYTES, MAX_QUERY_COUNT, NO_CHUNK
from tests.replication.test_sync_limits import build_network_with_snapshot
from tests.replication.test_sync_under_load import STEP_S, IngressLink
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


def test_cluster_commits_when_a_lagging_node_needs_20_s_for_each_of_three_blocks():
    network = build_halted_network()
    link, height = IngressLink(network, mbit_per_s=0.4), network.get_height(1)
    network.start_node(0)
    for _ in range(round(DEADLINE_S / STEP_S)):
        link.run_step()
    assert network.get_height(1) > height


def test_catch_up_uses_other_sources_if_a_link_stays_cut_beside_f_stopped_nodes():
    for source in (1, 3):
        network = build_halted_network(node_count=4)
        network.drop_messages(lambda _, __, message: type(message) in (SyncResponse, ChunkResponse))
        network.start_node(0)
        network.run_for(15)
        target_height = network.get_height(1)
        link = {0, source}
        network.drop_messages(lambda sender, receiver, _, link=link: {sender, receiver} == link)
        network.run_for(40)
        assert network.get_height(0) >= target_height


@pytest.mark.parametrize("empty_block_count", [2, 20], ids=["short-gap", "long-gap"])
@pytest.mark.parametrize(("stopped_nodes", "max_copy_count"), [((2, 3), 1), ((), 3)])
def test_copies_of_a_large_block_on_a_slow_link_are_bounded(
    empty_block_count, stopped_nodes, max_copy_count
):
    network = ScriptedNetwork(7, snapshot_interval_bytes=12 << 20)
    network.run_until_commits(3)
    network.stop_node(0)
    network.submit_requests(network.build_request(command_count=1, value=bytes(1_000_000)))
    network.run_until_commits(1 + empty_block_count)
    for node in stopped_nodes:
        network.stop_node(node)
    network.run_for(0.1)
    link, target_height = IngressLink(network, mbit_per_s=1), network.get_height(1)
    network.start_node(0)
    for _ in range(round(50 / STEP_S)):  # one copy takes 8 s
        link.run_step()
    assert network.get_height(0) >= target_height
    proposals = [
        item for response in network.list_sent(SyncResponse) for item in response.proposals
    ]
    assert sum(bool(proposal.requests) for proposal in proposals) <= max_copy_count


@pytest.mark.parametrize("claimed_bytes", [None, 1 << 40])
@pytest.mark.parametrize(("delay_us", "timeout_s"), [(1_000, 10), (100_000, 25)])
def test_sources_that_repeat_notices_without_a_response_are_replaced(
    claimed_bytes, delay_us, timeout_s
):
    """The first f sources that announce a block send nothing else from then on."""
    network, notices = build_halted_network(), {}

    def withhold_message(sender, destination, message):
        if type(message) is SyncNotice and len({*notices, sender}) <= network.config.f:
            size_bytes = claimed_bytes or message.header.payload_bytes
            header = replace(message.header, payload_bytes=size_bytes)
            notices[sender] = replace(message, header=header)
            return [notices[sender]]
        return [] if sender in notices else [message]

    for node in range(network.config.node_count):
        if node not in network.nodes:
            network.start_node(node)
    network.intercept, network.delay_us = withhold_message, delay_us
    target_height = network.get_height(1)
    for _ in range(10 * timeout_s):
        network.run_for(0.1)
        for sender, notice in notices.items():
            network.deliver(sender, 0, notice)
    assert len(notices) == network.config.f
    assert network.get_height(0) >= target_height


@pytest.mark.parametrize(
    ("size_bytes", "expected_bytes"), [(-1, 0), (5000, 5000), (2**64 - 1, MAX_PADDING_BYTES)]
)
def test_padding_of_a_keepalive_is_bounded(size_bytes, expected_bytes):
    network = ScriptedNetwork()
    network.deliver(2, 1, ChunkQuery(0, NO_CHUNK, size_bytes=size_bytes))
    assert [len(item.chunk) for item in network.list_sent(ChunkResponse)] == [expected_bytes]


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
