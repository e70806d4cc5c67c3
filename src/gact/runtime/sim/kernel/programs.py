"""The memo table, and the interpreter of the steps that it records.

A program is a decision tree. Its instructions compute a node's local integers, its queries select
the branch that Python took for the same answers, and each leaf has that step's state and effects.
An instruction whose result is undefined or exceeds 64 bits leaves the step to Python. A program
writes nothing before its last such instruction, but the routines that it calls do.
"""

from gact.core.local import MIN_INTEGER
from gact.runtime.sim.kernel import frames, layout, reports
from gact.runtime.sim.kernel.instructions import (
    OPERATION_MASK,
    QUERY_COUNT_SHIFT,
    resolve_operands,
)
from gact.runtime.sim.kernel.intrinsics import (
    add_checked,
    count_leading_zeros,
    multiply_checked,
    subtract_checked,
)
from gact.runtime.sim.kernel.layout import NO_OBJECT, NONE, Arrays
from gact.runtime.sim.kernel.prefetch import load_register
from gact.runtime.sim.kernel.tables import load_table

SEEN_ONCE = -2
_HAS_CALLED = layout.REASON_COUNT
_IS_LESS, _IS_GREATER = layout.QUERY | layout.LESS, layout.QUERY | layout.GREATER
_IS_EQUAL, _IS_DIFFERENT = layout.QUERY | layout.EQUAL, _IS_LESS | _IS_GREATER
_IS_AT_MOST, _IS_AT_LEAST = _IS_LESS | _IS_EQUAL, _IS_GREATER | _IS_EQUAL


def find_memo_row(arrays: Arrays, state: int, message: int) -> int:
    """Return the row of the pair, which is added with the program NONE if it is absent."""
    key, mask = state << 32 | message, len(arrays.memo) - 1
    row: int = (state * 0x9E3779B1 + message * 0x85EBCA6B) >> 7 & mask
    while arrays.memo[row, 0] != key:
        if arrays.memo[row, 0] == 0:
            arrays.memo[row, 0], arrays.memo[row, 1] = key, NONE
            arrays.run[0].memo_count += 1
            break
        row = (row + 1) & mask
    return row


def link_program(arrays: Arrays, position: int) -> None:
    """Add the branch that the current frame lacked."""
    resolve_operands(arrays, position)
    frame = arrays.frames[arrays.run[0].depth]
    if frame.failed_query != NONE:
        arrays.code[frame.failed_query, 1] = position
    elif arrays.run[0].depth and frame.state == NO_OBJECT:
        arrays.objects[frame.input].program = position
    else:
        arrays.memo[_find_frame_row(arrays), 1] = position


def _find_frame_row(arrays: Arrays) -> int:
    depth = arrays.run[0].depth
    frame = arrays.frames[depth]
    return find_memo_row(arrays, frame.state | min(depth, 1) << 30, frame.input)


def run_frame(arrays: Arrays) -> int:
    """Return the position of the current frame's leaf, or the negated reason to stop.

    The leaf's effects then have the node's values. The frame may be that of a routine which was
    called meanwhile.
    """
    run, code, position = arrays.run[0], arrays.code, -_HAS_CALLED
    while position == -_HAS_CALLED:
        position = arrays.frames[run.depth].position
        if position == layout.AT_START:
            position = _find_program(arrays)
        if position >= 0:
            position = _find_leaf(arrays, position)
    if position >= 0:
        first = position + 1 + code[position, 2]
        for index in range(first, first + code[position, 3]):
            word, value = code[index, 0], arrays.values[code[index, 1]]
            code[position + 1 + (word >> 2), word & 3] = value
    return position


def _find_program(arrays: Arrays) -> int:
    """Return the position of the current frame's program, or the negated reason to stop."""
    run = arrays.run[0]
    frame = arrays.frames[run.depth]
    frame.failed_query, frame.query_count, frame.call_count = NONE, 0, 0
    if not run.memoize or (frame.is_unique and not run.depth):
        return -layout.NEEDS_STEP
    if run.depth and frame.state == NO_OBJECT:
        return int(arrays.objects[frame.input].program) or -layout.NEEDS_RECORDED_STEP
    row = _find_frame_row(arrays)
    position: int = arrays.memo[row, 1]
    if position >= 0:
        return position
    if run.depth:
        is_shared = arrays.objects[frame.state].holder_count > 1
    else:
        item = arrays.objects[frame.input]
        has_copies = item.copy_count > 1 or frame.input == layout.TIMER_OBJECT
        is_shared = item.holder_count > 0 or (has_copies and arrays.holder_counts[frame.state] > 1)
    if is_shared or position == SEEN_ONCE:
        return -layout.NEEDS_RECORDED_STEP
    arrays.memo[row, 1] = SEEN_ONCE  # recording costs more than executing, and may gain nothing
    return -layout.NEEDS_STEP


def _find_leaf(arrays: Arrays, position: int) -> int:
    """Return the position of the current frame's leaf, or the negated reason to stop."""
    run, code, values = arrays.run[0], arrays.code, arrays.values
    node, frame = run.node, arrays.frames[run.depth]
    position -= 1
    while True:
        position += 1
        operation, target = code[position, 0] & OPERATION_MASK, code[position, 1]
        source, right = code[position, 2], values[code[position, 3]]
        is_inexact, is_expected = False, True
        if operation == layout.LOAD_REGISTER:
            values[target] = load_register(arrays, node, source)
        elif operation == layout.STORE_REGISTER:
            arrays.registers[node, target] = right
        elif operation == layout.ADD:
            values[target], is_inexact = add_checked(values[source], right)
        elif operation == layout.SUBTRACT:
            values[target], is_inexact = subtract_checked(values[source], right)
        elif operation == layout.SUBTRACT_FROM:
            values[target], is_inexact = subtract_checked(right, values[source])
        elif operation == layout.MULTIPLY:
            values[target], is_inexact = multiply_checked(values[source], right)
        elif operation == layout.MINIMUM:
            values[target] = min(values[source], right)
        elif operation == layout.MAXIMUM:
            values[target] = max(values[source], right)
        elif operation == layout.AND:
            values[target] = values[source] & right
        elif operation == layout.BIT_LENGTH:
            values[target] = 64 - count_leading_zeros(abs(values[source]))
        elif operation == layout.SHIFT_LEFT:
            values[target], is_inexact = multiply_checked(values[source], 1 << (right & 63))
            is_inexact = is_inexact or not 0 <= right < 63
        elif operation == layout.SHIFT_RIGHT:
            values[target] = values[source] >> right
        elif operation == layout.PASS_ARGUMENT:
            values[target] = right
        elif operation == _IS_LESS:
            is_expected = values[source] < right
        elif operation == _IS_AT_MOST:
            is_expected = values[source] <= right
        elif operation == _IS_EQUAL:
            is_expected = values[source] == right
        elif operation == _IS_DIFFERENT:
            is_expected = values[source] != right
        elif operation == _IS_AT_LEAST:
            is_expected = values[source] >= right
        elif operation == _IS_GREATER:
            is_expected = values[source] > right
        elif operation == layout.DIVIDE:
            is_inexact = right == 0 or values[source] == MIN_INTEGER
            values[target] = 0 if is_inexact else values[source] // right
        elif operation == layout.MODULO:
            is_inexact = right == 0 or values[source] == MIN_INTEGER
            values[target] = 0 if is_inexact else values[source] % right
        elif operation == layout.CHECK_INDEX:
            is_inexact = not 0 <= right < source
        elif operation == layout.LOAD_TABLE:
            is_inexact = not 0 <= right < arrays.columns[source].table_size
            values[target] = 0 if is_inexact else load_table(arrays, node, source, right)
        elif operation == layout.LOOK_UP:
            is_inexact = not 0 <= right < arrays.constants[source - 1]
            values[target] = 0 if is_inexact else arrays.constants[source + right]
        elif operation == layout.LOAD_MAILBOX:
            if reports.has_report(arrays, node):
                frame.position = position
                return -layout.NEEDS_ADVISOR
            values[target] = read_mailbox(arrays, node, source, right, values[layout.NOW_VALUE])
        elif operation == layout.CALL:
            if frame.call_count == frame.logged_count:
                frame.position = position
                frames.push_frame(arrays, source, frame.is_unique)
                return -_HAS_CALLED
            frames.load_results(arrays, target)
        elif operation == layout.RETURN:
            return position
        elif operation == layout.SPECIFIC:
            return -layout.NEEDS_STEP
        else:  # a COMPARE
            result = layout.LESS if values[source] < right else layout.GREATER
            values[target] = min(
                operation & (layout.EQUAL if values[source] == right else result), 1
            )
        if is_inexact:
            return -layout.NEEDS_STEP
        if not is_expected:
            if target < 0:
                return _request_branch(arrays, position)
            position = target - 1


def _request_branch(arrays: Arrays, position: int) -> int:
    """The query at `position` has a new result. Return the negated reason to stop."""
    frame = arrays.frames[arrays.run[0].depth]
    if arrays.code[position, 1] == NONE and frame.is_unique and frame.state != NO_OBJECT:
        arrays.code[position, 1] = SEEN_ONCE
        return -layout.NEEDS_STEP
    frame.failed_query, frame.query_count = position, arrays.code[position, 0] >> QUERY_COUNT_SHIFT
    return -layout.NEEDS_RECORDED_STEP


def read_mailbox(arrays: Arrays, node: int, field: int, index: int, now_us: int) -> int:
    if field != layout.HINT_COUNT:
        return int(arrays.mailboxes[node, index, field - layout.HINT_OBJECT])
    process, count = arrays.processes[node], 0
    while count < process.hint_count and arrays.mailboxes[node, count, 1] <= now_us:
        count += 1
    return count
