"""Large read results cross a session's link about once, and queries cost a node bounded work."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gact.core.config import MAX_RESULT_BYTES
from gact.replication.messages.clients import ReadResults, ResultNotice, Submit
from tests.support.client_network import ClientNetwork, add_command
from tests.support.limited_network import LimitedNetwork

VALUE = bytes(range(256)) * 256
SESSION_DEADLINE_S = 85.5


def read_values(network, queue, count, timeout_s=SESSION_DEADLINE_S):
    gets = [add_command(queue, b"k") for _ in range(count)]
    network.run_until(lambda: all(get.done() for get in gets), timeout_s)
    assert [get.result() for get in gets] == [VALUE] * count


def build_connections(missing_bytes):
    return Mock(measure_transfers=lambda session, node: (0, missing_bytes))


def build_network(node_count=4):
    network = ClientNetwork(node_count)
    queue = network.attach_queue()
    network.execute_command(queue, b"k", VALUE)
    return network, queue


@pytest.mark.parametrize("is_declared", [False, True])
@pytest.mark.parametrize(("get_count", "download_s"), [(128, 7), (128, 30), (16, 20), (300, 40)])
def test_concurrent_gets_complete_on_a_slow_client_link(get_count, download_s, is_declared):
    bytes_per_s = get_count * len(VALUE) // download_s
    settings = {"egress_bytes_per_s": bytes_per_s} if is_declared else {}
    network = LimitedNetwork(13, client_bytes_per_s=bytes_per_s, **settings)
    queue = network.attach_session(0)
    network.execute_command(queue, b"k", VALUE)
    read_values(network, queue, get_count)
    copy_count = network.links.received_bytes[13] / (get_count * len(VALUE))
    assert copy_count < (1.5 if is_declared else 3.5)


def test_results_are_fetched_from_another_node_if_an_announced_one_is_lost():
    network, queue = build_network()
    senders = []

    def is_first_result(sender, destination, message):
        senders.extend([sender] * isinstance(message, ReadResults))
        return isinstance(message, ReadResults) and sender == senders[0]

    network.drop_messages(is_first_result)
    read_values(network, queue, 16, timeout_s=8)
    assert len(senders) == 2
    assert len(network.list_committed_requests()) == 3


def test_dropped_results_are_not_taken_for_a_slow_link():
    network, queue = build_network()
    queue.attach_connections(build_connections(missing_bytes=0))
    senders = []

    def is_dropped(sender, destination, message):  # as by three nodes' full egress queues
        senders.extend([sender] * isinstance(message, ReadResults))
        return isinstance(message, ReadResults) and len(senders) <= 3

    network.drop_messages(is_dropped)
    read_values(network, queue, 120, timeout_s=60)


def test_cancelled_gets_do_not_accumulate_on_a_slow_client_link():
    network = LimitedNetwork(4, client_bytes_per_s=250_000)
    queue = network.attach_session(0)
    queue.attach_connections(network.links)
    network.execute_command(queue, b"k", VALUE)
    for _ in range(30):
        gets = [add_command(queue, b"k") for _ in range(64)]
        network.run_for(2)
        for get in gets:
            get.cancel()
        for command in list(queue._unsigned):
            queue.withdraw_command(command)
    network.execute_command(queue, b"small", b"1", timeout_s=40)
    assert network.links.received_bytes[4] < 100 * 250_000


@pytest.mark.parametrize(("batch_count", "timeout_s"), [(1, 15), (2, 50)])
def test_cancelled_gets_are_not_fetched_again_and_do_not_block_small_calls(batch_count, timeout_s):
    network = LimitedNetwork(4, client_bytes_per_s=62_500)
    queue = network.attach_session(0)
    queue.attach_connections(network.links)
    network.execute_command(queue, b"k", VALUE)
    for _ in range(batch_count):
        gets = [add_command(queue, b"k") for _ in range(120)]
        network.run_for(3)
        assert all(get.cancel() for get in gets)
    end_us = network.now_us + 100_000_000
    while network.now_us < end_us:
        network.execute_command(queue, b"small", b"1", timeout_s=timeout_s)
        assert network.execute_command(queue, b"small", timeout_s=timeout_s) == b"1"
    assert network.links.received_bytes[4] < (batch_count + 0.5) * 120 * len(VALUE)


def test_cancelled_gets_from_a_slow_node_do_not_pause_a_fast_client():
    network, queue = build_network()
    queue.attach_connections(build_connections(missing_bytes=1))  # a frame that never ends
    for _ in range(2):
        read_values(network, queue, 1)
        network.drop_messages(lambda *delivery: isinstance(delivery[2], ReadResults))
        get = add_command(queue, b"k")
        network.run_for(2)
        assert get.cancel()
        network.drop_messages(lambda *delivery: False)
        network.execute_command(queue, b"absent", timeout_s=2)


def test_false_notices_delay_results_by_one_timeout():
    network, queue = build_network(13)
    faulty_nodes, notice = range(9, 13), ResultNotice(0, 1, 1 << 63, 1 << 63, is_sent=True)
    network.drop_messages(lambda *delivery: isinstance(delivery[2], ReadResults | ResultNotice))
    get, start_us = add_command(queue, b"k"), network.now_us
    while not get.done():
        for node in faulty_nodes:
            network.deliver(node, 13, notice)
        network.run_for(0.1)
        if network.now_us > start_us + 2_000_000:
            network.drop_messages(lambda sender, to, _: sender in faulty_nodes and to == 13)
        assert network.now_us < start_us + SESSION_DEADLINE_S * 1e6
    assert get.result() == VALUE


def test_late_result_answers_a_get_that_was_already_repeated():
    network, queue = build_network()
    network.drop_messages(lambda *delivery: isinstance(delivery[2], ReadResults | ResultNotice))
    get = add_command(queue, b"k")
    network.run_until(lambda: len(network.list_committed_requests()) == 4)
    late = next(item for item in network.list_sent(ReadResults) if item.proof.entries.values)
    entries = replace(late.proof.entries, values=bytes(len(VALUE)))
    network.deliver(0, 4, replace(late, proof=replace(late.proof, entries=entries)))
    assert not get.done()
    network.deliver(0, 4, late)
    assert get.result(0) == VALUE


@pytest.mark.parametrize("should_send_results", [0, 1])
def test_burst_of_queries_builds_a_bounded_amount_of_results(should_send_results):
    network, queue = build_network()
    read_values(network, queue, MAX_RESULT_BYTES // len(VALUE) - 1)
    network.run_for(1)
    query = Submit((), 99, 3, 3, should_send_results=should_send_results)
    for _ in range(2):
        effects = [effect for _ in range(200) for effect in network.deliver(4, 0, query)]
        replies = [type(effect.message) for effect in effects]
        assert replies.count(ReadResults) in ((1, 2) if should_send_results else (0,))
        assert 0 < replies.count(ResultNotice) < 100
        network.run_for(3)


@pytest.mark.parametrize("node_count", [4, 16])
def test_get_takes_at_most_three_rounds_at_any_point_of_a_view(node_count):
    network, queue = build_network(node_count)
    for step in range(32):
        network.set_parameters(nominee=(5 * step) % node_count)
        network.run_for(0.05 + 0.1 * step % 1.6)
        network.execute_command(queue, b"absent", timeout_s=1.25)
