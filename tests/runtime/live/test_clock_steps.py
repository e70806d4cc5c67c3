"""A step of the wall clock delays no restart."""

import time
from unittest.mock import Mock

import pytest

from gact.runtime.launcher.fork_protocol import Release
from gact.runtime.launcher.fork_server import ForkServer
from gact.runtime.live.process import create_clock

HOUR_NS = 3600 * 10**9


def test_standing_node_does_not_wait_for_a_time_zero_in_the_future():
    assert create_clock(Mock(run_directory=None), time.time_ns() + HOUR_NS).get_time_us() >= 0
    assert create_clock(Mock(run_directory="run"), time.time_ns() + HOUR_NS).get_time_us() < 0


@pytest.mark.parametrize("step_ns", [-HOUR_NS, HOUR_NS])
def test_process_forked_after_a_step_keeps_the_elapsed_time(monkeypatch, step_ns):
    server, get_time_ns = ForkServer(Mock(), Mock()), time.time_ns
    server._handle_request(Release(time_zero_ns := get_time_ns()))
    monkeypatch.setattr(time, "time_ns", lambda: get_time_ns() + step_ns)
    assert abs(server._read_time_zero_ns() - time_zero_ns - step_ns) < 10**10
