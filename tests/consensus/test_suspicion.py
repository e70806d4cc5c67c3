"""Silent baseline leaders are replaced before their views, and no other leader is."""

import pytest
from msgspec.structs import replace

from gact.consensus.restart.query_limit import BURST_QUERY_COUNT
from gact.replication.messages.rounds import LeaderProbe, LeaderProbeAnswer, Vote
from tests.support.scripted_network import ScriptedNetwork


def build_network(*dead_views, node_count=13):
    network = ScriptedNetwork(node_count, has_leader_reputation=True)
    for leader in set(map(network.get_leader, dead_views)):
        network.stop_node(leader)
    return network


def get_leaders(network, last_view):
    """Return the proposers of the committed views."""
    network.run_to_round(4 * last_view + 3, timeout_s=120)
    headers = network.list_committed_headers(min(network.nodes))
    return {(header.round + 3) // 4: header.proposer for header in headers}


def test_first_responsive_leader_of_the_following_views_substitutes():
    network = build_network(9, 10)
    leaders = get_leaders(network, 11)
    assert leaders[9] == leaders[10] == leaders[11] == network.get_leader(11)
    assert not network.list_trace_events("view_change")


def test_substitute_is_no_advised_leader_and_precedes_one():
    network = build_network(9)
    network.run_to_round(31)
    network.set_parameters(nominee=network.get_leader(3))
    network.run_to_round(33)
    entry = network.get_replica(min(network.nodes)).entry
    assert (entry.leader, entry.is_advised) == (network.get_leader(10), False)


@pytest.mark.parametrize("timeout_ms", [2000, 6000])
def test_reserved_substitute_depends_on_no_timeout(timeout_ms):
    network = build_network(8)
    network.set_parameters(timeout_ms=timeout_ms)
    assert get_leaders(network, 8)[8] == network.get_leader(9)


@pytest.mark.parametrize("omitted_view", [9, 10])
def test_leaders_that_omit_a_nodes_votes_neither_skip_nor_steer(omitted_view):
    network = build_network(8)
    omitted = network.get_leader(omitted_view)
    network.drop_messages(lambda sender, _, message: type(message) is Vote and sender == omitted)
    leaders = get_leaders(network, 10)
    assert [leaders[view] for view in (8, 9, 10)] == [*map(network.get_leader, (9, 9, 10))]


def test_voters_refuse_any_other_substitute():
    network = build_network(9)
    steered = network.shared.schedule.encode_substitute(network.get_leader(11))

    def steer(sender, destination, message):
        header = getattr(message, "header", None)
        if header is None or header.round != 32:
            return [message]
        return [replace(message, header=network.sign_header(replace(header, nominee=steered)))]

    network.intercept = steer
    network.run_to_round(33)
    assert steered not in {vote.nominee for vote in network.list_sent(Vote)}
    assert len([vote for vote in network.list_sent(Vote) if vote.round == 32]) == 12


def test_suspected_leader_after_a_tc_costs_no_timeout():
    network = build_network(10)
    network.run_to_round(34)
    network.stop_node(network.get_leader(9))
    assert network.run_to_round(41) == pytest.approx(2, abs=0.05)


@pytest.mark.parametrize(("view", "is_skipped"), [(9, True), (8, False)])
def test_reserved_leader_may_take_the_longest_timeout_to_answer(view, is_skipped):
    """The leader's answers stop 4.8 s before its view, and its votes are in no QC."""
    network = build_network()
    slow, first_silent_round = network.get_leader(view), 4 * (view - 4) + 1

    def is_lost(sender, _, message):
        is_silent = network.get_replica(slow).entry.round >= first_silent_round
        return sender == slow and (
            type(message) is Vote or (type(message) is LeaderProbeAnswer and is_silent)
        )

    network.drop_messages(is_lost)
    assert (get_leaders(network, view)[view] != slow) == is_skipped


def test_leader_that_returns_keeps_its_turn():
    network = build_network(10)
    network.run_until(lambda: network.list_trace_events("leader_silent"))
    assert network.get_leader(10) in network.list_trace_events("leader_silent")
    network.start_node(network.get_leader(10))
    assert get_leaders(network, 10)[10] == network.get_leader(10)


def test_round_robin_sends_no_probe_and_follows_an_elected_substitute():
    network = ScriptedNetwork(13)
    network.stop_node(network.get_leader(9))
    assert 9 not in get_leaders(network, 10)
    assert not network.list_sent(LeaderProbe)
    source = build_network(9)
    get_leaders(source, 10)
    for header in source.list_committed_headers(min(source.nodes)):
        assert network.shared.verifier.check_header(header)


def test_probes_are_rare_without_faults_and_answers_are_limited():
    network = build_network()
    network.run_to_round(9)
    network.transcript.clear()
    network.run_to_round(49)
    assert 0 < len(network.list_sent(LeaderProbe, 0)) <= 10
    network.run_for(5)
    network.drop_messages(lambda *_: True)
    network.run_for(3)
    answer_count = sum(len(network.deliver(1, 0, LeaderProbe())) for _ in range(100))
    assert 0 < answer_count <= BURST_QUERY_COUNT
