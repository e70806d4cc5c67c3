"""The request size limit in a directory in which no `gact cluster up` has succeeded."""

import shutil
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from gact.errors import InputError
from gact.runtime.launcher.jobs import NodeJob
from gact.runtime.launcher.process_locks import SETTINGS_LOCK, release_process_lock
from gact.spec.experiment import compute_max_admitted_bytes
from gact.spec.loading import build_experiment
from gact.standing.cluster import run_foreground_node, start_cluster
from gact.standing.creation import create_standing_cluster
from gact.standing.directory import StandingSettings, lock_cluster, read_settings, write_settings
from gact.standing.reconfiguration import update_network_constants
from gact.transport.membership import ClusterDirectory
from tests.runtime.launcher.processes import wait_until
from tests.support.standing import assign_free_ports

FIXTURES = Path(__file__).parents[1] / "compatibility/fixtures"


def test_created_directory_has_the_request_size_limit(tmp_path):
    spec = build_experiment({"network": {"ingress_mbit_per_s": 1}})
    cluster = create_standing_cluster(tmp_path / "cluster", spec)
    assert cluster.config == ClusterDirectory(cluster.path).config
    assert cluster.config.max_admitted_bytes == compute_max_admitted_bytes(spec)


@pytest.mark.parametrize("release", ["99cec7e", "c901cd1"])
def test_foreground_node_stores_the_limit_of_an_earlier_directory(tmp_path, release):
    shutil.unpack_archive(FIXTURES / f"cluster-{release}.tar.xz", tmp_path)
    with ExitStack() as stack, patch.object(NodeJob, "prepare_runner"):
        assign_free_ports(tmp_path / "cluster", stack)
        run_foreground_node(ClusterDirectory(tmp_path / "cluster"), 0)
    cluster = ClusterDirectory(tmp_path / "cluster")
    expected = compute_max_admitted_bytes(read_settings(cluster).spec)
    assert cluster.config.max_admitted_bytes == expected
    assert not cluster.membership.has_single_history


@pytest.mark.parametrize(("stored_mbit_per_s", "refused_mbit_per_s"), [(1, 1000), (1000, 1)])
def test_foreground_node_discards_the_constants_of_a_refused_start(
    tmp_path, stored_mbit_per_s, refused_mbit_per_s
):
    spec = build_experiment({"network": {"bandwidth_mbit_per_s": stored_mbit_per_s}})
    cluster = create_standing_cluster(tmp_path / "cluster", spec)
    spec = read_settings(cluster).spec
    spec = replace(spec, network=replace(spec.network, bandwidth_mbit_per_s=refused_mbit_per_s))
    refusal = patch(f"{start_cluster.__module__}.check_host_limits", side_effect=InputError("low"))
    with refusal, pytest.raises(InputError, match=r"^low$"):
        start_cluster(cluster, spec, range(4))
    with patch.object(NodeJob, "prepare_runner"):
        run_foreground_node(ClusterDirectory(cluster.path), 0)
    assert ClusterDirectory(cluster.path).config == cluster.config


NODE_PROGRAM = """
import sys
from unittest.mock import patch
from gact.standing.cluster import ClusterDirectory, NodeJob, run_foreground_node
with patch.object(NodeJob, "prepare_runner", autospec=True) as prepare_runner:
    run_foreground_node(ClusterDirectory(sys.argv[1]), 0)
print(prepare_runner.call_args.args[0].launch.spec.network.bandwidth_mbit_per_s)
"""


def is_waiting_for_lock(process):
    lines = map(str.split, Path("/proc/locks").read_text().splitlines())
    return any("->" in fields and str(process.pid) in fields for fields in lines)


def test_foreground_node_uses_the_settings_and_constants_of_a_running_start(tmp_path):
    path = create_standing_cluster(tmp_path / "cluster", build_experiment({})).path
    spec = build_experiment({"network": {"bandwidth_mbit_per_s": 1}})
    with ExitStack() as locks:
        expected = update_network_constants(lock_cluster(path, locks), spec).config
        node = subprocess.Popen([sys.executable, "-c", NODE_PROGRAM, path], stdout=subprocess.PIPE)
        wait_until(lambda: node.poll() is not None or is_waiting_for_lock(node))
        write_settings(path, StandingSettings(spec=spec))
        release_process_lock(path, SETTINGS_LOCK)  # `up` goes on to wait for a commit
        assert node.communicate(timeout=60)[0].strip() == b"1.0"
    assert ClusterDirectory(path).config == expected
