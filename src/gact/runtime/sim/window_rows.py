"""Completes the traced outcomes whose congestion window was a local integer.

A program records one `_Template` for all its nodes. The row before that one has the node's own
window, and does not reach the trace.
"""

from collections.abc import Hashable, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gact.arrays import IntArray
from gact.evidence.entries import RecordedOutcome
from gact.native.loader import KernelModule
from gact.runtime.sim.kernel.layout import TIMER_OBJECT
from gact.runtime.sim.symbols import Symbol

if TYPE_CHECKING:
    from gact.runtime.sim import window_kernels as kernels
else:
    kernels = KernelModule("gact.runtime.sim.window_kernels")

WINDOW_ENTRY_ID = TIMER_OBJECT
"""The object id in a row with a window. No trace entry has it."""

_SLOT_COUNT = 1 << 12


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
    """Return the entries and the rows of the trace. `rows` refer to `items`, and are reused."""
    slots, pairs = np.zeros(_SLOT_COUNT, np.int64), np.empty((len(rows) // 2 + 1, 2), np.int64)
    count = kernels.merge_rows(
        rows, len(rows), WINDOW_ENTRY_ID, len(items), slots, _SLOT_COUNT - 1, pairs
    )
    entries = items.copy()
    for template_id, size_bytes in pairs[1 : 1 + pairs.item(0)].tolist():
        template = items[template_id]
        entries.append(replace(template.outcome, **dict.fromkeys(template.field_names, size_bytes)))
    return entries, rows[:count]
