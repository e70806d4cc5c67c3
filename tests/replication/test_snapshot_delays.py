"""Nodes whose snapshots take several blocks."""

import itertools

import pytest

from gact.core.effects import Persist
from gact.node.node import Node
from gact.replication.effects import Commit, SaveCheckpoint
from gact.replication.records import SafetyRecord
from gact.state import machine, snapshots
from gact.storage.memory import MemoryDirectory
from gact.storage.store import NodeStore
from tests.storage.crashes import CRASH_KINDS, CrashError, CrashingDirectory
from tests.support.scripted_network import Disk, ScriptedNetwork


@pytest.fixture(autouse=True)
def defer_small_snapshots(monkeypatch):
    monkeypatch.setattr(machine, "MAX_BLOCKING_BYTES", 0)
    monkeypatch.setattr(machine, "_BYTES_PER_BLOCK", 60)
    monkeypatch.setattr(machine, "_BYTES_PER_PAYLOAD_BYTE", 0)


def commit_puts(network, block_count):
    for index in range(block_count):
        network.submit_requests(network.build_request(value=b"%d" % index))
        network.run_until_commits()


def create_network(**settings):
    return ScriptedNetwork(snapshot_interval_block_count=8, **settings)


def get_delay(checkpoint):
    """Return the blocks from the anchor to the one whose execution names the snapshot."""
    return checkpoint.offer.certified_header.execution.height - checkpoint.snapshot.height


@pytest.mark.parametrize("protocol", ["jolteon", "simplex"])
def test_empty_node_installs_the_snapshot_and_computes_the_same_digests(protocol):
    network = create_network(protocol=protocol)
    network.stop_node(3)
    commit_puts(network, 30)
    network.disks[3] = Disk("empty")
    network.start_node(3)
    commit_puts(network, 20)
    assert network.list_trace_events("snapshot_installed", 3)
    assert len({disk.checkpoint.snapshot for disk in network.disks}) == 1
    assert get_delay(network.disks[3].checkpoint) > 2
    assert not network.has_fork()


def test_stored_blocks_of_the_blocking_version_keep_their_digests(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("gact.consensus.proposer.snapshots", BlockingSnapshots)
        network = create_network()
        commit_puts(network, 17)
        assert get_delay(network.disks[0].checkpoint) == 0
        for node in range(4):
            network.stop_node(node)
    for node in range(4):
        network.start_node(node)
    commit_puts(network, 20)
    assert get_delay(network.disks[0].checkpoint) > 2
    assert not network.has_fork()


class BlockingSnapshots:
    FORMAT_VERSION = snapshots.BLOCKING_FORMAT_VERSION


def perform_until_crash(effects, directory):
    """Return the last vote's round that may have left, and the operation that did not happen."""
    store, voted_round, background = NodeStore(directory, segment_bytes=2000), 0, []
    try:
        store.recover()
        for effect in effects:
            if type(effect) is SaveCheckpoint:
                background.append(store.begin_checkpoint(effect.checkpoint, effect.safety))
                continue
            store.append(effect.record)
            if effect.sync:
                store.sync()
                voted_round = effect.record.voted_round
                while background:
                    background.pop()()
    except CrashError as error:
        return voted_round, str(error)
    return voted_round, None


@pytest.mark.parametrize("kind", CRASH_KINDS)
def test_crash_at_each_write_and_sync_loses_no_block_and_no_value(kind):
    network = create_network()
    commit_puts(network, 24)
    effects, commits = network.list_effects((Persist, SaveCheckpoint), 0), {}
    for commit in network.list_effects(Commit, 0):
        commits[commit.execution.height] = commit
    operations, checkpoint_heights = set(), set()
    for operation_count in itertools.count():
        directory = MemoryDirectory()
        NodeStore(directory).initialize()
        crashing = CrashingDirectory(directory, operation_count)
        voted_round, operation = perform_until_crash(effects, crashing)
        crashing.apply_crash(kind)

        recovered = NodeStore(directory).recover()
        votes = [item.voted_round for item in recovered.records if type(item) is SafetyRecord]
        assert (recovered.status, max(votes, default=0) >= voted_round) == ("intact", True)
        node = Node(0, create_network().logics[0], network.scheme.get_signer(0))
        node.start(0, recovered, b"nonce")
        tree = node.state.replica.tree
        assert max(block.round for block in tree.blocks) >= voted_round
        assert tree.committed.round >= voted_round - 2
        for item in tree.history[bool(recovered.checkpoint is None) :]:
            assert item.execution == commits[item.execution.height].execution
        operations.add(operation)
        checkpoint_heights.add(recovered.checkpoint and recovered.checkpoint.snapshot.height)
        if operation is None:
            break
    assert checkpoint_heights == {None, 8, 16}
    assert {f"{verb} checkpoint.tmp" for verb in ("open", "append", "sync", "rename")} < operations
