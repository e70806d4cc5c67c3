"""One Byzantine member cannot keep a lagging node from catching up."""

import random

import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

from gact.consensus import leader
from gact.core.stamps import MAX_STAMP
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.sync import BlockQuery, ChunkQuery, ChunkResponse, SyncResponse
from gact.replication.sync.items import Payload
from gact.state.commands import MAX_SEQUENCE
from gact.state.requests import MAX_SIGNATURE_BYTES
from tests.replication.test_sync_limits import MEBIBYTE, build_network_with_snapshot
from tests.support.scripted_network import ScriptedNetwork


def test_size_limit_admits_the_longest_encoding_of_a_certified_payload():
    """Only a session's last signature in a block is verified, so a leader can pad the others."""
    network = ScriptedNetwork()
    request = replace(
        network.build_request(command_count=1, value=b""),
        signature=bytes(MAX_SIGNATURE_BYTES),
        **dict.fromkeys(("session", "sequence", "owner_nonce"), MAX_SEQUENCE),
        stamp=MAX_STAMP,
    )
    network.run_until_commits()
    header = replace(network.list_committed_headers(0)[0], payload_bytes=99 * request.size_bytes)
    payload = Payload(header.digest, header, header.parent_qc)
    assert 2 * header.payload_bytes < len(encode([request] * 99)) <= payload.max_bytes


def build_lagging_network(has_snapshot):
    value = random.Random(1).randbytes(2 * MEBIBYTE)
    if has_snapshot:
        return build_network_with_snapshot(value)
    network = ScriptedNetwork(max_run_bytes=8 * MEBIBYTE, snapshot_interval_bytes=64 * MEBIBYTE)
    network.stop_node(0)
    network.submit_requests(network.build_request(command_count=1, value=value))
    network.run_until_commits(20)
    return network


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_source_that_always_lacks_one_more_byte_loses_its_item(has_snapshot):
    network, liars, queries = build_lagging_network(has_snapshot), [], []

    def hold_query(sender, destination, query):
        if type(query) not in (BlockQuery, ChunkQuery) or not query.size_bytes:
            return False
        liars[:] = liars or [destination]
        if destination in liars:
            queries.append(query)
        return destination in liars

    network.drop_messages(hold_query)
    network.start_node(0)
    height = network.get_height(1)
    for _ in range(300):
        network.run_for(0.005)
        if queries:
            query = queries.pop(0)
            data = bytes(1 if query.offset else query.size_bytes)
            total_bytes = query.offset + len(data) + 1
            network.deliver(liars[0], 0, ChunkResponse(0, 0, data, query.query_id, total_bytes))
    assert liars and network.get_height(0) >= height


def test_repeated_listings_of_abandoned_blocks_do_not_stall_a_snapshot(monkeypatch):
    settings = {"snapshot_interval_bytes": MEBIBYTE, "egress_bytes_per_s": 8_000_000}
    network = ScriptedNetwork(max_run_bytes=8 * MEBIBYTE, **settings)
    network.stop_node(0)
    for seed in range(3):
        value = random.Random(seed).randbytes(3 * MEBIBYTE)
        network.submit_requests(network.build_request(command_count=1, value=value))
        network.run_until_commits(20)
    collect_vote, liar, listings = leader.collect_vote, 3, []

    def withhold_qc(replica, vote):
        block, qc = replica.leader.block, collect_vote(replica, vote)
        is_due = replica.environment.node_id == liar and len(listings) < 4
        if qc and is_due and block.header.payload_bytes:
            listings.append(SyncResponse((Proposal(block.header, ()),), qc))
            return None
        return qc

    monkeypatch.setattr(leader, "collect_vote", withhold_qc)
    network.set_parameters(timeout_ms=500)
    while len(listings) < 4:
        network.submit_requests(network.build_request())
        network.run_for(0.4)
    network.run_until_commits(2)
    network.stop_node(liar)
    network.start_node(0)
    for _ in range(1500):
        network.run_for(0.01)
        for listing in listings:
            network.deliver(liar, 0, listing)
    assert network.list_trace_events("snapshot_installed", 0)
    assert network.get_height(0) >= network.get_height(1) - 1
    assert {query.block_digest for query in network.list_sent(BlockQuery)} & {
        listing.last_qc.block_digest for listing in listings
    }
