"""Prometheus metrics. The exporter never contacts a node, so a slow scraper cannot delay one."""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

import psutil
from prometheus_client import CollectorRegistry, Metric, start_http_server
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

from gact.errors import RunError
from gact.runtime.launcher.inspection import NodeReport, inspect_nodes
from gact.runtime.launcher.monitor import measure_disk_usage
from gact.transport.listen_addresses import resolve_listen_address
from gact.transport.membership import ClusterDirectory, Endpoint

_DESCRIPTIONS = {
    "up": "1 if the node's process is running.",
    "round": "The node's current round.",
    "committed_height": "The height of the node's last committed block.",
    "advised": "1 if the node's guard is in advised mode.",
    "leader": "1 if the node leads its current round.",
    "caught_up": "1 if the node has caught up since its start.",
    "disk_bytes": "The space that the node's data directory occupies.",
    "resident_memory_bytes": "The resident set size of the node's process.",
    "cpu_seconds_total": "The CPU time of the node's process.",
}


class NodeCollector:
    def __init__(self, cluster: ClusterDirectory, nodes: Sequence[int]) -> None:
        self._cluster = cluster
        self._nodes = nodes

    def describe(self) -> Iterable[Metric]:
        """The registry needs the names to answer a request with `name[]`."""
        return _create_families().values()

    def collect(self) -> Iterable[Metric]:
        families = _create_families()
        for report in inspect_nodes(self._cluster, self._nodes):
            for name, value in _measure_node(report).items():
                families[name].add_metric([str(report.node)], value)
        return families.values()


def start_metrics_server(
    cluster: ClusterDirectory, nodes: Sequence[int], endpoint: Endpoint
) -> None:
    registry = CollectorRegistry()
    registry.register(NodeCollector(cluster, nodes))
    try:
        start_http_server(endpoint.port, resolve_listen_address(endpoint.host)[1], registry)
    except OSError as error:
        raise RunError(f"live.metrics_port = {endpoint.port}: {error.strerror}") from error


def _create_families() -> dict[str, CounterMetricFamily | GaugeMetricFamily]:
    return {
        name: (CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily)(
            f"gact_node_{name}", description, labels=["node"]
        )
        for name, description in _DESCRIPTIONS.items()
    }


def _measure_node(report: NodeReport) -> dict[str, float]:
    is_running = report.pid is not None
    values: dict[str, float] = {
        "up": is_running,
        "round": report.round,
        "committed_height": report.committed_height,
        "advised": is_running and report.mode == "advised",
        "leader": is_running and report.leader == report.node,
        "caught_up": report.is_caught_up,
    }
    with suppress(OSError, psutil.Error):  # the disk was removed, or the process exited
        values["disk_bytes"] = measure_disk_usage(Path(report.data_directory))
        if is_running:
            process = psutil.Process(report.pid)
            times = process.cpu_times()
            values["cpu_seconds_total"] = times.user + times.system
            values["resident_memory_bytes"] = process.memory_info().rss
    return values
