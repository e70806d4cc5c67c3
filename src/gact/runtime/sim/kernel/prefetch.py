"""Hides the latency of cache misses, which are half of the kernel's time without this."""

from typing import Any

from gact.runtime.sim.kernel.layout import Arrays


def prefetch_bytes(array: Any, flat_index: int, size_bytes: int) -> None:
    """Start to load memory from this item on. `binding` replaces this function for the compiler."""


def prefetch_node(arrays: Arrays, node: int) -> None:
    prefetch_bytes(arrays.processes, node, 256)
    prefetch_bytes(arrays.registers, node * arrays.registers.shape[1], 512)
    prefetch_bytes(arrays.mailboxes, node * 2 * arrays.mailboxes.shape[1], 16)
