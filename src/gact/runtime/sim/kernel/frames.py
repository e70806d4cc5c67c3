"""The stack of routines that the pending event's step has called.

A routine's writes take effect when it returns, but its caller may yet lack a branch and start again
in Python. So each frame logs the results of its calls, and no call is executed twice.
"""

from gact.arrays import IntArray
from gact.runtime.sim.kernel import layout, processes
from gact.runtime.sim.kernel.layout import NO_OBJECT, Arrays
from gact.runtime.sim.kernel.prefetch import load_register


def begin_step(arrays: Arrays, is_unique: bool) -> None:
    """Make the step of the event in `run` the only frame."""
    run, values, frame = arrays.run[0], arrays.values, arrays.frames[0]
    process = arrays.processes[run.node]
    run.is_pending, run.depth, run.call_effect_count = 1, 0, 0
    frame.state, frame.input, frame.is_unique = process.state, run.message, is_unique
    frame.position, frame.logged_count = layout.AT_START, 0
    values[layout.NODE_VALUE], values[layout.SENDER_VALUE] = run.node, run.sender
    values[layout.NOW_VALUE] = processes.convert_to_local_us(arrays, run.node, run.time_us)
    values[layout.DEADLINE_VALUE] = process.deadline_us
    values[layout.INPUT_VALUE] = run.message << layout.ADDRESS_BITS | max(run.signer, 0)


def push_frame(arrays: Arrays, call: int, is_unique: int) -> None:
    """The arguments are already among the next frame's values."""
    run = arrays.run[0]
    run.depth += 1
    frame = arrays.frames[run.depth]
    frame.state = load_register(arrays, run.node, arrays.objects[call].offset)
    frame.input, frame.is_unique = call, is_unique
    frame.position, frame.logged_count = layout.AT_START, 0
    for index in range(layout.FIRST_VALUE):
        arrays.values[run.depth * layout.VALUE_COUNT + index] = arrays.values[index]


def pop_frame(arrays: Arrays, state: int, effects: IntArray, start: int, stop: int) -> None:
    """Apply a routine's writes, log its results, and keep its other effects for the caller."""
    run, log = arrays.run[0], arrays.call_log
    node, frame = run.node, arrays.frames[run.depth]
    if state != frame.state:
        arrays.objects[state].holder_count += 1
        arrays.objects[frame.state].holder_count -= frame.state != NO_OBJECT
        arrays.registers[node, arrays.objects[frame.input].offset] = state
    depth = run.depth = run.depth - 1
    index, column = arrays.frames[depth].logged_count, layout.CALL_OUTCOME
    arrays.frames[depth].logged_count = index + 1
    log[depth, index, layout.CALL_START] = count = run.call_effect_count
    for row in range(start, stop):
        code = effects[row, 0]
        first, second, third = effects[row, 1], effects[row, 2], effects[row, 3]
        if code == layout.RETURN_VALUES:
            log[depth, index, column], log[depth, index, column + 1] = first, second
            log[depth, index, column + 2] = third
            column += 3
        elif not processes.perform_write(arrays, node, code, first, second, third):
            arrays.call_effects[count, 0], arrays.call_effects[count, 1] = code, first
            arrays.call_effects[count, 2], arrays.call_effects[count, 3] = second, third
            count += 1
    log[depth, index, layout.CALL_STOP] = run.call_effect_count = count


def load_results(arrays: Arrays, start: int) -> None:
    """Copy the log row of the current frame's next call to `values`."""
    depth, log = arrays.run[0].depth, arrays.call_log
    index = arrays.frames[depth].call_count
    arrays.frames[depth].call_count = index + 1
    for column in range(arrays.objects[log[depth, index, layout.CALL_OUTCOME]].offset):
        arrays.values[start + column] = log[depth, index, column]
