import os
import shutil
import subprocess
import sys
from contextlib import suppress
from importlib.util import find_spec
from pathlib import Path
from unittest.mock import patch

import psutil
import pytest

import gact
from gact.campaign.progress import read_progress
from gact.campaign.scheduling.supervisor import CampaignObserver
from tests.campaign.support import (
    CAMPAIGN,
    find_borderline_experiment,
    list_workers,
    write_campaign,
)
from tests.runtime.launcher.processes import wait_until
from tests.support.ray_environment import build_ray_environment

ADVISOR = """
from pathlib import Path
from unittest.mock import patch
import gact

class Model(gact.Advisor):
    def advise(self, observation):
        timeout_ms = int(Path("weights.txt").read_text())
        return {"timeout_ms": timeout_ms}
"""
ENTRIES = """
[[experiments]]
file = "base.toml"
[experiments.set.advisor]
kind = "python"
target = "model.py:Model"
files = ["weights.txt"]
latency = { p50_ms = 5 }
[[experiments]]
file = "borderline.toml"
"""


def run_with_failing_hosts(directory):
    import ray
    from ray.cluster_utils import Cluster

    from gact.campaign.backends import ray_hosts
    from gact.campaign.scheduling import supervisor

    def add_host(core_count=1):
        options = {"object_store_memory": 80 << 20, "include_dashboard": False}
        # With wait=True, it would wait for the stopped host too.
        return cluster.add_node(
            wait=False, node_ip_address="127.0.0.1", num_cpus=core_count, **options
        )

    class HostReplacingObserver(CampaignObserver):
        """The first host is lost, the second has other code, and only the third can finish."""

        def handle_progress(self, progress):
            raylet = psutil.Process(first_host.all_processes["raylet"][0].process.pid)
            if not stopped_processes and list_workers(raylet):
                # Like a host without power, stopped processes close no connection.
                for process in (*raylet.children(), raylet):
                    process.suspend()
                    stopped_processes.append(process)

        def handle_failure(self, job, failure, will_retry):
            failed_job_ids.append(job.id)
            if len(failed_job_ids) == 1:
                assert "its host was lost" in failure.message
                with patch.dict(os.environ, PYTHONPATH=str(directory / "other-code")):
                    add_host()
            elif len(failed_job_ids) == 2:
                assert "differs from the campaign's" in failure.message
                add_host()
                wait_until(lambda: len(ray.nodes()) == 4)

    ray_hosts._REFRESH_INTERVAL_S = supervisor._PROGRESS_INTERVAL_S = 0
    stopped_processes = []
    failed_job_ids = []
    cluster = Cluster()
    try:
        add_host(core_count=0)
        first_host = add_host()
        plan = gact.load_campaign(directory / "campaign.toml")
        gact.run_campaign(plan, directory / "ray", None, cluster.address, HostReplacingObserver())
        assert len(set(failed_job_ids[1:])) == len(failed_job_ids[1:])
    finally:
        ray.shutdown()
        for process in stopped_processes:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        cluster.shutdown()


@pytest.mark.live
@pytest.mark.skipif(find_spec("ray") is None, reason="Ray is not installed")
def test_lost_or_defective_host_costs_a_retry_and_digests_equal_the_local_ones(tmp_path):
    path = write_campaign(tmp_path, "replay_fraction = 0.3" + CAMPAIGN + ENTRIES)
    (tmp_path / "borderline.toml").write_text(find_borderline_experiment())
    (tmp_path / "model.py").write_text(ADVISOR)
    (tmp_path / "weights.txt").write_text("2500")
    package = shutil.copytree(Path(gact.__file__).parent, tmp_path / "other-code" / "gact")
    (package / "patch.py").touch()
    command = [sys.executable, "-m", "tests.campaign.test_ray_backend", tmp_path]
    environment = build_ray_environment(tmp_path) | {"RAY_health_check_timeout_ms": "2000"}
    subprocess.run(command, env=environment, cwd=Path(__file__).parents[2], check=True)
    gact.run_campaign(gact.load_campaign(path), tmp_path / "local")

    remote, local = (gact.load_results(tmp_path / name) for name in ("ray", "local"))
    assert read_progress(tmp_path / "ray").retry_count >= 2
    assert remote["status"].to_list() == ["finished"] * 4
    assert remote["replicate_count"][3] == local["replicate_count"][3] > 0
    assert remote["trace_digest"].equals(local["trace_digest"])
    assert remote["advised_applied_hint_count"][2] > 0
    assert "pass" in remote["promise_replay"]


if __name__ == "__main__":
    run_with_failing_hosts(Path(sys.argv[1]))
