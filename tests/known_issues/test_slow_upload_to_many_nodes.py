import pytest

from tests.support.limited_network import LimitedNetwork


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nodes do not forward requests")
def test_upload_that_takes_a_minute_meets_the_session_deadline_with_31_nodes():
    network = LimitedNetwork(31, client_bytes_per_s=1_000_000 / 63)
    queue = network.attach_session(0)
    queue.attach_connections(network.links)
    network.execute_command(queue, b"k", bytes(1_000_000), timeout_s=85.5)
