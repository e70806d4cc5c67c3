"""Explains why a standing cluster, or one of its nodes, does not commit."""

import logging
import os
import socket
import time
from collections.abc import Collection, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from gact.errors import GactError, InputError
from gact.runtime.launcher.inspection import UNRESPONSIVE, NodeReport
from gact.runtime.live.conflicts import CONFLICT_REMEDY, describe_conflict
from gact.runtime.live.status import read_status
from gact.spec.node_sets import format_node_set
from gact.standing.directory import read_settings
from gact.storage.genesis import GENESIS_NAME
from gact.storage.inspection import read_disk_status, read_stored_conflict
from gact.storage.signing_file import read_signing_record
from gact.transport.authentication import CHALLENGE_BYTES, PROTOCOL_NAME
from gact.transport.membership import ClusterDirectory

RESTORE_ADVICE = (
    "To return the whole cluster to a backup, stop every node and run "
    "`gact cluster recover --restore BACKUP`"
)
HALT_PREFIX = "The cluster is halted"
_STALL_TIMEOUT_COUNT = 5  # base timeouts without a commit
_MIN_CONNECT_TIMEOUT_S = 2.0
_MIN_START_ROUND_TRIP_COUNT = 4  # TCP, authentication, and the two rounds of a commit
_GREETING_TIMEOUT_S = 2.0  # after one round trip
_PROBE_THREAD_COUNT = 128
_logger = logging.getLogger(__name__)


def name_nodes(nodes: Collection[int]) -> str:
    return f"{'node' if len(nodes) == 1 else 'nodes'} {format_node_set(nodes)}"


def list_unrecorded_nodes(cluster: ClusterDirectory, nodes: Iterable[int]) -> list[int]:
    """Return those of `nodes` whose data is marked intact, but has no readable signing record."""
    unrecorded_nodes = []
    for node in nodes:
        path, identity = cluster.get_signing_path(node), cluster.get_disk_identity(node)
        is_intact = read_disk_status(cluster.get_data_directory(node)) == "intact"
        with suppress(GactError):  # the node's start reports it
            if is_intact and read_signing_record(path, identity) is None:
                unrecorded_nodes.append(node)
    return unrecorded_nodes


def warn_of_lost_disks(cluster: ClusterDirectory, nodes: Iterable[int]) -> None:
    disk_statuses = {node: read_disk_status(cluster.get_data_directory(node)) for node in nodes}
    for node in list_unrecorded_nodes(cluster, disk_statuses):
        disk_statuses[node] = "old"
    advice = {
        "empty": "; to start a new cluster instead, add --first-start",
        "old": f". {RESTORE_ADVICE}",
    }
    for status in sorted(set(disk_statuses.values()) - {"intact"}):
        _logger.warning(
            "warning: %s: the disk is lost (%s), so the node abstains until it has rejoined%s",
            name_nodes([node for node, item in disk_statuses.items() if item == status]),
            status,
            advice.get(status, ""),
        )


def list_node_warnings(cluster: ClusterDirectory, reports: Sequence[NodeReport]) -> list[str]:
    """Name the stopped nodes with a corrupt key or a conflict. A key may be on another host."""
    warnings = []
    for report in reports:
        try:
            if not report.pid and os.path.exists(cluster.get_key_path(report.node)):
                cluster.check_private_key(report.node)
        except InputError as error:
            warnings.append(f"node {report.node} cannot start: {error}")
    for node, finding in _read_conflicts(cluster, reports).items():
        warnings.append(f"node {node} cannot start: {describe_conflict(node, finding)}")
    return warnings


def _read_conflicts(cluster: ClusterDirectory, reports: Sequence[NodeReport]) -> dict[int, str]:
    """A node's process outlives its conflict while it tells its peers."""
    paths = {item.node: Path(item.data_directory) for item in reports if item.disk != UNRESPONSIVE}
    return {
        node: finding
        for node, path in paths.items()
        if (finding := read_stored_conflict(path, cluster.get_disk_identity(node)))
    }


def _has_lost_disk(report: NodeReport) -> bool:
    """Data that this user has no permission to read may be intact."""
    if report.disk == "unreadable":
        try:
            Path(report.data_directory, GENESIS_NAME).read_bytes()
        except OSError as error:
            return not isinstance(error, PermissionError)
    return report.disk != "intact"


def lacks_quorum(cluster: ClusterDirectory, reports: Sequence[NodeReport]) -> bool:
    """Return whether this host's stopped nodes and lost disks alone leave less than a quorum."""
    absent_count = sum(not report.pid or _has_lost_disk(report) for report in reports)
    return cluster.config.node_count - absent_count < cluster.config.quorum


def describe_halt(cluster: ClusterDirectory, reports: Sequence[NodeReport]) -> str | None:
    """Return the cause and the remedy, or None if this host commits or has simply been stopped."""
    if conflicts := _read_conflicts(cluster, reports):
        return f"{name_nodes(conflicts)} stopped at a conflict between logs. {CONFLICT_REMEDY}."
    config, probe_timeout_s = cluster.config, read_probe_timeout_s(cluster)
    # Several hosts may be addresses of this machine, each with its own copy of the directory.
    absent_nodes = [report.node for report in reports if not report.pid and report.disk == "empty"]
    foreign_nodes = find_listening_nodes(cluster, absent_nodes, probe_timeout_s)
    reports = [report for report in reports if report.node not in foreign_nodes]
    lost_nodes = [report.node for report in reports if _has_lost_disk(report)]
    max_lost_count = config.node_count - config.quorum
    running_nodes = [report.node for report in reports if report.pid]
    remedy = "stop every node and run `gact cluster recover`"
    if any(report.disk == "old" for report in reports):
        remedy += f". {RESTORE_ADVICE}"
    if len(lost_nodes) > max_lost_count:
        if all(report.disk == "empty" for report in reports):
            remedy += ". If these nodes have never run, use `gact cluster up --first-start`"
        return (
            f"{HALT_PREFIX}: nodes {format_node_set(lost_nodes)} have lost their disks, "
            f"and can rejoin only through a quorum of {config.quorum} nodes with intact disks. "
            f"To resume, {remedy}."
        )
    statuses = filter(None, (read_status(cluster.path, node) for node in running_nodes))
    progress_times_ns = [item.progress_time_ns for item in statuses if item.progress_time_ns]
    now_ns = time.time_ns()
    stall_us = (now_ns - max(progress_times_ns, default=now_ns)) // 1000
    is_stalled = stall_us > _STALL_TIMEOUT_COUNT * config.base_timeout_us
    if not running_nodes or not (is_stalled or lacks_quorum(cluster, reports)):
        return None
    remote_nodes = set(range(config.node_count)) - {report.node for report in reports}
    reachable_nodes = find_listening_nodes(cluster, remote_nodes, probe_timeout_s)
    causes = {
        "lost disks": lost_nodes,
        "stopped": [report.node for report in reports if not report.pid],
        "unreachable": sorted(remote_nodes - reachable_nodes),
    }
    listing = "; ".join(f"{name}: {format_node_set(ids)}" for name, ids in causes.items() if ids)
    may_be_cut_off = len(remote_nodes) >= config.quorum  # they can commit without this host
    prefix = "This host is cut off, or the cluster is halted" if may_be_cut_off else HALT_PREFIX
    text = (
        f"{prefix}: this host has committed no block for {stall_us / 1e6:.0f} s, and "
        f"a quorum is {config.quorum} connected nodes with intact disks"
        + (f" ({listing})." if listing else ".")
    )
    if remote_nodes:
        text += " `gact cluster status` on the other hosts shows their disks."
    return f"{text} If more than {max_lost_count} of all disks are lost, {remedy}."


def _get_connect_timeout_s(cluster: ClusterDirectory) -> float:
    """No round completes on a round trip above `max_timeout_us`."""
    return max(_MIN_CONNECT_TIMEOUT_S, cluster.config.max_timeout_us / 1e6)


def read_probe_timeout_s(cluster: ClusterDirectory) -> float:
    """Return the longest round trip over which `up` could succeed within `live.start_timeout_s`."""
    timeout_s = _get_connect_timeout_s(cluster)
    with suppress(GactError):  # `status` needs no settings
        start_timeout_s = read_settings(cluster).spec.live.start_timeout_s
        timeout_s = min(timeout_s, start_timeout_s / _MIN_START_ROUND_TRIP_COUNT)
    return max(_MIN_CONNECT_TIMEOUT_S, timeout_s)


def find_listening_nodes(
    cluster: ClusterDirectory, nodes: Iterable[int], probe_timeout_s: float | None = None
) -> set[int]:
    """Return those of `nodes` at whose addresses a node listens, which may be paused."""
    timeout_s = probe_timeout_s or _get_connect_timeout_s(cluster)

    def is_listening(node: int) -> bool:
        endpoint = cluster.membership.endpoints[node]
        try:
            results = socket.getaddrinfo(endpoint.host, None, type=socket.SOCK_STREAM)
        except OSError:
            return False
        return any(_may_be_node(str(result[4][0]), endpoint.port, timeout_s) for result in results)

    with ThreadPoolExecutor(_PROBE_THREAD_COUNT) as threads:
        results = {node: threads.submit(is_listening, node) for node in nodes}
    return {node for node, result in results.items() if result.result()}


def _may_be_node(address: str, port: int, connect_timeout_s: float) -> bool:
    start_s = time.monotonic()
    with suppress(OSError), socket.create_connection((address, port), connect_timeout_s) as probe:
        probe.settimeout(time.monotonic() - start_s + _GREETING_TIMEOUT_S)
        try:
            greeting = probe.recv(CHALLENGE_BYTES)[: len(PROTOCOL_NAME)]
        except TimeoutError:
            return True
        return bool(greeting) and PROTOCOL_NAME.startswith(greeting)
    return False
