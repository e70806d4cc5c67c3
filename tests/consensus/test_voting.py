import pytest
from msgspec.structs import replace

from gact.core.effects import Persist, Transmission
from gact.replication.effects import Commit
from gact.replication.messages.blocks import Header, Proposal
from gact.replication.messages.rounds import Accusation, SignedShare, Timeout, Vote
from gact.replication.quorum.statements import build_attribution, build_vote_statement
from gact.replication.records import SafetyRecord
from tests.support.scripted_network import ScriptedNetwork


def test_block_commits_when_its_child_of_the_next_round_is_certified():
    network = ScriptedNetwork()
    request = network.build_request()
    network.submit_requests(request)
    network.run_to_round(2)
    follower = network.get_leader(2)
    assert network.get_height(follower) == 0
    network.run_to_round(3)
    assert [commit.proposal.requests for commit in network.list_effects(Commit, follower)] == [
        (request,)
    ]


def test_nothing_signed_leaves_before_its_record_and_payload_are_synced():
    network = ScriptedNetwork()
    network.stop_node(network.get_leader(2))
    network.run_to_round(14)
    checked_types = set()
    for node in network.nodes:
        written, synced = [], []
        for effect in network.list_effects(Persist | Transmission, node):
            if isinstance(effect, Persist):
                written.append(effect.record)
                synced = list(written) if effect.sync else synced
                continue
            message = effect.message
            records = [record for record in synced if isinstance(record, SafetyRecord)]
            checked_types.add(type(message))
            if isinstance(message, Vote | Timeout):
                assert max(record.voted_round for record in records) >= message.round
            if isinstance(message, Vote):
                proposals = [record for record in synced if isinstance(record, Proposal)]
                assert message.block_digest in [proposal.header.digest for proposal in proposals]
            if isinstance(message, Proposal):
                assert max(record.proposed_round for record in records) >= message.header.round
    assert {Vote, Timeout, Proposal} <= checked_types


def build_first_block(network, requests, **fields):
    """Return a block of round 1 that its leader signed, consistent with `requests`."""
    network.drop_messages(lambda *_: True)
    network.run_for(0.01)
    validator = network.shared.validator
    table, heads = validator.content.tabulate_requests(requests), validator.genesis.block.head_rows
    fields = validator.describe_payload(table, heads) | fields
    header = replace(network.list_sent(Proposal)[0].header, **fields)
    return Proposal(network.sign_header(header), requests)


def is_voted_for(network, proposal):
    voter = network.get_leader(2)
    network.deliver(proposal.header.proposer, voter, proposal)
    return proposal.header.digest in [vote.block_digest for vote in network.list_sent(Vote, voter)]


def alter_values(request):
    return replace(request, commands=replace(request.commands, values=b"xx"))


@pytest.mark.parametrize(
    "forge",
    [
        pytest.param(lambda a, b, c: (alter_values(a), b, c), id="altered-first"),
        pytest.param(lambda a, b, c: (a, b, alter_values(c)), id="altered-last"),
        pytest.param(lambda a, b, c: (a, c), id="skipped"),
        pytest.param(lambda a, b, c: (b, c), id="skipped-first"),
        pytest.param(lambda a, b, c: (a, c, b), id="reordered"),
        pytest.param(lambda a, b, c: (a, a, b), id="repeated"),
    ],
)
def test_leader_cannot_forge_a_session(forge):
    network = ScriptedNetwork()
    requests = tuple(network.build_request() for _ in range(3))
    assert not is_voted_for(network, build_first_block(network, forge(*requests)))
    assert is_voted_for(network, build_first_block(network, requests))


def test_leader_cannot_repeat_a_request_after_another_session():
    network = ScriptedNetwork()
    first, other = network.build_request(0), network.build_request(1)
    assert not is_voted_for(network, build_first_block(network, (first, other, first)))
    assert is_voted_for(network, build_first_block(network, (first, other)))


def test_signed_request_with_inconsistent_columns_is_refused():
    network = ScriptedNetwork()
    request = network.build_request()
    request = network.sign_request(replace(request, commands=replace(request.commands, values=b"")))
    assert not is_voted_for(network, build_first_block(network, (request,)))


def test_voter_recomputes_each_derived_header_field():
    network = ScriptedNetwork()
    requests = (network.build_request(),)
    execution = network.shared.validator.genesis.block.header.execution
    wrong_values = {
        "height": 2,
        "first_position": 1,
        "command_count": 1,
        "payload_bytes": 1,
        "recent_leaders": (),
        "sessions_root": bytes(32),
        "execution": replace(execution, results_root=b"x" * 32),
        "nominee": network.get_leader(3),
        "proposer": network.get_leader(3),
    }
    for name, value in wrong_values.items():
        assert not is_voted_for(network, build_first_block(network, requests, **{name: value})), (
            name
        )
    assert is_voted_for(network, build_first_block(network, requests))


def test_equivocating_leader_gets_one_vote_and_bounded_storage():
    network = ScriptedNetwork()
    request = network.build_request()
    rivals = [
        build_first_block(network, (network.sign_request(replace(request, owner_nonce=nonce)),))
        for nonce in range(20)
    ]
    assert [is_voted_for(network, rival) for rival in rivals] == [True] + [False] * 19
    records = network.disks[network.get_leader(2)].records
    assert sum(isinstance(record, Proposal) for record in records) == 2


def test_header_without_its_payload_gets_no_vote():
    network = ScriptedNetwork(direct_broadcast_bytes=0)
    network.submit_requests(network.build_request())
    network.drop_messages(lambda sender, destination, message: not isinstance(message, Header))
    network.run_for(1.5)
    assert network.list_sent(Header)
    assert network.list_sent(Vote) == network.list_sent(Vote, network.get_leader(1))


@pytest.mark.parametrize("is_attributable", [True, False])
def test_f_bad_shares_do_not_stop_progress(is_attributable):
    network = ScriptedNetwork(31)
    leaders = [network.get_leader(view) for view in (1, 2, 3)]
    faulty = [node for node in range(31) if node not in leaders][:10]

    def corrupt_share(sender, destination, vote):
        if sender not in faulty or not isinstance(vote, Vote):
            return [vote]
        signer = network.scheme.get_signer(sender)
        statement = build_vote_statement(
            network.config.cluster_id, vote.round, vote.block_digest, vote.nominee
        )
        share = signer.sign_share(bytes(32))
        signature = signer.sign(build_attribution(statement, share)) if is_attributable else b""
        return [replace(vote, share=share, signature=signature)]

    network.intercept = corrupt_share
    network.run_to_round(10)
    assert not network.list_trace_events("view_change")
    assert sorted(network.list_trace_events("node_banned", leaders[0])) == faulty
    follower = max(set(range(31)) - {*leaders, *faulty})
    expected = faulty if is_attributable else []
    assert sorted(network.list_trace_events("node_banned", follower)) == expected


def test_false_accusation_bans_the_accuser():
    network = ScriptedNetwork()
    signer, statement = network.scheme.get_signer(2), b"s" * 32
    share = signer.sign_share(statement)
    signature = signer.sign(build_attribution(statement, share))
    network.deliver(1, 0, Accusation((SignedShare(2, statement, share, signature),)))
    shifted = SignedShare(2, statement + share[:1], share[1:], signature)
    network.deliver(3, 0, Accusation((shifted,)))
    assert network.list_trace_events("node_banned", 0) == [1, 3]
