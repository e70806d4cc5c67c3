"""Detects censorship from the committed blocks, which every node sees.

Only the few nodes to which a client resends have its pending commands, and a change of the leader
order needs half of all nodes.
"""

from functools import reduce
from operator import or_

from msgspec import Struct
from msgspec.structs import replace

from gact.core.views import RESERVED_VIEW_PERIOD, SPAN_ROUND_COUNT

BUSY_COMMAND_COUNT = 16
OMISSION_BLOCK_COUNT = 3  # the blocks of a view that are committed when it ends
# A session that is absent for longer has stopped sending: two baseline leaders have had a turn.
_MAX_WAIT_BLOCK_COUNT = 2 * RESERVED_VIEW_PERIOD * SPAN_ROUND_COUNT
_BUSY_BLOCK_COUNT = RESERVED_VIEW_PERIOD * SPAN_ROUND_COUNT
# They translate a session's command count to its binary digit in a bitmap.
_PRESENT_DIGITS = b"0".ljust(256, b"1")
_BUSY_DIGITS = (b"0" * BUSY_COMMAND_COUNT).ljust(256, b"1")


class SessionActivity(Struct, frozen=True, gc=False):
    """`busy`, `waiting` and the entries of `present` are bitmaps of sessions."""

    busy: int = 0  # the last block with the session had at least BUSY_COMMAND_COUNT of its commands
    present: tuple[int, ...] = (0,)  # per recent block, newest first
    waiting: int = 0  # omitted, and in no block since
    wait_block_count: int = 0  # for `waiting`, or, for one block, the wait that has just ended


def add_block(activity: SessionActivity, session_counts: bytes) -> SessionActivity:
    counts = b"\0" + session_counts[::-1]
    present, busy = (
        int(counts.translate(_PRESENT_DIGITS), 2),
        int(counts.translate(_BUSY_DIGITS), 2),
    )
    waiting = wait_block_count = 0
    if activity.waiting & present:
        wait_block_count = activity.wait_block_count
    elif activity.waiting and activity.wait_block_count < _MAX_WAIT_BLOCK_COUNT:
        waiting, wait_block_count = activity.waiting, activity.wait_block_count + 1
    return SessionActivity(
        activity.busy & ~present | busy,
        (present, *activity.present)[:OMISSION_BLOCK_COUNT],
        waiting,
        wait_block_count,
    )


def take_omission(activity: SessionActivity) -> tuple[SessionActivity, bool]:
    """Report whether a busy session is absent from the recent blocks, none of which is empty.

    The session may simply have stopped, so it is reported once. It starts waiting in either case.
    """
    omitted = activity.busy
    for present in activity.present:
        omitted &= ~present
    if not omitted:
        return activity, False
    activity = replace(
        activity,
        busy=activity.busy & ~omitted,
        waiting=activity.waiting | omitted,
        wait_block_count=max(activity.wait_block_count, OMISSION_BLOCK_COUNT),
    )
    return activity, all(activity.present)


def find_absence(
    recent_busy: tuple[int, ...], activity: SessionActivity
) -> tuple[tuple[int, ...], bool]:
    """Report whether the last block lacks a session that was busy in a recent one.

    `recent_busy` has a bitmap for each earlier block, and is returned with the last one's. The next
    leader is elected before `take_omission` can judge the current one. Withholding a nominee costs
    only the gain of one view, so a single block suffices for that.
    """
    present = activity.present[0]
    is_absent = reduce(or_, recent_busy, 0) & ~present != 0
    recent_busy = (activity.busy & present, *recent_busy)[:_BUSY_BLOCK_COUNT]
    return recent_busy if any(recent_busy) else (), is_absent


def count_omitted_blocks(activity: SessionActivity) -> int:
    """Return for how many blocks an omitted session waited, if the last block served it."""
    return 0 if activity.waiting else activity.wait_block_count
