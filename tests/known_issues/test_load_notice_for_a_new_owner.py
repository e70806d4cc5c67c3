import pytest
from msgspec.msgpack import encode

from gact.core.effects import Send
from tests.client.test_reply_pacing import activate_sessions
from tests.support.client_network import ClientNetwork, add_command


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the previous owner got the notice")
def test_retries_of_500_new_session_owners_fit_into_an_undeclared_half_megabit():
    network = ClientNetwork(session_count=500)
    activate_sessions(network, 500)
    queue = network.attach_queue(owner_nonce=2)
    activate_sessions(network, 500)
    network.drop_messages(lambda *delivery: True)
    add_command(queue, b"k")
    network.run_for(60)
    sent_bytes = sum(len(encode(send.message)) for send in network.list_effects(Send, 4))
    assert 500 * sent_bytes / 4 < 60 * 62_500 / 4
