"""Experiment time for the processes of a live run."""

import time


class Clock:
    """A monotonic clock that reads zero at a given Unix time."""

    def __init__(self, time_zero_unix_ns: int) -> None:
        self.set_time_zero(time_zero_unix_ns)

    def set_time_zero(self, time_zero_unix_ns: int) -> None:
        self._origin_ns = time_zero_unix_ns - time.time_ns() + time.monotonic_ns()

    def get_time_us(self) -> int:
        return (time.monotonic_ns() - self._origin_ns) // 1000
