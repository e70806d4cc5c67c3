"""The suspension monitor, in virtual time."""

import pytest

from gact.runtime import suspensions
from gact.spec.experiment import ExperimentSpec


class VirtualHost:
    """From 1 s on, `subject` is suspended `count` times for `stop_s`, once in each `period_s`."""

    def __init__(self, subject, stop_s, period_s, count):
        self.now_s = 0.0
        self._subject = subject
        self._stops_s = [(1 + period_s * i, 1 + period_s * i + stop_s) for i in range(count)]

    def find_stop_end_s(self, subject):
        stops_s = self._stops_s if subject == self._subject else []
        return next((end_s for start_s, end_s in stops_s if start_s <= self.now_s < end_s), 0)

    def wait(self, interval_s):
        self.now_s += interval_s
        self.now_s = max(self.now_s, self.find_stop_end_s("host"))
        return self.now_s > self._stops_s[-1][1] + 1

    def set(self):
        pass


@pytest.mark.parametrize("subject", ["host", "signal", "cgroup"])
@pytest.mark.parametrize(
    ("stop_s", "period_s", "count", "is_void"),
    [(1.5, 2, 1, True), (0.42, 0.57, 20, True), (0.2, 0.5, 20, True), (0.3, 20, 20, False)],
)
def test_suspensions_add_up_unless_they_are_far_apart(
    monkeypatch, subject, stop_s, period_s, count, is_void
):
    host = VirtualHost(subject, stop_s, period_s, count)
    monkeypatch.setattr(suspensions, "_read_idle_clock_s", lambda: host.now_s)
    monkeypatch.setattr(suspensions, "monotonic", lambda: host.now_s)
    monkeypatch.setattr(suspensions, "_is_stopped", lambda _: host.find_stop_end_s("signal"))
    monkeypatch.setattr(suspensions, "is_process_frozen", lambda _: host.find_stop_end_s("cgroup"))
    monitor = suspensions.SuspensionMonitor(ExperimentSpec(), lambda: {"node 3": 1})
    monitor._is_stopping = host
    monitor.start_sampling()
    prefix = "its host was frozen for" if subject == "host" else "node 3 was stopped for"
    assert [text.startswith(prefix) for text in monitor.stop_sampling()] == [True] * is_void
