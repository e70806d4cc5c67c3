"""The compiled passes over request tables. Only `gact.native.compiler` imports this module."""

from gact.arrays import ByteArray, IntArray
from gact.core.stamps import NO_STAMP, STAMP_STEP_COUNT
from gact.core.waits import MAX_GROUP_COUNT, MAX_WAIT_ROUND_COUNT
from gact.native.memory import Int64Column, UInt16Column, UInt32Column, get_address
from gact.state import head_row, request_row
from gact.state.commands import COMMAND_OVERHEAD_BYTES, NO_VALUE, REQUEST_OVERHEAD_BYTES
from gact.state.kernel_support import are_equal_digests, copy_words, is_legal_request


def describe_commands(
    rows: IntArray,
    index: int,
    command_count: int,
    key_lengths: UInt16Column,
    value_lengths: UInt32Column,
    keys: bytes,
    key_bytes: int,
    values: bytes,
    value_bytes: int,
) -> int:
    """Enter the columns in row `index`, and return 1, if their lengths match their data."""
    key_sum = value_sum = get_count = 0
    for command in range(command_count):
        key_sum += key_lengths[command]
        get_count += value_lengths[command] == NO_VALUE
        value_sum += value_lengths[command]
    if key_sum != key_bytes or value_sum - get_count * NO_VALUE != value_bytes:
        return 0
    row = index * request_row.WIDTH
    overhead_bytes = REQUEST_OVERHEAD_BYTES + COMMAND_OVERHEAD_BYTES * command_count
    rows[row + request_row.COMMAND_COUNT] = command_count
    rows[row + request_row.SIZE_BYTES] = overhead_bytes + key_bytes + value_bytes
    rows[row + request_row.KEY_BYTES] = key_bytes
    rows[row + request_row.VALUE_BYTES] = value_bytes
    rows[row + request_row.KEY_LENGTHS] = get_address(key_lengths)
    rows[row + request_row.VALUE_LENGTHS] = get_address(value_lengths)
    rows[row + request_row.KEYS] = get_address(keys)
    rows[row + request_row.VALUES] = get_address(values)
    rows[row + request_row.GET_COUNT] = get_count
    return 1


def gather_rows(
    first: IntArray,
    first_count: int,
    second: IntArray,
    indexes: IntArray,
    count: int,
    rows: IntArray,
) -> int:
    """`indexes` count the rows of `first`, and then those of `second`."""
    width = request_row.WIDTH
    for position in range(count):
        index = indexes[position]
        if index < first_count:
            copy_words(rows, position * width, first, index * width, width)
        else:
            copy_words(rows, position * width, second, (index - first_count) * width, width)
    return 0


def sum_column(rows: IntArray, count: int, column: int) -> int:
    total = 0
    for index in range(count):
        total += rows[index * request_row.WIDTH + column]
    return total


def count_legal_requests(
    rows: IntArray, count: int, session_count: int, max_command_count: int, max_bytes: int
) -> int:
    """Return the number of requests before the first illegal one."""
    for index in range(count):
        row = index * request_row.WIDTH
        if not is_legal_request(rows, row, session_count, max_command_count, max_bytes):
            return index
    return count


def _count_wait(rows: IntArray, row: int, round_number: int, wait_counts: IntArray) -> int:
    """Add the request to the rows of `WaitCounts`, and return how many of them hold it."""
    stamp: int = rows[row + request_row.STAMP]
    if stamp == NO_STAMP:
        return 0
    row_count = min(max(round_number - stamp // STAMP_STEP_COUNT, 1), MAX_WAIT_ROUND_COUNT + 1)
    group = rows[row + request_row.SESSION] % MAX_GROUP_COUNT
    for index in range(row_count):
        wait_counts[index * MAX_GROUP_COUNT + group] += rows[row + request_row.COMMAND_COUNT]
    return row_count


def summarize_requests(
    rows: IntArray,
    count: int,
    round_number: int,
    heads: IntArray,
    session_counts: ByteArray,
    wait_counts: IntArray,
    spans: IntArray,
    last_indexes: IntArray,
    totals: IntArray,
) -> int:
    """Advance `heads`, and return whether the sessions ascend and each request extends its head.

    `totals` are the counts of spans, commands, bytes and wait rows. See `PayloadSummary`.
    """
    is_chained, previous_session = True, -1
    span_count = command_count = size_bytes = wait_row_count = 0
    for index in range(count):
        row = index * request_row.WIDTH
        session, sequence = rows[row + request_row.SESSION], rows[row + request_row.SEQUENCE]
        head, own_count = session * head_row.WIDTH, rows[row + request_row.COMMAND_COUNT]
        is_next = sequence == heads[head + head_row.SEQUENCE] + 1 and are_equal_digests(
            rows, row + request_row.PREVIOUS_DIGEST, heads, head + head_row.DIGEST
        )
        is_chained &= is_next and session >= previous_session
        if session != previous_session or not is_next:
            span = span_count * head_row.SPAN_WIDTH
            spans[span], spans[span + 1], spans[span + 3] = session, sequence, 0
            span_count += 1
        span = (span_count - 1) * head_row.SPAN_WIDTH
        spans[span + 2] = heads[head + head_row.SEQUENCE] = sequence
        spans[span + 3] += own_count
        copy_words(spans, span + 4, rows, row + request_row.DIGEST, 4)
        copy_words(heads, head + head_row.DIGEST, rows, row + request_row.DIGEST, 4)
        last_indexes[span_count - 1], previous_session = index, session
        session_counts[session] = min(session_counts[session] + own_count, 255)
        command_count += own_count
        size_bytes += rows[row + request_row.SIZE_BYTES]
        wait_row_count = max(wait_row_count, _count_wait(rows, row, round_number, wait_counts))
    totals[0], totals[1], totals[2] = span_count, command_count, size_bytes
    totals[3] = wait_row_count
    return is_chained


def copy_siblings(
    nodes: Int64Column, leaf_count: int, indexes: IntArray, count: int, siblings: IntArray
) -> int:
    """See `list_paths`. It overwrites `indexes`, and returns the number of words in `siblings`."""
    position, level, level_count = 0, 0, leaf_count
    while level_count > 1:
        parent_count = item = 0
        while item < count:
            index = indexes[item]
            if item + 1 < count and indexes[item + 1] == index ^ 1:
                item += 1
            else:
                copy_words(siblings, position, nodes, 4 * (level + (index ^ 1)), 4)
                position += 4
            indexes[parent_count], parent_count, item = index >> 1, parent_count + 1, item + 1
        level_count += level_count & 1
        count, level, level_count = parent_count, level + level_count, level_count >> 1
    return position
