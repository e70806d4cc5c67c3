"""The event queue: a timing wheel, ordered by time and then by insertion.

The current bucket of about a millisecond has one list per microsecond. Each later bucket has one
list, which it shares with the buckets that are whole turns of the wheel away.
"""

from gact.runtime.sim.kernel.layout import (
    BUCKET_BITS,
    BUCKET_COUNT,
    DELIVERED,
    FREE,
    NO_OBJECT,
    NONE,
    SLOT_COUNT,
    WORD_COUNT,
    Arrays,
)
from gact.runtime.sim.kernel.prefetch import prefetch_bytes, prefetch_event


def create_event(arrays: Arrays, kind: int, destination: int) -> int:
    run = arrays.run[0]
    index: int = run.free_event
    event = arrays.events[index]
    run.free_event = event.next
    run.free_event_count -= 1
    event.kind, event.destination, event.message, event.next = kind, destination, NO_OBJECT, NONE
    event.stage = DELIVERED
    prefetch_bytes(arrays.events, run.free_event, 48)
    return index


def free_event(arrays: Arrays, index: int) -> None:
    run, event = arrays.run[0], arrays.events[index]
    event.kind, event.next = FREE, run.free_event
    run.free_event = index
    run.free_event_count += 1


def push_event(arrays: Arrays, time_us: int, index: int) -> None:
    event = arrays.events[index]
    event.time_us, event.next = time_us, NONE
    row = _select_list(arrays, time_us)
    if arrays.wheel[row, 0] == NONE:
        arrays.wheel[row, 0] = index
    else:
        arrays.events[arrays.wheel[row, 1]].next = index
    arrays.wheel[row, 1] = index


def push_events_first(arrays: Arrays, now_us: int, first: int, last: int) -> None:
    """Put a list of events ahead of the others at the current time."""
    row = _select_list(arrays, now_us)
    arrays.events[last].next = arrays.wheel[row, 0]
    if arrays.wheel[row, 0] == NONE:
        arrays.wheel[row, 1] = last
    arrays.wheel[row, 0] = first


def pop_event(arrays: Arrays, end_us: int) -> int:
    """Return the first event before `end_us` and set `run.time_us`, or return NONE."""
    run = arrays.run[0]
    while run.word == WORD_COUNT or not arrays.occupancy[run.word]:
        if run.word < WORD_COUNT:
            run.word += 1
        elif (run.bucket + 1) << BUCKET_BITS > end_us:
            return NONE
        else:
            _open_next_bucket(arrays)
    bits = arrays.occupancy[run.word]
    row = run.word << 5 | _count_trailing_zeros(bits)
    if run.bucket << BUCKET_BITS | row >= end_us:
        return NONE
    index: int = arrays.wheel[row, 0]
    run.time_us, arrays.wheel[row, 0] = run.bucket << BUCKET_BITS | row, arrays.events[index].next
    run.event_us = run.time_us
    if arrays.wheel[row, 0] == NONE:
        arrays.occupancy[run.word] = bits & (bits - 1)
    _prefetch_next_event(arrays)
    return index


def _prefetch_next_event(arrays: Arrays) -> None:
    """Its memory then loads while the current event is handled."""
    word = arrays.run[0].word
    while word < WORD_COUNT and not arrays.occupancy[word]:
        word += 1
    arrays.run[0].word = word
    if word < WORD_COUNT:
        row = word << 5 | _count_trailing_zeros(arrays.occupancy[word])
        prefetch_event(arrays, arrays.wheel[row, 0])


def _select_list(arrays: Arrays, time_us: int) -> int:
    run = arrays.run[0]
    if time_us >> BUCKET_BITS > run.bucket:
        return SLOT_COUNT + (time_us >> BUCKET_BITS & (BUCKET_COUNT - 1))
    run.has_failed |= time_us < run.event_us
    row: int = max(time_us - (run.bucket << BUCKET_BITS), 0)
    arrays.occupancy[row >> 5] |= 1 << (row & 31)
    run.word = min(run.word, row >> 5)
    return row


def _open_next_bucket(arrays: Arrays) -> None:
    run = arrays.run[0]
    run.bucket += 1
    row = SLOT_COUNT + (run.bucket & (BUCKET_COUNT - 1))
    index, arrays.wheel[row, 0] = arrays.wheel[row, 0], NONE
    while index != NONE:
        following = arrays.events[index].next
        push_event(arrays, arrays.events[index].time_us, index)
        index = following
    _prefetch_next_event(arrays)


def _count_trailing_zeros(word: int) -> int:
    """Count the bits below the lowest set one of a 32-bit word."""
    bits = (word & -word) - 1
    bits -= bits >> 1 & 0x55555555
    bits = (bits & 0x33333333) + (bits >> 2 & 0x33333333)
    return ((bits + (bits >> 4)) & 0x0F0F0F0F) * 0x01010101 >> 24 & 31
