"""The compiled loops of the key-value table. Only `gact.native.compiler` imports this module."""

import numpy as np
from numpy.typing import NDArray

from gact.arrays import ByteArray, IntArray
from gact.native.memory import (
    Int64Column,
    UInt32Column,
    copy_memory,
    get_address,
    load_word,
    prefetch_memory,
)
from gact.state import request_row
from gact.state.commands import NO_VALUE
from gact.state.kernel_support import load_uint8, load_uint16, load_uint32
from gact.state.key_row import KEY_LENGTH_BITS, KEY_RANGE, TAG, VALUE_LENGTH, VALUE_LOCATION, WIDTH

_Slots = NDArray[np.int32]

_CHUNK_BYTES = 1 << 20
_KEY_LENGTH_MASK = (1 << KEY_LENGTH_BITS) - 1
_PREFETCH_DISTANCE = 12
_MAX_PREFETCH_COMMAND_COUNT = 1 << 14  # their columns fit into the second-level cache
_MIXING_MULTIPLIER = 0x2545F4914F6CDD1D


def _mix_word(word: int, seed: int) -> int:
    word *= seed
    return (word ^ (word >> 32 & 0xFFFFFFFF)) * _MIXING_MULTIPLIER


def _compute_next_slot(slot: int, tag: int, seed: int, slot_mask: int) -> int:
    """The first slot is the tag's low bits, which keeps small integer keys in few cache lines."""
    return slot + (_mix_word(tag, seed) >> 32 | 1) & slot_mask


def _compute_tag(address: int, length: int, seed: int) -> int:
    """Return a key of at most 8 bytes itself, and a hash of a longer one."""
    tag, end = 0, address + length
    if length < 8:
        for index in range(length):
            tag = tag << 8 | load_uint8(address, index)
        return tag
    while address + 8 < end:
        tag = _mix_word(tag ^ load_word(address) ^ seed, seed)
        tag ^= tag >> 29 & 0x7FFFFFFFF
        address += 8
    return tag ^ load_word(end - 8)


def _are_equal(first_address: int, second_address: int, length: int) -> bool:
    """`length` is at least 8."""
    difference = load_word(first_address + length - 8) ^ load_word(second_address + length - 8)
    for index in range(length >> 3):
        difference |= load_word(first_address + 8 * index) ^ load_word(second_address + 8 * index)
    return difference == 0


def _prefetch_range(address: int, size_bytes: int) -> None:
    for line in range(address >> 6, (address + size_bytes + 63) >> 6):
        prefetch_memory(line << 6)


def _prefetch_commands(requests: IntArray, request_count: int) -> None:
    """A request's keys and lengths are too short for the processor to detect their streams."""
    free_count = _MAX_PREFETCH_COMMAND_COUNT
    for row in range(0, request_count * request_row.WIDTH, request_row.WIDTH):
        count = min(requests[row + request_row.COMMAND_COUNT], free_count)
        key_bytes = min(requests[row + request_row.KEY_BYTES], 8 * count)
        _prefetch_range(requests[row + request_row.KEYS], key_bytes)
        _prefetch_range(requests[row + request_row.VALUE_LENGTHS], 4 * count)
        free_count -= count


def resolve_ids(
    slots: _Slots,
    slot_mask: int,
    seed: int,
    entries: IntArray,
    stored_keys: ByteArray,
    id_count: int,
    requests: IntArray,
    request_count: int,
    ids: IntArray,
) -> int:
    """Fill `ids`, insert the keys of puts, and return the new `id_count`. See `KeyIndex`."""
    _prefetch_commands(requests, request_count)
    total_count = 0
    for request in range(request_count):
        row = request * request_row.WIDTH
        address, lengths = requests[row + request_row.KEYS], requests[row + request_row.KEY_LENGTHS]
        for index in range(requests[row + request_row.COMMAND_COUNT]):
            length = load_uint16(lengths, index)
            tag = ids[total_count] = _compute_tag(address, length, seed)
            prefetch_memory(get_address(slots) + 4 * (tag & slot_mask))
            address, total_count = address + length, total_count + 1
    for position in range(total_count):
        prefetch_memory(get_address(entries) + 8 * WIDTH * slots[ids[position] & slot_mask])
    position, stored_address = 0, get_address(stored_keys)
    for request in range(request_count):
        row = request * request_row.WIDTH
        address, lengths = requests[row + request_row.KEYS], requests[row + request_row.KEY_LENGTHS]
        value_lengths = requests[row + request_row.VALUE_LENGTHS]
        for index in range(requests[row + request_row.COMMAND_COUNT]):
            tag, length = ids[position], load_uint16(lengths, index)
            slot = tag & slot_mask
            while slots[slot]:
                entry = WIDTH * slots[slot]
                start = (entries[entry + KEY_RANGE] >> KEY_LENGTH_BITS) - length
                if (
                    entries[entry + TAG] == tag
                    and entries[entry + KEY_RANGE] & _KEY_LENGTH_MASK == length
                    and (length <= 8 or _are_equal(address, stored_address + start, length))
                ):
                    break
                slot = _compute_next_slot(slot, tag, seed, slot_mask)
            if slots[slot] == 0 and load_uint32(value_lengths, index) != NO_VALUE:
                entry = WIDTH * id_count
                start = entries[entry - WIDTH + KEY_RANGE] >> KEY_LENGTH_BITS
                copy_memory(stored_address + start, address, length)
                entries[entry + TAG] = tag
                entries[entry + KEY_RANGE] = start + length << KEY_LENGTH_BITS | length
                slots[slot] = id_count
                id_count += 1
            ids[position] = slots[slot]
            address, position = address + length, position + 1
    return id_count


def fill_slots(
    slots: _Slots, slot_mask: int, seed: int, entries: IntArray, first_id: int, id_count: int
) -> int:
    for key_id in range(first_id, id_count):
        next_tag = entries[WIDTH * min(key_id + _PREFETCH_DISTANCE, id_count - 1) + TAG]
        prefetch_memory(get_address(slots) + 4 * (next_tag & slot_mask))
        tag = entries[WIDTH * key_id + TAG]
        slot = tag & slot_mask
        while slots[slot]:
            slot = _compute_next_slot(slot, tag, seed, slot_mask)
        slots[slot] = key_id
    return 0


def _copy_value(target: int, location: int, start: int, end: int, chunks: Int64Column) -> None:
    """Copy bytes `start` to `end` of the value at `location` to the address `target`."""
    if location > 0:
        copy_memory(target, location + start, end - start)
        return
    start, end = start - location, end - location
    while start < end:
        offset = start % _CHUNK_BYTES
        size_bytes = min(end - start, _CHUNK_BYTES - offset)
        copy_memory(target, chunks[start // _CHUNK_BYTES] + offset, size_bytes)
        start += size_bytes
        target += size_bytes


def apply_commands(
    entries: IntArray,
    ids: IntArray,
    requests: IntArray,
    request_count: int,
    max_result_bytes: int,
    request_results: IntArray,
    result_lengths: NDArray[np.uint32],
    result_locations: IntArray,
) -> int:
    """Return the number of results. A put stores the address of its value in the request.

    A request's `request_results` are the counts of its gets, its results and their bytes.
    """
    position = result_count = free_bytes = 0
    for request in range(request_count):
        row = request * request_row.WIDTH
        session = row + request_row.SESSION
        if request == 0 or requests[session] != requests[session - request_row.WIDTH]:
            free_bytes = max_result_bytes
        lengths = requests[row + request_row.VALUE_LENGTHS]
        address = requests[row + request_row.VALUES]
        first_count, get_count, result_bytes = result_count, 0, 0
        for index in range(requests[row + request_row.COMMAND_COUNT]):
            entry, length = WIDTH * ids[position], load_uint32(lengths, index)
            position += 1
            if length != NO_VALUE:
                entries[entry + VALUE_LOCATION], entries[entry + VALUE_LENGTH] = address, length
                address += length
                continue
            length, get_count = entries[entry + VALUE_LENGTH], get_count + 1
            if length <= free_bytes:
                result_lengths[result_count] = length if entry else NO_VALUE
                result_locations[result_count] = entries[entry + VALUE_LOCATION]
                result_count, result_bytes = result_count + 1, result_bytes + length
            free_bytes -= length
        request_results[3 * request] = get_count
        request_results[3 * request + 1] = result_count - first_count
        request_results[3 * request + 2] = result_bytes
    return result_count


def measure_results(result_lengths: NDArray[np.uint32], count: int) -> int:
    size_bytes = 0
    for index in range(count):
        size_bytes += result_lengths[index] if result_lengths[index] != NO_VALUE else 0
    return size_bytes


def copy_results(
    chunks: Int64Column,
    result_lengths: NDArray[np.uint32],
    result_locations: IntArray,
    count: int,
    values: bytes,
) -> int:
    for index in range(count):
        location = result_locations[index]
        if location < 0 and result_lengths[index]:
            location = chunks[-location // _CHUNK_BYTES] + -location % _CHUNK_BYTES
        prefetch_memory(location)
        prefetch_memory(location + min(result_lengths[index], 64) - 1)
    target = get_address(values)
    for index in range(count):
        if result_lengths[index] != NO_VALUE:
            _copy_value(target, result_locations[index], 0, result_lengths[index], chunks)
            target += result_lengths[index]
    return 0


def export_values(
    locations: IntArray,
    lengths: UInt32Column,
    count: int,
    chunks: Int64Column,
    output: bytes,
    output_bytes: int,
    cursor: IntArray,
) -> int:
    """Append values to the new `output`, and return 1 if that is full, or else 0.

    `cursor` holds the index of the next value, an offset in that value, and one in `output`.
    """
    index, start, size_bytes = cursor[0], cursor[1], cursor[2]
    prefetched_count = index
    while index < count:
        while prefetched_count < min(index + 2 * _PREFETCH_DISTANCE, count):
            address = max(locations[prefetched_count], get_address(cursor))
            prefetch_memory(address)
            prefetch_memory(address + 63)
            prefetched_count += 1
        location, length = locations[index], load_uint32(get_address(lengths), index)
        # Unchanged neighbours are adjacent in the previous snapshot, and take one copy.
        while location <= 0 and index + 1 < count and locations[index + 1] == location - length:
            joined_length = length + load_uint32(get_address(lengths), index + 1)
            if joined_length - start > output_bytes - size_bytes:
                break
            index, length = index + 1, joined_length
        end = min(length, start + output_bytes - size_bytes)
        _copy_value(get_address(output) + size_bytes, location, start, end, chunks)
        size_bytes += end - start
        if end < length:
            start = end
            break
        index, start = index + 1, 0
    cursor[0], cursor[1], cursor[2] = index, start, size_bytes
    return int(size_bytes == output_bytes)


def relocate_values(
    entries: IntArray, is_changed: ByteArray, lengths: UInt32Column, count: int, offset: int
) -> int:
    """Give unchanged keys their offsets in a value column with `lengths`, and return its end."""
    for index in range(count):
        if not is_changed[index]:
            entries[WIDTH * index + VALUE_LOCATION] = -offset
        offset += lengths[index]
    return offset


def select_put_ids(ids: IntArray, requests: IntArray, request_count: int, output: IntArray) -> int:
    """Copy the `ids` of the puts among the commands to `output`, and return their count."""
    position = count = 0
    for row in range(0, request_count * request_row.WIDTH, request_row.WIDTH):
        for index in range(requests[row + request_row.COMMAND_COUNT]):
            output[count] = ids[position]
            count += load_uint32(requests[row + request_row.VALUE_LENGTHS], index) != NO_VALUE
            position += 1
    return count
