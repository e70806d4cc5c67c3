"""Drives a live run from time zero to the end of its drain."""

import time
from collections.abc import Callable
from pathlib import Path

from gact.core.config import ClusterConfig
from gact.errors import RunError
from gact.evidence.clients import read_client_evidence
from gact.faults.log import FaultLog
from gact.faults.schedule import FaultSchedule
from gact.replication.schedule import LeaderSchedule
from gact.runtime.drain import get_stop_time_us
from gact.runtime.launcher.hosts import Hosts
from gact.runtime.launcher.monitor import LoadMonitor
from gact.runtime.launcher.process_group import STOP_TIMEOUT_S, ProcessGroup
from gact.spec.experiment import ExperimentSpec
from gact.transport.clock import Clock

LOAD_PROCESS = "load"
_POLL_INTERVAL_US = 100_000


class Timeline:
    def __init__(
        self, spec: ExperimentSpec, config: ClusterConfig, hosts: Hosts, clock: Clock
    ) -> None:
        self.fault_log = FaultLog()
        self._spec = spec
        self._hosts = hosts
        self._clock = clock
        self._first_leader = LeaderSchedule(config).get_baseline_leader(1)
        self._schedule = FaultSchedule(spec)

    def run_until_drained(
        self,
        load: ProcessGroup,
        load_monitor: LoadMonitor,
        run_directory: Path,
        report_progress: Callable[[float], None] | None,
    ) -> int:
        """Return the time at which the load had ended and every restarted node had caught up.

        It is at most the time limit, although the load then still has to store its evidence.
        """
        duration_us = self._spec.duration_s * 1e6
        acknowledged_height = None
        while (now_us := self._clock.get_time_us()) < get_stop_time_us(self._spec):
            next_time_us = self._schedule.next_time_us
            if next_time_us is not None and next_time_us <= now_us + _POLL_INTERVAL_US:
                self.sleep_until(next_time_us)
                self._apply_next_transition()
            else:
                self.sleep_until(now_us + _POLL_INTERVAL_US)
            self._hosts.poll_nodes()
            load.poll_events()
            load.raise_on_failure()
            load_monitor.take_sample_if_due(self._clock.get_time_us())
            if report_progress is not None:
                report_progress(min(1.0, now_us / duration_us))
            if now_us >= duration_us and not load.running:
                if acknowledged_height is None:
                    evidence = read_client_evidence(run_directory, self._spec.load.session_count)
                    acknowledged_height = evidence.find_acknowledged_height()
                if self._hosts.are_nodes_caught_up(acknowledged_height):
                    break
        if not load.wait_until(lambda: not load.running, STOP_TIMEOUT_S):
            raise RunError(f"the load process did not stop within {STOP_TIMEOUT_S:g} s")
        load.raise_on_failure()
        return min(self._clock.get_time_us(), get_stop_time_us(self._spec))

    def sleep_until(self, time_us: int) -> None:
        time.sleep(max(0, time_us - self._clock.get_time_us()) / 1e6)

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
