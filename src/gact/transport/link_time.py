"""The link model. Live shaping calls these functions; the simulator compiles them.

So they use only numbers, indexing and attributes, and this module imports nothing of the package.
Each runtime keeps its own messages, timers and random numbers.

A link has three classes of messages. *Control* messages wait only for each other. *Bulk* messages
use only the idle time. The rest, such as proposals and clients' requests, are *priority* messages.

`egress` is the state of a sender's own link: `control_end_us` ends the last control message,
`busy_until_us` the last one that is not bulk, and `bulk_end_us` the first queued bulk message.
`bulk_queued_us` is the link time of all queued ones.
"""

from typing import Any

MAX_CONTROL_BYTES = 4 << 10
MIN_BULK_BYTES = 8 << 10
DROPPED = -1
CURSOR_COUNT = 4
_CONTROL_END, _PRIORITY_END, _BULK_END, _TOTAL_END = range(CURSOR_COUNT)


def compute_link_us(throttles: Any, bytes_per_us: float, start_us: float, size_bytes: int) -> float:
    """`throttles` has rows of (bytes per µs, end time), slowest first: see `list_throttles`."""
    remaining_bytes, duration_us = float(size_bytes), 0.0
    for index in range(len(throttles)):
        rate, limited_us = throttles[index][0], throttles[index][1] - start_us - duration_us
        if rate < bytes_per_us and limited_us > 0:
            sent_bytes = min(remaining_bytes, limited_us * rate)
            duration_us += sent_bytes / rate
            remaining_bytes -= sent_bytes
    return duration_us + remaining_bytes / bytes_per_us


def is_control_message(sender: int, receiver: int, node_count: int, size_bytes: int) -> bool:
    """Two nodes have one connection for these messages, and a *data* connection for the rest."""
    return size_bytes <= MAX_CONTROL_BYTES and 0 <= sender < node_count and receiver < node_count


def is_bulk_message(is_bulk_type: bool, size_bytes: int, is_bulk_queued: bool) -> bool:
    """A small message of a bulk type waits only to keep its order among the others."""
    return is_bulk_type and (size_bytes >= MIN_BULK_BYTES or is_bulk_queued)


def is_egress_full(egress: Any, wait_us: int, is_bulk: bool, max_queue_us: int) -> bool:
    """`wait_us` is the time until `get_start_us`."""
    return bool(max(wait_us, egress.bulk_queued_us if is_bulk else 0) > max_queue_us)


def get_start_us(egress: Any, now_us: int, is_control: bool) -> int:
    """Return when the link has sent the messages that a new one waits for, apart from bulk ones."""
    start_us: int = max(now_us, egress.control_end_us if is_control else egress.busy_until_us)
    return start_us


def send_control_message(egress: Any, start_us: float, duration_us: float) -> None:
    """It leaves at the new `control_end_us`. Priority messages that follow make up its time."""
    egress.control_end_us = start_us + duration_us
    send_priority_message(egress, max(start_us, egress.busy_until_us), duration_us)


def send_priority_message(egress: Any, start_us: float, duration_us: float) -> None:
    """It leaves at the new `busy_until_us`, and interrupts the first bulk message."""
    egress.busy_until_us = start_us + duration_us
    egress.bulk_end_us += duration_us


def queue_bulk_message(egress: Any, start_us: float, duration_us: float, is_first: bool) -> None:
    egress.bulk_queued_us += duration_us
    if is_first:
        egress.bulk_end_us = start_us + duration_us


def start_next_bulk_message(egress: Any, start_us: float, duration_us: float) -> None:
    """The arguments are those with which it was queued."""
    egress.bulk_end_us = max(egress.bulk_end_us, start_us) + duration_us


def pass_link(
    cursors: Any,
    throttles: Any,
    bytes_per_us: float,
    first_byte_us: int,
    last_byte_us: int,
    size_bytes: int,
    is_control: bool,
    is_bulk_type: bool,
    max_queue_us: int,
) -> int:
    """Queue a message at a link after its sender's own. Return when it has passed, or DROPPED.

    `cursors` is the link's state: CURSOR_COUNT integers, initially 0. The message reaches the link
    between `first_byte_us` and `last_byte_us`. A bulk message delays only other bulk messages.
    """
    is_bulk = is_bulk_message(is_bulk_type, size_bytes, cursors[_BULK_END] > last_byte_us)
    cursor = _CONTROL_END if is_control else _TOTAL_END if is_bulk else _PRIORITY_END
    start_us = max(first_byte_us, cursors[cursor])
    if start_us - last_byte_us > max_queue_us:
        return DROPPED
    duration_us = int(compute_link_us(throttles, bytes_per_us, start_us, size_bytes) + 0.5)
    end_us: int = start_us + duration_us
    cursors[_BULK_END if cursor == _TOTAL_END else cursor] = end_us
    if is_control:
        cursors[_PRIORITY_END] = max(start_us, cursors[_PRIORITY_END]) + duration_us
    cursors[_TOTAL_END] = max(start_us, cursors[_TOTAL_END]) + duration_us
    return max(end_us, last_byte_us)
