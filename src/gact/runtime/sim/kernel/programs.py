"""The memo table, and the interpreter of the steps that it records.

A program is a decision tree. Its instructions compute a node's local integers, its queries select
the branch that Python took for the same answers, and each leaf has that step's state and effects.
An instruction whose result is undefined or exceeds 64 bits leaves the step to Python. A program
writes nothing before its last such instruction, but the routines that it calls do.
"""

from gact.core.local import MAX_INTEGER, MIN_INTEGER
from gact.runtime.sim.kernel import frames, layout
from gact.runtime.sim.kernel.layout import NO_OBJECT, NONE, Arrays
from gact.runtime.sim.kernel.tables import load_table

SEEN_ONCE = -2
_HAS_CALLED = layout.HAS_FAILED + 1
_MAX_PRODUCT = 2.0**63 - 2.0**13  # leaves room for the rounding error of a product of floats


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
        first, base = position + 1 + code[position, 2], run.depth * layout.VALUE_COUNT
        for index in range(first, first + code[position, 3]):
            word, value = code[index, 0], arrays.values[base + code[index, 1]]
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
        is_shared = arrays.objects[frame.state].holder_count > 1 and not frame.is_unique
    else:
        is_shared = arrays.holder_counts[frame.state] > 1
    if is_shared or position == SEEN_ONCE:
        return -layout.NEEDS_RECORDED_STEP
    arrays.memo[row, 1] = SEEN_ONCE  # recording costs more than executing, and may gain nothing
    return -layout.NEEDS_STEP


def _find_leaf(arrays: Arrays, position: int) -> int:
    """Return the position of the current frame's leaf, or the negated reason to stop."""
    run, code, values = arrays.run[0], arrays.code, arrays.values
    node, frame, base = run.node, arrays.frames[run.depth], run.depth * layout.VALUE_COUNT
    query_count = frame.query_count
    while True:
        operation, target = code[position, 0], code[position, 1]
        source, right = code[position, 2], code[position, 3]
        position += 1
        if not operation & layout.IMMEDIATE:
            right = values[base + right]
        operation &= layout.IMMEDIATE - 1
        if operation & layout.QUERY:
            left = values[base + source]
            result = layout.LESS if left < right else layout.GREATER
            if operation & (layout.EQUAL if left == right else result):
                query_count += 1
            elif target >= 0:
                position = target
            elif target == NONE and frame.is_unique and frame.state != NO_OBJECT:
                code[position - 1, 1] = SEEN_ONCE
                return -layout.NEEDS_STEP
            else:
                frame.failed_query, frame.query_count = position - 1, query_count
                return -layout.NEEDS_RECORDED_STEP
        elif operation == layout.LOAD_REGISTER:
            values[base + target] = arrays.registers[node, source]
        elif operation == layout.STORE_REGISTER:
            arrays.registers[node, target] = right
        elif operation == layout.CHECK_INDEX:
            if not 0 <= right < source:
                return -layout.NEEDS_STEP
        elif operation == layout.LOAD_TABLE:
            values[base + target] = load_table(arrays, node, source, right)
        elif operation == layout.LOOK_UP:
            values[base + target] = arrays.constants[source + right]
        elif operation == layout.LOAD_MAILBOX:
            if arrays.processes[node].has_report:
                frame.position, frame.query_count = position - 1, query_count
                return -layout.NEEDS_ADVISOR
            now_us = values[layout.NOW_VALUE]
            values[base + target] = read_mailbox(arrays, node, source, right, now_us)
        elif operation == layout.PASS_ARGUMENT:
            values[base + layout.VALUE_COUNT + layout.FIRST_VALUE + target] = right
        elif operation == layout.CALL:
            if frame.call_count == frame.logged_count:
                frame.position, frame.query_count = position - 1, query_count
                frames.push_frame(arrays, source, frame.is_unique)
                return -_HAS_CALLED
            frames.load_results(arrays, base + target)
        elif operation == layout.RETURN:
            return position - 1
        else:
            left = values[base + source]
            is_exact, values[base + target] = _compute_result(operation, left, right)
            if not is_exact:
                return -layout.NEEDS_STEP


def _compute_result(operation: int, left: int, right: int) -> tuple[bool, int]:
    """Return whether the kernel can compute what Python does, and then that result."""
    if operation == layout.ADD:
        if left <= MAX_INTEGER - max(right, 0) and left >= MIN_INTEGER - min(right, 0):
            return True, left + right
    elif operation == layout.SUBTRACT:
        return _subtract_exactly(left, right)
    elif operation == layout.SUBTRACT_FROM:
        return _subtract_exactly(right, left)
    elif operation == layout.MINIMUM:
        return True, min(left, right)
    elif operation == layout.MAXIMUM:
        return True, max(left, right)
    elif operation == layout.MULTIPLY:
        if abs(float(left) * float(right)) < _MAX_PRODUCT:
            return True, left * right
    elif operation in (layout.DIVIDE, layout.MODULO) and right != 0 and left != MIN_INTEGER:
        return True, left // right if operation == layout.DIVIDE else left % right
    return False, 0


def _subtract_exactly(left: int, right: int) -> tuple[bool, int]:
    if left <= MAX_INTEGER + min(right, 0) and left >= MIN_INTEGER + max(right, 0):
        return True, left - right
    return False, 0


def read_mailbox(arrays: Arrays, node: int, field: int, index: int, now_us: int) -> int:
    if field in (layout.HINT_OBJECT, layout.HINT_ARRIVAL):
        return int(arrays.mailboxes[node, index, int(field == layout.HINT_ARRIVAL)])
    process, count = arrays.processes[node], 0
    while count < process.hint_count and arrays.mailboxes[node, count, 1] <= now_us:
        count += 1
    if field == layout.HINT_COUNT:
        return count
    return int(process.excess_count) if count == process.hint_count else 0
