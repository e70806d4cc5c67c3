import copy
import random
import weakref
from itertools import accumulate, pairwise

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import msgpack
from msgspec.structs import force_setattr, replace

from gact.crypto.hashing import hash_bytes
from gact.deferred import defer_bytes
from gact.errors import GactError
from gact.state import result_row
from gact.state.columns import split_values
from gact.state.digests import hash_snapshot
from gact.state.machine import State, create_genesis_state, restore_state
from gact.state.result_chains import ResultsProof, verify_results
from gact.state.results import ResultTable
from tests.support.mutations import EDITS, apply_edits
from tests.support.tables import EXACT, MODELLED, build_request, list_entries, prove_session


def generate_blocks(block_count, seed=1):
    """Return blocks of three sessions; about one in eight is empty."""
    rng = random.Random(seed)

    def generate_command():
        return b"%d" % rng.getrandbits(6), rng.randbytes(rng.getrandbits(4)) or None

    return [
        tuple(
            build_request(session, height, [generate_command() for _ in range(20)])
            for session in range(3)
            if rng.getrandbits(1)
        )
        for height in range(1, block_count + 1)
    ]


def execute_block(state, requests):
    digest = hash_bytes(b"".join(request.digest for request in requests))
    return state.execute(digest, state.results.content.tabulate_requests(requests))


def execute_blocks(state, blocks):
    return list(accumulate(blocks, execute_block, initial=state))


def observe_states(states, first_sequence=1):
    return [
        (state.digests, state.snapshot, list_entries(proof.entries), proof.paths)
        for state in states
        for proof in state.results.select_results(np.full(3, first_sequence)).prove_entries()
    ]


def is_valid_proof(state, proof):
    content, count = state.results.content, state.results.session_count
    root = state.digests.results_root
    return proof.entries.is_well_formed(count) and verify_results(content, proof, count, root)


def list_snapshot_heights(states):
    return sorted({state.digests.snapshot_height for state in states})


BLOCKS = generate_blocks(60)


def execute_all_blocks(content=EXACT):
    return execute_blocks(create_genesis_state(content, 3, 4000, 16), BLOCKS)


def test_digests_are_the_same_on_every_platform():
    """The constant changes only together with snapshots.FORMAT_VERSION."""
    assert (
        execute_all_blocks()[-1].digests.snapshot_digest.hex()[:32]
        == "27136a52b6b386108024fd14bc8fff3d"
    )


@pytest.mark.parametrize("content", [EXACT, MODELLED])
def test_older_and_restored_states_continue_identically(content):
    states = execute_all_blocks(content)
    assert len(list_snapshot_heights(states)) > 4
    restored = [
        restore_state(content, states[h].snapshot) for h in list_snapshot_heights(states)[1:]
    ]
    for state in states[::7] + restored:
        height = state.digests.height
        fork = execute_blocks(state, generate_blocks(5, seed=2))
        assert fork[-1].digests not in [state.digests for state in states]
        continued = execute_blocks(state, BLOCKS[height:])
        if state not in restored:
            assert observe_states(continued) == observe_states(states[height:])
        first_sequence = height + 1  # a restored state has no earlier results
        expected = observe_states(states[height:], first_sequence)
        assert observe_states(continued, first_sequence) == expected
        assert expected or not any(BLOCKS[height:])
        if state in restored:
            assert observe_states(continued) == expected
        for item, original in zip(continued, states[height:], strict=True):
            assert (item.digests, item.snapshot) == (original.digests, original.snapshot)


def test_only_a_state_that_lacks_the_table_and_needs_it_rebuilds(monkeypatch):
    heights, rebuild_table = [], State._rebuild_table

    def record_rebuild(state):
        heights.append(state.digests.height)
        return rebuild_table(state)

    states = execute_all_blocks()
    monkeypatch.setattr(State, "_rebuild_table", record_rebuild)
    execute_blocks(states[-1], BLOCKS)
    execute_blocks(restore_state(EXACT, states[-1].snapshot), [()] * 3)
    assert heights == []
    execute_blocks(states[30], [(build_request(0, 1, [(b"k", b"v")]),), *BLOCKS])
    assert heights == [30]


def test_deferred_result_values_change_no_proof_and_no_snapshot():
    states = [create_genesis_state(EXACT, 3, 4000, 16)]
    for requests in BLOCKS:
        states.append(execute_block(states[-1], requests))
        values = bytes((table := states[-1].results.history.table).values)
        force_setattr(table, "values", defer_bytes(values.__bytes__, len(values)))
    assert msgpack.encode(observe_states(states)) == msgpack.encode(
        observe_states(execute_all_blocks())
    )


def test_states_do_not_retain_each_other():
    states = execute_all_blocks()
    references = [weakref.ref(state) for state in states]
    del states[1:-1]
    assert [reference() for reference in references if reference()] == states
    assert copy.deepcopy(states)[1] is states[1]


def test_snapshots_follow_the_block_count_and_the_payload_bytes():
    genesis = create_genesis_state(EXACT, 1, 4000, 16)
    assert list_snapshot_heights(execute_blocks(genesis, [()] * 40)) == [0, 16, 32]
    block = (build_request(0, 1, [(b"k", bytes(102))] * 8),)
    assert block[0].size_bytes == 1000
    assert list_snapshot_heights(execute_blocks(genesis, [block] * 13)) == [0, 4, 8, 12]


def test_large_state_has_bounded_chunks_and_proportionally_rarer_snapshots():
    commands = [(b"%d" % index, bytes([index]) * 100_000) for index in range(35)]
    blocks = [(build_request(0, 1, commands),), *[()] * 140]
    states = execute_blocks(create_genesis_state(EXACT, 1, 4000, 16), blocks)
    assert [b - a for a, b in pairwise(list_snapshot_heights(states))] == [1, 64, 64]
    snapshot = states[-1].snapshot
    assert max(map(len, snapshot.chunks)) == 1 << 20
    assert states[-1].digests.snapshot_digest == hash_snapshot(
        snapshot.height, snapshot.block_digest, tuple(map(hash_bytes, snapshot.chunks))
    )
    gets = build_request(0, 2, [(key, None) for key, _ in commands])
    (entry,) = list_entries(
        prove_session(execute_block(restore_state(EXACT, snapshot), (gets,)), 0, 2).entries
    )
    assert split_values(entry.value_lengths, entry.values) == [value for _, value in commands]


SNAPSHOT = execute_all_blocks()[20].snapshot


@settings(max_examples=500, derandomize=True, deadline=None)
@given(st.integers(0, len(SNAPSHOT.chunks) - 1), EDITS)
def test_mutated_snapshot_is_refused_or_has_another_digest(index, edits):
    chunks = list(SNAPSHOT.chunks)
    chunks[index] = apply_edits(chunks[index], edits)
    mutated = replace(SNAPSHOT, chunks=tuple(chunks), chunk_digests=tuple(map(hash_bytes, chunks)))
    block = (build_request(0, 99, [(b"1", None)]),)
    try:
        digests = execute_block(restore_state(EXACT, mutated), block).digests
    except GactError:
        digests = None
    expected = execute_block(restore_state(EXACT, SNAPSHOT), block).digests
    assert (digests == expected) == (mutated == SNAPSHOT)


def test_results_cover_all_requests_of_a_session_and_see_earlier_sessions():
    requests = (
        build_request(0, 1, [(b"k", b"first")]),
        build_request(1, 4, [(b"k", None), (b"k", b""), (b"absent", None)]),
        build_request(1, 5, [(b"j", b"v")]),
        build_request(1, 6, [(b"k", None)]),
    )
    state = execute_block(create_genesis_state(EXACT, 3, 4000, 16), requests)
    (entry,) = list_entries(prove_session(state, 1, 6).entries)
    assert (entry.first_sequence, entry.last_sequence) == (4, 6)
    assert (entry.last_request_digest, entry.read_counts) == (requests[-1].digest, (2, 0, 1))
    assert split_values(entry.value_lengths, entry.values) == [b"first", None, b""]
    assert prove_session(state, 1, 7) is None
    assert prove_session(state, 0, 1) is None


@pytest.mark.parametrize("content", [EXACT, MODELLED])
def test_altered_proof_is_refused(content):
    state = execute_all_blocks(content)[-1]
    (proof,) = state.results.select_results(np.array([0, 30, 50])).prove_entries()
    entries, count = proof.entries, len(proof.entries.view_rows())
    assert is_valid_proof(state, proof)
    tables = [
        replace(entries, **{name: data})
        for name in entries.__struct_fields__[1:]
        for column in [getattr(entries, name)]
        for data in (column[1:], column + bytes(4), bytes([column[0] ^ 1]) + column[1:])
    ]
    # A verifier computes the digests of an entry with content, and reads no PREVIOUS_SEQUENCE.
    columns = {*range(result_row.DIGEST), *range(result_row.PREVIOUS_CHAIN, result_row.CHAIN)}
    for column in columns - {result_row.PREVIOUS_SEQUENCE}:
        for change in (-1, 1, 1 << 62):
            rows = entries.view_rows().copy()
            rows[0, column : column + 1] += change
            tables.append(replace(entries, rows=rows.tobytes()))
    indexes = np.arange(count)
    for selected in (np.delete(indexes, 1), indexes[:-1], indexes[[1, 0, *range(2, count)]]):
        tables.append(entries.select_entries(selected))
    altered = [replace(proof, entries=table) for table in tables]
    altered += [replace(proof, paths=proof.paths[32:]), ResultsProof(ResultTable(), b"")]
    assert not any(is_valid_proof(state, item) for item in altered)


def test_proof_of_several_sessions_holds_each_ones_entries_from_its_own_sequence():
    for state in execute_all_blocks()[10::7]:
        first_sequences = [state.digests.height - 6, 0, 1]
        (proof,) = state.results.select_results(np.array(first_sequences)).prove_entries()
        expected = [
            (session, request.sequence)
            for session in (0, 2)
            for request in (item for block in BLOCKS[: state.digests.height] for item in block)
            if request.session == session
            and request.sequence >= first_sequences[session]
            and b"\xff" * 4 in request.commands.value_lengths
        ]
        rows = proof.entries.view_rows()[:, [result_row.SESSION, result_row.LAST_SEQUENCE]]
        assert list(map(tuple, rows.tolist())) == expected and is_valid_proof(state, proof)


@pytest.mark.parametrize(("value_bytes", "entry_count"), [(1, 32), (50_000, 10), (500_000, 8)])
def test_window_is_bounded_by_entries_and_bytes(value_bytes, entry_count):
    commands = [(b"k", bytes(value_bytes)), (b"k", None)]
    blocks = [(build_request(0, sequence, commands),) for sequence in range(1, 41)]
    state = execute_blocks(create_genesis_state(EXACT, 1, 1 << 30, 16), blocks)[-1]
    proof = prove_session(state, 0, 1)
    assert [entry.last_sequence for entry in list_entries(proof.entries)] == list(
        range(41 - entry_count, 41)
    )
    assert is_valid_proof(state, proof)


def test_gets_of_a_large_value_give_bounded_entries_and_proofs():
    commands = [(b"k", bytes(1 << 20))] + [(b"k", None)] * 5000
    blocks = [(build_request(0, sequence, commands),) for sequence in (1, 2)]
    state = execute_blocks(create_genesis_state(EXACT, 1, 1 << 30, 16), blocks)[-1]
    for sequence in (1, 2):
        proof = prove_session(state, 0, sequence)
        entry, *later = list_entries(proof.entries)
        assert [item.read_counts for item in later] == [()] * (2 - sequence)  # only their digests
        assert (entry.last_sequence, entry.read_counts) == (sequence, (5000,))
        assert split_values(entry.value_lengths, entry.values) == [bytes(1 << 20)] * 8
        assert is_valid_proof(state, proof)
