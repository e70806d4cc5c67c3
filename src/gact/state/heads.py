"""Each session's last request, as the bytes of a table with one `head_row` per session."""

import struct
from collections.abc import Iterator, Sequence

import numpy as np
from msgspec import Struct

from gact.arrays import IntArray
from gact.core.waits import MAX_GROUP_COUNT, MAX_WAIT_ROUND_COUNT, WaitCounts
from gact.crypto.hashing import DIGEST_BYTES
from gact.state import head_row
from gact.state.commands import SessionHead
from gact.state.compiled import request_kernels
from gact.state.requests import RequestTable

HEAD_BYTES = 8 * head_row.WIDTH

_HEAD = struct.Struct(f"<2q{DIGEST_BYTES}s")
_SPAN = struct.Struct(f"<4q{DIGEST_BYTES}s")


def pack_heads(heads: Sequence[SessionHead]) -> bytes:
    """Each sequence must be at most MAX_SEQUENCE, and each digest must have DIGEST_BYTES."""
    return b"".join(
        [_HEAD.pack(index, head.sequence, head.request_digest) for index, head in enumerate(heads)]
    )


def iterate_heads(heads: bytes) -> Iterator[tuple[int, SessionHead]]:
    """Yield each row's session and head."""
    for session, sequence, digest in _HEAD.iter_unpack(heads):
        yield session, SessionHead(sequence, digest)


def view_heads(heads: bytes | bytearray) -> IntArray:
    return np.ndarray((len(heads) // HEAD_BYTES, head_row.WIDTH), np.int64, heads)


class PayloadSummary(Struct, frozen=True):
    """What the requests of a block do to the sessions."""

    is_chained: bool  # the sessions ascend, and each request extends its session's head
    heads: bytes  # after the requests
    spans: bytes  # see `iterate_spans`
    last_indexes: IntArray  # of each span's last request
    command_count: int
    size_bytes: int
    session_counts: bytes  # commands per session, up to 255
    wait_counts: WaitCounts


def summarize_payload(requests: RequestTable, heads: bytes, round_number: int) -> PayloadSummary:
    """The session of each of `requests` must have a row in `heads`."""
    count, session_count = len(requests.rows), len(heads) // HEAD_BYTES
    next_heads, session_counts = view_heads(bytearray(heads)), np.zeros(session_count, np.uint8)
    waits = np.zeros((MAX_WAIT_ROUND_COUNT + 1, MAX_GROUP_COUNT), np.int64)
    spans, last_indexes = (
        np.empty((count, head_row.SPAN_WIDTH), np.int64),
        np.empty(count, np.int64),
    )
    totals = np.empty(4, np.int64)
    outputs = next_heads, session_counts, waits, spans, last_indexes, totals
    is_chained = request_kernels.summarize_requests(requests.rows, count, round_number, *outputs)
    span_count, command_count, size_bytes, wait_row_count = totals.tolist()
    return PayloadSummary(
        bool(is_chained),
        next_heads.tobytes(),
        spans[:span_count].tobytes(),
        last_indexes[:span_count],
        command_count,
        size_bytes,
        session_counts.tobytes(),
        tuple(map(tuple, waits[:wait_row_count, :session_count].tolist())),
    )


def iterate_spans(spans: bytes) -> Iterator[tuple[int, int, int, int, bytes]]:
    """Yield the session, first and last sequence, command count and last digest of each span.

    A span is a series of adjacent requests that form a hash chain.
    """
    return _SPAN.iter_unpack(spans)
