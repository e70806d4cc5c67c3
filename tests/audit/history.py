"""The record of what clients sent and received.

Each client process appends to `N.calls` before it makes a call, and to `N.returns` afterwards, so
a killed process leaves open calls and no unrecorded one. Times are one machine's monotonic clock.
"""

import struct
from hashlib import shake_128

import numpy as np
import polars as pl

OK, OPEN, WITHDRAWN = range(3)  # WITHDRAWN: the client says that the call has no effect
ABSENT, CORRUPT = -1, -2  # results of a get that are not the id of a put
FIRST_UNIQUE_KEY = 1 << 32  # a key from here on is the id of its only put
UNIQUE_MARKER = b"\xa7unique\xa7"
SESSION_COUNT = 4  # client N + 4 replaces client N
# Of the shared keys and of the unique keys. With its key, a command has 64 bytes.
DEFAULT_VALUE_BYTES = (54, 54)

CALL = struct.Struct("<4q")
CALL_FIELDS = ("id", "key", "is_put", "start_ns")
RETURN = struct.Struct("<4q")
RETURN_FIELDS = ("id", "status", "result", "end_ns")


def get_first_id(client):
    return (client + 1) << 32


def encode_key(prefix, key):
    return prefix + key.to_bytes(6, "little")


def encode_value(key, put_id, value_bytes):
    """Return a value that names its put. Both sizes of `value_bytes` are at least 24."""
    size_bytes = value_bytes[key >= FIRST_UNIQUE_KEY]
    head = (UNIQUE_MARKER if key >= FIRST_UNIQUE_KEY else bytes(8)) + put_id.to_bytes(8, "little")
    return head + shake_128(head + key.to_bytes(8, "little")).digest(size_bytes - len(head))


def decode_value(key, value, value_bytes):
    if value is None:
        return ABSENT
    put_id = int.from_bytes(value[8:16], "little")
    return put_id if value == encode_value(key, put_id, value_bytes) else CORRUPT


def load_history(record_directory):
    """Return one row per call, in id order, which is each client's call order."""
    calls = _load_table(record_directory.glob("*.calls"), CALL_FIELDS)
    returns = _load_table(record_directory.glob("*.returns"), RETURN_FIELDS)
    return (
        calls.join(returns, on="id", how="left", validate="1:1")
        .with_columns(
            pl.col("status").fill_null(OPEN),
            pl.col("is_put").cast(pl.Boolean),
            client=pl.col("id") // (1 << 32) - 1,
        )
        .sort("id")
    )


def _load_table(paths, fields):
    row_bytes = 8 * len(fields)
    contents = [path.read_bytes() for path in paths]
    data = b"".join(content[: len(content) // row_bytes * row_bytes] for content in contents)
    rows = np.frombuffer(data, "<i8").reshape(-1, len(fields))
    return pl.DataFrame({field: rows[:, index] for index, field in enumerate(fields)})
