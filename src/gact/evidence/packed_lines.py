"""The stored form of an advisor's excess lines: a MessagePack array of runs of equal lines.

A run is its line's difference from the previous line, and its count. The trace digest covers these
bytes, and their size paces the advisor, so they must not depend on a compressor's version.
"""

from collections.abc import Iterable
from typing import Annotated

import msgspec
from msgspec import Meta, Raw, msgpack

from gact.evidence.frames import DamagedTraceError

MAX_UNPACKED_BYTES = 1 << 18
"""Of one record's lines, without their repeats."""
MAX_LINE_COUNT = 1 << 20
"""Of one record, with the repeats."""

_Count = Annotated[int, Meta(ge=0)]
# The lengths of the common prefix and suffix, the bytes between them, and the copy count.
_DECODER = msgpack.Decoder(list[tuple[_Count, _Count, bytes, _Count]])


def pack_lines(
    runs: Iterable[tuple[bytes, int]], max_bytes: int, min_run_count: int = 0
) -> tuple[int, bytes]:
    """Return the length of a prefix of `runs` that fits into `max_bytes`, and its packed form."""
    items: list[Raw] = []
    previous, packed_bytes, unpacked_bytes, line_count = b"", 0, 0, 0
    for line, copy_count in runs:
        start = _count_common_bytes(previous, line)
        end = _count_common_bytes(previous[start:][::-1], line[start:][::-1])
        item = msgpack.encode((start, end, line[start : len(line) - end], copy_count))
        packed_bytes += len(item)
        unpacked_bytes += len(line)
        line_count += copy_count
        is_full = packed_bytes > max_bytes or _exceeds_limits(unpacked_bytes, line_count)
        if is_full and len(items) >= min_run_count:
            break
        items.append(Raw(item))
        previous = line
    return len(items), msgpack.encode(items)


def unpack_lines(packed: bytes) -> list[bytes]:
    lines: list[bytes] = []
    line, unpacked_bytes = b"", 0
    try:
        for start, end, middle, copy_count in _DECODER.decode(packed):
            line = line[:start] + middle + line[len(line) - end :]
            unpacked_bytes += len(line)
            if _exceeds_limits(unpacked_bytes, len(lines) + copy_count):
                raise ValueError(
                    f"expected at most {MAX_UNPACKED_BYTES} bytes and {MAX_LINE_COUNT} lines"
                )
            lines += [line] * copy_count
    except (ValueError, msgspec.DecodeError) as error:
        raise DamagedTraceError(f"cannot read an evaluation's excess_packs: {error}") from error
    return lines


def _exceeds_limits(unpacked_bytes: int, line_count: int) -> bool:
    return unpacked_bytes > MAX_UNPACKED_BYTES or line_count > MAX_LINE_COUNT


def _count_common_bytes(first: bytes, second: bytes) -> int:
    """Return the length of the common prefix."""
    length = min(len(first), len(second))
    difference = int.from_bytes(first[:length]) ^ int.from_bytes(second[:length])
    return length - (difference.bit_length() + 7) // 8
