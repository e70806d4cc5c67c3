"""100 clients on undeclared links of 50 kbit/s, which is 500 bit/s for each."""

import pytest

from tests.support.client_network import add_command
from tests.support.limited_network import LimitedNetwork

SESSION_COUNT, SESSION_DEADLINE_S = 100, 85.5


def run_first_puts(client_count):
    network = LimitedNetwork(4, node_bytes_per_s=6250, session_count=SESSION_COUNT)
    queues = map(network.attach_session, range(client_count))
    puts = [add_command(queue, b"k", bytes(50)) for queue in queues]
    network.run_until(lambda: all(put.done() for put in puts), SESSION_DEADLINE_S)
    return [put.result() for put in puts]


@pytest.mark.parametrize("client_count", [1, 10])
def test_first_puts_of_few_clients_meet_the_session_deadline(client_count):
    assert run_first_puts(client_count) == [None] * client_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="retries and replies fill the links")
def test_first_puts_meet_the_session_deadline_with_500_bits_per_second_and_client():
    assert run_first_puts(SESSION_COUNT) == [None] * SESSION_COUNT
