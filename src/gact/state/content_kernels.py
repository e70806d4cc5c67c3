"""The compiled loops of `ModelledContent`. Only `gact.native.compiler` imports this module.

Stored results depend on these digests. The arithmetic is unsigned, as only that may overflow.
"""

import numpy as np

from gact.arrays import IntArray
from gact.native.memory import Int64Column, get_address, prefetch_memory
from gact.state import head_row, request_row, result_row
from gact.state.kernel_support import are_equal_digests, copy_words, load_int64, load_uint8

_REQUEST, _PAYLOAD, _HEAD, _NODE, _ENTRY, _CHAIN, _READS = range(1, 8)  # the domains
_STEP = np.uint64(0x9E3779B97F4A7C15)
_FIRST_MULTIPLIER, _SECOND_MULTIPLIER = np.uint64(0xBF58476D1CE4E5B9), np.uint64(0x94D049BB133111EB)
_SHIFT = np.uint64(32)
_PREFETCH_BYTES = 2048


def _mix_word(word: np.uint64) -> np.uint64:
    """A bijection in which each bit of the result depends on all bits of `word`."""
    word = (word ^ word >> _SHIFT) * _FIRST_MULTIPLIER
    word = (word ^ word >> _SHIFT) * _SECOND_MULTIPLIER
    return word ^ word >> _SHIFT


def _add_word(state: int, word: int) -> int:
    return int(np.int64(_mix_word(_mix_word(np.uint64(state) + _STEP) ^ np.uint64(word))))


def _add_memory(state: int, address: int, size_bytes: int) -> int:
    """Each word is mixed with its position by itself, so the loop is vectorized."""
    seed, total, tail = np.uint64(_add_word(state, size_bytes)), np.uint64(0), 0
    for index in range(size_bytes >> 3):
        seed += _STEP
        total += _mix_word(np.uint64(load_int64(address, index)) ^ seed)
    for index in range(size_bytes & -8, size_bytes):
        tail = tail << 8 | load_uint8(address, index)
    return _add_word(int(np.int64(total + seed)), tail)


def _add_words(state: int, address: int, index: int, count: int) -> int:
    return _add_memory(state, address + 8 * index, 8 * count)


def _store_digest(words: IntArray, index: int, digest: int) -> None:
    words[index] = digest
    words[index + 1] = words[index + 2] = words[index + 3] = 0


def _hash_request(rows: IntArray, row: int) -> None:
    count = rows[row + request_row.COMMAND_COUNT]
    state = _add_words(_REQUEST, get_address(rows), row, request_row.OWNER_NONCE + 1)
    state = _add_words(state, get_address(rows), row + request_row.PREVIOUS_DIGEST, 4)
    state = _add_memory(state, rows[row + request_row.KEY_LENGTHS], 2 * count)
    state = _add_memory(state, rows[row + request_row.VALUE_LENGTHS], 4 * count)
    state = _add_memory(state, rows[row + request_row.KEYS], rows[row + request_row.KEY_BYTES])
    state = _add_memory(state, rows[row + request_row.VALUES], rows[row + request_row.VALUE_BYTES])
    _store_digest(rows, row + request_row.DIGEST, state)


def _compute_token(rows: IntArray, row: int, key: int) -> int:
    session_key = _add_word(key, rows[row + request_row.SESSION])
    return _add_word(session_key, rows[row + request_row.DIGEST])


def hash_requests(rows: IntArray, count: int) -> int:
    for index in range(count):
        _hash_request(rows, index * request_row.WIDTH)
    return 0


def _prefetch_commands(rows: IntArray, row: int) -> None:
    """A generated request's columns are too short for the processor to detect their streams."""
    for offset in range(0, min(rows[row + request_row.KEY_BYTES], _PREFETCH_BYTES), 64):
        prefetch_memory(rows[row + request_row.KEYS] + offset)
        prefetch_memory(rows[row + request_row.VALUE_LENGTHS] + (offset >> 1))
        prefetch_memory(rows[row + request_row.VALUES] + offset)


def sign_requests(rows: IntArray, count: int, tails: IntArray, key: int) -> int:
    for index in range(count):
        row = index * request_row.WIDTH
        if index + 1 < count:
            _prefetch_commands(rows, row + request_row.WIDTH)
        tail = rows[row + request_row.SESSION] * head_row.WIDTH
        tails[tail + head_row.SEQUENCE] += 1
        rows[row + request_row.SEQUENCE] = tails[tail + head_row.SEQUENCE]
        copy_words(rows, row + request_row.PREVIOUS_DIGEST, tails, tail + head_row.DIGEST, 4)
        _hash_request(rows, row)
        rows[row + request_row.TOKEN] = _compute_token(rows, row, key)
        copy_words(tails, tail + head_row.DIGEST, rows, row + request_row.DIGEST, 4)
    return 0


def find_forged_request(rows: IntArray, indexes: IntArray, count: int, key: int) -> int:
    for position in range(count):
        row = indexes[position] * request_row.WIDTH
        if rows[row + request_row.TOKEN] != _compute_token(rows, row, key):
            return int(indexes[position])
    return -1


def hash_payload(rows: IntArray, count: int) -> int:
    state = _add_word(_PAYLOAD, count)
    for index in range(count):
        row = index * request_row.WIDTH
        state = _add_word(state, rows[row + request_row.DIGEST])
        state = _add_word(state, rows[row + request_row.TOKEN])
    return state


def hash_heads(heads: Int64Column, count: int, leaves: IntArray) -> int:
    for index in range(count):
        row = index * head_row.WIDTH
        leaves[4 * index] = _add_words(_HEAD, get_address(heads), row, head_row.WIDTH)
    return 0


def _hash_children(left_address: int, right_address: int) -> int:
    return _add_memory(_add_memory(_NODE, left_address, 32), right_address, 32)


def build_tree(leaves: Int64Column, count: int, nodes: IntArray) -> int:
    """Fill the zeroed `nodes`, and return their count."""
    copy_words(nodes, 0, leaves, 0, 4 * count)
    level = 0
    while count > 1:
        count += count & 1
        for parent in range(count >> 1):
            address = get_address(nodes) + 32 * (level + 2 * parent)
            nodes[4 * (level + count + parent)] = _hash_children(address, address + 32)
        level, count = level + count, count >> 1
    return level + 1


def verify_paths(
    indexes: IntArray,
    count: int,
    nodes: IntArray,
    siblings: Int64Column,
    sibling_count: int,
    depth: int,
    root: Int64Column,
) -> int:
    """`nodes` are the leaves at `indexes`. It overwrites both with each higher level."""
    position = 0
    for _ in range(depth):
        parent_count = item = 0
        while item < count:
            index, left = indexes[item], get_address(nodes) + 32 * item
            if item + 1 < count and indexes[item + 1] == index ^ 1:
                right, item = left + 32, item + 1
            elif position < sibling_count:
                right, position = get_address(siblings) + 32 * position, position + 1
            else:
                return 0
            if index & 1:
                left, right = right, left
            _store_digest(nodes, 4 * parent_count, _hash_children(left, right))
            indexes[parent_count], parent_count, item = index >> 1, parent_count + 1, item + 1
        count = parent_count
    is_root = count == 1 and indexes[0] == 0 and position == sibling_count
    return is_root and are_equal_digests(nodes, 0, root, 0)


def hash_results(
    rows: IntArray, count: int, read_counts: bytes, value_lengths: bytes, values: bytes
) -> int:
    address, width = get_address(rows), result_row.WIDTH
    counts = get_address(read_counts)
    lengths = get_address(value_lengths)
    data = get_address(values)
    for index in range(count):
        row = index * width
        count_bytes = 4 * rows[row + result_row.REQUEST_COUNT]
        length_bytes = 4 * rows[row + result_row.RESULT_COUNT]
        value_bytes = rows[row + result_row.VALUE_BYTES]
        if count_bytes:
            state = _add_words(_ENTRY, address, row + result_row.FIRST_SEQUENCE, 2)
            state = _add_words(state, address, row + result_row.REQUEST_DIGEST, 4)
            state = _add_memory(_add_memory(state, counts, count_bytes), lengths, length_bytes)
            _store_digest(rows, row + result_row.DIGEST, _add_memory(state, data, value_bytes))
        counts, lengths, data = counts + count_bytes, lengths + length_bytes, data + value_bytes
        if index and rows[row - width + result_row.SESSION] == rows[row + result_row.SESSION]:
            copy_words(
                rows, row + result_row.PREVIOUS_CHAIN, rows, row - width + result_row.CHAIN, 4
            )
        state = _add_words(_CHAIN, address, row + result_row.DIGEST, 8)  # with PREVIOUS_CHAIN
        _store_digest(rows, row + result_row.CHAIN, state)
    return 0


def hash_reads(
    sizes: IntArray, count: int, value_lengths: bytes, values: bytes, digests: IntArray
) -> int:
    lengths, data = get_address(value_lengths), get_address(values)
    for index in range(count):
        length_bytes, value_bytes = 4 * sizes[2 * index], sizes[2 * index + 1]
        state = _add_memory(_add_memory(_READS, lengths, length_bytes), data, value_bytes)
        digests[index] = state & (1 << 48) - 1
        lengths, data = lengths + length_bytes, data + value_bytes
    return 0
