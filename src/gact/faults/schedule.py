"""Turns the drawn faults into the ordered transitions that both runtimes perform."""

import heapq
from collections.abc import Callable
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from gact.faults.conditions import ActiveFault, FaultConditions
from gact.spec.experiment import ExperimentSpec
from gact.units import convert_to_us

Phase = Literal["backup", "end", "start"]
"""At "backup" the runtime copies the disks that an "old" restart will bring back.

Transitions of one instant run in this order.
"""
LEADER_POLL_INTERVAL_US = 200_000  # of a fault with `follow_leader`


class FaultTransition(Struct, frozen=True):
    time_us: int
    phase: Phase
    fault: ActiveFault  # for the backup of a "leader" fault, `nodes` is every node
    conditions: FaultConditions  # in force after this transition


class FaultSchedule:
    """A cursor over the transitions. A fault that follows the leader ends and starts at a move."""

    def __init__(self, spec: ExperimentSpec) -> None:
        self._all_nodes = tuple(range(spec.cluster.node_count))
        self._active: dict[int, ActiveFault] = {}
        self._conditions = FaultConditions()
        self._faults: list[ActiveFault] = []
        self._events: list[tuple[int, Phase | Literal["poll"], int]] = []  # a heap
        for index, item in enumerate(spec.draw_schedule().faults):
            start_us, end_us = map(convert_to_us, item.window_s)
            end_us = max(end_us, start_us + 1)
            self._faults.append(
                ActiveFault(
                    index, item.spec, item.nodes, item.groups, start_us, end_us, item.entry_index
                )
            )
            self._events += [(start_us, "start", index), (end_us, "end", index)]
            if item.spec.restart_disk == "old":
                backup_us = max(0, start_us - convert_to_us(item.spec.rollback_s))
                self._events.append((backup_us, "backup", index))
        heapq.heapify(self._events)

    @property
    def next_time_us(self) -> int | None:
        return self._events[0][0] if self._events else None

    def pop_transition(self, find_leader: Callable[[], int]) -> FaultTransition | None:
        """Return the next transition, or None for a poll that finds the same leader.

        `find_leader` is called at each start and each poll of a fault that targets the leader.
        """
        time_us, phase, index = heapq.heappop(self._events)
        fault = self._faults[index]
        if phase == "poll":
            if self._active[index].nodes == (find_leader(),):
                self._schedule_poll(fault, time_us)
                return None
            heapq.heappush(self._events, (time_us, "start", index))
            phase = "end"
        if phase == "end":
            fault = self._active.pop(index)
        elif fault.spec.targets_leader:
            fault = replace(fault, nodes=(find_leader(),) if phase == "start" else self._all_nodes)
        if phase == "start":
            self._active[index] = fault
            self._schedule_poll(fault, time_us)
        if phase != "backup":
            self._conditions = self._conditions.apply_change(fault, is_start=phase == "start")
        return FaultTransition(time_us, phase, fault, self._conditions)

    def delay_transitions(self, after_us: int, delay_us: int) -> FaultConditions:
        """Delay the transitions after `after_us`, and return the conditions with the new ends."""

        def delay_time(time_us: int) -> int:
            return time_us + delay_us * (time_us > after_us)

        def delay_fault(fault: ActiveFault) -> ActiveFault:
            start_us, end_us = map(delay_time, (fault.start_us, fault.end_us))
            return replace(fault, start_us=start_us, end_us=end_us)

        self._faults = list(map(delay_fault, self._faults))
        self._events = sorted(
            (time_us if phase == "poll" else delay_time(time_us), phase, index)
            for time_us, phase, index in self._events
        )
        for index, fault in self._active.items():
            self._active[index] = delayed = delay_fault(fault)
            conditions = self._conditions.apply_change(fault, is_start=False)
            self._conditions = conditions.apply_change(delayed, is_start=True)
        return self._conditions

    def _schedule_poll(self, fault: ActiveFault, now_us: int) -> None:
        if fault.spec.follow_leader and now_us + LEADER_POLL_INTERVAL_US < fault.end_us:
            heapq.heappush(self._events, (now_us + LEADER_POLL_INTERVAL_US, "poll", fault.index))
