"""The compiled passes of the mempool. Only `gact.native.compiler` imports this module.

Unless a kernel takes their `order`, held requests are sorted by session and sequence.
"""

from gact.arrays import IntArray
from gact.core.environment import NEVER
from gact.native.memory import Int64Column
from gact.replication.mempool import submit_row
from gact.state import head_row, request_row
from gact.state.kernel_support import (
    are_equal_digests,
    copy_words,
    get_head_sequence,
    is_legal_request,
)
from gact.state.request_row import COMMAND_COUNT, SEQUENCE, SESSION, SIZE_BYTES, WIDTH

_INVALID, _GAP, _OVERLOADED, _TOO_LARGE = range(1, 5)  # as in `REFUSAL_REASONS`


def _extends_head(rows: IntArray, row: int, heads: Int64Column) -> bool:
    head = rows[row + SESSION] * head_row.WIDTH
    return are_equal_digests(rows, row + request_row.PREVIOUS_DIGEST, heads, head + head_row.DIGEST)


def admit_requests(
    rows: IntArray,
    order: IntArray,
    held_count: int,
    capacity: int,
    new: IntArray,
    submits: IntArray,
    submit_count: int,
    heads: Int64Column,
    tip_heads: Int64Column,
    session_count: int,
    max_command_count: int,
    max_bytes: int,
    max_admitted_bytes: int,
    quota_bytes: int,
    now_us: int,
    advanced_us: IntArray,
    indexes: IntArray,
    sources: IntArray,
    outputs: IntArray,
) -> int:
    """Append rows of `new` to the held `rows`. Return the size of their next order, `indexes`.

    The result stands if the signatures of the appended `sources` are valid, and is -1 if `capacity`
    is too small. `outputs` are the count of `sources`, the end of the refusals, the two totals of
    `_measure_backlog`, and then the refusals: a session, a sequence and a reason each.
    """

    def get_field(index: int, column: int) -> int:
        return int(rows[index * WIDTH + column])

    count = held_index = start = queue_bytes = source_count = 0
    previous_session, refusals_end = -1, 4
    for submit in range(0, submit_count * submit_row.WIDTH, submit_row.WIDTH):
        session = submits[submit + submit_row.SESSION]
        if session != previous_session:
            # The session's queue becomes the end of `indexes`, from `start`, where it can grow.
            while held_index < held_count and get_field(order[held_index], SESSION) < session:
                indexes[count], count, held_index = order[held_index], count + 1, held_index + 1
            start, queue_bytes, previous_session = count, 0, session
            while held_index < held_count and get_field(order[held_index], SESSION) == session:
                queue_bytes += get_field(order[held_index], SIZE_BYTES)
                indexes[count], count, held_index = order[held_index], count + 1, held_index + 1
            if count == start:
                advanced_us[session] = now_us
        next_sequence = get_head_sequence(heads, session) + 1
        tip_sequence = get_head_sequence(tip_heads, session)
        # Requests up to this one are in blocks, so their absence is no gap.
        known_sequence = max(tip_sequence, submits[submit + submit_row.ACKNOWLEDGED_SEQUENCE])
        first_index, reason, sequence = submits[submit + submit_row.FIRST_REQUEST], 0, 0
        for index in range(first_index, first_index + submits[submit + submit_row.REQUEST_COUNT]):
            row, previous_sequence = index * WIDTH, sequence
            sequence = new[row + SEQUENCE]
            if (
                new[row + SESSION] != session
                or sequence <= previous_sequence
                or not is_legal_request(new, row, session_count, max_command_count, max_bytes)
            ):
                reason = _INVALID
                break
            if sequence < next_sequence:
                continue
            if new[row + SIZE_BYTES] > max_admitted_bytes:
                reason = _TOO_LARGE
                break
            position, end = start, count
            while position < end:
                middle = (position + end) >> 1
                if get_field(indexes[middle], SEQUENCE) < sequence:
                    position = middle + 1
                else:
                    end = middle
            is_held = position < count and get_field(indexes[position], SEQUENCE) == sequence
            if is_held and are_equal_digests(
                rows, indexes[position] * WIDTH + request_row.DIGEST, new, row + request_row.DIGEST
            ):
                continue
            if is_held and next_sequence < sequence <= tip_sequence + 1:
                # A former owner's request must not cut a held chain that extends the tip.
                end = position
                while end < count - 1 and get_field(indexes[end], SEQUENCE) <= tip_sequence:
                    end += 1
                if _extends_head(rows, indexes[end] * WIDTH, tip_heads) and not _extends_head(
                    new, row, tip_heads
                ):
                    continue
            is_next, is_gap = sequence == next_sequence, sequence > known_sequence + 1
            if position > start and get_field(indexes[position - 1], SEQUENCE) == sequence - 1:
                # Any node can forward a former owner's request, which must not cut a held chain.
                digest = indexes[position - 1] * WIDTH + request_row.DIGEST
                is_gap = sequence > tip_sequence + 1 and not are_equal_digests(
                    new, row + request_row.PREVIOUS_DIGEST, rows, digest
                )
            if is_gap or (is_next and not _extends_head(new, row, heads)):
                reason = _GAP
                break
            # A batch may end at any request, so each signature has to be valid.
            target = held_count + source_count
            if target == capacity:
                return -1
            copy_words(rows, target * WIDTH, new, row, WIDTH)
            sources[source_count], source_count = index, source_count + 1
            while is_held and count > position:  # a new owner replaces the old one's requests
                count -= 1
                queue_bytes -= get_field(indexes[count], SIZE_BYTES)
            # The next request to commit is always admitted: later ones must not block it.
            if queue_bytes + new[row + SIZE_BYTES] > quota_bytes and not is_next:
                reason = _OVERLOADED
                break
            for later in range(count, position, -1):
                indexes[later] = indexes[later - 1]
            indexes[position], count = target, count + 1
            queue_bytes += new[row + SIZE_BYTES]
        if reason:
            outputs[refusals_end], outputs[refusals_end + 1] = session, sequence
            outputs[refusals_end + 2], refusals_end = reason, refusals_end + 3
    for index in range(held_index, held_count):
        indexes[count], count = order[index], count + 1
    outputs[0], outputs[1] = source_count, refusals_end
    outputs[2], outputs[3] = _measure_backlog(rows, indexes, count, tip_heads, now_us, advanced_us)
    return count


def _find_queue_end(rows: IntArray, row_count: int, start: int) -> int:
    end = start + 1
    while end < row_count and rows[end * WIDTH + SESSION] == rows[start * WIDTH + SESSION]:
        end += 1
    return end


def _skip_requests(rows: IntArray, start: int, end: int, heads: Int64Column) -> int:
    """Return the index of the queue's first request above its session's head, or `end`."""
    sequence = get_head_sequence(heads, rows[start * WIDTH + SESSION])
    while start < end and rows[start * WIDTH + SEQUENCE] <= sequence:
        start += 1
    return start


def _is_next(rows: IntArray, row: int, heads: Int64Column) -> bool:
    return bool(rows[row + SEQUENCE] == get_head_sequence(heads, rows[row + SESSION]) + 1)


def list_open_requests(
    rows: IntArray,
    row_count: int,
    heads: Int64Column,
    tip_heads: Int64Column,
    now_us: int,
    advanced_us: IntArray,
    indexes: IntArray,
    totals: IntArray,
) -> int:
    """Return the number of requests that the committed `heads` neither have nor conflict with.

    `totals` are those of `_measure_backlog`.
    """
    count = start = 0
    while start < row_count:
        end = _find_queue_end(rows, row_count, start)
        first = _skip_requests(rows, start, end, heads)
        row = first * WIDTH
        if first < end and _is_next(rows, row, heads) and not _extends_head(rows, row, heads):
            first = end
        if first > start:
            advanced_us[rows[start * WIDTH + SESSION]] = now_us
        for index in range(first, end):
            indexes[count], count = index, count + 1
        start = end
    totals[0], totals[1] = _measure_backlog(rows, indexes, count, tip_heads, now_us, advanced_us)
    return count


def _measure_backlog(
    rows: IntArray,
    indexes: IntArray,
    count: int,
    tip_heads: Int64Column,
    now_us: int,
    advanced_us: IntArray,
) -> tuple[int, int]:
    """Return the command count of those rows, and the earliest of their sessions' `advanced_us`.

    No leader could propose a request after a gap, so it does not count, and its wait has not begun.
    """
    command_count, since_us, session, next_sequence = 0, NEVER, -1, 0
    for position in range(count):
        row = indexes[position] * WIDTH
        if rows[row + SESSION] != session:
            session = rows[row + SESSION]
            next_sequence = get_head_sequence(tip_heads, session) + 1
            if rows[row + SEQUENCE] > next_sequence:
                advanced_us[session] = NEVER
            else:
                advanced_us[session] = min(advanced_us[session], now_us)
            since_us = min(since_us, advanced_us[session])
        if rows[row + SEQUENCE] <= next_sequence:
            command_count += rows[row + COMMAND_COUNT]
            next_sequence = max(next_sequence, rows[row + SEQUENCE] + 1)
    return command_count, since_us if command_count else 0


def list_queues(rows: IntArray, row_count: int, heads: Int64Column, queues: IntArray) -> int:
    """Return the number of `queues`: a session, and the range of its chain that extends `heads`."""
    count = start = 0
    while start < row_count:
        end = _find_queue_end(rows, row_count, start)
        first = stop = _skip_requests(rows, start, end, heads)
        row = first * WIDTH
        if first < end and _is_next(rows, row, heads) and _extends_head(rows, row, heads):
            stop += 1
            while (
                stop < end
                and rows[row + WIDTH + SEQUENCE] == rows[row + SEQUENCE] + 1
                and are_equal_digests(
                    rows, row + WIDTH + request_row.PREVIOUS_DIGEST, rows, row + request_row.DIGEST
                )
            ):
                stop, row = stop + 1, row + WIDTH
        queues[3 * count] = rows[start * WIDTH + SESSION]
        queues[3 * count + 1], queues[3 * count + 2] = first, stop
        count, start = count + 1, end
    return count


def count_missed_blocks(
    queues: IntArray,
    turns: IntArray,
    count: int,
    session_counts: bytes,
    block_count: int,
    session_count: int,
    missed_counts: IntArray,
) -> int:
    """Count, for each of `turns`, how many of the last blocks in a row lack its queue's session."""
    for turn in range(count):
        session, block = queues[3 * turns[turn]], block_count - 1
        while block >= 0 and not session_counts[block * session_count + session]:
            block -= 1
        missed_counts[turn] = block_count - 1 - block
    return 0


def select_requests(
    rows: IntArray,
    queues: IntArray,
    turns: IntArray,
    queue_count: int,
    free_count: int,
    free_bytes: int,
    cursors: IntArray,
    indexes: IntArray,
) -> int:
    """Take a request of each queue in `turns`, repeatedly. Return the count; ~count if full."""
    for queue in range(queue_count):
        cursors[queue] = queues[3 * queue + 1]
    turn_count, is_empty, is_full = queue_count, True, False
    while turn_count:
        next_count = 0
        for turn in range(turn_count):
            queue = turns[turn]
            if cursors[queue] == queues[3 * queue + 2]:
                continue
            row = cursors[queue] * WIDTH
            command_count, size_bytes = rows[row + COMMAND_COUNT], rows[row + SIZE_BYTES]
            if command_count > free_count or (size_bytes > free_bytes and not is_empty):
                is_full = True
                continue
            free_count, free_bytes = free_count - command_count, free_bytes - size_bytes
            cursors[queue] += 1
            turns[next_count], next_count, is_empty = queue, next_count + 1, False
        turn_count = next_count
    count = 0
    for queue in range(queue_count):
        for index in range(queues[3 * queue + 1], cursors[queue]):
            indexes[count], count = index, count + 1
    return ~count if is_full else count


def measure_uploads(
    rows: IntArray,
    order: IntArray,
    count: int,
    tip_heads: Int64Column,
    last_sequences: IntArray,
    advanced_us: IntArray,
    sizes: IntArray,
) -> int:
    total_bytes = max_bytes = 0
    for position in range(count):
        row = order[position] * WIDTH
        session, sequence = rows[row + SESSION], rows[row + SEQUENCE]
        is_waiting = get_head_sequence(tip_heads, session) < sequence <= last_sequences[session]
        if is_waiting and advanced_us[session] < NEVER:
            total_bytes += rows[row + SIZE_BYTES]
            max_bytes = max(max_bytes, rows[row + SIZE_BYTES])
    sizes[0], sizes[1] = total_bytes, max_bytes
    return 0


def find_missing_sequence(
    rows: IntArray, order: IntArray, count: int, session: int, sequence: int
) -> int:
    """Return the lowest sequence of `session` from `sequence` on that is not held."""

    def get_key(position: int) -> tuple[int, int]:
        row = order[position] * WIDTH
        return rows[row + SESSION], rows[row + SEQUENCE]

    low, high = 0, count
    while low < high:
        middle = (low + high) >> 1
        low, high = (middle + 1, high) if get_key(middle) < (session, sequence) else (low, middle)
    while low < count and get_key(low) == (session, sequence):
        low, sequence = low + 1, sequence + 1
    return sequence
