import pytest

from tests.support.client_network import add_command
from tests.support.limited_network import LimitedNetwork


@pytest.mark.xfail(strict=True, reason="after 40 s, a slow link looks like a slow faulty node")
def test_result_that_takes_a_minute_meets_the_session_deadline():
    network = LimitedNetwork(4)
    queue = network.attach_session(0)
    queue.attach_probe(network.links.measure_transfers)
    network.execute_command(queue, b"k", bytes(1_000_000))
    network.links._rates[4] = 1_000_000 // 63
    network.run_until(add_command(queue, b"k").done, 85.5)
