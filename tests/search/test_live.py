import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import polars as pl
import pytest

import gact
from gact.search.runner import run_search
from tests.search.support import load_scenario
from tests.support.ray_environment import build_ray_environment

pytestmark = pytest.mark.live
SETTINGS = {"finalist_count": 1, "confirmation_seed_count": 2, "finding_count": 0}


def run_short_search(directory, name, ray_address=None):
    search = load_scenario(directory, duration_s=4, search=SETTINGS)
    run_search(search, directory / name, 2, worker_count=2, ray_address=ray_address)


def run_on_ray(directory):
    import ray
    from ray.cluster_utils import Cluster

    cluster = Cluster()
    try:
        options = {"object_store_memory": 80 << 20, "include_dashboard": False}
        cluster.add_node(node_ip_address="127.0.0.1", num_cpus=2, **options)
        run_short_search(directory, "ray", cluster.address)
    finally:
        ray.shutdown()
        cluster.shutdown()


@pytest.mark.skipif(find_spec("ray") is None, reason="Ray is not installed")
def test_search_on_ray_equals_the_local_one(tmp_path):
    command = [sys.executable, "-m", "tests.search.test_live", tmp_path]
    environment = build_ray_environment(tmp_path)
    subprocess.run(command, env=environment, cwd=Path(__file__).parents[2], check=True)
    run_short_search(tmp_path, "local")
    remote, local = tmp_path / "ray", tmp_path / "local"
    assert pl.read_parquet(remote / "trials.parquet").equals(
        pl.read_parquet(local / "trials.parquet")
    )
    assert (remote / "search.json").read_text() == (local / "search.json").read_text()


def test_winner_takes_effect_on_a_live_cluster(tmp_path):
    run_search(load_scenario(tmp_path, search=SETTINGS), tmp_path / "search", 18, worker_count=2)
    spec = gact.load_experiment(tmp_path / "search" / "worst.toml", {"duration_s": 6})
    verdict = gact.run_experiment(spec, tmp_path / "run", runtime="live", control=False)
    assert any(verdict.advice.effect_counts.values())
    assert not verdict.has_failed_promise


if __name__ == "__main__":
    run_on_ray(Path(sys.argv[1]))
