"""The compiled pass of `insert_windows`. Only `gact.native.compiler` imports this module."""

from gact.arrays import IntArray

_NODE_MASK = 0xFFFFFFFF


def merge_rows(
    rows: IntArray,
    row_count: int,
    window_id: int,
    first_index: int,
    slots: IntArray,
    slot_mask: int,
    pairs: IntArray,
) -> int:
    """Remove the rows of `window_id` in place, and return the count of the others.

    The row after a removed one gets the entry `first_index` plus an index in `pairs`. That has rows
    of (template, window), and its first row has their count. `slots` is a zeroed cache of those
    indexes, so a pair may occur twice.
    """
    count = pair_count = 0
    for row in range(row_count):
        word, value = rows[2 * row], rows[2 * row + 1]
        if word >> 32 != window_id:
            rows[2 * count], rows[2 * count + 1] = word, value
            count += 1
            continue
        word = rows[2 * row + 2]
        template = word >> 32
        slot = (template * 0x9E3779B1 + value * 0x85EBCA6B) >> 20 & slot_mask
        index = slots[slot]
        if not index or pairs[2 * index] != template or pairs[2 * index + 1] != value:
            index = slots[slot] = pair_count = pair_count + 1
            pairs[2 * index], pairs[2 * index + 1] = template, value
        rows[2 * row + 2] = first_index + index - 1 << 32 | word & _NODE_MASK
    pairs[0] = pair_count
    return count
