"""The request size limit in a directory in which no `gact cluster up` has run."""

import shutil
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

import pytest

from gact.runtime.launcher.jobs import NodeJob
from gact.runtime.launcher.standing.cluster import run_foreground_node
from gact.runtime.launcher.standing.directory import create_standing_cluster, read_settings
from gact.spec.experiment import compute_max_admitted_bytes
from gact.spec.loading import build_experiment
from gact.transport.membership import ClusterDirectory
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
