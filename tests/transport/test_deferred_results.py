"""Large read results stay references to the store until a socket takes them."""

import gc
import random
import tracemalloc
import weakref

import numpy as np
import pytest
from msgspec.msgpack import encode

from gact.byte_ranges import has_ranges, list_ranges
from gact.crypto.hashing import hash_bytes
from gact.deferred import encode_deferred
from gact.replication.messages.clients import ReadResults
from gact.replication.messages.launcher import TimeZero
from gact.state.machine import create_genesis_state
from gact.state.result_chains import verify_results
from gact.transport.packets import decode_message, encode_packet
from tests.state.test_machine import execute_blocks
from tests.state.test_result_retention import build_gets, build_put
from tests.support.tables import EXACT, build_request, prove_session
from tests.transport.support import Member, build_message, run_in_event_loop, start_node, wait_until
from tests.transport.test_padding import HEADER, QC


def execute_from_genesis(blocks, session_count=3, snapshot_block_count=256):
    genesis = create_genesis_state(EXACT, session_count, 1 << 30, snapshot_block_count)
    return execute_blocks(genesis, blocks)[-1]


def build_results(state, session, sequence):
    return ReadResults(prove_session(state, session, sequence), HEADER, QC)


async def connect_reader(directory, node, address):
    reader = Member(directory, address)
    reader.send(0, build_message(0, 5000))  # opens the connection that results take
    await node.received.get()
    reader.pause_reading()
    return reader


@pytest.mark.parametrize("seed", range(10))
def test_any_range_of_a_deferred_body_matches_the_canonical_encoding(seed):
    """The values are absent, empty, in a snapshot's chunks, or in later requests."""
    rng = random.Random(seed)
    sizes = [700_000, 0, 1, 300, 20_000, 70_000, 500_000]
    puts = [(b"%d" % key, rng.randbytes(size)) for key, size in enumerate(sizes * 2)]
    blocks = [(build_request(0, 1, puts[:7]),), *[()] * 7, (build_request(0, 2, puts[7:]),)]
    for sequence in range(3, 7):
        gets = [[(b"%d" % rng.randrange(16), None) for _ in range(n)] for n in (1, 6, 20)]
        rng.shuffle(gets)
        blocks.append(tuple(build_request(index, sequence, gets[index]) for index in range(3)))
    state = execute_from_genesis(blocks, snapshot_block_count=8)
    assert state.snapshot.height == 8
    selections = [[1, 1, 1], [0, 4, 0], [6, 0, 5], [0, 0, 6]]
    proofs = [
        proof
        for item in selections
        for proof in state.results.select_results(np.array(item)).prove_entries()
    ]
    packets = [encode_packet(ReadResults(proof, HEADER, QC)) for proof in proofs]
    assert any(has_ranges(packet.body) for packet in packets)
    for packet in packets:
        expected = encode(packet.message, enc_hook=encode_deferred)
        assert (packet.digest, len(packet.body)) == (hash_bytes(expected), len(expected))
        assert verify_results(EXACT, decode_message(expected).proof, 3, state.digests.results_root)
        for _ in range(20):
            start, stop = sorted(rng.choices(range(len(expected) + 1), k=2))
            pieces = [item.copy_bytes() for item in list_ranges(packet.body, start, stop)]
            assert b"".join(pieces) == expected[start:stop]


@run_in_event_loop
async def test_unsent_results_of_many_readers_take_less_memory_than_one(directory, listeners):
    state = execute_from_genesis([build_put(1), build_gets(2, 8)], 8)
    node = await start_node(directory, listeners, 0)
    readers = [await connect_reader(directory, node, address) for address in range(1, 9)]
    build_results(state, 0, 2)  # loads the kernels
    tracemalloc.start()
    try:
        messages = [build_results(state, session, 2) for session in range(8)]
        for reader, message in zip(readers, messages, strict=True):
            node.send(reader.address, message)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 8 << 20
    for reader, message in zip(readers, messages, strict=True):
        reader.resume_reading()
        assert await reader.received.get() == (0, message)


@pytest.mark.parametrize("closing_side", ["node", "reader"])
@run_in_event_loop
async def test_frames_keep_their_order_and_precede_a_half_close(directory, listeners, closing_side):
    state = execute_from_genesis([build_put(1), build_gets(2, 2, get_count=7)])
    node = await start_node(directory, listeners, 0)
    reader = await connect_reader(directory, node, 8)
    first, second = [build_results(state, session, 2) for session in range(2)]
    messages = [first, build_message(1), build_message(2, 100_000), second, TimeZero()]
    for message in messages:
        node.send(8, message)
    assert node._routes[8].send_queue.ranges
    member = node if closing_side == "node" else reader
    member._close_connection(*member._routes.values())
    reader.resume_reading()
    assert [(await reader.received.get())[1] for _ in messages] == messages
    await wait_until(lambda: node.connection_count == reader.connection_count == 0)


@run_in_event_loop
async def test_slow_reader_does_not_retain_a_snapshot_larger_than_its_results(directory, listeners):
    puts = [(b"%d" % key, bytes(1 << 20)) for key in range(10)]
    genesis = create_genesis_state(EXACT, 3, 1 << 20, 256)
    blocks = [(*build_put(1), build_request(1, 1, puts)), build_gets(2, 1)]
    state = execute_blocks(genesis, blocks)[-1]
    node = await start_node(directory, listeners, 0)
    reader = await connect_reader(directory, node, 8)
    expected = decode_message(bytes(encode_packet(build_results(state, 0, 2)).body))
    node.send(8, build_results(state, 0, 2))
    snapshot = weakref.ref(state.snapshot)
    state = execute_blocks(state, [(build_request(1, index, puts * 2),) for index in range(2, 6)])[
        -1
    ]
    gc.collect()
    assert snapshot() is not None
    node._sweep_connections()
    assert snapshot() is None
    reader.resume_reading()
    assert await reader.received.get() == (0, expected)
