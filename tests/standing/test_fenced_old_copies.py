"""`recover --from` on fenced copies of a cluster that an earlier release ran last."""

import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from gact.standing.fences import write_fences
from gact.standing.recovery.commands import recover_cluster
from gact.standing.upgrades import upgrade_directory
from gact.transport.membership import ClusterDirectory
from tests.support.standing import assign_free_ports

FIXTURES = Path(__file__).parents[1] / "compatibility/fixtures"


@pytest.mark.parametrize("release", ["99cec7e", "c901cd1"])
def test_fenced_copies_of_all_nodes_need_no_confirmation(tmp_path, release):
    shutil.unpack_archive(FIXTURES / f"cluster-{release}.tar.xz", tmp_path / "original")
    (path,) = tmp_path.rglob("cluster.json")
    with ExitStack() as stack:
        assign_free_ports(path.parent, stack)
        path.write_text(path.read_text().replace("127.0.0.1", "127.0.0.2", 1))
        cluster = ClusterDirectory(path.parent)
        upgrade_directory(cluster)
        write_fences(cluster, range(cluster.config.node_count))
        copy_path = shutil.copytree(cluster.path, tmp_path / "copy")
        assert "intact: 0-3." in recover_cluster(cluster, [copy_path], False).summary[0]
