"""Converts a recorded branch, in place, to the form that `programs` executes.

Each operand becomes an index in `values`, with its frame's offset. An immediate one is stored
there too, at an index that follows from the instruction's position. A code also gets the number
of queries on the path before it, which tells Python where a new branch starts.
"""

from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.intrinsics import count_trailing_zeros
from gact.runtime.sim.kernel.layout import Arrays

QUERY_COUNT_SHIFT = 8
OPERATION_MASK = (1 << QUERY_COUNT_SHIFT) - 1
_ARITHMETIC = (
    layout.ADD,
    layout.SUBTRACT,
    layout.SUBTRACT_FROM,
    layout.MULTIPLY,
    layout.DIVIDE,
    layout.MODULO,
    layout.MINIMUM,
    layout.MAXIMUM,
    layout.AND,
    layout.SHIFT_LEFT,
    layout.BIT_LENGTH,
    *range(layout.COMPARE, layout.QUERY),
)
_ARITHMETIC_MASK = sum(1 << code for code in _ARITHMETIC)
_LOADS = (layout.LOAD_REGISTER, layout.LOAD_TABLE, layout.LOOK_UP, layout.LOAD_MAILBOX, layout.CALL)
_LOAD_MASK = sum(1 << code for code in _LOADS)


def resolve_operands(arrays: Arrays, position: int) -> None:
    """Convert the current frame's new branch, which starts at `position`."""
    code, base = arrays.code, arrays.run[0].depth * layout.VALUE_COUNT
    query_count = arrays.frames[arrays.run[0].depth].query_count
    while True:
        operation, right = code[position, 0] & ~layout.IMMEDIATE, code[position, 3]
        if operation == layout.RETURN:
            first = position + 1 + code[position, 2]
            for row in range(first, first + right):
                code[row, 1] += base
        if operation in (layout.RETURN, layout.SPECIFIC):
            code[position, 0] = operation
            return
        if operation & layout.QUERY or _ARITHMETIC_MASK >> operation & 1:
            code[position, 2] += base
        if (_ARITHMETIC_MASK | _LOAD_MASK) >> operation & 1:
            code[position, 1] += base
        elif operation == layout.PASS_ARGUMENT:
            code[position, 1] += base + layout.VALUE_COUNT + layout.FIRST_VALUE
        if code[position, 0] & layout.IMMEDIATE:
            if operation == layout.DIVIDE and right > 0 and not right & (right - 1):
                operation, right = layout.SHIFT_RIGHT, count_trailing_zeros(right)
            code[position, 3] = layout.FIRST_IMMEDIATE + position
            arrays.values[layout.FIRST_IMMEDIATE + position] = right
        else:
            code[position, 3] += base
        code[position, 0] = query_count << QUERY_COUNT_SHIFT | operation
        query_count += operation & layout.QUERY != 0
        position += 1
