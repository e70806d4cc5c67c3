"""Building and reading columnar commands."""

import struct
from collections.abc import Iterable, Sequence

from gact.errors import InputError
from gact.state.commands import NO_VALUE, Commands

MAX_KEY_BYTES = 0xFFFF

Command = tuple[bytes, bytes | None]
"""A key with the value of a put, or with None for a get."""


def build_commands(commands: Iterable[Command]) -> Commands:
    rows = list(commands)
    key_lengths = [len(key) for key, _ in rows]
    if (longest := max(key_lengths, default=0)) > MAX_KEY_BYTES:
        raise InputError(f"key has {longest} bytes; at most {MAX_KEY_BYTES} are allowed")
    value_lengths, values = join_values([value for _, value in rows])
    keys = b"".join([key for key, _ in rows])
    return Commands(struct.pack(f"<{len(rows)}H", *key_lengths), value_lengths, keys, values)


def read_commands(commands: Commands) -> list[Command]:
    """Return one Python object per command of the well-formed `commands`."""
    key_lengths = struct.unpack(f"<{len(commands.key_lengths) >> 1}H", commands.key_lengths)
    end = 0
    keys = [commands.keys[end : (end := end + length)] for length in key_lengths]
    values = split_values(commands.value_lengths, commands.values)
    return list(zip(keys, values, strict=True))


def join_values(values: Sequence[bytes | None]) -> tuple[bytes, bytes]:
    """Return the length column and the data column of `values`."""
    lengths = [NO_VALUE if value is None else len(value) for value in values]
    return struct.pack(f"<{len(values)}I", *lengths), b"".join(filter(None, values))


def split_values(value_lengths: bytes, values: bytes) -> list[bytes | None]:
    """Invert `join_values`."""
    end = 0
    return [
        None if length == NO_VALUE else values[end : (end := end + length)]
        for length in struct.unpack(f"<{len(value_lengths) >> 2}I", value_lengths)
    ]
