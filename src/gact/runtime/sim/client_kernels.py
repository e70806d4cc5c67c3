"""The compiled passes of `ClientDriver`. Only `gact.native.compiler` imports this module."""

import numpy as np

from gact.arrays import IntArray
from gact.replication.mempool import submit_row
from gact.state import request_row
from gact.state.kernel_support import copy_words


def store_submits(
    submits: IntArray,
    requests: IntArray,
    object_ids: IntArray,
    count: int,
    stored_submits: IntArray,
    stored_requests: IntArray,
    start: int,
    capacity: int,
    sources: IntArray,
) -> int:
    """Copy each submit to the row of its id, and its requests to the rows from `start`.

    Return the end of those rows, which are only written below `capacity`. `sources` are their
    indexes in `requests`.
    """
    end, width = start, request_row.WIDTH
    for index in range(count):
        submit, stored = index * submit_row.WIDTH, object_ids[index] * submit_row.WIDTH
        copy_words(stored_submits, stored, submits, submit, submit_row.WIDTH)
        stored_submits[stored + submit_row.FIRST_REQUEST] = end
        first = submits[submit + submit_row.FIRST_REQUEST]
        for source in range(first, first + submits[submit + submit_row.REQUEST_COUNT]):
            if end < capacity:
                copy_words(stored_requests, end * width, requests, source * width, width)
                sources[end] = source
            end += 1
    return end


def describe_messages(
    submits: IntArray,
    object_ids: IntArray,
    count: int,
    node_count: int,
    frame_bytes: int,
    receive_us: float,
    bytes_per_us: float,
    verify_us: float,
    min_wait_us: int,
    max_waits_us: IntArray,
    rows: IntArray,
) -> int:
    """Write the `rows` that `inboxes.send_submits` takes."""
    for index in range(count):
        submit, row = index * submit_row.WIDTH, 8 * index
        size_bytes = frame_bytes + submits[submit + submit_row.SIZE_BYTES]
        request_count = submits[submit + submit_row.REQUEST_COUNT]
        is_continuation = submits[submit + submit_row.IS_CONTINUATION]
        cost_us = receive_us + size_bytes / bytes_per_us + request_count * verify_us
        rows[row] = node_count + submits[submit + submit_row.SESSION]
        rows[row + 1], rows[row + 2] = submits[submit + submit_row.NODE], object_ids[index]
        rows[row + 4], rows[row + 5] = size_bytes, int(np.rint(cost_us))
        max_wait_us = max_waits_us[rows[row + 1]]
        rows[row + 6] = max_wait_us if is_continuation else min(min_wait_us, max_wait_us)
    return 0
