"""Striped payloads, with the real code and real signatures of pieces."""

import random
from collections import Counter
from itertools import combinations, product

import numpy as np
import pytest
from msgspec.structs import replace

from gact.core.effects import Multicast, Persist
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.payloads import PayloadQuery, PayloadResponse, Piece, PieceQuery
from gact.replication.messages.rounds import Vote
from gact.replication.messages.sync import SyncQuery, SyncResponse
from gact.replication.payloads import coders, piece_receiver
from gact.replication.payloads.piece_sender import PIECE_ORIGINS, build_transmissions
from gact.replication.payloads.relay_tree import RelayTree
from gact.replication.payloads.stripe_layout import OPEN_ROUND_COUNT, StripeLayout
from gact.replication.payloads.stripe_plans import MAX_EXPANSION, StripePlan, StripePlanner
from gact.replication.quorum.statements import build_piece_statement
from gact.spec.experiment import build_cluster_config
from gact.spec.loading import build_experiment
from tests.support.scripted_network import ScriptedNetwork

THREE_ZONES = tuple((node % 3, 0) for node in range(24))


def build_loaded_network(node_count=24, locations=THREE_ZONES, **settings):
    network = ScriptedNetwork(
        node_count, direct_broadcast_bytes=0, min_striped_bytes=1, locations=locations, **settings
    )
    network.set_parameters(batch_limit=2)
    network.run_for(0.1)
    network.submit_requests(*(network.build_request(value=b"v" * 500) for _ in range(40)))
    return network


def get_layout(network):
    return network.shared.relay_tree.stripe_layout


def list_leader_pieces(network, round_number):
    """Return each root with its piece."""
    return [
        (root, effect.message)
        for _, node, effect in network.transcript
        if isinstance(effect, Multicast) and isinstance(effect.message, Piece)
        if (node, round_number) == (effect.message.header.proposer, effect.message.header.round)
        for root in effect.destinations
    ]


def list_stored_proposals(network, round_number):
    records = (effect.record for effect in network.list_effects(Persist))
    proposals = [record for record in records if isinstance(record, Proposal)]
    return [proposal for proposal in proposals if proposal.header.round == round_number]


def withhold_payloads(network, nodes):
    types = Piece | Proposal | PayloadResponse
    network.drop_messages(lambda sender, _, message: sender in nodes and isinstance(message, types))


def sign_piece(network, piece, index):
    digest = network.shared.piece_coder.hash_data(piece.data, index)
    statement = build_piece_statement(network.config.cluster_id, piece, digest)
    signer = network.scheme.get_signer(piece.header.proposer)
    return replace(piece, signature=signer.sign(statement))


class Follower:
    """A node that has the header of round 2, and gets only the pieces that a test delivers."""

    def __init__(self):
        self.network = network = build_loaded_network(8, ())
        network.drop_messages(lambda *delivery: isinstance(delivery[2], Piece))
        network.run_to_round(2)
        self.leader = network.get_leader(1)
        self.proposal, _ = PIECE_ORIGINS.get_value(network.list_sent(Piece)[0])
        *self.roots, self.node = get_layout(network).list_roots(self.leader, range(7))

    def encode_pieces(self, proposal=None, plan=(3, 6)):
        environment, shared = self.network.nodes[self.leader].environment, self.network.shared
        arguments = proposal or self.proposal, StripePlan(*plan), 0, self.roots
        return [effect.message for effect in build_transmissions(shared, environment, *arguments)]

    def deliver_pieces(self, pieces):
        """Return the proposals that the node stores. `pieces` are by index."""
        for index, piece in pieces.items():
            self.network.deliver(self.roots[index], self.node, piece)
        return list_stored_proposals(self.network, 2)[1:]

    def alter_proposal(self):
        (request,) = self.proposal.requests
        commands = replace(request.commands, values=b"w" * len(request.commands.values))
        return Proposal(self.proposal.header, (replace(request, commands=commands),))


def test_each_node_gets_each_piece_once_and_a_piece_enters_a_zone_once():
    network, received, entering = build_loaded_network(), Counter(), Counter()

    def count_pieces(sender, destination, message):
        if isinstance(message, Piece) and message.header.round == 3:
            received[destination, message.data] += 1
            entering[destination % 3, message.data] += sender % 3 != destination % 3
        return [message]

    network.intercept = count_pieces
    network.run_to_round(5)
    (_, piece), *others = list_leader_pieces(network, 3)
    assert piece.data_count == piece.sent_count == len(others) + 1 > 1
    assert list(received.values()) == [1] * 23 * piece.data_count
    assert max(entering.values()) == 1
    assert len(list_stored_proposals(network, 3)) == 24
    assert not network.list_sent(PieceQuery) and not network.list_sent(PayloadQuery)


@pytest.mark.parametrize("indexes", list(combinations(range(5), 3)), ids=str)
def test_inconsistent_encoding_gives_the_headers_payload_or_none(indexes):
    follower = Follower()
    pieces = follower.encode_pieces()
    pieces[4] = follower.encode_pieces(follower.alter_proposal())[4]
    stored = follower.deliver_pieces({index: pieces[index] for index in indexes})
    assert stored == ([] if 4 in indexes else [follower.proposal])
    assert len(follower.network.list_sent(Vote, follower.node)) == 1 + len(stored)
    follower.network.run_for(0.001)
    assert bool(follower.network.list_sent(PayloadQuery, follower.node)) == (4 in indexes)


def test_consistent_encoding_of_other_requests_is_not_accepted():
    follower = Follower()
    pieces = follower.encode_pieces(follower.alter_proposal())
    assert follower.deliver_pieces(dict(enumerate(pieces))) == []


@pytest.mark.parametrize(
    "changes",
    [
        {"data": b"x"},
        {"signature": bytes(8)},
        {"attempt": 1},
        {"sent_count": 5},
        {"data_count": 1},
        {"is_packed": True},
    ],
    ids=str,
)
def test_altered_piece_neither_counts_nor_displaces_the_real_one(changes):
    follower = Follower()
    pieces = follower.encode_pieces()
    assert not follower.deliver_pieces(
        {0: replace(pieces[0], **changes), 1: pieces[1], 2: pieces[2]}
    )
    assert follower.deliver_pieces({0: pieces[0]}) == [follower.proposal]


def test_repeated_piece_and_piece_of_another_stripe_do_not_count():
    follower = Follower()
    pieces = follower.encode_pieces()
    for delivered in (
        {0: pieces[0]},
        {0: pieces[0]},
        {1: pieces[0]},
        {1: pieces[2]},
        {2: pieces[2]},
    ):
        assert not follower.deliver_pieces(delivered)
    assert follower.deliver_pieces({5: pieces[5]}) == [follower.proposal]


@pytest.mark.parametrize(
    "changes",
    [
        {"data_count": 0},
        {"data_count": -1},
        {"sent_count": 8},
        {"data_count": 1, "sent_count": 7},
        {"data_count": 1 << 62, "sent_count": 1 << 62},
        {"attempt": -1},
        {"attempt": 1 << 62},
        {"data": b""},
        {"data": bytes(5000)},
    ],
    ids=lambda changes: "-".join(changes),
)
def test_signed_piece_with_illegal_fields_is_not_relayed(changes):
    follower = Follower()
    network, piece = follower.network, follower.encode_pieces()[0]
    illegal = sign_piece(network, replace(piece, **changes), 0)
    assert network.deliver(follower.leader, follower.roots[0], illegal) == []
    assert network.deliver(follower.leader, follower.roots[0], piece) != []


def test_signed_piece_beyond_the_announced_stripes_is_not_relayed():
    follower = Follower()
    network, pieces = follower.network, follower.encode_pieces(plan=(3, 4))
    assert network.deliver(follower.leader, follower.roots[4], pieces[4]) == []
    assert network.deliver(follower.leader, follower.roots[3], pieces[3]) != []


def test_second_encoding_of_a_round_is_ignored():
    follower = Follower()
    first, second = follower.encode_pieces(), follower.encode_pieces(plan=(2, 6))
    assert not follower.deliver_pieces({0: first[0], 1: second[1], 2: second[2]})
    assert follower.deliver_pieces({1: first[1], 2: first[2]}) == [follower.proposal]


def test_piece_whose_key_equals_that_of_an_earlier_round_opens_its_own_collection():
    """Faulty leaders find two such headers with a few thousand signatures."""
    network, last_round = ScriptedNetwork(7), 2 + OPEN_ROUND_COUNT
    network.run_to_round(last_round - 1)
    network.run_until(lambda: network.list_sent(Proposal)[-1].header.round == last_round)
    headers = {item.header.round: item.header for item in network.list_sent(Proposal)}

    def build_pieces(header):
        for count in range(1 << 13):
            variant = network.sign_header(replace(header, command_count=count))
            piece = Piece(variant, 2, 6, 0, b"x", b"")
            yield piece_receiver._compute_key(piece), piece

    earlier, later = (dict(build_pieces(headers[number])) for number in (2, last_round))
    key, layout = min(earlier.keys() & later.keys()), get_layout(network)
    node, *relays = sorted(set(range(7)) - {headers[2].proposer, headers[last_round].proposer})
    for relay, piece in zip(relays, (earlier[key], later[key]), strict=False):
        index = layout.get_index(layout.stripes[relay], piece.header.proposer)
        network.deliver(relay, node, sign_piece(network, piece, index))
    assert network.nodes[node].environment.load_slot(coders._PIECES) == {last_round: {index: b"x"}}


def count_collected_pieces(network, node):
    return sum(map(len, network.nodes[node].environment.load_slot(coders._PIECES).values()))


def test_incomplete_pieces_are_freed_at_the_commit_and_later_ones_are_only_relayed():
    follower = Follower()
    network, pieces = follower.network, follower.encode_pieces()
    follower.deliver_pieces({0: pieces[0]})
    assert count_collected_pieces(network, follower.node) == 1
    network.run_until(lambda: network.get_replica(follower.node).tree.committed.round >= 2)
    assert count_collected_pieces(network, follower.node) == 0
    for index in (1, 2):
        follower.deliver_pieces({index: pieces[index]})
        assert count_collected_pieces(network, follower.node) == 0
    assert network.deliver(follower.leader, follower.roots[0], pieces[0]) != []


def test_group_with_a_silent_relay_fetches_only_its_piece():
    network = build_loaded_network()
    layout, leader = get_layout(network), network.get_leader(1)
    (relay,) = layout.list_roots(leader, [0], offset=1)
    withhold_payloads(network, {relay})
    network.run_for(0.6)
    assert len(list_stored_proposals(network, 2)) == 24
    assert len(network.list_sent(PieceQuery)) == 7
    assert not network.list_sent(PayloadResponse)


def test_group_whose_sources_of_pieces_are_silent_fetches_whole_copies():
    network = build_loaded_network()
    layout, leader = get_layout(network), network.get_leader(1)
    group = layout.groups[layout.group_indexes[layout.list_roots(leader, [0], offset=1)[0]]]
    (relay,) = layout.list_roots(leader, [0], offset=1)

    def is_lost(sender, destination, message):
        is_fetched = destination in group and destination != relay and sender not in group
        is_relayed = sender == relay
        is_first = isinstance(message, Piece) and PIECE_ORIGINS.get_value(message)[1] == 0
        return is_first and (is_fetched or is_relayed)

    network.drop_messages(is_lost)
    network.run_for(0.6)
    assert len(list_stored_proposals(network, 2)) == 24
    assert len(network.list_sent(PayloadResponse)) == 7


def test_zone_whose_relays_deliver_nothing_follows_by_the_pieces_of_another_zone():
    network = build_loaded_network(28, tuple((node % 4, 0) for node in range(28)))
    leaders = {network.get_leader(view) % 4 for view in (1, 2)}
    zone = range(min({0, 1, 2, 3} - leaders), 28, 4)
    withhold_payloads(network, zone)
    network.run_to_round(8)
    assert all(len(list_stored_proposals(network, number)) == 28 for number in range(2, 6))
    assert not network.list_sent(SyncQuery)


def test_node_whose_repairs_keep_failing_pauses_them():
    network = build_loaded_network()
    leaders = [network.get_leader(view) for view in range(1, 6)]
    node = min(set(range(24)) - set(leaders))
    types = Piece | Proposal | PayloadResponse | SyncResponse
    network.drop_messages(lambda _, target, message: target == node and isinstance(message, types))
    network.run_to_round(18)
    assert network.list_sent(Piece)[-1].header.round >= 17
    assert {query.round for query in network.list_sent(PieceQuery, node)} == set(range(2, 9))


def test_repairs_of_a_certified_round_end_while_the_node_is_isolated():
    network = build_loaded_network()
    node = min(set(range(24)) - {network.get_leader(1)})
    types = Piece | PayloadResponse | SyncResponse

    def is_lost(sender, destination, message):
        is_first_stripe = get_layout(network).stripe_bits[sender] == first_bit
        return destination == node and isinstance(message, types) and not is_first_stripe

    first_bit = 1 << get_layout(network).get_stripe(0, network.get_leader(1))
    network.drop_messages(is_lost)
    network.run_until(lambda: network.get_replica(node).entry.high_qc.round == 2)
    network.drop_messages(lambda _, destination, __: destination == node)
    network.run_for(5)
    query_count = len(network.list_sent(PieceQuery, node))
    network.run_for(5)
    assert 0 < query_count == len(network.list_sent(PieceQuery, node))


def test_relay_answers_for_an_earlier_round_after_a_later_one():
    network = build_loaded_network()
    network.run_to_round(4)
    (root, _), (requester, _) = list_leader_pieces(network, 2)[:2]
    answers = [network.deliver(requester, root, PieceQuery(item, False)) for item in (3, 2, 3, 2)]
    assert [len(effects) for effects in answers] == [1, 1, 0, 0]


def test_relay_answers_each_requester_once_per_round():
    network = build_loaded_network()
    network.run_for(0.4)
    (root, piece), (requester, _) = list_leader_pieces(network, 2)[:2]
    answers = [
        [effect.message for effect in network.deliver(requester, root, PieceQuery(number, False))]
        for number in (-2, 1, 6, 1 << 63, 2, 2)
    ]
    assert answers == [[], [], [], [], [piece], []]


def test_leader_adds_parity_while_a_root_withholds_and_drops_it_afterwards():
    network = build_loaded_network()
    leaders = [network.get_leader(view) for view in range(1, 4)]
    layout = get_layout(network)
    faulty = {layout.list_roots(leader, [0])[0] for leader in leaders} - set(leaders)
    assert layout.list_roots(leaders[0], [0])[0] in faulty
    withhold_payloads(network, faulty)
    network.run_for(0.6)
    assert len(list_stored_proposals(network, 2)) == 24
    assert {piece.attempt for _, piece in list_leader_pieces(network, 2)} == {0, 1}
    network.run_to_round(12)
    for round_number in (3, 4, 10, 11):
        pieces = [piece for _, piece in list_leader_pieces(network, round_number)]
        assert all(item.sent_count > item.data_count and not item.attempt for item in pieces)
    withhold_payloads(network, ())
    network.submit_requests(*(network.build_request() for _ in range(100)))
    network.run_to_round(130)
    assert network.list_sent(Piece)[-1].sent_count == network.list_sent(Piece)[-1].data_count
    assert not network.list_trace_events("view_change")


def test_no_view_fails_although_f_nodes_and_all_advised_peers_withhold():
    network = build_loaded_network()
    leaders = [network.get_leader(view) for view in range(1, 5)]
    faulty = tuple(node for node in range(24) if node not in leaders)[:7]
    network.set_parameters(peers=faulty)
    withhold_payloads(network, faulty)
    network.run_to_round(16)
    assert not network.list_trace_events("view_change") and not network.has_fork()


def test_single_request_goes_in_whole_copies_after_two_views_without_a_commit():
    network = build_loaded_network()
    network.drop_messages(lambda *delivery: isinstance(delivery[2], Piece | PayloadResponse))
    network.run_until_commits(2, timeout_s=7)
    assert set(network.list_trace_events("view_change")) == {1, 2}
    assert network.list_committed_headers(0)[1].command_count == 2


def test_last_attempt_bypasses_a_group_of_faulty_roots():
    network = build_loaded_network(60, ())
    layout, leader = get_layout(network), network.get_leader(1)
    faulty = set(layout.list_roots(leader, range(layout.stripe_count - 1)))

    def is_lost(sender, destination, message):
        is_first_hop = isinstance(message, Piece) and sender == leader and destination in faulty
        return is_first_hop or isinstance(message, PayloadResponse)

    network.drop_messages(is_lost)
    network.run_to_round(3)
    assert {piece.attempt for _, piece in list_leader_pieces(network, 2)} == {0, 1, 2}
    assert not network.list_trace_events("view_change")


def test_second_roots_are_advised_signers_and_substitutes_for_absent_ones():
    network = build_loaded_network(60, ())
    layout, leader = get_layout(network), network.get_leader(1)
    crashed_root, crashed_peer = (layout.list_roots(leader, [item], item)[0] for item in (0, 1))
    substitute, _, *peers = layout.list_roots(leader, range(9), offset=1)
    others = [node for group in layout.groups for node in group[-10:] if node != leader]
    for node in (crashed_root, crashed_peer, *others[:18]):  # so each QC has all running nodes
        network.stop_node(node)
    network.set_parameters(peers=(-1, 60, crashed_peer, leader, *peers))
    network.run_to_round(4)
    pieces = list_leader_pieces(network, 3)
    sent_count = pieces[0][1].sent_count
    second_roots = {root for root, _ in pieces} - set(layout.list_roots(leader, range(sent_count)))
    assert 1 <= sent_count // 4 < len(peers)
    assert second_roots == {substitute, *peers[: sent_count // 4]}


def test_absent_relays_group_gets_its_piece_from_the_previous_group_without_a_query():
    network = build_loaded_network(90, ())
    layout, leader = get_layout(network), network.get_leader(1)
    crashed = [*layout.list_roots(leader, [0, 1], 1), *layout.list_roots(leader, [1, 2], 2)]
    for node in crashed:
        network.stop_node(node)
    network.run_to_round(5)
    assert {query.round for query in network.list_sent(PieceQuery)} == {2}  # its parent QC has them
    assert len(list_stored_proposals(network, 3)) == 90 - len(crashed)


def stop_first_relays(network):
    """Stop the first relays until only a quorum runs, and return that quorum."""
    leaders = {network.get_leader(view) for view in range(1, 5)}
    groups = [
        [node for node in group if node not in leaders] for group in get_layout(network).groups
    ]
    stopped = [node for nodes in zip(*groups, strict=False) for node in nodes][:8]
    for node in stopped:
        network.stop_node(node)
    return set(range(24)) - set(stopped)


def test_signers_relay_without_parity_or_queries_once_the_qcs_name_the_running_nodes():
    network = build_loaded_network(max_round_trip_us=100_000)
    running = stop_first_relays(network)
    network.run_to_round(13)
    for round_number in range(5, 13):
        for root, piece in list_leader_pieces(network, round_number):
            assert root in running and piece.is_packed and piece.data_count == piece.sent_count
        assert len(list_stored_proposals(network, round_number)) == len(running)
    assert max(query.round for query in network.list_sent(PieceQuery)) < 5


def test_group_repairs_a_packed_round_from_the_relay_of_the_packed_layout():
    network = build_loaded_network(max_round_trip_us=100_000)
    running = stop_first_relays(network)
    network.run_to_round(6)
    layout = StripeLayout(network.config, build_bitmap(24, running))
    withhold_payloads(network, layout.list_roots(network.get_leader(2), [0], offset=1))
    network.run_to_round(8)
    assert all(piece.is_packed for _, piece in list_leader_pieces(network, 7))
    assert len(list_stored_proposals(network, 7)) == len(running)
    assert any(query.round == 7 for query in network.list_sent(PieceQuery))
    assert not [
        item for item in network.list_sent(PayloadResponse) if item.proposal.header.round > 5
    ]


def test_next_leader_sends_parity_after_one_round_whose_pieces_stalled():
    network = build_loaded_network()
    network.run_to_round(3)

    def is_lost(_, destination, message):
        is_first = isinstance(message, Piece) and PIECE_ORIGINS.get_value(message)[1] == 0
        return is_first and (destination, message.header.round) == (network.get_leader(2), 4)

    network.drop_messages(is_lost)
    network.run_to_round(6)
    (_, before), (_, after) = (list_leader_pieces(network, number)[0] for number in (4, 5))
    assert before.data_count == before.sent_count and after.data_count < after.sent_count


def build_config(node_count, **network):
    spec = build_experiment({"cluster": {"node_count": node_count}, "network": network})
    return build_cluster_config(spec)


@pytest.mark.parametrize("preset", ["lan", "wan"])
@pytest.mark.parametrize("node_count", [4, 5, 7, 19, 21, 59, 60, 150, 299, 451, 1000])
def test_groups_partition_the_nodes_and_each_has_every_stripe(node_count, preset):
    layout = StripeLayout(build_config(node_count, preset=preset))
    assert sorted(node for group in layout.groups for node in group) == list(range(node_count))
    assert all(4 <= layout.stripe_count <= len(group) < 60 for group in layout.groups)


def build_bitmap(node_count, nodes):
    return sum(1 << node for node in nodes).to_bytes(-(-node_count // 8), "little")


@pytest.mark.parametrize("node_count", [150, 450])
def test_packed_layout_brings_each_signer_each_piece_once_through_signers(node_count):
    config = build_config(node_count, preset="wan", congestion_control="bbr")
    generator = random.Random(node_count)
    running = set(generator.sample(range(node_count), 2 * node_count // 3 + 1))
    voters = build_bitmap(node_count, running)
    layout = StripeLayout(config, voters)
    for leader in generator.sample(sorted(running), 10):
        plan = StripePlanner(config, layout).select_plan(4 << 20, leader, is_idle=False)
        assert plan.is_packed and plan.data_count == plan.sent_count >= 10
        received = Counter()
        for root in layout.list_roots(leader, range(plan.sent_count)):
            relays, start, count = layout.get_relays(root)
            assert {root, *relays[start : start + count]} <= running
            for relay in relays[start : start + count]:
                members, first, stop = layout.get_receivers(relay, voters)
                is_running = [node in running for node in members[first:stop]]
                assert is_running == sorted(is_running, reverse=True)
                received.update(members[first:stop])
        assert {received[node] for node in running} == {plan.data_count}


def test_qcs_that_omit_only_distant_nodes_or_disagree_name_no_absent_relays():
    layout = StripeLayout(build_config(150, preset="wan"))
    near, *distant = layout.groups
    voters = build_bitmap(150, [*near, *(node for group in distant for node in group[:18])])
    assert not layout.names_running_nodes(near[0], voters, voters, was_packed=False)
    assert layout.names_running_nodes(near[0], voters, voters, was_packed=True)
    first, second = (
        build_bitmap(150, [node for group in layout.groups for node in group[members]])
        for members in (slice(21), slice(9, 30))
    )
    assert layout.names_running_nodes(near[10], second, second, was_packed=False)
    assert not layout.names_running_nodes(near[10], first, first, was_packed=False)
    assert not layout.names_running_nodes(near[10], first, second, was_packed=True)


def test_no_node_is_absent_from_the_genesis_qc():
    layout = StripeLayout(build_config(150, preset="wan"))
    np.resize(np.array([7, 0, 7], np.uint8), 150)  # NumPy reuses this array's memory
    assert not layout.find_absent_nodes(b"").any()


@pytest.mark.parametrize("algorithm", ["none", "cubic", "bbr"])
@pytest.mark.parametrize("node_count", [4, 7, 35, 150, 1000])
def test_followers_accept_every_plan(node_count, algorithm):
    relay_tree = RelayTree(build_config(node_count, preset="wan", congestion_control=algorithm))
    for leader, payload_bytes, ninths in product(range(4), (1, 50_000, 32 << 20), range(6)):
        plan = relay_tree.planner.select_plan(payload_bytes, leader, ninths / 9)
        data_count, sent_count, _ = plan
        assert 1 <= data_count <= sent_count <= MAX_EXPANSION * data_count
        assert sent_count < relay_tree.stripe_layout.stripe_count


def test_range_of_faulty_ids_fills_no_group_and_no_stripe():
    layout = StripeLayout(build_config(1000, preset="wan"))
    for nodes in (*layout.groups, *zip(*layout.groups, strict=False)):
        assert sum(node < 333 for node in nodes) < 0.7 * len(nodes)


@pytest.mark.parametrize(
    ("network", "payload_bytes", "expected"),
    [
        ({"preset": "lan"}, 2 << 20, False),
        ({"preset": "lan"}, 8 << 20, True),
        ({"preset": "wan", "congestion_control": "none"}, 520_000, False),
        ({"preset": "wan", "congestion_control": "cubic"}, 520_000, True),
        ({"preset": "wan", "congestion_control": "cubic"}, 10_000, False),
    ],
)
def test_only_payloads_that_whole_copies_would_delay_are_striped(network, payload_bytes, expected):
    planner = RelayTree(build_config(1000, **network)).planner
    assert (payload_bytes >= planner.min_striped_bytes) == expected


@pytest.mark.parametrize("node_count", [150, 1000])
def test_bbr_uses_all_fast_relays_and_no_slow_one(node_count):
    overrides = [
        {"nodes": "random:15%", "bandwidth_mbit_per_s": 300},
        {"nodes": "random:25%", "bandwidth_mbit_per_s": 10_000},
    ]
    network = {"congestion_control": "bbr", "bandwidth_mbit_per_s": 1000, "overrides": overrides}
    config = build_config(node_count, preset="wan", **network)
    planner = RelayTree(config).planner
    plan = planner.select_plan(4 << 20, planner.layout.groups[0][-1], is_idle=False)
    assert plan.sent_count >= 20
    relays = [node for group in planner.layout.groups for node in group[: plan.sent_count]]
    assert min(map(config.get_link_bytes_per_s, relays)) == 125_000_000


def test_bbr_uses_the_same_stripes_for_every_size_and_leader():
    relay_tree = RelayTree(build_config(1000, preset="wan", congestion_control="bbr"))
    layout, group = relay_tree.stripe_layout, relay_tree.stripe_layout.groups[0]

    def list_roots(leader, payload_bytes):
        plan = relay_tree.planner.select_plan(payload_bytes, leader, is_idle=False)
        return layout.list_roots(leader, range(plan.sent_count))

    roots = list_roots(group[-1], 100_000)
    for leader in group:
        assert list_roots(leader, 30_000 * (leader + 1)) == [
            item for item in roots if item != leader
        ]
