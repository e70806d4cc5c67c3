"""A simulated node's environment for one step: it reads the kernel's arrays and collects writes."""

from collections.abc import Callable, Hashable, Sequence
from typing import Any

import numpy as np
from msgspec import Struct

from gact.arrays import IntArray
from gact.core.effects import Effect
from gact.core.environment import (
    Environment,
    MessageTable,
    Register,
    Routine,
    RoutineFunction,
    Signer,
    Slot,
    Table,
    Timer,
)
from gact.core.local import check_index, check_integer, check_integers, get_minimum, read_exact
from gact.crypto.tokens import TokenScheme
from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.layout import ADDRESS_BITS, NONE
from gact.runtime.sim.kernel.machine import Exit, Kernel
from gact.runtime.sim.kernel.programs import read_mailbox
from gact.runtime.sim.objects import ObjectTable
from gact.runtime.sim.routines import Call, CallEffects, CallOutcome
from gact.runtime.sim.shares import PlaceholderSigner, aggregate_group, resolve_share
from gact.runtime.sim.symbols import Symbol, Tape, get_values

_ADDRESS_MASK = (1 << ADDRESS_BITS) - 1


class Runtime(Struct):
    kernel: Kernel
    objects: ObjectTable
    scheme: TokenScheme
    slots: list[dict[Slot[Any], Any]]  # by node
    process_reports: Callable[[], None]  # delivers the hints for the reports made so far


class SimEnvironment(Environment):
    """That of one frame: the step function's, or a `call`. With a `tape`, it has symbols."""

    share_signer = PlaceholderSigner()

    def __init__(
        self,
        runtime: Runtime,
        run_call: Callable[[int, bool], None],
        event: Exit,
        tape: Tape | None,
        call: Call | None = None,
    ) -> None:
        self._runtime = runtime
        self._kernel = kernel = runtime.kernel
        self._run_call = run_call
        self._tape = tape
        self._node = event[1]
        values: Any = [event[1], *event[5:]]
        if call is None:
            self._scope, self._depth, self._has_mailbox = NONE, 0, True
        else:
            self._scope, self._depth = call.column, call.depth
            self._has_mailbox = call.routine.has_mailbox
            start = call.depth * layout.VALUE_COUNT + layout.FIRST_VALUE
            values += kernel.arrays.values[start : start + call.argument_count].tolist()
        if tape is not None:
            values = [Symbol(tape, slot, value) for slot, value in enumerate(values)]
            tape.value_count = len(values)
        self.node_id, self.now_us, self.sender, self.deadline_us, self._input, *self.arguments = (
            values
        )
        self._exact_now_us = event[5]
        self._columns = kernel.columns[self._scope]
        self._call_count = 0
        self._values: dict[Register, Any] = {}
        self._stores: dict[Register, Any] = {}
        self._writes: dict[Table, list[tuple[int, int]]] = {}
        self._cleared: tuple[Table, ...] = ()
        self._taken_hints: tuple[int, ...] = ()

    def __getitem__(self, register: Register) -> int:
        value = self._values.get(register)
        if value is None:
            column = self._get_column(register)
            value = self._kernel.arrays.registers.item(self._node, column)
            if self._tape is not None:
                value = self._tape.add_load(layout.LOAD_REGISTER, column, 0, value)
            self._values[register] = value
        return value

    def __setitem__(self, register: Register, value: Any) -> None:
        if type(value) is not Symbol:
            value = check_integer(value)
        self._values[register] = self._stores[register] = value

    def call_routine(
        self, routine: Routine, function: RoutineFunction, item: Hashable, arguments: Sequence[int]
    ) -> tuple[Any, Sequence[int], Sequence[Effect]]:
        kernel, objects, tape, depth = self._kernel, self._runtime.objects, self._tape, self._depth
        if depth + 1 == layout.MAX_DEPTH:
            raise RecursionError(f"the routine {routine.name} is nested too deeply")
        values = check_integers(get_values(arguments))
        column, index = self._get_column(routine), self._call_count
        self._call_count = index + 1
        if tape is not None:
            tape.is_closed = True  # no symbol may be in `item`
        call = Call(routine, column, depth + 1, function, item, len(values))
        call_id = objects.intern_with_offset(call, column)
        if tape is not None:
            tape.is_closed = False
        if index == kernel.logged_counts.item(depth):
            kernel.reserve_calls(index + 1)
            start = (depth + 1) * layout.VALUE_COUNT + layout.FIRST_VALUE
            kernel.arrays.values[start : start + len(values)] = values
            self._run_call(call_id, tape is None or tape.specific_position is not None)
        log = kernel.arrays.call_log
        outcome: CallOutcome = objects.items[log.item(depth, index, layout.CALL_OUTCOME)]
        row = log[depth, index, : layout.CALL_FIRST_RESULT + outcome.result_count].tolist()
        if tape is not None:
            row = tape.add_call(call_id, arguments, row)
        effects: tuple[Effect, ...] = ()
        if outcome.has_effects:
            start, stop = row[layout.CALL_START], row[layout.CALL_STOP]
            effects = (CallEffects(start, stop, outcome.decision_count),)
        return outcome.value, row[layout.CALL_FIRST_RESULT :], effects

    def finish_step(self) -> list[int]:
        """End the step. Store its registers, or record that; return the other writes as effects."""
        words, tape = [*self._taken_hints], self._tape
        for register, value in self._stores.items():
            column, is_symbol = self._get_column(register), type(value) is Symbol
            if isinstance(register, Timer) and not self._depth:
                words += (layout.SET_TIMER, column, value, 0)
            elif tape is None or tape.specific_position is not None:
                self._kernel.arrays.registers[self._node, column] = (
                    value.value if is_symbol else value
                )
            elif is_symbol:
                tape.stores += (layout.STORE_REGISTER, column, 0, value.slot)
            else:
                tape.stores += (layout.STORE_REGISTER | layout.IMMEDIATE, column, 0, value)
        for table in self._cleared:
            words += (layout.CLEAR_TABLE, self._get_column(table), 0, 0)
        for table, writes in self._writes.items():
            column = self._get_column(table)
            for write in writes:
                words += (layout.STORE_TABLE, column, *write)
        return words

    def get_signer(self) -> Signer:
        return self._runtime.scheme.get_signer(read_exact(self.node_id))

    def load_slot(self, slot: Slot[Any]) -> Any:
        return self._runtime.slots[read_exact(self.node_id)].get(slot, slot.initial)

    def store_slot(self, slot: Slot[Any], value: Any) -> None:
        self._runtime.slots[read_exact(self.node_id)][slot] = value

    def load_value(self, table: Table, index: Any) -> int:
        exact_index = self._check_index(table, index)
        value = 0 if table in self._cleared else self._load_stored(table, index, exact_index)
        for written_index, written in self._writes.get(table, ()):
            if written_index is index:
                value = written
            elif type(written_index) is type(index) is int:
                value = written if written_index == index else value
            else:
                is_other = get_minimum(abs(written_index - index), 1)  # a query would split nodes
                value = is_other * value + (1 - is_other) * written
        return value

    def _load_stored(self, table: Table, index: int, exact_index: int) -> int:
        column = self._get_column(table)
        stored = self._kernel.view_table(self._node, column)
        value: int = 0 if stored is None else stored.item(exact_index)
        if self._tape is not None:
            value = self._tape.add_load(layout.LOAD_TABLE, column, index, value)
        return value

    def store_value(self, table: Table, index: int, value: Any) -> None:
        self._check_index(table, index)
        if type(value) is not Symbol:
            value = check_integer(value)
        self._writes.setdefault(table, []).append((index, value))

    def clear_table(self, table: Table) -> None:
        self._cleared += (table,)
        self._writes.pop(table, None)

    def read_table(self, table: Table) -> IntArray:
        stored = self._kernel.view_table(read_exact(self.node_id), self._get_column(table))
        if stored is None or table in self._cleared:
            values = np.zeros(table.size or self._kernel.node_count, np.int64)
        else:
            values = stored.copy()
        for index, value in self._writes.get(table, ()):
            values[read_exact(index)] = read_exact(value)
        return values

    def retain_message(self, table: MessageTable, index: int) -> None:
        self.store_value(table, index, self._input)

    def read_share(self, table: MessageTable, index: int) -> tuple[bytes, bytes]:
        retained = read_exact(self.load_value(table, index))
        signatures = table.select_retained(self._runtime.objects.items[retained >> ADDRESS_BITS])
        return resolve_share(self._runtime.scheme, retained & _ADDRESS_MASK, *signatures)

    def aggregate_shares(self, table: MessageTable, indexes: IntArray) -> bytes:
        scheme, items = self._runtime.scheme, self._runtime.objects.items
        retained = self.read_table(table)[indexes]
        messages, signers = retained >> ADDRESS_BITS, retained & _ADDRESS_MASK
        return scheme.aggregate(
            aggregate_group(
                scheme, table.select_retained(items[item])[0], signers[messages == item]
            )
            for item in set(messages.tolist())
        )

    def take_hints(self) -> tuple[tuple[Any, ...], tuple[int, ...], int]:
        if self._taken_hints or not self._has_mailbox:
            return (), (), 0
        if self._kernel.arrays.processes[self._node]["has_report"]:
            self._runtime.process_reports()
        count = int(self._read_mailbox(layout.HINT_COUNT))
        excess_count = int(self._read_mailbox(layout.EXCESS_COUNT))
        self._taken_hints = (layout.TAKE_HINTS, count, excess_count, 0)
        items = self._runtime.objects.items
        return (
            tuple([items[self._read_mailbox(layout.HINT_OBJECT, index)] for index in range(count)]),
            tuple([self._read_mailbox(layout.HINT_ARRIVAL, index) for index in range(count)]),
            excess_count,
        )

    def _read_mailbox(self, field: int, index: int = 0) -> int:
        value = read_mailbox(self._kernel.arrays, self._node, field, index, self._exact_now_us)
        if self._tape is not None:
            value = self._tape.add_load(layout.LOAD_MAILBOX, field, index, value)
        return value

    def _check_index(self, table: Table, index: int) -> int:
        check = check_index if self._tape is None else self._tape.check_index
        return check(index, table.size or self._kernel.node_count)

    def _get_column(self, item: Register | Table | Routine) -> int:
        column = self._columns.get(item)
        return self._kernel.add_column(self._scope, item) if column is None else column
