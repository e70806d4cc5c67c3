"""The clients' messages that a node has received, and that its step function has yet to get.

Each is an ordinary message, which takes its time on the links and on the node's processor. It then
waits until its `wait_us` or one of the node's timers expires, so a proposal never misses it. One
step handles all that wait. journal/submission-batches.md has the measurements.
"""

from gact.core.environment import NEVER
from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.events import free_event
from gact.runtime.sim.kernel.layout import NONE, Arrays
from gact.runtime.sim.kernel.links import send_copy


def send_submits(arrays: Arrays, time_us: int, count: int) -> None:
    """Each has two rows of `effects`: (source, node, object, -) and (bytes, cost, wait, -)."""
    rows = arrays.effects
    for row in range(0, 2 * count, 2):
        item = arrays.objects[rows[row, 2]]
        item.size_bytes, item.cost_us = rows[row + 1, 0], rows[row + 1, 1]
        item.wait_us, item.is_bulk = rows[row + 1, 2], 0
        send_copy(arrays, time_us, rows[row, 0], rows[row, 1], rows[row, 2], NONE)


def add_submit(arrays: Arrays, index: int) -> None:
    event = arrays.events[index]
    process = arrays.processes[event.destination]
    if process.inbox_first == NONE:
        process.inbox_first = index
    else:
        arrays.events[process.inbox_last].next = index
    process.inbox_last, event.next, event.kind = index, NONE, layout.LISTED
    due_us = event.time_us + arrays.objects[event.message].wait_us
    process.inbox_due_us = min(process.inbox_due_us, due_us)


def take_submits(arrays: Arrays, node: int) -> int:
    """Move the oldest objects to `submit_ids`, and return their count."""
    process, count = arrays.processes[node], 0
    while process.inbox_first != NONE and count < len(arrays.submit_ids):
        index = process.inbox_first
        arrays.submit_ids[count], count = arrays.events[index].message, count + 1
        process.inbox_first = arrays.events[index].next
        free_event(arrays, index)
    if process.inbox_first == NONE:
        process.inbox_due_us = NEVER
    return count
