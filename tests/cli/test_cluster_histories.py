"""`recover` on the two histories that a restore of version 0.2.0 left in one epoch."""

import shutil
from contextlib import suppress

import pytest

import gact
from gact.consensus.messages import Proposal
from gact.core.views import get_last_round
from gact.errors import InputError
from gact.runtime.live.status import read_status
from gact.standing.recovery.commands import recover_cluster, restore_cluster
from gact.storage.files import StorageError
from gact.storage.inspection import read_disk
from gact.storage.signing import SignedRounds
from gact.transport.membership import ClusterDirectory
from tests.runtime.launcher.processes import wait_until
from tests.support.scripted_disks import read_initial_snapshot
from tests.support.standing import SHORT_ROUNDS, kill_nodes, read_values, run_command, stop_on_exit

pytestmark = pytest.mark.live
SNAPSHOTS = "--set=cluster.snapshot_interval_block_count=8"


def run_history(directory, values, *options, is_finished=lambda: True):
    with stop_on_exit(directory):
        run_command(directory, "cluster", "up", *options)
        with gact.Client(directory) as client:
            for value in values:
                client.put(b"key", value)
            client.get(b"key")
        wait_until(is_finished)


def count_skipped_rounds(directory):
    status = read_status(directory, 1)
    return status.round - status.committed_height


def create_histories(tmp_path, abandoned_values, later_values, *options, skipped_round_count=0):
    """Return a directory in which node 0 has the abandoned history, which is the higher one."""
    directory = tmp_path / "cluster"
    run_history(directory, [], "--advisor=none", *SHORT_ROUNDS, *options)
    other = ClusterDirectory(shutil.copytree(directory, tmp_path / "other"))
    if later_values:
        run_history(directory, later_values)
    min_height = read_status(directory, 1).round + 8
    if skipped_round_count:
        with stop_on_exit(directory):
            run_command(directory, "cluster", "up")
            kill_nodes(directory, [0])
            wait_until(
                lambda: (
                    count_skipped_rounds(directory)
                    > count_skipped_rounds(other.path) + skipped_round_count
                )
            )
            read_values(directory, [b"key"])
        min_height = read_status(directory, 1).committed_height + 8

    def is_finished():
        if not options:
            return read_status(other.path, 0).committed_height > min_height
        with suppress(StorageError):  # the node has removed a segment meanwhile
            state = read_disk(
                other.get_data_directory(0), other.get_disk_identity(0), SignedRounds()
            )
            heights = [item.header.height for item in state.records if isinstance(item, Proposal)]
            return min(heights, default=0) > min_height
        return False

    run_history(other.path, abandoned_values, is_finished=is_finished)
    shutil.rmtree(directory / "nodes/0")
    for name in ("nodes/0", "keys/0.signed"):
        (other.path / name).rename(directory / name)
    return directory


@pytest.mark.parametrize("options", [[], [SNAPSHOTS]], ids=["blocks", "checkpoint"])
def test_recovery_keeps_the_history_of_the_quorum_over_a_higher_one(tmp_path, options):
    directory = create_histories(tmp_path, [b"abandoned"], [b"later"], *options)
    with pytest.raises(InputError, match="conflicting histories") as error:
        recover_cluster(ClusterDirectory(directory), [], False)
    assert error.match(r"last block is in the data of nodes? [-,1-3]+\.")
    assert b"later" in read_initial_snapshot(recover_cluster(ClusterDirectory(directory), [], True))


def test_recovery_does_not_guess_if_a_checkpoint_hides_the_conflict(tmp_path):
    directory = create_histories(tmp_path, [b"abandoned"] * 4, [b"later"], SNAPSHOTS)
    try:
        result = recover_cluster(ClusterDirectory(directory), [], True)  # a timeout can expose it
        assert "the disks hold conflicting histories" in "\n".join(result.summary)
    except InputError as error:
        assert "may hold conflicting histories" in str(error)
        paths = [directory / f"nodes/{node}" for node in (1, 2, 3)]
        result = restore_cluster(directory, paths, True)
    assert b"later" in read_initial_snapshot(result)


def test_recovery_keeps_a_chain_that_extends_the_rolled_back_disks(tmp_path):
    directory = create_histories(tmp_path, [b"current"], [])
    result = recover_cluster(ClusterDirectory(directory), [], True)
    assert b"current" in read_initial_snapshot(result)


def test_later_rounds_at_lower_heights_show_which_history_ran_last(tmp_path):
    directory = create_histories(
        tmp_path, [b"abandoned"] * 6, [b"later"], SNAPSHOTS, skipped_round_count=get_last_round(4)
    )
    assert b"later" in read_initial_snapshot(recover_cluster(ClusterDirectory(directory), [], True))
