"""Applies `tcp_model` to the connections between addresses.

`connections` has a column per node. Its rows are each address's connections to the nodes, and then
the nodes' connections to each session. Between two nodes it is the data connection: the messages
of the control connection fit into TCP's initial window.
"""

from gact.core import tcp_model
from gact.runtime.sim.kernel.layout import LINK_FAULT_STREAM, NONE, Arrays
from gact.runtime.sim.kernel.propagation import get_link_fault, get_round_trip_us
from gact.runtime.sim.kernel.randomness import draw_fraction


def pass_window(
    arrays: Arrays,
    source: int,
    destination: int,
    size_bytes: int,
    send_us: int,
    link_us: int,
    departure_us: int,
) -> int:
    """Return when the message leaves, or NONE. See `tcp_model.send_message`."""
    run = arrays.run[0]
    if size_bytes <= tcp_model.SEGMENT_BYTES or not run.congestion_control or source == destination:
        return departure_us
    row, column = source, destination
    if destination >= run.node_count:
        row, column = len(arrays.processes) + destination - run.node_count, source
    round_trip_us = get_round_trip_us(arrays, source, destination)
    _, delay_us, _, loss_fraction, end_us = get_link_fault(arrays, source, destination)
    _, return_delay_us, _, _, return_end_us = get_link_fault(arrays, destination, source)
    loss_fraction, seed = 1 - (1 - loss_fraction) * (1 - run.loss_fraction), 1
    if loss_fraction:
        seed += int(tcp_model.MAX_SEED * draw_fraction(arrays, LINK_FAULT_STREAM))
    path = (
        round_trip_us,
        run.loss_fraction,
        round_trip_us + delay_us + return_delay_us,
        loss_fraction,
        max(end_us, return_end_us),
        run.retransmit_us,
        run.max_queue_us,
    )
    connection = arrays.connections[row, column]
    departure_us = tcp_model.send_message(
        connection, run.congestion_control, path, size_bytes, send_us, link_us, departure_us, seed
    )
    return NONE if departure_us == tcp_model.DROPPED else departure_us


def close_connections(arrays: Arrays, node: int) -> None:
    connections = arrays.connections
    for row in range(len(connections)):
        connections[row, node].window_bytes = connections[row, node].flight_us = 0
    for column in range(connections.shape[1]):
        connections[node, column].window_bytes = connections[node, column].flight_us = 0
        connections[node, column].last_arrival_us = 0
