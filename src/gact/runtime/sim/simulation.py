"""A cluster, its clients and its fault schedule, advanced in virtual time."""

import gc
from collections.abc import Callable, Iterable
from contextlib import closing, nullcontext
from pathlib import Path
from typing import Any

import numpy as np

from gact.advisors.answers import Answer
from gact.advisors.hosting.builtin import AnswerFunction
from gact.advisors.hosting.sim import AnswerSource, SimAdvisor
from gact.advisors.observation import Observation
from gact.arrays import IntArray
from gact.core.environment import NEVER, Slot
from gact.crypto.hashing import hash_fields
from gact.crypto.tokens import TokenScheme
from gact.errors import InputError
from gact.faults.byzantine.build import LogicFactory
from gact.faults.byzantine.wrapper import ByzantineLogic, Periods
from gact.faults.conditions import FaultConditions
from gact.faults.log import FaultLog
from gact.faults.schedule import FaultSchedule
from gact.load.generator import LoadGenerator
from gact.node.inputs import Start
from gact.node.interface import NodeStatus
from gact.replication.records import RecoveredState
from gact.replication.shared import SharedWork
from gact.runtime.drain import are_caught_up, get_stop_time_us
from gact.runtime.sim.advice import AdviceDriver
from gact.runtime.sim.clients import ClientDriver
from gact.runtime.sim.copying import GraphCopier
from gact.runtime.sim.costs import CostModel, MeteredScheme
from gact.runtime.sim.disk import Disks
from gact.runtime.sim.environment import Runtime
from gact.runtime.sim.hardware import create_kernel, release_servers
from gact.runtime.sim.kernel import layout, loop
from gact.runtime.sim.kernel.layout import NONE
from gact.runtime.sim.kernel.machine import load_entry_point
from gact.runtime.sim.network import Network
from gact.runtime.sim.objects import ObjectTable
from gact.runtime.sim.spilling import Spiller
from gact.runtime.sim.steps import Command, ProcessState, StepExecutor
from gact.runtime.sim.translation import Translator
from gact.runtime.sim.window_rows import insert_windows
from gact.spec.experiment import ExperimentSpec, build_cluster_config
from gact.trace.recorder import Recorder
from gact.units import convert_to_us

STEP_US = 200_000
"""The end of a run is checked once per step."""

_COLLECTION_INTERVAL_US = 4_000_000
_CYCLE_COLLECTION_INTERVAL_US = 60_000_000
_RUN: Command = (loop.RUN, 0, 0)


class Simulation:
    """`close` completes the clients' and the advisor's evidence in `run_directory`."""

    def __init__(
        self,
        spec: ExperimentSpec,
        run_directory: Path,
        recorder: Recorder,
        advisor: SimAdvisor | None = None,
    ) -> None:
        config = build_cluster_config(spec, host_indexes=spec.list_simulated_hosts())
        node_count = config.node_count
        self.now_us = 0
        self.fault_log = FaultLog()
        self._spec = spec
        self._recorder = recorder
        self._advisor = advisor
        self._is_closed = self._has_drained = False
        self._highest_round = 0  # at the latest crash
        self._entry_times_us: dict[int, int] | None = None  # by round, during `run_until_entry`
        self._schedule = FaultSchedule(spec)
        self._conditions = FaultConditions()
        self._byzantine_nodes = frozenset(spec.list_byzantine_nodes())
        self._transition_us, self._collection_us = 0, _COLLECTION_INTERVAL_US
        self._held_effects: dict[int, IntArray] = {}  # they wait for a sync that a fault may end

        scheme = TokenScheme(spec.seed, node_count, content_hash="modelled")
        self._meter = meter = MeteredScheme(scheme, spec.hardware.cpu)

        def create_factory() -> LogicFactory:
            shared = SharedWork(config, scheme, has_many_nodes=spec.simulator.memoize)
            # Only uncached checks are metered: virtual time must not depend on a shared cache.
            shared.scheme = meter
            return LogicFactory(spec, shared)

        factory = create_factory()
        self._shared = factory.get_logic(0).shared
        self._logics = [
            (factory if spec.simulator.memoize else create_factory()).get_logic(node)
            for node in range(node_count)
        ]
        self.generator = LoadGenerator(spec, self._shared, scheme.get_signer, run_directory)
        if advisor is not None:
            advisor.measure_clients = self.generator.measure_status

        self._kernel = kernel = create_kernel(spec)
        self._cpu_time_factors = kernel.arrays.processes["cpu_time_factor"][:node_count].copy()
        self._objects = objects = ObjectTable(kernel)
        costs = CostModel(spec.hardware.cpu, node_count)
        self._network = Network(kernel, spec)
        self._clients = ClientDriver(self.generator, kernel, objects, costs, spec, config)
        self._advice = AdviceDriver(advisor, kernel, objects)
        self.disks = Disks(kernel, objects, config.seed)
        self._spiller = Spiller(run_directory, config.snapshot_interval_bytes)
        self.slots: list[dict[Slot[Any], Any]] = [{} for _ in range(node_count)]
        self.steps = StepExecutor(
            Runtime(kernel, objects, scheme, self.slots, self._advice.process_reports),
            Translator(objects, costs, node_count, has_advisor=advisor is not None),
            meter,
            costs.round_entry_us,
        )

    @property
    def advisor(self) -> SimAdvisor | None:
        return self._advisor

    def run_until(self, end_us: int) -> None:
        """Handle all events before `end_us`, and pass their trace records to the recorder."""
        self._check_open()
        self._advance_time(end_us, stops_at_call=False)
        self._record_rows()

    def run_until_entry(
        self, is_awaited: Callable[[int], bool], end_us: int, step_us: int
    ) -> int | None:
        """Return the exact time at which the first node enters a new round that `is_awaited`.

        The simulation stops at most `step_us` later. Return None if it reaches `end_us` first.
        """
        first_round, self._entry_times_us = self.find_highest_round() + 1, {}
        try:
            while self.now_us < end_us:
                self.run_until(min(self.now_us + step_us, end_us))
                for round_number, time_us in self._entry_times_us.items():
                    if round_number >= first_round and is_awaited(round_number):
                        return time_us
            return None
        finally:
            self._entry_times_us = None

    def run_until_drained(self, report_progress: Callable[[float], None] | None = None) -> None:
        """Run until the load is answered and restarted nodes have caught up, or the drain ends."""
        self._run_steps(report_progress, stops_at_call=False)
        self._record_rows()

    def run_steps(
        self, end_us: int, report_progress: Callable[[float], None] | None = None
    ) -> None:
        """Continue as `run_until_drained` does, up to the first step that ends from `end_us` on."""
        self._run_steps(report_progress, stops_at_call=False, last_us=max(end_us, STEP_US))

    def run_until_call(self) -> Observation | None:
        """Run until an advisor call is open and return its observation, or None once drained."""
        self._run_steps(None, stops_at_call=True)
        return None if self._has_drained else self._advice.observation

    def answer_call(self, lines: Iterable[bytes], latency_us: int = 0) -> None:
        """Answer the open call with JSON hints. Otherwise the advisor does, when time advances."""
        self._check_open()
        observation, lines = self._advice.observation, list(lines)
        if observation is None:
            raise InputError("no advisor call is open: call run_until_call first")
        if not 0 <= latency_us < NEVER or any(type(line) is not bytes for line in lines):
            raise InputError(f"expected lines of bytes, and a latency_us ({latency_us}) from 0")
        answer = Answer(observation.time_us, observation.round, int(latency_us), lines)
        self._advice.answer_call(answer)

    def prepare_copier(self, copier: GraphCopier, compute_answer: AnswerFunction | None) -> None:
        """Declare what a copy shares with this simulation, and its advisor."""
        self._check_open()
        # These hold constants and caches of pure functions. The meter is reset before each step.
        for item in (self._shared, self._meter, *self._logics, load_entry_point()):
            copier.substitute_object(item, item)
        for item in vars(self._shared).values():
            copier.substitute_object(item, item)
        if self._advisor is not None:
            source = self._advisor.source
            if compute_answer is not None:
                copier.substitute_object(source, AnswerSource(compute_answer))
            elif source.process is not None:
                raise InputError("an advisor's process cannot be copied: pass compute_answer")
        elif compute_answer is not None:
            raise InputError('compute_answer needs an advisor, but advisor.kind is "none"')

    def redirect_evidence(self, recorder: Recorder, run_directory: Path) -> None:
        """Record only what follows, as a fork's child process does. No earlier file changes."""
        self._recorder, self._kernel.run["row_count"] = recorder, 0
        self.generator.redirect_evidence(run_directory)
        self._spiller = Spiller(run_directory, self._shared.config.snapshot_interval_bytes)

    def replace_leaders(self, first_view: int, leaders: tuple[int, ...]) -> None:
        """This also affects the copies of this simulation, which share its schedule."""
        for shared in {logic.shared for logic in self._logics} | {self._shared}:
            shared.schedule.replace_leaders(first_view, leaders)
        self.steps.code.drop_programs()  # probes and timeouts go to the leaders of later views

    def delay_schedule(self, after_us: int, delay_us: int) -> None:
        """Delay what the faults and the Byzantine windows do after `after_us`. Bursts stay.

        This also affects the Byzantine windows of this simulation's copies.
        """
        self._conditions = self._schedule.delay_transitions(after_us, delay_us)
        for fault in self._conditions.faults:
            self._network.update_nodes(fault.nodes, self._conditions)
        self._transition_us = self.now_us
        for logic in set(self._logics):
            if isinstance(logic, ByzantineLogic):
                for item in logic.periods.behaviors:  # a timer that expires early is set again
                    item.bounds_us = [x + delay_us * (x > after_us) for x in item.bounds_us]
                logic.periods = Periods(logic.periods.behaviors)
        self.steps.code.drop_programs()  # they compare the clock with the windows

    def reseed_delays(self, seed: int) -> None:
        streams = self._kernel.arrays.streams
        streams[:] = np.random.SeedSequence(seed).generate_state(len(streams), np.uint64)

    def find_highest_round(self) -> int:
        """Return the highest round that a node has entered, even if it has crashed since."""
        rounds = (state.node.get_status().round for state in self.get_states().values())
        return max([self._highest_round, *rounds])

    def are_nodes_caught_up(self) -> bool:
        """Consider the correct nodes that no fault affects now."""
        faulty_nodes = {node for fault in self._conditions.faults for node in fault.nodes}
        statuses = [item for node, item in self.get_statuses().items() if node not in faulty_nodes]
        return are_caught_up(statuses, self.generator.acknowledged_height)

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            with closing(self._advisor) if self._advisor else nullcontext():
                self.generator.close()

    def get_states(self) -> dict[int, ProcessState]:
        """Return the state of each node that is running."""
        state_ids = self._kernel.arrays.processes["state"].tolist()
        return {
            node: self.steps.states[item] for node, item in enumerate(state_ids) if item != NONE
        }

    def get_statuses(self) -> dict[int, NodeStatus]:
        """Return the status of each correct node that is running."""
        return {
            node: state.node.get_status()
            for node, state in self.get_states().items()
            if node not in self._byzantine_nodes
        }

    def _check_open(self) -> None:
        if self._is_closed:
            raise InputError("the simulation is closed")

    def _run_steps(
        self,
        report_progress: Callable[[float], None] | None,
        stops_at_call: bool,
        last_us: int = NEVER,
    ) -> None:
        self._check_open()
        duration_us = convert_to_us(self._spec.duration_s)
        stop_us = get_stop_time_us(self._spec)
        # Steps leave hardly any cycles, and automatic collections would scan all live objects.
        was_collector_enabled = gc.isenabled()
        gc.disable()
        try:
            while not self._has_drained and self.now_us < last_us:
                end_us = min(stop_us, (self.now_us // STEP_US + 1) * STEP_US)
                self._advance_time(end_us, stops_at_call)
                if self.now_us < end_us:
                    return
                if self.now_us % _CYCLE_COLLECTION_INTERVAL_US < STEP_US:
                    gc.collect(generation=0)
                if report_progress is not None:
                    report_progress(min(1.0, self.now_us / duration_us))
                if end_us >= duration_us:
                    self._has_drained = end_us == stop_us or (
                        self.generator.is_drained and self.are_nodes_caught_up()
                    )
        finally:
            if was_collector_enabled:
                gc.enable()

    def _advance_time(self, end_us: int, stops_at_call: bool) -> None:
        advice = self._advice
        while (now_us := self.now_us) < end_us:
            if advice.observation is not None:
                if stops_at_call:
                    return
                advice.answer_call()
            elif now_us == self._collection_us:
                self._collect_garbage()
            elif now_us == self._transition_us:
                self._apply_transitions()
            elif now_us >= advice.wakeup_us:
                advice.start_waiting_call(now_us)
            else:
                if now_us >= self.generator.deadline_us:
                    self._clients.handle_timer(now_us)
                limit_us = min(end_us, self._transition_us, self._collection_us)
                self.now_us = max(now_us, self._run_kernel(_RUN, limit_us))

    def _run_kernel(self, command: Command, limit_us: int) -> int:
        """Serve the kernel until `limit_us`, or an earlier time at which Python has work due."""
        kernel, steps, items = self._kernel, self.steps, self._objects.items
        while True:
            end_us = min(limit_us, self.generator.deadline_us, self._advice.wakeup_us)
            event = kernel.call(command[0], end_us, command[1], command[2])
            reason, command = event[0], _RUN
            if reason == layout.HAS_REPLY:
                self.now_us = event[2]
                self._clients.handle_message(event[2], event[6], items[event[3]])
            elif reason in (layout.NEEDS_STEP, layout.NEEDS_RECORDED_STEP):
                command = steps.execute_step(event, steps.states[event[4]], items[event[3]])
                if self._entry_times_us is not None:  # only such a step creates a round's state
                    round_number = steps.states[-1].node.get_status().round
                    self._entry_times_us.setdefault(round_number, int(kernel.run["event_us"]))
            elif reason == layout.HAS_SUBMITS:
                submissions = self._clients.take_submissions(count=event[3])
                command = steps.execute_step(event, steps.states[event[4]], submissions)
            elif reason in (layout.NEEDS_CALL, layout.NEEDS_RECORDED_CALL):
                command = steps.execute_call(event)
            elif reason == layout.FINISHED:
                return max(end_us, self.now_us)
            elif reason == layout.NEEDS_ADVISOR:
                self._advice.process_reports()
                if limit_us and self._advice.observation is not None:
                    return int(kernel.run["event_us"])
            elif reason == layout.HAS_HELD_EFFECTS:
                self._held_effects[event[1]] = kernel.arrays.effects[
                    : kernel.run["held_count"]
                ].copy()

    def _record_rows(self) -> None:
        kernel = self._kernel
        rows = kernel.arrays.rows[: kernel.run["row_count"]]
        self._recorder.record_rows(*insert_windows(self._objects.items, rows))
        kernel.run["row_count"] = 0

    def _collect_garbage(self) -> None:
        self._collection_us += _COLLECTION_INTERVAL_US
        self._record_rows()
        self.steps.collect_garbage()
        self.disks.release_files()
        held_ids = [item for rows in self._held_effects.values() for item in rows[:, 1].tolist()]
        live_items = self._objects.collect_garbage([*held_ids, *self.steps.code.retained_ids])
        self._clients.release_requests()
        self._spiller.spill_old_data(live_items)

    def _find_leader(self) -> int:
        first = (0, self._shared.schedule.get_baseline_leader(1))
        statuses = self.get_statuses().values()
        return max([(status.round, status.leader) for status in statuses], default=first)[1]

    def _apply_transitions(self) -> None:
        """Apply the transitions that are due, then start each node that no fault keeps down."""
        now_us, schedule, kernel = self.now_us, self._schedule, self._kernel
        self._advice.process_reports()
        paused_nodes = self._conditions.paused_nodes
        while schedule.next_time_us == now_us:
            if (transition := schedule.pop_transition(self._find_leader)) is None:
                continue
            fault, self._conditions = transition.fault, transition.conditions
            self.fault_log.record_transition(transition, now_us)
            if transition.phase == "backup":
                self.disks.capture_backups(fault)
            elif transition.phase == "start" and fault.spec.kind in ("crash", "power_loss"):
                self._highest_round = self.find_highest_round()
                self.disks.add_crash(fault)
                count = kernel.write_effects(np.repeat(fault.nodes, 4))
                kernel.call(loop.CRASH_NODES, now_us, count)
                release_servers(kernel, now_us)
            else:
                self._network.update_nodes(fault.nodes, self._conditions)
        conditions, processes = self._conditions, kernel.arrays.processes[: kernel.node_count]
        self._transition_us = schedule.next_time_us or NEVER
        processes["fsync_delay_us"] = processes["is_disk_full"] = 0
        processes["fsync_delay_us"][list(conditions.fsync_delay_us)] = [
            *conditions.fsync_delay_us.values()
        ]
        processes["cpu_time_factor"] = self._cpu_time_factors
        processes["cpu_time_factor"][list(conditions.cpu_time_factors)] *= [
            *conditions.cpu_time_factors.values()
        ]
        processes["is_disk_full"][list(conditions.full_disk_nodes)] = 1
        processes["clock_us"] = np.maximum(processes["clock_us"], now_us)
        processes["hold_us"] = self._transition_us
        processes["hold_us"][list(conditions.paused_nodes)] = now_us
        self._resume_held_effects()
        for node in paused_nodes - conditions.paused_nodes:
            kernel.group_held_input(node)
        unavailable = conditions.down_nodes | conditions.full_disk_nodes
        if now_us:  # the first start precedes a pause from time 0
            unavailable |= conditions.paused_nodes
        stopped_nodes = np.flatnonzero(processes["state"] == NONE).tolist()
        self._start_nodes([node for node in stopped_nodes if node not in unavailable])
        kernel.call(loop.RESUME_NODES, now_us)

    def _resume_held_effects(self) -> None:
        kernel = self._kernel
        for node in sorted(self._held_effects):
            process = kernel.arrays.processes[node]
            if process["state"] == NONE:
                del self._held_effects[node]
            elif process["clock_us"] < process["hold_us"]:
                kernel.call(loop.SELECT_NODE, self.now_us, node)
                count = kernel.write_effects(self._held_effects.pop(node).ravel())
                self._run_kernel((loop.PERFORM_EFFECTS, int(process["state"]), count), 0)

    def _start_nodes(self, nodes: list[int]) -> None:
        now_us, validator = self.now_us, self._shared.validator
        # A nonce has to be fresh only among one node's restarts. A common one lets the nodes that
        # restart together share their steps.
        nonce = hash_fields("nonce", self._spec.seed, now_us) if now_us else None
        if nodes:
            self._record_rows()
        validator.retained_results = []
        for node in nodes:
            recovered = self.disks.recover_state(node) if now_us else RecoveredState()
            self.slots[node].clear()
            self._recorder.record_start(node, now_us, recovered)
            restart_us = round(1000 * self._spec.hardware.cpu.restart_ms) if now_us else 0
            self._kernel.arrays.processes["clock_us"][node] = now_us
            event = self._kernel.call(loop.SELECT_NODE, now_us, node, restart_us)
            logic = self._logics[node]
            state = ProcessState(logic, logic.create_state())
            self._run_kernel(self.steps.execute_step(event, state, Start(recovered, nonce)), 0)
        validator.retained_results = None
