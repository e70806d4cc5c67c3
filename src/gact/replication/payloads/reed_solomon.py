"""A systematic Reed-Solomon code. Any `data_count` of a message's pieces restore it.

The pieces below `data_count` are consecutive parts of the message, so the library runs only for
parity. A row of a Cauchy matrix depends on its index and on `data_count` alone, so parity pieces
can be added later.

The library's C code trusts the header that it puts before each fragment. A piece therefore has
none, and the decoder builds its own.
"""

from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from pyeclib.ec_iface import ECDriver

MAX_PIECE_COUNT = 32
_LENGTH_BYTES = 4
_SEGMENT_BYTES = 32 << 10  # of each piece per call of the library, which keeps it in the cache


def encode_pieces(message: bytes, data_count: int, indexes: Sequence[int]) -> list[bytes]:
    """Return the pieces at `indexes`, which are below MAX_PIECE_COUNT."""
    piece_bytes = -(-(_LENGTH_BYTES + len(message)) // data_count)
    prefixed = len(message).to_bytes(_LENGTH_BYTES, "little") + message
    padded = memoryview(prefixed.ljust(data_count * piece_bytes, b"\0"))
    data = [padded[start : start + piece_bytes] for start in range(0, len(padded), piece_bytes)]
    if max(indexes) < data_count:
        return [bytes(data[index]) for index in indexes]
    driver = _create_driver(data_count, max(indexes) + 1)
    segments: list[list[memoryview]] = [[] for _ in indexes]
    for start, stop in _iterate_segments(piece_bytes):
        fragments = driver.encode(b"".join([piece[start:stop] for piece in data]))
        for parts, index in zip(segments, indexes, strict=True):
            parts.append(memoryview(fragments[index])[start - stop :])
    return [b"".join(parts) for parts in segments]


def decode_pieces(pieces: Mapping[int, bytes]) -> memoryview:
    """`pieces` has exactly `data_count` pieces of equal length, by index.

    If they are not of one message, the result is arbitrary.
    """
    data_count, piece_count = len(pieces), max(pieces) + 1
    if piece_count == data_count:
        padded = memoryview(b"".join([pieces[index] for index in range(data_count)]))
    else:
        driver, piece_bytes = _create_driver(data_count, piece_count), len(pieces[piece_count - 1])
        padded = memoryview(bytearray(data_count * piece_bytes))
        for start, stop in _iterate_segments(piece_bytes):
            size = stop - start
            headers = _build_headers(data_count, piece_count, size)
            fragments = [headers[index] + piece[start:stop] for index, piece in pieces.items()]
            segment = memoryview(driver.decode(fragments))
            for index in range(data_count):
                offset = index * piece_bytes
                padded[offset + start : offset + stop] = segment[index * size : (index + 1) * size]
    return padded[_LENGTH_BYTES:][: int.from_bytes(padded[:_LENGTH_BYTES], "little")]


def _iterate_segments(piece_bytes: int) -> Iterable[tuple[int, int]]:
    starts = range(0, piece_bytes, _SEGMENT_BYTES)
    return ((start, min(start + _SEGMENT_BYTES, piece_bytes)) for start in starts)


@lru_cache(32)
def _create_driver(data_count: int, piece_count: int) -> "ECDriver":
    from pyeclib.ec_iface import ECDriver  # a process that needs no parity saves the import's time

    return ECDriver(k=data_count, m=piece_count - data_count, ec_type="isa_l_rs_cauchy")


@lru_cache(32)
def _build_headers(data_count: int, piece_count: int, size_bytes: int) -> list[bytes]:
    """Without the library's optional checksum, a header does not depend on the data."""
    fragments = _create_driver(data_count, piece_count).encode(bytes(data_count * size_bytes))
    return [fragment[:-size_bytes] for fragment in fragments]
