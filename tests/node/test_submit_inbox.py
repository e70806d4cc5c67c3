"""A live node handles the submits of many sessions in one step."""

import pytest

from gact.node.node import Node
from gact.replication.messages.clients import Redirect, Submit
from tests.support.scripted_network import ScriptedNetwork

SESSION_COUNT, WAIT_US = 600, 10_000_000


@pytest.fixture
def network(monkeypatch):
    monkeypatch.setattr(Node.__init__, "__defaults__", (WAIT_US,))
    network = ScriptedNetwork(session_count=SESSION_COUNT)
    network.run_for(0.1)
    return network


def send_continuations(network, sessions):
    requests = [network.build_request(session) for session in sessions]
    for request in requests:
        submit = Submit((request,), 1, 0, 0, is_continuation=1)
        network.deliver(4 + request.session, network.get_leader(1), submit)
    return requests


def test_next_proposal_has_every_waiting_request(network):
    requests = send_continuations(network, [5, 1, 5, 3])
    network.run_to_round(5)
    block = network.list_committed_headers(0)[1]
    assert block.command_count == sum(request.command_count for request in requests)


def test_few_steps_handle_many_submits_and_the_inbox_is_bounded(network, monkeypatch):
    logic, counts = network.logics[network.get_leader(1)], []
    step = logic.step
    monkeypatch.setattr(logic, "step", lambda *x: counts.append(len(x[1].submits)) or step(*x))
    send_continuations(network, range(SESSION_COUNT))
    assert counts == [256, 256]


def test_submit_that_asks_for_an_answer_waits_for_milliseconds(network):
    network.deliver(4, network.get_leader(2), Submit((), 0, 0, 0))
    assert not network.list_sent(Redirect)
    network.run_for(0.004)
    assert len(network.list_sent(Redirect)) == 1
