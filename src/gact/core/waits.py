"""How long the commands of a block waited, according to their clients' stamps."""

MAX_WAIT_ROUND_COUNT = 15
"""Longer waits count as this one, which bounds the effect of a false stamp.

It spans the rounds from one reserved view's first block to the next one's.
"""

MAX_GROUP_COUNT = 16
"""Session s is in group s % MAX_GROUP_COUNT, which bounds the work of the guard."""

WaitCounts = tuple[tuple[int, ...], ...]
"""Row k has, per group, the stamped commands that the k rounds before the block's left out.

Trailing rows of zeros are absent, so a block without a stamped command has no row.
"""
