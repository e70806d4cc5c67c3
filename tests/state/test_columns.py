import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import astuple

from gact.errors import InputError
from gact.state import request_row
from gact.state.columns import build_commands, read_commands
from gact.state.commands import Commands
from gact.state.requests import describe_requests
from tests.support.mutations import EDITS, apply_edits
from tests.support.tables import build_request

fuzz = settings(max_examples=300, derandomize=True, deadline=None)
ROWS = st.lists(st.tuples(st.binary(max_size=5), st.none() | st.binary(max_size=5)), max_size=4)


def build_requests(*parts):
    return [build_request(0, 1, commands) for commands in parts]


def are_well_formed(requests):
    return describe_requests(requests).rows[:, request_row.SIZE_BYTES].all()


def check_naively(commands):
    def read_integers(data, size):
        return [int.from_bytes(data[i : i + size], "little") for i in range(0, len(data), size)]

    key_lengths = read_integers(commands.key_lengths, 2)
    value_lengths = read_integers(commands.value_lengths, 4)
    return (
        len(commands.key_lengths) == 2 * len(key_lengths)
        and len(commands.value_lengths) == 4 * len(key_lengths)
        and len(commands.keys) == sum(key_lengths)
        and len(commands.values) == sum(length for length in value_lengths if length != 2**32 - 1)
    )


@fuzz
@given(ROWS, ROWS)
def test_commands_round_trip(first, second):
    parts = [build_commands(first), build_commands(second)]
    assert are_well_formed(build_requests(*parts))
    assert list(map(read_commands, parts)) == [first, second]


@fuzz
@given(st.lists(st.tuples(ROWS, st.integers(0, 3), EDITS), max_size=3))
def test_validation_of_mutated_columns_matches_the_naive_check(cases):
    parts = []
    for rows, column_index, edits in cases:
        columns = list(astuple(build_commands(rows)))
        columns[column_index] = apply_edits(columns[column_index], edits)
        parts.append(Commands(*columns))
    assert are_well_formed(build_requests(*parts)) == all(map(check_naively, parts))


def test_errors_that_cancel_across_requests_are_refused():
    short = Commands(b"\x02\x00", bytes(4), b"a", b"")
    long = Commands(b"\x02\x00", bytes(4), b"abc", b"")
    assert are_well_formed(build_requests(Commands(b"\x02\x00" * 2, bytes(8), b"aabc", b"")))
    assert not are_well_formed(build_requests(short, long))


def test_lengths_whose_sum_overflows_their_type_are_refused():
    assert not are_well_formed(build_requests(Commands(b"\x00\x80" * 2, bytes(8), b"", b"")))
    assert not are_well_formed(
        build_requests(Commands(bytes(4), b"\x00\x00\x00\x80" * 2, b"", b""))
    )


def test_oversized_key_is_an_input_error():
    with pytest.raises(InputError, match="65536 bytes; at most 65535"):
        build_commands([(bytes(65536), None)])
