"""Ray's hosts have neither the plug-ins' files nor the user's stored consent."""

import os
import shutil
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import pytest

import gact
from gact.checks.run import check_run
from gact.runtime.launcher.experiment import run_live
from gact.spec.plugins.consent import CONSENT_VARIABLE, build_consent_variables, store_consent
from gact.spec.plugins.table import PluginSource, PluginsSpec
from tests.plugins.test_plugins import EXAMPLE_DIRECTORY
from tests.support.ray_environment import build_ray_environment

CAMPAIGN = 'runtime = "sim"\n[[experiments]]\nfile = "lab/experiment.toml"\nset.faults = []\n'


def run_on_ray(directory):
    import ray
    from ray.cluster_utils import Cluster

    options = {"num_cpus": 2, "object_store_memory": 80 << 20, "include_dashboard": False}
    cluster = Cluster()
    try:
        cluster.add_node(node_ip_address="127.0.0.1", **options)
        os.environ["XDG_STATE_HOME"] = str(directory / "runner-state")
        plan = gact.load_campaign(directory / "campaign.toml")
        overrides = {"duration_s": 3, "cluster.node_count": 4, "faults": []}
        overrides["live.data_directory"] = str(directory / "hosts")
        spec = gact.load_experiment(directory / "lab/experiment.toml", overrides)
        shutil.rmtree(directory / "lab")
        del os.environ[CONSENT_VARIABLE]  # a later command has only the stored consent
        gact.run_campaign(plan, directory / "campaign", None, cluster.address)
        run_live(spec, directory / "live", None, cluster.address)
        assert check_run(directory / "live").promises["NoLongWait"].status == "pass"
    finally:
        ray.shutdown()
        cluster.shutdown()


@pytest.mark.live
@pytest.mark.skipif(find_spec("ray") is None, reason="Ray is not installed")
def test_campaign_and_live_nodes_run_plugins_on_ray(tmp_path):
    shutil.copytree(EXAMPLE_DIRECTORY, tmp_path / "lab")
    (tmp_path / "campaign.toml").write_text(CAMPAIGN)
    command = [sys.executable, "-m", "tests.plugins.test_ray", tmp_path]
    environment = build_ray_environment(tmp_path)
    subprocess.run(command, env=environment, cwd=Path(__file__).parents[2], check=True)
    (path,) = (tmp_path / "campaign/experiments").glob("*/verdict.json")
    assert "SlowestTenthMs" in path.read_text()
    assert gact.load_results(tmp_path / "campaign")["status"].to_list() == ["finished"]


def test_only_given_consent_is_sent(monkeypatch):
    plugins = PluginsSpec(sources=(PluginSource(module="lab.py", text="# never loaded"),))
    expected = {CONSENT_VARIABLE: plugins.compute_digest()}
    monkeypatch.setenv(CONSENT_VARIABLE, plugins.compute_digest())
    assert build_consent_variables(plugins) == expected
    monkeypatch.setenv(CONSENT_VARIABLE, "")
    assert build_consent_variables(plugins) == {}
    store_consent(plugins.compute_digest())
    assert build_consent_variables(plugins) == expected


if __name__ == "__main__":
    run_on_ray(Path(sys.argv[1]))
