from collections import Counter

from msgspec.structs import replace

from gact.core.effects import Multicast
from gact.replication.effects import Commit
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.payloads import PayloadQuery, PayloadResponse
from gact.replication.messages.sync import SyncResponse
from gact.replication.payloads.relay_tree import RelayTree
from gact.spec.experiment import build_cluster_config
from gact.spec.loading import build_experiment
from tests.support.scripted_network import ScriptedNetwork


def build_loaded_network(node_count, **settings):
    network = ScriptedNetwork(node_count, direct_broadcast_bytes=0, **settings)
    network.set_parameters(batch_limit=2)
    network.run_for(0.1)
    network.submit_requests(*(network.build_request() for _ in range(20)))
    return network


def test_each_node_gets_one_copy_and_sends_at_most_sqrt_n():
    network = build_loaded_network(49)
    sent, received = Counter(), Counter()

    def count_payloads(sender, destination, message):
        if isinstance(message, Proposal) and message.header.round == 3:
            sent[sender] += 1
            received[destination] += 1
        return [message]

    network.intercept = count_payloads
    network.run_to_round(4)
    assert list(received.values()) == [1] * 48
    assert max(sent.values()) == 7


def test_relays_forward_within_their_region():
    network = build_loaded_network(30, locations=tuple((node % 3, 0) for node in range(30)))
    network.run_to_round(4)
    links = [
        (node, child)
        for _, node, effect in network.transcript
        if isinstance(effect, Multicast) and node != effect.message.header.proposer
        for child in effect.destinations
    ]
    assert links
    assert all(relay % 3 == child % 3 for relay, child in links)


def test_crashed_nodes_are_not_selected_as_relays():
    network = build_loaded_network(31)
    for node in [node for node in range(31) if node != network.get_leader(1)][::3]:
        network.stop_node(node)
    network.run_to_round(4)
    relays = {
        effect.message.header.round: set(effect.destinations)
        for effect in network.list_effects(Multicast, network.get_leader(1))
    }
    assert not relays[2] <= set(network.nodes)
    assert relays[3] | relays[4] <= set(network.nodes)
    network.run_for(0.3)
    assert {query.round for query in network.list_sent(PayloadQuery)} == {2, 3}


def test_payload_arrives_although_f_relays_and_all_advised_peers_withhold_it():
    network = build_loaded_network(31)
    leaders = [network.get_leader(view) for view in (1, 2, 3)]
    faulty = tuple(node for node in range(31) if node not in leaders)[::3]
    network.set_parameters(peers=faulty)
    network.drop_messages(lambda sender, destination, message: sender in faulty)
    network.run_to_round(10)
    assert len(faulty) == network.config.f
    assert network.list_sent(PayloadResponse)
    assert not network.list_trace_events("view_change")
    assert network.list_effects(Commit, leaders[0])[-1].proposal.requests


def test_default_fetch_leaves_half_a_round_at_1000_nodes_and_full_load():
    config = build_cluster_config(build_experiment({"cluster": {"node_count": 1000}}))
    header = replace(ScriptedNetwork().shared.validator.genesis.block.header, payload_bytes=550_000)
    delay_us = RelayTree(config).estimate_delay_us(header)
    assert delay_us < config.round_interval_us // 2


def test_repeated_query_gets_one_copy_of_the_payload():
    network = build_loaded_network(7)
    responses = Counter()

    def repeat_queries(sender, destination, message):
        if isinstance(message, PayloadResponse):
            responses[sender, destination, message.proposal.header.round] += 1
        if isinstance(message, Proposal) and sender != message.header.proposer:
            return []
        return [message] * (5 if isinstance(message, PayloadQuery) else 1)

    network.intercept = repeat_queries
    network.run_to_round(4)
    assert set(responses.values()) == {1}


def test_advised_relays_are_recent_voters_in_at_most_a_quarter_of_the_groups():
    network = ScriptedNetwork(64)
    genesis = network.shared.validator.genesis.block.header
    parent_qc = replace(genesis.parent_qc, voters=b"\x7f" + b"\xff" * 7)
    header = replace(genesis, round=1, proposer=0, parent_qc=parent_qc)
    peers = range(7, 64, 8)
    assert set(RelayTree(network.config).select_relays(header, peers)) & set(peers) == {15, 23}


def test_waiters_get_their_payload_when_it_arrives_and_no_other():
    network = build_loaded_network(7)
    source, *requesters = [node for node in range(7) if node != network.get_leader(1)]
    held = {}

    def hold_proposals(sender, destination, message):
        if destination == source and isinstance(message, Proposal | PayloadResponse):
            proposal = getattr(message, "proposal", message)
            held[proposal.header.round] = proposal
            return []
        return [message]

    network.run_to_round(2)
    network.run_for(0.05)
    network.intercept = hold_proposals
    network.run_until(lambda: 3 in held)
    network.run_for(0.01)
    network.transcript.clear()
    queries = [PayloadQuery(3, held[3].header.digest)] * 3
    queries += [PayloadQuery(3, bytes(32)), PayloadQuery(4, bytes(32))]
    for _ in range(7):  # more than the ring buffer holds
        for requester, query in zip(requesters, queries, strict=True):
            network.deliver(requester, source, query)
    assert not network.list_sent(PayloadResponse, source)
    for _ in range(2):
        network.deliver(network.get_leader(1), source, held[3])
        network.run_for(0.001)
    answers = [
        effect.destinations
        for effect in network.list_effects(Multicast, source)
        if effect.message == PayloadResponse(held[3])
    ]
    assert answers == [(requester,) for requester in requesters[:3]]


def test_node_that_lacks_several_ancestors_fetches_no_payload():
    network = build_loaded_network(7)
    lagging = network.get_leader(5)
    network.drop_messages(
        lambda _, destination, message: (
            destination == lagging
            and isinstance(message, Proposal | PayloadResponse | SyncResponse)
        )
    )
    network.run_to_round(10)
    rounds = {query.round for query in network.list_sent(PayloadQuery, lagging)}
    assert rounds == {network.get_replica(lagging).tree.tip.round + gap for gap in (1, 2)}
