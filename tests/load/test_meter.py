import time
from unittest.mock import Mock

import numpy as np
import pytest

from gact.advisors.observation_log import read_observations
from gact.transport.client_status import (
    ClientStatus,
    StatusPublisher,
    publish_status,
    read_published_status,
)
from tests.runtime.sim.runs import LIGHT_LOAD, run_and_check


def test_status_equals_what_the_recorded_outcomes_imply(tmp_path):
    load = LIGHT_LOAD | {"bursts": [{"window_s": [14, 20], "rate_multiplier": 5}]}
    faults = [{"kind": "pause", "nodes": "0-1", "window_s": [5, 11]}]
    latencies = run_and_check(tmp_path, load=load, faults=faults).latencies
    counts, rows = latencies.outcomes.command_count, list(read_observations(tmp_path))
    for row in rows:
        clients, now_us = row["clients"], row["time_us"]
        waits_us = (np.minimum(latencies.finished_us, now_us) - latencies.scheduled_us).clip(0)
        assert clients["acknowledged_count"] == counts[latencies.finished_us <= now_us].sum()
        assert clients["waiting_count"] == clients["offered_count"] - clients["acknowledged_count"]
        # A request counts only once its 100 ms interval has ended.
        assert 0 <= counts @ waits_us / 1000 - clients["total_wait_ms"] < 100 * 100
    assert max(row["clients"]["oldest_wait_us"] for row in rows) > 5_000_000
    assert max(row["clients"]["latency_us"] for row in rows) > 3_000_000
    steady, burst = (
        next(row["clients"] for row in rows if row["time_us"] > time_us) for time_us in (4e6, 18e6)
    )
    assert steady["offered_per_s"] == pytest.approx(200, rel=0.2)
    assert burst["offered_per_s"] == pytest.approx(1000, rel=0.2)
    assert steady["latency_us"] < 1_500_000


def test_expired_commands_stop_waiting(tmp_path):
    load = LIGHT_LOAD | {"timeout_ms": 2000}
    faults = [{"kind": "pause", "nodes": "0-1", "window_s": [2, 150]}]
    metrics = run_and_check(tmp_path, duration_s=170, load=load, faults=faults).metrics
    statuses = [row["clients"] for row in read_observations(tmp_path)]
    last, waits_ms = statuses[-1], [status["total_wait_ms"] for status in statuses]
    expired_count = last["offered_count"] - last["acknowledged_count"] - last["waiting_count"]
    assert expired_count == metrics.offered_count - metrics.acknowledged_count > 0
    assert waits_ms == sorted(waits_ms) and last["oldest_wait_us"] < 2_000_000


def test_published_status_is_read_whole_or_not_at_all(tmp_path):
    assert read_published_status(tmp_path) is None
    for status in (ClientStatus(total_wait_ms=1 << 60), ClientStatus(waiting_count=3)):
        publish_status(tmp_path, status)
        assert read_published_status(tmp_path) == status
    (path,) = tmp_path.iterdir()
    for content in (path.read_bytes().replace(b"count\x03", b"count\x04"), b"", bytes(100)):
        path.write_bytes(content)
        assert read_published_status(tmp_path) is None


@pytest.mark.parametrize(("cost_s", "expected_count"), [(0.001, 200), (0.03, 10)])
def test_status_takes_a_bounded_fraction_of_the_time(tmp_path, monkeypatch, cost_s, expected_count):
    measure_status = Mock(return_value=ClientStatus(waiting_count=1))
    monkeypatch.setattr(time, "thread_time", lambda: cost_s * measure_status.call_count)
    publisher = StatusPublisher(tmp_path, measure_status)
    for now_us in range(0, 10_000_000, 50_000):
        publisher.publish_if_due(now_us)
    assert measure_status.call_count == expected_count
    assert read_published_status(tmp_path) == ClientStatus(waiting_count=1)
