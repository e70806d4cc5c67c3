"""The key-value model for checking reads. It shares no code with the nodes' state machine."""

from collections.abc import Iterator
from typing import TYPE_CHECKING

import numpy as np

from gact.arrays import IntArray
from gact.heap import release_free_memory
from gact.native.loader import KernelModule
from gact.state import request_row
from gact.state.requests import RequestTable

if TYPE_CHECKING:
    from gact.checks import validity_kernels as kernels
else:
    kernels = KernelModule("gact.checks.validity_kernels")

_LARGE_HEAP_BYTES = 32 << 20
"""glibc maps a larger array separately, so it cannot reuse what a simulation has freed."""


class KeyValueModel:
    """A get returns the value of the latest earlier put of its key, an int64 below 2**31."""

    def __init__(self, max_value_bytes: int, max_result_bytes: int) -> None:
        # A bucket is key << 32 | length, and the value's offset in `_heap`, its negated address, or
        # 0 if it is empty.
        self._buckets = np.zeros((1, 2), np.int64)
        self._heap = np.empty(8, np.uint8)
        # The key count, the used bytes of `_heap`, the count and the size of the last results,
        # and then the head of a free list for each multiple of 8 bytes.
        self._counters = np.zeros(6 + max_value_bytes // 8, np.int64)
        self._counters[1] = 8
        self._results = np.empty(2 * max_result_bytes, np.uint8)

    def execute_spans(
        self, requests: RequestTable, spans: IntArray, copies_values: bool
    ) -> Iterator[tuple[IntArray, bytes, bytes]]:
        """Execute `spans`, each the index of its first row of `requests` and its row count.

        Yield, for some spans at a time, each one's count and size of results, and their length and
        data columns. A span's results end before the first that exceeds `max_result_bytes` in all.
        Once `copies_values` is false it stays so, and the values must outlive the model.
        """
        command_count = requests.sum_column(request_row.COMMAND_COUNT)
        self._reserve_buckets(command_count)
        if copies_values:
            self._reserve_heap(requests.sum_column(request_row.VALUE_BYTES) + 8 * command_count)
        lengths, results = np.empty(command_count, np.uint32), self._results
        model = (self._buckets, len(self._buckets) - 1, self._heap, self._counters)
        while len(spans):
            sizes = np.empty((len(spans), 2), np.int64)
            outputs = sizes, lengths, results, len(results) // 2
            count = kernels.execute_spans(
                *model, requests.rows, spans, len(spans), *outputs, copies_values
            )
            result_count, result_bytes = self._counters[2:4].tolist()
            yield sizes[:count], lengths[:result_count].tobytes(), results[:result_bytes].tobytes()
            spans = spans[count:]

    def _reserve_buckets(self, command_count: int) -> None:
        old_buckets, bucket_count = self._buckets, 2 * (self._counters.item(0) + command_count)
        if bucket_count > len(old_buckets):
            self._buckets = buckets = np.zeros((1 << bucket_count.bit_length(), 2), np.int64)
            kernels.copy_buckets(old_buckets, len(old_buckets), buckets, len(buckets) - 1)

    def _reserve_heap(self, size_bytes: int) -> None:
        heap_bytes = self._counters.item(1) + size_bytes
        if heap_bytes > len(self._heap):
            if len(self._heap) < _LARGE_HEAP_BYTES <= heap_bytes * 5 // 4:
                release_free_memory()
            self._heap.resize(heap_bytes * 5 // 4, refcheck=False)  # realloc moves pages, not bytes
