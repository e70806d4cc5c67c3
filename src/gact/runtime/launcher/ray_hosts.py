"""Spreads one live cluster over the hosts of a Ray cluster. Ray carries no consensus traffic."""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from itertools import chain
from pathlib import Path
from typing import TypeVar

import ray
from ray.exceptions import RayError
from ray.util.placement_group import placement_group, remove_placement_group
from ray.util.scheduling_strategies import PlacementGroupSchedulingStrategy

from gact.errors import RunError
from gact.evidence.manifest import get_versions
from gact.faults.schedule import FaultTransition
from gact.runtime.launcher.hosts import HostReport
from gact.runtime.launcher.load_processes import LoadReport
from gact.runtime.launcher.process_group import STOP_TIMEOUT_S
from gact.runtime.launcher.provisioning import CLUSTER_DIRECTORY
from gact.runtime.launcher.ray_cleanup import arrange_cleanup, delete_directories
from gact.runtime.launcher.ray_host import RayHost, wait_for_calls
from gact.runtime.ray_head import call_head, is_head_lost, require_head
from gact.spec.experiment import ExperimentSpec
from gact.spec.placement import split_nodes
from gact.transport.fault_targets import publish_transition
from gact.transport.membership import Endpoint, get_key_path

_LEADER_QUERY_TIMEOUT_S = 0.5
_DELETION_TIMEOUT_S = 15
_Result = TypeVar("_Result")


class RayHosts:
    """Implements `Hosts`. It reserves all CPUs of its hosts, and splits the nodes by CPU count."""

    def __init__(self, spec: ExperimentSpec, run_directory: Path) -> None:
        self.local_address: str = ray.util.get_node_ip_address()  # type: ignore[no-untyped-call]
        self._spec = spec
        self._run_directory = run_directory
        cpu_counts = _select_hosts(spec.live.host_count)
        # The `node:` resource ties a bundle to an address, so a lost bundle waits for its disks.
        bundles = [
            {"CPU": count, f"node:{address}": 0.001} for address, count in cpu_counts.items()
        ]
        self._group = placement_group(bundles, strategy="STRICT_SPREAD")
        node_ranges = split_nodes(spec.cluster.node_count, list(cpu_counts.values()))
        self._hosts = [
            RayHost(
                spec,
                run_directory,
                address,
                nodes,
                PlacementGroupSchedulingStrategy(self._group, index),
            )
            for index, (address, nodes) in enumerate(zip(cpu_counts, node_ranges, strict=True))
            if nodes
        ]
        self._threads = ThreadPoolExecutor(len(self._hosts))
        self._supervisors: list[Future[list[HostReport]]] = []
        directories = {host.address: str(host.directory) for host in self._hosts}
        cleanup = arrange_cleanup(ray.get_runtime_context().gcs_address, directories)
        self._resources = ExitStack()
        self._resources.enter_context(cleanup)
        self._resources.callback(self._close_agents)

    def reserve_endpoints(self) -> list[Endpoint]:
        if not call_head(partial(self._group.wait, self._spec.live.start_timeout_s)):
            raise RunError(
                f"the CPUs of {len(self._hosts)} Ray hosts were not free within "
                f"live.start_timeout_s = {self._spec.live.start_timeout_s:g}"
            )
        return [endpoint for part in self._map_hosts(self._prepare_host) for endpoint in part]

    def assign_shards(self, shards: list[range]) -> list[range]:
        """The first stays with the runner, so a small load outlasts the loss of any other host."""
        others = [host for host in self._hosts if host.address != self.local_address]
        for index, host in enumerate(others, 1):
            host.shards = shards[index :: len(others) + 1]
        return shards[:: len(others) + 1]

    def list_load_reports(self) -> list[LoadReport] | None:
        reports = [host.load_report for host in self._hosts if host.shards]
        return None if None in reports else list(filter(None, reports))

    def start_nodes(self) -> None:
        self._map_hosts(self._start_host)

    def release_nodes(self, time_zero_ns: int) -> None:
        self._supervisors = [
            self._threads.submit(host.supervise_nodes, time_zero_ns) for host in self._hosts
        ]

    def apply_transition(self, transition: FaultTransition) -> None:
        for host in self._hosts:
            host.queue_transition(transition)
        publish_transition(self._run_directory / CLUSTER_DIRECTORY, transition)

    def find_leader(self) -> tuple[int, int]:
        calls = [host.submit_call("find_leader") for host in self._hosts]
        answers = [(0, 0)]
        for call in wait_for_calls(calls, _LEADER_QUERY_TIMEOUT_S):
            with suppress(RayError):
                answers.append(ray.get(call))
        return max(answers)

    def poll_nodes(self) -> None:
        require_head()
        for supervisor in self._supervisors:
            if supervisor.done():
                supervisor.result()  # only an error ends it early

    def are_nodes_caught_up(self, acknowledged_height: int) -> bool:
        for host in self._hosts:
            host.acknowledged_height = acknowledged_height
        return all(host.are_nodes_caught_up for host in self._hosts)

    def stop_nodes(self) -> list[HostReport]:
        for host in self._hosts:
            host.request_stop(self._spec.live.host_return_timeout_s)
        return [report for supervisor in self._supervisors for report in supervisor.result()]

    def close(self) -> None:
        self._resources.close()

    def _close_agents(self) -> None:
        for host in self._hosts:
            host.request_stop(0)
        if is_head_lost():  # each call to Ray would block
            self._threads.shutdown(wait=False)
            return
        calls = {host.submit_call("close"): host for host in self._hosts if host.is_alive()}
        directories = {}  # of the hosts that have outlived their agents
        for call in wait_for_calls(list(calls), STOP_TIMEOUT_S) if calls else ():
            try:
                ray.get(call)
            except RayError:
                directories[calls[call].address] = str(calls[call].directory)
        for host in self._hosts:
            host.kill_agent()
        if directories:
            call_head(partial(delete_directories, directories, _DELETION_TIMEOUT_S))
        call_head(partial(remove_placement_group, self._group))
        self._threads.shutdown()

    def _prepare_host(self, host: RayHost) -> list[Endpoint]:
        if host.call_agent("get_code_digest") != get_versions().code_digest:
            raise RunError(f"host {host.address} has other gact source files than this host")
        return list(host.call_agent("reserve_endpoints"))

    def _start_host(self, host: RayHost) -> None:
        """A host receives the keys of its own nodes and sessions only."""
        cluster_path = self._run_directory / CLUSTER_DIRECTORY
        sessions = [self._spec.cluster.node_count + item for item in chain(*host.shards)]
        key_paths = [get_key_path(cluster_path, address) for address in (*host.nodes, *sessions)]
        files = {
            str(path.relative_to(self._run_directory)): path.read_bytes()
            for path in (*cluster_path.glob("*.json"), *key_paths)
        }
        host.call_agent("write_files", files)
        host.call_agent("start_nodes")
        if host.shards:
            host.call_agent("start_load", host.shards)

    def _map_hosts(self, function: Callable[[RayHost], _Result]) -> list[_Result]:
        try:
            return list(self._threads.map(function, self._hosts))
        except RayError as error:
            raise RunError(f"a Ray host failed before time zero: {error}") from error


def _select_hosts(host_count: int | None) -> dict[str, float]:
    """Return the CPU counts of the largest hosts, by address."""
    cpu_counts = _list_cpu_counts()
    host_count = host_count or max(1, len(cpu_counts))
    if host_count > len(cpu_counts):
        raise RunError(f"live.host_count = {host_count}, but {len(cpu_counts)} Ray hosts have CPUs")
    return dict(sorted(cpu_counts.items(), key=lambda item: (-item[1], item[0]))[:host_count])


def _list_cpu_counts() -> dict[str, float]:
    return {
        host["NodeManagerAddress"]: host["Resources"]["CPU"]
        for host in call_head(ray.nodes)
        if host["Alive"] and host["Resources"].get("CPU")
    }
