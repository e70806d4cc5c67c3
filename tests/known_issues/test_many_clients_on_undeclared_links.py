import pytest

from tests.support.client_network import add_command
from tests.support.limited_network import LimitedNetwork


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="retries and replies fill the links")
def test_first_puts_meet_the_session_deadline_with_500_bits_per_second_and_client():
    network = LimitedNetwork(4, node_bytes_per_s=2500, session_count=40)
    puts = [add_command(network.attach_session(item), b"k", bytes(50)) for item in range(40)]
    network.run_until(lambda: all(put.done() for put in puts), 85.5)
