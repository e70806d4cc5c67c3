"""The congestion window of one direction of a Linux TCP connection, a flight at a time.

A *flight* is what the sender transmits within one round trip. Live shaping calls these functions,
and the simulator compiles them. So they use only numbers, indexing and attributes, and this module
imports nothing of the package. journal/tcp-model.md compares the model with real connections.
"""

from typing import Any, Final

NO_CONGESTION_CONTROL, CUBIC, BBR = range(3)
ALGORITHMS = {"none": NO_CONGESTION_CONTROL, "cubic": CUBIC, "bbr": BBR}

SEGMENT_BYTES = 1448
"""A message of one segment neither waits for the window nor changes it."""

INITIAL_WINDOW_BYTES = 10 * SEGMENT_BYTES
MAX_WINDOW_BYTES = 3 << 20  # what the default send buffer of 4 MiB keeps in flight
IDLE_TIMEOUT_US = 35_000_000  # the transport then closes the connection
DROPPED = -1
MAX_SEED = 2**31 - 2

# The items of a `path` tuple. The faulty values replace the others until FAULT_END_US.
ROUND_TRIP_US: Final = 0
LOSS_FRACTION: Final = 1
FAULTY_ROUND_TRIP_US: Final = 2
FAULTY_LOSS_FRACTION: Final = 3
FAULT_END_US: Final = 4
RETRANSMIT_TIMEOUT_US: Final = 5
MAX_WAIT_US: Final = 6
Path = tuple[int, float, int, float, int, int, int]

_MIN_WINDOW_BYTES = 2 * SEGMENT_BYTES
_CUBIC_BETA, _CUBIC_BYTES_PER_S3 = 0.7, 0.4 * SEGMENT_BYTES  # RFC 9438
_RENO_GROWTH_BYTES = int(3 * (1 - _CUBIC_BETA) / (1 + _CUBIC_BETA) * SEGMENT_BYTES)
_MAX_GROWTH_US = 1 << 30
_BBR_PACING_GAIN = 1.1  # in windows per round trip; fitted to real connections


class ConnectionState:
    """The simulator has a record with these fields instead."""

    window_bytes = 0  # 0: the connection is closed
    flight_us = 0  # the start of the latest flight
    flight_bytes = 0
    has_loss = 0  # in that flight
    threshold_bytes = 0  # of slow start
    peak_bytes = 0  # the window at the latest loss
    growth_us = 0  # the time with a full window since that loss


def send_message(
    connection: Any,
    algorithm: int,
    path: Path,
    size_bytes: int,
    send_us: int,
    link_us: int,
    departure_us: int,
    seed: int,
) -> int:
    """Return when the message's last byte leaves its sender, or DROPPED.

    Without a window, the message would leave at `departure_us`, after `link_us` on the link and a
    wait for the sender's other messages. Those open their windows meanwhile, so each flight gets
    the same share of the link. `seed`, from 1 to MAX_SEED, determines the lost segments. The caller
    draws the loss of the last segment, which only a timeout reveals.
    """
    start_us: int = max(send_us, connection.flight_us)
    if start_us - send_us > path[MAX_WAIT_US]:
        return DROPPED
    _resume_connection(connection, algorithm, path, start_us)
    shared_link_us = max(departure_us - start_us, link_us)
    remaining_bytes, end_us, progress_us = size_bytes, departure_us, start_us
    while True:
        is_faulty = start_us < path[FAULT_END_US]
        round_trip_us = path[FAULTY_ROUND_TRIP_US] if is_faulty else path[ROUND_TRIP_US]
        loss_fraction = path[FAULTY_LOSS_FRACTION] if is_faulty else path[LOSS_FRACTION]
        end_us = max(end_us, start_us + int(shared_link_us * (remaining_bytes / size_bytes)))
        sent_bytes = min(remaining_bytes, connection.window_bytes - connection.flight_bytes)
        lost_bytes = 0
        for _ in range(sent_bytes // SEGMENT_BYTES if loss_fraction else 0):
            seed = seed * 48271 % (MAX_SEED + 1)
            lost_bytes += SEGMENT_BYTES * (seed <= loss_fraction * MAX_SEED)
        connection.flight_bytes += sent_bytes
        remaining_bytes -= sent_bytes - lost_bytes
        paced_us = start_us
        if algorithm == BBR and connection.window_bytes > INITIAL_WINDOW_BYTES:
            bytes_per_us = _BBR_PACING_GAIN * connection.window_bytes / path[ROUND_TRIP_US]
            paced_us = max(
                start_us + int(sent_bytes / bytes_per_us),
                connection.flight_us + int(connection.flight_bytes / bytes_per_us),
            )
        if remaining_bytes == 0:
            break
        next_us = (paced_us if lost_bytes else connection.flight_us) + round_trip_us
        if is_faulty:
            next_us = min(next_us, max(path[FAULT_END_US], start_us) + path[ROUND_TRIP_US])
        if lost_bytes == 0 or sent_bytes - lost_bytes >= SEGMENT_BYTES:
            progress_us = next_us
        else:  # no later segment reveals the loss
            next_us += path[RETRANSMIT_TIMEOUT_US]
        if next_us - progress_us > path[MAX_WAIT_US] + round_trip_us:
            connection.window_bytes = 0
            return DROPPED
        connection.has_loss |= lost_bytes > 0
        start_us = max(next_us, start_us)
        _start_flight(connection, algorithm, round_trip_us, start_us)
    end_us = max(end_us, paced_us)
    connection.flight_us = max(connection.flight_us, end_us - round_trip_us)
    return end_us


def _resume_connection(connection: Any, algorithm: int, path: Path, now_us: int) -> None:
    """Account for the time since the latest flight began."""
    is_faulty = now_us < path[FAULT_END_US]
    round_trip_us = path[FAULTY_ROUND_TRIP_US] if is_faulty else path[ROUND_TRIP_US]
    idle_us = now_us - connection.flight_us
    if connection.window_bytes == 0 or idle_us > IDLE_TIMEOUT_US + round_trip_us:
        connection.window_bytes = INITIAL_WINDOW_BYTES
        connection.threshold_bytes = MAX_WINDOW_BYTES
        connection.flight_us, connection.flight_bytes, connection.has_loss = now_us, 0, 0
    elif idle_us >= round_trip_us:
        _start_flight(connection, algorithm, round_trip_us, now_us)
        timeout_count = idle_us // (round_trip_us + path[RETRANSMIT_TIMEOUT_US])
        if algorithm == CUBIC and timeout_count:  # RFC 2861: each timeout halves the window
            window_bytes = connection.window_bytes
            connection.threshold_bytes = max(connection.threshold_bytes, 3 * window_bytes // 4)
            connection.window_bytes = max(
                window_bytes >> min(timeout_count, 31), min(window_bytes, INITIAL_WINDOW_BYTES)
            )


def _start_flight(connection: Any, algorithm: int, round_trip_us: int, now_us: int) -> None:
    """Apply the acknowledgements of the latest flight. BBR's window ignores losses."""
    window_bytes = connection.window_bytes
    if algorithm == CUBIC and connection.has_loss:
        connection.peak_bytes, connection.growth_us = window_bytes, 0
        window_bytes = max(int(_CUBIC_BETA * window_bytes), _MIN_WINDOW_BYTES)
        connection.threshold_bytes = window_bytes
    elif window_bytes < connection.threshold_bytes:
        doubled_bytes = min(2 * connection.flight_bytes, connection.threshold_bytes)
        window_bytes = max(window_bytes, doubled_bytes)
    elif connection.flight_bytes >= window_bytes and window_bytes < MAX_WINDOW_BYTES:
        connection.growth_us = min(connection.growth_us + round_trip_us, _MAX_GROWTH_US)
        plateau_s = ((1 - _CUBIC_BETA) * connection.peak_bytes / _CUBIC_BYTES_PER_S3) ** (1 / 3)
        offset_s = connection.growth_us / 1e6 - plateau_s
        cubic_bytes = connection.peak_bytes + int(_CUBIC_BYTES_PER_S3 * offset_s**3)
        cubic_bytes = min(cubic_bytes, 3 * window_bytes // 2)
        window_bytes = min(max(window_bytes + _RENO_GROWTH_BYTES, cubic_bytes), MAX_WINDOW_BYTES)
    connection.window_bytes = window_bytes
    connection.flight_us, connection.flight_bytes, connection.has_loss = now_us, 0, 0
