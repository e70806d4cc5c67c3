import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path
from unittest.mock import patch

import pytest

from gact.load import shards
from gact.load.outcomes import read_request_outcomes
from gact.runtime.launcher.experiment import run_live
from gact.runtime.replay.experiment import replay_run
from gact.transport.client_status import read_shard_statuses
from tests.runtime.launcher.runs import assert_promises_pass, build_fast_spec
from tests.support.ray_environment import build_ray_environment

pytestmark = pytest.mark.live


def build_spec(directory):
    load = {"rate_per_s": 500, "key_count": 20, "session_count": 8, "read_fraction": 0.5}
    faults = [{"kind": "crash", "nodes": "leader", "window_s": [1, 2]}]
    live = {"data_directory": str(directory / "hosts")}
    return build_fast_spec(4, load=load, faults=faults, live=live)


def run_three_shards(directory, ray_address=None):
    with patch.object(shards, "MAX_REQUEST_RATE_PER_S", 30):
        assert run_live(build_spec(directory), directory / "run", None, ray_address) == []


def assert_whole_load_is_recorded(directory):
    assert_promises_pass(directory / "run")
    outcomes = read_request_outcomes(directory / "run", build_spec(directory))
    assert set(outcomes.session) == set(range(8)) and outcomes.acknowledged_us.min() > 0
    assert len(read_shard_statuses(directory / "run" / "cluster")) == 3
    assert not list((directory / "run").glob("load-*"))


def test_several_load_processes_leave_one_linearizable_record(tmp_path):
    run_three_shards(tmp_path)
    assert_whole_load_is_recorded(tmp_path)


def test_run_with_home_nodes_is_replayed(tmp_path):
    spec = build_fast_spec(
        2, load={"rate_per_s": 500, "session_count": shards.MIN_HOME_SESSION_COUNT}
    )
    run_live(spec, tmp_path)
    assert_promises_pass(tmp_path)
    assert read_request_outcomes(tmp_path, spec).acknowledged_us.min() > 0
    assert replay_run(tmp_path).difference is None


def test_ray_hosts_offer_part_of_the_load(tmp_path):
    if find_spec("ray") is None:
        pytest.skip("Ray is not installed")
    command = [sys.executable, "-m", "tests.runtime.launcher.test_load_processes", tmp_path]
    environment = build_ray_environment(tmp_path)
    subprocess.run(command, env=environment, cwd=Path(__file__).parents[3], check=True)
    assert_whole_load_is_recorded(tmp_path)


def run_on_two_hosts(directory):
    import ray
    from ray.cluster_utils import Cluster

    from gact.runtime.launcher.ray_hosts import RayHosts

    options = {"num_cpus": 1, "object_store_memory": 80 << 20, "include_dashboard": False}
    cluster, local_counts, assign_shards = Cluster(), [], RayHosts.assign_shards

    def count_local_shards(hosts, ranges):
        local_counts.append(len(local := assign_shards(hosts, ranges)))
        return local

    try:
        for address in ("127.0.0.1", "127.0.0.2"):
            cluster.add_node(node_ip_address=address, **options)
        with patch.object(RayHosts, "assign_shards", count_local_shards):
            run_three_shards(directory, cluster.address)
        assert local_counts[0] < 3
    finally:
        ray.shutdown()
        cluster.shutdown()


if __name__ == "__main__":
    run_on_two_hosts(Path(sys.argv[1]))
