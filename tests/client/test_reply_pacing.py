"""Replies to many separate clients leave room for consensus on a thin link."""

from collections import Counter

from msgspec.msgpack import encode

from gact.consensus.messages import Acknowledgement, Reply, Submit
from gact.core.effects import Send
from tests.support.scripted_network import ScriptedNetwork

SESSION_COUNT, BYTES_PER_S = 200, 31_250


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
