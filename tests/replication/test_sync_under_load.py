"""A catch-up ends although the running cluster's proposals take much of the node's link."""

import random
from collections import defaultdict, deque
from itertools import pairwise

import pytest
from msgspec.structs import replace

from gact.core.config import MIN_SUPPORTED_BYTES_PER_S
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.payloads import PayloadResponse
from gact.replication.messages.sync import ChunkQuery, ChunkResponse, SyncResponse
from gact.transport.link_time import MAX_CONTROL_BYTES
from gact.transport.packets import encode_packet
from tests.replication.test_sync_limits import build_network_with_snapshot
from tests.support.scripted_network import SECOND, ScriptedNetwork

STEP_S = 0.01


class IngressLink:
    """Node 0's link. Each of a sender's connections delivers in order, and all get equal shares."""

    def __init__(self, network, mbit_per_s):
        self._network, self._step_bytes = network, mbit_per_s * 125_000 * STEP_S
        self._queues = defaultdict(deque)
        network.drop_messages(self._queue_message)

    def _queue_message(self, sender, destination, message):
        if destination != 0:
            return False
        size_bytes = len(encode_packet(message).body)
        self._queues[sender, size_bytes <= MAX_CONTROL_BYTES].append([size_bytes, message])
        return True

    def run_step(self):
        self._network.run_for(STEP_S)
        busy = {route: queue for route, queue in self._queues.items() if queue}
        for (sender, _), queue in busy.items():
            free_bytes = self._step_bytes / len(busy)
            while queue and queue[0][0] <= free_bytes:
                size_bytes, message = queue.popleft()
                free_bytes -= size_bytes
                self._network.deliver(sender, 0, message)
            if queue:
                queue[0][0] -= free_bytes


class LoadedCluster:
    """Node 0 starts behind an `IngressLink` and needs a snapshot, while a client keeps putting."""

    def __init__(self, mbit_per_s, store_bytes, value_bytes, interval_s, **settings):
        settings = {"max_run_bytes": 8 << 20, "snapshot_interval_bytes": 1 << 20, **settings}
        network = ScriptedNetwork(**settings)
        self.network, self._value_bytes, self._interval_s = network, value_bytes, interval_s
        network.stop_node(0)
        request = network.build_request(1, 1, random.Random(1).randbytes(store_bytes))
        request = replace(request, commands=replace(request.commands, keys=b"s"))
        network.submit_requests(network.sign_request(request))
        network.run_until_commits(30)
        first_height = network.get_replica(1).tree.checkpoint_height
        while network.get_replica(1).tree.checkpoint_height == first_height:
            self._put_value(1_000_000)
            network.run_until_commits(4)
        network.run_until_commits(30)
        self._link, self._put_us = IngressLink(network, mbit_per_s), network.now_us
        network.start_node(0)

    def _put_value(self, size_bytes):
        request = self.network.build_request(command_count=1, value=bytes(size_bytes))
        self.network.submit_requests(request, nodes=sorted({1, 2, 3} & set(self.network.nodes)))

    def run_until_caught_up(self, timeout_s):
        network = self.network
        deadline_us = network.now_us + timeout_s * SECOND
        while network.get_height(0) < network.get_height(1):
            assert network.now_us < deadline_us, f"node 0 is at height {network.get_height(0)}"
            self.run_step()

    def run_for(self, duration_s):
        for _ in range(round(duration_s / STEP_S)):
            self.run_step()

    def run_step(self):
        if self.network.now_us >= self._put_us:
            self._put_value(self._value_bytes)
            self._put_us += self._interval_s * SECOND
        self._link.run_step()
        self.network.transcript.clear()


@pytest.mark.parametrize(
    ("mbit_per_s", "store_bytes", "value_bytes", "interval_s"),
    [
        (10, 8_000_000, 300_000, 0.4),
        (4, 5_000_000, 200_000, 0.6),
        (1.5, 3_000_000, 1_000_000, 12),
        (1, 2_000_000, 30_000, 0.4),
    ],
)
def test_catch_up_takes_at_most_one_and_a_half_times_its_time_on_the_free_bandwidth(
    mbit_per_s, store_bytes, value_bytes, interval_s
):
    free_bytes_per_s = mbit_per_s * 125_000 - value_bytes / interval_s
    cluster = LoadedCluster(mbit_per_s, store_bytes, value_bytes, interval_s)
    missing_bytes = store_bytes + 1_000_000  # the snapshot has the last value too
    cluster.run_until_caught_up(timeout_s=1.5 * missing_bytes / free_bytes_per_s)


@pytest.mark.parametrize(
    ("mbit_per_s", "value_bytes", "interval_s"), [(1.1, 200_000, 2), (4, 200_000, 0.6)]
)
def test_catch_up_awaits_proposals_that_queue_on_one_connection(
    mbit_per_s, value_bytes, interval_s
):
    """The leader after node 0's failed view proposes most of the load."""
    store_bytes, free_bytes_per_s = 8_000_000, mbit_per_s * 125_000 - value_bytes / interval_s
    settings = {"node_count": 7, "snapshot_interval_bytes": 12 << 20}
    cluster = LoadedCluster(mbit_per_s, store_bytes, value_bytes, interval_s, **settings)
    cluster.run_until_caught_up(timeout_s=3 * store_bytes / free_bytes_per_s)


@pytest.mark.parametrize("stopped_node", [1, 2, 3])
@pytest.mark.parametrize(
    ("mbit_per_s", "interval_s", "duration_s"), [(1, 10, 60), (1, 10, 90), (0.7, 14, 120)]
)
def test_cluster_commits_after_a_slow_link_becomes_fast_and_a_source_stops(
    mbit_per_s, interval_s, duration_s, stopped_node
):
    cluster = LoadedCluster(mbit_per_s, 100_000, 1_000_000, interval_s)
    cluster.run_for(duration_s)
    network = cluster.network
    network.drop_messages(lambda *_: False)  # the queued messages are lost
    network.stop_node(stopped_node)
    network.run_for(1)
    network.run_until_commits(timeout_s=25)  # half of the progress deadline with one faulty leader


def test_node_catches_up_under_a_load_of_four_fifths_of_its_link():
    """The phase of the snapshots changes one catch-up by a third, so their sum is limited too."""
    settings = {"node_count": 7, "snapshot_interval_bytes": 12 << 20}
    s_per_mb, total_s = 40, 0  # on the free bandwidth
    for store_mb in (3, 4, 5):
        cluster = LoadedCluster(1, store_mb * 10**6, value_bytes=200_000, interval_s=2, **settings)
        start_us = cluster.network.now_us
        cluster.run_until_caught_up(timeout_s=3 * s_per_mb * store_mb)
        total_s += (cluster.network.now_us - start_us) / SECOND
    assert total_s < 2.5 * s_per_mb * (3 + 4 + 5)


def test_node_catches_up_behind_the_slowest_supported_link():
    cluster = LoadedCluster(MIN_SUPPORTED_BYTES_PER_S / 125_000, 500_000, 10_000, interval_s=2)
    cluster.run_until_caught_up(timeout_s=3 * 1_500_000 / MIN_SUPPORTED_BYTES_PER_S)


def test_cluster_commits_when_it_needs_a_node_that_lags_behind_a_loaded_link():
    cluster = LoadedCluster(0.7, store_bytes=100_000, value_bytes=1_000_000, interval_s=14)
    cluster.run_for(90)
    network = cluster.network
    network.stop_node(1)
    cluster.run_for(1)
    height = network.get_height(2)
    cluster.run_for(50.4)  # the progress deadline with one faulty leader
    assert network.get_height(2) > height


def test_repeated_listing_of_a_held_block_does_not_prolong_the_wait_for_a_lost_proposal():
    cluster = LoadedCluster(1, 1_000_000, 30_000, interval_s=2)
    network = cluster.network
    blocks = network.get_replica(1).tree.build_generation().blocks
    block, child = next(pair for pair in pairwise(blocks) if pair[0].requests)
    old_listing = SyncResponse((Proposal(block.header, ()),), child.header.parent_qc)
    queue_message = network.intercept
    network.intercept = lambda sender, destination, message: (
        []
        if destination == 0 and type(message) in (Proposal, PayloadResponse)
        else queue_message(sender, destination, message)
    )
    for _ in range(600):
        cluster.run_for(0.1)
        network.deliver(3, 0, old_listing)
    assert network.get_height(0) >= network.get_height(1) - 15


def test_leases_outlast_responses_that_queue_on_a_slow_link():
    network = build_network_with_snapshot(random.Random(1).randbytes(7 << 20))
    queued = []

    def queue_message(*delivery):
        if is_queued := delivery[1] == 0 and type(delivery[2]) is ChunkResponse:
            queued.append(delivery)
        return is_queued

    network.drop_messages(queue_message)
    network.start_node(0)
    for _ in range(5):
        network.run_for(14)  # a lease lasts 8 s
        for _ in range(len(queued)):
            network.deliver(*queued.pop(0))
    assert len({query.height for query in network.list_sent(ChunkQuery)}) == 1


def test_one_stall_of_a_fast_link_delays_no_later_query():
    network, stalled = ScriptedNetwork(snapshot_interval_bytes=1 << 30), []
    network.stop_node(0)
    for _ in range(40):
        network.submit_requests(network.build_request(value=bytes(50_000)))
        network.run_until_commits()

    def hold_responses(*delivery):
        if type(delivery[2]) is SyncResponse:
            stalled.append(delivery)
        return type(delivery[2]) is SyncResponse

    network.drop_messages(hold_responses)
    network.start_node(0)
    network.run_for(10)
    network.drop_messages(lambda *_: False)
    assert len({sender for sender, *_ in stalled}) > 1
    for delivery in stalled:
        network.deliver(*delivery)
    network.run_until_commits(timeout_s=3)


def test_ranges_grow_on_a_long_path():
    """The offer answers a query that was retried, and large responses take two round trips."""
    network = build_network_with_snapshot(random.Random(1).randbytes(7 << 20))
    link, round_trip_us = [], 2_400_000

    def delay_message(sender, destination, message):
        if destination == 0:
            is_large = type(message) is ChunkResponse and len(message.chunk) > 16_000
            link.append((network.now_us + (1 + is_large) * round_trip_us, sender, message))
        return destination == 0

    network.drop_messages(delay_message)
    network.start_node(0)
    deadline_us = network.now_us + 15 * round_trip_us
    while not network.get_height(0):
        assert network.now_us < deadline_us
        network.run_for(STEP_S)
        for item in [item for item in link if item[0] <= network.now_us]:
            link.remove(item)
            network.deliver(item[1], 0, item[2])
