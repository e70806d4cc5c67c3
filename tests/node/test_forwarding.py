"""A node passes requests on to the leaders, which grant the large ones."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from gact.core.effects import Send
from gact.replication.effects import Commit
from gact.replication.mempool.requests import measure_backlog
from gact.replication.messages.clients import Acknowledgement, Forward, ForwardGrant, Submit
from tests.support.scripted_network import ScriptedNetwork


def submit_for_forwarding(network, node, *requests):
    network.deliver(4 + requests[0].session, node, Submit(requests, 1, 0, 0, forwarding=2))


def list_forwards(network):
    return [send for send in network.list_effects(Send) if type(send.message) is Forward]


def test_request_is_forwarded_once_and_acknowledged_by_the_home():
    network = ScriptedNetwork()
    home, request = network.get_leader(3), network.build_request()
    network.run_for(0.1)
    submit_for_forwarding(network, home, request)
    network.run_to_round(20)
    assert list_forwards(network) == [Send(network.get_leader(1), Forward((request,)))]
    assert len(network.list_sent(Acknowledgement, home)) == len(network.list_sent(Acknowledgement))
    assert network.list_sent(Acknowledgement)


def test_lost_forward_is_repeated_to_the_next_leader():
    network = ScriptedNetwork()
    network.drop_messages(lambda *delivery: type(delivery[2]) is Forward)
    submit_for_forwarding(network, network.get_leader(3), network.build_request())
    network.drop_messages(lambda *delivery: False)
    network.run_to_round(8)
    assert [send.destination for send in list_forwards(network)] == [
        *map(network.get_leader, (1, 2))
    ]
    assert network.list_sent(Acknowledgement)


def test_large_request_that_all_nodes_hold_crosses_the_link_of_the_leader_one_at_a_time():
    network = ScriptedNetwork(egress_bytes_per_s=2_000_000)
    request, leader = network.build_request(value=bytes(400_000)), network.get_leader(1)
    network.drop_messages(lambda *delivery: getattr(delivery[2], "ends_upload", False))
    for node in set(range(4)) - {leader}:
        submit_for_forwarding(network, node, request)
    network.run_for(1)
    assert sum(len(send.message.requests) for send in list_forwards(network)) == 1
    network.drop_messages(lambda *delivery: False)
    network.run_until(lambda: network.list_sent(Acknowledgement), 5)


def test_only_the_leader_can_grant():
    network = ScriptedNetwork(egress_bytes_per_s=2_000_000)
    home, other = network.get_leader(2), network.get_leader(3)
    submit_for_forwarding(network, home, network.build_request(value=bytes(400_000)))
    assert not network.deliver(other, home, ForwardGrant(1 << 30))
    (send,) = network.deliver(network.get_leader(1), home, ForwardGrant(-5))
    assert len(send.message.requests) == 1


def test_request_after_a_gap_is_not_forwarded():
    network = ScriptedNetwork()
    _, request = network.build_request(), network.build_request()
    network.deliver(4, network.get_leader(3), Submit((request,), 1, 1, 0, forwarding=2))
    network.run_to_round(8)
    assert not list_forwards(network)


@pytest.mark.parametrize("defect", [None, "forged", "order", "session"])
def test_forward_with_an_invalid_request_is_ignored(defect):
    network = ScriptedNetwork()
    first, second = network.build_request(0), network.build_request(1)
    requests = {
        None: (first, second),
        "forged": (first, replace(second, signature=bytes(32))),
        "order": (second, first),
        "session": (first, network.sign_request(replace(second, session=2))),
    }[defect]
    assert not network.deliver(0, 1, Forward(requests))
    assert measure_backlog(network.nodes[1].environment)[0] == (0 if defect else 4)


def test_no_forward_exceeds_the_size_that_a_leader_accepts():
    network = ScriptedNetwork(max_block_bytes=8 << 20, egress_bytes_per_s=1 << 30, session_count=1)
    value, home = bytes(1_000_000), network.get_leader(3)
    network.submit_requests(*[network.build_request(value=value) for _ in range(4)])
    network.run_until(lambda: network.get_replica(home).tree.tip.header.payload_bytes)
    requests = [network.build_request(value=value) for _ in range(12)]
    submit_for_forwarding(network, home, *requests)
    forwards = [send.message for send in list_forwards(network)]
    assert [request for forward in forwards for request in forward.requests] == requests
    assert max(len(msgpack.encode(item)) for item in forwards) <= network.config.max_message_bytes


@pytest.mark.parametrize("index", [1, 2, 3])
def test_forward_of_a_former_owners_request_removes_none_of_the_current_owner(index):
    former_network, network = ScriptedNetwork(), ScriptedNetwork()
    former = [former_network.build_request(owner_nonce=1) for _ in range(4)]
    current, leader = [network.build_request() for _ in range(4)], network.get_leader(1)
    network.submit_requests(*current, nodes=[leader])
    network.deliver(network.get_leader(2), leader, Forward((former[index],)))
    network.run_to_round(8)
    commits = network.list_effects(Commit, leader)
    assert [request for commit in commits for request in commit.proposal.requests] == current
