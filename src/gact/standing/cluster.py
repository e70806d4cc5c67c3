"""Starts and stops a standing cluster's processes on this host."""

import logging
import os
import time
from collections.abc import Sequence
from contextlib import ExitStack, closing, suppress
from math import inf
from signal import SIGCONT, SIGKILL, SIGTERM

from gact.advisors.hosting.live.launch import AdvisorLaunch
from gact.errors import InputError, RunError
from gact.runtime.launcher.inspection import has_recovered_disk, inspect_nodes
from gact.runtime.launcher.jobs import AdvisorJob, MetricsJob, NodeJob, ProcessJob, encode_job
from gact.runtime.launcher.limits import check_host_limits
from gact.runtime.launcher.process_group import STOP_TIMEOUT_S, ProcessGroup, start_process_group
from gact.runtime.launcher.process_locks import (
    ADVISOR_PROCESS,
    METRICS_PROCESS,
    OPERATOR_PROCESS,
    SETTINGS_LOCK,
    find_process,
    get_node_name,
    hold_process_lock,
    release_process_lock,
)
from gact.runtime.launcher.provisioning import LOG_DIRECTORY
from gact.runtime.live.launch import NodeLaunch
from gact.spec.experiment import ExperimentSpec
from gact.spec.plugins.consent import require_consent
from gact.standing.advisor import has_advisor_failed
from gact.standing.directory import (
    StandingSettings,
    check_public_keys,
    is_one_host,
    read_settings,
    write_settings,
)
from gact.standing.fences import write_fences
from gact.standing.file_sync import DiskFailure, sync_node_files
from gact.standing.first_start import check_unused_disks, initialize_nodes
from gact.standing.health import (
    describe_halt,
    lacks_quorum,
    name_nodes,
    warn_of_lost_disks,
)
from gact.standing.history_check import check_one_history
from gact.standing.peer_queries import query_time_zero_ns
from gact.standing.reconfiguration import check_compatibility, update_network_constants
from gact.standing.start_checks import (
    check_node_logic,
    prepare_start,
)
from gact.standing.upgrades import upgrade_directory
from gact.storage.inspection import has_store, read_identity
from gact.transport.membership import ClusterDirectory, Endpoint

_ADVISOR_TIMEOUT_S = 10.0  # after which the nodes start without advice
_POLL_INTERVAL_S = 0.05
_STRAGGLER_TIMEOUT_S = 3.0
_logger = logging.getLogger(__name__)


def start_cluster(
    cluster: ClusterDirectory,
    spec: ExperimentSpec,
    nodes: Sequence[int],
    is_new: bool = False,
    should_wait: bool = True,
    is_first_start: bool = False,
    should_unfence: bool = False,
) -> None:
    """Start those of `nodes`, and of the services, that are not running.

    The caller has held the lock of `lock_cluster` since before it read `cluster` and `spec`.
    `is_new` says that the caller has just created the directory, which implies `is_first_start`.
    A node that fails, or does not rejoin, raises RunError after the others have been started.
    """
    require_consent(spec.plugins)
    check_compatibility(cluster, spec)
    if not is_new:
        check_public_keys(cluster)
        check_node_logic(cluster, spec)
        if is_first_start and should_unfence and not is_one_host(cluster):
            raise InputError("--first-start cannot be combined with --unfence on several hosts")
    host_node_count = len(nodes)
    disk_failures = sync_node_files(cluster, nodes, spec.live.start_timeout_s)
    failures = _describe_disk_failures(disk_failures)
    unreadable_nodes = [node for node, failure in disk_failures.items() if not failure.is_timeout]
    nodes = [node for node in nodes if node not in disk_failures]
    if not nodes:
        raise RunError("\n".join(failures))
    running = _find_processes(cluster, nodes)
    _check_limits(cluster, spec, [node for node in nodes if get_node_name(node) not in running])
    prepare_start(cluster, nodes, should_unfence, unreadable_nodes)
    check_one_history(cluster, nodes)
    with closing(start_process_group(cluster.path, cluster.path / LOG_DIRECTORY)) as group:
        settings = read_settings(cluster)
        if is_first_start:
            check_unused_disks(cluster, nodes)
            stop_cluster(cluster, nodes)  # an `up` without the option may have left them waiting
        running = _find_processes(cluster, [*nodes, *disk_failures])
        if not running:
            time_zero_ns = 0
            # Changed windows count from this start, or they could all have passed.
            if spec == settings.spec and not is_new:
                with suppress(InputError):  # a node without its key is reported below
                    time_zero_ns = query_time_zero_ns(cluster, nodes, settings.time_zero_ns)
            settings = StandingSettings(spec=spec, time_zero_ns=time_zero_ns)
            cluster = update_network_constants(cluster, spec)
        elif spec != settings.spec:
            raise InputError(f"{cluster.path}: run `gact cluster down` before changing settings")
        failed_names = _list_failed_processes(cluster, nodes)
        if survivors := _end_processes(cluster, failed_names):
            failures.append(_describe_survivors(cluster, survivors))
            nodes = [node for node in nodes if get_node_name(node) not in survivors]
        running = {name: pid for name, pid in running.items() if name not in failed_names}
        running |= survivors
        stopped_nodes = [node for node in nodes if get_node_name(node) not in running]
        if is_new or is_first_start:
            initialize_nodes(cluster, nodes, should_ask_peers=not is_new)
        service_jobs = _build_service_jobs(cluster, spec, nodes)
        jobs = {name: encode_job(service_jobs[name]) for name in service_jobs.keys() - running}
        if METRICS_PROCESS in jobs:
            group.spawn_process(METRICS_PROCESS, jobs[METRICS_PROCESS], dies_with_server=False)
        failures += _spawn_nodes(cluster, spec, stopped_nodes, is_new, group)
        failures += _wait_until_ready(group, spec.live.start_timeout_s)
        if ADVISOR_PROCESS in jobs:
            group.spawn_process(ADVISOR_PROCESS, jobs[ADVISOR_PROCESS], dies_with_server=False)
            if not group.wait_until(lambda: group.is_ready, _ADVISOR_TIMEOUT_S):
                _logger.warning("warning: the nodes run without advice until the advisor is ready")
        settings.time_zero_ns = settings.time_zero_ns or time.time_ns()
        write_settings(cluster.path, settings)
        release_process_lock(cluster.path, SETTINGS_LOCK)
        group.release_processes(settings.time_zero_ns)
        reports = inspect_nodes(cluster, stopped_nodes)
        warn_of_lost_disks(cluster, [report.node for report in reports if report.pid])
        if should_wait:
            reported_nodes = sorted([*nodes, *unreadable_nodes])
            failures += _wait_for_commits(cluster, reported_nodes, group, spec.live.start_timeout_s)
        failures += _take_failures(group)
        group.detach_processes()
    # The group reports no exit of a node that an earlier command has started.
    if dead_nodes := [report.node for report in inspect_nodes(cluster, nodes) if not report.pid]:
        failures.append(f"not running: {name_nodes(dead_nodes)}")
    if failures:
        running_count = len(nodes) - len(dead_nodes)
        summary = f"{running_count} of this host's {host_node_count} nodes keep running"
        raise RunError("\n".join([*failures, f"{summary}; see {cluster.path / LOG_DIRECTORY}"]))


def _describe_disk_failures(failures: dict[int, DiskFailure]) -> list[str]:
    return [f"node {node} cannot start: {failure.message}" for node, failure in failures.items()]


def _check_limits(cluster: ClusterDirectory, spec: ExperimentSpec, nodes: Sequence[int]) -> None:
    stored_count = sum(has_store(cluster.get_data_directory(node)) for node in nodes)
    check_host_limits(spec, len(nodes), cluster.path, stored_count)


def stop_cluster(cluster: ClusterDirectory, nodes: Sequence[int]) -> int:
    """Stop `nodes`, however they were started, and the services. Return the process count."""
    names = list(_find_processes(cluster, nodes))
    if survivors := _end_processes(cluster, names):
        raise RunError(_describe_survivors(cluster, survivors))
    return len(names)


def fence_cluster(cluster: ClusterDirectory, nodes: Sequence[int]) -> int:
    """Stop `nodes`, and refuse their later starts in this epoch. Return the process count."""
    names = list(_find_processes(cluster, nodes))
    # This ends an `up` that waits. A process that outlasts SIGKILL signs nothing more.
    survivors = _end_processes(cluster, names)
    with hold_process_lock(cluster.path, OPERATOR_PROCESS, should_wait=True):
        cluster = ClusterDirectory(cluster.path)
        upgrade_directory(cluster)  # earlier versions ignore fences
        write_fences(cluster, nodes)
        later_names = [name for name in _find_processes(cluster, nodes) if name not in survivors]
        survivors |= _end_processes(cluster, later_names)
    if survivors:
        raise RunError(f"{_describe_survivors(cluster, survivors)}; each node is fenced")
    return len(names) + len(later_names)


def _describe_survivors(cluster: ClusterDirectory, pids: dict[str, int]) -> str:
    return f"{cluster.path}: processes survived SIGKILL: {pids}"


def _end_processes(cluster: ClusterDirectory, names: Sequence[str]) -> dict[str, int]:
    """Return the pids of those that remain, because a hung volume blocks them."""
    for signal_number in (SIGTERM, SIGKILL):
        for pid in _find_pids(cluster, names).values():
            with suppress(ProcessLookupError):
                os.kill(pid, signal_number)
                os.kill(pid, SIGCONT)
        deadline_s = time.monotonic() + STOP_TIMEOUT_S
        while time.monotonic() < deadline_s:
            if not _find_pids(cluster, names):
                return {}
            time.sleep(_POLL_INTERVAL_S)
    return _find_pids(cluster, names)


def _list_failed_processes(cluster: ClusterDirectory, nodes: Sequence[int]) -> list[str]:
    """Name a failed advisor's host, and the nodes that write to deleted data directories."""
    names = [
        get_node_name(report.node)
        for report in inspect_nodes(cluster, nodes)
        if report.is_caught_up and read_identity(cluster.get_data_directory(report.node)) is None
    ]
    return [*names, ADVISOR_PROCESS] if has_advisor_failed(cluster) else names


def run_foreground_node(cluster: ClusterDirectory, node: int, is_first_start: bool = False) -> None:
    if not 0 <= node < cluster.config.node_count:
        raise InputError(
            f"{cluster.path}: unknown node id {node}; "
            f"expected --id from 0 to {cluster.config.node_count - 1}"
        )
    with ExitStack() as locks:
        # A running `up` first stores its settings. A later one finds this node, and keeps them.
        with hold_process_lock(cluster.path, SETTINGS_LOCK, should_wait=True):
            locks.enter_context(hold_process_lock(cluster.path, get_node_name(node)))
        cluster = ClusterDirectory(cluster.path)  # a recovery may have ended before the lock
        settings = read_settings(cluster)
        check_public_keys(cluster)
        cluster.check_private_key(node)
        check_node_logic(cluster, settings.spec)
        if failures := sync_node_files(cluster, [node], settings.spec.live.start_timeout_s):
            raise RunError(*_describe_disk_failures(failures))
        _check_limits(cluster, settings.spec, [node])
        prepare_start(cluster, [node])
        check_one_history(cluster, [node])
        cluster = _restore_network_constants(cluster)
        if is_first_start:
            initialize_nodes(cluster, [node], should_ask_peers=True)
        warn_of_lost_disks(cluster, [node])
        run_job = _build_node_job(cluster, settings.spec, node, is_new=False).prepare_runner()
        run_job(lambda: settings.time_zero_ns or time.time_ns())


def _build_node_job(
    cluster: ClusterDirectory, spec: ExperimentSpec, node: int, is_new: bool
) -> NodeJob:
    launch = NodeLaunch(
        node=node,
        cluster_directory=str(cluster.path),
        data_directory=str(cluster.get_data_directory(node)),
        spec=spec,
        is_first_start=is_new,
    )
    return NodeJob(launch)


def _build_service_jobs(
    cluster: ClusterDirectory, spec: ExperimentSpec, nodes: Sequence[int]
) -> dict[str, ProcessJob]:
    jobs: dict[str, ProcessJob] = {}
    if spec.advisor.kind != "none":
        launch = AdvisorLaunch(
            spec=spec,
            config=cluster.config,
            cluster_directory=str(cluster.path),
            run_directory=str(cluster.path),
            is_recorded=False,
            reporter_count=len(nodes),
        )
        jobs[ADVISOR_PROCESS] = AdvisorJob(launch)
    if spec.live.metrics_port is not None:
        endpoint = Endpoint(cluster.membership.endpoints[nodes[0]].host, spec.live.metrics_port)
        jobs[METRICS_PROCESS] = MetricsJob(str(cluster.path), tuple(nodes), endpoint)
    return jobs


def _find_processes(cluster: ClusterDirectory, nodes: Sequence[int]) -> dict[str, int]:
    return _find_pids(cluster, (*map(get_node_name, nodes), ADVISOR_PROCESS, METRICS_PROCESS))


def _find_pids(cluster: ClusterDirectory, names: Sequence[str]) -> dict[str, int]:
    return {name: pid for name in names if (pid := find_process(cluster.path, name))}


def _spawn_nodes(
    cluster: ClusterDirectory,
    spec: ExperimentSpec,
    nodes: Sequence[int],
    is_new: bool,
    group: ProcessGroup,
) -> list[str]:
    """Return a message for each node that has no usable key."""
    failures = []
    for node in nodes:
        try:
            cluster.check_private_key(node)
        except InputError as error:
            failures.append(f"node {node} cannot start: {error}")
        else:
            job = _build_node_job(cluster, spec, node, is_new)
            group.spawn_process(get_node_name(node), encode_job(job), dies_with_server=False)
    return failures


def _wait_until_ready(group: ProcessGroup, timeout_s: float) -> list[str]:
    """Return a message for each failure, which must not keep the other nodes from starting."""
    failures: list[str] = []
    deadline_s = time.monotonic() + timeout_s
    while True:
        try:
            group.wait_until_ready(max(0, round(deadline_s - time.monotonic(), 1)))
        except RunError as error:
            if not group.exits:
                return [*failures, str(error)]
        if not group.exits:
            return failures
        failures += _take_failures(group)


def _take_failures(group: ProcessGroup) -> list[str]:
    """The nodes need no advisor, whose process also ends if its script says so."""
    exits, group.exits = group.exits, []
    return [
        event.describe_failure()
        for event in exits
        if event.status and event.name != ADVISOR_PROCESS
    ]


def _wait_for_commits(
    cluster: ClusterDirectory, nodes: Sequence[int], group: ProcessGroup, timeout_s: float
) -> list[str]:
    """Wait for a new block, and for each lost disk's durable rejoin. Return the failures.

    A node with an intact disk gets only a short time after the first, because it may be one of
    the specification's faulty nodes.
    """
    failures: list[str] = []
    first_heights: dict[int, int] = {}
    committing_nodes: set[int] = set()
    lost_nodes: set[int] = set()
    starting_nodes = set(nodes)  # their disks may yet turn out to be lost
    deadline_s, grace_end_s = time.monotonic() + timeout_s, inf
    while True:
        time.sleep(_POLL_INTERVAL_S)
        group.poll_events()
        failures += _take_failures(group)
        starting_nodes = {node for node in starting_nodes if not has_recovered_disk(cluster, node)}
        reports = inspect_nodes(cluster, nodes)
        for report in reports:
            height = report.committed_height
            if report.disk != "intact":
                lost_nodes.add(report.node)
            # A commit after the status "intact" shows that the write of that status has returned.
            elif report.is_caught_up and height > first_heights.setdefault(report.node, height):
                committing_nodes.add(report.node)
        waiting_nodes = {report.node for report in reports if report.pid} - committing_nodes
        rejoining_nodes = waiting_nodes & (lost_nodes | starting_nodes)
        is_settled = (committing_nodes and not rejoining_nodes) or lacks_quorum(cluster, reports)
        now_s = time.monotonic()
        grace_end_s = min(grace_end_s, now_s + _STRAGGLER_TIMEOUT_S) if is_settled else inf
        if not waiting_nodes or now_s > min(deadline_s, grace_end_s):
            break
    if late_nodes := rejoining_nodes & lost_nodes:
        failures.append(f"{name_nodes(late_nodes)} did not rejoin after losing a disk")
    if late_nodes := rejoining_nodes - lost_nodes:
        failures.append(f"{name_nodes(late_nodes)} did not finish reading the data directory")
    if halt := describe_halt(cluster, reports):
        return [*failures, halt]
    if not committing_nodes:
        return [*failures, f"no block was committed within live.start_timeout_s = {timeout_s:g}"]
    if lagging_nodes := waiting_nodes - rejoining_nodes:
        _logger.warning("warning: %s did not catch up yet", name_nodes(lagging_nodes))
    return failures


def _restore_network_constants(cluster: ClusterDirectory) -> ClusterDirectory:
    """Make the constants in `cluster.json` follow this host's stored settings.

    An `up --set` that did not finish has changed them, and an earlier release stored fewer.
    """
    with hold_process_lock(cluster.path, SETTINGS_LOCK, should_wait=True):
        return update_network_constants(ClusterDirectory(cluster.path), read_settings(cluster).spec)
