"""Random schedules for the rule by which a node concludes that a peer has another log.

    python -m tests.support.conflict_schedules --count 5000 --workers 32

An even index stays within f faults, and an odd one rolls back a quorum of hosts.
"""

import argparse
import re
import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from copy import deepcopy
from itertools import product
from pathlib import Path
from random import Random

from gact.consensus.restart.epochs import SurvivingBlocks
from gact.durable_files import open_unsynced_directory
from gact.errors import InputError
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.restart import ConflictNotice
from gact.replication.messages.rounds import Vote
from gact.replication.messages.sync import SyncResponse
from gact.standing.recovery.commands import recover_cluster, restore_cluster
from tests.support.scripted_disks import (
    create_cluster,
    create_network,
    read_initial_snapshot,
    write_disk,
)
from tests.support.scripted_network import Disk, ScriptedNetwork

SHAPES = list(product((4, 5, 6, 7, 8, 9), ("jolteon", "simplex")))
PUT_VALUE = b"acknowledged"


def list_stopped_nodes(network):
    return [node for node, disk in enumerate(network.disks) if disk.conflict]


def certify_rivals(network, height):
    """Certify two blocks at `height`, and commit the earlier one. Return the other's response."""

    def has_reached(node):
        return network.get_replica(node).tree.tip.height >= height

    network.drop_messages(lambda sender, destination, message: has_reached(sender))
    network.run_until(lambda: sum(map(has_reached, network.nodes)) == 2, 600)
    trees = {node: network.get_replica(node).tree for node in filter(has_reached, network.nodes)}
    proposer = max(trees, key=lambda node: trees[node].tip.round)
    network.drop_messages(lambda sender, destination, message: sender == proposer)
    network.run_until(lambda: max(map(network.get_height, network.nodes)) > height, 600)
    network.drop_messages(lambda sender, destination, message: False)
    return SyncResponse((trees[proposer].tip.proposal,), trees[proposer].tip_qc)


def _list_answers(network):
    """Return what the nodes could answer to sync queries now."""
    trees = [network.get_replica(node).tree for node in network.nodes]
    answers = [tree.checkpoint.offer for tree in trees if tree.checkpoint]
    for item in dict.fromkeys(tree.build_generation() for tree in trees):
        starts = range(len(item.blocks))
        answers += [SyncResponse(item.blocks[start:], item.last_qc) for start in starts]
    return answers


def run_late_responses(random, node_count, protocol):
    """No node may stop while f of them return with old disks, and get old answers unasked.

    The outcome says whether such a node has installed a snapshot whose anchor has a later rival.
    """
    interval = random.choice([6, 8])
    network = ScriptedNetwork(node_count, protocol=protocol, snapshot_interval_block_count=interval)
    network.run_until_commits(1)
    images, height = deepcopy(network.disks), interval * 2 - random.choice([0, 0, 0, 1])
    network.submit_requests(network.build_request())
    network.run_until_commits(random.randint(1, 3))
    answers = _list_answers(network)
    rival = certify_rivals(network, height)
    answers += _list_answers(network)
    network.run_until_commits(random.randint(2, 3))
    answers += _list_answers(network)
    faulty_nodes = random.sample(range(node_count), network.config.f)
    for node in faulty_nodes:
        network.disks[node] = random.choice([images[node], Disk("empty")])
        network.start_node(node)
    has_ancestor_anchor, loss_fraction = False, random.choice([0, 0.5, 1, 1])
    replay_count = random.choice([0, 0, 2])  # the old answers can make a snapshot unnecessary

    def is_lost(sender, destination, message):
        """A node then has no block yet after the snapshot that it installs."""
        is_listing = isinstance(message, SyncResponse) and destination in faulty_nodes
        is_block = is_listing or (isinstance(message, Proposal) and destination in faulty_nodes)
        return is_block and random.random() < loss_fraction

    network.drop_messages(is_lost)
    for _ in range(40):
        network.run_for(0.05)
        for node in {*faulty_nodes, random.randrange(node_count)}:
            committed, header = network.get_replica(node).tree.committed, rival.proposals[0].header
            has_ancestor_anchor |= committed.height == height and committed.round < header.round
            for message in (rival, *random.sample(answers, replay_count), ConflictNotice()):
                network.deliver(random.choice(faulty_nodes), node, message)
    network.drop_messages(lambda sender, destination, message: False)
    assert not list_stopped_nodes(network), "a node has stopped within f faults"
    network.run_until_commits(2, 600)
    assert not list_stopped_nodes(network) and not network.has_fork()
    return "ancestor anchor" if has_ancestor_anchor else "other anchor"


def put_beside_abandoned_history(network, writers, restored_nodes, block_count, is_hidden=True):
    """Let `writers` run, roll `restored_nodes` back, and commit a put on those alone.

    If `is_hidden`, the abandoned history leads in failed rounds and in the put's session.
    """
    network.run_until_commits(2)
    images, put = deepcopy(network.disks), network.build_request(value=PUT_VALUE)
    for node in set(network.nodes) - set(writers):
        network.stop_node(node)
    network.reset_sessions()
    if is_hidden:
        network.submit_requests(*(network.build_request(value=b"abandoned") for _ in range(3)))
        network.drop_messages(lambda sender, destination, message: isinstance(message, Vote))
        network.run_to_round(network.config.views.get_last_round(16), 600)
        network.drop_messages(lambda sender, destination, message: False)
    network.run_until_commits(block_count, 600)
    network.drop_messages(lambda sender, destination, message: True)
    network.run_for(0.1)
    network.drop_messages(lambda sender, destination, message: False)
    for node in writers:
        network.stop_node(node)
    for node in restored_nodes:
        network.disks[node] = images[node]
        network.start_node(node)
    network.run_until_commits(1, 600)
    network.submit_requests(put)
    network.run_until(lambda: all(has_put(network, node, put) for node in restored_nodes), 600)
    return put


def has_put(network, node, put):
    return network.get_replica(node).tree.committed.heads[0].request_digest == put.digest


def recover_as_printed(cluster):
    """Return the first snapshot of the epoch that results if the operator follows `recover`."""
    try:
        return read_initial_snapshot(recover_cluster(cluster, [], True))
    except InputError as error:
        text = str(error)
    if paths := re.findall(r"--restore (/\S+)", text):
        return read_initial_snapshot(restore_cluster(cluster.path, list(map(Path, paths)), True))
    # The operator knows which nodes have run since the rollback.
    groups = re.findall(r"(?:chain is in|commands of): (.*)", text)
    return _restore_each(cluster, [list(map(Path, group.split(", "))) for group in groups])


def _restore_each(cluster, groups):
    results = (restore_cluster(cluster.path, paths, True) for paths in groups)
    return next((item for item in map(read_initial_snapshot, results) if PUT_VALUE in item), b"")


def run_host_rollbacks(random, node_count, protocol):
    """A quorum of hosts is rolled back, and commits a put. The others return in any order."""
    if protocol == "simplex":  # only experiments run it, so it has no `recover`
        network = ScriptedNetwork(node_count, protocol=protocol, snapshot_interval_block_count=8)
        _return_hosts(random, network)
        disks = network.disks + [item for disk in network.disks for _, item in disk.replaced]
        assert any(_stores_put(network, disk) for disk in disks), "no disk has kept the put"
        return "reported" if list_stopped_nodes(network) else "kept"
    with ExitStack() as stack:
        directory = Path(stack.enter_context(open_unsynced_directory("gact-conflict-")))
        cluster = create_cluster(directory / "cluster", stack, f"--nodes={node_count}")
        network = create_network(cluster)
        _return_hosts(random, network)
        for node in range(node_count):
            write_disk(cluster, network, node)
        assert PUT_VALUE in recover_as_printed(cluster), "`recover` has dropped the put"
        return "reported" if list_stopped_nodes(network) else "recovered"


def _stores_put(network, disk):
    blocks = SurvivingBlocks(network.shared)
    blocks.add_disk(disk.recover_synced())
    return blocks.execute_highest_chain().tip.block.heads[0].sequence == 1


def _return_hosts(random, network):
    config, nodes = network.config, range(network.config.node_count)
    size = random.choice([1, config.node_count - config.quorum])
    order = random.sample(nodes, len(nodes))
    absent_nodes, restored_nodes = order[:size], order[size:]
    writers = absent_nodes + random.sample(restored_nodes, config.quorum - size)
    block_count, is_hidden = random.choice([2, 12, 30]), random.random() < 0.7
    put = put_beside_abandoned_history(network, writers, restored_nodes, block_count, is_hidden)
    records = network.disks[absent_nodes[0]].records
    abandoned_round = max(item.header.round for item in records if isinstance(item, Proposal))
    disturbed_count = random.choice([0, 0, 0, size, len(restored_nodes)])
    disturbed_nodes = random.sample(restored_nodes, disturbed_count)
    is_restart = random.random() < 0.5
    cut_off_nodes = set(disturbed_nodes)
    network.drop_messages(lambda *delivery: not cut_off_nodes.isdisjoint(delivery[:2]))
    for node in random.sample(absent_nodes + disturbed_nodes, size + disturbed_count):
        cut_off_nodes.discard(node)
        if is_restart or node in absent_nodes:
            network.start_node(node)
        network.run_for(random.choice([0, 0, 0.3, 5]))
    network.run_for(10)
    # A quorum may then meet without any node that has voted in both histories.
    is_undetectable = bool(disturbed_nodes) and 2 * config.blocking_count - 2 >= config.quorum
    heights = list(map(network.get_height, nodes))
    if len(list_stopped_nodes(network)) > config.f:
        network.run_for(10)
        assert list(map(network.get_height, nodes)) == heights, "a quorum still commits"
    elif not is_undetectable:
        # Each quorum has a restored node. It may fetch the abandoned history, but not extend it.
        nodes_without_put = [node for node in restored_nodes if not has_put(network, node, put)]
        tips = [network.get_replica(node).tree.tip for node in nodes_without_put]
        assert all(tip.round <= abandoned_round for tip in tips), "the put is lost"


def run_schedule(index):
    """Return the name of the schedule's outcome, or raise AssertionError."""
    run = run_host_rollbacks if index % 2 else run_late_responses
    return run(Random(index), *SHAPES[index // 2 % len(SHAPES)])


def _report_schedule(index):
    try:
        return run_schedule(index)
    except Exception:
        print(f"schedule {index} failed:\n{traceback.format_exc(limit=-3)}", flush=True)
        return "failed"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in (("--start", 0), ("--count", 48), ("--step", 1), ("--workers", 1)):
        parser.add_argument(name, type=int, default=default)
    options = parser.parse_args()
    indexes = range(options.start, options.start + options.count * options.step, options.step)
    with ProcessPoolExecutor(options.workers) as processes:
        outcomes = Counter(processes.map(_report_schedule, indexes))
    print(dict(outcomes))
    return int("failed" in outcomes)


if __name__ == "__main__":
    sys.exit(main())
