"""A catch-up ends in time after a stale delay estimate, on a long path and behind a long gap."""

import random
import sys

import pytest
from msgspec.structs import replace

from gact.replication.messages.blocks import Proposal
from gact.replication.messages.sync import ChunkQuery, ChunkResponse, SyncResponse
from gact.replication.orphans import OrphanPool
from tests.replication.test_sync_limits import (
    MEBIBYTE,
    build_network_with_snapshot,
    run_until_installed,
)
from tests.support.scripted_network import ScriptedNetwork


def test_response_that_was_a_minute_late_does_not_delay_later_retries():
    network = ScriptedNetwork()
    network.stop_node(0)
    network.run_until_commits(3)
    network.drop_messages(lambda _, __, message: type(message) is SyncResponse)
    network.start_node(0)
    network.run_until(lambda: network.list_sent(SyncResponse))
    network.now_us += 60_000_000  # the response is read before any timer fires
    network.deliver(1, 0, network.list_sent(SyncResponse)[0])
    network.drop_messages(lambda *_: False)
    network.run_until_commits(10)
    network.drop_messages(lambda _, destination, __: destination == 0)
    network.run_for(1)
    network.transcript.clear()
    network.drop_messages(lambda _, __, message: type(message) is SyncResponse)
    network.run_until(lambda: network.list_sent(SyncResponse))
    network.drop_messages(lambda *_: False)
    network.run_until_commits(timeout_s=5)


@pytest.mark.parametrize(("node_count", "round_trip_ms"), [(4, 200), (4, 1500), (40, 1500)])
def test_snapshot_arrives_at_any_round_trip_that_allows_commits(node_count, round_trip_ms):
    value = random.Random(1).randbytes(4 * MEBIBYTE)
    network = build_network_with_snapshot(
        value, node_count, base_timeout_us=50_000, round_interval_us=10_000
    )
    network.set_parameters(timeout_ms=6000)
    network.run_until_commits()
    network.delay_us = round_trip_ms * 500
    network.start_node(0)
    run_until_installed(network, timeout_s=40 * round_trip_ms / 1000)
    network.run_until_commits()


def test_snapshot_precedes_a_long_gap_of_blocks():
    network = ScriptedNetwork(snapshot_interval_block_count=10_000, snapshot_interval_bytes=10_000)
    network.stop_node(0)
    network.run_until_commits(10)
    network.submit_requests(network.build_request(value=bytes(10_000)))
    network.run_until_commits(700, timeout_s=2000)
    network.transcript.clear()
    network.start_node(0)
    run_until_installed(network, timeout_s=5)
    assert network.list_sent(ChunkQuery)
    assert sum(len(response.proposals) for response in network.list_sent(SyncResponse)) < 10
    network.run_until_commits(timeout_s=5)
    assert not network.has_fork()


def count_executed_lines(function):
    events = []

    def record_event(frame, event, argument):
        events.append(event)
        return record_event

    previous_tracer = sys.gettrace()
    sys.settrace(record_event)
    try:
        function()
    finally:
        sys.settrace(previous_tracer)
    return events.count("line")


def test_work_per_orphan_does_not_grow_with_the_pool():
    network = ScriptedNetwork()
    network.run_until_commits(1)
    template = network.list_sent(Proposal)[-1].header
    pools, line_counts = [OrphanPool()], []
    for round_number in range(1, 301):
        header = replace(template, round=round_number)
        qc = replace(header.parent_qc, round=round_number, block_digest=header.digest)

        def add_orphan(header=header, qc=qc):
            pools.append(pools[-1].add_proposal(Proposal(header, ()), qc, MEBIBYTE))

        line_counts.append(count_executed_lines(add_orphan))
    assert len(pools[-1].orphans) == 300
    assert line_counts[-1] <= line_counts[20]


@pytest.mark.parametrize("repeats_failure", [False, True])
def test_faulty_sources_cannot_prevent_the_probe_of_a_correct_one(repeats_failure):
    """One sends an invalid response. The other sends single blocks, just before each timeout."""
    network, faulty_nodes = ScriptedNetwork(7), (5, 6)
    network.stop_node(0)
    network.run_until_commits(45)
    for node in range(1, 5):
        network.stop_node(node)
    invalid, delayed, delays_us = [], [], [100_000]

    def hold_response(sender, destination, message):
        if sender not in faulty_nodes or destination != 0 or type(message) is not SyncResponse:
            return sender in faulty_nodes and type(message) is ChunkResponse
        first, *others = message.proposals
        message = replace(message, proposals=(first,))
        if not invalid or sender == invalid[0][0]:
            invalid.append((sender, 0, replace(message, last_qc=first.header.parent_qc)))
            delayed.append((network.now_us, invalid[-1]))
        else:
            delays_us.append(min(1.6 * delays_us[-1], 5_000_000))
            qc = others[0].header.parent_qc if others else message.last_qc
            delivery = (sender, 0, replace(message, last_qc=qc))
            delayed.append((network.now_us + delays_us[-1], delivery))
        return True

    network.drop_messages(hold_response)
    network.start_node(0)
    for step in range(450):
        if step == 200:
            assert invalid
            assert 0 < network.get_height(0) < 20
            for node in range(1, 5):
                network.start_node(node)
        network.run_for(0.1)
        for item in [item for item in delayed if item[0] <= network.now_us]:
            delayed.remove(item)
            network.deliver(*item[1])
        if repeats_failure and invalid:
            network.deliver(*invalid[0])
    assert network.get_height(0) >= 45
