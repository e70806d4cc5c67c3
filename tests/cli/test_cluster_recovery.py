"""`gact cluster recover` on live processes."""

import shutil
from contextlib import ExitStack

import pytest

import gact
from gact.standing.recovery import epochs
from gact.standing.recovery.commands import recover_cluster
from gact.transport.membership import ClusterDirectory
from tests.campaign.support import read_files
from tests.support.standing import (
    SHORT_ROUNDS,
    Hosts,
    kill_nodes,
    query_rows,
    read_values,
    run_command,
    stop_on_exit,
    wipe_nodes,
)

pytestmark = pytest.mark.live
SNAPSHOTS = "--set=cluster.snapshot_interval_block_count=16"


def put_values(directory, label):
    values = {b"%s-%d" % (label, index): label * index for index in range(6)} | {b"last": label}
    with gact.Client(directory) as client:
        for key, value in values.items():
            client.put(key, value)
    return values


def test_halted_cluster_recovers_twice_with_every_value(tmp_path):
    with stop_on_exit(tmp_path / "cluster") as directory:
        data_option = f"--set=live.data_directory={tmp_path / 'data'}"
        run_command(directory, "cluster", "up", SNAPSHOTS, data_option, *SHORT_ROUNDS)
        values = {}
        for label, lost_nodes in ((b"first", [0, 1]), (b"second", [1, 2])):
            values |= put_values(directory, label)
            wipe_nodes(directory, lost_nodes)
            assert "halted" in run_command(directory, "cluster", "up", expected_status=3)
            assert "must be stopped" in run_command(
                directory, "cluster", "recover", expected_status=2
            )
            run_command(directory, "cluster", "down")
            files = read_files(tmp_path)
            error = run_command(directory, "cluster", "recover", expected_status=2)
            assert "may be lost, but only if" in error and "at least 1 of the 2" in error
            assert read_files(tmp_path) == files
            run_command(directory, "cluster", "recover", "--accept-data-loss")
            wipe_nodes(directory, [3])  # it fetches the epoch's checkpoint, or a later one
            run_command(directory, "cluster", "up")
            assert read_values(directory, values) == values
        heights = [row["height"] for row in query_rows(directory, "log")[0]]
        assert max(heights) > ClusterDirectory(directory).config.snapshot_interval_block_count * 2
        assert query_rows(directory, "trace")[0]


def test_interrupted_recovery_changes_nothing_and_can_be_repeated(tmp_path, monkeypatch):
    with stop_on_exit(tmp_path / "cluster") as directory:
        run_command(directory, "cluster", "up", "--advisor=none", *SHORT_ROUNDS)
        values = put_values(directory, b"value")
        kill_nodes(directory, range(4))
        wipe_nodes(directory, [2])
        files = read_files(directory)

        def interrupt(*arguments):
            raise KeyboardInterrupt

        for name in (
            "create_key",
            "write_initial_checkpoint",
            "initialize_epoch_disk",
            "write_membership",
        ):
            with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
                patch.setattr(epochs, name, interrupt)
                recover_cluster(ClusterDirectory(directory), [], False)
            assert read_files(directory).items() >= files.items()
        for epoch in (1, 2):
            output = run_command(directory, "cluster", "recover")
            assert "No acknowledged command is lost" in output and f"Epoch {epoch}" in output
        run_command(directory, "cluster", "up")
        assert read_values(directory, values) == values


def test_recovery_reads_the_disks_of_other_hosts(tmp_path):
    with ExitStack() as stack:
        hosts = Hosts(tmp_path, stack, SNAPSHOTS, *SHORT_ROUNDS)
        directory = hosts.directories[0]
        hosts.start_first_time()
        hosts.run_command(0, "down")  # the recovering host's own disk lacks the values
        values = put_values(hosts.directories[1], b"value")
        for node in (1, 2):
            hosts.replace_host(node)
        source = f"--from={hosts.directories[3]}"
        error = run_command(directory, "cluster", "recover", source, expected_status=2)
        assert "node 3 must be stopped" in error
        for node in (0, 3):
            hosts.run_command(node, "down", "--fence")
        error = run_command(directory, "cluster", "recover", expected_status=2)
        assert "intact: 0; not found: 1-3" in error and "the only copies" in error
        output = run_command(directory, "cluster", "recover", source, "--accept-data-loss")
        assert "intact: 0,3; not found: 1-2" in output and "--first-start" in output
        error = run_command(directory, "cluster", "recover", source, expected_status=2)
        assert "is in epoch 1" in error
        assert not (directory / "epochs/1/nodes").exists()

        for copy in (*hosts.directories[1:], hosts.template):
            shutil.copytree(directory / "epochs", copy / "epochs")
            shutil.copy(directory / "cluster.json", copy)
        hosts.start_first_time()
        assert read_values(directory, values) == values
        hosts.replace_host(1)
        assert "the disk is lost" in hosts.run_command(1, "up").stderr
        hosts.run_command(3, "down")
        assert read_values(directory, values) == values


def test_hosts_refuse_an_epoch_that_was_recovered_from_outdated_copies(tmp_path):
    with ExitStack() as stack:
        hosts = Hosts(tmp_path, stack, *SHORT_ROUNDS)
        directory, *others = hosts.directories

        def distribute_epoch(epoch):
            for copy in others:
                shutil.copytree(directory / f"epochs/{epoch}", copy / f"epochs/{epoch}")
                shutil.copy(directory / "cluster.json", copy)

        hosts.start_first_time()
        for node in range(4):
            hosts.run_command(node, "down", "--fence")
        for node in (1, 2, 3):  # host 0 does not learn of the cancellation
            shutil.copytree(hosts.directories[node], tmp_path / f"copies/{node}")
            hosts.delete_fence(node)
            hosts.run_command(node, "up", "--no-wait")
        values = put_values(directory, b"after the copies")
        for node in (1, 2, 3):
            hosts.run_command(node, "down", "--fence")
        run_command(directory, "cluster", "recover", f"--from={tmp_path / 'copies'}")
        distribute_epoch(1)
        shutil.rmtree(hosts.directories[1] / "nodes")
        (hosts.directories[2] / "keys/2.signed").unlink()
        for node, options in ((1, ["--first-start"]), (2, ["--first-start"]), (3, [])):
            error = hosts.run_command(node, "up", "--no-wait", *options, expected_status=2).stderr
            assert "outdated copies" in error
            assert not (hosts.directories[node] / "epochs/1/nodes").exists()
        (hosts.directories[3] / "epochs/1/vote-limits.json").unlink()
        hosts.run_command(3, "up", "--no-wait", "--first-start")

        for node in range(4):
            hosts.run_command(node, "down", "--fence")
        sources = [f"--restore={path / 'nodes'}" for path in hosts.directories[2:]]
        run_command(directory, "cluster", "recover", *sources, "--accept-data-loss")
        distribute_epoch(2)
        hosts.start_first_time()
        assert read_values(directory, values) == values
