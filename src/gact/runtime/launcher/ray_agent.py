"""The Ray actor on each host: a host agent with a private run directory and file transfer."""

import os
import secrets
import shutil
import signal
import time
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from gact.crypto.hashing import hash_bytes
from gact.durable_files import write_durably
from gact.errors import GactError
from gact.evidence.manifest import get_versions
from gact.runtime.launcher.data_locks import iterate_abandoned_directories, lock_data_directory
from gact.runtime.launcher.host_agent import HostAgent
from gact.runtime.launcher.hosts import HostReport
from gact.runtime.launcher.limits import raise_descriptor_limit
from gact.runtime.launcher.load_processes import LoadProcesses, LoadReport
from gact.runtime.launcher.node_disks import delete_disks
from gact.runtime.launcher.process_group import STOP_TIMEOUT_S
from gact.runtime.launcher.process_locks import find_process, get_node_name
from gact.runtime.launcher.provisioning import CLUSTER_DIRECTORY
from gact.spec.experiment import ExperimentSpec
from gact.transport.client_status import ClientStatus, read_shard_statuses
from gact.transport.membership import ClusterDirectory

TRANSFER_BYTES = 16 << 20
_DEFAULT_PARENT = "/var/tmp"  # survives a reboot
_AGENT_EXIT_TIMEOUT_S = 90
_NODE_EXIT_DELAY_S = 1
_POLL_INTERVAL_S = 0.01


class RayAgent(HostAgent):
    """An agent with the `directory_name` of a lost agent finds that agent's files."""

    def __init__(
        self,
        spec: ExperimentSpec,
        directory_name: str,
        address: str,
        nodes: range,
        variables: Mapping[str, str] = {},
    ) -> None:
        os.environ.update(variables)  # the nodes inherit them
        self._start_cpu_s = time.process_time()
        directory = get_host_directory(spec, directory_name).absolute()
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        _kill_surviving_nodes(directory / CLUSTER_DIRECTORY, nodes)
        raise_descriptor_limit(spec)
        self._load: LoadProcesses | None = None
        super().__init__(spec, directory, address, nodes)
        lock_data_directory(directory, self._reservations)

    def time_call(self, method: str, *arguments: object) -> tuple[object, float]:
        """Return the result of `method` and its duration in seconds."""
        start_s = time.monotonic()
        return getattr(self, method)(*arguments), time.monotonic() - start_s

    def get_code_digest(self) -> str:
        return get_versions().code_digest

    def get_time_ns(self) -> int:
        return time.time_ns()

    def get_report(self) -> HostReport:
        """Return the report so far, with the CPU time of the running processes."""
        return replace(
            self._report,
            node_cpu_s=self._report.node_cpu_s + self._group.get_running_cpu_s(),
            launcher_cpu_s=self._report.launcher_cpu_s + time.process_time() - self._start_cpu_s,
        )

    def start_load(self, shards: list[range]) -> None:
        self._load = LoadProcesses(self._spec, self._run_directory, shards)
        self._load.spawn_processes()
        self._load.group.wait_until_ready(self._spec.live.start_timeout_s)

    def release_nodes(self, time_zero_ns: int) -> None:
        super().release_nodes(time_zero_ns)
        if self._load is not None:
            self._load.group.release_processes(time_zero_ns)

    def poll_load(self) -> tuple[LoadReport | None, dict[int, ClientStatus | None]]:
        assert self._load is not None
        report = self._load.poll_processes(self._clock.get_time_us())
        return report, read_shard_statuses(self._cluster_path)

    def write_files(self, content_by_name: dict[str, bytes]) -> None:
        for name, content in content_by_name.items():
            path = self._run_directory / name
            path.parent.mkdir(parents=True, exist_ok=True)
            write_durably(path, content, mode=0o600)

    def list_evidence(self) -> dict[str, int]:
        """Return the size of each file that the nodes recorded, by relative path."""
        return {
            str(path.relative_to(self._run_directory)): path.stat().st_size
            for directory in self._run_directory.iterdir()
            if directory.name != CLUSTER_DIRECTORY
            for path in directory.rglob("*")
            if path.is_file()
        }

    def read_file(self, name: str, offset: int) -> bytes:
        with (self._run_directory / name).open("rb") as file:
            file.seek(offset)
            return file.read(TRANSFER_BYTES)

    def read_files(self, names: list[str]) -> list[bytes]:
        return [(self._run_directory / name).read_bytes() for name in names]

    def close(self) -> None:
        if self._load is not None:
            self._load.group.close()
        super().close()
        shutil.rmtree(self._run_directory)

    def _list_unpaused_pids(self) -> dict[str, int]:
        load_pids = self._load.group.list_unpaused_pids() if self._load else {}
        return super()._list_unpaused_pids() | load_pids

    def _claim_data(self) -> None:
        """The data outlives a lost agent, because its replacement restarts the nodes."""

    def _delete_abandoned_data(self) -> None:
        """This run has all CPUs of the host, so no earlier run on its cluster will return."""
        pattern = self._run_directory.name.rpartition("-")[0] + "-*"
        _delete_abandoned_directories(self._run_directory.parent, pattern)


def _kill_surviving_nodes(cluster_path: Path, nodes: range) -> None:
    """Ray may declare a host dead whose processes still run. They share their server's group."""
    deadline_s = time.monotonic() + STOP_TIMEOUT_S
    for name in map(get_node_name, nodes):
        with suppress(GactError):  # in another pid namespace; the new node then reports it
            while (pid := find_process(cluster_path, name)) and time.monotonic() < deadline_s:
                with suppress(ProcessLookupError):
                    os.killpg(os.getpgid(pid), signal.SIGKILL)
                time.sleep(_POLL_INTERVAL_S)


def delete_when_abandoned(path: str) -> None:
    """Wait until Ray has ended the agent that locks `path`, and the server its nodes."""
    directory, deadline_s = Path(path), time.monotonic() + _AGENT_EXIT_TIMEOUT_S
    while directory.exists() and time.monotonic() < deadline_s:
        is_abandoned = any(iterate_abandoned_directories(directory.parent, directory.name))
        time.sleep(_NODE_EXIT_DELAY_S)
        if is_abandoned:
            _delete_abandoned_directories(directory.parent, directory.name)


def _delete_abandoned_directories(parent: Path, pattern: str) -> None:
    for directory in iterate_abandoned_directories(parent, pattern):
        with suppress(GactError):
            cluster = ClusterDirectory(directory / CLUSTER_DIRECTORY)
            delete_disks(cluster, range(cluster.config.node_count))
        shutil.rmtree(directory, ignore_errors=True)


def get_host_directory(spec: ExperimentSpec, directory_name: str) -> Path:
    return Path(spec.live.data_directory or _DEFAULT_PARENT, directory_name)


def generate_directory_name(head_address: str, host_address: str) -> str:
    """The names for one host of one cluster differ only in their last part."""
    prefix = hash_bytes(f"{head_address} {host_address}".encode())[:4].hex()
    return f"gact-run-{prefix}-{secrets.token_hex(8)}"
