"""A simulated node's environment for one step: it reads the kernel's arrays and collects writes."""

from collections.abc import Callable, Hashable, Sequence
from itertools import count, repeat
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
from gact.runtime.sim.kernel import layout, loop
from gact.runtime.sim.kernel.layout import ADDRESS_BITS, NONE
from gact.runtime.sim.kernel.machine import Exit, Kernel
from gact.runtime.sim.objects import ObjectTable
from gact.runtime.sim.routines import Call, CallEffects, CallOutcome
from gact.runtime.sim.shares import PlaceholderSigner, aggregate_group, resolve_share
from gact.runtime.sim.symbols import Symbol, Tape, get_values

_ADDRESS_MASK = (1 << ADDRESS_BITS) - 1
_LOAD_REGISTER = layout.LOAD_REGISTER | layout.IMMEDIATE


class Runtime(Struct):
    kernel: Kernel
    objects: ObjectTable
    scheme: TokenScheme
    slots: list[dict[Slot[Any], Any]]  # by node
    process_reports: Callable[[], None]  # delivers the hints for the reports made so far


class SimEnvironment(Environment):
    """That of one frame: the step function's, or a `call`. With a `tape`, it has symbols."""

    share_signer = PlaceholderSigner()
    _call_count = 0
    _cleared: tuple[Table, ...] = ()
    _taken_hints: tuple[int, ...] = ()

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
        self._call = call
        self._columns = kernel.columns[NONE if call is None else call.column]
        self._values: dict[Register, Any] = {}
        self._stores: dict[Register, Any] = {}
        self._writes: dict[Table, list[tuple[int, int]]] = {}
        values: Any = event[4:]
        values[0] = event[1]
        if call is not None:
            start = call.depth * layout.VALUE_COUNT + layout.FIRST_VALUE
            values += kernel.arrays.values[start : start + call.argument_count].tolist()
        if tape is not None:
            tape.value_count = len(values)
            values = [*map(Symbol, repeat(tape), count(), values)]
        self.node_id, self.now_us, self.sender, self.deadline_us, self._input = values[:5]
        self.arguments = values[5:]

    def __getitem__(self, register: Register) -> Any:
        value: Any = self._values.get(register)
        if value is None:
            column, tape = self._columns.get(register) or self._get_column(register), self._tape
            value = self._kernel.arrays.registers.item(self._node, column)
            if tape is not None and tape.specific_position is None:
                value = Symbol(tape, tape.value_count, value)
                tape.words += (_LOAD_REGISTER, tape.value_count, column, 0)
                tape.value_count += 1
            self._values[register] = value
        return value

    def __setitem__(self, register: Register, value: Any) -> None:
        if type(value) is not Symbol and (type(value) is not int or value.bit_length() > 63):
            value = check_integer(value)
        self._values[register] = self._stores[register] = value

    def call_routine(
        self, routine: Routine, function: RoutineFunction, item: Hashable, arguments: Sequence[int]
    ) -> tuple[Any, Sequence[int], Sequence[Effect]]:
        kernel, objects, tape = self._kernel, self._runtime.objects, self._tape
        depth = 0 if self._call is None else self._call.depth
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
        """End the step. Return its writes as effects, apart from the recorded stores."""
        words, tape, columns = [*self._taken_hints], self._tape, self._columns
        stores = tape.stores if tape is not None and tape.specific_position is None else None
        for register, value in self._stores.items():
            column = columns.get(register) or self._get_column(register)
            if isinstance(register, Timer) and self._call is None:
                words += (layout.SET_TIMER, column, value, 0)
            elif stores is None:
                words += (layout.SET_REGISTER, column, value, 0)
            elif type(value) is Symbol:
                stores += (layout.STORE_REGISTER, column, 0, value.slot)
            else:
                stores += (layout.STORE_REGISTER | layout.IMMEDIATE, column, 0, value)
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
        message_ids = set(messages.tolist())
        shares = [
            aggregate_group(
                scheme,
                table.select_retained(items[item])[0],
                signers if len(message_ids) == 1 else signers[messages == item],
            )
            for item in message_ids
        ]
        return shares[0] if len(shares) == 1 else scheme.aggregate(shares)

    def take_hints(self) -> tuple[tuple[Any, ...], tuple[int, ...], int]:
        if self._taken_hints or (self._call is not None and not self._call.routine.has_mailbox):
            return (), (), 0
        kernel, tape = self._kernel, self._tape
        while (event := kernel.call(loop.READ_MAILBOX))[0] == layout.NEEDS_ADVISOR:
            self._runtime.process_reports()
        hint_count, excess_count = event[3:5]
        rows = kernel.arrays.mailboxes[self._node, :hint_count].tolist()
        if tape is not None:
            int(tape.add_load(layout.LOAD_MAILBOX, layout.HINT_COUNT, 0, hint_count))
            int(tape.add_load(layout.LOAD_MAILBOX, layout.EXCESS_COUNT, 0, excess_count))
            for index, row in enumerate(rows):
                int(tape.add_load(layout.LOAD_MAILBOX, layout.HINT_OBJECT, index, row[0]))
                row[1] = tape.add_load(layout.LOAD_MAILBOX, layout.HINT_ARRIVAL, index, row[1])
        self._taken_hints = (layout.TAKE_HINTS, hint_count, excess_count, 0)
        items = self._runtime.objects.items
        return tuple([items[row[0]] for row in rows]), tuple([row[1] for row in rows]), excess_count

    def _check_index(self, table: Table, index: int) -> int:
        check = check_index if self._tape is None else self._tape.check_index
        return check(index, table.size or self._kernel.node_count)

    def _get_column(self, item: Register | Table | Routine) -> int:
        column = self._columns.get(item)
        if column is None:
            return self._kernel.add_column(NONE if self._call is None else self._call.column, item)
        return column
