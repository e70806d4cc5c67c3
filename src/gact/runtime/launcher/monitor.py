"""Samples one host's resources."""

import os
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from statistics import fmean

import psutil
from msgspec import Struct

SAMPLE_INTERVAL_US = 1_000_000
MAX_SAMPLED_NODE_COUNT = 8


class HostSample(Struct, frozen=True):
    """The `node_` values are means over the sampled nodes. Fractions cover the last interval."""

    time_us: int
    busy_fraction: float  # of the cores that the nodes may use, whatever ran on them
    available_memory_fraction: float
    node_wait_fraction: float  # of wall time spent runnable but not running
    node_memory_bytes: int  # proportional set size
    node_disk_bytes: int
    node_sync_fraction: float = 0.0  # of wall time spent in real syncs
    used_core_count: float = 0.0  # by all of the host's nodes


class LoadSample(Struct, frozen=True):
    time_us: int
    runnable_fraction: float  # of the last interval, in which the load process ran or waited to


class LoadMonitor:
    """The load process has one event loop, so one core limits it on a host of any size."""

    def __init__(self, pid: int) -> None:
        self.samples: list[LoadSample] = []
        self._pid = pid
        self._previous: tuple[int, int] | None = None  # the time in us, and the runnable one in ns

    def take_sample_if_due(self, time_us: int) -> None:
        if self._previous and time_us < self._previous[0] + SAMPLE_INTERVAL_US:
            return
        with suppress(OSError):  # the process has exited
            runnable_ns = sum(_read_scheduler_times_ns(self._pid))
            if self._previous:
                fraction = (runnable_ns - self._previous[1]) / 1000 / (time_us - self._previous[0])
                self.samples.append(LoadSample(time_us, fraction))
            self._previous = time_us, runnable_ns


class SampledNode(Struct, frozen=True):
    pid: int
    data_directory: Path
    sync_wait_ns: int


class HostMonitor:
    def __init__(self) -> None:
        self._time_ns = time.monotonic_ns()
        self._idle_s = _read_mean_idle_time()
        self._node_cpu_s = 0.0
        self._waits_ns_by_pid: dict[int, tuple[int, int]] = {}  # for a core, and for syncs

    def take_sample(
        self, time_us: int, nodes: Sequence[SampledNode], node_cpu_s: float
    ) -> HostSample:
        """`node_cpu_s` is the total CPU time of the host's nodes so far."""
        time_ns, idle_s = time.monotonic_ns(), _read_mean_idle_time()
        waits_ns_by_pid: dict[int, tuple[int, int]] = {}
        waits_ns, sync_waits_ns, memory_sizes, disk_sizes = [], [], [], []
        for node in nodes:
            with suppress(OSError, psutil.Error):  # the process exited, or its disk was removed
                wait_ns = _read_scheduler_times_ns(node.pid)[1]
                current = waits_ns_by_pid[node.pid] = (wait_ns, node.sync_wait_ns)
                previous_wait_ns, previous_sync_ns = self._waits_ns_by_pid.get(node.pid, current)
                waits_ns.append(wait_ns - previous_wait_ns)
                sync_waits_ns.append(node.sync_wait_ns - previous_sync_ns)
                memory_sizes.append(psutil.Process(node.pid).memory_full_info().pss)
                disk_sizes.append(measure_disk_usage(node.data_directory))
        elapsed_ns = time_ns - self._time_ns
        memory = psutil.virtual_memory()
        sample = HostSample(
            time_us=time_us,
            busy_fraction=round(max(0.0, 1 - (idle_s - self._idle_s) * 1e9 / elapsed_ns), 3),
            available_memory_fraction=round(memory.available / memory.total, 3),
            node_wait_fraction=round(fmean(waits_ns or [0]) / elapsed_ns, 3),
            node_memory_bytes=round(fmean(memory_sizes or [0])),
            node_disk_bytes=round(fmean(disk_sizes or [0])),
            node_sync_fraction=round(fmean(sync_waits_ns or [0]) / elapsed_ns, 3),
            used_core_count=round(max(0.0, node_cpu_s - self._node_cpu_s) * 1e9 / elapsed_ns, 3),
        )
        self._node_cpu_s = node_cpu_s
        self._time_ns, self._idle_s, self._waits_ns_by_pid = time_ns, idle_s, waits_ns_by_pid
        return sample


def measure_disk_usage(directory: Path) -> int:
    block_count = 0
    for path in directory.iterdir():
        with suppress(FileNotFoundError):  # the node has just deleted or renamed it
            block_count += path.stat().st_blocks
    return 512 * block_count


def _read_scheduler_times_ns(pid: int) -> tuple[int, int]:
    """Return how long the process's main thread has run, and how long it has waited for a core."""
    run_ns, wait_ns, _ = map(int, Path(f"/proc/{pid}/schedstat").read_text().split())
    return run_ns, wait_ns


def _read_mean_idle_time() -> float:
    allowed_cores = os.sched_getaffinity(0)
    all_times = psutil.cpu_times(percpu=True)
    allowed_times = [times for core, times in enumerate(all_times) if core in allowed_cores]
    return fmean(times.idle + times.iowait for times in allowed_times or all_times)
