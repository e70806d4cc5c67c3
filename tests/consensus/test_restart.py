import copy

import pytest
from msgspec.structs import replace

from gact.core.effects import MarkRejoined, Persist
from gact.core.views import JOLTEON_VIEWS
from gact.crypto.bitmaps import list_nodes
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.clients import Refusal
from gact.replication.messages.restart import LostDiskNotice, RestartAnswer, RestartQuery
from gact.replication.messages.rounds import Timeout, Vote
from gact.replication.records import SafetyRecord
from tests.support.scripted_network import Disk, ScriptedNetwork


@pytest.mark.parametrize("disk_state", ["intact", "old", "empty"])
def test_no_second_vote_after_a_power_loss(disk_state):
    network = ScriptedNetwork()
    voter = network.get_leader(5)
    old_disk = copy.deepcopy(network.disks[voter])
    network.drop_messages(lambda sender, destination, message: isinstance(message, Vote))
    network.run_until(lambda: network.list_sent(Vote, voter))
    disks = {"intact": network.disks[voter], "old": old_disk, "empty": Disk("empty")}
    network.disks[voter] = disks[disk_state]
    network.start_node(voter)
    header = network.list_sent(Proposal)[0].header
    network.run_for(0.1)
    assert len(network.list_sent(RestartAnswer)) == 3
    assert network.nodes[voter].get_status().round == header.round
    rival = Proposal(network.sign_header(replace(header, is_full=True)), ())
    network.deliver(header.proposer, voter, rival)
    assert rival in network.disks[voter].records
    assert len(network.list_sent(Vote, voter)) == 1


def test_restarted_node_abstains_through_the_next_view():
    network = ScriptedNetwork()
    node = network.get_leader(5)
    network.run_to_round(2)
    network.start_node(node)
    network.run_to_round(11)
    assert [vote.round for vote in network.list_sent(Vote, node)] == [1, 2, 9, 10, 11]
    assert network.list_trace_events("rejoined", node) == [10]


def test_all_nodes_restart_from_checkpoints_at_once():
    network = ScriptedNetwork(snapshot_interval_block_count=4)
    network.submit_requests(network.build_request())
    network.run_until_commits(10)
    for node in range(4):
        network.start_node(node)
    assert min(network.list_trace_events("started")[4:]) >= 10
    assert all(disk.checkpoint for disk in network.disks)
    network.run_until_commits(2, timeout_s=6)
    assert not network.has_fork()


def test_answers_to_an_earlier_nonce_do_not_count():
    network = ScriptedNetwork()
    network.start_node(0)
    network.run_for(0.1)
    stale_answer = network.list_sent(RestartAnswer)[0]
    network.drop_messages(lambda sender, destination, message: isinstance(message, RestartAnswer))
    network.start_node(0)
    for sender in (1, 2, 3):
        network.deliver(sender, 0, stale_answer)
    vote_count = len(network.list_sent(Vote, 0))
    network.run_for(20)
    network.submit_requests(network.build_request(), nodes=[0])
    assert len(network.list_sent(Vote, 0)) == vote_count
    assert network.list_sent(Refusal, 0)[0].reason == "catching-up"


@pytest.mark.parametrize("status", ["empty", "damaged", "old"])
def test_node_without_its_disk_is_silent_until_it_has_rejoined(status):
    network = ScriptedNetwork()
    network.run_to_round(6)
    network.stop_node(1)
    network.disks[0] = Disk(status)
    network.start_node(0)
    network.transcript.clear()
    network.run_for(10)
    network.start_node(1)
    network.run_until(lambda: network.list_trace_events("rejoined", 0))
    assert not network.list_sent(Timeout | RestartAnswer, 0)
    assert all(JOLTEON_VIEWS.get_view(vote.round) > 3 for vote in network.list_sent(Vote, 0))
    assert network.disks[0].status == "intact"
    network.stop_node(2)
    network.run_until_commits(4)
    assert not network.has_fork()


def test_node_rejoins_only_above_its_signing_record_and_stores_that_bound():
    network = ScriptedNetwork()
    network.run_to_round(2)
    network.disks[0] = Disk("old", signed_round=20)
    network.start_node(0)
    network.transcript.clear()
    network.run_until(lambda: network.list_sent(Vote, 0))
    assert network.list_trace_events("rejoined", 0) == [23]
    effects = network.list_effects(Persist | MarkRejoined, 0)
    persist = effects[effects.index(MarkRejoined()) - 1]
    # `proposed_round` also covers each round that the node has left.
    assert persist == Persist(SafetyRecord(20, 22, persist.record.certificates), sync=True)


@pytest.mark.parametrize(("status", "answer_count"), [("intact", 4), ("old", 5)])
def test_query_ends_at_exactly_a_quorum_of_nodes_that_have_their_disks(status, answer_count):
    network = ScriptedNetwork(7)
    network.drop_messages(lambda sender, destination, message: True)
    network.disks[0] = Disk(status)
    network.start_node(0)
    certificates = network.get_replica(1).entry.certificates
    answer = RestartAnswer(network.list_sent(RestartQuery, 0)[0].nonce, certificates)
    for sender in range(1, answer_count + 1):
        network.deliver(sender, 0, answer)
        network.deliver(sender, 0, answer)
        network.transcript.clear()
        network.run_for(1.5)
        assert bool(network.list_sent(RestartQuery, 0)) == (sender < answer_count)


@pytest.mark.parametrize("status", ["intact", "empty"])
def test_only_a_node_with_its_disk_is_caught_up_before_it_has_rejoined(status):
    network = ScriptedNetwork()
    network.disks[0] = Disk(status)
    network.start_node(0)
    network.run_until(lambda: network.nodes[0].get_status().is_caught_up)
    height = network.get_height(0)
    assert network.get_replica(0).restart.is_rejoined == (status == "empty")
    network.run_until_commits(12)
    assert network.list_trace_events("caught_up", 0) == [height]
    network.start_node(0)
    assert network.get_height(0) > height


@pytest.mark.parametrize("disk_state", ["intact", "empty"])
def test_node_that_is_shown_a_forgotten_vote_waits_for_the_last_peer(disk_state):
    network = ScriptedNetwork()
    network.run_to_round(2)
    old_disks = copy.deepcopy(network.disks)
    network.run_to_round(10)
    node, absent_node, _ = map(int, list_nodes(network.get_replica(0).entry.high_qc.voters))
    network.stop_node(absent_node)
    network.disks[node] = old_disks[node]
    network.start_node(node)
    network.transcript.clear()
    network.run_for(5)
    network.deliver(absent_node, node, LostDiskNotice(b"an earlier nonce"))
    network.run_for(15)
    assert len(network.list_sent(RestartAnswer)) == 4  # two peers answer both nonces
    assert not network.list_sent(Vote | Timeout | Proposal, node)
    if disk_state == "empty":
        network.disks[absent_node] = Disk("empty")
    network.start_node(absent_node)
    network.run_until_commits(2, timeout_s=40)
    assert bool(network.list_sent(LostDiskNotice)) == (disk_state == "empty")
    assert not network.has_fork()
