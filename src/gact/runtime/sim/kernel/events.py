"""The event queue: a timing wheel, ordered by time and then by insertion.

The current bucket of about a millisecond has one linked list per microsecond. Each later bucket has
one list of pages, which it shares with the buckets that are whole turns of the wheel away. Its
events have left the cache when it opens, and a page lets them load in parallel.
"""

from gact.runtime.sim.kernel.intrinsics import count_trailing_zeros, prefetch_item
from gact.runtime.sim.kernel.layout import (
    BUCKET_BITS,
    BUCKET_COUNT,
    DELIVERED,
    FREE,
    NO_OBJECT,
    NONE,
    PAGE_LINK,
    SLOT_COUNT,
    WORD_COUNT,
    Arrays,
)
from gact.runtime.sim.kernel.prefetch import prefetch_event


def create_event(arrays: Arrays, kind: int, destination: int) -> int:
    run = arrays.run[0]
    run.free_event_count -= 1
    index: int = arrays.free_events[run.free_event_count]
    event = arrays.events[index]
    event.kind, event.destination, event.message, event.next = kind, destination, NO_OBJECT, NONE
    event.stage = DELIVERED
    prefetch_item(arrays.events, arrays.free_events[max(run.free_event_count - 8, 0)])
    return index


def free_event(arrays: Arrays, index: int) -> None:
    run = arrays.run[0]
    arrays.events[index].kind, arrays.free_events[run.free_event_count] = FREE, index
    run.free_event_count += 1


def push_event(arrays: Arrays, time_us: int, index: int) -> None:
    event = arrays.events[index]
    event.time_us, event.next = time_us, NONE
    if time_us >> BUCKET_BITS > arrays.run[0].bucket:
        _append_to_bucket(arrays, time_us >> BUCKET_BITS & (BUCKET_COUNT - 1), index)
        return
    row = _occupy_slot(arrays, time_us)
    if arrays.slots[row, 0] == NONE:
        arrays.slots[row, 0] = index
    else:
        arrays.events[arrays.slots[row, 1]].next = index
    arrays.slots[row, 1] = index


def _append_to_bucket(arrays: Arrays, row: int, index: int) -> None:
    run, position = arrays.run[0], arrays.buckets[row, 1]
    if position == NONE or position & PAGE_LINK == PAGE_LINK:
        page = run.free_page
        run.free_page = arrays.pages[page + PAGE_LINK]
        if position == NONE:
            arrays.buckets[row, 0] = page
        else:
            arrays.pages[position] = page
        position = page
    arrays.pages[position], arrays.buckets[row, 1] = index, position + 1


def push_events_first(arrays: Arrays, now_us: int, first: int, last: int) -> None:
    """Put a list of events ahead of the others at the current time."""
    row = _occupy_slot(arrays, now_us)
    arrays.events[last].next = arrays.slots[row, 0]
    if arrays.slots[row, 0] == NONE:
        arrays.slots[row, 1] = last
    arrays.slots[row, 0] = first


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
    row = run.word << 5 | count_trailing_zeros(bits)
    if run.bucket << BUCKET_BITS | row >= end_us:
        return NONE
    index: int = arrays.slots[row, 0]
    run.time_us, arrays.slots[row, 0] = run.bucket << BUCKET_BITS | row, arrays.events[index].next
    run.event_us = run.time_us
    if arrays.slots[row, 0] == NONE:
        arrays.occupancy[run.word] = bits & (bits - 1)
    _prefetch_next_event(arrays)
    return index


def has_current_event(arrays: Arrays) -> bool:
    """Whether a further event has the time of the last one that was popped."""
    return bool(arrays.slots[arrays.run[0].event_us & (SLOT_COUNT - 1), 0] != NONE)


def _prefetch_next_event(arrays: Arrays) -> None:
    """Its memory then loads while the current event is handled."""
    word = arrays.run[0].word
    while word < WORD_COUNT and not arrays.occupancy[word]:
        word += 1
    arrays.run[0].word = word
    if word < WORD_COUNT:
        row = word << 5 | count_trailing_zeros(arrays.occupancy[word])
        prefetch_event(arrays, arrays.slots[row, 0])


def _occupy_slot(arrays: Arrays, time_us: int) -> int:
    run = arrays.run[0]
    run.has_failed |= time_us < run.event_us
    row: int = max(time_us - (run.bucket << BUCKET_BITS), 0)
    arrays.occupancy[row >> 5] |= 1 << (row & 31)
    run.word = min(run.word, row >> 5)
    return row


def _open_next_bucket(arrays: Arrays) -> None:
    run = arrays.run[0]
    run.bucket += 1
    row, pages = run.bucket & (BUCKET_COUNT - 1), arrays.pages
    page, end, arrays.buckets[row, 1] = arrays.buckets[row, 0], arrays.buckets[row, 1], NONE
    stop = NONE
    while stop != end:
        stop = end if page == end & ~PAGE_LINK else page + PAGE_LINK
        following = pages[page + PAGE_LINK]
        prefetch_item(pages, following)
        for position in range(page, stop):
            prefetch_item(arrays.events, pages[position])
        for position in range(page, stop):
            push_event(arrays, arrays.events[pages[position]].time_us, pages[position])
        pages[page + PAGE_LINK], run.free_page = run.free_page, page
        page = following
    _prefetch_next_event(arrays)
