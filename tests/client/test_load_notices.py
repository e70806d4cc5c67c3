"""The backoff of many active clients protects the links, and delays no call after an outage."""

import pytest
from msgspec.msgpack import encode

from gact.core.effects import Send
from gact.replication.messages.clients import LoadNotice, ReadResults
from tests.client.test_reply_pacing import EMPTY_SUBMIT, activate_sessions
from tests.support.client_network import ClientNetwork, add_command

SESSION_COUNT = 1024


class FailingConnections:
    """Session 0's. A message opens its connection, or closes it if the node is unreachable."""

    def __init__(self, network):
        self._address = network.config.node_count
        self._connected_nodes, self._unreachable_nodes = set(), set()
        network.drop_messages(self._is_dropped)

    def set_unreachable_nodes(self, nodes):
        self._unreachable_nodes = set(nodes)

    def has_connection(self, session, node):
        return node in self._connected_nodes

    def _is_dropped(self, sender, destination, message):
        if sender != self._address:
            return destination == self._address and sender in self._unreachable_nodes
        if destination in self._unreachable_nodes:
            self._connected_nodes.discard(destination)
            return True
        self._connected_nodes.add(destination)
        return False


def assert_retries_of_500_clients_fit_into_half_a_megabit(network):
    network.transcript.clear()
    network.run_for(60)
    sent_bytes = sum(len(encode(send.message)) for send in network.list_effects(Send, 4))
    assert 0 < 500 * sent_bytes / 4 < 60 * 62_500 / 4


@pytest.mark.parametrize(
    ("is_notice_false", "outage_s"), [(False, 27), (True, 27), (False, 8), (False, 150)]
)
def test_put_is_answered_soon_after_an_outage(is_notice_false, outage_s):
    network = ClientNetwork(session_count=SESSION_COUNT)
    queue, connections = network.attach_queue(), FailingConnections(network)
    queue.attach_connections(connections)
    if is_notice_false:
        queue.handle_reply(network.now_us, 0, LoadNotice(0, SESSION_COUNT))
    else:
        activate_sessions(network, SESSION_COUNT // 2)
    network.execute_command(queue, b"k", b"0")
    connections.set_unreachable_nodes(range(4))
    put = add_command(queue, b"k", b"1")
    network.run_for(outage_s)
    connections.set_unreachable_nodes(())
    network.run_until(put.done, 6)


@pytest.mark.parametrize("reachable_node", range(4))
def test_end_of_an_outage_is_noticed_at_any_node(reachable_node):
    network = ClientNetwork(session_count=SESSION_COUNT)
    queue, connections = network.attach_queue(), FailingConnections(network)
    queue.attach_connections(connections)
    queue.handle_reply(network.now_us, 0, LoadNotice(0, SESSION_COUNT))
    network.execute_command(queue, b"k", b"0")
    connections.set_unreachable_nodes(range(4))
    put = add_command(queue, b"k", b"1")
    network.run_for(27)
    connections.set_unreachable_nodes(set(range(4)) - {reachable_node})
    network.run_until(put.done, 20)


def test_open_connections_carry_only_the_retries():
    network = ClientNetwork(session_count=500)
    queue = network.attach_queue()
    queue.attach_connections(FailingConnections(network))
    activate_sessions(network, 500)
    network.execute_command(queue, b"k")
    network.drop_messages(lambda *delivery: True)
    add_command(queue, b"k")
    assert_retries_of_500_clients_fit_into_half_a_megabit(network)


def test_get_with_a_lost_result_is_repeated_soon_among_250_active_clients():
    network = ClientNetwork(session_count=SESSION_COUNT)
    queue = network.attach_queue()
    activate_sessions(network, 250)
    network.drop_messages(lambda sender, destination, message: type(message) is ReadResults)
    add_command(queue, b"k")
    network.run_for(30)
    assert len(network.list_committed_commands()) > 1


def test_new_owner_of_a_session_gets_a_notice():
    network = ClientNetwork(session_count=500)
    activate_sessions(network, 500)
    queue = network.attach_queue(owner_nonce=2)
    activate_sessions(network, 500)
    network.drop_messages(lambda *delivery: True)
    add_command(queue, b"k")
    assert_retries_of_500_clients_fit_into_half_a_megabit(network)


def test_notice_does_not_expire_during_an_outage():
    network = ClientNetwork(session_count=500)
    queue = network.attach_queue()
    activate_sessions(network, 500)
    network.drop_messages(lambda *delivery: True)
    add_command(queue, b"k")
    network.run_for(150)
    assert_retries_of_500_clients_fit_into_half_a_megabit(network)


def test_notice_is_renewed_once_before_it_expires():
    network = ClientNetwork(session_count=40)
    queue = network.attach_queue()
    while network.now_us < 100_000_000:
        for session in range(1, 40):
            network.deliver(4 + session, 0, EMPTY_SUBMIT)
        network.execute_command(queue, b"k")
        network.run_for(10)
    first_s, second_s = sorted(
        {
            time_us // 1_000_000
            for time_us, _, effect in network.transcript
            if type(effect) is Send and effect.message == LoadNotice(0, 40)
        }
    )
    assert 60 <= second_s - first_s < 120


@pytest.mark.parametrize("is_notice_false", [False, True])
def test_put_is_answered_within_its_timeout_after_an_outage_that_closes_nothing(is_notice_false):
    network = ClientNetwork(session_count=SESSION_COUNT)
    queue = network.attach_queue()
    if is_notice_false:
        queue.handle_reply(network.now_us, 0, LoadNotice(0, SESSION_COUNT))
    else:
        activate_sessions(network, SESSION_COUNT // 2)
    network.execute_command(queue, b"k", b"0")
    network.drop_messages(lambda sender, destination, _: 4 in (sender, destination))
    put = add_command(queue, b"k", b"1")
    network.run_for(27)
    network.drop_messages(lambda *delivery: False)
    network.run_until(put.done, 60 - 27)
