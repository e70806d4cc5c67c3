"""The `slow_cpu` fault of a live node."""

import time
from collections.abc import Callable


class CpuThrottle:
    """Stretches the calling thread's CPU time by the factor that is in force."""

    def __init__(self, get_cpu_time_factor: Callable[[], float]) -> None:
        self._get_cpu_time_factor = get_cpu_time_factor
        self._last_cpu_s: float | None = None  # None while no fault is active

    def stretch_cpu_time(self) -> None:
        """Sleep for the time by which a slower processor would lag since the previous call."""
        if (factor := self._get_cpu_time_factor()) == 1:
            self._last_cpu_s = None
            return
        if self._last_cpu_s is not None:
            time.sleep((factor - 1) * (time.thread_time() - self._last_cpu_s))
        self._last_cpu_s = time.thread_time()
