import pytest

from gact.replication.messages.clients import LoadNotice
from tests.client.test_reply_pacing import activate_sessions
from tests.support.client_network import ClientNetwork, add_command

SESSION_COUNT, OUTAGE_S, DEFAULT_TIMEOUT_S = 1024, 27, 60


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the connections stay open")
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
