from collections import defaultdict

import pytest

from gact.core.effects import Multicast
from gact.core.environment import NEVER
from gact.core.local import read_exact
from gact.faults.schedule import FaultSchedule
from gact.node.inputs import Start, TimerExpiry
from gact.replication.messages.clients import Refusal
from gact.replication.messages.payloads import PayloadQuery
from gact.replication.messages.sync import ChunkResponse
from tests.runtime.sim.stubs import NODE_COUNT, TIMER, StubLogic

REQUEST = PayloadQuery(1, b"")
WAN, NO_WINDOW = {"preset": "wan", "jitter_ms": 0}, {"congestion_control": "none"}


class RecordedNetwork(StubLogic):
    """Nodes that send the scheduled messages, and record those that arrive."""

    def __init__(self, **tables):
        super().__init__(**tables)
        self.arrivals, self.effects = [], defaultdict(dict)  # by node, then time

    def step(self, state, event, environment):
        node, now_us = read_exact(environment.node_id), read_exact(environment.now_us)
        if not isinstance(event, Start | TimerExpiry):
            self.arrivals.append((now_us, read_exact(environment.sender), node, event))
            return state, []
        effects = self.effects[node].pop(now_us, [])
        environment[TIMER] = min(self.effects[node], default=NEVER)
        return state, effects

    def send_message(self, source, destinations, message=REQUEST, time_us=0):
        self.effects[source].setdefault(time_us, []).append(Multicast(tuple(destinations), message))

    def collect_arrivals(self, end_us=10**8):
        self.run_until(end_us)
        return self.arrivals


def test_arrival_is_transmission_time_plus_region_delay():
    network = RecordedNetwork(network=WAN | {"bandwidth_mbit_per_s": 80} | NO_WINDOW)
    network.send_message(0, [2, 5], ChunkResponse(1, 0, bytes(1_000_000)))
    times_us = {destination: time_us for time_us, _, destination, _ in network.collect_arrivals()}
    assert times_us == pytest.approx({2: 100_000 + 40_000, 5: 200_000 + 1_000}, abs=100)


@pytest.mark.parametrize("message", [ChunkResponse(1, 0, bytes(10**5)), Refusal(0, 0, "x" * 10**5)])
@pytest.mark.parametrize(
    ("algorithm", "expected_ms"),
    [("none", [40, 40, 40]), ("cubic", [200, 200, 200]), ("bbr", [271, 104, 271])],
)
def test_connection_has_a_window_until_its_peer_crashes(message, algorithm, expected_ms):
    network = RecordedNetwork(
        network=WAN | {"congestion_control": algorithm},
        faults=[{"kind": "crash", "nodes": "2", "window_s": [5, 6]}],
    )
    for time_s in (0, 4, 8):
        network.send_message(0, [2], message, time_us=time_s * 10**6)
    delays_ms = [time_us % 10**6 / 1000 for time_us, *_ in network.collect_arrivals()]
    assert delays_ms == pytest.approx(expected_ms, abs=2)


def test_crash_cancels_a_message_that_waits_for_the_window():
    network = RecordedNetwork(
        network=WAN, faults=[{"kind": "crash", "nodes": "0", "window_s": [0.21, 1]}]
    )
    network.send_message(0, [2, 5], ChunkResponse(1, 0, bytes(1_000_000)))
    assert [destination for _, _, destination, _ in network.collect_arrivals()] == [5]


def test_link_keeps_order_under_jitter_and_loss():
    network = RecordedNetwork(network={"jitter_ms": 50, "loss_fraction": 0.3})
    for index in range(200):
        network.send_message(0, [1], PayloadQuery(index, b""), time_us=1_000 * index)
    assert [message.round for *_, message in network.collect_arrivals()] == list(range(200))


def test_paused_node_reads_one_connection_after_another():
    network = RecordedNetwork(faults=[{"kind": "pause", "nodes": "1", "window_s": [0.5, 9]}])
    for index, source in enumerate([3, 0, 3, 2, 0], 1):
        network.send_message(source, [1], PayloadQuery(index, b""), time_us=10**6 * index)
    assert [message.round for *_, message in network.collect_arrivals()] == [1, 3, 2, 5, 4]


def test_held_message_precedes_one_that_arrives_as_a_pause_ends():
    def collect_arrivals(**tables):
        network = RecordedNetwork(network={"jitter_ms": 0}, **tables)
        for index in (1, 2):
            network.send_message(0, [1], PayloadQuery(index, b""), time_us=10**6 * index)
        return [(time_us, message.round) for time_us, *_, message in network.collect_arrivals()]

    end_us = collect_arrivals()[1][0]
    pause = {"kind": "pause", "nodes": "1", "window_s": [0.5, end_us / 1e6]}
    assert collect_arrivals(faults=[pause]) == [(end_us, 1), (end_us, 2)]


def test_paused_node_holds_32_mib_of_input():
    network = RecordedNetwork(faults=[{"kind": "pause", "nodes": "1", "window_s": [0.5, 9]}])
    network.send_message(0, [1] * 50, ChunkResponse(1, 0, bytes(1 << 20)), time_us=10**6)
    assert [time_us for time_us, *_ in network.collect_arrivals()] == [9 * 10**6] * 32


@pytest.mark.parametrize("node_count", [4, 20])
def test_multicast_reaches_a_sender_that_it_lists(node_count):
    network = RecordedNetwork(node_count=node_count)
    network.send_message(2, range(node_count))
    assert sorted(node for _, _, node, _ in network.collect_arrivals()) == list(range(node_count))


def test_loss_delays_its_fraction_of_messages():
    network = RecordedNetwork(faults=[{"kind": "packet_loss", "loss_fraction": 0.2}])
    for index in range(2_000):
        network.send_message(0, [1], time_us=10**7 * index)
    delays_us = [time_us % 10**7 for time_us, *_ in network.collect_arrivals(2 * 10**10)]
    assert len(delays_us) == 2_000
    assert sum(delay_us >= 200_000 for delay_us in delays_us) == pytest.approx(400, rel=0.15)


def test_shared_link_tables_equal_the_fault_of_each_pair():
    network = RecordedNetwork(
        faults=[
            {"kind": "partition", "groups": ["0-1", "2-4", "5"], "one_way": True},
            {"kind": "partition", "nodes": "9"},
            {"kind": "latency", "nodes": "3-6", "delay_ms": 100},
        ]
    )
    nodes = range(NODE_COUNT)
    for source in nodes:
        network.send_message(source, nodes)
    schedule = FaultSchedule(network.spec)
    while schedule.next_time_us == 0:
        conditions = schedule.pop_transition(find_leader=None).conditions
    faults = {(a, b): conditions.get_link_fault(a, b) for a in nodes for b in nodes}
    expected = {link: fault.delay_us for link, fault in faults.items() if not fault.is_blocked}
    actual = {(a, b): time_us for time_us, a, b, _ in network.collect_arrivals()}
    assert actual == pytest.approx(expected, abs=5_000)


def test_crash_cancels_only_the_messages_that_have_not_left():
    network = RecordedNetwork(
        network={"preset": "wan", "bandwidth_mbit_per_s": 80} | NO_WINDOW,
        faults=[{"kind": "crash", "nodes": "0", "window_s": [0.21, 1]}],
    )
    for source in (0, 1):
        network.send_message(source, [2, 3, 4], ChunkResponse(1, 0, bytes(1_000_000)))
    links = {(source, destination) for _, source, destination, _ in network.collect_arrivals()}
    assert links == {(0, 2), (0, 3), (1, 2), (1, 3), (1, 4)}


def test_bulk_message_yields_the_link_to_a_later_message_of_the_round():
    network = RecordedNetwork(network={"jitter_ms": 0, "bandwidth_mbit_per_s": 8})
    network.send_message(0, [1], ChunkResponse(1, 0, bytes(999_900)))
    network.send_message(0, [1] * 100, time_us=499_999)  # a timer event takes 1 µs
    *_, (request_us, *_), (chunk_us, *_) = network.collect_arrivals()
    assert (request_us, chunk_us) == (514_200, 1_014_200)


@pytest.mark.parametrize(
    ("message", "expected_count"),
    [
        (ChunkResponse(1, 0, bytes(10**6)), 10),
        (Refusal(0, 0, "x" * 1_000_000), 11),
        (Refusal(0, 0, "x" * 1_001_000), 10),
    ],
    ids=["bulk", "within-the-limit", "above-the-limit"],
)
def test_queue_holds_ten_seconds_of_copies(message, expected_count):
    """A copy waits from its own send time, and the last one is sent 99 times `send_us` late."""
    network = RecordedNetwork(network={"bandwidth_mbit_per_s": 8})
    network.send_message(0, [1] * 100, message)
    assert len(network.collect_arrivals()) == expected_count


@pytest.mark.parametrize("link", ["bandwidth_mbit_per_s", "ingress_mbit_per_s"])
@pytest.mark.parametrize("message", [ChunkResponse(1, 0, bytes(10**6)), Refusal(0, 0, "x" * 10**6)])
def test_control_message_overtakes_data_on_its_link_and_its_path(link, message):
    network = RecordedNetwork(network=WAN | {link: 8})
    network.send_message(0, [2], message)
    network.send_message(0, [2], time_us=900_000)
    (control_us, *_, first), (data_us, *_) = network.collect_arrivals()
    assert (first, control_us) == (REQUEST, pytest.approx(940_000, abs=500))
    assert data_us > 1_000_000


def test_bandwidth_fault_slows_a_message_only_until_its_end():
    network = RecordedNetwork(
        faults=[{"kind": "bandwidth", "bandwidth_mbit_per_s": 0.1, "window_s": [0, 2]}]
    )
    network.send_message(0, [1], ChunkResponse(1, 0, bytes(1_000_000)))
    assert network.collect_arrivals()[0][0] == pytest.approx(2_001_000, abs=200)
