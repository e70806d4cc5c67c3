"""Nodes that share a host's link fetch from each other before they fetch over it."""

from collections import Counter

from gact.replication.messages.blocks import Proposal
from gact.replication.messages.payloads import PayloadQuery, PayloadResponse
from gact.replication.messages.rounds import Vote
from gact.replication.messages.sync import ChunkResponse, SyncQuery, SyncResponse
from tests.support.scripted_network import ScriptedNetwork

HOST_NODE_COUNT = 25
NODE_COUNT = 4 * HOST_NODE_COUNT


def get_host(node):
    return node // HOST_NODE_COUNT


def build_network(**settings):
    """Return a network with 500 kB blocks, and a host that has no leader of the first 3 views."""
    locations = tuple((0, get_host(node)) for node in range(NODE_COUNT))
    network = ScriptedNetwork(NODE_COUNT, locations=locations, max_block_bytes=8 << 20, **settings)
    network.set_parameters(batch_limit=2)
    network.run_for(0.1)
    network.submit_requests(*(network.build_request(value=bytes(250_000)) for _ in range(24)))
    host = min(set(range(4)) - {get_host(network.get_leader(view)) for view in (1, 2, 3)})
    return network, range(host * HOST_NODE_COUNT, (host + 1) * HOST_NODE_COUNT)


def count_deliveries(network, nodes, message_type, is_dropped=lambda *delivery: False):
    counts = Counter()

    def intercept(sender, destination, message):
        if is_dropped(sender, destination, message):
            return []
        if destination in nodes and isinstance(message, message_type):
            counts["local" if get_host(sender) == get_host(destination) else "remote"] += 1
        return [message]

    network.intercept = intercept
    return counts


def have_voted(network, nodes, round_number):
    return all(round_number in [v.round for v in network.list_sent(Vote, node)] for node in nodes)


def test_few_copies_cross_the_link_of_a_host_without_relays():
    network, nodes = build_network()
    counts = count_deliveries(
        network,
        nodes,
        PayloadResponse,
        lambda _, node, message: node in nodes and type(message) is Proposal,
    )
    # Without one more host there is no quorum, so the round waits for `nodes`.
    for node in [node for node in range(NODE_COUNT) if node not in nodes][::5]:
        if node != network.get_leader(1):
            network.stop_node(node)
    network.run_to_round(3)
    network.run_for(0.05)
    counts.clear()
    network.run_to_round(4)
    network.run_for(0.05)
    assert 1 <= counts["remote"] <= 5
    assert 16 <= counts.total() <= HOST_NODE_COUNT + 5


def test_payload_arrives_although_the_rest_of_the_host_withholds_it():
    network, nodes = build_network(round_interval_us=1_500_000)
    network.drop_messages(
        lambda sender, node, message: (
            node == nodes[0] and (sender in nodes or type(message) is Proposal)
        )
    )
    network.run_to_round(4)
    assert have_voted(network, nodes, 3)


def test_first_proposal_after_a_late_qc_waits_for_the_clients():
    network, _ = build_network()
    network.run_to_round(4)
    network.drop_messages(lambda sender, destination, message: type(message) is Vote)
    network.run_for(1)
    for node in range(NODE_COUNT):
        network.deliver(node, network.get_leader(1), network.list_sent(Vote, node)[-1])
    for duration_s, expected_round in ((0.09, 4), (0.02, 5)):
        network.run_for(duration_s)
        assert network.list_sent(Proposal)[-1].header.round == expected_round


def test_first_proposal_after_a_tc_does_not_wait():
    network, _ = build_network()
    network.stop_node(network.get_leader(1))
    network.run_until(lambda: network.list_trace_events("view_change", network.get_leader(2)))
    network.run_for(0.01)
    assert 5 in {proposal.header.round for proposal in network.list_sent(Proposal)}


def delay_proposals(network, node, round_count):
    """Deliver each proposal to `node` with the one that is `round_count` rounds later."""
    held = []

    def intercept(sender, destination, message):
        if destination != node or type(message) is not Proposal:
            return [] if type(message) is PayloadResponse else [message]
        held.append(message)
        return [held.pop(0)] if len(held) > round_count else []

    network.intercept = intercept


def test_node_whose_relay_is_late_fetches_nothing():
    network, nodes = build_network(relay_bytes_per_s=50_000_000)
    delay_proposals(network, nodes[-1], 1)
    network.run_to_round(4)
    network.transcript.clear()
    network.run_for(3)
    assert network.get_height(nodes[-1]) >= network.get_height(nodes[0]) - 2
    assert not network.list_sent(SyncQuery | PayloadQuery, nodes[-1])


def test_old_proposals_do_not_postpone_a_distant_catch_up():
    network, nodes = build_network()
    network.stop_node(nodes[-1])
    network.run_to_round(20)
    proposals = {proposal.header.round: proposal for proposal in network.list_sent(Proposal)}
    network.start_node(nodes[-1])
    for round_number in range(2, 8):
        network.deliver(nodes[0], nodes[-1], proposals[round_number])
        network.run_for(0.08)
    assert network.get_height(nodes[-1]) >= 18


def test_restarted_nodes_catch_up_mostly_from_their_own_host():
    network, nodes = build_network(snapshot_interval_block_count=4)
    for node in nodes[::3]:
        network.stop_node(node)
    network.run_to_round(20)
    counts = count_deliveries(network, nodes, SyncResponse | ChunkResponse)
    for node in nodes[::3]:
        network.start_node(node)
    network.run_for(2)
    assert len(network.list_trace_events("caught_up")) == len(nodes[::3])
    assert counts["local"] > 2 * counts["remote"]


def test_restarted_node_catches_up_although_its_host_withholds_everything():
    network, nodes = build_network(snapshot_interval_block_count=4)
    network.stop_node(nodes[0])
    network.run_to_round(20)
    counts = count_deliveries(
        network,
        nodes[:1],
        SyncResponse | ChunkResponse,
        lambda sender, destination, _: sender in nodes and destination == nodes[0],
    )
    network.start_node(nodes[0])
    network.run_until(lambda: network.list_trace_events("caught_up"), timeout_s=10)
    assert counts["remote"]


def test_lowest_relay_rate_commits_on_shared_links():
    locations = tuple((0, node // 4) for node in range(8))
    network = ScriptedNetwork(8, locations=locations, relay_bytes_per_s=1)
    network.submit_requests(network.build_request())
    assert network.shared.relay_tree.estimate_transfer_us(1) == 1_000_000
    assert network.run_until_commits(2) < 10
