"""The Python worker's side of `call_timer`. It needs only the standard library."""

from __future__ import annotations

import time
from typing import NamedTuple

TIME_PREFIX = b"own time "  # and the seconds; such a line precedes each answer


class SchedulerTimes(NamedTuple):
    cpu_s: float = 0.0
    run_queue_s: float = 0.0


def read_scheduler_times(thread: str) -> SchedulerTimes:
    """`thread` is a directory in /proc. Return zeros if it has exited, or has no statistics."""
    try:
        with open(f"/proc/{thread}/schedstat", "rb", 0) as file:
            cpu_ns, run_queue_ns, _ = file.read().split()
    except OSError:
        return SchedulerTimes()
    return SchedulerTimes(int(cpu_ns) / 1e9, int(run_queue_ns) / 1e9)


def read_thread_clocks_s() -> tuple[float, float]:
    """Return this thread's total wait for a core and the monotonic time, at one instant."""
    queue_s = read_scheduler_times("thread-self").run_queue_s
    while True:  # a preemption between two readings would count in only one of them
        now_s, previous_s = time.monotonic(), queue_s
        if (queue_s := read_scheduler_times("thread-self").run_queue_s) == previous_s:
            return queue_s, now_s


def encode_time_line(start_clocks_s: tuple[float, float]) -> bytes:
    """Report the time since `start_clocks_s`, without this thread's waits for a core."""
    (start_queue_s, start_s), (end_queue_s, end_s) = start_clocks_s, read_thread_clocks_s()
    return TIME_PREFIX + b"%.6f\n" % (end_s - start_s - (end_queue_s - start_queue_s))
