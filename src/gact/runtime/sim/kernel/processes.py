"""A node's process: its clock, its timer, its mailbox, its tables and the input that waits for it.

A node is one thread, which a sync blocks, and it takes events in order of arrival. So an event need
not wait in the queue until the node is free: it runs at once, with the clock at that future time.
Only work that a fault could interrupt is held back.
"""

from gact.core.environment import NEVER
from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.events import create_event, free_event, push_event, push_events_first
from gact.runtime.sim.kernel.inboxes import take_submits
from gact.runtime.sim.kernel.layout import NONE, Arrays
from gact.runtime.sim.kernel.propagation import forget_arrivals
from gact.runtime.sim.kernel.tables import clear_table, store_table
from gact.runtime.sim.kernel.windows import close_connections

MAX_HELD_INPUT_BYTES = 32 << 20
_MILLION = 1_000_000
_MAX_DRIFTING_US = 1 << 42  # 50 days; a longer time would overflow


def convert_to_local_us(arrays: Arrays, node: int, time_us: int) -> int:
    drift_ppm: int = arrays.processes[node].drift_ppm
    return time_us * (_MILLION + drift_ppm) // _MILLION if drift_ppm else time_us


def get_virtual_deadline_us(arrays: Arrays, node: int) -> int:
    """Return the first virtual time at which the node's clock has reached its deadline."""
    deadline_us: int = arrays.processes[node].deadline_us
    drift_ppm: int = arrays.processes[node].drift_ppm
    if drift_ppm and 0 < deadline_us < _MAX_DRIFTING_US:
        return -(-deadline_us * _MILLION // (_MILLION + drift_ppm))
    return deadline_us


def arm_timer(arrays: Arrays, node: int) -> None:
    """Most deadlines move before they are due, so an event that is early is kept and reused."""
    process = arrays.processes[node]
    deadline_us = min(get_virtual_deadline_us(arrays, node), process.inbox_due_us)
    deadline_us = max(deadline_us, process.clock_us)
    if deadline_us < process.timer_us and deadline_us < process.hold_us:
        process.timer_us, process.later_timer_us = deadline_us, process.timer_us
        push_event(arrays, deadline_us, create_event(arrays, layout.TIMER, node))


def add_trace_row(arrays: Arrays, node: int, entry: int, value: int) -> None:
    run = arrays.run[0]
    arrays.rows[run.row_count, 0], arrays.rows[run.row_count, 1] = entry << 32 | node, value
    run.row_count += 1


def perform_write(
    arrays: Arrays, node: int, code: int, first: int, second: int, third: int
) -> bool:
    """Perform the effect, and return True, if it writes to a table or the mailbox."""
    if code == layout.STORE_TABLE:
        store_table(arrays, node, column=first, index=second, value=third)
    elif code == layout.CLEAR_TABLE:
        clear_table(arrays, node, column=first)
    elif code == layout.TAKE_HINTS:
        remove_hints(arrays, node, count=first)
    else:
        return False
    return True


def has_mailbox_space(arrays: Arrays, count: int) -> bool:
    """Raise `max_hint_count` to what `deliver_hints` needs, and return whether that fits."""
    run = arrays.run[0]
    for row in range(count):
        process = arrays.processes[arrays.effects[row, 0]]
        process.hint_count += 1
        run.max_hint_count = max(run.max_hint_count, process.hint_count)
    for row in range(count):
        arrays.processes[arrays.effects[row, 0]].hint_count -= 1
    return bool(run.max_hint_count <= arrays.mailboxes.shape[1])


def deliver_hints(arrays: Arrays, count: int, slot_count: int) -> None:
    """Deliver rows of (node, arrival time, hint, trace entry). The mailboxes must have space.

    `slot_count` rows for each hint follow, with a trace entry or NO_OBJECT, and a per-node word.
    """
    for row in range(count):
        node, hint = arrays.effects[row, 0], arrays.effects[row, 2]
        process = arrays.processes[node]
        if process.state == NONE:
            continue
        # The node may have run ahead. As in `MIN_DELAY_US`, its clock may run at half speed.
        time_us = max(arrays.effects[row, 1], process.evaluation_us + 2)
        arrival_us, index = convert_to_local_us(arrays, node, time_us), process.hint_count
        add_trace_row(arrays, node, arrays.effects[row, 3], arrival_us)
        if index:
            arrival_us = max(arrival_us, arrays.mailboxes[node, index - 1, 1])
        arrays.mailboxes[node, index, 0], arrays.mailboxes[node, index, 1] = hint, arrival_us
        process.hint_count += 1
        for slot in range(slot_count):
            word_row = count + row * slot_count + slot
            entry, word = arrays.effects[word_row, 0], arrays.effects[word_row, 1]
            if entry != layout.NO_OBJECT:
                arrays.mailboxes[node, index, 2 + slot] = word
                add_trace_row(arrays, node, entry, word)


def remove_hints(arrays: Arrays, node: int, count: int) -> None:
    process = arrays.processes[node]
    process.hint_count -= count
    for index in range(process.hint_count):
        for column in range(arrays.mailboxes.shape[2]):
            arrays.mailboxes[node, index, column] = arrays.mailboxes[node, count + index, column]


def hold_input(arrays: Arrays, index: int) -> None:
    event = arrays.events[index]
    process = arrays.processes[event.destination]
    process.clock_us = max(process.clock_us, process.hold_us)  # no later message overtakes this one
    if process.held_bytes >= MAX_HELD_INPUT_BYTES:
        free_event(arrays, index)
        return
    process.held_bytes += arrays.objects[event.message].size_bytes
    if process.held_first == NONE:
        process.held_first = index
    else:
        arrays.events[process.held_last].next = index
    process.held_last, event.next = index, NONE


def stop_node(arrays: Arrays, node: int) -> None:
    process = arrays.processes[node]
    if process.state != NONE:
        arrays.holder_counts[process.state] -= 1
    process.state, process.deadline_us = NONE, NEVER
    process.incarnation += 1
    process.held_bytes = process.hint_count = process.unsynced_bytes = 0
    while process.held_first != NONE:
        index = process.held_first
        process.held_first = arrays.events[index].next
        free_event(arrays, index)
    while process.inbox_first != NONE:
        take_submits(arrays, node)
    for column in range(len(arrays.columns)):
        if arrays.columns[column].table_size:
            clear_table(arrays, node, column)
            continue
        if arrays.columns[column].holds_state:
            arrays.objects[arrays.registers[node, column]].holder_count -= 1
        arrays.registers[node, column] = arrays.columns[column].initial


def crash_nodes(arrays: Arrays, now_us: int, count: int) -> None:
    """Stop the node of each row, and cancel the messages that have not left its link."""
    for row in range(count):
        node = arrays.effects[row, 0]
        process = arrays.processes[node]
        stop_node(arrays, node)
        process.crash_us, process.busy_until_us, process.bulk_queued_us = now_us, 0, 0
        process.control_end_us = 0
        while process.bulk_first != NONE:
            index = process.bulk_first
            process.bulk_first = arrays.events[index].next
            free_event(arrays, index)
        forget_arrivals(arrays, node)
        close_connections(arrays, node)
        for peer in range(len(arrays.closed_connections)):
            arrays.closed_connections[node, peer] = arrays.closed_connections[peer, node] = (
                peer != node
            )
    for index in range(len(arrays.events)):
        event = arrays.events[index]
        is_unsent = event.kind == layout.MESSAGE and event.departure_us > now_us
        if is_unsent and arrays.processes[event.sender].crash_us == now_us:
            event.kind = layout.CANCELLED


def resume_nodes(arrays: Arrays, now_us: int) -> None:
    """After a fault transition: requeue the held input of the nodes that may work."""
    for node in range(arrays.run[0].node_count):
        process = arrays.processes[node]
        if process.state != NONE and process.clock_us < process.hold_us:
            if process.held_first != NONE:
                push_events_first(arrays, now_us, process.held_first, process.held_last)
            process.held_first, process.held_bytes = NONE, 0
            arm_timer(arrays, node)
