"""The compiled loops over a quorum's signers. Only `gact.native.compiler` imports this module.

They run once per round, when a call of NumPy takes 20 µs. See journal/round-budget.md.
"""

from gact.arrays import ByteArray, IntArray
from gact.native.memory import Int64Column


def list_distinct(values: IntArray, count: int, distinct: IntArray) -> int:
    """Write the distinct values by their first occurrence, and return their count."""
    distinct_count = 0
    for value_index in range(count):
        index, distinct[distinct_count] = 0, values[value_index]
        while distinct[index] != values[value_index]:
            index += 1
        distinct_count += index == distinct_count
    return distinct_count


def mark_equal(values: IntArray, count: int, value: int, bitmap: ByteArray, nodes: IntArray) -> int:
    """Set the bit of each index that has `value`. Also write those indexes; return their count."""
    node_count = 0
    for node in range(count):
        if values[node] == value:
            bitmap[node >> 3] |= 1 << (node & 7)
            nodes[node_count] = node
            node_count += 1
    return node_count


def sum_marked(words: Int64Column, count: int, bitmap: bytes) -> int:
    """Return the sum modulo 2**64 of those of the first `count` words whose bit is set."""
    total = 0
    for node in range(count):
        total += words[node] * (bitmap[node >> 3] >> (node & 7) & 1)
    return total


def sum_indexed(words: Int64Column, word_count: int, indexes: IntArray, count: int) -> int:
    """Return the sum modulo 2**64 of the words at `indexes`. Any other index adds nothing."""
    total = 0
    for position in range(count):
        if 0 <= indexes[position] < word_count:
            total += words[indexes[position]]
    return total
