import tracemalloc

import pytest

from gact.core.views import JOLTEON_VIEWS
from gact.replication.messages.blocks import Certificates, Proposal
from gact.replication.messages.payloads import PayloadQuery, PayloadResponse
from gact.replication.messages.rounds import Timeout, Vote
from tests.support.scripted_network import ScriptedDecision, ScriptedNetwork


def test_dead_leader_costs_one_timeout_and_linear_messages():
    network = ScriptedNetwork(31)
    network.run_to_round(2)
    network.stop_node(network.get_leader(1))
    deliveries = []
    network.intercept = lambda sender, destination, message: deliveries.append(message) or [message]
    assert network.run_to_round(5) < 2.1
    assert sum(not isinstance(message, Proposal | Vote) for message in deliveries) <= 6 * 31
    assert len(deliveries) <= 7 * 31  # with the next proposal
    network.run_until_commits(timeout_s=1)


@pytest.mark.parametrize("outage_s", [10, 100, 4100])
def test_recovery_time_does_not_depend_on_the_outage(outage_s):
    network = ScriptedNetwork()
    network.run_to_round(3)
    network.drop_messages(lambda *_: True)
    network.run_for(outage_s)
    assert not network.list_trace_events("view_change")
    network.drop_messages(lambda *_: False)
    assert network.run_until_commits(2) < 1.5


def test_nodes_with_different_attempt_counts_meet_at_a_collector():
    network = ScriptedNetwork(100)
    for node in range(50):
        network.stop_node(node)
    network.run_for(8)
    for node in range(50):
        network.start_node(node)
    assert network.run_to_round(5) < 2 + 3 * 0.5


def test_view_changes_when_all_near_collectors_are_dead():
    network = ScriptedNetwork(40)
    for node in {network.get_leader(view) for view in range(1, 14)}:
        network.stop_node(node)
    assert network.run_to_round(5) > 2.5


def test_last_qc_shown_to_one_node_does_not_fail_the_next_view():
    network = ScriptedNetwork(7)
    leader, recipient = network.get_leader(1), network.get_leader(3)
    network.drop_messages(
        lambda sender, destination, message: (
            sender == leader and destination != recipient and isinstance(message, Certificates)
        )
    )
    assert network.run_to_round(6) > 2.5
    assert network.list_sent(Certificates, recipient)
    assert not network.list_sent(Timeout)


def test_node_that_timed_out_votes_in_no_later_round_of_the_view():
    network = ScriptedNetwork()
    node = network.get_leader(3)
    network.set_parameters([node], timeout_ms=100)
    network.run_until(lambda: network.list_sent(Timeout, node))
    network.set_parameters([node], timeout_ms=2000)
    network.run_to_round(7)
    assert [vote.round for vote in network.list_sent(Vote, node)] == [1, 2, 5, 6, 7]


def test_tc_without_the_reported_qc_does_not_strand_the_next_leader():
    network = ScriptedNetwork(7)
    isolated = network.get_leader(2)
    network.drop_messages(lambda sender, destination, message: destination == isolated)
    network.run_for(0.9)
    network.stop_node(network.get_leader(1))
    network.run_until(lambda: network.list_trace_events("view_change"))
    certificates = network.list_sent(Certificates)[-1]
    network.deliver(0, isolated, Certificates(network.shared.genesis_qc, certificates.entry_tc))
    assert network.nodes[isolated].get_status().round == 1
    network.drop_messages(lambda *_: False)
    network.deliver(0, isolated, certificates)
    network.run_until(lambda: network.list_sent(Proposal, isolated), timeout_s=1)


def test_a_million_future_rounds_leave_memory_bounded_and_the_node_catches_up():
    network = ScriptedNetwork()
    lagging, attacker = network.get_leader(3), network.get_leader(1)
    network.drop_messages(lambda sender, destination, message: destination == lagging)
    network.run_for(2)
    genesis = Certificates(network.shared.genesis_qc, None)
    handle_message = network.nodes[lagging].handle_message
    tracemalloc.start()
    for round_number in range(1_000_000):
        if round_number % 4 == 0:
            message = Timeout(round_number, genesis, b"share", b"signature")
        elif round_number % 4 == 1:
            message = PayloadQuery(round_number, round_number.to_bytes(32))
        else:
            message = Vote(round_number, bytes(32), -1, b"share", b"signature")
        handle_message(network.now_us, attacker, message)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < 100_000
    assert network.get_height(lagging) == 0
    network.drop_messages(lambda *_: False)
    network.run_until_commits(timeout_s=2)


@pytest.mark.parametrize(
    ("dropped_type", "has_block"), [(Vote, True), (Proposal | PayloadResponse, False)]
)
def test_observation_tells_whether_a_block_of_the_failed_view_arrived(dropped_type, has_block):
    network = ScriptedNetwork()
    network.drop_messages(lambda sender, destination, message: isinstance(message, dropped_type))
    network.run_to_round(5)
    decisions = network.list_effects(ScriptedDecision, network.get_leader(3))
    observations = [item.observation for item in decisions]
    assert [(item.trigger, item.has_failed_view_block) for item in observations] == [
        ("start", False),
        ("timeout", False),
        ("tc", has_block),
    ]


def test_view_block_query_equals_a_scan_of_the_tree():
    network = ScriptedNetwork()
    network.drop_messages(
        lambda sender, destination, message: (
            isinstance(message, Vote)
            or (isinstance(message, Proposal) and JOLTEON_VIEWS.get_view(message.header.round) == 2)
            or isinstance(message, PayloadResponse)
        )
    )
    network.run_to_round(13)
    tree = network.get_replica(network.get_leader(3)).tree
    expected_views = {JOLTEON_VIEWS.get_view(block.round) for block in tree.blocks}
    assert expected_views & {1, 2, 3} == {1, 3}
    assert {view for view in range(6) if tree.has_view_block(JOLTEON_VIEWS, view)} == expected_views
