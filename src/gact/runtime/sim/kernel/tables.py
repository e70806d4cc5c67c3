"""The nodes' tables. A value is at `offset + index * stride` in the arena.

A table with one value per node gets its offset at its first write, and has a stride of 1. The
other tables of integers are interleaved, because all nodes use about the same index at a time and
then share cache lines.

A summary at the index -1 is 0 while the table is empty; then its only message's id, or else NONE.
"""

from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.layout import NONE, Arrays
from gact.runtime.sim.kernel.prefetch import load_register


def load_table(arrays: Arrays, node: int, column: int, index: int) -> int:
    offset = load_register(arrays, node, column)
    return int(arrays.arena[offset + index * arrays.columns[column].stride]) if offset else 0


def store_table(arrays: Arrays, node: int, column: int, index: int, value: int) -> None:
    run, arena, stride = arrays.run[0], arrays.arena, arrays.columns[column].stride
    offset = load_register(arrays, node, column)
    if not offset:
        if not value:
            return
        offset = arrays.registers[node, column] = run.arena_count + 1
        run.arena_count = offset + arrays.columns[column].table_size
    message, summary = value >> layout.ADDRESS_BITS, arena[offset - stride]
    is_uniform = message != 0 and summary in (0, message)
    arena[offset - stride], arena[offset + index * stride] = message if is_uniform else NONE, value


def clear_table(arrays: Arrays, node: int, column: int) -> None:
    offset, stride = arrays.registers[node, column], arrays.columns[column].stride
    if offset and arrays.arena[offset - stride]:
        for index in range(-1, arrays.columns[column].table_size):
            arrays.arena[offset + index * stride] = 0
