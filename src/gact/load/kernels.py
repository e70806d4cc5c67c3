"""The compiled loops of the workload. Only `gact.native.compiler` imports this module.

Their results are part of the client evidence format, so the order of float operations is fixed.
"""

import numpy as np
from numpy.typing import NDArray

from gact.arrays import FloatArray, IntArray
from gact.native.memory import Int64Column, UInt16Column, UInt32Column, get_address
from gact.state import request_row
from gact.state.commands import COMMAND_OVERHEAD_BYTES, NO_VALUE, REQUEST_OVERHEAD_BYTES

_SLOT_BITS = 12
_RANK_FRACTION_BITS = 12
_OFFSET_BITS = 21  # an offset times a fixed-point rank below 2**30 fits in 63 bits
_FLAG_BITS = 64 - _SLOT_BITS - _OFFSET_BITS


def accumulate_gaps(
    draws: UInt16Column, gap_table: IntArray, total: int, totals: IntArray, count: int
) -> int:
    for index in range(count):
        total += gap_table[draws[index] >> (16 - _SLOT_BITS)]
        totals[index] = total
    return total


def select_ranks(
    words: Int64Column, starts: IntArray, widths: IntArray, ranks: IntArray, count: int
) -> int:
    for index in range(count):
        slot = words[index] >> (64 - _SLOT_BITS) & ((1 << _SLOT_BITS) - 1)
        offset = (words[index] & ((1 << _OFFSET_BITS) - 1)) * widths[slot] >> _OFFSET_BITS
        ranks[index] = (starts[slot] + offset) >> _RANK_FRACTION_BITS
    return 0


def select_values(
    draws: UInt32Column,
    limits: IntArray,
    limit_count: int,
    choices: NDArray[np.uint32],
    values: NDArray[np.uint32],
    count: int,
) -> int:
    """Select the choice whose index is the number of the ascending `limits` that a draw reaches."""
    for index in range(count):
        values[index] = choices[0]
    for limit_index in range(limit_count):
        limit, choice = limits[limit_index], choices[limit_index + 1]
        for index in range(count):
            values[index] = choice if draws[index] >= limit else values[index]
    return 0


def select_gets(
    words: Int64Column, probability: float, value_lengths: NDArray[np.uint32], count: int
) -> int:
    """Mark the gets in `value_lengths`, by the bits of `words` that `select_ranks` ignores."""
    threshold = int(np.rint(probability * (1 << _FLAG_BITS)))
    for index in range(count):
        is_get = words[index] >> _OFFSET_BITS & ((1 << _FLAG_BITS) - 1) < threshold
        value_lengths[index] |= NO_VALUE * is_get
    return 0


def describe_requests(
    session: int,
    bounds: IntArray,
    request_count: int,
    scheduled_us: IntArray,
    due_us: IntArray,
    key_lengths: bytes,
    value_lengths: NDArray[np.uint32],
    keys: IntArray,
    values: bytes,
    value_offset: int,
    value_period: int,
    rows: IntArray,
) -> int:
    """Fill the zeroed `rows`, and return their address. Keys have 8 bytes."""
    for request in range(request_count):
        row, start, end = request * request_row.WIDTH, bounds[request], bounds[request + 1]
        value_bytes = get_count = 0
        for index in range(start, end):
            get_count += value_lengths[index] == NO_VALUE
            value_bytes += value_lengths[index]
        value_bytes -= get_count * NO_VALUE
        overhead_bytes = REQUEST_OVERHEAD_BYTES + COMMAND_OVERHEAD_BYTES * (end - start)
        rows[row + request_row.SESSION] = session
        rows[row + request_row.COMMAND_COUNT] = end - start
        rows[row + request_row.SIZE_BYTES] = overhead_bytes + 8 * (end - start) + value_bytes
        rows[row + request_row.KEY_BYTES] = 8 * (end - start)
        rows[row + request_row.VALUE_BYTES] = value_bytes
        rows[row + request_row.KEY_LENGTHS] = get_address(key_lengths)
        rows[row + request_row.VALUE_LENGTHS] = get_address(value_lengths) + 4 * start
        rows[row + request_row.KEYS] = get_address(keys) + 8 * start
        rows[row + request_row.VALUES] = get_address(values) + value_offset % value_period
        rows[row + request_row.GET_COUNT] = get_count
        rows[row + request_row.SCHEDULED_US] = scheduled_us[request]
        rows[row + request_row.DUE_US] = due_us[request]
        value_offset += value_bytes
    return get_address(rows)


def _interpolate(x: float, xs: FloatArray, ys: FloatArray, point_count: int) -> float:
    """Equals `np.interp`."""
    low, high = 0, point_count
    while high - low > 1:
        middle = (low + high) >> 1
        low, high = (middle, high) if xs[middle] <= x else (low, middle)
    if high == point_count or x <= xs[low]:
        return float(ys[low])
    return float((ys[high] - ys[low]) / (xs[high] - xs[low]) * (x - xs[low]) + ys[low])


def _find_arrival(arrivals: IntArray, low: int, high: int, limit: int) -> int:
    """Equals `bisect_left`."""
    while low < high:
        middle = (low + high) >> 1
        low, high = (middle + 1, high) if arrivals[middle] < limit else (low, middle)
    return low


def cut_requests(
    times_us: FloatArray,
    intensities: FloatArray,
    point_count: int,
    last_us: int,
    interval_us: int,
    phase_us: int,
    share: float,
    arrivals: IntArray,
    count: int,
    max_command_count: int,
    rows: IntArray,
) -> int:
    """Return the request count. A row is a request's first index and first, last and due time."""

    def compute_time_us(index: int) -> int:
        time_us = _interpolate(arrivals[index] / share, intensities, times_us, point_count)
        return min(int(np.rint(time_us)), last_us)

    def compute_due_us(time_us: int) -> int:
        return time_us + interval_us - (time_us - phase_us) % interval_us

    due_us = compute_due_us(compute_time_us(0))
    last_due_us = compute_due_us(compute_time_us(count - 1))
    # With several arrivals per interval, the boundaries are converted instead of the arrivals.
    is_dense = last_due_us - due_us < count * interval_us
    start = cut = request_count = 0
    while start < count:
        if not is_dense:
            due_us = compute_due_us(compute_time_us(cut))
            while cut < count and compute_due_us(compute_time_us(cut)) == due_us:
                cut += 1
        elif due_us < last_due_us:
            intensity = _interpolate(due_us - 0.5, times_us, intensities, point_count)
            limit = int(np.ceil(intensity * share))
            cut = _find_arrival(arrivals, cut, count, limit)
            due_us += interval_us
        else:
            cut = count
        while start < cut:
            row, end = 4 * request_count, min(cut, start + max_command_count)
            rows[row], rows[row + 1] = start, compute_time_us(start)
            rows[row + 2] = compute_time_us(end - 1)
            rows[row + 3] = compute_due_us(rows[row + 2])
            start, request_count = end, request_count + 1
    rows[4 * request_count] = count
    return request_count
