import pytest

from gact.client.pacing import MAX_SUBMIT_BYTES, RETRY_BYTES_PER_S
from gact.client.session_row import LIMIT_BYTES
from gact.replication.mempool.unsolicited import LIMIT_BLOCK_COUNT
from gact.replication.messages.clients import Submit
from tests.support.client_network import ClientNetwork, LoadNetwork, add_command


def sum_request_bytes(submit):
    return sum(request.size_bytes for request in submit.requests)


def test_backlog_is_sent_in_small_submits(tmp_path):
    network = LoadNetwork(tmp_path, 6, command_size_bytes=2000)
    network.run_outage(5)
    network.drain_load()
    largest_bytes = max(map(sum_request_bytes, network.list_sent(Submit)))
    assert MAX_SUBMIT_BYTES * 0.8 < largest_bytes <= MAX_SUBMIT_BYTES


def test_retries_of_a_large_request_have_a_bounded_rate_and_end_in_its_commit():
    network = ClientNetwork()
    network.drop_messages(lambda *delivery: True)
    put = add_command(network.attach_queue(), b"k", bytes(1 << 20))
    network.run_for(60)
    assert sum(map(sum_request_bytes, network.list_sent(Submit))) < 60 * RETRY_BYTES_PER_S + (
        4 << 20
    )
    network.drop_messages(lambda *delivery: False)
    network.run_until(put.done, 5)


def test_send_limit_follows_the_acknowledged_bytes_only_while_it_binds():
    network = ClientNetwork(session_count=64, egress_bytes_per_s=10**7, max_run_bytes=1 << 20)
    network.set_parameters(window_bytes=1)  # each block holds one request
    queue = network.attach_queue()

    def run_puts(count, value_bytes):
        puts = [add_command(queue, b"k", bytes(value_bytes)) for _ in range(count)]
        network.run_until(puts[len(puts) // 2].done)
        limit_bytes = queue._sessions.rows[0, LIMIT_BYTES]
        network.run_until(puts[-1].done)
        return limit_bytes

    raised_bytes = run_puts(1, 60_000)
    assert raised_bytes == pytest.approx(LIMIT_BLOCK_COUNT * 60_000, rel=0.01)
    assert {run_puts(1, 1000) for _ in range(5)} == {raised_bytes}
    assert run_puts(60, 20_000) == pytest.approx(LIMIT_BLOCK_COUNT * 20_000, rel=0.01)
