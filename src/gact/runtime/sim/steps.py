"""Executes the steps that the kernel has no program for, and records programs for later ones."""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
from msgspec import Struct

from gact.core.environment import Timer
from gact.core.local import check_integers
from gact.evidence.entries import LogSync
from gact.node.inputs import Input
from gact.node.step import Logic
from gact.runtime.sim.code_store import CodeStore, build_leaf
from gact.runtime.sim.costs import MeteredScheme
from gact.runtime.sim.environment import Runtime, SimEnvironment
from gact.runtime.sim.kernel import layout, loop
from gact.runtime.sim.kernel.layout import IMMEDIATE, NONE
from gact.runtime.sim.kernel.machine import Exit
from gact.runtime.sim.routines import Call, CallOutcome
from gact.runtime.sim.symbols import Tape, get_values
from gact.runtime.sim.translation import ROUTINE_EFFECT_TYPES, Translator
from gact.trace.conversion import NO_RECORDS

Command = tuple[int, int, int]
"""A kernel command with its two arguments."""

# Another node's call may return more results than the recorded one.
_MAX_VALUE_COUNT = layout.VALUE_COUNT - layout.CALL_WIDTH
_UPDATE_DEADLINE = (layout.UPDATE_DEADLINE, 0, 0, 0)


class ProcessState(Struct, frozen=True):
    logic: Logic
    node: Any
    unsynced: LogSync = NO_RECORDS


class StepExecutor:
    def __init__(
        self, runtime: Runtime, translator: Translator, meter: MeteredScheme, round_entry_us: int
    ) -> None:
        self.states: list[ProcessState] = []  # by id
        self.executed_count = 0
        self._runtime = runtime
        self._translator = translator
        self._meter = meter
        self._round_entry_us = round_entry_us
        self._state_ids: dict[ProcessState, int] = {}
        self.code = CodeStore(runtime.kernel)

    def execute_step(self, event: Exit, state: ProcessState, item: Input) -> Command:
        """Call the node's step function for the pending event, and return what applies it."""
        runtime, meter, unsynced = self._runtime, self._meter, state.unsynced
        tape = Tape(runtime.objects, 0) if event[0] == layout.NEEDS_RECORDED_STEP else None
        environment = SimEnvironment(runtime, self._run_call, event, tape)
        self.executed_count += 1
        meter.elapsed_us = entry_us = 0
        node, effects = state.logic.step(state.node, item, environment)
        words, state_id = environment.words, event[4]
        if tape is not None:
            tape.is_closed = True
        if effects:
            translator = self._translator
            translator.translate_effects(environment, effects, unsynced)
            unsynced = translator.unsynced
            entry_us = self._round_entry_us if translator.decision_count else 0
            item_count = (len(words) >> 2) + translator.copy_count
            runtime.kernel.reserve_space(item_count, translator.disk_operation_count)
        if meter.elapsed_us:
            # The check of a new certificate is charged with the round entry that it causes.
            words[:0] = (layout.WORK, max(0, meter.elapsed_us - entry_us), 0, 0)
        if state_id == NONE or node is not state.node or unsynced is not state.unsynced:
            state_id = self._intern_state(ProcessState(state.logic, node, unsynced))
        if tape is None:
            words += _UPDATE_DEADLINE
            return loop.PERFORM_EFFECTS, state_id, runtime.kernel.write_effects(words)
        if environment.tape is None or Timer in map(type, tape.stores):
            words += _UPDATE_DEADLINE
        return self._finish_recording(environment, tape, state_id, self.code.add_branch)

    def execute_call(self, event: Exit) -> Command:
        """Call the function of the current frame's routine, and return what applies it."""
        runtime, objects = self._runtime, self._runtime.objects
        call: Call = objects.items[event[3]]
        tape = Tape(objects, call.depth) if event[0] == layout.NEEDS_RECORDED_CALL else None
        environment = SimEnvironment(runtime, self._run_call, event, tape, call)
        self.executed_count += 1
        state_id = event[4]
        state = call.routine.initial if state_id == layout.NO_OBJECT else objects.items[state_id]
        next_state, value, results, effects = call.function(
            state, call.item, environment.arguments, environment
        )
        words, decision_count = environment.words, 0
        if tape is not None:
            tape.is_closed = True
        if results:
            check_integers(results if tape is None else get_values(results))
        if effects:
            if call.depth > 1 or not ROUTINE_EFFECT_TYPES.issuperset(map(type, effects)):
                raise TypeError(f"the routine {call.routine.name} must not return {effects}")
            self._translator.translate_effects(environment, effects, NO_RECORDS)
            runtime.kernel.reserve_calls(1, len(words) >> 2)
            decision_count = self._translator.decision_count
        if next_state is not state:
            state_id = objects.intern_object(next_state)
        if call.has_output:
            value, results = None, (*results, environment.intern_value(value))
        outcome = CallOutcome(value, len(results), bool(effects), decision_count)
        outcome_id = objects.intern_with_offset(outcome, layout.CALL_FIRST_RESULT + len(results))
        values = (outcome_id, *results, 0, 0)
        for index in range(0, len(values) - 2, 3):
            words += (layout.RETURN_VALUES, *values[index : index + 3])
        if tape is None:
            return loop.PERFORM_EFFECTS, state_id, runtime.kernel.write_effects(words)
        add_branch = self.code.add_branch
        if event[4] == layout.NO_OBJECT:
            is_plain = state_id == layout.NO_OBJECT and not effects
            object_ids = (event[3], outcome_id, *tape.object_ids) if is_plain else None
            add_branch = partial(self.code.add_recurring_branch, object_ids=object_ids)
        return self._finish_recording(environment, tape, state_id, add_branch)

    def _run_call(self, call_id: int, is_unique: bool) -> None:
        """Serve the kernel until the call from the current frame is in the log."""
        command, first, second = loop.CALL_ROUTINE, call_id, int(is_unique)
        while True:
            event = self._runtime.kernel.call(command, 0, first, second)
            if event[0] == layout.HAS_RETURNED:
                return
            if event[0] == layout.NEEDS_ADVISOR:
                self._runtime.process_reports()
                command = loop.RUN
            else:
                command, first, second = self.execute_call(event)

    def _finish_recording(
        self,
        environment: SimEnvironment,
        tape: Tape,
        state_id: int,
        add_branch: Callable[[Tape, list[int]], int],
    ) -> Command:
        kernel, words = self._runtime.kernel, environment.words
        has_space = next(tape.slots) <= _MAX_VALUE_COUNT
        if tape.specific_position is None and has_space:
            if len(words) > len(kernel.views.effects):
                kernel.grow_array("effects", len(words) >> 2)
            command = loop.ADD_PROGRAM, add_branch(tape, build_leaf(tape, state_id, words)), 0
        else:
            environment.stop_recording()
            if has_space:
                del tape.words[tape.specific_position :]
                position = add_branch(tape, [layout.SPECIFIC | IMMEDIATE, 0, 0, 0])
                kernel.call(loop.LINK_PROGRAM, 0, position)
            command = loop.PERFORM_EFFECTS, state_id, kernel.write_effects(words)
        tape.release_references()
        return command

    def collect_garbage(self) -> None:
        """Drop the programs, and the states that no node is in."""
        kernel = self._runtime.kernel
        self.code.drop_programs()
        state_ids = kernel.arrays.processes["state"]
        is_running = state_ids != NONE
        live_ids, state_ids[is_running], counts = np.unique(
            state_ids[is_running], return_inverse=True, return_counts=True
        )
        self.states[:] = [self.states[state_id] for state_id in live_ids.tolist()]
        self._state_ids = {state: state_id for state_id, state in enumerate(self.states)}
        kernel.arrays.holder_counts.fill(0)
        kernel.arrays.holder_counts[: len(counts)] = counts

    def _intern_state(self, state: ProcessState) -> int:
        count = len(self.states)
        state_id = self._state_ids.setdefault(state, count)
        if state_id == count:
            self.states.append(state)
            self._runtime.kernel.grow_array("holder_counts", count + 1)
        return state_id
