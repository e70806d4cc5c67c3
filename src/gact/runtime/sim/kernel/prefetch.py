"""Hides the latency of cache misses, which are half of the kernel's time without this."""

from typing import Any

from gact.runtime.sim.kernel.layout import MESSAGE, REPORT_ARRIVAL, Arrays

_MAX_COLUMN_COUNT = (
    128  # columns are in the order of their first use, so later ones are rarely used
)


def prefetch_bytes(array: Any, flat_index: int, size_bytes: int) -> None:
    """Start to load memory from this item on. `binding` replaces this function for the compiler."""


def prefetch_event(arrays: Arrays, index: int) -> None:
    node, kind, run = arrays.events[index].destination, arrays.events[index].kind, arrays.run[0]
    if kind == REPORT_ARRIVAL or node == run.node:
        return
    prefetch_bytes(arrays.processes, node, 320)
    if kind == MESSAGE:
        size_bytes = 8 * min(run.column_count, _MAX_COLUMN_COUNT)
        prefetch_bytes(arrays.registers, node * arrays.registers.shape[1], size_bytes + 56)
        prefetch_bytes(arrays.mailboxes, node * 2 * arrays.mailboxes.shape[1], 16)
