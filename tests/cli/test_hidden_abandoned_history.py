import shutil
from contextlib import ExitStack
from unittest.mock import patch

import pytest

from gact.consensus.messages import Proposal, Vote
from gact.errors import InputError
from gact.runtime.launcher.standing.recovery import recover_cluster
from gact.storage.disk import DiskDirectory
from gact.storage.inspection import read_data_version
from gact.storage.recovery import FIRST_SINGLE_HISTORY_VERSION, recover_directory
from tests.support.scripted_disks import (
    create_cluster,
    read_initial_snapshot,
    run_scripted_history,
    write_disk,
)


@pytest.mark.parametrize("has_current_records", [False, True])
@pytest.mark.parametrize("has_record", [False, True])
@pytest.mark.parametrize(
    ("current_nodes", "last_round"),
    [((1, 2, 3), 72), ((3,), 20)],
    ids=["later timeouts", "no abandoned vote"],
)
def test_recovery_does_not_keep_a_hidden_abandoned_history(
    tmp_path, current_nodes, last_round, has_record, has_current_records
):
    with ExitStack() as stack:
        cluster = create_cluster(tmp_path / "cluster", stack)
        shutil.rmtree(cluster.path / "nodes", ignore_errors=True)
        abandoned = run_scripted_history(cluster, [b"abandoned"] * 4, 60, stopped_nodes=[3])
        with patch("gact.storage.genesis.FORMAT_VERSION", 3):
            write_disk(cluster, abandoned, 0)
        if not has_record:  # a restore by version 0.2.0 deleted it, and a start rebuilt it
            cluster.get_signing_path(0).unlink()
        later = run_scripted_history(cluster, [b"later"], 20, stopped_nodes=[0])
        later.drop_messages(
            lambda sender, destination, message: isinstance(message, Proposal | Vote)
        )
        later.run_to_round(last_round, timeout_s=600)
        for node in current_nodes:
            write_disk(cluster, later, node)
            if not has_current_records:
                cluster.get_signing_path(node).unlink()
        try:
            if b"later" not in read_initial_snapshot(recover_cluster(cluster, [], True)):
                pytest.fail("the new epoch lacks the put that followed the restore")
        except InputError as error:
            assert "conflicting histories" in str(error)


@pytest.mark.parametrize(
    "has_record",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="its version 4 is trusted"
            ),
        ),
    ],
)
def test_start_without_a_quorum_does_not_make_an_abandoned_history_current(tmp_path, has_record):
    with ExitStack() as stack:
        cluster = create_cluster(tmp_path / "cluster", stack)
        shutil.rmtree(cluster.path / "nodes", ignore_errors=True)
        abandoned = run_scripted_history(cluster, [b"abandoned"] * 4, 60, stopped_nodes=[3])
        with patch("gact.storage.genesis.FORMAT_VERSION", 3):
            write_disk(cluster, abandoned, 0)
        if not has_record:
            cluster.get_signing_path(0).unlink()
        path = cluster.get_data_directory(0)
        recover_directory(DiskDirectory(path), cluster.get_disk_identity(0), None, is_start=True)
        assert read_data_version(path) >= FIRST_SINGLE_HISTORY_VERSION
        write_disk(cluster, run_scripted_history(cluster, [b"later"], 20, stopped_nodes=[0]), 3)
        with pytest.raises(InputError, match="conflicting histories"):
            recover_cluster(cluster, [], True)


@pytest.mark.xfail(strict=True, raises=InputError, reason="upgraded abandoned data looks the same")
def test_lost_records_of_current_data_do_not_imply_an_abandoned_history(tmp_path):
    with ExitStack() as stack:
        cluster = create_cluster(tmp_path / "cluster", stack)
        network = run_scripted_history(cluster, [b"earlier"], 14)
        write_disk(cluster, network, 3)
        network.stop_node(3)
        network.submit_requests(network.build_request(value=b"later"))
        network.run_to_round(70, timeout_s=600)
        for node in range(3):
            write_disk(cluster, network, node)
            cluster.get_signing_path(node).unlink()
        assert b"later" in read_initial_snapshot(recover_cluster(cluster, [], True))
