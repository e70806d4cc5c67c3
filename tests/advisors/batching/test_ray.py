"""Each Ray host has replicas of its own, and the loss of a host changes no result."""

import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import pytest

import gact
from gact.campaign.scheduling.supervisor import CampaignObserver
from tests.advisors.batching.test_campaign import expected_digests, run_campaign  # noqa: F401
from tests.support.ray_environment import build_ray_environment


def run_on_ray(directory):
    import ray
    from ray.cluster_utils import Cluster

    class RemovingObserver(CampaignObserver):
        def handle_progress(self, progress):
            if hosts and sum(0 < fraction < 0.5 for fraction in progress.running.values()) == 4:
                cluster.remove_node(hosts.pop(), allow_graceful=False)

    options = {"num_cpus": 2, "object_store_memory": 80 << 20, "include_dashboard": False}
    cluster = Cluster()
    try:
        hosts = [cluster.add_node(node_ip_address="127.0.0.1", **options) for _ in range(2)][1:]
        arguments = cluster.address, RemovingObserver()
        keys = {"options": {"delay_s": 0.1}, "max_batch_size": 1, "replica_count": 2}
        run_campaign(directory, None, *arguments, retry_count=2, **keys)
        assert not hosts
    finally:
        ray.shutdown()
        cluster.shutdown()


@pytest.mark.live
@pytest.mark.skipif(find_spec("ray") is None, reason="Ray is not installed")
def test_lost_host_changes_no_result(tmp_path, expected_digests):  # noqa: F811
    command = [sys.executable, "-m", "tests.advisors.batching.test_ray", tmp_path]
    environment = build_ray_environment(tmp_path)
    subprocess.run(command, env=environment, cwd=Path(__file__).parents[3], check=True)
    assert gact.load_results(tmp_path / "output")["trace_digest"].to_list() == expected_digests


if __name__ == "__main__":
    run_on_ray(Path(sys.argv[1]))
