"""A start makes the files durable that the operator has copied or moved."""

import os
import shutil
from contextlib import ExitStack
from pathlib import Path

from gact.standing.file_sync import sync_node_files
from gact.standing.recovery.commands import recover_cluster
from gact.standing.start_checks import prepare_start
from gact.transport.membership import ClusterDirectory
from tests.support.standing import assign_free_ports

FIXTURES = Path(__file__).parents[1] / "compatibility/fixtures"


def test_start_syncs_keys_settings_and_linked_data_with_their_directories(tmp_path, monkeypatch):
    shutil.unpack_archive(FIXTURES / "cluster-66a7e1c.tar.xz", tmp_path)
    with ExitStack() as stack:
        assign_free_ports(directory := tmp_path / "cluster", stack)
        cluster = recover_cluster(ClusterDirectory(directory), [], False).cluster
        prepare_start(cluster, range(4))  # the upgrade syncs some files itself
        (volume := tmp_path / "volume/data").mkdir(parents=True)
        link = cluster.get_data_directory(0).parent
        link.symlink_to(link.rename(volume / "nodes"))
        (directory / "trace/node-0").mkdir(parents=True, exist_ok=True)
        (directory / "trace/node-0/segment").touch()
        synced_inodes = set()
        monkeypatch.setattr(os, "fsync", lambda item: synced_inodes.add(os.fstat(item).st_ino))
        assert sync_node_files(cluster, range(4), timeout_s=60) == {}
        prepare_start(cluster, range(4))
    paths = [tmp_path, directory, volume.parent, *volume.parent.rglob("*")]
    for pattern in ("*.json", "keys", "keys/*", "epochs", "epochs/**/*", "trace/**/*"):
        paths += directory.glob(pattern)
    assert volume / "nodes/3/checkpoint" in paths
    assert [path for path in paths if path.stat().st_ino not in synced_inodes] == []
