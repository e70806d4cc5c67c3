"""Memory and snapshots follow the size of the store, whatever has been read from it."""

import gc
import tracemalloc

import numpy as np
import pytest

from gact.core.config import MAX_RESULT_BYTES
from gact.state.columns import split_values
from gact.state.machine import create_genesis_state, restore_state
from tests.state.test_machine import execute_block, execute_blocks, is_valid_proof
from tests.support.tables import EXACT, MODELLED, build_request, list_entries, prove_session

SESSION_COUNT = 6


def build_put(sequence, size_bytes=1 << 20):
    return (build_request(0, sequence, [(b"k", bytes([sequence]) * size_bytes)]),)


def build_gets(sequence, session_count=SESSION_COUNT, get_count=8):
    commands = [(b"k", None)] * get_count
    return tuple(build_request(session, sequence, commands) for session in range(session_count))


def read_values(state, session, sequence):
    proof = prove_session(state, session, sequence)
    assert is_valid_proof(state, proof)
    entry = list_entries(proof.entries)[0]
    assert entry.last_sequence == sequence
    return split_values(entry.value_lengths, entry.values)


def test_gets_add_to_neither_memory_nor_snapshots():
    """Each block's gets return 48 MiB."""
    genesis = create_genesis_state(EXACT, SESSION_COUNT, 12 << 20, 12)
    blocks = [build_put(1), *map(build_gets, range(2, 15))]
    tracemalloc.start()
    try:
        states = execute_blocks(genesis, blocks)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert states[-1].snapshot.height == 12
    assert sum(map(len, states[-1].snapshot.chunks)) < (1 << 20) + 1000
    assert peak_bytes < 100 << 20


@pytest.mark.parametrize("content", [EXACT, MODELLED])
def test_large_results_outlive_their_values_and_the_next_snapshot(content):
    state = create_genesis_state(content, SESSION_COUNT, 12 << 20, 4)
    blocks = [build_put(1), (), (), (), build_gets(2), build_put(3), build_gets(4), build_put(5)]
    while blocks:
        state = execute_block(state, blocks.pop(0))
    gc.collect()
    assert state.snapshot.height == 8
    for session in range(SESSION_COUNT):
        assert read_values(state, session, 2) == [b"\1" * (1 << 20)] * 8
        assert read_values(state, session, 4) == [b"\3" * (1 << 20)] * 8
    proofs = state.results.select_results(np.full(SESSION_COUNT, 2)).prove_entries()
    assert len(proofs) == SESSION_COUNT and all(is_valid_proof(state, item) for item in proofs)


def test_results_retain_no_earlier_snapshots():
    state = create_genesis_state(EXACT, 1, 12 << 20, 2)
    tracemalloc.start()
    try:
        for sequence in range(1, 120, 2):
            state = execute_blocks(state, [build_put(sequence), build_gets(sequence + 1, 1, 3)])[-1]
        size_bytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert size_bytes < 30 << 20  # the window has 24 MiB
    assert read_values(state, 0, 106) == [bytes([105]) * (1 << 20)] * 3


def test_restored_state_soon_retains_the_same_results_as_an_executed_one():
    genesis = create_genesis_state(EXACT, SESSION_COUNT, 12 << 20, 16)
    executed = execute_blocks(genesis, [build_put(1, 10), build_gets(2), *[()] * 14])[-1]
    states = [executed, restore_state(EXACT, executed.snapshot)]
    assert [prove_session(state, 1, 2) is None for state in states] == [False, True]
    are_equal = []
    for sequence in range(3, 7):
        blocks = [build_gets(sequence, 1), *[()] * 15]
        states = [execute_blocks(state, blocks)[-1] for state in states]
        assert states[0].digests == states[1].digests
        are_equal.append(states[0].results.hash_history() == states[1].results.hash_history())
    assert are_equal == [False, False, False, True]


def test_large_results_are_described_up_to_the_limit_of_one_proof():
    """Each get returns 1 MiB and its length, so a proof holds 3 of session 0's 5 entries."""
    get_count = MAX_RESULT_BYTES // (7 << 19)
    blocks = [build_put(1), *[build_gets(sequence, 1, get_count) for sequence in range(2, 7)]]
    blocks.append((build_request(1, 1, [(b"k", None)]), build_request(2, 1, [(b"absent", None)])))
    state = execute_blocks(create_genesis_state(MODELLED, 4, 1 << 30, 100), blocks)[-1]
    selection, get_bytes = state.results.select_results(np.ones(4, np.int64)), (1 << 20) + 4
    extents = [[0, 2, 4, 3 * get_count * get_bytes], [1, 1, 1, get_bytes]]
    assert selection.list_large_results(get_bytes - 1) == extents
    assert selection.list_large_results(get_bytes) == extents[:1]
    assert selection.list_large_results(5 * get_count * get_bytes) == []
