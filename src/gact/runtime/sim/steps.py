"""Executes the steps that the kernel has no program for, and records programs for later ones."""

from struct import pack_into
from typing import Any

import numpy as np
from msgspec import Struct

from gact.evidence.entries import LogSync
from gact.node.inputs import Input
from gact.node.step import Logic
from gact.runtime.sim.costs import MeteredScheme
from gact.runtime.sim.environment import Runtime, SimEnvironment
from gact.runtime.sim.kernel import layout, loop
from gact.runtime.sim.kernel.layout import IMMEDIATE, NONE
from gact.runtime.sim.kernel.machine import Exit
from gact.runtime.sim.symbols import Symbol, Tape
from gact.runtime.sim.translation import Translator
from gact.trace.conversion import NO_RECORDS

Command = tuple[int, int, int]
"""A kernel command with its two arguments."""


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
        self._instruction_count = 0

    def execute_step(self, event: Exit, state: ProcessState, item: Input) -> Command:
        """Call the node's step function for the pending event, and return what applies it."""
        runtime, translator, meter = self._runtime, self._translator, self._meter
        tape = Tape(runtime.objects) if event[0] == layout.NEEDS_RECORDED_STEP else None
        environment = SimEnvironment(runtime, event, tape)
        self.executed_count += 1
        meter.elapsed_us = 0
        node, effects = state.logic.step(state.node, item, environment)
        if tape is not None:
            tape.is_closed = True
        translator.translate_effects(environment, effects, state.unsynced)
        if tape is not None:
            # A retained decision has symbols, and the collector cannot see a cycle through them.
            del tape.objects
        if tape is not None and tape.value_count > layout.VALUE_COUNT:
            tape.mark_specific()
        words: list[Any] = environment.finish_step() + translator.words
        if meter.elapsed_us:
            # The check of a new certificate is charged with the round entry that it causes.
            entry_us = self._round_entry_us if translator.decision_count else 0
            words[:0] = (layout.WORK, max(0, meter.elapsed_us - entry_us), 0, 0)
        item_count = (len(words) >> 2) + translator.copy_count
        runtime.kernel.reserve_space(item_count, translator.disk_operation_count)
        state_id = event[4]
        if state_id == NONE or node is not state.node or translator.unsynced is not state.unsynced:
            state_id = self._intern_state(ProcessState(state.logic, node, translator.unsynced))
        if tape is None:
            return loop.PERFORM_EFFECTS, state_id, runtime.kernel.write_effects(words)
        if tape.specific_position is None:
            return loop.ADD_PROGRAM, self._add_leaf(tape, state_id, words), 0
        if tape.value_count <= layout.VALUE_COUNT:
            del tape.words[tape.specific_position :]
            position = self._add_branch(tape, [layout.SPECIFIC | IMMEDIATE, 0, 0, 0])
            runtime.kernel.call(loop.LINK_PROGRAM, 0, position)
        words = [word.value if type(word) is Symbol else word for word in words]
        return loop.PERFORM_EFFECTS, state_id, runtime.kernel.write_effects(words)

    def collect_garbage(self) -> None:
        """Drop all programs, and the states that no node is in."""
        kernel = self._runtime.kernel
        kernel.clear_memo()
        self._instruction_count = 0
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

    def _add_leaf(self, tape: Tape, state_id: int, words: list[Any]) -> int:
        effect_count = len(words) >> 2
        self._runtime.kernel.grow_array("effects", effect_count)
        positions = [position for position, word in enumerate(words) if type(word) is Symbol]
        for position in positions:
            words += (position, words[position].slot, 0, 0)
            words[position] = 0
        leaf = [layout.RETURN | IMMEDIATE, state_id, effect_count, len(positions)]
        return self._add_branch(tape, tape.stores + leaf + words)

    def _add_branch(self, tape: Tape, leaf: list[int]) -> int:
        """Store the instructions from the query that had a new answer; return their position."""
        kernel, words = self._runtime.kernel, tape.words
        if kernel.run["failed_query"] != NONE:
            words = words[tape.query_positions[kernel.run["query_count"]] :]
        words += leaf
        position = self._instruction_count
        self._instruction_count = end = position + (len(words) >> 2)
        pack_into(f"{len(words)}q", kernel.grow_array("code", end).data, 32 * position, *words)
        return position
