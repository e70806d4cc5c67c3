import pytest
from msgspec.structs import replace

from gact.client.proofs import verify_acknowledgement
from gact.consensus.safety_rules import SigningRefusedError, resume_after, suspend_voting
from gact.consensus.simplex.safety_rules import SimplexSafetyState, sign_finalize_vote
from gact.core.effects import Persist
from gact.guard.records import Decision
from gact.node.step import CorrectLogic
from gact.replication.messages.blocks import Certificates, CommittingHeader, Header, Proposal
from gact.replication.messages.clients import Acknowledgement
from gact.replication.messages.finalization import Finalization, FinalizeQuery, FinalizeVote
from gact.replication.messages.payloads import PayloadResponse
from gact.replication.messages.rounds import Timeout, Vote
from gact.replication.messages.sync import SyncResponse
from tests.support.client_network import ClientNetwork
from tests.support.mutations import list_mutations
from tests.support.scripted_network import ScriptedNetwork


@pytest.fixture
def network():
    return ScriptedNetwork(protocol="simplex")


def drop_types(network, *types):
    network.drop_messages(lambda sender, destination, message: isinstance(message, types))


def list_heights(network):
    return [network.get_height(node) for node in network.nodes]


def test_block_commits_in_five_message_delays_and_each_has_another_leader(network):
    assert network.run_until_commits(1) == 5 * network.delay_us / 1e6
    network.run_until_commits(5)
    proposers = [header.proposer for header in network.list_committed_headers(0)]
    assert proposers == [network.get_leader(view) for view in range(1, 7)]


def test_qcs_alone_commit_nothing_and_a_later_commit_includes_their_blocks(network):
    drop_types(network, FinalizeVote)
    network.run_to_round(6)
    assert list_heights(network) == [0] * 4
    drop_types(network)
    network.run_for(0.5)
    assert min(list_heights(network)) >= 6


def test_timeout_forfeits_the_finalize_vote_but_not_the_next_round(network):
    late_node = network.get_leader(3)
    network.set_parameters([late_node], timeout_ms=100)
    network.start_node(late_node, is_new=True)
    network.drop_messages(
        lambda sender, receiver, message: type(message) is Vote and sender != receiver
    )
    network.run_until(lambda: network.list_sent(Timeout, late_node))
    drop_types(network)
    network.set_parameters(timeout_ms=2000)
    network.run_until(lambda: network.get_height(late_node) == 3)
    assert {vote.round for vote in network.list_sent(Vote, late_node)} == {1, 2, 3}
    assert {vote.round for vote in network.list_sent(FinalizeVote, late_node)} == {2, 3}
    assert not network.list_trace_events("view_change")


def test_restart_forfeits_the_round_whose_timeout_the_node_may_have_signed(network):
    node, leader = network.get_leader(3), network.get_leader(1)
    network.drop_messages(lambda sender, destination, message: destination == node)
    network.run_until(lambda: network.list_sent(Timeout, node))
    drop_types(network)
    network.start_node(node)
    query = FinalizeQuery(network.list_sent(Certificates, leader)[0].high_qc)
    for _ in range(2):  # during the restart query, and after it
        network.deliver(leader, node, query)
        network.run_for(0.05)
    assert network.get_replica(node).restart.nonce is None
    assert 1 not in {vote.round for vote in network.list_sent(FinalizeVote, node)}


def test_node_that_has_finalized_a_round_restarts_after_it(network):
    node = network.get_leader(3)
    network.run_until(lambda: network.list_sent(FinalizeVote, node))
    network.drop_messages(lambda *delivery: True)
    network.start_node(node)
    network.run_for(3)
    assert {timeout.round for timeout in network.list_sent(Timeout, node)} == {2}


@pytest.mark.parametrize(
    ("state", "rule"),
    [
        (SimplexSafetyState().give_up_rounds(1), "forfeited_round"),
        (SimplexSafetyState().give_up_rounds(2), "forfeited_round"),
        (resume_after(SimplexSafetyState(), 1), "forfeited_round"),
        (suspend_voting(SimplexSafetyState()), "forfeited_round"),
        (SimplexSafetyState(voted_round=1), "entered_round"),
    ],
)
def test_refusal_names_its_rule(network, state, rule):
    entry = network.get_replica(0).entry
    network.run_to_round(2)
    qc, signer = network.get_replica(0).entry.high_qc, network.scheme.get_signer(0)
    with pytest.raises(SigningRefusedError) as error:
        sign_finalize_vote(state, signer, network.config.cluster_id, qc, entry)
    assert (error.value.rule, error.value.round) == (rule, 1)


def test_lost_finalize_votes_are_queried_and_need_no_second_sync(network):
    network.drop_messages(lambda sender, destination, message: isinstance(message, FinalizeVote))
    network.run_for(0.1)
    sync_count = len(network.list_effects(Persist, network.get_leader(3)))
    drop_types(network, Proposal, Header)
    network.run_until_commits(1, timeout_s=1)
    assert network.list_sent(FinalizeQuery)
    assert len(network.list_effects(Persist, network.get_leader(3))) == sync_count


def test_collection_completes_although_its_leader_leads_again_meanwhile(network):
    """One node never finalizes, and another's finalize votes take longer than a rotation."""
    withholder, distant_node, delayed = 0, 1, []

    def intercept(sender, destination, message):
        if isinstance(message, FinalizeVote) and sender == distant_node:
            delayed.append((destination, message))
        is_lost = isinstance(message, FinalizeVote) and sender in (withholder, distant_node)
        return [] if is_lost else [message]

    network.intercept = intercept
    network.run_for(4)
    assert list_heights(network) == [0] * 4
    proposers = [proposal.header.proposer for proposal in network.list_sent(Proposal)]
    assert proposers.count(network.get_leader(1)) >= 3
    destination, vote = next(item for item in delayed if item[0] != withholder)
    network.deliver(distant_node, destination, vote)
    assert network.get_height(destination) == vote.round


def test_query_gets_the_finalize_vote_of_an_uncommitted_round_however_many_have_followed():
    """One node never finalizes, and in each pair of rounds another gets the first QC 30 ms late."""
    network, withholder = ScriptedNetwork(protocol="simplex", round_interval_us=10_000), 0

    def intercept(sender, destination, message):
        network.delay_us = 300_000 if isinstance(message, FinalizeQuery) else 1_000
        if isinstance(message, Certificates | Proposal):
            qc = message.high_qc if isinstance(message, Certificates) else message.header.parent_qc
            leaders = network.get_leader(qc.round), network.get_leader(qc.round + 1)
            if qc.round % 2 and destination == min(network.nodes.keys() - {withholder, *leaders}):
                network.delay_us = 30_000
        return [] if isinstance(message, FinalizeVote) and sender == withholder else [message]

    network.intercept = intercept
    assert network.run_until_commits(1, timeout_s=20) > 0.3
    assert not network.list_sent(Timeout)


def test_next_header_carries_a_commit_qc_that_only_its_leader_got(network):
    network.drop_messages(
        lambda sender, destination, message: (
            isinstance(message, Finalization) and destination != network.get_leader(2)
        )
    )
    network.run_to_round(3)
    assert min(list_heights(network)) >= 1
    assert isinstance(network.list_sent(Proposal)[1].header, CommittingHeader)


def test_commit_qc_waits_for_its_payload(network):
    node = network.get_leader(3)
    network.drop_messages(
        lambda sender, destination, message: (
            destination == node and isinstance(message, Proposal | PayloadResponse | SyncResponse)
        )
    )
    network.run_for(0.01)
    assert network.get_height(node) == 0
    network.deliver(network.get_leader(1), node, network.list_sent(Proposal)[0])
    assert network.get_height(node) == 1


def test_each_changed_field_of_a_commit_qc_is_refused_with_a_warm_cache(network):
    node, leader = network.get_leader(3), network.get_leader(1)
    drop_types(network, Finalization)
    network.run_for(0.1)
    (finalization,) = network.list_sent(Finalization)
    forgeries = [*list_mutations(finalization), Finalization(network.get_replica(node).tree.tip_qc)]
    state = network.nodes[node].state
    for forgery in forgeries:
        assert network.deliver(leader, node, forgery) == []
    assert network.nodes[node].state is state
    network.deliver(leader, node, finalization)
    assert network.get_height(node) == 1


def test_header_whose_digests_are_not_those_of_its_commit_qc_gets_no_vote(network):
    network.run_for(0.1)
    drop_types(network, Proposal)
    network.run_for(0.35)
    header, node = network.list_sent(Proposal)[1].header, network.get_leader(3)
    stale_execution = network.shared.validator.genesis.commit.execution
    qc_instead = replace(header, commit_qc=header.parent_qc)
    for forgery in (replace(header, execution=stale_execution), qc_instead):
        forgery = network.sign_header(forgery)
        network.deliver(header.proposer, node, Proposal(forgery, ()))
    assert len(network.list_sent(Vote, node)) == 1
    network.deliver(header.proposer, node, Proposal(header, ()))
    assert len(network.list_sent(Vote, node)) == 2


def test_client_takes_no_qc_for_a_commit_proof():
    network = ClientNetwork(protocol="simplex")
    network.execute_command(network.attach_queue(), b"k", b"v")
    reply = network.list_sent(Acknowledgement)[0]
    qcs = {item.high_qc.round: item.high_qc for item in network.list_sent(Certificates)}
    forgery = replace(reply, child_qc=qcs[reply.header.round])
    assert not verify_acknowledgement(network.shared, forgery)


def test_qc_after_the_timeout_lengthens_the_baseline_timeout(network):
    """No TC forms, so nothing else would end a series of rounds that never commit."""
    node = network.get_leader(3)
    network.logics[node] = CorrectLogic(network.shared, network.logics[node].policy)
    network.start_node(node, is_new=True)
    network.run_to_round(2)
    drop_types(network, Vote, Timeout)
    network.run_until(lambda: network.list_sent(Timeout, node))
    network.drop_messages(lambda sender, destination, message: isinstance(message, Timeout))
    for voter in network.nodes:
        network.deliver(voter, network.get_leader(2), network.list_sent(Vote, voter)[-1])
    network.run_to_round(3)
    decision = network.list_effects(Decision, node)[-1]
    assert decision.observation.trigger == "qc" and decision.parameters.timeout_ms > 2000
