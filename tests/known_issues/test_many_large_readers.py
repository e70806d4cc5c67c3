import pytest

from gact.consensus.messages import ResultNotice
from gact.core.config import MAX_RESULT_BYTES
from tests.support.client_network import add_command
from tests.support.limited_network import LimitedNetwork


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="results are bounded per session")
def test_proposer_builds_a_bounded_total_of_results_unasked():
    network = LimitedNetwork(4, max_admitted_bytes=2 << 20)
    queues = [network.attach_session(session) for session in range(12)]
    for queue in queues:
        network.execute_command(queue, b"other", b"")
    network.execute_command(queues[0], b"k", bytes(1_000_000))
    gets = [add_command(queue, b"k") for queue in queues for _ in range(8)]
    network.drop_messages(lambda *delivery: getattr(delivery[2], "should_send_results", 0))
    network.run_until(lambda: any(get.done() for get in gets))
    pushed_bytes = sum(item.size_bytes for item in network.list_sent(ResultNotice) if item.is_sent)
    assert pushed_bytes <= 8 * MAX_RESULT_BYTES
