import asyncio
from unittest.mock import Mock

import pytest

from gact.spec.loading import build_experiment
from gact.transport.packets import encode_packet
from gact.transport.shaping import LinkShaper
from tests.transport.support import build_message

FAULT = {"kind": "bandwidth", "nodes": "0", "bandwidth_mbit_per_s": 8}
REAL_LINKS = {"live": {"hosts": ["host0", "host1"]}}


@pytest.mark.parametrize(
    ("tables", "expected_delays_s"),
    [
        ({"network": {"ingress_mbit_per_s": 8}}, [0.1, 0.2]),
        ({"network": {"overrides": [{"nodes": "0", "ingress_mbit_per_s": 8}]}}, [0.1, 0.2]),
        ({"network": {"overrides": [{"nodes": "1", "ingress_mbit_per_s": 8}]}}, []),
        ({"faults": [FAULT | {"direction": "ingress"}]}, [0.1, 0.2]),
        ({"faults": [FAULT | {"direction": "both", "window_s": [0, 1.15]}]}, [0.1, 0.15]),
        ({"faults": [FAULT | {"direction": "ingress", "nodes": "1"}]}, [0, 0]),
        ({"faults": [FAULT]}, []),
        (REAL_LINKS | {"network": {"ingress_mbit_per_s": 8}}, []),
        (REAL_LINKS | {"faults": [FAULT | {"direction": "ingress"}]}, [0.1, 0.2]),
    ],
)
def test_senders_share_the_receivers_link(tmp_path, monkeypatch, tables, expected_delays_s):
    timers, senders = [], []
    loop = Mock(call_later=lambda *timer: timers.append(timer))
    monkeypatch.setattr(asyncio, "get_running_loop", lambda: loop)
    clock = Mock(get_time_us=lambda: 10**6)
    shaper = LinkShaper(build_experiment(tables), 0, tmp_path, clock, is_standing="live" in tables)
    receive_packet = shaper.wrap_receiver(lambda sender, packet: senders.append(sender))
    for sender in (1, 2):
        receive_packet(sender, encode_packet(build_message(0, 100_000)))
    assert [delay_s for delay_s, _ in timers] == pytest.approx(expected_delays_s, abs=0.001)
    for _, deliver_packet in reversed(timers):
        deliver_packet()
    assert senders == [1, 2]
