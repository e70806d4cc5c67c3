"""The baseline controller in a closed loop with a model of the round time."""

from copy import deepcopy
from itertools import pairwise

import pytest

from gact.guard.controllers import CONTROLLERS
from gact.guard.window import STEP_BYTES
from tests.guard.builders import GuardDriver


class BackloggedCluster:
    """Node 0's guard. Every block fills the window, and every leader has that node's window."""

    def __init__(self):
        self.driver = GuardDriver()
        self.failed_view_count = 0
        self.durations_ms = []

    @property
    def parameters(self):
        return self.driver.decision.parameters

    @property
    def window_bytes(self):
        """The window of the next round, in case this one is a probe."""
        driver = deepcopy(self.driver, {id(CONTROLLERS): CONTROLLERS})
        return driver.evaluate("start").parameters.window_bytes

    def run_view(self, leader, delay_ms=1, bytes_per_ms=10**6, size_bytes=None):
        for index in range(4):
            block_bytes = size_bytes or self.parameters.window_bytes - 100
            duration_ms = max(delay_ms + block_bytes // bytes_per_ms, 400)
            fields = {"previous_leader": leader, "previous_block_bytes": block_bytes}
            if duration_ms > self.parameters.timeout_ms:
                self.failed_view_count += 1
                for _ in range(3 - index):  # a TC skips the view's other rounds
                    self.driver.evaluate("start", 0)
                self.driver.evaluate("tc", 0, has_failed_view_block=delay_ms < 10**6, **fields)
                return
            self.durations_ms.append(duration_ms)
            self.driver.evaluate("qc", duration_ms, **fields)

    def run_views(self, count, **network):
        for view in range(count):
            self.run_view((view + 1) % 7, **network)


def test_steps_are_quarter_octaves_up_to_the_largest_block():
    assert all(1.18 < larger / smaller < 1.21 for smaller, larger in pairwise(STEP_BYTES))
    assert STEP_BYTES[-1] > 1 << 30


@pytest.mark.parametrize("bytes_per_ms", [20, 300, 5000])
def test_standing_backlog_settles_at_about_half_the_base_timeout(bytes_per_ms):
    cluster = BackloggedCluster()
    cluster.run_views(12, bytes_per_ms=bytes_per_ms)
    assert cluster.failed_view_count <= 5
    cluster.failed_view_count, cluster.durations_ms = 0, []
    cluster.run_views(200, bytes_per_ms=bytes_per_ms)
    assert cluster.failed_view_count == 0
    assert 800 <= sorted(cluster.durations_ms)[400] <= max(cluster.durations_ms) <= 1400


def test_delay_lengthens_the_timeout_and_leaves_the_window_open():
    cluster = BackloggedCluster()
    cluster.run_views(2)
    cluster.run_views(5, delay_ms=1500)
    assert cluster.failed_view_count == 0
    assert cluster.parameters.timeout_ms >= 4500
    assert cluster.window_bytes == 8 << 20
    cluster.driver.evaluate(previous_block_bytes=0)
    assert cluster.parameters.timeout_ms == 2000


def test_window_grows_only_from_certified_sizes():
    cluster = BackloggedCluster()
    cluster.run_views(12, bytes_per_ms=100)
    window_bytes = cluster.window_bytes
    cluster.run_views(20, size_bytes=window_bytes // 3)
    assert cluster.window_bytes == window_bytes
    cluster.driver.evaluate(previous_block_bytes=8 << 20)
    assert cluster.window_bytes == 2 * window_bytes


@pytest.mark.parametrize("delay_ms", [1900, 10**6])
def test_one_faulty_leader_leaves_the_window_and_a_correct_one_undoes_two(delay_ms):
    cluster = BackloggedCluster()
    cluster.run_views(2)
    for _ in range(5):
        cluster.run_view(5, delay_ms, size_bytes=4096)
        assert cluster.window_bytes == 8 << 20
        cluster.run_view(1, size_bytes=4096)
    cluster.run_view(5, delay_ms, size_bytes=4096)
    cluster.run_view(6, delay_ms, size_bytes=4096)
    assert cluster.window_bytes < 8 << 20
    cluster.run_view(1)
    assert cluster.window_bytes == 8 << 20


def test_leader_believes_its_own_slow_round_at_once():
    cluster = BackloggedCluster()
    cluster.run_views(2)
    cluster.driver.evaluate("qc", 1990, previous_leader=0, previous_block_bytes=8 << 20)
    assert cluster.window_bytes == 4 << 20


def test_leaders_that_stretch_each_round_and_fail_the_last_leave_the_window_open():
    """Their empty blocks are as slow as their full ones, and the failed ones are no larger."""
    cluster = BackloggedCluster()
    cluster.run_views(2)
    for leader in [1, 2, 3, 4, 5, 6] * 2:
        for trigger, size_bytes in [("qc", 0), ("qc", 1 << 20), ("qc", 1 << 20), ("tc", 1 << 20)]:
            duration_ms = cluster.parameters.timeout_ms - 10
            fields = {"previous_leader": leader, "previous_block_bytes": size_bytes}
            cluster.driver.evaluate(trigger, duration_ms, **fields)
    assert cluster.window_bytes == 8 << 20
