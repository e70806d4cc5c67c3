"""The memo table, and the interpreter of the steps that it records.

A program is a decision tree. Its instructions compute a node's local integers, its queries select
the branch that Python took for the same answers, and each leaf has that step's state and effects.
An instruction whose result is undefined or exceeds 64 bits leaves the step to Python. A program
writes nothing before its last such instruction.
"""

from gact.core.local import MAX_INTEGER, MIN_INTEGER
from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.layout import NONE, Arrays

SEEN_ONCE = -2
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


def look_up_step(arrays: Arrays) -> tuple[int, int, int]:
    """Return FINISHED with the pending event's next state and effect count, or what it needs."""
    run = arrays.run[0]
    if run.is_unique or not run.memoize:
        return layout.NEEDS_STEP, 0, 0
    state = arrays.processes[run.node].state
    row = find_memo_row(arrays, state, run.message)
    position = arrays.memo[row, 1]
    if position == NONE and arrays.holder_counts[state] == 1:
        arrays.memo[row, 1] = SEEN_ONCE  # recording costs more than executing, and may gain nothing
        return layout.NEEDS_STEP, 0, 0
    run.failed_query, run.query_count = NONE, 0
    position = -layout.NEEDS_RECORDED_STEP if position < 0 else _find_leaf(arrays, position)
    if position < 0:
        return -position, 0, 0
    code, effect_count = arrays.code, arrays.code[position, 2]
    for index in range(effect_count):
        for column in range(4):
            arrays.effects[index, column] = code[position + 1 + index, column]
    first = position + 1 + effect_count
    for index in range(first, first + code[position, 3]):
        arrays.effects[code[index, 0] >> 2, code[index, 0] & 3] = arrays.values[code[index, 1]]
    return layout.FINISHED, code[position, 1], effect_count


def _find_leaf(arrays: Arrays, position: int) -> int:
    """Return the position of the pending event's leaf, or the negated reason to stop."""
    run, code, values = arrays.run[0], arrays.code, arrays.values
    node, query_count = run.node, 0
    while True:
        operation, target = code[position, 0], code[position, 1]
        source, right = code[position, 2], code[position, 3]
        position += 1
        if not operation & layout.IMMEDIATE:
            right = values[right]
        operation &= layout.IMMEDIATE - 1
        if operation & layout.QUERY:
            left = values[source]
            result = layout.LESS if left < right else layout.GREATER
            if operation & (layout.EQUAL if left == right else result):
                query_count += 1
            elif target == NONE:
                run.failed_query, run.query_count = position - 1, query_count
                return -layout.NEEDS_RECORDED_STEP
            else:
                position = target
        elif operation == layout.LOAD_REGISTER:
            values[target] = arrays.registers[node, source]
        elif operation == layout.STORE_REGISTER:
            arrays.registers[node, target] = right
        elif operation == layout.CHECK_INDEX:
            if not 0 <= right < source:
                return -layout.NEEDS_STEP
        elif operation == layout.LOAD_TABLE:
            offset = arrays.registers[node, source]
            values[target] = arrays.arena[offset + right] if offset else 0
        elif operation == layout.LOOK_UP:
            values[target] = arrays.constants[source + right]
        elif operation == layout.LOAD_MAILBOX:
            if arrays.processes[node].has_report:
                return -layout.NEEDS_ADVISOR
            values[target] = read_mailbox(arrays, node, source, right, values[layout.NOW_VALUE])
        elif operation == layout.RETURN:
            return position - 1
        else:
            is_exact, values[target] = _compute_result(operation, values[source], right)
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
    while count < process["hint_count"] and arrays.mailboxes[node, count, 1] <= now_us:
        count += 1
    if field == layout.HINT_COUNT:
        return count
    return int(process["excess_count"]) if count == process["hint_count"] else 0
