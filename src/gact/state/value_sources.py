"""The memory that the locations of values refer to: a snapshot's chunks, and later requests."""

import struct
import weakref
from functools import cached_property

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gact.arrays import IntArray, allocate_bytes
from gact.byte_ranges import ByteRange, join_ranges
from gact.state import request_row
from gact.state.commands import NO_VALUE
from gact.state.compiled import kernels
from gact.state.digests import Snapshot
from gact.state.requests import RequestTable
from gact.state.snapshots import list_value_chunks


def get_address(data: bytes | memoryview) -> int:
    return np.frombuffer(data, np.uint8).ctypes.data


class ValueChunks:
    """The chunks of a value column, and the int64 address of each."""

    def __init__(self, chunks: tuple[bytes, ...]) -> None:
        self.chunks = chunks
        self.addresses = struct.pack(f"{len(chunks)}q", *map(get_address, chunks))

    def __reduce__(self) -> tuple[object, ...]:
        return ValueChunks, (self.chunks,)


class ValueSource:
    """Keeps valid every location that a table assigns between two snapshots.

    It retains `chunks` only through their `snapshot`, which a simulation may move to a file.
    """

    def __init__(self, chunks: ValueChunks, snapshot: Snapshot | None) -> None:
        self.payloads: list[RequestTable] = []
        self._snapshot = snapshot
        self._resident_chunks = weakref.ref(chunks)
        self._own_chunks = chunks if snapshot is None else None

    def count_retained_bytes(self) -> int:
        """Return 0 while the table holds the chunks, and so also this source."""
        if self._own_chunks is not None:
            chunks = self._own_chunks.chunks
        elif self._snapshot is not None and self._resident_chunks() is None:
            chunks = self._snapshot.chunks
        else:
            return 0
        payload_bytes = sum(item.sum_column(request_row.SIZE_BYTES) for item in self.payloads)
        return payload_bytes + sum(map(len, chunks))

    def _load_chunks(self) -> ValueChunks:
        if (chunks := self._resident_chunks()) is not None:
            return chunks
        assert self._snapshot is not None
        return ValueChunks(list_value_chunks(self._snapshot))

    def copy_values(self, lengths: NDArray[np.uint32], locations: IntArray) -> bytes:
        chunks, count = self._load_chunks(), len(lengths)
        values = allocate_bytes(kernels.measure_results(lengths, count))
        kernels.copy_results(chunks.addresses, lengths, locations, count, values)
        return values


class _Values:
    """Copies any range of some results' joined values."""

    def __init__(
        self, source: ValueSource, lengths: NDArray[np.uint32], locations: IntArray
    ) -> None:
        self._source, self._lengths, self._locations = source, lengths, locations
        self.size_bytes = kernels.measure_results(lengths, len(lengths))

    def list_address_arrays(self) -> tuple[IntArray, ...]:
        return (self._locations,)

    @cached_property
    def _end_offsets(self) -> IntArray:
        return np.where(self._lengths == NO_VALUE, 0, self._lengths).cumsum(dtype=np.int64)

    def copy_range(self, start: int, stop: int) -> bytes:
        if stop - start == self.size_bytes:
            return self._source.copy_values(self._lengths, self._locations)
        ends = self._end_offsets
        first, last = ends.searchsorted((start, stop - 1), "right").tolist()
        lengths = self._lengths[first : last + 1].copy()
        locations = self._locations[first : last + 1].copy()
        skipped_bytes = start - (ends.item(first) - lengths.item(0))
        # A location is an address, or a negated offset in the chunks.
        locations[0] += skipped_bytes if locations[0] > 0 else -skipped_bytes
        lengths[0] -= skipped_bytes
        lengths[-1] -= ends.item(last) - stop
        return self._source.copy_values(lengths, locations)


class Reads(Struct, frozen=True):
    """The results of a block's gets, as references to their values."""

    request_results: IntArray  # per request, the counts of its gets, its results and their bytes
    lengths: NDArray[np.uint32]  # per result; NO_VALUE marks an absent key
    locations: IntArray
    source: ValueSource

    def list_address_arrays(self) -> tuple[IntArray, ...]:
        return (self.locations,)

    def copy_values(self, results: slice) -> bytes:
        return self.source.copy_values(self.lengths[results], self.locations[results])

    def defer_values(self, results: slice) -> bytes:
        """Return the joined values of `results`, which are copied at each use."""
        lengths, locations = self.lengths[results].copy(), self.locations[results].copy()
        values = _Values(self.source, lengths, locations)
        return join_ranges([ByteRange(values.copy_range, 0, values.size_bytes, self.source)])
