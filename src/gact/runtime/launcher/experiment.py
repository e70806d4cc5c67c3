"""One arm of an experiment on live processes."""

import logging
import time
from collections import ChainMap
from collections.abc import Callable
from contextlib import ExitStack
from itertools import chain, islice
from pathlib import Path

from gact.advisors.hosting.live.launch import AdvisorLaunch
from gact.evidence.documents import Document, write_document
from gact.evidence.manifest import Manifest, write_manifest
from gact.load.shards import list_shards, merge_shards
from gact.runtime.launcher.advisor_host import AdvisorHost
from gact.runtime.launcher.host_agent import HostAgent
from gact.runtime.launcher.hosts import HostReport, Hosts
from gact.runtime.launcher.limits import raise_descriptor_limit
from gact.runtime.launcher.load_processes import LoadProcesses
from gact.runtime.launcher.provisioning import (
    CLUSTER_DIRECTORY,
    LOOPBACK_ADDRESS,
    list_host_indexes,
    provision_cluster,
)
from gact.runtime.launcher.saturation import (
    find_load_saturation,
    find_saturation,
    list_transition_times_us,
)
from gact.runtime.launcher.timeline import Timeline
from gact.runtime.protocol import describe_protocol
from gact.runtime.ray_connection import connect_to_ray
from gact.runtime.suspensions import SuspensionMonitor
from gact.spec.experiment import ExperimentSpec
from gact.trace.compaction import compact_journals
from gact.transport.clock import Clock
from gact.transport.congestion_control import list_algorithm_warnings

HOSTS_FILE = "hosts.json"
_START_DELAY_NS = 500_000_000  # for the release to arrive
_logger = logging.getLogger(__name__)


class HostReports(Document, kw_only=True):
    format_version: int = 3
    hosts: list[HostReport]


def run_live(
    spec: ExperimentSpec,
    run_directory: Path,
    report_progress: Callable[[float], None] | None = None,
    ray_address: str | None = None,
) -> list[str]:
    """Leave the run's evidence and manifest in `run_directory`, and describe any host failures.

    The advisor runs on this host. With `ray_address`, the nodes and part of a large load run on
    Ray's hosts.
    """
    start_s, start_cpu_s = time.monotonic(), time.process_time()
    run_directory = run_directory.absolute()
    raise_descriptor_limit(spec)
    with ExitStack() as stack:
        hosts, local_address = _open_hosts(spec, run_directory, ray_address)
        stack.callback(hosts.close)
        endpoints = hosts.reserve_endpoints()
        cluster = provision_cluster(spec, run_directory / CLUSTER_DIRECTORY, endpoints)
        load = LoadProcesses(spec, run_directory, hosts.assign_shards(list_shards(spec)))
        stack.callback(load.group.close)
        advisor = None
        if spec.advisor.kind != "none":
            advisor = AdvisorHost(
                AdvisorLaunch(
                    spec=spec,
                    config=cluster.config,
                    cluster_directory=str(cluster.path),
                    run_directory=str(run_directory),
                    bind_host=local_address,
                )
            )
            stack.callback(advisor.stop)
        load.spawn_processes()
        hosts.start_nodes()
        load.group.wait_until_ready(spec.live.start_timeout_s)
        resources = {"start_s": time.monotonic() - start_s}

        groups = [load.group, advisor.group] if advisor else [load.group]
        suspensions = SuspensionMonitor(
            spec, lambda: ChainMap(*(group.list_unpaused_pids() for group in groups))
        )
        suspensions.start_sampling()
        stack.callback(suspensions.stop_sampling)
        time_zero_ns = time.time_ns() + _START_DELAY_NS
        hosts.release_nodes(time_zero_ns)
        load.group.release_processes(time_zero_ns)
        timeline = Timeline(spec, cluster.config, hosts, Clock(time_zero_ns))
        timeline.sleep_until(0)
        if advisor is not None:
            advisor.start_clock()
        end_us = timeline.run_until_drained(load, report_progress)
        failures = suspensions.stop_sampling()
        resources["load_cpu_s"] = sum(report.cpu_s for report in timeline.load_reports)
        resources["advisor_cpu_s"] = advisor.get_cpu_s() if advisor is not None else 0.0
        reports = hosts.stop_nodes()

    failures += [f"{text} ({report.address})" for report in reports for text in report.failures]
    warnings = [warning for report in reports for warning in report.warnings]
    if len({report.address for report in reports}) > 1:
        actual_names = {report.congestion_control for report in reports} - {""}
        warnings += list_algorithm_warnings(spec.network.congestion_control, actual_names)
    for warning in warnings:
        _logger.warning("warning: %s", warning)
    write_document(run_directory / HOSTS_FILE, HostReports(hosts=reports))
    merge_shards(spec, run_directory)
    trace = compact_journals(run_directory, spec.cluster.node_count)
    resources |= _summarize_resources(reports, end_us)
    resources["runner_cpu_s"] = time.process_time() - start_cpu_s
    unscheduled_faults = [fault for report in reports for fault in report.unscheduled_faults]
    faults = (*timeline.fault_log.list_records(), *unscheduled_faults)
    transitions_us = list_transition_times_us(spec, faults)
    saturation = [sign for host in reports for sign in find_saturation(host, transitions_us)]
    load_samples = chain.from_iterable(report.samples for report in timeline.load_reports)
    signs = (find_load_saturation(samples, transitions_us) for samples in load_samples)
    saturation += islice(chain.from_iterable(signs), 1)
    manifest = Manifest(
        runtime="live",
        spec=spec,
        protocol=describe_protocol(spec, list_host_indexes(endpoints)),
        end_us=end_us,
        trace=trace,
        faults=faults,
        wall_s=time.monotonic() - start_s,
        cpu_s=sum(value for name, value in resources.items() if name.endswith("_cpu_s")),
        resources=resources,
        saturation=(*saturation, *failures),
        runtime_details={"warnings": warnings, "placement": _describe_placement(reports)},
    )
    write_manifest(run_directory, manifest)
    return failures


def _open_hosts(
    spec: ExperimentSpec, run_directory: Path, ray_address: str | None
) -> tuple[Hosts, str]:
    """Return the hosts, and the address at which they reach this one."""
    if ray_address is None:
        nodes = range(spec.cluster.node_count)
        return HostAgent(spec, run_directory, LOOPBACK_ADDRESS, nodes), LOOPBACK_ADDRESS
    connect_to_ray(ray_address)
    from gact.runtime.launcher.ray_hosts import RayHosts

    hosts = RayHosts(spec, run_directory)
    return hosts, hosts.local_address


def _describe_placement(reports: list[HostReport]) -> str:
    """Omit the addresses: a resumed campaign may get other machines of the same size."""
    core_counts: dict[str, int] = {}
    for report in reports:  # a host that was lost has several, and one of them may be empty
        core_counts[report.nodes] = max(core_counts.get(report.nodes, 0), report.core_count)
    return ", ".join(f"nodes {nodes} on {count} cores" for nodes, count in core_counts.items())


def _summarize_resources(reports: list[HostReport], end_us: int) -> dict[str, float]:
    samples = [sample for report in reports for sample in report.samples]
    node_cpu_s = sum(report.node_cpu_s for report in reports)
    return {
        "host_count": len({report.address for report in reports}),
        "node_cpu_s": node_cpu_s,
        "node_core_count": node_cpu_s * 1e6 / end_us,
        "launcher_cpu_s": sum(report.launcher_cpu_s for report in reports),
        "peak_node_resident_bytes": max(report.peak_node_resident_bytes for report in reports),
        "peak_node_memory_bytes": max((sample.node_memory_bytes for sample in samples), default=0),
        "peak_node_disk_bytes": max((sample.node_disk_bytes for sample in samples), default=0),
    }
