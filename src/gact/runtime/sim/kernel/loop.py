"""The event loop, and the commands that Python gives the kernel."""

from gact.advisors.calls.report_layout import REPORT_DECISION
from gact.core.environment import NEVER
from gact.runtime.sim.kernel import disks, frames, inboxes, layout, links, processes, reports
from gact.runtime.sim.kernel.effects import perform_effects
from gact.runtime.sim.kernel.events import free_event, pop_event
from gact.runtime.sim.kernel.intrinsics import prefetch_item
from gact.runtime.sim.kernel.layout import NONE, Arrays
from gact.runtime.sim.kernel.prefetch import record_register_lines
from gact.runtime.sim.kernel.programs import link_program, read_mailbox, run_frame
from gact.runtime.sim.kernel.propagation import find_spare_row
from gact.runtime.sim.kernel.resources import charge_cpu, reopen_connection

MAX_INPUT_DELAY_US = 10_000_000
"""A node that is further behind than this drops its input, as its senders' sockets time out."""

# Each command takes a time and two more arguments. Those that continue a step then run the events
# before that time, as RUN does.
(
    RUN,
    PERFORM_EFFECTS,  # state, effect count: the result of the current frame
    ADD_PROGRAM,  # first instruction: the branch that the current frame lacked
    CALL_ROUTINE,  # a `Call`, whether it is unique: the current frame calls it from Python
    LINK_PROGRAM,  # as ADD_PROGRAM, but Python still executes the frame
    SELECT_NODE,  # node, its CPU time before that: make a step of it the pending event
    CRASH_NODES,  # the count of rows that start with a node
    RESUME_NODES,
    DELIVER_HINTS,  # row count
    SEND_SUBMITS,  # their count
    READ_MAILBOX,  # the exit has the count of arrived hints instead of the input
    MARK_OBJECTS,
    CLEAR_REPORTS,  # due round, missing timeout count; the time is `timeout_expiry_us`
) = range(13)


def execute_command(arrays: Arrays, command: int, time_us: int, first: int, second: int) -> int:
    """Return why the kernel has stopped."""
    run = arrays.run[0]
    if lacks_space(arrays) or len(arrays.values) < layout.FIRST_IMMEDIATE + len(arrays.code):
        return layout.NEEDS_SPACE
    if command in (ADD_PROGRAM, LINK_PROGRAM):
        link_program(arrays, position=first)
    if command == ADD_PROGRAM:
        arrays.frames[run.depth].position = layout.AT_START
    elif command == CALL_ROUTINE:
        frames.push_frame(arrays, call=first, is_unique=second)
    if command in (RUN, PERFORM_EFFECTS, ADD_PROGRAM, CALL_ROUTINE):
        effect_count = second if command == PERFORM_EFFECTS else NONE
        return _run_events(arrays, time_us, state=first, effect_count=effect_count)
    if command == SELECT_NODE:
        run.node, run.time_us, run.sender, run.message = first, time_us, NONE, layout.NO_OBJECT
        run.event_us = time_us
        charge_cpu(arrays, node=first, duration_us=second)
        if second:  # the step's timers count from the end of that work
            process = arrays.processes[first]
            run.time_us = max(time_us, min(process.clock_us, process.hold_us - 1))
        frames.begin_step(arrays, True)
        arrays.frames[0].position = layout.IN_PYTHON
    elif command == CRASH_NODES:
        processes.crash_nodes(arrays, time_us, count=first)
    elif command == RESUME_NODES:
        processes.resume_nodes(arrays, time_us)
    elif command == DELIVER_HINTS:
        if not processes.has_mailbox_space(arrays, count=first):
            return layout.NEEDS_SPACE
        processes.deliver_hints(arrays, count=first, slot_count=second)
    elif command == SEND_SUBMITS:
        inboxes.send_submits(arrays, time_us, count=first)
    elif command == READ_MAILBOX and reports.has_report(arrays, run.node):
        return layout.NEEDS_ADVISOR
    elif command == CLEAR_REPORTS:
        run.due_round, run.missing_timeout_count, run.timeout_expiry_us = first, second, time_us
        run.cleared_count += run.report_count
        run.report_count = run.needs_advisor = 0
    elif command == MARK_OBJECTS:
        _mark_objects(arrays)
    return layout.FINISHED


def write_exit(arrays: Arrays, command: int, reason: int) -> None:
    run, values, frame = arrays.run[0], arrays.values, arrays.frames[arrays.run[0].depth]
    arrays.exit[0] = layout.HAS_FAILED if run.has_failed else reason
    arrays.exit[1], arrays.exit[2] = run.node, run.time_us
    arrays.exit[3], arrays.exit[4] = frame.input if run.depth else run.message, frame.state
    arrays.exit[5], arrays.exit[6] = values[layout.NOW_VALUE], run.sender
    arrays.exit[7], arrays.exit[8] = values[layout.DEADLINE_VALUE], values[layout.INPUT_VALUE]
    if command == READ_MAILBOX:
        now_us = values[layout.NOW_VALUE]
        arrays.exit[3] = read_mailbox(arrays, run.node, layout.HINT_COUNT, 0, now_us)
    elif reason == layout.HAS_SUBMITS:
        arrays.exit[3] = inboxes.take_submits(arrays, run.node)


def lacks_space(arrays: Arrays) -> bool:
    """No step adds more than `margin` items to any of these arrays."""
    run = arrays.run[0]
    if run.spare_arrival_row == NONE:
        run.spare_arrival_row = find_spare_row(arrays)
    is_full: bool = (
        run.spare_arrival_row == NONE
        or run.free_event_count < run.margin
        or run.free_report_count < run.margin
        or run.row_count + run.margin > len(arrays.rows)
        or run.report_count + len(arrays.pending_reports) > len(arrays.reports)
        or run.max_disk_count + run.disk_margin > arrays.disk_logs.shape[1]
        or run.arena_count + run.arena_margin > len(arrays.arena)
        or 2 * run.memo_count > len(arrays.memo)
    )
    return is_full


def _run_events(arrays: Arrays, end_us: int, state: int, effect_count: int) -> int:
    """Unless `effect_count` is NONE, the current frame has finished with these results."""
    run, effects, start = arrays.run[0], arrays.effects, 0
    while True:
        if effect_count != NONE and run.depth:
            frames.pop_frame(arrays, state, effects, start, start + effect_count)
            if arrays.frames[run.depth].position == layout.IN_PYTHON:
                return layout.HAS_RETURNED
        elif effect_count != NONE:
            perform_effects(arrays, state, effects, start, start + effect_count)
            run.is_pending = 0
            record_register_lines(arrays)
            if run.held_count:
                return layout.HAS_HELD_EFFECTS
        while not run.is_pending:
            if run.needs_advisor:
                return layout.NEEDS_ADVISOR
            if lacks_space(arrays):
                return layout.INTERRUPTED
            index = pop_event(arrays, end_us)
            if index == NONE:
                return layout.FINISHED
            if _begin_event(arrays, index):
                if run.node >= run.node_count:
                    return layout.HAS_REPLY
                frames.begin_step(arrays, False)
                reports.send_early_reports(arrays, run.node)
                if run.message == layout.NO_OBJECT:
                    arrays.frames[0].position = layout.IN_PYTHON
                    return layout.HAS_SUBMITS
        position = run_frame(arrays)
        if position == -layout.NEEDS_ADVISOR:
            return layout.NEEDS_ADVISOR
        if position < 0:
            arrays.frames[run.depth].position = layout.IN_PYTHON
            if run.depth:
                is_recorded = position == -layout.NEEDS_RECORDED_STEP
                return layout.NEEDS_RECORDED_CALL if is_recorded else layout.NEEDS_CALL
            return -position
        effects, start = arrays.code, position + 1
        state, effect_count = effects[position, 1], effects[position, 2]


def _begin_event(arrays: Arrays, index: int) -> bool:
    """Copy the event to `run`, and return whether its destination handles it now."""
    run, event = arrays.run[0], arrays.events[index]
    node, kind, time_us = event.destination, event.kind, run.time_us
    is_input = kind == layout.MESSAGE
    has_links = is_input and event.stage != layout.DELIVERED
    if has_links and not links.forward_message(arrays, index, time_us):
        return False
    if kind == layout.REPORT_ARRIVAL:
        reports.receive_report(arrays, node, event.tag)
        free_event(arrays, index)
        return False
    process = arrays.processes[node]
    run.node, run.sender, run.signer, run.message = node, event.sender, event.signer, event.message
    is_handled = False
    if is_input:
        if node >= run.node_count:
            is_handled = True
        elif process.state != NONE and process.clock_us - time_us <= MAX_INPUT_DELAY_US:
            cost_us = arrays.objects[event.message].cost_us + reopen_connection(
                arrays, node, event.sender
            )
            row = node * arrays.disk_logs.shape[1] + process.disk_count
            prefetch_item(arrays.disk_logs, 3 * row + 9)
            previous_us, process.clock_us = process.clock_us, max(time_us, process.clock_us)
            if process.clock_us < process.hold_us:
                charge_cpu(arrays, node, cost_us)
            if process.clock_us >= process.hold_us:
                process.clock_us = previous_us
                processes.hold_input(arrays, index)
                return False
            if event.sender >= run.node_count:
                inboxes.add_submit(arrays, index)
                processes.arm_timer(arrays, node)
                return False
            run.time_us, is_handled = process.clock_us, True
    elif kind == layout.TIMER and time_us == process.timer_us:
        process.timer_us, process.later_timer_us = process.later_timer_us, NEVER
        run.time_us, run.sender, run.message = (
            max(time_us, process.clock_us),
            NONE,
            layout.TIMER_OBJECT,
        )
        if process.state != NONE and run.time_us < process.hold_us:
            deadline_us = processes.get_virtual_deadline_us(arrays, node)
            is_handled = min(deadline_us, process.inbox_due_us) <= run.time_us
            if is_handled and process.inbox_first != NONE:  # the timer follows this step
                process.clock_us, run.message = run.time_us, layout.NO_OBJECT
            elif is_handled:
                process.clock_us = run.time_us + 1  # time advances even if the deadline does not
            else:
                processes.arm_timer(arrays, node)
    elif kind == layout.BULK_END:
        links.finish_bulk_copies(arrays, node, time_us)
    elif kind == layout.CHECKPOINT_END and event.tag == process.incarnation:
        if process.is_disk_full:
            processes.stop_node(arrays, node)
        else:
            disks.end_checkpoint(arrays, node, event.message)
            if run.host_count:
                disks.reserve_transfer(arrays, node, arrays.objects[event.message].size_bytes)
    free_event(arrays, index)
    return is_handled


def _mark_objects(arrays: Arrays) -> None:
    """Mark each object that the arrays refer to, apart from the programs and the trace rows."""
    run, objects = arrays.run[0], arrays.objects
    for index in range(len(arrays.events)):
        if arrays.events[index].kind != layout.FREE:
            objects[arrays.events[index].message].is_marked = 1
    for row in range(run.report_count):
        objects[arrays.reports[row, REPORT_DECISION]].is_marked = 1
    for node in range(run.node_count):
        for row in range(arrays.processes[node].hint_count):
            objects[arrays.mailboxes[node, row, 0]].is_marked = 1
        for row in range(arrays.processes[node].disk_count):
            objects[arrays.disk_logs[node, row, 0]].is_marked = 1
    for column in range(len(arrays.columns)):
        for node in range(run.node_count if arrays.columns[column].holds_state else 0):
            objects[arrays.registers[node, column]].is_marked = 1
        for node in range(run.node_count if arrays.columns[column].holds_messages else 0):
            offset = arrays.registers[node, column]
            summary = offset and arrays.arena[offset - 1]
            if summary != NONE:
                objects[summary].is_marked = 1
            else:
                for index in range(offset, offset + arrays.columns[column].table_size):
                    objects[arrays.arena[index] >> layout.ADDRESS_BITS].is_marked = 1
