"""The compiled loops over the nodes of one call. See `gact.native`.

`table` has one row per field and one column per node, and then the call's totals. `queues` has one
column per node too, with the indexes of its hints.
"""

import numpy as np
from numpy.typing import NDArray

from gact.advisors.calls.report_layout import (
    EARLY_REPORT,
    REPORT_KIND,
    REPORT_NODE,
    REPORT_ROUND,
    REPORT_TIME,
    REPORT_WIDTH,
    TIMEOUT_REPORT,
)
from gact.arrays import ByteArray, IntArray

Queues = NDArray[np.int32]

_HAS_REPORTED, _IS_COUNTED, QUEUED_COUNT, _SENT_COUNT, _REPORT_TIME, OMITTED_COUNT = range(6)
FIELD_COUNT = 6
REPORTER_COUNT, FIRST_REPORT_TIME, LAST_ARRIVAL_TIME, TOTAL_COUNT = range(4)
_ZERO, _MINUS, _COMMA, _OPENING, _CLOSING, _SPACE = b"0-,[] "
_MAX_DIGIT_COUNT = 18  # of an int64


def add_reporters(
    table: IntArray,
    node_count: int,
    due_count: int,
    reports: IntArray,
    start: int,
    end: int,
    round_number: int,
    is_timeout: int,
    expiry_us: int,
    due_round: int,
) -> int:
    """Return the first row from `start` on that was not added. See `Call.add_reporters`."""
    totals = FIELD_COUNT * node_count
    for row in range(start, end):
        report = row * REPORT_WIDTH
        node, time_us = reports[report + REPORT_NODE], reports[report + REPORT_TIME]
        kind = reports[report + REPORT_KIND]
        if kind == TIMEOUT_REPORT and reports[report + REPORT_ROUND] != due_round:
            continue
        has_reported = table[_HAS_REPORTED * node_count + node]
        queued_count = table[QUEUED_COUNT * node_count + node]
        awaits_hints = has_reported and table[_SENT_COUNT * node_count + node] < queued_count
        if (
            reports[report + REPORT_ROUND] != round_number
            or (kind == TIMEOUT_REPORT) != is_timeout
            or time_us > expiry_us
            or (row > start and awaits_hints)
        ):
            return row
        if not has_reported or time_us > table[_REPORT_TIME * node_count + node]:
            table[_HAS_REPORTED * node_count + node] = 1
            table[_SENT_COUNT * node_count + node] = 0
            table[_REPORT_TIME * node_count + node] = time_us
        if kind != EARLY_REPORT and not table[_IS_COUNTED * node_count + node]:
            table[_IS_COUNTED * node_count + node] = 1
            if not table[totals + REPORTER_COUNT]:
                table[totals + FIRST_REPORT_TIME] = time_us
            table[totals + REPORTER_COUNT] += 1
            if table[totals + REPORTER_COUNT] == due_count:
                return row + 1
    return end


def enqueue_hint(
    table: IntArray,
    node_count: int,
    queues: Queues,
    max_length: int,
    targets: IntArray,
    target_count: int,
    hint_index: int,
    copy_count: int,
) -> int:
    """Return the most copies that any target's queue took. The others count as omitted."""
    max_added_count = 0
    for index in range(target_count):
        node = targets[index]
        length = table[QUEUED_COUNT * node_count + node]
        added_count = max(0, min(copy_count, max_length - length))
        for position in range(length, length + added_count):
            queues[position * node_count + node] = hint_index
        table[QUEUED_COUNT * node_count + node] += added_count
        table[OMITTED_COUNT * node_count + node] += copy_count - added_count
        max_added_count = max(max_added_count, added_count)
    return max_added_count


def dequeue_hints(
    table: IntArray,
    node_count: int,
    queues: Queues,
    ready_us: int,
    min_delay_us: int,
    rows: IntArray,
) -> int:
    """Write the reporters' unsent hints as (node, arrival time, hint index); return the count."""
    count = last_us = 0
    for node in range(node_count):
        if table[_HAS_REPORTED * node_count + node]:
            arrival_us = max(ready_us, table[_REPORT_TIME * node_count + node] + min_delay_us)
            length = table[QUEUED_COUNT * node_count + node]
            for position in range(table[_SENT_COUNT * node_count + node], length):
                rows[3 * count], rows[3 * count + 1] = node, arrival_us
                rows[3 * count + 2] = queues[position * node_count + node]
                count, last_us = count + 1, max(last_us, arrival_us)
            table[_SENT_COUNT * node_count + node] = length
    table[FIELD_COUNT * node_count + LAST_ARRIVAL_TIME] = last_us
    return count


def substitute_hints(rows: IntArray, row_count: int, pairs: IntArray, output: IntArray) -> int:
    """Copy `rows` to `output`, with each hint index replaced by that row of `pairs`."""
    for row in range(row_count):
        index = rows[3 * row + 2]
        output[4 * row], output[4 * row + 1] = rows[3 * row], rows[3 * row + 1]
        output[4 * row + 2], output[4 * row + 3] = pairs[2 * index], pairs[2 * index + 1]
    return 0


def parse_integers(
    text: bytes, size_bytes: int, depth: int, values: IntArray, width: IntArray
) -> int:
    """Return the count of integers in the valid JSON `text`, or 0 unless they form a matrix.

    It is nested `depth` deep, and `width` becomes the length of its rows.
    """
    count = row_start = level = value = digit_count = 0
    sign = 1
    for index in range(size_bytes):
        code = text[index]
        if _ZERO <= code <= _ZERO + 9:
            value, digit_count = 10 * value + code - _ZERO, digit_count + 1
            continue
        if digit_count:
            if level != depth or digit_count > _MAX_DIGIT_COUNT or (sign < 0 and not value):
                return 0
            values[count], count = sign * value, count + 1
            sign, value, digit_count = 1, 0, 0
        if code == _OPENING:
            level += 1
            if level > depth:
                return 0
        elif code == _CLOSING and level == depth:
            if count == row_start or (row_start and count - row_start != width[0]):
                return 0
            width[0], row_start, level = count - row_start, count, level - 1
        elif code == _MINUS:
            sign = -1
        elif code > _SPACE and code not in (_COMMA, _CLOSING):
            return 0
    return count


def split_numbers(text: bytes, size_bytes: int, template: ByteArray, values: IntArray) -> int:
    """Replace each number in `text` by a zero, and return the length of that `template`.

    A number is a zero, or up to 18 digits without a leading one, so any text can be restored.
    """
    length = count = digit_count = 0
    for index in range(size_bytes):
        code = text[index]
        if not _ZERO <= code <= _ZERO + 9:
            template[length], length, digit_count = code, length + 1, 0
        elif 0 < digit_count < _MAX_DIGIT_COUNT and values[count - 1]:
            values[count - 1], digit_count = 10 * values[count - 1] + code - _ZERO, digit_count + 1
        else:
            template[length], values[count] = _ZERO, code - _ZERO
            length, count, digit_count = length + 1, count + 1, 1
    return length


def join_numbers(template: bytes, size_bytes: int, values: IntArray, text: ByteArray) -> int:
    """Reverse `split_numbers`, and return the length of `text`. A value takes up to 19 bytes."""
    length = count = 0
    for index in range(size_bytes):
        if template[index] != _ZERO:
            text[length], length = template[index], length + 1
            continue
        value, count, digit_count = values[count], count + 1, 1
        rest = value // 10
        while rest > 0:
            rest, digit_count = rest // 10, digit_count + 1
        for offset in range(digit_count - 1, -1, -1):
            text[length + offset], value = _ZERO + value % 10, value // 10
        length += digit_count
    return length
