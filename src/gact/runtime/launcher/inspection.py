"""The state of a standing cluster's nodes on this host, read from files only."""

from collections.abc import Iterable
from contextlib import suppress

from msgspec import Struct

from gact.errors import InputError, RunError
from gact.runtime.launcher.ports import is_local_address
from gact.runtime.launcher.process_locks import find_process, get_node_name, list_namespace_pids
from gact.runtime.live.status import read_status
from gact.storage.inspection import read_disk_status
from gact.transport.membership import ClusterDirectory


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
    disk: str  # a `DiskStatus` or "unreadable". It becomes "intact" once a rejoin is durable.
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
    reports = []
    for node in nodes:
        pid = find_process(cluster.path, get_node_name(node))
        status = read_status(cluster.path, node)
        reports.append(
            NodeReport(
                node=node,
                pid=pid,
                round=status.round if status else 0,
                committed_height=status.committed_height if status else 0,
                mode=status.mode if status else "baseline",
                data_directory=str(cluster.get_data_directory(node)),
                leader=status.leader if status else None,
                is_caught_up=bool(
                    pid
                    and status
                    and status.is_caught_up
                    and status.pid in list_namespace_pids(pid)
                ),
                disk=read_disk_status(cluster.get_data_directory(node)),
            )
        )
    return reports
