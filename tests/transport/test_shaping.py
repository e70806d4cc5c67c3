import asyncio

import pytest

from gact.replication.messages.clients import Refusal
from gact.spec.loading import build_experiment
from gact.transport.connection import SEND_QUEUE_BYTES
from gact.transport.fault_targets import publish_fault_target
from gact.transport.packets import encode_packet
from gact.transport.shaping import LinkShaper
from tests.transport.support import build_message


class VirtualSender:
    """Node 0's shaper. This object is its clock, its event loop and its one timer."""

    def __init__(self, directory, tables, is_standing=False):
        self.time_us, self.timer, self.transmissions = 0, None, []
        self.shaper = LinkShaper(build_experiment(tables), 0, directory, self, is_standing)

    def get_time_us(self):
        return self.time_us

    def call_later(self, delay_s, callback):
        self.timer = (self.time_us + round(delay_s * 1e6), callback)
        return self

    def cancel(self):
        self.timer = None

    def record_transmission(self, destination, packet):
        self.transmissions.append((packet.message.index, self.time_us))

    def measure_delays_ms(self, time_s, destinations, size_bytes=0):
        """Return each packet's delay, or None if it was dropped."""
        self.time_us = start_us = round(time_s * 1e6)
        self.transmissions = []
        for index, destination in enumerate(destinations):
            packet = encode_packet(build_message(index, size_bytes))
            self.shaper.schedule_packet(destination, packet, self.record_transmission)
        while self.timer is not None:
            self.time_us, callback = self.timer
            callback()
        delays = {index: (time_us - start_us) / 1000 for index, time_us in self.transmissions}
        return [delays.get(index) for index in range(len(destinations))]


@pytest.fixture
def create_sender(tmp_path, monkeypatch):
    def create_virtual_sender(is_standing=False, **tables):
        sender = VirtualSender(tmp_path, tables, is_standing)
        monkeypatch.setattr(asyncio, "get_running_loop", lambda: sender)
        return sender

    return create_virtual_sender


def test_wan_delay_is_half_the_round_trip_between_the_regions(create_sender):
    sender = create_sender(network={"preset": "wan", "jitter_ms": 0})
    assert sender.measure_delays_ms(0, [3, 1, 2]) == pytest.approx([80, 32.5, 40], abs=0.1)


@pytest.mark.parametrize(
    ("algorithm", "expected_ms"), [("none", [40, 40]), ("cubic", [200, 200]), ("bbr", [271, 104])]
)
def test_connection_has_a_window(create_sender, algorithm, expected_ms):
    sender = create_sender(
        network={"preset": "wan", "jitter_ms": 0, "congestion_control": algorithm}
    )
    delays_ms = [sender.measure_delays_ms(time_s, [2], 10**5)[0] for time_s in (0, 4)]
    assert delays_ms == pytest.approx(expected_ms, abs=2)


@pytest.mark.parametrize(("nodes", "expected_ms"), [("0", [100, 200]), ("1-3", [0, 0])])
def test_node_sends_at_its_own_bandwidth(create_sender, nodes, expected_ms):
    sender = create_sender(network={"overrides": [{"nodes": nodes, "bandwidth_mbit_per_s": 8}]})
    assert sender.measure_delays_ms(0, [1, 2], 100_000) == pytest.approx(expected_ms, abs=1)


def test_jitter_is_a_fraction_of_the_round_trip(create_sender):
    sender = create_sender(network={"preset": "wan", "jitter_fraction": 0.5})
    delays_ms = [sender.measure_delays_ms(time_s, [2])[0] for time_s in range(200)]
    assert (min(delays_ms), max(delays_ms)) == pytest.approx((40, 80), abs=1.5)


def test_real_network_gets_only_the_faults(create_sender):
    sender = create_sender(
        network={"preset": "wan", "loss_fraction": 0.5},
        live={"emulate_network": False},
        faults=[{"kind": "latency", "nodes": "2", "window_s": [1, 2]}],
    )
    delays_ms = [sender.measure_delays_ms(time_s, [1, 2], 10**5) for time_s in (0, 1)]
    assert delays_ms == [[0, 0], pytest.approx([0, 200], abs=1)]


def test_partition_drops_packets_only_in_its_window(create_sender):
    sender = create_sender(faults=[{"kind": "partition", "nodes": "2", "window_s": [1, 2]}])
    delays = [sender.measure_delays_ms(time_s, [1, 2]) for time_s in (0.9, 1, 2)]
    assert delays == [[0, 0], [0, None], [0, 0]]


def test_leader_fault_applies_once_its_target_is_published(create_sender, tmp_path):
    sender = create_sender(faults=[{"kind": "latency", "nodes": "leader", "window_s": [1, 3]}])
    assert sender.measure_delays_ms(1, [1, 2]) == [0, 0]
    publish_fault_target(tmp_path, 0, 2)
    assert sender.measure_delays_ms(1.01, [1, 2]) == pytest.approx([0, 200], abs=1)
    assert sender.measure_delays_ms(3, [1, 2]) == [0, 0]


def test_bandwidth_is_shared_by_all_destinations_and_its_queue_is_bounded(create_sender):
    sender = create_sender(faults=[{"kind": "bandwidth", "bandwidth_mbit_per_s": 0.2}])
    *delays, last = sender.measure_delays_ms(0, [1, 2, 3, 1], 100_000)
    assert (delays, last) == (pytest.approx([4000, 8000, 12000], rel=0.01), None)


@pytest.mark.parametrize(
    ("is_standing", "hosts", "faults", "expected_delays_ms"),
    [
        (True, ["host0", "192.0.2.1"], [], [0, 100, 200]),
        (True, ["a", "b"], [{"kind": "bandwidth", "bandwidth_mbit_per_s": 4}], [100, 300, 500]),
        (True, ["127.0.0.1", "127.0.0.2"], [], [100, 200, 300]),
        (True, ["host0"], [], [100, 200, 300]),
        (False, ["a", "b"], [], [100, 200, 300]),
    ],
)
def test_time_on_a_real_link_is_not_modelled_too(
    create_sender, is_standing, hosts, faults, expected_delays_ms
):
    network = {"bandwidth_mbit_per_s": 8}
    sender = create_sender(is_standing, network=network, live={"hosts": hosts}, faults=faults)
    packet, delays_ms = encode_packet(Refusal(0, 0, "x" * 100_000)), []
    for node in (1, 2, 3):
        sender.shaper.schedule_packet(
            node, packet, lambda *_: delays_ms.append(sender.time_us / 1000)
        )
    sender.measure_delays_ms(0, [])
    assert delays_ms == pytest.approx(expected_delays_ms, abs=2)


def test_loss_delays_packets_and_keeps_their_order(create_sender):
    sender = create_sender(faults=[{"kind": "packet_loss", "loss_fraction": 0.3}])
    delays = [sender.measure_delays_ms(20 * index, [1])[0] for index in range(1000)]
    assert sum(delay >= 200 for delay in delays) == pytest.approx(300, abs=45)
    assert max(sender.measure_delays_ms(30_000, [1] * 50)) >= 200
    assert [index for index, _ in sender.transmissions] == list(range(50))


def test_held_bytes_are_bounded_per_destination(create_sender):
    sender = create_sender(faults=[{"kind": "latency"}])
    *delays, other = sender.measure_delays_ms(0, [1] * 20 + [2], 1 << 20)
    assert sum(delay is not None for delay in delays) == SEND_QUEUE_BYTES >> 20
    assert other is not None


def test_control_packet_overtakes_a_packet_of_the_round(create_sender):
    sender = create_sender(network={"bandwidth_mbit_per_s": 8})
    times_us = []
    for size_bytes in (1_000_000, 1_000):
        packet = encode_packet(Refusal(0, 0, "x" * size_bytes))
        sender.shaper.schedule_packet(1, packet, lambda *_: times_us.append(sender.time_us))
    sender.measure_delays_ms(0, [])
    assert times_us == pytest.approx([1_000, 1_000_000], abs=2000)


def test_bulk_packet_yields_the_link_to_a_later_packet_of_the_round(create_sender):
    sender = create_sender(network={"bandwidth_mbit_per_s": 8})
    times_us = {}
    for message in (build_message(0, 1_000_000), Refusal(0, 0, "x" * 100_000)):
        sender.shaper.schedule_packet(
            1,
            encode_packet(message),
            lambda _, packet: times_us.update({type(packet.message).__name__: sender.time_us}),
        )
    sender.measure_delays_ms(0, [])
    assert times_us == pytest.approx({"Refusal": 100_000, "ChunkResponse": 1_100_000}, abs=2000)
