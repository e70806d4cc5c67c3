import tracemalloc

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import msgpack

from gact.advisors.calls.excess import MAX_PACKED_BYTES, ExcessLines
from gact.evidence.frames import DamagedTraceError
from gact.evidence.packed_lines import MAX_LINE_COUNT, pack_lines, unpack_lines
from gact.guard.hints import MAX_HINT_BYTES, decode_hint


def unpack_record(record):
    lines = unpack_lines(record.split(b"\n", 2)[2])
    assert len(lines) == decode_hint(record).omitted_count
    return lines


def test_lines_with_alternating_nodes_need_little_memory_and_keep_their_order():
    node_count, lines = 1000, [b'{"batch_limit": %d}' % index for index in range(16_000)]
    excess = ExcessLines(node_count)
    tracemalloc.start()
    try:
        for index, line in enumerate(lines):
            nodes = np.arange(index % 2, node_count)
            excess.add_line(line, nodes, np.ones_like(nodes))
        records = list(excess.take_records())
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_bytes < 16 << 20
    assert [nodes.tolist() for _, nodes in records] == [[0], list(range(1, node_count))]
    assert min(len(unpack_record(record)) for record, _ in records) >= 1000
    while excess.has_lines:
        records += excess.take_records(is_new_interval=True)
    assert max(len(record) for record, _ in records) <= MAX_PACKED_BYTES + 16
    for node, expected in enumerate((lines[::2], lines)):
        packs = [unpack_record(record) for record, nodes in records if node in nodes]
        assert [line for pack in packs for line in pack] == expected
    assert list(excess.take_records()) == []


def test_line_above_the_budget_gets_records_of_its_own():
    excess, line = ExcessLines(1), bytes(MAX_HINT_BYTES + 1)
    excess.add_line(line, np.array([0]), np.array([MAX_LINE_COUNT + 1]))
    assert list(excess.take_records()) == []
    for expected_count in (MAX_LINE_COUNT, 1):
        ((record, _),) = excess.take_records(is_new_interval=True)
        lines = unpack_record(record)
        assert (len(lines), lines[-1]) == (expected_count, line)
    assert not excess.has_lines


@given(st.lists(st.tuples(st.text("ab\0").map(str.encode), st.integers(1, 3))))
def test_packed_lines_round_trip(runs):
    run_count, packed = pack_lines(runs, 1 << 20)
    assert run_count == len(runs)
    assert unpack_lines(packed) == [line for line, count in runs for _ in range(count)]


@pytest.mark.parametrize("runs", [[1], [(0, 0, b"a", 2**40)], [(0, 0, bytes(1 << 17), 1)] * 3])
def test_damaged_pack_is_reported(runs):
    with pytest.raises(DamagedTraceError):
        unpack_lines(msgpack.encode(runs))
