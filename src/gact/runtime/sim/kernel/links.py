"""The network: in-order connections between addresses, over up to four links.

They are the sender's, the sender's host's, the receiver's host's and the receiver's. `link_time`
has the classes of messages, and which of them wait for which.
"""

from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.events import create_event, free_event, has_current_event, push_event
from gact.runtime.sim.kernel.layout import NONE, Arrays
from gact.runtime.sim.kernel.propagation import draw_arrival_us, draw_delay_us
from gact.runtime.sim.kernel.windows import pass_window
from gact.transport import link_time
from gact.transport.link_time import DROPPED, compute_link_us, is_control_message, pass_link


def _compute_egress_us(arrays: Arrays, source: int, start_us: int, size_bytes: int) -> int:
    run, bytes_per_us = arrays.run[0], arrays.link_bytes_per_us[source]
    link_us = size_bytes / bytes_per_us
    if arrays.processes[source].is_throttled:
        link_us = compute_link_us(arrays.throttles[source], bytes_per_us, start_us, size_bytes)
    egress_us: int = max(int(link_us), run.send_us)
    return egress_us


def send_copy(
    arrays: Arrays, time_us: int, source: int, destination: int, message: int, signer: int
) -> None:
    run, process, costs = arrays.run[0], arrays.processes[source], arrays.objects[message]
    costs.copy_count += 1
    is_control = is_control_message(source, destination, run.node_count, costs.size_bytes)
    start_us = link_time.get_start_us(process, time_us, is_control)
    delay_us = draw_delay_us(arrays, source, destination)
    is_bulk = not is_control and link_time.is_bulk_message(
        costs.is_bulk, costs.size_bytes, process.bulk_first != NONE
    )
    is_full = link_time.is_egress_full(process, start_us - time_us, is_bulk, run.max_queue_us)
    if delay_us == NONE or is_full:
        return
    duration_us = _compute_egress_us(arrays, source, start_us, costs.size_bytes)
    index = create_event(arrays, layout.MESSAGE, destination)
    event = arrays.events[index]
    event.sender, event.signer, event.message = source, signer, message
    event.delay_us, event.duration_us = delay_us, duration_us
    if is_bulk:
        event.departure_us, event.time_us = start_us, time_us
        _queue_bulk_copy(arrays, source, index)
    else:
        if is_control:
            link_time.send_control_message(process, start_us, duration_us)
        else:
            link_time.send_priority_message(process, start_us, duration_us)
        event.departure_us = start_us + duration_us
        _schedule_departure(arrays, index, time_us)


def _schedule_departure(arrays: Arrays, index: int, send_us: int) -> None:
    """The event has the time at which its sender's link alone would let it leave."""
    event = arrays.events[index]
    source, destination = event.sender, event.destination
    size_bytes = arrays.objects[event.message].size_bytes
    if not is_control_message(source, destination, arrays.run[0].node_count, size_bytes):
        event.departure_us = pass_window(
            arrays, source, destination, size_bytes, send_us, event.duration_us, event.departure_us
        )
    if event.departure_us == NONE:
        free_event(arrays, index)
        return
    event.stage, time_us = arrays.run[0].first_stage, event.departure_us
    if event.stage != layout.LEAVING:
        time_us += event.delay_us
        time_us = draw_arrival_us(arrays, source, destination, size_bytes, time_us)
    push_event(arrays, time_us, index)


def _queue_bulk_copy(arrays: Arrays, source: int, index: int) -> None:
    """While it waits, the event's `time_us` is when it was sent."""
    process, event = arrays.processes[source], arrays.events[index]
    event.kind = layout.LISTED
    is_first = process.bulk_first == NONE
    link_time.queue_bulk_message(process, event.departure_us, event.duration_us, is_first)
    if is_first:
        process.bulk_first = index
        push_event(arrays, process.bulk_end_us, create_event(arrays, layout.BULK_END, source))
    else:
        arrays.events[process.bulk_last].next = index
    process.bulk_last = index


def finish_bulk_copies(arrays: Arrays, source: int, now_us: int) -> None:
    process = arrays.processes[source]
    while process.bulk_first != NONE and process.bulk_end_us <= now_us:
        index = process.bulk_first
        event = arrays.events[index]
        event.kind, event.departure_us = layout.MESSAGE, process.bulk_end_us
        process.bulk_queued_us -= event.duration_us
        process.bulk_first = event.next
        if event.next != NONE:
            following = arrays.events[event.next]
            link_time.start_next_bulk_message(
                process, following.departure_us, following.duration_us
            )
        _schedule_departure(arrays, index, event.time_us)
    if process.bulk_first != NONE:
        push_event(arrays, process.bulk_end_us, create_event(arrays, layout.BULK_END, source))


def forward_message(arrays: Arrays, index: int, now_us: int) -> bool:
    """Pass the links of the event's stage. Several senders share them, so this is in time order.

    Return True if the message is the next event and is delivered now. It is then not queued again.
    """
    run, event, address_count = arrays.run[0], arrays.events[index], len(arrays.processes)
    costs, is_leaving = arrays.objects[event.message], event.stage == layout.LEAVING
    source_host = arrays.processes[event.sender].host_index
    destination_host = arrays.processes[event.destination].host_index
    host_index, host_link = source_host if is_leaving else destination_host, NONE
    if host_index != NONE and source_host != destination_host:
        host_link = 2 * (address_count + host_index) + is_leaving
    own_link = NONE if is_leaving else address_count + event.destination
    first_byte_us, end_us = now_us - event.duration_us, now_us
    for link in (host_link, own_link):
        if link == NONE:
            continue
        passed_us = pass_link(
            arrays.link_cursors[link],
            arrays.throttles[link],
            arrays.link_bytes_per_us[link],
            first_byte_us,
            now_us,
            costs.size_bytes,
            is_control_message(event.sender, event.destination, run.node_count, costs.size_bytes),
            costs.is_bulk != 0,
            run.max_queue_us,
        )
        if passed_us == DROPPED:
            free_event(arrays, index)
            return False
        end_us = max(end_us, passed_us)
    if is_leaving:
        if host_link != NONE:
            link_us = int(costs.size_bytes / arrays.link_bytes_per_us[host_link])
            event.duration_us = max(event.duration_us, link_us)
        end_us += event.delay_us
        end_us = draw_arrival_us(arrays, event.sender, event.destination, costs.size_bytes, end_us)
    event.stage = layout.ARRIVING if is_leaving else layout.DELIVERED
    if not is_leaving and end_us == now_us and not has_current_event(arrays):
        return True
    push_event(arrays, end_us, index)
    return False
