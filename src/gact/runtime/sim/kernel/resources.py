"""The cores and the disk that a host's nodes share, as pools of first-come, first-served servers.

A node runs ahead of the event queue. Its work is booked at the time of the event that causes it,
so that bookings are in time order, and a server is never idle while work waits.
"""

from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.layout import Arrays


def reserve_server(arrays: Arrays, node: int, resource: int, duration_us: int) -> int:
    """Return when the server starts this work."""
    pool, now_us = (
        arrays.processes[node].host_index * layout.RESOURCE_COUNT + resource,
        arrays.run[0].event_us,
    )
    selected = arrays.pool_bounds[pool]
    for index in range(selected, arrays.pool_bounds[pool + 1]):
        server = arrays.servers[index]
        if server.node == node and server.free_us > now_us:
            selected = index  # one thread occupies one server
            break
        if server.free_us < arrays.servers[selected].free_us:
            selected = index
    server = arrays.servers[selected]
    start_us: int = max(now_us, server.free_us)
    server.node, server.free_us = node, start_us + duration_us
    return start_us


def charge_cpu(arrays: Arrays, node: int, duration_us: int) -> None:
    process = arrays.processes[node]
    duration_us = int(duration_us * process.cpu_time_factor)
    if arrays.run[0].host_count and duration_us:
        process.clock_us = max(
            process.clock_us, reserve_server(arrays, node, layout.CORES, duration_us)
        )
    process.clock_us += duration_us


def reopen_connection(arrays: Arrays, node: int, peer: int) -> int:
    """Return the CPU time that the node needs to replace a connection that a crash has closed."""
    run = arrays.run[0]
    if not (
        run.host_count and 0 <= peer < run.node_count and arrays.closed_connections[node, peer]
    ):
        return 0
    arrays.closed_connections[node, peer] = 0
    return int(run.connect_us)
