import pytest
from msgspec.structs import replace

from gact.replication.messages.blocks import Proposal
from gact.replication.messages.rounds import Vote
from gact.replication.messages.sync import BlockQuery, ChunkResponse, SnapshotOffer, SyncResponse
from gact.replication.sync.snapshot_transfer import is_valid_offer
from tests.replication.test_certificates import list_mutations
from tests.support.scripted_network import ScriptedNetwork


@pytest.mark.parametrize("is_sync_first", [True, False])
def test_block_from_both_sync_and_proposal_is_applied_once(is_sync_first):
    network = ScriptedNetwork()
    lagging = network.get_leader(3)
    held = {Proposal: [], SyncResponse: []}

    def hold_blocks(sender, destination, message):
        if destination == lagging and type(message) in held:
            held[type(message)].append((sender, message))
            return []
        return [message]

    network.intercept = hold_blocks
    network.submit_requests(network.build_request())
    network.run_until(lambda: held[SyncResponse])
    order = [SyncResponse, Proposal] if is_sync_first else [Proposal, SyncResponse]
    for message_type in order:
        for sender, message in list(held[message_type]):
            network.deliver(sender, lagging, message)
        assert network.get_height(lagging) >= 3
    heights = [header.height for header in network.list_committed_headers(lagging)]
    assert heights == list(range(1, len(heights) + 1))
    assert not network.has_fork()


def build_pruned_network():
    network = ScriptedNetwork(7, snapshot_interval_block_count=8)
    network.stop_node(0)
    network.submit_requests(network.build_request(value=b"stored"))
    network.run_until_commits(30)
    return network


def test_node_beyond_the_retained_blocks_installs_a_snapshot_despite_lying_sources():
    network = build_pruned_network()
    liars = []

    def corrupt_chunks(sender, destination, message):
        if isinstance(message, ChunkResponse):
            if sender not in liars and len(liars) < 2:
                liars.append(sender)
            if sender in liars:
                return [replace(message, chunk=message.chunk + b"x")]
        return [message]

    network.intercept = corrupt_chunks
    network.start_node(0)
    network.run_until_commits(4, timeout_s=10)
    assert len(liars) == 2
    assert network.list_trace_events("snapshot_installed", 0)
    assert not network.has_fork()


def test_each_changed_field_of_a_snapshot_offer_is_refused():
    network = build_pruned_network()
    network.start_node(0)
    network.run_until(lambda: network.list_sent(SnapshotOffer))
    offer = network.list_sent(SnapshotOffer)[0]
    assert is_valid_offer(offer, network.shared)
    assert not any(is_valid_offer(mutation, network.shared) for mutation in list_mutations(offer))


def test_retained_blocks_stay_bounded():
    network = ScriptedNetwork(snapshot_interval_block_count=8)
    network.run_until_commits(100)
    tree = network.get_replica(0).tree
    assert len(tree.build_generation().blocks) <= 8 + 6 + 3
    assert len(tree.blocks) <= 3


def submit_block(network, value_bytes):
    for session in (0, 1):
        network.submit_requests(network.build_request(session, 2, bytes(value_bytes)))


@pytest.mark.parametrize("value_bytes", [1, 600_000])
def test_sync_advances_when_the_response_holds_only_a_known_block(value_bytes):
    network = ScriptedNetwork()
    lagging, other = network.get_leader(3), network.get_leader(2)
    submit_block(network, value_bytes)
    network.run_until(lambda: network.list_sent(Vote, lagging))
    network.stop_node(lagging)  # it holds block 1 without its QC
    submit_block(network, value_bytes)
    network.run_to_round(4)
    network.stop_node(other)  # from here on, only f = 1 node is down
    network.start_node(lagging)
    network.run_until_commits()
    assert network.list_sent(SyncResponse)
    assert not network.has_fork()


@pytest.mark.parametrize("value_bytes", [1, 600_000])
def test_sync_advances_from_an_abandoned_tip(value_bytes):
    network = ScriptedNetwork(7, snapshot_interval_bytes=1 << 30)
    first, second = network.get_leader(1), network.get_leader(2)
    submit_block(network, value_bytes)
    # Block 1 is certified, but not committed. Only `second` learns the QC of its child (round 5).
    network.drop_messages(lambda _, __, message: type(message) is Vote and message.round == 2)
    network.run_until(lambda: network.nodes[second].get_status().round == 6)
    network.drop_messages(lambda sender, destination, _: second in (sender, destination))
    submit_block(network, value_bytes)
    network.run_until(lambda: network.get_height(first) >= 3)
    for node in [node for node in range(7) if node != second][:2]:
        network.stop_node(node)
    network.drop_messages(lambda *_: False)
    network.run_until_commits()
    assert network.list_sent(SyncResponse)
    assert not network.has_fork()


def test_sync_passes_a_listed_block_that_was_abandoned():
    """The round trip exceeds the probe interval, so a query for that block is always pending."""
    network = ScriptedNetwork(7, base_timeout_us=1_000_000, snapshot_interval_bytes=1 << 30)
    first, second, lagging = (network.get_leader(view) for view in (1, 2, 7))
    # Only `second` learns the QC of its block of round 5.
    network.drop_messages(lambda _, __, message: type(message) is Vote and message.round == 2)
    network.run_to_round(2)
    network.stop_node(lagging)
    submit_block(network, 600_000)
    network.run_until(lambda: network.nodes[second].get_status().round == 6)
    tree = network.get_replica(second).tree
    assert tree.tip.header.payload_bytes
    network.stop_node(second)
    network.drop_messages(lambda sender, *_: sender == second)
    network.run_until(lambda: network.get_height(first) >= 3)
    stale_listing = SyncResponse((Proposal(tree.tip.header, ()),), tree.tip_qc)

    def replace_listing(sender, destination, message):
        is_listing = type(message) is SyncResponse
        return [replace(stale_listing, query_id=message.query_id) if is_listing else message]

    network.intercept, network.delay_us = replace_listing, 2_000_000
    network.set_parameters(timeout_ms=6000)
    network.start_node(lagging)
    network.run_until(lambda: network.list_sent(BlockQuery, lagging))
    network.run_for(2)
    assert network.get_replica(lagging).tree.tip.round == 1
    network.drop_messages(lambda *_: False)
    network.run_until_commits()
    assert not network.has_fork()


@pytest.mark.parametrize("is_anchor_held", [True, False])
@pytest.mark.parametrize("value_bytes", [1, 600_000])
def test_sync_advances_from_an_abandoned_tip_above_a_snapshot(is_anchor_held, value_bytes):
    """The tip of round 9 is a child or a rival of the anchor, which has round and height 6."""
    network = ScriptedNetwork(7, snapshot_interval_block_count=6, snapshot_interval_bytes=1 << 30)
    anchor_leader, lagging = network.get_leader(2), network.get_leader(3)
    network.run_until(lambda: network.nodes[anchor_leader].get_status().round == 6)
    network.drop_messages(lambda _, destination, __: destination == lagging and not is_anchor_held)
    network.run_until(lambda: network.nodes[anchor_leader].get_status().round == 7)
    if is_anchor_held:
        network.drop_messages(lambda _, __, message: type(message) is Vote and message.round == 7)
    else:
        network.drop_messages(lambda sender, destination, _: anchor_leader in (sender, destination))
    network.run_until(lambda: network.get_replica(lagging).tree.tip.round == 9)
    network.drop_messages(lambda sender, destination, _: lagging in (sender, destination))
    submit_block(network, value_bytes)
    others = [node for node in range(7) if node != lagging]
    network.run_until(lambda: all(network.disks[node].checkpoint for node in others))
    anchor, tree = (
        network.disks[others[0]].checkpoint.offer.anchor,
        network.get_replica(lagging).tree,
    )
    assert tree.committed.round < anchor.round < tree.tip.round
    assert bool(tree.find_block(anchor.digest)) == is_anchor_held
    for node in others:
        network.stop_node(node)
    for node in others[2:]:
        network.start_node(node)  # it now lacks the blocks up to the anchor
    network.drop_messages(lambda *_: False)
    network.run_until_commits()
    assert bool(network.list_trace_events("snapshot_installed", lagging)) != is_anchor_held
    assert not network.has_fork()
