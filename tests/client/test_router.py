import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from gact.core.effects import Send
from gact.replication.messages.clients import (
    Acknowledgement,
    ReadResults,
    Redirect,
    Refusal,
    Submit,
)
from gact.transport.packets import encode_packet
from tests.support.client_network import ClientNetwork, add_command
from tests.support.mutations import EDITS, apply_edits


def forge_reply(message):
    if isinstance(message, Acknowledgement):
        return replace(message, child_qc=replace(message.child_qc, signature=bytes(8)))
    if isinstance(message, ReadResults):
        entries = replace(message.proof.entries, values=b"w")
        return replace(message, proof=replace(message.proof, entries=entries))
    qc = replace(message.certificates.high_qc, round=10_000)
    return replace(message, certificates=replace(message.certificates, high_qc=qc))


@pytest.mark.parametrize("reply_type", [Acknowledgement, ReadResults, Redirect])
def test_forged_replies_are_ignored(reply_type):
    network = ClientNetwork()
    queue = network.attach_queue()
    network.run_for(2)
    network.intercept = lambda sender, destination, message: [
        forge_reply(message) if isinstance(message, reply_type) else message
    ]
    put, get = add_command(queue, b"k", b"v"), add_command(queue, b"k")
    network.run_for(4)
    assert network.list_sent(reply_type)
    assert not (reply_type is Acknowledgement and put.done())
    network.drop_messages(lambda *delivery: False)
    network.run_until(get.done)
    assert get.result() == b"v"
    assert max(submit.view for submit in network.list_sent(Submit)) < 100


@pytest.mark.parametrize("seed", range(5))
def test_commands_run_once_when_client_messages_are_lost_and_duplicated(seed):
    network, generator = ClientNetwork(), random.Random(seed)
    queue = network.attach_queue()
    network.intercept = lambda sender, destination, message: (
        [message] * (generator.randrange(3) if 4 in (sender, destination) else 1)
    )
    values, gets = [b"%d" % index for index in range(40)], []
    for value in values:
        add_command(queue, value, value)
        gets.append(add_command(queue, value))
        network.run_for(0.15)
    network.run_until(lambda: all(get.done() for get in gets))
    assert [get.result() for get in gets] == values
    assert [value for _, value in network.list_committed_commands() if value] == values
    assert "gap" in {refusal.reason for refusal in network.list_sent(Refusal)}


def test_first_correct_leader_after_three_dead_ones_commits_the_request():
    network = ClientNetwork(16)
    for view in (1, 2, 3):
        network.stop_node(network.get_leader(view))
    assert network.get_leader(4) in network.nodes
    network.execute_command(network.attach_queue(), b"k", b"v")
    assert network.list_sent(Acknowledgement)[0].header.round in (13, 14)


def test_censored_request_reaches_every_node():
    network = ClientNetwork(31)
    network.intercept = lambda sender, destination, message: [
        replace(message, requests=()) if isinstance(message, Submit) else message
    ]
    add_command(network.attach_queue(), b"k", b"v")
    network.run_for(10)
    sends = network.list_effects(Send, 31)
    assert {send.destination for send in sends[-40:] if send.message.requests} == set(range(31))


def test_idle_client_sends_nothing():
    network = ClientNetwork()
    network.execute_command(network.attach_queue(), b"k")
    sent_count = len(network.list_sent(Submit))
    network.run_for(20)
    assert len(network.list_sent(Submit)) == sent_count


@pytest.mark.parametrize("block_bytes", [16 << 10, 2 << 20])
def test_every_message_fits_a_frame_at_any_block_size(block_bytes):
    network = ClientNetwork(max_run_bytes=block_bytes, max_block_bytes=block_bytes)
    queue, value = network.attach_queue(), bytes(block_bytes // 2)
    network.execute_command(queue, b"k", value)
    gets = [add_command(queue, b"k") for _ in range((12 << 20) // len(value))]
    network.run_until(lambda: all(get.done() for get in gets))
    largest_bytes = max(len(encode_packet(reply).body) for reply in network.list_sent(ReadResults))
    assert 6 << 20 < largest_bytes <= network.config.max_message_bytes


def mutate_reply(reply, field_index, edits):
    if isinstance(reply, Acknowledgement):
        name = ("heads", "paths")[field_index % 2]
        return replace(reply, **{name: apply_edits(getattr(reply, name), edits)})
    entries = reply.proof.entries
    name = entries.__struct_fields__[field_index]
    entries = replace(entries, **{name: apply_edits(getattr(entries, name), edits)})
    return replace(reply, proof=replace(reply.proof, entries=entries))


@settings(max_examples=40, derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 3), EDITS), min_size=5, max_size=20))
def test_replies_with_mutated_tables_change_no_answer(mutations):
    network = ClientNetwork()
    queue = network.attach_queue()
    network.intercept = lambda sender, destination, message: (
        [*[mutate_reply(message, *mutation) for mutation in mutations], message]
        if isinstance(message, Acknowledgement | ReadResults)
        else [message]
    )
    futures = [add_command(queue, b"k", value) for value in (None, b"value", None)]
    network.run_until(futures[-1].done)
    assert [future.result(0) for future in futures] == [None, None, b"value"]
