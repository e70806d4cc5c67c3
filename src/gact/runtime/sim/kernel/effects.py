"""Performs the effects of one step in order, and charges their time to the node."""

from gact.arrays import IntArray
from gact.core.environment import NEVER
from gact.runtime.sim.kernel import disks, layout, processes, reports
from gact.runtime.sim.kernel.events import create_event, push_event
from gact.runtime.sim.kernel.layout import NO_OBJECT, NONE, Arrays
from gact.runtime.sim.kernel.links import send_copy
from gact.runtime.sim.kernel.prefetch import load_register, prefetch_connection
from gact.runtime.sim.kernel.resources import charge_cpu, reopen_connection

_PREFETCH_COUNT = 32  # of a range's connections at a time


def perform_effects(arrays: Arrays, state: int, effects: IntArray, start: int, stop: int) -> None:
    """Move the pending event's node to `state`, and perform those rows of `effects`.

    If a sync does not end before the node's `hold_us`, the effects that wait for it are left in
    the first `held_count` rows of `arrays.effects`. The others, the trace among them, are performed
    all the same.
    """
    run = arrays.run[0]
    node, process = run.node, arrays.processes[run.node]
    if process.state != NONE:
        arrays.holder_counts[process.state] -= 1
    arrays.holder_counts[state] += 1
    process.state, run.held_count = state, 0
    message, signer, skipped, recipients = NO_OBJECT, node, (NONE, NONE), NONE
    is_held = has_failed = updates_deadline = False
    for row in range(start, stop):
        code = effects[row, 0]
        first, second, third = effects[row, 1], effects[row, 2], effects[row, 3]
        if code == layout.UPDATE_DEADLINE:
            updates_deadline = True
        elif code == layout.PERFORM_CALL:
            for call_row in range(first, second):
                _perform_record(arrays, arrays.call_effects, call_row)
        elif not code & layout.WAITS_FOR_SYNC:
            if not processes.perform_write(arrays, node, code, first, second, third):
                _perform_record(arrays, effects, row)
        elif is_held or has_failed:
            for column in range(4):
                arrays.effects[run.held_count, column] = effects[row, column]
            run.held_count += is_held
        elif code == layout.SELECT_MESSAGE:
            message, signer = first, node if second == NONE else second
            skipped, recipients = (NONE, NONE), NONE
        elif code == layout.SELECT_RECIPIENTS:
            recipients = arrays.objects[first].offset
        elif code == layout.SELECT_SKIPPED:
            skipped = (second, third)
        elif code in (layout.SEND_TO, layout.SEND_RANGE):
            is_range, offset = code == layout.SEND_RANGE, arrays.objects[first].offset
            for index in range(second, third if is_range else second + 1):
                if is_range and (index - second) % _PREFETCH_COUNT == 0:
                    for later in range(index, min(index + _PREFETCH_COUNT, third)):
                        prefetch_connection(arrays, node, arrays.constants[offset + later], message)
                destination = arrays.constants[offset + index] if is_range else index
                if destination not in skipped and (
                    recipients == NONE or arrays.constants[recipients + destination]
                ):
                    connect_us = reopen_connection(arrays, node, destination)
                    charge_cpu(arrays, node, connect_us + run.send_us)
                    start_us = process.clock_us - run.send_us
                    send_copy(arrays, start_us, node, destination, message, signer)
        elif code == layout.TRACE_PROPOSAL:
            if third == node and process.proposal_key != second:
                process.proposal_key = second
                processes.add_trace_row(arrays, node, first, 0)
        elif code == layout.TRACE_VOTE:
            charge_cpu(arrays, node, second)
            processes.add_trace_row(arrays, node, first, process.clock_us * third)
        elif code == layout.TRACE_TIMEOUT:
            if process.timeout_key != second:
                process.timeout_key = second
                processes.add_trace_row(arrays, node, first, 0)
        elif process.is_disk_full and first != NO_OBJECT and code != layout.END_LOG_SYNC:
            has_failed = True
        else:
            _perform_disk_effect(arrays, code, first, second, third)
            is_sync = code in (layout.BEGIN_SYNC, layout.END_LOG_SYNC)
            is_held = is_sync and process.clock_us >= process.hold_us
    if has_failed:
        processes.stop_node(arrays, node)
        return
    if updates_deadline:
        deadline_us = NEVER
        for index in range(run.timer_count):
            deadline_us = min(deadline_us, load_register(arrays, node, arrays.columns[index].timer))
        process.deadline_us = deadline_us
    processes.arm_timer(arrays, node)


def _perform_record(arrays: Arrays, effects: IntArray, row: int) -> None:
    run = arrays.run[0]
    node, code, first, second = run.node, effects[row, 0], effects[row, 1], effects[row, 2]
    if code == layout.TRACE and first != NO_OBJECT:
        processes.add_trace_row(arrays, node, entry=first, value=second)
    elif code == layout.TRACE_TIME and first != NO_OBJECT:
        time_us = run.time_us if second == 1 else run.time_us - run.time_us % second
        processes.add_trace_row(arrays, node, entry=first, value=time_us)
    elif code == layout.WORK:
        charge_cpu(arrays, node, duration_us=first)
    elif code == layout.REPORT:
        reports.create_report(arrays, effects, row)
    elif code == layout.SAVE_COUNTERS:
        disks.log_operation(arrays, node, operation=first, kind=layout.COUNTERS_SAVED, height=0)


def _perform_disk_effect(arrays: Arrays, code: int, first: int, second: int, third: int) -> None:
    node = arrays.run[0].node
    process = arrays.processes[node]
    if code == layout.APPEND_PROPOSAL:
        disks.log_operation(arrays, node, first, layout.PROPOSAL_APPENDED, height=second)
        process.unsynced_bytes += third
    elif code == layout.WRITE_DISK:
        disks.log_operation(arrays, node, operation=first, kind=second, height=third)
    elif code in (layout.BEGIN_SYNC, layout.END_LOG_SYNC):
        if code == layout.END_LOG_SYNC:
            disks.log_operation(arrays, node, NO_OBJECT, layout.LOG_SYNCED, 0)
            processes.add_trace_row(arrays, node, entry=first, value=0)
            process.unsynced_bytes = 0
        disks.wait_for_sync(arrays, node, process.unsynced_bytes + second)
        # The signing record is apart from the data directory, so `fsync_delay_us` does not apply.
        process.clock_us += process.fsync_delay_us if code == layout.BEGIN_SYNC else 0
    elif code == layout.DEFER_CHECKPOINT:
        _defer_checkpoint(arrays, node, operation=first, size_bytes=second)
    else:
        disks.end_checkpoint(arrays, node, operation=first)


def _defer_checkpoint(arrays: Arrays, node: int, operation: int, size_bytes: int) -> None:
    process, index = arrays.processes[node], create_event(arrays, layout.CHECKPOINT_END, node)
    arrays.events[index].message, arrays.events[index].tag = operation, process.incarnation
    arrays.objects[operation].size_bytes = size_bytes
    latency_us, transfer_us = disks.draw_sync_us(arrays, node, process.unsynced_bytes + size_bytes)
    delay_us = process.fsync_delay_us + process.checkpoint_delay_us
    push_event(arrays, process.clock_us + latency_us + transfer_us + delay_us, index)
