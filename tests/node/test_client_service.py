import pytest
from msgspec.structs import replace

from gact.client.proofs import verify_acknowledgement, verify_read_results
from gact.core.effects import Send
from gact.replication.effects import Commit
from gact.replication.mempool.requests import measure_backlog
from gact.replication.messages.clients import (
    MAX_DECODED_REQUEST_COUNT,
    MAX_SUBMIT_REQUEST_COUNT,
    Acknowledgement,
    ReadResults,
    Redirect,
    Refusal,
    Submit,
)
from gact.state.commands import SessionHead
from gact.state.heads import iterate_heads
from gact.transport.packets import ProtocolError, decode_packet, encode_packet
from tests.support.scripted_network import ScriptedNetwork


def list_batches(network):
    commits = network.list_effects(Commit, 0)
    return [commit.proposal.requests for commit in commits if commit.proposal.requests]


def test_any_node_answers_a_retry_with_proofs_and_nothing_runs_twice():
    network = ScriptedNetwork()
    requests = (
        network.build_request(value=b"stored"),
        network.build_request(command_count=1, value=None),
    )
    network.submit_requests(*requests, nodes=[network.get_leader(1)])
    network.run_to_round(10)
    node = network.get_leader(3)
    network.deliver(4, node, Submit(requests, 0, 0, overdue_result_sequence=2))
    (answer,), (results,) = (network.list_sent(t, node) for t in (Acknowledgement, ReadResults))
    assert list(iterate_heads(answer.heads)) == [(0, SessionHead(2, requests[1].digest))]
    assert verify_acknowledgement(network.shared, answer)
    assert verify_read_results(network.shared, results)
    assert results.proof.entries.values == b"stored"
    assert network.list_sent(Redirect, node)
    network.run_to_round(16)
    assert list_batches(network) == [requests]


def test_sessions_share_a_full_batch():
    network = ScriptedNetwork()
    network.set_parameters(batch_limit=8)
    network.run_for(0.1)
    for session, request_count in ((0, 50), (1, 2)):
        network.submit_requests(*(network.build_request(session) for _ in range(request_count)))
    network.run_to_round(5)
    assert [request.session for request in list_batches(network)[0]] == [0, 0, 1, 1]
    assert network.list_committed_headers(0)[1].is_full


def test_full_mempool_answers_overloaded_for_that_session_only():
    network = ScriptedNetwork(mempool_bytes=2048, max_run_bytes=1024)
    network.submit_requests(*(network.build_request(value=bytes(100)) for _ in range(5)), nodes=[0])
    network.submit_requests(network.build_request(1, value=bytes(100)), nodes=[0])
    assert network.list_sent(Refusal) == [Refusal(0, 3, "overloaded")]


def test_gap_and_bad_signature_are_refused():
    network = ScriptedNetwork()
    first, second = network.build_request(), network.build_request()
    network.submit_requests(second, nodes=[0])
    network.submit_requests(replace(first, signature=second.signature), nodes=[0])
    assert network.list_sent(Refusal) == [Refusal(0, 2, "gap"), Refusal(0, 1, "invalid")]


def test_new_owner_replaces_the_uncommitted_requests_of_the_old_one():
    network = ScriptedNetwork()
    old_requests = (network.build_request(), network.build_request())
    new_request = network.sign_request(replace(old_requests[0], owner_nonce=1))
    network.submit_requests(*old_requests)
    network.submit_requests(new_request)
    network.run_to_round(10)
    assert list_batches(network) == [(new_request,)]
    assert all(measure_backlog(node.environment) == (0, 0) for node in network.nodes.values())


def test_only_the_sessions_of_one_group_share_replies():
    network = ScriptedNetwork(session_count=5)
    leader = network.get_leader(1)
    for session, group in enumerate([0, 7, 0, 7, 8]):
        request = network.build_request(session, value=None)
        network.deliver(4 + session, leader, Submit((request,), 1, 0, 0, group))
    network.run_to_round(4)
    network.run_for(0.1)
    sessions = {Acknowledgement: {}, ReadResults: {}}
    for send in network.list_effects(Send, leader):
        if isinstance(reply := send.message, Acknowledgement):
            sessions[Acknowledgement][send.destination - 4] = list(dict(iterate_heads(reply.heads)))
        elif isinstance(reply, ReadResults):
            sessions[ReadResults][send.destination - 4] = reply.proof.entries.view_rows()[
                :, 0
            ].tolist()
    assert list(sessions.values()) == [{0: [0], 1: [1, 3], 2: [2], 4: [4]}] * 2


def test_integers_beyond_a_column_are_harmless():
    network = ScriptedNetwork()
    request = network.build_request()
    for value in (-(2**63), 2**64 - 1):
        network.deliver(4, network.get_leader(1), Submit((request,), value, value, value, value))
        network.deliver(4, 0, Submit((replace(request, sequence=value),), 0, 0, 0))
    network.run_to_round(6)
    assert list_batches(network) == [(request,)]
    assert {refusal.reason for refusal in network.list_sent(Refusal)} == {"invalid"}


def test_false_acknowledged_sequence_creates_no_backlog():
    network = ScriptedNetwork()
    _, second = network.build_request(), network.build_request()
    network.deliver(4, 0, Submit((second,), 0, 1, 0))
    network.run_for(5)
    assert measure_backlog(network.nodes[0].environment) == (0, 0)


def test_submit_has_a_bounded_number_of_requests():
    network = ScriptedNetwork()
    requests = [network.build_request(command_count=1) for _ in range(MAX_SUBMIT_REQUEST_COUNT + 1)]
    network.submit_requests(*requests, nodes=[0])
    assert measure_backlog(network.nodes[0].environment)[0] == MAX_SUBMIT_REQUEST_COUNT
    packet = encode_packet(Submit((requests[0],) * (MAX_DECODED_REQUEST_COUNT + 1), 0, 0, 0))
    with pytest.raises(ProtocolError, match="length"):
        decode_packet(packet.body, packet.digest, False)


@pytest.mark.parametrize("is_continuation", [0, 1])
def test_leader_repeats_an_acknowledgement_only_if_it_is_asked(is_continuation):
    network = ScriptedNetwork()
    leader = network.get_leader(1)
    network.submit_requests(network.build_request(), nodes=[leader])
    network.run_until(lambda: network.list_sent(Acknowledgement, leader))
    submit = Submit((network.build_request(),), 1, 0, 0, is_continuation=is_continuation)
    network.deliver(4, leader, submit)
    assert len(network.list_sent(Acknowledgement, leader)) == 2 - is_continuation
