"""A session tells its own slow link from a slow node, and aborts the transfers it does not need."""

import pytest

from gact.client.transfer_progress import Progress
from gact.core.config import MAX_RESULT_BYTES
from gact.replication.messages.clients import ReadResults, ResultNotice, UploadGrant, UploadReceipt
from tests.support.client_network import add_command
from tests.support.limited_network import LimitedNetwork

VALUE = bytes(1_000_000)
CLIENT = 4
DIRECTIONS = pytest.mark.parametrize("value", [None, VALUE], ids=["get", "put"])


def build_network(**settings):
    network = LimitedNetwork(4, client_bytes_per_s=10_000_000, **settings)
    queue = network.attach_session(0)
    queue.attach_connections(network.links)
    network.execute_command(queue, b"k", VALUE)
    network.run_for(2)
    network.links.sent_bytes.clear()
    return network, queue


def find_transferring_node(network):
    def list_nodes():
        return [node for node in range(4) if max(network.links.measure_transfers(0, node)) > 10**5]

    network.run_until(list_nodes)
    return list_nodes()[0]


@DIRECTIONS
@pytest.mark.parametrize("transfer_s", [63, 200])
def test_value_crosses_a_slow_client_link_once(value, transfer_s):
    network, queue = build_network()
    network.links.rates[CLIENT] = len(VALUE) / transfer_s
    network.execute_command(queue, b"k", value, timeout_s=1.2 * transfer_s)
    counts = network.links.sent_bytes if value else network.links.received_bytes
    assert counts[CLIENT] < 1.2 * len(VALUE)


@DIRECTIONS
def test_transfer_with_a_slow_node_is_replaced_and_aborted(value):
    network, queue = build_network()
    call = add_command(queue, b"k", value)
    node = find_transferring_node(network)
    network.links.rates[node, CLIENT] = network.links.rates[CLIENT, node] = 5_000
    network.run_until(call.done, 30)
    network.run_for(2)
    assert max(network.links.measure_transfers(0, node)) < 10_000


def test_transfer_that_misses_its_estimated_end_supersedes_no_further_copy():
    first = Progress(0)
    first.observe_bytes(0, 1_000_000)
    outcomes = []
    for start_us, remaining_bytes in (20_000_000, 1000), (60_000_000, 999):
        copy, end_us = Progress(start_us), start_us + 2_000_000
        copy.observe_bytes(start_us, 1_000_000)
        copy.observe_bytes(end_us, 800_000)
        first.observe_bytes(end_us, remaining_bytes)
        outcomes.append(first.supersede_copy(end_us, copy))
    assert outcomes == [True, False]


def test_repeatedly_cancelled_gets_leave_no_results_on_the_link():
    network, queue = build_network()
    network.links.rates[CLIENT] = 62_500
    for _ in range(40):
        gets = [add_command(queue, b"k") for _ in range(8)]
        network.run_for(3)
        assert all(get.cancel() for get in gets)
        for command in list(queue._unsigned):
            queue.withdraw_command(command)
    network.run_for(5)
    assert all(max(network.links.measure_transfers(0, node)) < 10_000 for node in range(4))
    assert network.execute_command(queue, b"k", timeout_s=20) == VALUE


def test_results_that_stop_in_the_middle_do_not_lengthen_later_timeouts():
    network, queue = build_network()
    for _ in range(3):
        gets = [add_command(queue, b"k") for _ in range(8)]
        connection = find_transferring_node(network), CLIENT
        network.links.rates[connection] = 0
        network.run_until(gets[-1].done, 20)
        del network.links.rates[connection]
        network.run_for(2)


def test_overstated_notice_is_corrected_by_other_nodes():
    """At the declared rate, the announced results would get 134 s."""
    network = LimitedNetwork(4, egress_bytes_per_s=125_000)
    queue = network.attach_session(0)
    queue.attach_connections(network.links)
    network.execute_command(queue, b"k", VALUE[:20_000])
    network.drop_messages(lambda *delivery: isinstance(delivery[2], ReadResults | ResultNotice))
    get = add_command(queue, b"k")
    for _ in range(20):
        network.run_for(0.1)
        network.deliver(3, CLIENT, ResultNotice(0, 3, 3, MAX_RESULT_BYTES, is_sent=True))
    network.drop_messages(lambda sender, destination, _: (sender, destination) == (3, CLIENT))
    network.run_until(get.done, 35)


def test_node_that_discards_each_upload_and_times_its_receipt_does_not_starve_a_put():
    network, queue = build_network()
    put, tracker = add_command(queue, b"k", VALUE), queue._router._tracker
    faulty_node, end_us = find_transferring_node(network), network.now_us + 60_000_000
    network.links.rates[CLIENT, faulty_node] = 40_000
    upload_view = tracker.view
    while not put.done():
        assert network.now_us < end_us
        network.run_until(lambda view=tracker.view: tracker.view > view)
        if network.links.measure_transfers(0, faulty_node)[0] < 10_000:
            upload_view = tracker.view
            network.deliver(faulty_node, CLIENT, UploadGrant(0, 0, 2 * len(VALUE)))
        elif tracker.view > upload_view + 1 and network.get_leader(tracker.view + 4) == faulty_node:
            network.links.abort_connection(0, faulty_node)
            network.deliver(faulty_node, CLIENT, UploadReceipt(0))  # a pause of four views


def test_upload_that_takes_a_minute_meets_the_session_deadline_with_31_nodes():
    network = LimitedNetwork(31, client_bytes_per_s=1_000_000 / 63)
    queue = network.attach_session(0)
    queue.attach_connections(network.links)
    network.execute_command(queue, b"k", bytes(1_000_000), timeout_s=85.5)
