"""A lengthened timeout applies only while the leader shows that it is alive."""

import pytest

from gact.replication.messages.blocks import Header, Proposal
from gact.replication.messages.rounds import Timeout, Vote
from tests.support.scripted_network import ScriptedNetwork


def build_network():
    network = ScriptedNetwork(7)
    network.set_parameters(timeout_ms=6000, binding_timeout_ms=2000)
    network.run_until(lambda: len(network.list_sent(Vote)) == 14)
    return network


def test_crashed_leader_costs_only_the_binding_timeout():
    network = build_network()
    network.stop_node(network.get_leader(1))
    assert network.run_to_round(5) == pytest.approx(2, abs=0.02)


@pytest.mark.parametrize(("loss_s", "has_failed"), [(5, False), (7, True)])
def test_repeated_headers_extend_the_round_up_to_the_lengthened_timeout(loss_s, has_failed):
    network = build_network()
    network.drop_messages(lambda _, __, message: type(message) is Vote)
    network.run_for(loss_s)
    assert bool(network.list_sent(Timeout)) == has_failed


def test_crash_during_an_extension_costs_one_more_binding_timeout():
    network = build_network()
    network.drop_messages(lambda _, __, message: type(message) is Vote)
    network.run_for(2.4)
    network.stop_node(network.get_leader(1))
    assert 1.6 < network.run_to_round(5) <= 2.01


def test_headers_without_a_payload_extend_nothing():
    network = build_network()
    network.drop_messages(
        lambda _, __, item: type(item) is Proposal or hasattr(item, "proposal")  # or a response
    )
    assert network.run_until(lambda: network.list_trace_events("view_change")) < 3.2
    assert network.list_sent(Header) and not network.list_trace_events("heartbeat")


def test_extended_nodes_do_not_delay_the_end_of_a_view_that_too_many_have_given_up():
    network = build_network()
    starved = sorted(set(network.nodes) - set(map(network.get_leader, (1, 2))))[:3]
    network.drop_messages(
        lambda sender, destination, message: (
            type(message) is Vote or (type(message) is Header and destination in starved)
        )
    )
    assert network.run_to_round(5) < 2.5


def test_isolated_leader_does_not_delay_a_tc_that_needs_its_timeout():
    network = build_network()
    leader = network.get_leader(1)
    for node in sorted(set(network.nodes) - set(map(network.get_leader, (1, 2, 3))))[:2]:
        network.stop_node(node)
    network.drop_messages(lambda sender, _, item: sender == leader and type(item) is not Timeout)
    assert network.run_to_round(5) < 2.5
