"""A round survives the loss of its proposal or its votes."""

import pytest
from msgspec.structs import replace

from gact.replication.messages.blocks import Header, Proposal
from gact.replication.messages.rounds import Timeout, Vote
from tests.support.scripted_network import ScriptedNetwork


@pytest.mark.parametrize("lost_types", [(Header, Proposal), (Vote,)])
@pytest.mark.parametrize("round_number", [2, 4, 5])
def test_outage_shorter_than_the_timeout_fails_no_view(lost_types, round_number):
    network = ScriptedNetwork()
    network.submit_requests(network.build_request())

    def is_lost(sender, destination, message):
        if sender == destination or not isinstance(message, lost_types):
            return False
        return getattr(message, "header", message).round == round_number

    network.drop_messages(is_lost)
    network.run_until(lambda: any(v.round == round_number for v in network.list_sent(Vote)))
    network.run_for(1.1)
    network.drop_messages(lambda *delivery: False)
    network.run_to_round(9)
    assert not network.list_sent(Timeout)
    for node in range(4):
        assert len({v for v in network.list_sent(Vote, node) if v.round == round_number}) == 1


def test_punctual_rounds_repeat_nothing():
    network = ScriptedNetwork()
    network.run_to_round(13)
    assert not network.list_sent(Header)
    assert len(network.list_sent(Vote, 0)) == len(set(network.list_sent(Vote, 0))) >= 12


def test_vote_is_repeated_only_to_its_leader_and_until_the_view_is_given_up():
    network = ScriptedNetwork()
    network.drop_messages(lambda sender, destination, message: isinstance(message, Vote | Timeout))
    network.run_for(0.1)
    header = network.list_sent(Proposal)[0].header
    follower, other, _ = set(range(4)) - {header.proposer}
    (effect,) = network.deliver(header.proposer, follower, header)
    assert network.list_sent(Vote, follower) == [effect.message] * 2
    assert not network.deliver(other, follower, header)
    rival = network.sign_header(replace(header, is_full=True))
    assert not network.deliver(header.proposer, follower, rival)
    network.run_for(10)
    assert not network.deliver(header.proposer, follower, header)
    assert 1 <= len(network.list_sent(Header)) <= 5
