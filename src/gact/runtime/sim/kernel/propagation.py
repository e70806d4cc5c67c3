"""The delay between two addresses, and the order of the messages on each of their connections.

A message never arrives before its predecessor. A data connection has the last arrival time in its
record. The others need it only until it has passed: a node keeps its latest pair in its record, and
borrows a row of `last_arrivals_us` while messages to other destinations are in flight. Each session
owns a row.
"""

from gact.faults.links import combine_link_faults
from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.layout import NONE, Arrays
from gact.runtime.sim.kernel.randomness import draw_fraction
from gact.transport.link_time import MAX_CONTROL_BYTES


def get_link_fault(
    arrays: Arrays, source: int, destination: int
) -> tuple[bool, int, int, float, int]:
    """Return the fields of a `LinkFault`."""
    return combine_link_faults(
        arrays.link_faults[source],
        arrays.processes[source].link_fault_count,
        arrays.link_faults[destination],
        arrays.processes[destination].link_fault_count,
    )


def get_round_trip_us(arrays: Arrays, source: int, destination: int) -> int:
    first, second = arrays.processes[source].region, arrays.processes[destination].region
    delays_us = arrays.region_delays_us
    return int(max(delays_us[first, second] + delays_us[second, first], 1))


def draw_delay_us(arrays: Arrays, source: int, destination: int) -> int:
    """Return one message's delay without the network's jitter, or NONE if it is dropped."""
    if source == destination:
        return 0
    run, sender, receiver = arrays.run[0], arrays.processes[source], arrays.processes[destination]
    is_blocked, extra_delay_us, jitter_us, loss_fraction, _ = get_link_fault(
        arrays, source, destination
    )
    if is_blocked:
        return NONE
    delay_us: int = arrays.region_delays_us[sender.region, receiver.region] + extra_delay_us
    if jitter_us:
        delay_us += int(jitter_us * draw_fraction(arrays, layout.LINK_FAULT_STREAM))
    loss_fraction = 1 - (1 - loss_fraction) * (1 - run.loss_fraction)
    while loss_fraction and draw_fraction(arrays, layout.LINK_FAULT_STREAM) < loss_fraction:
        delay_us += run.retransmit_us
        if run.congestion_control:
            delay_us += get_round_trip_us(arrays, source, destination)
        if delay_us > extra_delay_us + run.max_queue_us:
            return NONE  # TCP gives up
    return delay_us


def draw_arrival_us(
    arrays: Arrays, source: int, destination: int, size_bytes: int, time_us: int
) -> int:
    run, process = arrays.run[0], arrays.processes[source]
    jitter_us = arrays.region_jitters_us[process.region, arrays.processes[destination].region]
    arrival_us = time_us + int(jitter_us * draw_fraction(arrays, layout.JITTER_STREAM))
    if size_bytes > MAX_CONTROL_BYTES and max(source, destination) < run.node_count:
        connection = arrays.connections[source, destination]
        connection.last_arrival_us = arrival_us = max(arrival_us, connection.last_arrival_us)
        return arrival_us
    if process.last_arrival_us <= run.event_us and source < run.node_count:
        process.arrival_row, process.last_destination = NONE, destination
    elif process.arrival_row == NONE and destination != process.last_destination:
        process.arrival_row, run.spare_arrival_row = run.spare_arrival_row, NONE
        arrays.arrival_owners[process.arrival_row] = source
        arrays.last_arrivals_us[process.arrival_row, process.last_destination] = (
            process.last_arrival_us
        )
    if process.arrival_row == NONE:
        arrival_us = max(arrival_us, process.last_arrival_us)
    else:
        arrival_us = max(arrival_us, arrays.last_arrivals_us[process.arrival_row, destination])
        arrays.last_arrivals_us[process.arrival_row, destination] = arrival_us
    process.last_arrival_us = max(arrival_us, process.last_arrival_us)
    return arrival_us


def find_spare_row(arrays: Arrays) -> int:
    """Return a row whose times have all passed, or NONE. An event needs at most one."""
    run = arrays.run[0]
    for row in range(len(arrays.processes) - run.node_count, len(arrays.last_arrivals_us)):
        owner = arrays.processes[arrays.arrival_owners[row]]
        if owner.arrival_row != row or owner.last_arrival_us <= run.event_us:
            return row
    return NONE


def forget_arrivals(arrays: Arrays, node: int) -> None:
    process = arrays.processes[node]
    if process.arrival_row != NONE and process.last_arrival_us > arrays.run[0].event_us:
        for address in range(len(arrays.processes)):
            arrays.last_arrivals_us[process.arrival_row, address] = 0
    process.last_arrival_us = 0
