"""Replies to many separate clients leave room for consensus on a thin link."""

from collections import Counter

import pytest
from msgspec.msgpack import encode

from gact.core.effects import Send
from gact.replication.messages.clients import Acknowledgement, ReadResults, Redirect, Reply, Submit
from tests.support.client_network import ClientNetwork, add_command
from tests.support.scripted_network import ScriptedNetwork

SESSION_COUNT, BYTES_PER_S = 200, 31_250
EMPTY_SUBMIT = Submit((), 0, 0, 0)


def build_network(nodes):
    network = ScriptedNetwork(session_count=SESSION_COUNT, egress_bytes_per_s=BYTES_PER_S)
    for session in range(SESSION_COUNT):
        network.submit_requests(network.build_request(session, value=None), nodes=nodes)
    return network


def list_acknowledged_addresses(network):
    sends = network.list_effects(Send)
    return [send.destination for send in sends if type(send.message) is Acknowledgement]


def test_replies_fit_into_the_link_and_the_nodes_share_the_acknowledgements():
    network, sent_bytes = build_network(range(4)), Counter()
    network.run_for(7)
    for time_us, node, effect in network.transcript:
        if type(effect) is Send and isinstance(effect.message, Reply):
            sent_bytes[node, time_us // 10**6] += len(encode(effect.message))
    assert max(sent_bytes.values()) < 1.2 * BYTES_PER_S
    assert len(set(list_acknowledged_addresses(network))) == SESSION_COUNT


def test_waiting_acknowledgement_is_sent_unless_its_session_has_it():
    network = build_network([0])
    network.run_until(lambda: list_acknowledged_addresses(network))
    waiting = set(range(4, 4 + SESSION_COUNT)) - set(list_acknowledged_addresses(network))
    network.deliver(waiting.pop(), 0, Submit((), 0, 1, 0))
    network.transcript.clear()
    network.run_for(20)
    assert sorted(list_acknowledged_addresses(network)) == sorted(waiting)


def test_stall_lowers_the_budget_of_a_declared_fast_link_until_blocks_raise_it():
    network = ScriptedNetwork(session_count=SESSION_COUNT)

    def count_redirects():
        addresses = range(4, 4 + SESSION_COUNT)
        sends = [send for item in addresses for send in network.deliver(item, 0, EMPTY_SUBMIT)]
        return sum(type(send.message) is Redirect for send in sends)

    network.run_for(2)
    assert count_redirects() == SESSION_COUNT
    network.drop_messages(lambda *delivery: True)
    network.run_for(5)
    assert 0 < count_redirects() < SESSION_COUNT // 4
    network.drop_messages(lambda *delivery: False)
    network.run_until_commits(10)
    assert count_redirects() == SESSION_COUNT


def activate_sessions(network, session_count):
    """Session 0 submits last."""
    for session in reversed(range(session_count)):
        network.deliver(4 + session, 0, EMPTY_SUBMIT)
    network.run_for(0.1)


def test_retries_of_500_separate_clients_fit_into_an_undeclared_half_megabit():
    network = ClientNetwork(session_count=500)
    queue = network.attach_queue()
    activate_sessions(network, 500)
    network.drop_messages(lambda *delivery: True)
    add_command(queue, b"k")
    network.run_for(60)
    sent_bytes = sum(len(encode(send.message)) for send in network.list_effects(Send, 4))
    assert 500 * sent_bytes / 4 < 60 * 62_500 / 4


@pytest.mark.parametrize(("active_count", "idle_s"), [(1, 0), (40, 0), (1024, 121)])
def test_inactive_sessions_do_not_delay_a_call_after_an_outage(active_count, idle_s):
    network = ClientNetwork(session_count=1024)
    queue = network.attach_queue()
    activate_sessions(network, active_count)
    network.run_for(idle_s)
    network.execute_command(queue, b"k", b"0")
    network.drop_messages(lambda sender, destination, _: 4 in (sender, destination))
    put = add_command(queue, b"k", b"1")
    network.run_for(27)
    network.drop_messages(lambda *delivery: False)
    network.run_until(put.done, 8)


def test_inactive_sessions_do_not_delay_the_repetition_of_a_get():
    network = ClientNetwork(session_count=1024)
    network.drop_messages(lambda sender, destination, message: type(message) is ReadResults)
    add_command(network.attach_queue(), b"k")
    network.run_for(25)
    assert len(network.list_committed_commands()) > 1
