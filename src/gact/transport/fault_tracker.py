"""The faults in force, as each process derives them from the schedule and its own clock."""

from pathlib import Path

from msgspec.structs import replace

from gact.core.config import NO_NODE
from gact.faults.conditions import ActiveFault, FaultConditions
from gact.faults.schedule import FaultSchedule
from gact.spec.experiment import ExperimentSpec
from gact.spec.faults import SIGNAL_KINDS
from gact.transport.fault_targets import read_fault_target

_TARGET_POLL_INTERVAL_US = 10_000


class FaultTracker:
    def __init__(self, spec: ExperimentSpec, cluster_directory: Path) -> None:
        self._schedule = FaultSchedule(spec)
        self._scheduled_faults: tuple[ActiveFault, ...] = ()  # without the leader's id
        self._cluster_directory = cluster_directory
        self._conditions = FaultConditions()
        self._next_update_us = self._schedule.next_time_us

    def get_conditions(self, now_us: int) -> FaultConditions:
        if self._next_update_us is not None and now_us >= self._next_update_us:
            self._update_conditions(now_us)
        return self._conditions

    def _update_conditions(self, now_us: int) -> None:
        schedule = self._schedule
        while schedule.next_time_us is not None and schedule.next_time_us <= now_us:
            if transition := schedule.pop_transition(lambda: NO_NODE):
                self._scheduled_faults = transition.conditions.faults
        faults = tuple(
            self._resolve_leader(fault)
            for fault in self._scheduled_faults
            if fault.spec.kind not in SIGNAL_KINDS
        )
        if faults != self._conditions.faults:
            self._conditions = FaultConditions(faults)
        self._next_update_us = schedule.next_time_us
        if any(fault.nodes == (NO_NODE,) or fault.spec.follow_leader for fault in faults):
            poll_us = now_us + _TARGET_POLL_INTERVAL_US
            self._next_update_us = min(poll_us, schedule.next_time_us or poll_us)

    def _resolve_leader(self, fault: ActiveFault) -> ActiveFault:
        if fault.nodes != (NO_NODE,):
            return fault
        target = read_fault_target(self._cluster_directory, fault.index)
        return fault if target is None else replace(fault, nodes=(target,))
