"""Completes the traced outcomes whose congestion window was a local integer.

A program records one `_Template` for all its nodes. The row before that one has the node's own
window, and does not reach the trace.
"""

from collections.abc import Hashable, Sequence
from typing import Any

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gact.arrays import IntArray
from gact.evidence.entries import RecordedOutcome
from gact.runtime.sim.kernel.layout import TIMER_OBJECT
from gact.runtime.sim.symbols import Symbol

WINDOW_ENTRY_ID = TIMER_OBJECT
"""The object id in a row with a window. No trace entry has it."""

_ROW_TYPE = np.dtype((np.void, 16))  # NumPy selects whole rows much faster as single items


class _Template(Struct, frozen=True, gc=False):
    outcome: RecordedOutcome
    field_names: tuple[str, ...]  # those that take the node's window


def extract_window(outcome: RecordedOutcome) -> tuple[Hashable, int | None]:
    """Return the entry for all nodes, and the local window if the outcome has one."""
    window_bytes: Any = outcome.baseline_window_bytes
    if type(window_bytes) is not Symbol:
        return outcome, None
    names: tuple[str, ...] = ("baseline_window_bytes", "window_bytes")
    in_force_bytes = 0
    if outcome.window_bytes is not outcome.baseline_window_bytes:
        names, in_force_bytes = names[:1], int(outcome.window_bytes)
    shared = replace(outcome, window_bytes=in_force_bytes, baseline_window_bytes=0)
    return _Template(shared, names), outcome.baseline_window_bytes


def insert_windows(items: list[Any], rows: IntArray) -> tuple[Sequence[Any], IntArray]:
    """Return the entries and the rows of the trace. `rows` refer to `items`."""
    is_window = rows[:, 0] >> 32 == WINDOW_ENTRY_ID
    indexes = np.flatnonzero(is_window)
    words, sizes = rows[indexes + 1, 0], np.unique(rows[indexes, 1])
    keys = (words >> 32) * len(sizes) + sizes.searchsorted(rows[indexes, 1])
    distinct_keys, entries = np.unique(keys), items.copy()
    rows[indexes + 1, 0] = distinct_keys.searchsorted(keys) + len(items) << 32 | words & 0xFFFFFFFF
    for key in distinct_keys.tolist():
        template, size_bytes = items[key // len(sizes)], sizes.item(key % len(sizes))
        entries.append(replace(template.outcome, **dict.fromkeys(template.field_names, size_bytes)))
    return entries, rows.view(_ROW_TYPE).ravel()[~is_window].view(np.int64).reshape(-1, 2)
