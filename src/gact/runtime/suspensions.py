"""Detects that a host was frozen, or that something outside gact stopped a run's process."""

import threading
import time
from collections.abc import Callable, Mapping
from pathlib import Path

from gact.spec.experiment import ExperimentSpec

_SAMPLE_INTERVAL_S = 0.05
_INTERVAL_PER_PROCESS_S = 0.0005  # bounds the sampling to a few percent of a core
_LIMIT_TIMEOUT_FRACTION = 0.25  # half of the default margin of a commit gap
_MIN_LIMIT_S, _MAX_LIMIT_S = 0.5, 5
_HOST_SUBJECT = "its host was frozen"


class SuspensionMonitor:
    """Samples in a thread. `list_pids` returns, by name, the processes that should be running."""

    def __init__(
        self, spec: ExperimentSpec, list_pids: Callable[[], Mapping[str, int]] = dict
    ) -> None:
        limit_s = _LIMIT_TIMEOUT_FRACTION * spec.cluster.base_timeout_ms / 1000
        self._limit_s = min(max(limit_s, _MIN_LIMIT_S), _MAX_LIMIT_S)
        self._list_pids = list_pids
        self._longest = 0.0, _HOST_SUBJECT
        self._is_stopping = threading.Event()
        self._thread = threading.Thread(target=self._sample_until_stopped, daemon=True)

    def start_sampling(self) -> None:
        if self._thread.ident is None:  # Ray may repeat a call
            self._thread.start()

    def stop_sampling(self) -> list[str]:
        """Describe the longest suspension, if it could have changed a verdict."""
        self._is_stopping.set()
        if self._thread.is_alive():
            self._thread.join()
        duration_s, subject = self._longest
        return [f"{subject} for {duration_s:.1f} s"] if duration_s > self._limit_s else []

    def _sample_until_stopped(self) -> None:
        stop_times_s: dict[str, float] = {}
        previous_s, is_last = _read_idle_clock_s(), False
        while not is_last:
            pids, now_s = self._list_pids(), time.monotonic()
            stop_times_s = {
                name: stop_times_s.get(name, now_s) for name in pids if _is_stopped(pids[name])
            }
            for name, time_s in stop_times_s.items():
                self._longest = max(self._longest, (now_s - time_s, f"{name} was stopped"))
            interval_s = _SAMPLE_INTERVAL_S + _INTERVAL_PER_PROCESS_S * len(pids)
            is_last = self._is_stopping.wait(interval_s)
            now_s = _read_idle_clock_s()
            self._longest = max(self._longest, (now_s - previous_s - interval_s, _HOST_SUBJECT))
            previous_s = now_s


def _read_idle_clock_s() -> float:
    """Native code can hold the GIL, but it uses CPU time."""
    return time.monotonic() - time.process_time()


def _is_stopped(pid: int) -> bool:
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2]
    except OSError:  # it has exited
        return False
    return fields.startswith((b"T", b"t"))  # by a signal, or by a debugger
