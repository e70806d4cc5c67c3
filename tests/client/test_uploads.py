"""Retries never add to the congestion that caused them."""

from collections import Counter
from itertools import product

import pytest

from gact.core.effects import Send
from gact.core.views import JOLTEON_VIEWS
from gact.replication.messages.clients import Redirect, Submit, UploadGrant, UploadReceipt
from tests.runtime.sim.runs import run_and_check
from tests.support.client_network import ClientNetwork, add_command
from tests.support.limited_network import LimitedNetwork
from tests.support.scripted_network import ScriptedNetwork

MIB = 1 << 20
COMMIT_DEADLINE_S, SESSION_DEADLINE_S = 42, 85.5


def build_offer(size_bytes, waiting_view=1):
    sizes = {"offered_bytes": size_bytes, "max_offered_bytes": size_bytes}
    return Submit((), 1, 0, 0, offered_sequence=1, waiting_view=waiting_view, **sizes)


def list_granted_sessions(network):
    return [grant.session for grant in network.list_sent(UploadGrant)]


@pytest.mark.parametrize(
    ("node_count", "egress_mbit_per_s", "ingress_mbit_per_s", "load"),
    [
        (4, 20, 20, {"rate_per_s": 2, "command_size_bytes": MIB, "read_fraction": 0}),
        (31, 20, 20, {"rate_per_s": 2, "command_size_bytes": 400_000, "session_count": 64}),
        (4, 10_000, 1, {"rate_per_s": 1000}),
    ],
)
def test_backlog_does_not_halt_nodes_with_limited_ingress(
    tmp_path, node_count, egress_mbit_per_s, ingress_mbit_per_s, load
):
    run = run_and_check(
        tmp_path,
        duration_s=100,
        cluster={"node_count": node_count},
        network={
            "bandwidth_mbit_per_s": egress_mbit_per_s,
            "ingress_mbit_per_s": ingress_mbit_per_s,
        },
        load=load,
        advisor={"kind": "none"},
    )
    assert run.promises["progress"].status != "fail"
    assert run.metrics.max_commit_gap_ms < 15_000


@pytest.mark.parametrize("node_count", [4, 13])
def test_concurrent_puts_commit_on_node_links_that_are_slower_than_declared(node_count):
    network = LimitedNetwork(node_count, node_bytes_per_s=4_000_000)
    network.set_parameters(window_bytes=MIB, timeout_ms=6000)
    puts = [add_command(network.attach_session(item), b"k", bytes(MIB)) for item in range(16)]
    network.run_until(lambda: all(put.done() for put in puts), SESSION_DEADLINE_S)


@pytest.mark.parametrize(("node_count", "upload_s"), [(4, 4), (13, 2), (31, 4), (31, 12)])
def test_puts_commit_over_a_client_link_that_is_slower_than_declared(node_count, upload_s):
    network = LimitedNetwork(node_count, client_bytes_per_s=MIB / upload_s)
    queue = network.attach_session(0)
    for _ in range(3):
        network.execute_command(queue, b"k", bytes(MIB), SESSION_DEADLINE_S)
    assert network.links.sent_bytes[node_count] < 3 * 6 * MIB


def test_no_node_is_sent_a_large_request_twice():
    network = ClientNetwork(session_count=16)
    queue = network.attach_queue()
    network.execute_command(queue, b"k")
    network.drop_messages(lambda sender, destination, _: max(sender, destination) < 4)
    put = add_command(queue, b"k", bytes(MIB))
    network.run_for(60)
    sends = network.list_effects(Send, 4)
    sizes = [
        (send.destination, item.size_bytes) for send in sends for item in send.message.requests
    ]
    assert sorted(node for node, size_bytes in sizes if size_bytes > MIB) == [0, 1, 2, 3]
    network.drop_messages(lambda *delivery: False)
    network.run_until(put.done, COMMIT_DEADLINE_S)


@pytest.mark.parametrize("lost_type", [UploadGrant, UploadReceipt, Submit])
def test_put_commits_after_a_lost_grant_receipt_or_upload(lost_type):
    network = ClientNetwork(1, session_count=16)
    queue = network.attach_queue()
    network.execute_command(queue, b"k")
    network.drop_messages(
        lambda sender, destination, message: (
            type(message) is lost_type and getattr(message, "ends_upload", True)
        )
    )
    puts = [add_command(queue, b"k", bytes(MIB)) for _ in range(2)]
    network.run_for(1)
    network.drop_messages(lambda *delivery: False)
    network.run_until(puts[-1].done, 15)


def test_grants_go_one_at_a_time_to_the_session_that_has_waited_longest():
    network = ScriptedNetwork(session_count=4, egress_bytes_per_s=2_000_000)
    for session, waiting_view in enumerate([9, 8, 3, 5]):
        network.deliver(4 + session, 0, build_offer(MIB, waiting_view))
    for count in range(1, 4):
        sessions = list_granted_sessions(network)
        assert len(sessions) == count
        network.deliver(4 + sessions[-1], 0, Submit((), 1, 0, 0, ends_upload=1))
    assert list_granted_sessions(network) == [0, 2, 3, 1]


def test_session_that_never_uploads_loses_its_grant_and_its_rank():
    network = ScriptedNetwork(egress_bytes_per_s=2_000_000)
    for _ in range(2):
        network.deliver(4, 0, build_offer(MIB, waiting_view=0))
        network.deliver(5, 0, build_offer(MIB, waiting_view=2))
        network.run_for(network.config.base_timeout_us / 1e6)
    assert list_granted_sessions(network)[:2] == [0, 1]


def test_uploads_stop_while_no_block_takes_them():
    network = LimitedNetwork(4, egress_bytes_per_s=1_250_000)
    network.set_parameters(window_bytes=MIB // 4)
    queues = [network.attach_session(session) for session in range(16)]
    claims = [add_command(queue, b"k") for queue in queues]
    network.run_until(lambda: all(claim.done() for claim in claims))
    network.drop_messages(lambda sender, destination, _: max(sender, destination) < 4)
    puts = [add_command(queue, b"k", bytes(MIB)) for queue in queues]
    network.run_for(60)
    uploads = [send for send in network.list_effects(Send) if type(send.message) is Submit]
    counts = Counter(
        send.destination
        for send in uploads
        if any(request.size_bytes > MIB for request in send.message.requests)
    )
    assert max(counts.values()) == JOLTEON_VIEWS.round_count
    network.drop_messages(lambda *delivery: False)
    network.run_until(lambda: all(put.done() for put in puts), COMMIT_DEADLINE_S)


@pytest.mark.parametrize(("value_bytes", "deadline_s"), [(50_000, 4), (10**6, SESSION_DEADLINE_S)])
def test_sessions_that_never_upload_do_not_starve_a_fast_one(value_bytes, deadline_s):
    network = ClientNetwork(session_count=301, egress_bytes_per_s=2_500_000)
    put = add_command(network.attach_queue(), b"k", bytes(value_bytes))
    while not put.done():
        for session, node in product(range(1, 301), range(4)):
            network.deliver(4 + session, node, build_offer(1_000_000, waiting_view=0))
        network.run_for(1)
        assert network.now_us <= deadline_s * 1e6


def test_transfer_that_is_seen_to_advance_crosses_the_link_once():
    network = LimitedNetwork(4, client_bytes_per_s=MIB / 30)
    queue = network.attach_session(0)
    queue.attach_connections(network.links)
    network.execute_command(queue, b"k", bytes(MIB), timeout_s=45)
    network.execute_command(queue, b"k", timeout_s=35)
    assert max(network.links.sent_bytes[4], network.links.received_bytes[4]) < 1.2 * MIB


def test_small_retries_of_many_sessions_do_not_halt_a_cluster(tmp_path):
    run = run_and_check(
        tmp_path,
        duration_s=100,
        network={"bandwidth_mbit_per_s": 0.2, "ingress_mbit_per_s": 0.2},
        load={"rate_per_s": 98, "session_count": 200, "read_fraction": 0},
        advisor={"kind": "none"},
    )
    assert run.promises["progress"].status != "fail"
    assert run.metrics.max_commit_gap_ms < 15_000


def test_node_on_a_thin_link_announces_a_view_to_few_sessions():
    network = ScriptedNetwork(session_count=500, egress_bytes_per_s=62_500)
    for session, node in product(range(500), range(4)):
        network.deliver(4 + session, node, Submit((), 1, 0, 0))
    network.run_to_round(5)
    assert all(0 < len(network.list_sent(Redirect, node)) < 50 for node in range(4))
