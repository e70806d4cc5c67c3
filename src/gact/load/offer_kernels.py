"""The compiled passes of the load generator. Only `gact.native.compiler` imports this module."""

from gact.arrays import IntArray
from gact.client import session_row
from gact.core.environment import NEVER
from gact.load import offer_row
from gact.state.kernel_support import load_int64
from gact.state.request_row import (
    COMMAND_COUNT,
    DUE_US,
    SCHEDULED_US,
    SESSION,
    SIZE_BYTES,
    WIDTH,
)


def _get_due_us(cursors: IntArray, cursor: int) -> int:
    position = cursors[cursor + offer_row.POSITION]
    if position == cursors[cursor + offer_row.COUNT]:
        return NEVER
    return load_int64(cursors[cursor + offer_row.ROWS], position * WIDTH + DUE_US)


def take_requests(
    cursors: IntArray,
    sessions: IntArray,
    session_count: int,
    now_us: int,
    expiry_us: int,
    rows: IntArray,
    capacity: int,
    progress: IntArray,
) -> int:
    """Append the due requests that fit their sessions' windows to `rows`. Return 1 at the end.

    `progress` is the session to continue with, the number of `rows`, the next due time and the
    number of sessions with a full window. It stops at a session whose chunk has ended or whose next
    request was due before `expiry_us`, and when `rows` are full.
    """
    count = progress[1]
    for session in range(progress[0], session_count):
        cursor, row = session * offer_row.WIDTH, session * session_row.WIDTH
        free_bytes = (
            cursors[cursor + offer_row.WINDOW_BYTES] - sessions[row + session_row.OPEN_BYTES]
        )
        free_count = (
            cursors[cursor + offer_row.WINDOW_COUNT] - sessions[row + session_row.OPEN_COUNT]
        )
        index = count - 1
        while index >= 0 and rows[index * WIDTH + SESSION] == session:  # before it stopped
            free_bytes, free_count = free_bytes - rows[index * WIDTH + SIZE_BYTES], free_count - 1
            index -= 1
        due_us = _get_due_us(cursors, cursor)
        while due_us <= now_us and min(free_bytes, free_count) > 0:
            progress[0], progress[1] = session, count
            if due_us < expiry_us or count == capacity:
                return 0
            source = (
                cursors[cursor + offer_row.ROWS] + 8 * WIDTH * cursors[cursor + offer_row.POSITION]
            )
            for column in range(WIDTH):
                rows[count * WIDTH + column] = load_int64(source, column)
            free_bytes, free_count = free_bytes - rows[count * WIDTH + SIZE_BYTES], free_count - 1
            progress[1] = count = count + 1
            cursors[cursor + offer_row.POSITION] += 1
            if cursors[cursor + offer_row.POSITION] == cursors[cursor + offer_row.COUNT]:
                return 0
            due_us = _get_due_us(cursors, cursor)
        if due_us <= now_us:
            progress[3] += 1
        else:
            progress[2] = min(progress[2], due_us)
    return 1


def list_due_sessions(
    cursors: IntArray, session_count: int, now_us: int, sessions: IntArray
) -> int:
    count = 0
    for session in range(session_count):
        if _get_due_us(cursors, session * offer_row.WIDTH) <= now_us:
            sessions[count], count = session, count + 1
    return count


def measure_waits(rows: IntArray, count: int, now_us: int, totals: IntArray) -> int:
    """Set `totals` to the requests' command count, total wait and longest wait."""
    totals[0] = totals[1] = totals[2] = 0
    for row in range(0, count * WIDTH, WIDTH):
        wait_us = now_us - rows[row + SCHEDULED_US]
        totals[0] += rows[row + COMMAND_COUNT]
        totals[1] += rows[row + COMMAND_COUNT] * wait_us
        totals[2] = max(totals[2], wait_us)
    return 0
