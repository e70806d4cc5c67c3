"""Ray's hosts were started without the variables of the runner's command."""

import os
import pickle
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path
from unittest.mock import patch

import pytest

import gact
from gact.campaign.scheduling.supervisor import CampaignObserver
from gact.runtime.checkpoint_key import build_key_variables, get_checkpoint_key
from gact.verdict.summary import load_summary
from tests.support.ray_environment import build_ray_environment

MODEL = """
import os, gact

class Model(gact.Advisor):
    def setup(self, context):
        assert os.environ["ONLY_HOST"]
        assert os.environ["CREDENTIAL"].startswith("secret")

    def advise(self, observation):
        names = "ONLY_RUNNER", "BOTH", "ONLY_HOST", "UNLISTED"
        return {"batch_limit": 1000 + sum(int(os.environ.get(name, 0)) for name in names)}
"""
CAMPAIGN = """
runtime = "sim"
[[experiments]]
name = "a"
[experiments.set]
duration_s = 3
load.rate_per_s = 100
guard.level = "off"
[experiments.set.advisor]
kind = "python"
target = "model.py:Model"
sandbox = false
environment = ["ONLY_RUNNER", "BOTH", "ONLY_HOST", "CREDENTIAL"]
"""
CREDENTIAL = "secret-of-the-runner"


def run_on_ray(directory):
    import ray
    from ray.actor import ActorMethod
    from ray.autoscaler.v2.sdk import get_cluster_status
    from ray.cluster_utils import Cluster

    class DemandObserver(CampaignObserver):
        def handle_progress(self, progress):
            demands.extend(
                get_cluster_status(cluster.address).resource_demands.placement_group_demand
            )

    def record_call(method, args=None, kwargs=None, **options):
        arguments.extend(item for item in args or () if not isinstance(item, ray.ObjectRef))
        return submit_call(method, args, kwargs, **options)

    demands, arguments, submit_call = [], [], ActorMethod._remote
    options = {"num_cpus": 1, "object_store_memory": 80 << 20, "include_dashboard": False}
    os.environ.update(BOTH="900", ONLY_HOST="4")
    cluster = Cluster()
    try:
        cluster.add_node(node_ip_address="127.0.0.1", **options)
        os.environ.update(ONLY_RUNNER="1", BOTH="2", UNLISTED="80", CREDENTIAL=CREDENTIAL)
        del os.environ["ONLY_HOST"]
        plan = gact.load_campaign(directory / "lab/campaign.toml")
        (directory / "work").mkdir()
        (directory / "work/statistics.py").write_text("raise ImportError('a file of the user')")
        os.chdir(directory / "work")
        with patch.object(ActorMethod, "_remote", record_call):
            gact.run_campaign(plan, directory / "output", None, cluster.address, DemandObserver())
        assert demands, "the second run asked the autoscaler for no core"
        sent = b"".join(pickle.dumps(item) for item in arguments if not isinstance(item, list))
        assert b"CREDENTIAL" in sent and CREDENTIAL.encode() not in sent
        keys = get_checkpoint_key(), *build_key_variables(directory / "output").values()
        assert not any(key.encode() in sent for key in keys)
        states = {group["state"] for group in ray.util.placement_group_table().values()}
        assert states == {"REMOVED"}
    finally:
        ray.shutdown()
        cluster.shutdown()


@pytest.mark.live
@pytest.mark.skipif(find_spec("ray") is None, reason="Ray is not installed")
def test_advisor_gets_the_listed_variables_of_the_runner(tmp_path):
    (tmp_path / "lab").mkdir()
    (tmp_path / "lab/model.py").write_text(MODEL)
    (tmp_path / "lab/campaign.toml").write_text(CAMPAIGN)
    command = [sys.executable, "-m", "tests.campaign.test_ray_environment", tmp_path]
    environment = build_ray_environment(tmp_path)
    subprocess.run(command, env=environment, cwd=Path(__file__).parents[2], check=True)
    summary = load_summary(tmp_path / "output/experiments/0000-a/advised")
    assert summary.advice_in_force[-1].batch_limit == 1007


if __name__ == "__main__":
    run_on_ray(Path(sys.argv[1]))
