"""Runs one host's nodes of an experiment, and injects the faults that need signals or files."""

import errno
import os
import shutil
import time
from collections.abc import Iterable, Sequence
from contextlib import ExitStack
from functools import cached_property
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM, Signals

from gact.errors import RunError
from gact.evidence.manifest import FaultRecord
from gact.faults.conditions import FaultConditions
from gact.faults.schedule import FaultTransition
from gact.runtime.drain import are_caught_up
from gact.runtime.launcher.data_locks import iterate_abandoned_directories, lock_data_directory
from gact.runtime.launcher.fork_protocol import Exit
from gact.runtime.launcher.hosts import HostReport
from gact.runtime.launcher.inspection import inspect_nodes
from gact.runtime.launcher.jobs import NodeJob, encode_job
from gact.runtime.launcher.limits import check_host_limits
from gact.runtime.launcher.load_processes import LoadReport
from gact.runtime.launcher.monitor import (
    MAX_SAMPLED_NODE_COUNT,
    SAMPLE_INTERVAL_US,
    HostMonitor,
    SampledNode,
)
from gact.runtime.launcher.node_disks import (
    apply_disk_fault,
    delete_disks,
    initialize_disk,
    save_backup,
)
from gact.runtime.launcher.ports import reserve_ports
from gact.runtime.launcher.process_group import start_process_group
from gact.runtime.launcher.process_locks import get_node_name
from gact.runtime.launcher.provisioning import (
    CLUSTER_DIRECTORY,
    DATA_ROOT_PATTERN,
    LOG_DIRECTORY,
    get_configured_port,
)
from gact.runtime.live.launch import NodeLaunch
from gact.runtime.live.status import read_status
from gact.runtime.suspensions import SuspensionMonitor
from gact.spec.experiment import ExperimentSpec
from gact.spec.node_sets import format_node_set
from gact.system import measure_free_bytes
from gact.transport.clock import Clock
from gact.transport.congestion_control import probe_algorithm
from gact.transport.fault_targets import publish_transition
from gact.transport.membership import ClusterDirectory, Endpoint, is_cluster_directory

FULL_DISK_PREFIX = "the disk of"
_MIN_FREE_BYTES = 1 << 16
_FULL_DISK_MESSAGES = os.strerror(errno.ENOSPC), os.strerror(errno.EDQUOT)


class HostAgent:
    """Implements `Hosts` for the host that it runs on."""

    def __init__(
        self, spec: ExperimentSpec, run_directory: Path, address: str, nodes: range
    ) -> None:
        self._spec = spec
        self._run_directory = run_directory
        self._cluster_path = run_directory / CLUSTER_DIRECTORY
        self._nodes = nodes
        self._node_by_name = {get_node_name(node): node for node in nodes}
        self._correct_nodes = set(nodes).difference(spec.list_byzantine_nodes())
        self._report = HostReport(
            address=address,
            nodes=format_node_set(nodes),
            core_count=len(os.sched_getaffinity(0)),
            congestion_control=probe_algorithm(spec.network.congestion_control),
        )
        self._conditions = FaultConditions()
        self._stopped_nodes = set(nodes)  # to be started as soon as no fault forbids it
        self._disk_error_nodes: set[int] = set()  # whose process has had a full disk
        self._failures: dict[int, tuple[int, Exit]] = {}  # with the time of the exit
        self._clock = Clock(time.time_ns())
        self._monitor = HostMonitor()
        self._next_sample_us = 0
        self._reservations = ExitStack()  # of the ports and the data directory
        self._group = start_process_group(self._cluster_path, run_directory / LOG_DIRECTORY)
        self._suspensions = SuspensionMonitor(spec, self._list_unpaused_pids)

    @cached_property
    def _cluster(self) -> ClusterDirectory:
        """The directory is created after `reserve_endpoints`."""
        return ClusterDirectory(self._cluster_path)

    def reserve_endpoints(self) -> list[Endpoint]:
        spec, address = self._spec, self._report.address
        self._delete_abandoned_data()
        check_host_limits(spec, len(self._nodes), self._run_directory)
        first_port = get_configured_port(spec, self._nodes.start)
        ports = reserve_ports(address, first_port, len(self._nodes), self._reservations)
        return [Endpoint(address, port) for port in ports]

    def assign_shards(self, shards: list[range]) -> list[range]:
        return shards

    def list_load_reports(self) -> list[LoadReport] | None:
        return []

    def start_nodes(self) -> None:
        self._claim_data()
        for node in self._nodes:
            initialize_disk(self._cluster, node)
        self._spawn_stopped_nodes(is_first_start=True)
        self._group.wait_until_ready(self._spec.live.start_timeout_s)

    def release_nodes(self, time_zero_ns: int) -> None:
        self._clock = Clock(time_zero_ns)
        self._suspensions.start_sampling()
        self._group.release_processes(time_zero_ns)

    def resume_nodes(
        self, time_zero_ns: int, conditions: FaultConditions, missed: Sequence[FaultTransition]
    ) -> None:
        """Restart the nodes from their disks, in place of an agent that was lost."""
        self.release_nodes(time_zero_ns)
        self._conditions = conditions
        for transition in missed:
            self._inject_fault(transition)
        self._spawn_stopped_nodes()

    def apply_transition(self, transition: FaultTransition) -> None:
        self._inject_fault(transition)
        self._spawn_stopped_nodes()

    def find_leader(self) -> tuple[int, int]:
        statuses = filter(None, (read_status(self._cluster_path, n) for n in self._correct_nodes))
        return max(((status.round, status.leader) for status in statuses), default=(0, 0))

    def poll_nodes(self) -> None:
        self._group.poll_events()
        self._spawn_stopped_nodes()
        for path in (self._cluster_path, self._cluster.get_data_directory(self._nodes.start)):
            if not self._report.failures and measure_free_bytes(path.parent) < _MIN_FREE_BYTES:
                self._report.failures.append(f"{FULL_DISK_PREFIX} {path} was full")
        now_us = self._clock.get_time_us()
        if now_us >= self._next_sample_us:
            self._next_sample_us = now_us + SAMPLE_INTERVAL_US
            node_cpu_s = self._report.node_cpu_s + self._group.get_running_cpu_s()
            sample = self._monitor.take_sample(now_us, self._select_sample(), node_cpu_s)
            self._report.samples.append(sample)

    def are_nodes_caught_up(self, acknowledged_height: int) -> bool:
        affected = (fault.nodes for fault in self._conditions.faults)
        nodes = self._correct_nodes.difference(self._failures, *affected)
        return are_caught_up(inspect_nodes(self._cluster, nodes), acknowledged_height)

    def stop_nodes(self) -> list[HostReport]:
        self._report.failures += self._suspensions.stop_sampling()
        self._stopped_nodes.update(self._nodes)
        self._group.stop_processes()
        self._collect_exits()
        for node, (time_us, event) in self._failures.items():
            self._report.warnings.append(f"at {time_us / 1e6:.1f} s, {event.describe_failure()}")
            if event.last_log_line.endswith(_FULL_DISK_MESSAGES):
                self._report.failures.append(
                    f"{FULL_DISK_PREFIX} node {node} was full: {event.describe_failure()}"
                )
            self._report.unscheduled_faults.append(
                FaultRecord(index=-1, kind="crash", nodes=(node,), start_us=time_us, end_us=None)
            )
        self._report.launcher_cpu_s += self._group.get_server_cpu_s()
        return [self._report]

    def close(self) -> None:
        self._suspensions.stop_sampling()
        self._group.close()
        self._reservations.close()
        if is_cluster_directory(self._cluster_path):
            delete_disks(self._cluster, self._nodes)

    def _list_unpaused_pids(self) -> dict[str, int]:
        return self._group.list_unpaused_pids()

    def _claim_data(self) -> None:
        """Arrange the deletion of the nodes' data in case this process is killed."""
        data_root = self._cluster.get_data_directory(0).parent
        lock_data_directory(data_root, self._reservations)
        self._group.register_temporary_directory(data_root)

    def _delete_abandoned_data(self) -> None:
        """It remains after a power loss, or if a run's fork server was killed too."""
        if parent := self._spec.live.data_directory:
            for directory in iterate_abandoned_directories(Path(parent), DATA_ROOT_PATTERN):
                shutil.rmtree(directory, ignore_errors=True)

    def _inject_fault(self, transition: FaultTransition) -> None:
        fault = transition.fault
        nodes = [node for node in fault.nodes if node in self._nodes]
        if transition.phase == "backup":
            for node in nodes:
                self._send_signal([node], SIGSTOP)
                save_backup(self._cluster, fault, node)
                self._send_signal({node} - self._conditions.paused_nodes, SIGCONT)
        elif transition.phase == "start" and fault.spec.kind in ("crash", "power_loss"):
            self._stopped_nodes.update(nodes)
            self._send_signal(nodes, SIGKILL)
            apply_disk_fault(self._cluster, fault, self._nodes)
        publish_transition(self._cluster_path, transition)
        previous, self._conditions = self._conditions, transition.conditions
        self._disk_error_nodes |= self._conditions.full_disk_nodes
        self._send_signal(self._conditions.paused_nodes - previous.paused_nodes, SIGSTOP)
        self._send_signal(previous.paused_nodes - self._conditions.paused_nodes, SIGCONT)

    def _spawn_stopped_nodes(self, is_first_start: bool = False) -> None:
        self._collect_exits()
        conditions = self._conditions
        excluded = (conditions.down_nodes, conditions.paused_nodes, conditions.full_disk_nodes)
        for node in sorted(self._stopped_nodes.difference(self._failures, *excluded)):
            launch = NodeLaunch(
                node=node,
                cluster_directory=str(self._cluster_path),
                data_directory=str(self._cluster.get_data_directory(node)),
                spec=self._spec,
                is_first_start=is_first_start,
                run_directory=str(self._run_directory),
            )
            self._stopped_nodes.remove(node)
            self._disk_error_nodes.discard(node)
            self._group.spawn_process(get_node_name(node), encode_job(NodeJob(launch)))

    def _collect_exits(self) -> None:
        report = self._report
        while self._group.exits:
            event = self._group.exits.pop()
            node = self._node_by_name[event.name]
            report.node_cpu_s += event.cpu_s
            report.peak_node_resident_bytes = max(
                report.peak_node_resident_bytes, event.peak_resident_bytes
            )
            # A node that is still starting has no SIGTERM handler yet.
            was_stopped = node in self._stopped_nodes and event.status in (0, -SIGKILL, -SIGTERM)
            if not was_stopped:
                self._failures[node] = (self._clock.get_time_us(), event)
        # A node applies `full_disk` by its own clock, so its exit may precede the transition.
        for node in self._disk_error_nodes & self._failures.keys():
            if self._failures[node][1].status == RunError.exit_status:
                del self._failures[node]
                self._stopped_nodes.add(node)

    def _select_sample(self) -> list[SampledNode]:
        running = [node for name, node in self._node_by_name.items() if name in self._group.running]
        return [
            SampledNode(status.pid, self._cluster.get_data_directory(node), status.sync_wait_ns)
            for node in running[:: len(running) // MAX_SAMPLED_NODE_COUNT + 1]
            if (status := read_status(self._cluster_path, node))
        ]

    def _send_signal(self, nodes: Iterable[int], signal_number: Signals) -> None:
        self._group.send_signal(map(get_node_name, nodes), signal_number)
