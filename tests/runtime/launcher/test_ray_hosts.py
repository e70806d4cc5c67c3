import os
import signal
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path
from unittest.mock import patch

import psutil
import pytest

from gact.checks.run import check_run
from gact.evidence.documents import read_document
from gact.evidence.manifest import read_manifest
from gact.runtime.launcher.experiment import HOSTS_FILE, HostReports, run_live
from gact.runtime.launcher.ray_agent import RayAgent
from tests.runtime.launcher.processes import list_processes, wait_until
from tests.runtime.launcher.runs import assert_promises_pass, build_fast_spec, list_event_nodes
from tests.support.ray_environment import build_ray_environment


def run_with_host_loss(directory, returning_cpu_count):
    import ray
    from ray.cluster_utils import Cluster

    options = {"num_cpus": 1, "object_store_memory": 80 << 20, "include_dashboard": False}
    cluster = Cluster()
    try:
        cluster.add_node(node_ip_address="127.0.0.1", **options)
        workers = [cluster.add_node(node_ip_address="127.0.0.2", **options)]

        def restart_worker(fraction):
            if fraction > 0.1 and workers:
                cluster.remove_node(workers.pop(), allow_graceful=False)
                options["num_cpus"] = returning_cpu_count
                cluster.add_node(node_ip_address="127.0.0.2", wait=False, **options)

        live = {"data_directory": str(directory / "hosts")}
        spec = build_fast_spec(20, live=live, advisor={"kind": "good"})
        run_live(spec, directory / "run", restart_worker, cluster.address)
    finally:
        ray.shutdown()
        cluster.shutdown()


@pytest.mark.live
@pytest.mark.parametrize("returning_cpu_count", ["1", "0"])
def test_run_survives_the_loss_of_a_host_that_every_quorum_needs(tmp_path, returning_cpu_count):
    if find_spec("ray") is None:
        pytest.skip("Ray is not installed")
    environment = build_ray_environment(tmp_path)
    command = [
        sys.executable,
        "-m",
        "tests.runtime.launcher.test_ray_hosts",
        tmp_path,
        returning_cpu_count,
    ]
    subprocess.run(command, env=environment, cwd=Path(__file__).parents[3], check=True)
    (fault,) = read_manifest(tmp_path / "run").faults
    assert (fault.index, fault.kind, fault.nodes) == (-1, "power_loss", (2, 3))
    assert fault.end_us is not None
    reports = read_document(tmp_path / "run" / HOSTS_FILE, HostReports).hosts
    assert [report.nodes for report in reports] == ["0-1", "2-3", "2-3"]
    assert_promises_pass(tmp_path / "run")
    assert list_event_nodes(tmp_path / "run", "rejoined") == [2, 3]
    assert list((tmp_path / "hosts").iterdir()) == []
    wait_until(lambda: not list_processes(tmp_path))


def run_with_agent_loss(directory):
    import ray
    from ray.cluster_utils import Cluster

    from gact.runtime.launcher.ray_host import RayHost

    def kill_agent(fraction):
        if fraction > 0.1 and not nice_values:
            processes = psutil.Process(head.all_processes["raylet"][0].process.pid).children()
            (agent,) = (item for item in processes if "RayAgent" in " ".join(item.cmdline()))
            nice_values.extend(item.nice() for item in agent.children(recursive=True))
            agent.kill()

    def start_failing_replacement(host, start_replacement=RayHost._start_replacement):
        """Its constructor cannot create a data directory below a file."""
        spec, _, *arguments = host._agent_arguments
        host._agent_arguments = spec, str(directory / "ray_bootstrap_config.yaml/data"), *arguments
        return start_replacement(host)

    cluster, nice_values = Cluster(), []
    try:
        options = {"num_cpus": 1, "object_store_memory": 80 << 20, "include_dashboard": False}
        head = cluster.add_node(node_ip_address="127.0.0.1", **options)
        live = {"data_directory": str(directory / "hosts"), "host_return_timeout_s": 1}
        spec = build_fast_spec(10, live=live, drain_timeout_s=1)
        with patch.object(RayHost, "_start_replacement", start_failing_replacement):
            run_live(spec, directory / "run", kill_agent, cluster.address)
        assert len(nice_values) >= 4 and set(nice_values) == {os.nice(0)}
    finally:
        ray.shutdown()
        cluster.shutdown()


@pytest.mark.live
def test_host_whose_agent_cannot_restart_fails_no_promise_and_keeps_no_data(tmp_path):
    if find_spec("ray") is None:
        pytest.skip("Ray is not installed")
    command = [sys.executable, "-m", "tests.runtime.launcher.test_ray_hosts", tmp_path]
    environment = build_ray_environment(tmp_path)
    subprocess.run(command, env=environment, cwd=Path(__file__).parents[3], check=True)
    (report,) = read_document(tmp_path / "run" / HOSTS_FILE, HostReports).hosts
    assert "did not return" in report.warnings[0]
    promises = check_run(tmp_path / "run").promises
    assert promises["durability"].status == "not_checked"
    assert "fail" not in {result.status for result in promises.values()}
    assert list((tmp_path / "hosts").iterdir()) == []


SURVIVING_NODE = """
import pathlib, sys
from gact.runtime.launcher.process_locks import hold_process_lock
with hold_process_lock(pathlib.Path(sys.argv[1]), "node 1"):
    print(flush=True)
    sys.stdin.read()
"""


def test_agent_ends_the_nodes_of_the_agent_that_it_replaces(tmp_path):
    (cluster_path := tmp_path / "host/cluster").mkdir(parents=True)
    spec = build_fast_spec(1, live={"data_directory": str(tmp_path)})
    command = [sys.executable, "-c", SURVIVING_NODE, cluster_path]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, start_new_session=True, **pipes) as node:
        node.stdout.readline()
        RayAgent(spec, "host", "127.0.0.1", range(2)).close()
        assert node.wait(5) == -signal.SIGKILL


if __name__ == "__main__":
    if len(sys.argv) == 2:
        run_with_agent_loss(Path(sys.argv[1]))
    else:
        run_with_host_loss(Path(sys.argv[1]), int(sys.argv[2]))
