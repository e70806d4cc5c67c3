"""The state of a standing cluster's nodes on this host, read from files only."""

from collections.abc import Iterable
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from gact.errors import InputError, RunError
from gact.runtime.launcher.disk_calls import call_in_threads
from gact.runtime.launcher.ports import is_local_address
from gact.runtime.launcher.process_locks import find_process, get_node_name, list_namespace_pids
from gact.runtime.live.status import ProcessStatus, read_status
from gact.storage.inspection import read_disk_status
from gact.transport.membership import ClusterDirectory

UNRESPONSIVE = "unresponsive"
_READ_TIMEOUT_S = 10.0
_reads: dict[Path, Future[str]] = {}  # the latest of each data directory, which may still block


class NodeReport(Struct, frozen=True):
    """A stopped node has no pid, and keeps the values that it last published."""

    node: int
    pid: int | None
    round: int
    committed_height: int
    mode: str
    data_directory: str
    leader: int | None
    is_caught_up: bool
    # A `DiskStatus`, "unreadable" or UNRESPONSIVE. It becomes "intact" once a rejoin is durable.
    disk: str
    halt: str | None = None  # why this host commits nothing; `cluster status` sets it


def list_local_nodes(cluster: ClusterDirectory, host: str | None = None) -> list[int]:
    """Return the nodes at `host`, by default those at any address of this machine."""
    node_hosts = [endpoint.host for endpoint in cluster.membership.endpoints]
    hosts = list(dict.fromkeys(node_hosts))
    local_hosts = {host} if host else set(filter(is_local_address, hosts))
    for node, node_host in enumerate(() if host else node_hosts):
        with suppress(RunError):  # the node runs on another host that shares the directory
            if node_host not in local_hosts and find_process(cluster.path, get_node_name(node)):
                local_hosts.add(node_host)  # this machine has lost the address since the start
    nodes = [node for node, node_host in enumerate(node_hosts) if node_host in local_hosts]
    if not nodes:
        raise InputError(
            f"{cluster.path}: {host or 'this machine'} is not a host of the cluster; "
            f"expected --host with one of {', '.join(hosts)}"
        )
    statuses = (read_status(cluster.path, node) for node in nodes)
    if host and not (is_local_address(host) or any(statuses)):
        raise InputError(
            f"{cluster.path}: --host {host} is not an address of this machine, and its nodes have "
            "not run in this directory; run the command on that host"
        )
    return nodes


def inspect_nodes(cluster: ClusterDirectory, nodes: Iterable[int]) -> list[NodeReport]:
    processes = {
        node: (find_process(cluster.path, get_node_name(node)), read_status(cluster.path, node))
        for node in nodes
    }
    disks = _read_disk_statuses([cluster.get_data_directory(node) for node in processes])
    reports = []
    for (node, (pid, status)), disk in zip(processes.items(), disks, strict=True):
        reports.append(
            NodeReport(
                node=node,
                pid=pid,
                round=status.round if status else 0,
                committed_height=status.committed_height if status else 0,
                mode=status.mode if status else "baseline",
                data_directory=str(cluster.get_data_directory(node)),
                leader=status.leader if status else None,
                is_caught_up=bool(status and status.is_caught_up and _is_current(status, pid)),
                disk=disk,
            )
        )
    return reports


def has_recovered_disk(cluster: ClusterDirectory, node: int) -> bool:
    """Until the running process has, `NodeReport.disk` shows a restored backup as intact."""
    status = read_status(cluster.path, node)
    return bool(status and _is_current(status, find_process(cluster.path, get_node_name(node))))


def _is_current(status: ProcessStatus, pid: int | None) -> bool:
    return bool(pid and status.pid in list_namespace_pids(pid))


def _read_disk_statuses(paths: list[Path]) -> list[str]:
    idle_paths = [path for path in paths if path not in _reads or _reads[path].done()]
    _reads.update(call_in_threads(read_disk_status, idle_paths, _READ_TIMEOUT_S))
    return [_reads[path].result() if _reads[path].done() else UNRESPONSIVE for path in paths]
