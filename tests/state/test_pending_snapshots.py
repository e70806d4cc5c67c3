"""Snapshots that the blocks after their own one copy."""

from io import BytesIO
from itertools import pairwise

import pytest

from gact.runtime.sim.serialization import dump_graph, load_graph
from gact.state import machine, snapshot_builder
from gact.state.machine import create_genesis_state, restore_state
from gact.state.snapshots import BLOCKING_FORMAT_VERSION, decode_columns
from tests.state.test_machine import (
    BLOCKS,
    execute_all_blocks,
    execute_block,
    execute_blocks,
    observe_states,
)
from tests.support.tables import EXACT, build_request


@pytest.fixture
def states(monkeypatch):
    monkeypatch.setattr(machine, "MAX_BLOCKING_BYTES", 0)
    monkeypatch.setattr(machine, "_BYTES_PER_BLOCK", 250)
    monkeypatch.setattr(machine, "_BYTES_PER_PAYLOAD_BYTE", 0)
    states = execute_all_blocks()
    assert sum(state.pending_bytes > 0 for state in states) > 10
    return states


def test_snapshot_has_the_content_at_its_height_and_is_named_once_it_is_complete(states):
    blocking = [create_genesis_state(EXACT, 3, 1, 1)]
    for requests in BLOCKS:
        table = EXACT.tabulate_requests(requests)
        blocking.append(blocking[-1].execute(b"", table, BLOCKING_FORMAT_VERSION))
    for parent, state in pairwise(states):
        expected_height = parent.digests.snapshot_height
        if parent.pending_bytes and not state.pending_bytes:
            expected_height = state.snapshot_height
            expected = decode_columns(blocking[expected_height].snapshot)
            assert decode_columns(state.snapshot) == expected
        assert state.digests.snapshot_height == expected_height
    assert len({state.digests.snapshot_height for state in states}) > 4


def test_restored_older_and_unpickled_states_continue_identically(states):
    anchors = [state for state in states if state.snapshot_height == state.digests.height]
    restored = [restore_state(EXACT, state.snapshot) for state in anchors]
    genesis = create_genesis_state(EXACT, 3, 4000, 16)
    pending = execute_blocks(genesis, BLOCKS[: anchors[1].digests.height + 1])[-1]
    assert pending.pending_bytes
    dump_graph(pending, file := BytesIO(), lambda item: False)
    loaded = load_graph(BytesIO(file.getvalue()))
    for state in [*restored, *states[::3], loaded.root]:
        height = state.digests.height
        continued = execute_blocks(state, BLOCKS[height:])
        assert [(item.digests, item.pending_bytes, item.snapshot) for item in continued] == [
            (item.digests, item.pending_bytes, item.snapshot) for item in states[height:]
        ]


@pytest.mark.parametrize("chunk_count", [1, 2, 100])
def test_chunks_that_are_copied_early_change_no_result(states, chunk_count):
    early, built_count = [create_genesis_state(EXACT, 3, 4000, 16)], 0
    for requests in BLOCKS:
        built_count += sum(early[-1].build_next_chunk() for _ in range(chunk_count))
        early.append(execute_block(early[-1], requests))
    assert built_count > 0
    assert observe_states(early) == observe_states(states)


def test_block_of_the_blocking_version_completes_a_pending_snapshot(states):
    state = next(state for state in states if state.pending_bytes > 250)
    child = state.execute(b"", EXACT.tabulate_requests(()), BLOCKING_FORMAT_VERSION)
    assert (child.pending_bytes, child.digests.snapshot_height) == (0, state.snapshot_height)


def test_each_block_copies_a_bounded_part_of_a_large_state(monkeypatch):
    sizes, hash_bytes = [], snapshot_builder.hash_bytes

    def record_chunk(chunk):
        sizes[-1] += len(chunk)
        return hash_bytes(chunk)

    monkeypatch.setattr(snapshot_builder, "hash_bytes", record_chunk)
    puts = [(b"%d" % index, bytes([index]) * 500_000) for index in range(100)]
    state = create_genesis_state(EXACT, 1, 4000, 16)
    for commands in (puts, *[[(b"%d" % index, b"later")] for index in range(99, 90, -1)]):
        sizes.append(0)
        state = execute_block(state, (build_request(0, len(sizes), commands),))
    assert (sizes[0], state.digests.snapshot_height) == (0, 1)
    assert max(sizes) <= 10 << 20
    assert b"".join(decode_columns(state.snapshot).value_chunks) == b"".join(dict(puts).values())
