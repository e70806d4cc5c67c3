"""The faults that other consensus systems have reported, against every protocol."""

import copy

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from gact.client.proofs import verify_acknowledgement
from gact.crypto.bitmaps import count_nodes
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.clients import Acknowledgement
from gact.replication.messages.rounds import Timeout, Vote
from gact.replication.messages.sync import SyncResponse
from gact.replication.messages.unions import Message
from tests.support.client_network import ClientNetwork
from tests.support.mutations import list_mutations
from tests.support.scripted_network import Disk, ScriptedNetwork


def test_client_reads_its_write_through_encoded_messages(protocol):
    network = ClientNetwork(protocol=protocol, snapshot_interval_block_count=2)
    network.intercept = lambda *delivery: [
        msgpack.decode(msgpack.encode(delivery[2]), type=Message)
    ]
    queue = network.attach_queue()
    network.stop_node(3)
    network.execute_command(queue, b"k", b"v")
    network.run_for(12)
    network.start_node(3)
    network.run_until(lambda: network.list_trace_events("rejoined", 3))
    assert network.list_trace_events("snapshot_installed", 3)
    assert network.execute_command(queue, b"k") == b"v"


def test_each_changed_field_of_a_commit_proof_is_refused_with_a_warm_cache(protocol):
    network = ClientNetwork(protocol=protocol)
    network.execute_command(network.attach_queue(), b"k", b"v")
    reply = network.list_sent(Acknowledgement)[0]
    assert verify_acknowledgement(network.shared, reply)
    for name in ("header", "child", "child_qc"):
        for mutation in list_mutations(getattr(reply, name)):
            assert not verify_acknowledgement(network.shared, replace(reply, **{name: mutation}))


def test_each_changed_field_of_a_header_is_refused_with_a_warm_cache(protocol):
    network = ScriptedNetwork(protocol=protocol)
    network.run_until_commits(3)
    header, verifier = network.list_committed_headers(0)[-1], network.shared.verifier
    assert verifier.check_header(header)
    assert not any(map(verifier.check_header, list_mutations(header)))


def test_repeated_shares_count_once(protocol):
    network = ScriptedNetwork(10, protocol=protocol)
    network.intercept = lambda sender, destination, message: [message, message]
    network.stop_node(network.get_leader(2))
    network.run_until_commits(8)
    observer = network.get_leader(1)
    (header,) = (item for item in network.list_committed_headers(observer) if item.entry_tc)
    _, commit_certificate = network.get_replica(observer).tree.commit_proof
    assert count_nodes(header.parent_qc.voters) == count_nodes(commit_certificate.voters) == 7
    assert sum(count_nodes(bitmap) for _, bitmap in header.entry_tc.groups) == 7


@pytest.mark.parametrize("disk_state", ["intact", "old", "empty"])
def test_no_second_vote_after_a_power_loss(protocol, disk_state):
    network = ScriptedNetwork(protocol=protocol)
    voter = network.get_leader(2)
    old_disk = copy.deepcopy(network.disks[voter])
    network.drop_messages(lambda sender, destination, message: isinstance(message, Vote))
    network.run_until(lambda: network.list_sent(Vote, voter))
    disks = {"intact": network.disks[voter], "old": old_disk, "empty": Disk("empty")}
    network.disks[voter] = disks[disk_state]
    network.start_node(voter)
    network.run_for(0.1)
    header = network.list_sent(Proposal)[0].header
    rival = Proposal(network.sign_header(replace(header, is_full=True)), ())
    network.deliver(header.proposer, voter, rival)
    assert rival in network.disks[voter].records
    assert len(network.list_sent(Vote, voter)) == 1


@pytest.mark.parametrize("is_split", [False, True])
def test_commits_survive_a_power_loss_at_each_step_of_an_advised_handover(protocol, is_split):
    for step_count in range(0, 90, 3):
        network = ScriptedNetwork(protocol=protocol)
        network.set_parameters(nominee=network.get_leader(3))
        if is_split:
            network.set_parameters([0, 1], nominee=network.get_leader(5))
        network.run_for(0.4 * (network.config.views.get_last_round(2) - 1) - 0.1)
        length = len(network.transcript) + step_count
        network.run_until(lambda network=network, length=length: len(network.transcript) >= length)
        for node in range(4):
            network.start_node(node)
        network.stop_node(step_count % 4)
        network.run_until_commits(4, timeout_s=20)
        assert not network.has_fork()


def test_shares_of_future_rounds_change_nothing(protocol):
    network = ScriptedNetwork(protocol=protocol)
    network.stop_node(network.get_leader(2))
    network.run_until_commits(6)
    shares = {type(item): item for item in network.list_sent(object) if hasattr(item, "share")}
    assert {Vote, Timeout} <= shares.keys()
    sender, node = network.get_leader(1), network.get_leader(3)
    state = network.nodes[node].state
    for share in shares.values():
        for round_number in range(100, 1100):
            network.deliver(sender, node, replace(share, round=round_number))
    assert network.nodes[node].state is state


@pytest.mark.parametrize("order", [(SyncResponse, Proposal), (Proposal, SyncResponse)])
def test_block_from_both_sync_and_proposal_is_applied_once(protocol, order):
    network = ScriptedNetwork(7, protocol=protocol)
    lagging, held = network.get_leader(7), {Proposal: [], SyncResponse: []}

    def hold_blocks(sender, destination, message):
        if destination == lagging and type(message) in held:
            held[type(message)].append((sender, message))
            return []
        return [message]

    network.intercept = hold_blocks
    network.submit_requests(network.build_request())
    network.run_until(lambda: held[SyncResponse] and len(held[Proposal]) >= 3)
    for message_type in order:
        for sender, message in list(held[message_type]):
            network.deliver(sender, lagging, message)
    heights = [header.height for header in network.list_committed_headers(lagging)]
    assert heights == list(range(1, len(heights) + 1)) != []
    assert not network.has_fork()
