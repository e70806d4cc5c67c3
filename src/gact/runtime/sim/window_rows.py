"""Completes the traced outcomes whose congestion window was a local integer.

A program records one entry for all its nodes, with `_LOCAL_BYTES` in place of the window. The row
before that one has the node's own window, and does not reach the trace.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace

from gact.arrays import IntArray
from gact.evidence.entries import RecordedOutcome
from gact.runtime.sim.kernel.layout import TIMER_OBJECT
from gact.runtime.sim.symbols import Symbol

WINDOW_ENTRY_ID = TIMER_OBJECT
"""The object id in a row with a window. No trace entry has it."""

_LOCAL_BYTES = -1
_WINDOW_BIT_COUNT = 32
_ROW_TYPE = np.dtype((np.void, 16))  # NumPy selects whole rows much faster as single items


def extract_window(outcome: RecordedOutcome) -> tuple[RecordedOutcome, int | None]:
    """Return the entry for all nodes, and the local window if the outcome has one."""
    window_bytes: Any = outcome.baseline_window_bytes
    if type(window_bytes) is not Symbol:
        return outcome, None
    in_force = _LOCAL_BYTES if outcome.window_bytes is window_bytes else int(outcome.window_bytes)
    entry = replace(outcome, window_bytes=in_force, baseline_window_bytes=_LOCAL_BYTES)
    return entry, outcome.baseline_window_bytes


def insert_windows(items: list[Any], rows: IntArray) -> tuple[Sequence[Any], IntArray]:
    """Return the entries and the rows of the trace. `rows` refer to `items`."""
    is_window = rows[:, 0] >> 32 == WINDOW_ENTRY_ID
    indexes = np.flatnonzero(is_window)
    words = rows[indexes + 1, 0]
    keys, variants = np.unique(
        words >> 32 << _WINDOW_BIT_COUNT | rows[indexes, 1], return_inverse=True
    )
    rows[indexes + 1, 0] = variants + len(items) << 32 | words & 0xFFFFFFFF
    pairs = [divmod(key, 1 << _WINDOW_BIT_COUNT) for key in keys.tolist()]
    entries = items + [_insert_window(items[index], size_bytes) for index, size_bytes in pairs]
    return entries, rows.view(_ROW_TYPE).ravel()[~is_window].view(np.int64).reshape(-1, 2)


def _insert_window(outcome: RecordedOutcome, window_bytes: int) -> RecordedOutcome:
    in_force = window_bytes if outcome.window_bytes == _LOCAL_BYTES else outcome.window_bytes
    return replace(outcome, window_bytes=in_force, baseline_window_bytes=window_bytes)
