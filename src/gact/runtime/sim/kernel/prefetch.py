"""Hides the latency of cache misses, which are half of the kernel's time without this.

A step loads a few of its node's registers, and usually the same ones as the last step with that
input. `register_lines` has a bit per cache line of those, by a hash of the input.
"""

from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.intrinsics import count_trailing_zeros, prefetch_item
from gact.runtime.sim.kernel.layout import NONE, Arrays
from gact.transport.link_time import MAX_CONTROL_BYTES

_LINE_COLUMN_COUNT = 8
_LINE_COUNT = 32


def load_register(arrays: Arrays, node: int, column: int) -> int:
    arrays.run[0].register_lines |= 1 << (column // _LINE_COLUMN_COUNT & _LINE_COUNT - 1)
    return int(arrays.registers[node, column])


def record_register_lines(arrays: Arrays) -> None:
    """Call this at the end of a step."""
    run = arrays.run[0]
    arrays.register_lines[run.message & layout.INPUT_HASH_MASK] = run.register_lines
    run.register_lines = 0


def prefetch_event(arrays: Arrays, index: int) -> None:
    event = arrays.events[index]
    node = event.destination
    if node == arrays.run[0].node:
        return
    prefetch_item(arrays.processes, node)
    if event.kind == layout.MESSAGE:
        lines = arrays.register_lines[event.message & layout.INPUT_HASH_MASK]
        while lines:
            column = count_trailing_zeros(lines) * _LINE_COLUMN_COUNT
            prefetch_item(arrays.registers, node * arrays.registers.shape[1] + column)
            lines &= lines - 1
        mailbox_size = arrays.mailboxes.shape[1] * arrays.mailboxes.shape[2]
        prefetch_item(arrays.mailboxes, node * mailbox_size)


def prefetch_connection(arrays: Arrays, node: int, peer: int, message: int) -> None:
    """These tables have an entry per pair of nodes, which has left the cache since its last use."""
    run, process = arrays.run[0], arrays.processes[node]
    if arrays.objects[message].size_bytes > MAX_CONTROL_BYTES:
        prefetch_item(arrays.connections, node * run.node_count + peer)
        return
    has_row = process.arrival_row != NONE and process.last_arrival_us > run.event_us
    row = process.arrival_row if has_row else run.spare_arrival_row
    prefetch_item(arrays.last_arrivals_us, row * arrays.last_arrivals_us.shape[1] + peer)
