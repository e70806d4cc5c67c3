"""The compiled loop of `KeyValueModel`. Only `gact.native.compiler` imports this module."""

import numpy as np
from numpy.typing import NDArray

from gact.arrays import ByteArray, IntArray
from gact.native.memory import (
    copy_memory,
    get_address,
    load_word,
    prefetch_memory,
    store_word,
)
from gact.state import request_row
from gact.state.kernel_support import load_int64, load_uint32

_NO_VALUE = 0xFFFFFFFF
_LENGTH_MASK = 0xFFFFFFFF


def _find_bucket(buckets: IntArray, bucket_mask: int, key: int) -> int:
    """Return the index in `buckets` of the bucket that holds `key`, or of the one that will."""
    bucket = key & bucket_mask
    while buckets[2 * bucket + 1] and buckets[2 * bucket] >> 32 != key:
        bucket = (bucket + (key * 0x9E3779B1 >> 16 | 1)) & bucket_mask
    return 2 * bucket


def copy_buckets(old_buckets: IntArray, old_count: int, buckets: IntArray, bucket_mask: int) -> int:
    for old in range(old_count):
        if old_buckets[2 * old + 1]:
            index = _find_bucket(buckets, bucket_mask, old_buckets[2 * old] >> 32)
            buckets[index], buckets[index + 1] = old_buckets[2 * old], old_buckets[2 * old + 1]
    return 0


def _store_value(
    buckets: IntArray, index: int, heap: ByteArray, counters: IntArray, key: int, length: int
) -> int:
    """Return the offset in `heap` at which the key of the bucket at `index` has `length` bytes."""
    old_length, offset = buckets[index] & _LENGTH_MASK, buckets[index + 1]
    if offset == 0 or old_length != length:
        if offset:
            free_list = 4 + (old_length + 7 >> 3)
            store_word(get_address(heap) + offset, counters[free_list])
            counters[free_list] = offset
        else:
            counters[0] += 1
        free_list = 4 + (length + 7 >> 3)
        offset = counters[free_list]
        if offset:
            counters[free_list] = load_word(get_address(heap) + offset)
        else:
            offset = counters[1]
            counters[1] += 8 * max(length + 7 >> 3, 1)
        buckets[index], buckets[index + 1] = key << 32 | length, offset
    return int(offset)


def execute_spans(
    buckets: IntArray,
    bucket_mask: int,
    heap: ByteArray,
    counters: IntArray,
    requests: IntArray,
    spans: IntArray,
    span_count: int,
    sizes: IntArray,
    result_lengths: NDArray[np.uint32],
    results: ByteArray,
    max_result_bytes: int,
    copies_values: int,
) -> int:
    """Return the number of spans that were executed before `results` were half full.

    `KeyValueModel` describes the arrays.
    """
    span = result_count = result_bytes = 0
    while span < span_count and result_bytes <= max_result_bytes:
        first_count, first_bytes, read_bytes = result_count, result_bytes, 0
        for request in range(spans[2 * span], spans[2 * span] + spans[2 * span + 1]):
            row = request * request_row.WIDTH
            keys = requests[row + request_row.KEYS]
            lengths = requests[row + request_row.VALUE_LENGTHS]
            count = requests[row + request_row.COMMAND_COUNT]
            values = requests[row + request_row.VALUES]
            for command in range(count):
                prefetch_memory(
                    get_address(buckets) + 16 * (load_int64(keys, command) & bucket_mask)
                )
            for command in range(count):
                key, length = load_int64(keys, command), load_uint32(lengths, command)
                index = _find_bucket(buckets, bucket_mask, key)
                if length != _NO_VALUE:
                    if copies_values:
                        offset = _store_value(buckets, index, heap, counters, key, length)
                        copy_memory(get_address(heap) + offset, values, length)
                    else:
                        counters[0] += buckets[index + 1] == 0
                        buckets[index], buckets[index + 1] = key << 32 | length, -values
                    values += length
                    continue
                length, offset = buckets[index] & _LENGTH_MASK, buckets[index + 1]
                read_bytes += length
                if read_bytes <= max_result_bytes:
                    source = -offset if offset < 0 else get_address(heap) + offset
                    copy_memory(get_address(results) + result_bytes, source, length)
                    result_lengths[result_count] = length if offset else _NO_VALUE
                    result_count, result_bytes = result_count + 1, result_bytes + length
        sizes[2 * span] = result_count - first_count
        sizes[2 * span + 1] = result_bytes - first_bytes
        span += 1
    counters[2], counters[3] = result_count, result_bytes
    return span
