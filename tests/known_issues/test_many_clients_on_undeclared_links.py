"""Many new clients on undeclared thin links, with 500 bit/s for each."""

import pytest

from gact.guard.policy import build_policy
from gact.node.step import CorrectLogic
from gact.spec.guard import GuardSpec
from tests.support import scripted_network
from tests.support.client_network import add_command
from tests.support.limited_network import LimitedNetwork

SESSION_DEADLINE_S = 85.5


@pytest.fixture(autouse=True)
def use_real_guards(monkeypatch):
    """With a fixed timeout and no congestion window, no block of these puts could commit."""

    def build_logic(shared):
        return CorrectLogic(shared, build_policy(GuardSpec(), shared.config))

    monkeypatch.setattr(scripted_network, "ScriptedLogic", build_logic)


def run_first_puts(client_count, session_count):
    network = LimitedNetwork(4, node_bytes_per_s=62.5 * session_count, session_count=session_count)
    queues = map(network.attach_session, range(client_count))
    puts = [add_command(queue, b"k", bytes(50)) for queue in queues]
    while not all(put.done() for put in puts) and network.now_us < SESSION_DEADLINE_S * 1e6:
        network.run_for(0.5)
    assert [put.done() and put.result() for put in puts] == [None] * client_count


@pytest.mark.parametrize("client_count", [1, 10])
def test_first_puts_of_few_clients_meet_the_session_deadline(client_count):
    run_first_puts(client_count, 100)


def test_first_puts_of_500_clients_meet_the_session_deadline_on_the_slowest_supported_links():
    run_first_puts(500, 500)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the window shrinks too slowly")
def test_first_puts_of_100_clients_meet_the_session_deadline_on_a_fifth_of_that_bandwidth():
    run_first_puts(100, 100)
