import pytest
from msgspec.structs import replace

from gact.client.proofs import verify_acknowledgement, verify_read_results
from gact.replication.messages.clients import Acknowledgement, ReadResults
from tests.support.client_network import ClientNetwork


def flip_bit(data, offset):
    return data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]


@pytest.fixture(scope="module")
def network():
    network = ClientNetwork()
    queue = network.attach_queue()
    network.execute_command(queue, b"k", b"v")
    network.execute_command(queue, b"k")
    network.stop_node(4)  # the client
    network.run_to_round(10)  # an outage in the middle of a view skips its remaining rounds
    network.drop_messages(lambda *delivery: True)
    network.run_for(3)
    network.drop_messages(lambda *delivery: False)
    network.run_for(6)
    return network


def test_each_part_of_an_acknowledgement_is_checked(network):
    reply, later = network.list_sent(Acknowledgement)[0], network.list_sent(Acknowledgement)[-1]
    forgeries = [
        *[replace(reply, heads=flip_bit(reply.heads, offset)) for offset in (0, 8, 16, 47)],
        *[replace(reply, heads=heads) for heads in (b"", reply.heads[:-1], reply.heads * 2)],
        *[replace(reply, paths=paths) for paths in (b"", flip_bit(reply.paths, 0))],
        replace(reply, heads=b"", paths=b""),
        replace(reply, header=replace(reply.header, height=99)),
        replace(reply, child=replace(reply.child, height=99)),
        replace(reply, child=later.child, child_qc=later.child_qc),
        replace(reply, child_qc=later.child_qc),
        replace(reply, child_qc=replace(reply.child_qc, signature=bytes(8))),
    ]
    assert verify_acknowledgement(network.shared, reply)
    assert not any(verify_acknowledgement(network.shared, item) for item in forgeries)


def test_certified_child_of_a_later_round_is_no_commit_proof(network):
    reply = max(network.list_sent(Acknowledgement), key=lambda reply: reply.heads[8])
    headers = network.list_committed_headers(0)[reply.header.height :]
    outcomes = set()
    for header, child, grandchild in zip(headers, headers[1:], headers[2:], strict=False):
        proof = replace(reply, header=header, child=child, child_qc=grandchild.parent_qc)
        is_consecutive = child.round == header.round + 1
        outcomes.add((is_consecutive, verify_acknowledgement(network.shared, proof)))
    assert outcomes == {(True, True), (False, False)}


def test_each_part_of_read_results_is_checked(network):
    reply = network.list_sent(ReadResults)[-1]
    proof, entries = reply.proof, reply.proof.entries
    forgeries = [
        replace(reply, proof=replace(proof, entries=replace(entries, values=b"w"))),
        replace(
            reply, proof=replace(proof, entries=replace(entries, rows=flip_bit(entries.rows, 0)))
        ),
        replace(reply, header=replace(reply.header, height=99)),
        replace(reply, qc=replace(reply.qc, signature=bytes(8))),
    ]
    assert verify_read_results(network.shared, reply)
    assert not any(verify_read_results(network.shared, item) for item in forgeries)
