import signal
import socket
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import pytest

from tests.campaign.support import run_gact, write_campaign
from tests.runtime.launcher.processes import list_processes, wait_until
from tests.support.ray_environment import build_ray_environment

pytestmark = [
    pytest.mark.live,
    pytest.mark.skipif(find_spec("ray") is None, reason="Ray is not installed"),
]
CAMPAIGN = 'runtime = "sim"\n[[experiments]]\nfile = "base.toml"\nsweep = { seed = "1-200" }'
COMMAND = """
from gact.cli import main
from gact.runtime import ray_head
ray_head._HEAD_TIMEOUT_S = 10
main.main()
"""
IDLE_PROGRAM = """
import os, sys, time
from gact.runtime.ray_connection import connect_to_ray
*_, output, _, address = sys.argv
connect_to_ray(address)
os.makedirs(f"{output}/connected")
time.sleep(3)
sys.exit(7)
"""
LIVE_RUN = """
import sys
import gact
from gact.runtime import ray_head
from gact.spec.loading import build_experiment
ray_head._HEAD_TIMEOUT_S = 10
*_, output, _, address = sys.argv
live = {"data_directory": f"{output}-data"}
spec = build_experiment({"duration_s": 3, "load": {"rate_per_s": 50}, "live": live})
try:
    gact.run_experiment(spec, output, ray_address=address)
except gact.GactError as error:
    print(error)
"""


def run_with_head_loss(directory, script, pattern, fault="kill"):
    """Inject `fault` once `pattern` has a match. `script` gets the arguments of a campaign."""
    from ray.cluster_utils import Cluster

    cluster, output = Cluster(), directory / "output"
    try:
        options = {"num_cpus": 1, "object_store_memory": 80 << 20, "include_dashboard": False}
        head = cluster.add_node(node_ip_address="127.0.0.1", **options)
        servers = [head.all_processes[name][0].process for name in ("gcs_server", "raylet")]
        arguments = [
            "campaign",
            directory / "campaign.toml",
            "-o",
            output,
            "--ray",
            cluster.address,
        ]
        runner = subprocess.Popen([sys.executable, "-c", script, *arguments])
        try:
            wait_until(lambda: any(output.glob(pattern)), 240)
            if fault == "kill-runner":
                assert any((directory / "output-data").iterdir())
                runner.kill()
                wait_until(lambda: not any((directory / "output-data").iterdir()))
                wait_until(lambda: not list_processes(output))
                return 0
            if fault == "kill":
                servers[0].kill()
            for server in servers if fault == "freeze" else ():
                server.send_signal(signal.SIGSTOP)
            return runner.wait(120)
        finally:
            runner.kill()
            for server in servers:
                server.send_signal(signal.SIGCONT)
    finally:
        cluster.shutdown()


def run_scenario(directory, *arguments):
    return subprocess.run(
        [sys.executable, "-m", "tests.runtime.test_ray_connection", directory, *arguments],
        env=build_ray_environment(directory),
        cwd=Path(__file__).parents[2],
        capture_output=True,
        text=True,
    )


def test_live_run_that_loses_its_head_raises_an_error(tmp_path):
    result = run_scenario(tmp_path, LIVE_RUN, "advised/logs/load.log")
    assert result.returncode == 0, result.stderr
    assert "has not answered" in result.stdout


def test_program_exits_with_its_own_status_although_ray_is_frozen(tmp_path):
    result = run_scenario(tmp_path, f"{LIVE_RUN}sys.exit(7)", "advised/logs/load.log", "freeze")
    assert result.returncode == 7, result.stderr
    assert "has not answered" in result.stdout


def test_program_exits_although_ray_froze_just_before(tmp_path):
    result = run_scenario(tmp_path, IDLE_PROGRAM, "connected", "freeze")
    assert result.returncode == 7, result.stderr


def test_hosts_delete_the_data_of_a_killed_runner(tmp_path):
    result = run_scenario(tmp_path, LIVE_RUN, "advised/logs/load.log", "kill-runner")
    assert result.returncode == 0, result.stderr


def test_campaign_that_loses_its_head_is_incomplete_and_writes_its_tables(tmp_path):
    write_campaign(tmp_path, CAMPAIGN)
    result = run_scenario(tmp_path, COMMAND, "experiments/*/verdict.json")
    assert result.returncode == 3, result.stderr
    assert "has not answered" in result.stderr
    assert (tmp_path / "output/results.csv").exists()


def test_unreachable_head_fails_after_one_attempt(tmp_path):
    environment = build_ray_environment(tmp_path) | {"RAY_py_gcs_connect_timeout_s": "5"}
    with socket.socket() as reservation:  # it does not listen
        reservation.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reservation.getsockname()[1]}"
        arguments = [write_campaign(tmp_path), "-o", tmp_path / "output", "--ray", address]
        result = run_gact("campaign", *arguments, exit_status=3, env=environment, timeout=90)
    assert "Expected a running cluster" in result.stderr


if __name__ == "__main__":
    sys.exit(run_with_head_loss(Path(sys.argv[1]), *sys.argv[2:]))
