import pytest

from tests.client.test_load_shedding import OpenLoopClient
from tests.support.client_network import ClientNetwork


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each pause resets the window")
def test_periodic_bursts_get_answers_at_40_percent_of_the_commit_rate():
    network = ClientNetwork()
    network.set_parameters(window_bytes=70_000)  # about 160 puts per second
    client = OpenLoopClient(network, timeout_s=3)
    counts = [
        client.offer_puts(1, rate_per_s=1500) + client.offer_puts(3, rate_per_s=10)
        for _ in range(12)
    ]
    assert sum(counts[3:]) > 0.4 * 160 * 4 * len(counts[3:])
