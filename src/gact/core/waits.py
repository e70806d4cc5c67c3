"""How long the commands of a block waited, according to their clients' stamps."""

from collections.abc import Iterable

from gact.core.stamps import NO_STAMP, STAMP_STEP_COUNT

MAX_WAIT_ROUND_COUNT = 3
"""Longer waits count as this one, which bounds the effect of a false stamp."""

MAX_GROUP_COUNT = 16
"""Session s is in group s % MAX_GROUP_COUNT, which bounds the work of the guard."""

WaitCounts = tuple[tuple[int, ...], ...]
"""Row k has, per group, the stamped commands that the k rounds before the block's left out.

Trailing rows of zeros are absent, so a block without a stamped command has no row.
"""


def count_waits(
    round_number: int, session_count: int, requests: Iterable[tuple[int, int, int]]
) -> WaitCounts:
    """`requests` are the session, stamp and command count of each request of the round's block."""
    rows: list[list[int]] = []
    for session, stamp, command_count in requests:
        if stamp != NO_STAMP:
            row_count = round_number - stamp // STAMP_STEP_COUNT
            for index in range(min(max(row_count, 1), MAX_WAIT_ROUND_COUNT + 1)):
                if index == len(rows):
                    rows.append([0] * min(session_count, MAX_GROUP_COUNT))
                rows[index][session % MAX_GROUP_COUNT] += command_count
    return tuple(map(tuple, rows))
