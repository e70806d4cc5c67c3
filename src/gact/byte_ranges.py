"""Deferred bytes that can be sliced, joined and read in pieces, without a copy of the whole."""

from bisect import bisect_right
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from itertools import accumulate
from typing import NamedTuple, Protocol, cast

from gact.deferred import DeferredBytes


class RangeOwner(Protocol):
    def count_retained_bytes(self) -> int:
        """Return the most memory that references to this object can keep from being freed."""


class ByteRange(NamedTuple):
    copy_range: Callable[[int, int], bytes]  # takes a start and a stop offset
    start: int
    stop: int
    owner: RangeOwner | None = None  # None: the range retains only its own bytes

    @property
    def size_bytes(self) -> int:
        return self.stop - self.start

    def copy_bytes(self) -> bytes:
        return self.copy_range(self.start, self.stop)

    def select_range(self, start: int, stop: int) -> "ByteRange":
        """The offsets are relative to this range, and are clipped to it."""
        stop = min(self.start + stop, self.stop)
        return ByteRange(self.copy_range, min(self.start + max(start, 0), stop), stop, self.owner)


class JoinedRanges(DeferredBytes):
    __slots__ = ("offsets", "ranges")

    def __init__(self, ranges: Iterable[ByteRange]) -> None:
        self.ranges = tuple(ranges)
        self.offsets = [0, *accumulate(item.size_bytes for item in self.ranges)]
        super().__init__(partial(_copy_ranges, self.ranges), self.offsets[-1])


def _copy_ranges(ranges: Sequence[ByteRange]) -> bytes:
    return b"".join([item.copy_bytes() for item in ranges])


def join_ranges(ranges: Iterable[ByteRange]) -> bytes:
    """Return a value for a `bytes` field, as `defer_bytes` does."""
    return cast(bytes, JoinedRanges(ranges))


def has_ranges(data: object) -> bool:
    return isinstance(data, JoinedRanges)


def wrap_bytes(data: bytes) -> ByteRange:
    return ByteRange(lambda start, stop: data[start:stop], 0, len(data))


def list_ranges(
    data: bytes | bytearray | JoinedRanges, start: int = 0, stop: int | None = None
) -> list[ByteRange]:
    """Return the ranges of `data[start:stop]`. Only a `JoinedRanges` is not copied."""
    if not isinstance(data, JoinedRanges):
        return [wrap_bytes(bytes(data[start:stop]))]
    stop, offsets = len(data) if stop is None else stop, data.offsets
    index, ranges = bisect_right(offsets, start) - 1, []
    while max(offsets[index], start) < stop:
        ranges.append(
            data.ranges[index].select_range(start - offsets[index], stop - offsets[index])
        )
        index += 1
    return ranges
