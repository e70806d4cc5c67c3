"""Detects that a host was frozen, or that something outside gact stopped a run's process."""

import threading
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path
from time import monotonic, process_time

from gact.cgroups import is_process_frozen
from gact.spec.experiment import ExperimentSpec

_SAMPLE_INTERVAL_S = 0.05
_INTERVAL_PER_PROCESS_S = 0.0005  # bounds the sampling to a few percent of a core
_LIMIT_TIMEOUT_FRACTION = 0.25  # half of the default margin of a commit gap
_MIN_LIMIT_S, _MAX_LIMIT_S = 0.5, 5
_FORGIVEN_FRACTION = 0.1  # of the time in which a subject runs; half of a material mean latency
_MIN_FREEZE_S = 0.1  # a shorter delay of the sampling thread may be a wait for the GIL
_HOST_SUBJECT = "its host was frozen"


class SuspensionMonitor:
    """Samples in a thread. `list_pids` returns, by name, the processes that should be running."""

    def __init__(
        self, spec: ExperimentSpec, list_pids: Callable[[], Mapping[str, int]] = dict
    ) -> None:
        limit_s = _LIMIT_TIMEOUT_FRACTION * spec.cluster.base_timeout_ms / 1000
        self._limit_s = min(max(limit_s, _MIN_LIMIT_S), _MAX_LIMIT_S)
        self._list_pids = list_pids
        self._totals_s: dict[str, float] = {}  # by subject: suspended time that is not yet forgiven
        self._longest = 0.0, _HOST_SUBJECT
        self._is_stopping = threading.Event()
        self._thread = threading.Thread(target=self._sample_until_stopped, daemon=True)

    def start_sampling(self) -> None:
        if self._thread.ident is None:  # Ray may repeat a call
            self._thread.start()

    def stop_sampling(self) -> list[str]:
        """Describe the worst series of suspensions, if it could have changed a verdict."""
        self._is_stopping.set()
        if self._thread.is_alive():
            self._thread.join()
        duration_s, subject = self._longest
        return [f"{subject} for {duration_s:.1f} s"] if duration_s > self._limit_s else []

    def _sample_until_stopped(self) -> None:
        previous_s, previous_idle_s, is_last = monotonic(), _read_idle_clock_s(), False
        while not is_last:
            pids = self._list_pids()
            names = {n for n, pid in pids.items() if _is_stopped(pid) or is_process_frozen(pid)}
            interval_s = _SAMPLE_INTERVAL_S + _INTERVAL_PER_PROCESS_S * len(pids)
            is_last = self._is_stopping.wait(interval_s)
            now_s, idle_s = monotonic(), _read_idle_clock_s()
            suspensions_s = {f"{name} was stopped": now_s - previous_s for name in names}
            if (delay_s := idle_s - previous_idle_s - interval_s) > _MIN_FREEZE_S:
                suspensions_s = {_HOST_SUBJECT: delay_s}
            self._add_suspensions(suspensions_s, now_s - previous_s)
            previous_s, previous_idle_s = now_s, idle_s

    def _add_suspensions(self, suspensions_s: dict[str, float], elapsed_s: float) -> None:
        for subject in {*self._totals_s, *suspensions_s}:
            previous_s = self._totals_s.pop(subject, 0)
            if total_s := add_suspension(previous_s, suspensions_s.get(subject, 0), elapsed_s):
                self._totals_s[subject] = total_s
                self._longest = max(self._longest, (total_s, subject))


def add_suspension(total_s: float, suspended_s: float, elapsed_s: float) -> float:
    """Return the time that is not forgiven after `elapsed_s`, which includes `suspended_s`."""
    return max(0, total_s + suspended_s - _FORGIVEN_FRACTION * (elapsed_s - suspended_s))


def _read_idle_clock_s() -> float:
    """Leave out CPU time, in which native code can hold the GIL, and this thread's wait for a core.

    That wait is a saturation, which the advice may have caused.
    """
    wait_ns = 0
    with suppress(OSError):
        wait_ns = int(Path("/proc/thread-self/schedstat").read_text().split()[1])
    return monotonic() - process_time() - wait_ns / 1e9


def _is_stopped(pid: int) -> bool:
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2]
    except OSError:  # it has exited
        return False
    return fields.startswith((b"T", b"t"))  # by a signal, or by a debugger
