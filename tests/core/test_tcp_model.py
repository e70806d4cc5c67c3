from random import Random
from statistics import median

import pytest

from gact.core.tcp_model import (
    ALGORITHMS,
    DROPPED,
    INITIAL_WINDOW_BYTES,
    MAX_SEED,
    MAX_WINDOW_BYTES,
    ConnectionState,
    send_message,
)
from gact.spec.capacity import RoundModel

ROUND_TRIP_US = 100_000


class Sender:
    """One connection with a round trip of 100 ms."""

    def __init__(self, algorithm, loss_fraction=0.0, fault=(ROUND_TRIP_US, 0.0, 0), seed=1):
        self._connection, self._algorithm = ConnectionState(), ALGORITHMS[algorithm]
        self._path = (ROUND_TRIP_US, loss_fraction, *fault, 200_000, 10**7)
        self._random = Random(seed)

    def measure_wait_ms(self, size_bytes, send_s=0, link_ms=0, queue_ms=0):
        """Return the time until the last byte leaves, or None."""
        send_us, link_us = round(1e6 * send_s), round(1000 * link_ms)
        times_us = send_us, link_us, send_us + link_us + 1000 * queue_ms
        seed = self._random.randint(1, MAX_SEED)
        end_us = send_message(
            self._connection, self._algorithm, self._path, size_bytes, *times_us, seed
        )
        return None if end_us == DROPPED else (end_us - send_us) / 1000


@pytest.mark.parametrize(
    ("window_count", "expected_ms"), [(1, 0), (1.01, 100), (3, 100), (36, 500)]
)
def test_slow_start_doubles_the_window_in_each_round_trip(window_count, expected_ms):
    assert Sender("cubic").measure_wait_ms(int(window_count * INITIAL_WINDOW_BYTES)) == expected_ms


@pytest.mark.parametrize("algorithm", ["cubic", "bbr"])
def test_pieces_of_a_message_share_the_window(algorithm):
    sender = Sender(algorithm)
    *_, last_ms = (sender.measure_wait_ms(10_000) for _ in range(52))
    assert last_ms == pytest.approx(Sender(algorithm).measure_wait_ms(520_000), abs=1)


@pytest.mark.parametrize(
    ("algorithm", "send_s", "expected_ms"),
    [("cubic", 1.2, 0), ("cubic", 1.7, 100), ("cubic", 5, 500), ("bbr", 5, 25), ("bbr", 40, 514)],
)
def test_idle_connection_loses_its_window(algorithm, send_s, expected_ms):
    sender = Sender(algorithm)
    sender.measure_wait_ms(127 * INITIAL_WINDOW_BYTES)
    sender.measure_wait_ms(64 * INITIAL_WINDOW_BYTES, 1)
    assert sender.measure_wait_ms(520_000, send_s) == pytest.approx(expected_ms, abs=1)


def test_send_buffer_bounds_the_window():
    assert Sender("cubic").measure_wait_ms(100 * MAX_WINDOW_BYTES) == 10_600


def test_window_opens_while_the_message_waits_for_a_slow_link():
    assert Sender("cubic").measure_wait_ms(520_000, link_ms=40, queue_ms=9960) == 10_000
    assert 1000 < Sender("cubic").measure_wait_ms(520_000, link_ms=40, queue_ms=960) < 1200


@pytest.mark.parametrize(("algorithm", "expected_ms"), [("cubic", 3347), ("bbr", 912)])
def test_loss_shrinks_only_the_window_of_cubic(algorithm, expected_ms):
    """The expected times are medians of real connections, with the delay of 50 ms."""
    times_ms = [Sender(algorithm, 0.01, seed=seed).measure_wait_ms(10**6) for seed in range(50)]
    assert median(times_ms) + 50 == pytest.approx(expected_ms, rel=0.3)


@pytest.mark.parametrize("fault", [(20 * 10**6, 0.0, 10**6), (ROUND_TRIP_US, 0.5, 10**6)])
def test_fault_slows_a_transfer_only_until_its_end(fault):
    assert 1000 < Sender("bbr", fault=fault).measure_wait_ms(10**6) < 2000


def test_message_is_dropped_after_ten_seconds_without_progress_or_in_the_queue():
    assert Sender("bbr", 0.9999).measure_wait_ms(5000) is None
    sender = Sender("cubic")
    assert sender.measure_wait_ms(100 * MAX_WINDOW_BYTES) is not None
    assert sender.measure_wait_ms(5000) is None


@pytest.mark.parametrize("algorithm", ["cubic", "bbr"])
@pytest.mark.parametrize("loss_fraction", [0, 0.001, 0.01, 0.05, 0.2])
@pytest.mark.parametrize("size_bytes", [5000, 40_000, 500_000, 2 << 20])
@pytest.mark.parametrize("bytes_per_s", [10**6, 10**9])
def test_capacity_condition_bounds_nine_of_ten_transfers(
    algorithm, loss_fraction, size_bytes, bytes_per_s
):
    """The condition leaves a third of the timeout as a margin, which a lossy transfer may use."""
    model = RoundModel(
        node_count=100,
        bytes_per_s=bytes_per_s,
        round_trip_ms=100,
        congestion_control=algorithm,
        loss_fraction=loss_fraction,
        retransmit_timeout_ms=200,
    )
    link_ms = 1000 * size_bytes / bytes_per_s
    times_ms = sorted(
        Sender(algorithm, loss_fraction, seed=seed).measure_wait_ms(
            size_bytes, link_ms=link_ms, queue_ms=round(9 * link_ms)
        )
        for seed in range(20)
    )
    bound_ms = model.estimate_transfer_ms(size_bytes) / 2
    assert times_ms[17] <= (1.5 * bound_ms + 150 if loss_fraction else bound_ms + 1)
    assert loss_fraction or bound_ms <= times_ms[0] + 100
