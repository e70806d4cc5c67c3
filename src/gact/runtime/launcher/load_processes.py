"""The load processes of one host."""

from collections.abc import Sequence
from pathlib import Path

from msgspec import Struct

from gact.evidence.clients import read_client_evidence
from gact.load.shards import get_shard_directory
from gact.runtime.drain import get_stop_time_us
from gact.runtime.launcher.jobs import LoadJob, encode_job
from gact.runtime.launcher.monitor import LoadMonitor, LoadSample
from gact.runtime.launcher.process_group import start_process_group
from gact.runtime.launcher.provisioning import CLUSTER_DIRECTORY, LOG_DIRECTORY
from gact.spec.experiment import ExperimentSpec


class LoadReport(Struct, frozen=True):
    """Of load processes that have ended."""

    acknowledged_height: int
    cpu_s: float
    samples: list[list[LoadSample]]  # by process


class LoadProcesses:
    def __init__(self, spec: ExperimentSpec, run_directory: Path, shards: Sequence[range]) -> None:
        self._spec, self._run_directory, self._shards = spec, run_directory, shards
        self._cluster_path = run_directory / CLUSTER_DIRECTORY
        self.group = start_process_group(self._cluster_path, run_directory / LOG_DIRECTORY)
        self._monitors: list[LoadMonitor] = []
        self._report: LoadReport | None = None

    def spawn_processes(self) -> None:
        stop_us = get_stop_time_us(self._spec)
        for shard in self._shards:
            paths = self._cluster_path, get_shard_directory(self._run_directory, shard.start)
            job = LoadJob(
                self._spec, str(paths[0]), str(paths[1]), stop_us, (shard.start, shard.stop)
            )
            name = f"load {shard.start}" if shard.start else "load"
            self._monitors.append(LoadMonitor(self.group.spawn_process(name, encode_job(job))))

    def poll_processes(self, now_us: int) -> LoadReport | None:
        """Return None while a process runs. Raise RunError if one has failed."""
        self.group.poll_events()
        self.group.raise_on_failure()
        if self.group.running:
            for monitor in self._monitors:
                monitor.take_sample_if_due(now_us)
        elif self._report is None:
            self._report = LoadReport(
                max(map(self._find_acknowledged_height, self._shards)),
                sum(event.cpu_s for event in self.group.exits) + self.group.get_server_cpu_s(),
                [monitor.samples for monitor in self._monitors],
            )
        return self._report

    def _find_acknowledged_height(self, shard: range) -> int:
        directory = get_shard_directory(self._run_directory, shard.start)
        return read_client_evidence(directory, shard.stop).find_acknowledged_height()
