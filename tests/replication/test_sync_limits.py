"""The speed of snapshot transfers, and the bounds on what sync sends and holds."""

import random
from collections import Counter
from itertools import pairwise

import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

from gact.core.effects import Send
from gact.core.views import JOLTEON_VIEWS
from gact.replication.block_tree import BlockTree
from gact.replication.blocks import MAX_FAILED_VIEW_COUNT, MAX_UNCOMMITTED_DEPTH
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.rounds import Vote
from gact.replication.messages.sync import (
    BlockQuery,
    ChunkQuery,
    ChunkResponse,
    SnapshotOffer,
    SyncQuery,
    SyncResponse,
)
from gact.replication.orphans import MAX_UNCERTIFIED_COUNT, OrphanPool
from gact.replication.sync.state import MAX_QUERY_COUNT
from gact.transport.packets import decode_packet, encode_packet
from tests.support.scripted_network import ScriptedNetwork

MEBIBYTE = 1 << 20


def build_network_with_snapshot(value, node_count=4, **settings):
    """Node 0 is down, and the others have pruned the block that stored `value`."""
    network = ScriptedNetwork(
        node_count, snapshot_interval_block_count=4, max_run_bytes=8 * MEBIBYTE, **settings
    )
    network.stop_node(0)
    network.submit_requests(network.build_request(command_count=1, value=value))
    network.run_until_commits(20)
    return network


def run_until_installed(network, timeout_s):
    network.run_until(lambda: network.get_replica(0).tree.checkpoint, timeout_s)


def test_repeated_chunks_are_fetched_once():
    network = build_network_with_snapshot(bytes(7 * MEBIBYTE))
    network.start_node(0)
    network.run_until(lambda: network.list_sent(SnapshotOffer))
    run_until_installed(network, timeout_s=0.1)  # below one query timeout
    digests = network.list_sent(SnapshotOffer)[0].chunk_digests
    indexes = {query.index for query in network.list_sent(ChunkQuery)}
    assert len(indexes) == len(set(digests)) == len(digests) - 6
    chunks = set(network.get_replica(0).tree.checkpoint.snapshot.chunks)
    sent_bytes = sum(len(response.chunk) for response in network.list_sent(ChunkResponse))
    assert sent_bytes < 1.1 * sum(map(len, chunks))


def test_byte_range_of_a_chunk_survives_the_wire_encoding():
    network = build_network_with_snapshot(random.Random(1).randbytes(1000))
    snapshot = network.get_replica(1).tree.checkpoint.snapshot
    network.deliver(2, 1, ChunkQuery(snapshot.height, len(snapshot.chunks) - 1, 100, 200))
    packet = encode_packet(network.list_sent(ChunkResponse, 1)[-1])
    decoded = decode_packet(packet.body, packet.digest, is_recorded=False).message
    assert decoded.chunk == snapshot.chunks[-1][100:300]


def test_transfer_outlasts_several_snapshots_and_keeps_the_blocks_that_follow():
    value = random.Random(1).randbytes(3 * MEBIBYTE)
    network = build_network_with_snapshot(value, egress_bytes_per_s=400_000)
    network.start_node(0)
    start_height = network.get_replica(1).tree.tip.height
    run_until_installed(network, timeout_s=30)
    offered_height = network.list_sent(SnapshotOffer)[0].anchor.height
    assert network.get_replica(1).tree.checkpoint_height >= offered_height + 12
    assert network.get_height(0) >= network.get_height(1) - 1
    responses = network.list_sent(SyncResponse)
    assert max(item.proposals[-1].header.height for item in responses) <= start_height + 1
    network.run_until_commits(50)
    assert network.list_trace_events("snapshot_installed", 0) == [offered_height]
    assert not any(node.state.replica.tree.retained_generations for node in network.nodes.values())


def test_transfer_moves_to_a_newer_snapshot_after_the_leases_expire():
    network = build_network_with_snapshot(b"value")
    network.drop_messages(lambda _, __, message: type(message) is ChunkQuery)
    network.start_node(0)
    network.run_for(30)
    network.drop_messages(lambda *_: False)
    run_until_installed(network, timeout_s=5)
    [height] = network.list_trace_events("snapshot_installed", 0)
    assert height > network.list_sent(SnapshotOffer)[0].anchor.height
    assert network.get_height(0) >= network.get_height(1) - 1


@pytest.mark.parametrize("drops_renewals", [False, True])
def test_transfer_that_outlasts_many_snapshots_is_not_restarted(drops_renewals):
    network = build_network_with_snapshot(bytes(MEBIBYTE), 13, egress_bytes_per_s=100_000)
    if drops_renewals:  # the idle sources then prune the snapshot and offer newer ones
        network.drop_messages(lambda _, __, item: type(item) is ChunkQuery and not item.size_bytes)
    network.start_node(0)
    run_until_installed(network, timeout_s=150)
    assert len({query.height for query in network.list_sent(ChunkQuery)}) == 1
    assert network.get_height(0) >= network.get_height(1) - 1


def test_source_that_alone_holds_a_snapshot_and_delivers_it_slowly_is_given_up():
    network = build_network_with_snapshot(random.Random(1).randbytes(4 * MEBIBYTE))
    first_offers, held = [], []

    def hold_message(sender, destination, message):
        """The others hear no query until they have pruned the first snapshot."""
        if type(message) is SnapshotOffer and not first_offers:
            first_offers.append((sender, message.anchor.height, network.now_us))
        if not first_offers or type(message) not in (ChunkQuery, ChunkResponse):
            return False
        source, height, start_us = first_offers[0]
        if sender == source and message.height == height:
            held.append((sender, destination, message))
            return True
        return destination not in (0, source) and network.now_us < start_us + 12_000_000

    network.drop_messages(hold_message)
    network.start_node(0)
    for _ in range(20):
        network.run_for(3)
        if held:
            network.deliver(*held.pop(0))
    [height] = network.list_trace_events("snapshot_installed", 0)
    assert height > first_offers[0][1]


def test_blocks_are_pipelined_while_the_cluster_waits_for_the_node():
    network = ScriptedNetwork(snapshot_interval_bytes=1 << 30)
    network.stop_node(0)
    for _ in range(40):
        network.submit_requests(network.build_request(value=bytes(100_000)))
        network.run_until_commits()
    network.stop_node(1)
    network.run_for(5)
    network.delay_us, target_height = 50_000, network.get_height(2)
    network.start_node(0)
    network.run_until(lambda: network.list_sent(BlockQuery))
    # One block per round trip and source would take 2 s.
    network.run_until(lambda: network.get_height(0) >= target_height, timeout_s=0.8)
    network.run_until_commits()


def test_advised_sources_that_offer_and_do_not_deliver_are_replaced():
    network, withholders = build_network_with_snapshot(b"value", node_count=10), (1, 2)
    network.set_parameters([0], peers=withholders)
    network.drop_messages(
        lambda sender, _, message: (
            sender in withholders and isinstance(message, SyncResponse | ChunkResponse)
        )
    )
    network.start_node(0)
    run_until_installed(network, timeout_s=1)
    assert network.list_sent(SnapshotOffer, 1)


def count_served_bytes(network, source):
    served_bytes = Counter()
    for effect in network.list_effects(Send, source):
        if type(effect.message) is ChunkResponse:
            served_bytes[effect.destination] += len(effect.message.chunk)
    return served_bytes


@pytest.mark.parametrize(("member_count", "max_share"), [(1, 0.25), (5, 0.5)])
def test_flooding_members_share_a_bounded_rate_equally(member_count, max_share):
    network = build_network_with_snapshot(bytes(50_000), 7, egress_bytes_per_s=1_000_000)
    members, snapshot = (
        range(2, 2 + member_count),
        network.get_replica(1).tree.checkpoint.snapshot,
    )
    query = ChunkQuery(snapshot.height, len(snapshot.chunks) - 1)
    for _ in range(100):
        for member in members:
            for _ in range(member * member):
                network.deliver(member, 1, query)
        network.run_for(0.1)
    served_bytes, max_bytes = count_served_bytes(network, 1), 10_000_000 * max_share
    assert 0.6 * max_bytes < served_bytes.total() <= max_bytes + 100_000
    assert max(served_bytes.values()) - min(served_bytes[member] for member in members) <= 100_000
    network.run_for(30)
    queued_bytes = count_served_bytes(network, 1).total() - served_bytes.total()
    assert queued_bytes <= member_count * MAX_QUERY_COUNT * 50_000


def test_ranges_of_one_byte_are_charged_for_the_request_that_they_encode():
    network = ScriptedNetwork(snapshot_interval_bytes=1 << 30)
    network.submit_requests(network.build_request(command_count=1, value=bytes(MEBIBYTE)))
    network.run_until_commits(3)
    [header] = {item.header for item in network.list_sent(Proposal) if item.requests}
    for _ in range(1000):
        network.deliver(2, 1, BlockQuery(header.height, header.digest, 1000, 1, 0))
        network.run_for(0.0001)
    assert 20 < count_served_bytes(network, 1)[2] <= 55  # 500 MB/s for 0.1 s, and the burst


def test_lease_renewal_does_not_list_the_chain(monkeypatch):
    network = build_network_with_snapshot(b"value")
    pruned = network.get_replica(1).tree.pruned_blocks[0].header
    monkeypatch.delattr(BlockTree, "build_generation")
    for digest in (pruned.digest, bytes(32)):
        assert network.deliver(2, 1, BlockQuery(pruned.height, digest, 0, 0, 0)) == []
    monkeypatch.undo()
    network.run_until(lambda: network.get_replica(1).tree.retained_generations)


def test_member_that_renews_every_lease_retains_two_generations():
    network = build_network_with_snapshot(b"value")
    heights = set()
    for _ in range(40):
        heights.add(network.get_replica(1).tree.checkpoint_height)
        for height in sorted(heights):
            network.deliver(2, 1, ChunkQuery(height, 0))
        network.run_until_commits()
    assert len(heights) >= 10
    assert len(network.get_replica(1).tree.retained_generations) == 2


def test_listing_has_no_more_requests_than_one_block():
    """The transport charges the sender of a longer one for padding."""
    network = ScriptedNetwork(max_block_bytes=20_000, max_run_bytes=10_000)
    for _ in range(5):
        network.submit_requests(network.build_request(value=bytes(4_000)))
        network.run_until_commits()
    query = SyncQuery(network.get_replica(1).entry.certificates, bytes(32), 0)
    [effect] = network.deliver(2, 1, query)
    assert sum(len(proposal.requests) for proposal in effect.message.proposals) == 2


def test_leased_generations_are_replaced_only_after_their_tenure():
    network = build_network_with_snapshot(bytes(200_000))  # its tenure is 21 s
    heights, retained = set(), []
    for _ in range(35):
        heights.add(network.get_replica(1).tree.checkpoint_height)
        for height in heights:
            network.deliver(2, 1, ChunkQuery(height, 0, size_bytes=0))
        network.run_for(1)
        generations = network.get_replica(1).tree.retained_generations
        retained.append({item.checkpoint.snapshot.height for item in generations})
    assert len(retained[5]) == 2
    assert retained[5] == retained[19]
    assert retained[5].isdisjoint(retained[-1])


@pytest.mark.parametrize("request_count", [1, 3, 20])
def test_any_ranges_of_a_block_join_to_its_payload(request_count):
    network, generator = ScriptedNetwork(), random.Random(request_count)
    values = [generator.randbytes(generator.randrange(300)) for _ in range(request_count)]
    network.submit_requests(*[network.build_request(value=value) for value in values])
    network.run_until_commits(3)
    [proposal] = {item for item in network.list_sent(Proposal) if item.requests}
    coder, expected = network.shared.piece_coder, encode(proposal.requests)
    offsets = [0, 1, 2, *sorted(generator.choices(range(2, len(expected)), k=40)), 1 << 30]
    ranges = [coder.cut_range(proposal, start, stop) for start, stop in pairwise(offsets)]
    assert ranges == [(expected[start:stop], len(expected)) for start, stop in pairwise(offsets)]
    assert coder.join_ranges(proposal.header, [data for data, _ in ranges], []) == proposal


@pytest.mark.parametrize("value", [-(2**63), -1, 0, 2**64 - 1])
def test_query_fields_out_of_range_get_a_bounded_answer_or_none(value):
    network = build_network_with_snapshot(b"value")
    replica = network.get_replica(1)
    sync_query = SyncQuery(replica.entry.certificates, bytes(32), 15)
    block_query = BlockQuery(replica.tree.tip.height, replica.tree.tip.digest, 0, 100, 1)
    for query in (sync_query, block_query, ChunkQuery(replica.tree.checkpoint_height, 0)):
        for name in query.__struct_fields__:
            if type(getattr(query, name)) is int:
                assert len(network.deliver(2, 1, replace(query, **{name: value}))) <= 1
    network.run_until_commits()


def test_orphan_pool_keeps_the_lowest_certified_blocks_and_the_newest_others():
    network = ScriptedNetwork()
    network.run_until_commits(1)
    template = network.list_sent(Proposal)[-1].header
    pool = OrphanPool()
    for round_number in reversed(range(1, 61)):
        header = replace(template, round=round_number, payload_bytes=8 * MEBIBYTE)
        qc = replace(header.parent_qc, round=round_number, block_digest=header.digest)
        pool = pool.add_proposal(
            Proposal(header, ()), qc if round_number <= 40 else None, 8 * MEBIBYTE
        )
    rounds = [orphan.proposal.header.round for orphan in pool.orphans]
    assert rounds == [*range(1, 16), *range(61 - MAX_UNCERTIFIED_COUNT, 61)]
    assert pool.is_full(8 * MEBIBYTE)


@pytest.mark.parametrize(("payload_bytes", "expected_count"), [(0, 128), (MEBIBYTE, 63)])
def test_orphan_pool_keeps_more_uncertified_blocks_if_they_are_small(payload_bytes, expected_count):
    network = ScriptedNetwork()
    network.run_until_commits(1)
    template, pool = network.list_sent(Proposal)[-1].header, OrphanPool()
    for round_number in range(200):
        header = replace(template, round=round_number, payload_bytes=payload_bytes)
        pool = pool.add_proposal(Proposal(header, ()), None, 8 * MEBIBYTE)
    assert [orphan.round for orphan in pool.orphans] == [*range(200 - expected_count, 200)]


@pytest.mark.parametrize("are_leaders_correct", [True, False])
@pytest.mark.parametrize("certified_round_count", [0, 1])
def test_uncommitted_payload_is_bounded_while_views_fail(
    certified_round_count, are_leaders_correct, monkeypatch
):
    if not are_leaders_correct:
        monkeypatch.setattr("gact.consensus.proposer.may_carry_payload", lambda *_: True)
    network = ScriptedNetwork()
    network.drop_messages(
        lambda _, __, message: (
            type(message) is Vote and (message.round - 1) % 4 >= certified_round_count
        )
    )
    requests = []
    for view in range(1, 31):
        requests.append(network.build_request())
        network.submit_requests(*requests)
        network.run_to_round(4 * view + 1)
    for node in network.nodes.values():
        blocks = node.state.replica.tree.blocks
        views = {JOLTEON_VIEWS.get_view(block.round) for block in blocks if block.proposal.requests}
        assert max(views) == (MAX_FAILED_VIEW_COUNT, MAX_UNCOMMITTED_DEPTH)[certified_round_count]
    monkeypatch.undo()
    network.drop_messages(lambda *_: False)
    network.run_until(
        lambda: network.get_replica(0).tree.committed.heads[0].sequence == 30, timeout_s=6
    )


def test_pruning_keeps_the_blocks_from_three_views_before_the_tip_on():
    network = ScriptedNetwork()
    network.drop_messages(lambda _, __, message: type(message) is Vote and message.round != 41)
    network.run_to_round(4 * 20 + 1)
    tree = network.get_replica(0).tree
    assert tree.tip.round == 41
    rounds = [block.round for block in tree.blocks if block.round < 80]
    assert rounds == [0, 29, 33, 37, 41, 42, *range(45, 80, 4)]


def test_replayed_abandoned_proposal_is_stored_once():
    network = ScriptedNetwork()
    network.drop_messages(lambda _, __, message: type(message) is Vote and message.round != 41)
    network.run_to_round(141, timeout_s=200)
    proposal, record_count = network.list_sent(Proposal)[0], len(network.disks[0].records)
    for _ in range(100):
        network.deliver(1, 0, proposal)
    assert len(network.disks[0].records) == record_count + 1


@pytest.mark.parametrize("is_faulty", [False, True])
def test_long_transfer_finishes_while_a_member_renews_every_lease(is_faulty):
    """The transfer outlasts several snapshots, and each of them has a new value."""
    generator, heights = random.Random(1), set()
    network = build_network_with_snapshot(generator.randbytes(500_000), egress_bytes_per_s=200_000)
    for step in range(200):
        if step == 20:
            network.start_node(0)
        request = network.build_request(command_count=1, value=generator.randbytes(500_000))
        network.submit_requests(request, nodes=[1, 2, 3])
        heights.add(network.get_replica(1).tree.checkpoint_height)
        if is_faulty:
            network.drop_messages(lambda sender, destination, _: (sender, destination) == (3, 0))
            for source in (1, 2):
                for height in (min(heights), max(heights)):
                    network.deliver(3, source, ChunkQuery(height, 0))
        network.run_for(1)
        network.transcript.clear()
    assert network.get_height(0) > 0
