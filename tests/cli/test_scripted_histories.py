"""`recover` on disks that no stored block links, written in virtual time."""

import shutil
from contextlib import ExitStack

import pytest

from gact.errors import InputError
from gact.runtime.launcher.standing.recovery import recover_cluster, restore_cluster
from gact.transport.membership import ClusterDirectory
from tests.support.scripted_disks import (
    create_cluster,
    read_initial_snapshot,
    run_scripted_history,
    write_disk,
)
from tests.support.standing import run_command


@pytest.fixture
def cluster(tmp_path):
    with ExitStack() as stack:
        yield create_cluster(tmp_path / "cluster", stack)


def test_recovery_is_refused_if_a_checkpoint_hides_the_conflict(cluster):
    write_disk(cluster, run_scripted_history(cluster, [b"abandoned"] * 4, 40), 0)
    later = run_scripted_history(cluster, [b"later"], 14)
    for node in (1, 2, 3):
        write_disk(cluster, later, node)
    with pytest.raises(InputError, match="may hold conflicting histories"):
        recover_cluster(cluster, [], True)
    assert not (cluster.path / "epochs").exists()
    paths = list(map(cluster.get_data_directory, (1, 2, 3)))
    assert b"later" in read_initial_snapshot(restore_cluster(cluster.path, paths, True))


def test_recovery_accepts_unfenced_copies_of_one_history_that_differ_in_age(tmp_path, cluster):
    path = cluster.path / "cluster.json"
    for node in range(4):
        path.write_text(path.read_text().replace("127.0.0.1", f"127.0.0.{node + 2}", 1))
    ignore_state = shutil.ignore_patterns("nodes", "*.signed")
    older, newer = (
        ClusterDirectory(shutil.copytree(cluster.path, tmp_path / name, ignore=ignore_state))
        for name in ("older", "newer")
    )
    network = run_scripted_history(cluster, [b"earlier"], 14)
    write_disk(older, network, 0)
    network.stop_node(3)  # each later QC has the vote of node 0
    network.submit_requests(network.build_request(value=b"later"))
    network.run_to_round(50)
    write_disk(newer, network, 1)
    with pytest.raises(InputError, match="confirm with --accept-data-loss"):
        recover_cluster(older, [newer.path], False)
    result = recover_cluster(older, [newer.path], True)
    assert "intact: 0; copied before `down --fence`: 1" in result.summary[0]
    assert b"later" in read_initial_snapshot(result)


@pytest.mark.parametrize("abandoned_round", [6, 8], ids=["lower", "higher"])
def test_conflict_names_the_disks_of_the_kept_history(cluster, abandoned_round):
    write_disk(cluster, run_scripted_history(cluster, [b"abandoned"], abandoned_round), 0)
    later = run_scripted_history(cluster, [b"later"], 7)
    for node in (1, 2, 3):
        write_disk(cluster, later, node)
    error = run_command(cluster.path, "cluster", "recover", expected_status=2)
    assert "conflicting histories" in error and "last block is in the data of nodes 1-3." in error
