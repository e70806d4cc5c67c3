"""The memory that the locations of values refer to: a snapshot's chunks, and later requests."""

import struct
import weakref
from collections.abc import Callable
from functools import partial

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gact.arrays import IntArray
from gact.deferred import defer_bytes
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


class ValueSource:
    """Keeps valid every location that a table assigns between two exports.

    It retains `chunks` only through their `snapshot`, which a simulation may move to a file.
    """

    def __init__(self, chunks: ValueChunks, snapshot: Snapshot | None) -> None:
        self.payloads: list[RequestTable] = []
        self._load_chunks: Callable[[], ValueChunks]
        if snapshot is None:
            self._load_chunks = lambda: chunks
        else:
            resident = weakref.ref(chunks)
            self._load_chunks = lambda: resident() or ValueChunks(list_value_chunks(snapshot))

    def copy_values(self, lengths: NDArray[np.uint32], locations: IntArray) -> bytes:
        chunks, count = self._load_chunks(), len(lengths)
        values = np.empty(kernels.measure_results(lengths, count), np.uint8)
        kernels.copy_results(chunks.addresses, lengths, locations, count, values)
        return values.tobytes()


class Reads(Struct, frozen=True):
    """The results of a block's gets, as references to their values."""

    request_results: IntArray  # per request, the counts of its gets, its results and their bytes
    lengths: NDArray[np.uint32]  # per result; NO_VALUE marks an absent key
    locations: IntArray
    source: ValueSource

    def defer_values(self, results: slice) -> bytes:
        """Return the joined values of `results`, which are copied at each use."""
        lengths, locations = self.lengths[results].copy(), self.locations[results].copy()
        size_bytes = kernels.measure_results(lengths, len(lengths))
        return defer_bytes(partial(self.source.copy_values, lengths, locations), size_bytes)
