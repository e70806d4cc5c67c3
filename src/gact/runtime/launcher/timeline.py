"""Drives a live run from time zero to the end of its drain."""

import time
from collections.abc import Callable

from gact.core.config import ClusterConfig
from gact.errors import RunError
from gact.faults.log import FaultLog
from gact.faults.schedule import FaultSchedule
from gact.replication.schedule import LeaderSchedule
from gact.runtime.drain import get_stop_time_us
from gact.runtime.launcher.hosts import Hosts
from gact.runtime.launcher.load_processes import LoadProcesses, LoadReport
from gact.runtime.launcher.process_group import STOP_TIMEOUT_S
from gact.spec.experiment import ExperimentSpec
from gact.transport.clock import Clock

_POLL_INTERVAL_US = 100_000


class Timeline:
    def __init__(
        self, spec: ExperimentSpec, config: ClusterConfig, hosts: Hosts, clock: Clock
    ) -> None:
        self.fault_log = FaultLog()
        self.load_reports: list[LoadReport] = []  # one per host, once the whole load has ended
        self._spec = spec
        self._hosts = hosts
        self._clock = clock
        self._first_leader = LeaderSchedule(config).get_baseline_leader(1)
        self._schedule = FaultSchedule(spec)

    def run_until_drained(
        self, load: LoadProcesses, report_progress: Callable[[float], None] | None
    ) -> int:
        """Return the time at which the load had ended and every restarted node had caught up.

        It is at most the time limit, although the load then still has to store its evidence.
        """
        duration_us = self._spec.duration_s * 1e6
        while (now_us := self._clock.get_time_us()) < get_stop_time_us(self._spec):
            next_time_us = self._schedule.next_time_us
            if next_time_us is not None and next_time_us <= now_us + _POLL_INTERVAL_US:
                self.sleep_until(next_time_us)
                self._apply_next_transition()
            else:
                self.sleep_until(now_us + _POLL_INTERVAL_US)
            self._hosts.poll_nodes()
            has_ended = self._poll_load(load)
            if report_progress is not None:
                report_progress(min(1.0, now_us / duration_us))
            if now_us >= duration_us and has_ended:
                height = max(report.acknowledged_height for report in self.load_reports)
                if self._hosts.are_nodes_caught_up(height):
                    break
        if not load.group.wait_until(lambda: self._poll_load(load), STOP_TIMEOUT_S):
            raise RunError(f"a load process did not stop within {STOP_TIMEOUT_S:g} s")
        return min(self._clock.get_time_us(), get_stop_time_us(self._spec))

    def sleep_until(self, time_us: int) -> None:
        time.sleep(max(0, time_us - self._clock.get_time_us()) / 1e6)

    def _poll_load(self, load: LoadProcesses) -> bool:
        """Return whether the load has ended on every host."""
        local_report = load.poll_processes(self._clock.get_time_us())
        if local_report and (reports := self._hosts.list_load_reports()) is not None:
            self.load_reports = [local_report, *reports]
        return bool(self.load_reports)

    def _apply_next_transition(self) -> None:
        if (transition := self._schedule.pop_transition(self._find_leader)) is None:
            return
        time_us = self._clock.get_time_us()
        self._hosts.apply_transition(transition)
        if transition.phase == "end":
            time_us = self._clock.get_time_us()  # the record covers the whole injection
        self.fault_log.record_transition(transition, time_us)

    def _find_leader(self) -> int:
        round_number, leader = self._hosts.find_leader()
        return leader if round_number else self._first_leader
