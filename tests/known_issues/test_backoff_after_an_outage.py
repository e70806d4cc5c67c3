import pytest

from gact.consensus.messages import LoadNotice, ReadResults
from tests.client.test_reply_pacing import activate_sessions
from tests.support.client_network import ClientNetwork, add_command

SESSION_COUNT, OUTAGE_S, DEFAULT_TIMEOUT_S = 1024, 27, 60


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the retries are at 25 s and 63 s")
@pytest.mark.parametrize("is_notice_false", [False, True])
def test_put_is_answered_within_its_timeout_after_a_shorter_outage(is_notice_false):
    network = ClientNetwork(session_count=SESSION_COUNT)
    queue = network.attach_queue()
    if is_notice_false:
        queue.handle_reply(network.now_us, 0, LoadNotice(0, SESSION_COUNT))
    else:
        activate_sessions(network, SESSION_COUNT // 2)
    network.execute_command(queue, b"k", b"0")
    network.drop_messages(lambda sender, destination, _: 4 in (sender, destination))
    put = add_command(queue, b"k", b"1")
    network.run_for(OUTAGE_S)
    network.drop_messages(lambda *delivery: False)
    network.run_for(DEFAULT_TIMEOUT_S - OUTAGE_S)
    assert put.done()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="six backoff intervals precede it")
def test_get_with_a_lost_result_is_repeated_within_its_timeout_among_250_active_clients():
    network = ClientNetwork(session_count=SESSION_COUNT)
    queue = network.attach_queue()
    activate_sessions(network, 250)
    network.drop_messages(lambda sender, destination, message: type(message) is ReadResults)
    add_command(queue, b"k")
    network.run_for(DEFAULT_TIMEOUT_S)
    assert len(network.list_committed_commands()) > 1
