"""Mutations of valid encodings and values, for fuzzing parsers and verifiers."""

from hypothesis import strategies as st
from msgspec import Struct
from msgspec.structs import replace

EDITS = st.lists(
    st.tuples(st.integers(0, 4095), st.sampled_from([0, 1, 1, 4, 4096]), st.binary(max_size=4)),
    max_size=3,
)
"""Each edit is an offset, a number of bytes to delete there, and the bytes to insert."""


def apply_edits(data, edits):
    for offset, deleted_count, inserted in edits:
        offset %= len(data) + 1
        data = data[:offset] + inserted + data[offset + deleted_count :]
    return data


def list_mutations(value):
    """Return copies of `value` that each differ from it in one leaf field."""
    if isinstance(value, Struct):
        return [
            replace(value, **{name: mutation})
            for name in value.__struct_fields__
            for mutation in list_mutations(getattr(value, name))
        ]
    if isinstance(value, tuple):
        return [
            (*value[:index], mutation, *value[index + 1 :])
            for index, item in enumerate(value)
            for mutation in list_mutations(item)
        ]
    if isinstance(value, bool):
        return [not value]
    if isinstance(value, int):
        return [value + 1, value - 1, value + 4]
    if isinstance(value, bytes):
        flipped = [bytes([value[0] ^ 1 << bit]) + value[1:] for bit in range(8) if value]
        return [*flipped, value + b"\0"]
    return []
