"""Hides the latency of cache misses, which are half of the kernel's time without this.

A step loads a few of its node's registers, and usually the same ones as the last step with that
input. `register_lines` has a bit per cache line of those, by a hash of the input. Its last
row collects those of the current step.
"""

from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.intrinsics import count_trailing_zeros, prefetch_item
from gact.runtime.sim.kernel.layout import NONE, Arrays
from gact.transport.link_time import MAX_CONTROL_BYTES

_LINE_COLUMN_COUNT = 8
_WORD_LINE_COUNT = 32
_CURRENT_ROW = layout.INPUT_HASH_MASK + 1


def load_register(arrays: Arrays, node: int, column: int) -> int:
    line = column // _LINE_COLUMN_COUNT
    word = line // _WORD_LINE_COUNT % layout.LINE_WORD_COUNT
    arrays.register_lines[_CURRENT_ROW, word] |= 1 << line % _WORD_LINE_COUNT
    return int(arrays.registers[node, column])


def record_register_lines(arrays: Arrays) -> None:
    """Call this at the end of a step."""
    lines, row = arrays.register_lines, arrays.run[0].message & layout.INPUT_HASH_MASK
    for word in range(layout.LINE_WORD_COUNT):
        lines[row, word], lines[_CURRENT_ROW, word] = lines[_CURRENT_ROW, word], 0


def prefetch_event(arrays: Arrays, index: int) -> None:
    event = arrays.events[index]
    node = event.destination
    if node == arrays.run[0].node:
        return
    prefetch_item(arrays.processes, node)
    if event.kind == layout.MESSAGE:
        if event.stage == layout.ARRIVING:
            link = len(arrays.processes) + node
            prefetch_item(arrays.link_cursors, link * arrays.link_cursors.shape[1])
        mailbox_size = arrays.mailboxes.shape[1] * arrays.mailboxes.shape[2]
        prefetch_item(arrays.mailboxes, node * mailbox_size)
        _prefetch_registers(arrays, node, event.message)


def _prefetch_registers(arrays: Arrays, node: int, message: int) -> None:
    for word in range(layout.LINE_WORD_COUNT):
        lines = arrays.register_lines[message & layout.INPUT_HASH_MASK, word]
        while lines:
            column = (word * _WORD_LINE_COUNT + count_trailing_zeros(lines)) * _LINE_COLUMN_COUNT
            prefetch_item(arrays.registers, node * arrays.registers.shape[1] + column)
            lines &= lines - 1


def prefetch_connection(arrays: Arrays, node: int, peer: int, message: int) -> None:
    """These tables have an entry per pair of nodes, which has left the cache since its last use."""
    run, process = arrays.run[0], arrays.processes[node]
    if arrays.objects[message].size_bytes > MAX_CONTROL_BYTES:
        prefetch_item(arrays.connections, node * run.node_count + peer)
        return
    has_row = process.arrival_row != NONE and process.last_arrival_us > run.event_us
    row = process.arrival_row if has_row else run.spare_arrival_row
    prefetch_item(arrays.last_arrivals_us, row * arrays.last_arrivals_us.shape[1] + peer)
