"""The table against a naive model."""

import random
import tracemalloc

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import astuple

from gact.state import key_index
from gact.state.columns import read_commands, split_values
from gact.state.commands import NO_VALUE, Commands
from gact.state.requests import describe_requests
from gact.state.snapshot_builder import SnapshotBuilder
from gact.state.snapshots import SnapshotMetadata, SnapshotPolicy, decode_columns
from gact.state.table import Table
from tests.support.tables import build_request


def apply_groups(table, groups, max_result_bytes):
    """Each group is the commands of one session's requests."""
    requests = [
        build_request(session, 1, part) for session, group in enumerate(groups) for part in group
    ]
    return table.apply_requests(describe_requests(requests), max_result_bytes)


def begin_snapshot(table):
    metadata = SnapshotMetadata(SnapshotPolicy(1, 1), b"", b"", b"", b"")
    return SnapshotBuilder(1, b"", metadata, table, table.freeze_columns())


def read_puts(builder):
    *fields, chunks = astuple(decode_columns(builder.finish_snapshot()))
    return read_commands(Commands(*fields, b"".join(chunks)))


def check_blocks(table, blocks, max_result_bytes=1 << 30, export_interval=3):
    """Each block is a list of groups, each of requests, each of commands.

    Every other snapshot copies one chunk per block, while the blocks change its keys.
    """
    model, builder, frozen_puts = {}, None, []
    for index, groups in enumerate(blocks):
        reads = apply_groups(table, groups, max_result_bytes)
        values = bytes(reads.defer_values(slice(None)))
        results, counts = split_values(reads.lengths.tobytes(), values), reads.request_results
        for group in groups:
            expected = []
            for key, value in (command for request in group for command in request):
                if value is None:
                    expected.append(model.get(key))
                else:
                    model[key] = value
            while sum(len(value or b"") for value in expected) > max_result_bytes:
                expected.pop()
            own_counts, counts = np.split(counts, [len(group)])
            assert own_counts[:, 0].tolist() == [
                sum(value is None for _, value in request) for request in group
            ]
            size_bytes = sum(len(value or b"") for value in expected)
            assert own_counts[:, 1:].sum(0).tolist() == [len(expected), size_bytes]
            assert results[: len(expected)] == expected
            del results[: len(expected)]
        assert results == []
        is_due = index % export_interval == 0 or index == len(blocks) - 1
        if builder and (is_due or not builder.build_next_chunk()):
            assert read_puts(builder) == frozen_puts
            builder = None
        if is_due:
            builder, frozen_puts = begin_snapshot(table), list(model.items())
            if index % 2:
                assert read_puts(builder) == frozen_puts
                table = Table(decode_columns(builder.finish_snapshot()))
    assert read_puts(builder) == frozen_puts


def generate_blocks(seed, keys, value_sizes, block_count, command_count):
    rng = random.Random(seed)

    def generate_request():
        return [
            (
                rng.choice(keys),
                None if rng.random() < 0.4 else rng.randbytes(rng.choice(value_sizes)),
            )
            for _ in range(command_count // 4)
        ]

    return [
        [[generate_request(), generate_request()] for _ in range(2)] for _ in range(block_count)
    ]


# Keys that differ only in trailing zeros are equal after padding.
KEYS = st.builds(
    lambda prefix, zero_count: prefix + bytes(zero_count),
    st.sampled_from([b"", b"a", b"b", b"abcdefgh", b"abcdefghi"]),
    st.sampled_from([0, 1, 7, 8, 24]),
)
REQUESTS = st.lists(st.tuples(KEYS, st.none() | st.binary(max_size=20)), max_size=8)
BLOCKS = st.lists(st.lists(st.lists(REQUESTS, max_size=3), max_size=3), min_size=1, max_size=6)


@settings(max_examples=100, derandomize=True, deadline=None)
@given(blocks=BLOCKS, max_result_bytes=st.sampled_from([0, 5, 30, 1 << 20]))
def test_small_blocks_match_the_model(blocks, max_result_bytes):
    check_blocks(Table(), blocks, max_result_bytes)


@pytest.mark.parametrize("max_result_bytes", [2000, 1 << 30])
@pytest.mark.parametrize(
    ("key_sizes", "value_sizes"),
    [([8], [56]), ([16], [48]), ([11], [0, 1]), (range(40), range(200)), ([3, 300], [0, 64, 5000])],
)
def test_large_blocks_match_the_model(max_result_bytes, key_sizes, value_sizes):
    rng = random.Random(1)
    keys = [rng.randbytes(rng.choice(key_sizes)) for _ in range(1500)]
    blocks = generate_blocks(2, keys + keys[:5] * 100, value_sizes, 15, 600)
    check_blocks(Table(), blocks, max_result_bytes, export_interval=7)


def test_key_of_another_length_may_follow_keys_of_one_length():
    keys = [index.to_bytes(8, "little") for index in range(50)]
    blocks = generate_blocks(6, keys, [4], 3, 40)
    blocks += generate_blocks(7, [*keys, bytes(7), bytes(16), b"\x01"], [4], 5, 80)
    check_blocks(Table(), blocks + blocks[:3])


def test_longest_keys_are_compared_in_full():
    keys = [bytes(65534), bytes(65535), bytes(65534) + b"x", bytes(30000) + b"x" + bytes(35534)]
    check_blocks(Table(), generate_blocks(3, [*keys, b""], [4], 4, 24))


def test_results_are_exact_when_all_hashes_collide(monkeypatch):
    monkeypatch.setattr(key_index, "_HASH_SEED", 0)
    keys = [bytes([index % 7]) * (index // 7) for index in range(140)]
    keys += [bytes([index]) + bytes(20) for index in range(9)]  # with equal tags too
    check_blocks(Table(), generate_blocks(4, keys, range(9), 10, 60))


def test_values_that_span_chunks_match_the_model():
    keys = [b"%d" % index for index in range(30)]
    sizes = [0, 1, 129, 70_000, 1 << 20, (2 << 20) + 1]
    check_blocks(Table(), generate_blocks(8, keys, sizes, 10, 24), export_interval=2)


def test_table_holds_no_value_besides_two_snapshots_and_the_requests_between_them():
    state_bytes, table, peaks_bytes = 40 << 20, Table(), []
    tracemalloc.start()
    try:
        for _ in range(3):
            for start in range(0, state_bytes >> 12, 256):
                puts = [(b"%d" % index, bytes(4096)) for index in range(start, start + 256)]
                apply_groups(table, [[puts]], 0)
            begin_snapshot(table).finish_snapshot()
            peaks_bytes.append(tracemalloc.get_traced_memory())
    finally:
        tracemalloc.stop()
    assert all(size < 1.1 * state_bytes and peak < 3.2 * state_bytes for size, peak in peaks_bytes)


def build_integer_commands(keys, values):
    value_lengths = np.full(len(keys), NO_VALUE if values is None else 8, "<u4")
    return Commands(
        np.full(len(keys), 8, "<u2").tobytes(),
        value_lengths.tobytes(),
        keys.tobytes(),
        b"" if values is None else values.tobytes(),
    )


def test_two_million_keys_keep_their_values():
    table = Table()
    keys = np.arange(2_000_000)
    for batch in np.split(keys, 40):
        apply_groups(table, [[build_integer_commands(batch, batch * 3)]], 0)
    reads = apply_groups(table, [[build_integer_commands(keys[::-7], None)]], 1 << 30)
    assert bytes(reads.defer_values(slice(None))) == (keys[::-7] * 3).tobytes()


def test_snapshot_of_many_keys_ignores_later_puts_while_the_table_grows():
    table, rng = Table(), np.random.default_rng(1)
    keys = np.arange(1_600_000)
    values, frozen_count = keys * 3, 600_000
    apply_groups(table, [[build_integer_commands(keys[:frozen_count], values[:frozen_count])]], 0)
    builder, expected = begin_snapshot(table), values[:frozen_count].tobytes()
    for batch in np.split(keys[frozen_count:], 25):
        batch = np.concatenate([batch, rng.integers(batch[0], size=20_000)])
        values[batch] += 1
        apply_groups(table, [[build_integer_commands(batch, values[batch])]], 0)
        builder.build_next_chunk()
    assert not builder.build_next_chunk()
    assert b"".join(decode_columns(builder.finish_snapshot()).value_chunks) == expected
    reads = apply_groups(table, [[build_integer_commands(keys, None)]], 1 << 30)
    assert bytes(reads.defer_values(slice(None))) == values.tobytes()


def test_each_block_moves_a_bounded_number_of_keys_to_larger_slots(monkeypatch):
    counts, fill_slots = [], key_index.kernels.fill_slots

    def record_ids(*arguments):
        counts.append(arguments[-1] - arguments[-2])
        return fill_slots(*arguments)

    table, batches = Table(), np.split(np.arange(1_800_000), 180)
    for index, batch in enumerate(batches):
        if index == 50:
            monkeypatch.setattr(key_index.kernels, "fill_slots", record_ids)
        apply_groups(table, [[build_integer_commands(batch, batch)]], 0)
    assert sum(counts) > 2_000_000
    assert max(counts) <= 8 * 10_000
