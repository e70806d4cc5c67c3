"""When a node concludes that a peer has another log, and what it does then."""

from copy import deepcopy
from random import Random

import pytest

from gact.core.effects import ExitProcess, Transmission
from gact.replication import conflicts
from gact.replication.messages.restart import ConflictNotice, RollbackQuery
from gact.replication.messages.rounds import Vote
from tests.support.conflict_schedules import (
    has_put,
    list_stopped_nodes,
    put_beside_abandoned_history,
    run_late_responses,
)
from tests.support.scripted_network import ScriptedNetwork

PROTOCOLS = ["jolteon", "simplex"]


def find_ancestor_anchor(node_count, protocol):
    seeds = range(20)
    outcomes = (run_late_responses(Random(seed), node_count, protocol) for seed in seeds)
    assert "ancestor anchor" in outcomes


@pytest.mark.parametrize("protocol", PROTOCOLS)
@pytest.mark.parametrize("node_count", [4, 5, 6])
def test_late_rival_of_a_snapshots_anchor_stops_no_node(node_count, protocol):
    find_ancestor_anchor(node_count, protocol)


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_schedules_catch_a_node_that_takes_an_anchor_for_directly_committed(protocol, monkeypatch):
    monkeypatch.setattr(conflicts, "_get_proof_round", lambda tree: tree.committed.round)
    with pytest.raises(AssertionError, match="a node has stopped within f faults"):
        find_ancestor_anchor(4, protocol)


def start_abandoned_history(node_count, protocol="jolteon", is_restart=False):
    """The last nodes have a hidden history, which has the votes of the first f + 1 nodes."""
    network = ScriptedNetwork(node_count, protocol=protocol, snapshot_interval_block_count=8)
    restored_nodes = range(network.config.quorum)
    absent_nodes = range(network.config.quorum, node_count)
    writers = [*restored_nodes[: network.config.quorum - len(absent_nodes)], *absent_nodes]
    put = put_beside_abandoned_history(network, writers, restored_nodes, 30)
    for node in range(node_count) if is_restart else absent_nodes:
        network.start_node(node)
    return network, put


@pytest.mark.parametrize("protocol", PROTOCOLS)
@pytest.mark.parametrize("node_count", [4, 5, 6, 9])
@pytest.mark.parametrize("is_restart", [False, True])
def test_no_quorum_continues_once_the_voters_of_both_histories_have_met(
    node_count, protocol, is_restart
):
    network, put = start_abandoned_history(node_count, protocol, is_restart)
    network.run_for(10)
    assert list_stopped_nodes(network) == list(range(node_count))
    assert is_restart or all(has_put(network, node, put) for node in range(network.config.f + 1))
    assert len(network.list_effects(ExitProcess)) == node_count


def test_stopped_nodes_stay_until_the_remaining_quorum_has_their_notices():
    network, _ = start_abandoned_history(6)
    network.drop_messages(lambda _, node, message: isinstance(message, ConflictNotice) and node > 1)
    network.run_for(30)
    assert list_stopped_nodes(network) == [0, 1] and not network.list_effects(ExitProcess)
    assert [len(disk.replaced) for disk in network.disks] == [0, 0, 1, 1, 0, 0]
    network.drop_messages(lambda sender, destination, message: False)
    network.run_for(6)
    assert len(list_stopped_nodes(network)) == len(network.list_effects(ExitProcess)) == 6


def test_notices_of_f_nodes_stop_no_node_and_one_more_does():
    network = ScriptedNetwork(7)
    for sender in (1, 2, 1, 2):
        network.deliver(sender, 0, ConflictNotice())
    network.run_until_commits(2)
    assert not list_stopped_nodes(network)
    network.deliver(3, 0, ConflictNotice())
    assert list_stopped_nodes(network) == [0]


def test_restarted_node_with_a_conflict_sends_only_notices_and_exits():
    network = ScriptedNetwork()
    network.run_until_commits(2)
    network.disks[0].conflict, height = "a finding", network.get_height(0)
    network.start_node(0)
    network.transcript.clear()
    network.run_for(30)
    assert {effect.message for effect in network.list_effects(Transmission, 0)} == {
        ConflictNotice()
    }
    assert network.list_effects(ExitProcess) == [ExitProcess()]
    assert network.get_height(0) <= height < network.get_height(1) - 10


@pytest.mark.parametrize("is_restart", [False, True])
@pytest.mark.parametrize(("node_count", "restored_count"), [(4, 2), (6, 2), (9, 3)])
def test_restored_host_catches_up_if_no_quorum_can_have_run_with_it(
    node_count, restored_count, is_restart
):
    network = ScriptedNetwork(node_count, snapshot_interval_block_count=8)
    network.run_until_commits(2)
    images, restored_nodes = deepcopy(network.disks), range(restored_count)
    network.run_until_commits(30)
    network.run_for(0.1)
    for node in range(node_count) if is_restart else restored_nodes:
        network.disks[node] = images[node] if node in restored_nodes else network.disks[node]
        network.start_node(node)
    network.run_until_commits(2)
    assert all(network.list_sent(RollbackQuery, node) for node in restored_nodes)
    assert not list_stopped_nodes(network) and not network.has_fork()


def test_restored_nodes_keep_their_log_if_they_meet_the_abandoned_one_in_turn():
    network, put = start_abandoned_history(4)
    for node in range(3):
        network.stop_node(node)
    for node in range(3):
        network.start_node(node)
        network.run_for(10)
        network.stop_node(node)
    for node in (2, 1, 0):
        network.start_node(node)
    network.run_for(10)
    assert list_stopped_nodes(network) == [0, 1, 2, 3]
    assert has_put(network, 0, put) and has_put(network, 1, put)


@pytest.mark.xfail(strict=True, reason="undetectable: journal/conflict-rule.md")
def test_quorum_without_a_voter_of_both_histories_keeps_the_put():
    network, put = start_abandoned_history(6)
    for node in (0, 1):
        network.stop_node(node)
    network.run_for(30)
    assert list_stopped_nodes(network) or has_put(network, 2, put)


@pytest.mark.xfail(strict=True, reason="open: journal/conflict-rule.md")
def test_nodes_that_meet_two_abandoned_qcs_in_turn_do_not_extend_them():
    network = ScriptedNetwork(7, snapshot_interval_block_count=8)
    network.run_until_commits(2)
    images = deepcopy(network.disks)
    network.drop_messages(lambda sender, destination, message: isinstance(message, Vote))
    network.run_to_round(network.config.views.get_last_round(16), 600)
    network.drop_messages(lambda sender, _, message: sender in (3, 4) and type(message) is Vote)
    network.run_until_commits(40, 600)
    network.stop_node(5)
    network.drop_messages(lambda sender, _, message: sender == 2 and type(message) is Vote)
    network.run_until_commits(12, 600)
    network.drop_messages(lambda sender, destination, message: True)
    network.run_for(0.1)
    abandoned_height = network.get_replica(6).tree.tip.height
    network.stop_node(6)
    network.drop_messages(lambda sender, destination, message: False)
    for node in range(5):
        network.disks[node] = images[node]
        network.start_node(node)
    network.run_until_commits(3, 600)
    for node in range(5):
        network.stop_node(node)
    for nodes in ((5, 3, 4), (6,), (2,), (0,)):
        for node in nodes:
            network.start_node(node)
        network.run_for(10)
    network.stop_node(0)
    network.start_node(1)
    network.run_for(60)
    assert network.get_height(6) <= abandoned_height
