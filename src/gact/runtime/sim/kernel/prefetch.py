"""Hides the latency of cache misses, which are half of the kernel's time without this."""

from typing import Any

from gact.runtime.sim.kernel.layout import MESSAGE, Arrays


def prefetch_bytes(array: Any, flat_index: int, size_bytes: int) -> None:
    """Start to load memory from this item on. `binding` replaces this function for the compiler."""


def prefetch_event(arrays: Arrays, index: int) -> None:
    node, run = arrays.events[index].destination, arrays.run[0]
    if node != run.node:
        prefetch_bytes(arrays.processes, node, 256)
        if arrays.events[index].kind == MESSAGE:
            prefetch_bytes(arrays.registers, node * arrays.registers.shape[1], 768)
            prefetch_bytes(arrays.mailboxes, node * 2 * arrays.mailboxes.shape[1], 16)
