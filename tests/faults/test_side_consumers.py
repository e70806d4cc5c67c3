"""A live cluster whose advisor and metrics consumers stop reading, and then die."""

import socket
from contextlib import ExitStack, suppress

import psutil
import pytest

import gact
from gact.runtime.launcher.inspection import inspect_nodes
from gact.runtime.launcher.ports import reserve_ports
from gact.runtime.launcher.process_locks import ADVISOR_PROCESS, METRICS_PROCESS, find_process
from gact.spec.loading import build_experiment
from gact.standing.cluster import start_cluster, stop_cluster
from gact.standing.creation import create_standing_cluster
from tests.runtime.launcher.processes import has_exited, wait_until

NODES = range(4)


def assert_every_round_commits(cluster):
    """A block commits two rounds after its own, and each failed round adds to that difference."""
    min_height = max(report.committed_height for report in inspect_nodes(cluster, NODES)) + 20
    with gact.Client(cluster.path) as client:
        client.put(b"key", b"%d" % min_height)
        assert client.get(b"key") == b"%d" % min_height

    def has_lost_no_round(report):
        return report.round - 2 == report.committed_height >= min_height

    wait_until(lambda: all(map(has_lost_no_round, inspect_nodes(cluster, NODES))))
    assert {report.mode for report in inspect_nodes(cluster, NODES)} == {"baseline"}


def kill_processes(processes):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.kill()
    wait_until(lambda: all(map(has_exited, processes)))


@pytest.mark.live
def test_stopped_and_killed_consumers_cost_no_round(tmp_path):
    with ExitStack() as stack:
        [metrics_port] = reserve_ports("127.0.0.1", None, 1, stack)
        spec = build_experiment(
            {
                "cluster": {"min_round_interval_ms": 100, "base_timeout_ms": 6000},
                "guard": {"success_streak_round_count": 3},
                "advisor": {"kind": "neutral"},
                "live": {"metrics_port": metrics_port},
            }
        )
        cluster = create_standing_cluster(tmp_path / "cluster", spec)
        stack.callback(stop_cluster, cluster, NODES)
        start_cluster(cluster, spec, NODES, is_new=True)
        wait_until(lambda: {item.mode for item in inspect_nodes(cluster, NODES)} == {"advised"})

        scraper = stack.enter_context(socket.create_connection(("127.0.0.1", metrics_port)))
        scraper.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        assert scraper.recv(1) == b"H"  # the rest of the response is never read
        advisor, exporter = (
            psutil.Process(find_process(cluster.path, name) or -1)
            for name in (ADVISOR_PROCESS, METRICS_PROCESS)
        )
        consumers = [advisor, exporter, *advisor.children(recursive=True)]
        stack.callback(kill_processes, consumers)
        for process in consumers:
            process.suspend()
        assert_every_round_commits(cluster)
        assert {process.status() for process in consumers} == {psutil.STATUS_STOPPED}

        kill_processes(consumers)
        assert_every_round_commits(cluster)
