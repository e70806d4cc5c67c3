import shutil
from contextlib import ExitStack
from unittest.mock import patch

import pytest

from gact.consensus.messages import Proposal, Vote
from gact.errors import InputError
from gact.runtime.launcher.standing.recovery import recover_cluster
from tests.support.scripted_disks import (
    create_cluster,
    read_initial_snapshot,
    run_scripted_history,
    write_disk,
)


@pytest.mark.parametrize("has_record", [False, True])
@pytest.mark.parametrize(
    ("current_nodes", "last_round"),
    [((1, 2, 3), 72), ((3,), 20)],
    ids=["later timeouts", "no abandoned vote"],
)
def test_recovery_does_not_keep_a_hidden_abandoned_history(
    tmp_path, current_nodes, last_round, has_record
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
        try:
            if b"later" not in read_initial_snapshot(recover_cluster(cluster, [], True)):
                pytest.fail("the new epoch lacks the put that followed the restore")
        except InputError as error:
            assert "conflicting histories" in str(error)
