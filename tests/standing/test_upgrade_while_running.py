import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from gact.errors import InputError
from gact.standing import upgrades
from gact.transport.membership import ClusterDirectory
from tests.support.standing import assign_free_ports

FIXTURES = Path(__file__).parents[1] / "compatibility/fixtures"


def test_upgrade_gives_no_signing_record_to_a_running_node(tmp_path, monkeypatch):
    shutil.unpack_archive(FIXTURES / "cluster-99cec7e.tar.xz", tmp_path)
    listening_nodes = {2}
    monkeypatch.setattr(upgrades, "find_process", lambda *_: 1)
    monkeypatch.setattr(upgrades, "find_listening_nodes", lambda *_: listening_nodes)
    with ExitStack() as stack:
        assign_free_ports(tmp_path / "cluster", stack)
        cluster = ClusterDirectory(tmp_path / "cluster")
        with pytest.raises(InputError, match="earlier version still runs node 2"):
            upgrades.upgrade_directory(cluster)
        assert not list(cluster.path.glob("keys/*.signed"))
        listening_nodes.clear()  # foreground nodes hold their locks while they wait for the upgrade
        upgrades.upgrade_directory(cluster)
        assert len(list(cluster.path.glob("keys/*.signed"))) == 4
