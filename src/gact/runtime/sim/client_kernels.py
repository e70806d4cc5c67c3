"""The compiled passes of `ClientDriver`. Only `gact.native.compiler` imports this module.

A transmission is a row of the simulation kernel's `effects`: source, destination, bytes, arrival.
"""

import numpy as np

from gact.arrays import IntArray
from gact.replication.mempool import submit_row
from gact.runtime.sim.kernel.layout import NONE
from gact.state.kernel_support import copy_words


def list_transmissions(
    submits: IntArray, count: int, node_count: int, frame_bytes: int, transmissions: IntArray
) -> int:
    for index in range(count):
        submit = index * submit_row.WIDTH
        transmissions[4 * index] = node_count + submits[submit + submit_row.SESSION]
        transmissions[4 * index + 1] = submits[submit + submit_row.NODE]
        transmissions[4 * index + 2] = frame_bytes + submits[submit + submit_row.SIZE_BYTES]
    return 0


def _precedes(transmissions: IntArray, first: int, second: int) -> bool:
    """The order is by destination, then by arrival, then by index."""
    first_key = transmissions[4 * first + 1], transmissions[4 * first + 3], first
    return first_key < (transmissions[4 * second + 1], transmissions[4 * second + 3], second)


def _sort_transmissions(transmissions: IntArray, count: int, order: IntArray) -> None:
    """A kernel cannot call a library's sort, which allocates. This is Shellsort."""
    gap = count
    for index in range(count):
        order[index] = index
    while gap > 1:
        gap = max(gap * 5 // 11, 1)
        for index in range(gap, count):
            item, position = order[index], index
            while position >= gap and _precedes(transmissions, item, order[position - gap]):
                order[position], position = order[position - gap], position - gap
            order[position] = item


def group_arrivals(
    submits: IntArray,
    transmissions: IntArray,
    count: int,
    window_us: int,
    receive_us: float,
    bytes_per_us: float,
    verify_us: float,
    last_arrivals_us: IntArray,
    address_count: int,
    order: IntArray,
    batch_indexes: IntArray,
    batches: IntArray,
    batched: IntArray,
) -> int:
    """Return the number of `batches`: a node, an arrival, a size, a cost and an end in `batched`.

    A message arrives with the last of its batch, and no later one of its session overtakes it.
    """
    _sort_transmissions(transmissions, count, order)
    batch, end_us = -1, 0
    for position in range(count):
        index = order[position]
        node, size_bytes = transmissions[4 * index + 1], transmissions[4 * index + 2]
        arrival_us, batch_indexes[index] = transmissions[4 * index + 3], NONE
        if arrival_us == NONE:
            continue
        if batch < 0 or node != batches[5 * batch] or arrival_us > end_us:
            batch, end_us = batch + 1, arrival_us + window_us
            batches[5 * batch + 2] = batches[5 * batch + 3] = batches[5 * batch + 4] = 0
        request_count = submits[index * submit_row.WIDTH + submit_row.REQUEST_COUNT]
        cost_us = receive_us + size_bytes / bytes_per_us + request_count * verify_us
        batches[5 * batch], batches[5 * batch + 1], batch_indexes[index] = node, arrival_us, batch
        batches[5 * batch + 2] += size_bytes
        batches[5 * batch + 3] += int(np.rint(cost_us))
        batches[5 * batch + 4] += 1
    end = 0
    for row in range(0, 5 * batch + 5, 5):
        batches[row + 4], end = end, end + batches[row + 4]
    for index in range(count):
        if batch_indexes[index] != NONE:
            row, submit = 5 * batch_indexes[index], index * submit_row.WIDTH
            copy_words(
                batched, batches[row + 4] * submit_row.WIDTH, submits, submit, submit_row.WIDTH
            )
            batches[row + 4] += 1
            pair = submits[submit + submit_row.SESSION] * address_count + batches[row]
            last_arrivals_us[pair] = max(last_arrivals_us[pair], batches[row + 1])
    return batch + 1
