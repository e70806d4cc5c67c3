"""A simulated node's environment for one step: it reads the kernel's arrays and collects writes."""

import struct
from collections.abc import Callable, Hashable, Sequence
from functools import partial
from typing import Any

import numpy as np
from msgspec import Struct

from gact.arrays import IntArray
from gact.core.effects import Effect
from gact.core.environment import (
    Environment,
    MessageTable,
    Routine,
    RoutineFunction,
    Signer,
    Slot,
    Table,
    Variable,
)
from gact.core.hint import ExcessHints
from gact.core.local import (
    MAX_CALL_VALUE_COUNT,
    check_index,
    check_integer,
    check_integers,
    flag_different,
    read_exact,
    select_value,
)
from gact.crypto.signer_groups import list_distinct
from gact.crypto.tokens import TokenScheme
from gact.guard.hints import bind_words, separate_omissions
from gact.runtime.sim.kernel import layout, loop
from gact.runtime.sim.kernel.layout import ADDRESS_BITS, CALL_WIDTH, FIRST_VALUE, NONE, VALUE_COUNT
from gact.runtime.sim.kernel.machine import Exit, Kernel, get_packer
from gact.runtime.sim.objects import ObjectTable
from gact.runtime.sim.routines import Call, CallEffects, CallOutcome
from gact.runtime.sim.shares import PlaceholderSigner, aggregate_group, resolve_share
from gact.runtime.sim.symbols import Cell, Symbol, Tape, get_values

_ADDRESS_MASK = (1 << ADDRESS_BITS) - 1
_LOAD_REGISTER = layout.LOAD_REGISTER | layout.IMMEDIATE
_STORE_SLOT, _STORE_VALUE = layout.STORE_REGISTER, layout.STORE_REGISTER | layout.IMMEDIATE


class Runtime(Struct):
    kernel: Kernel
    objects: ObjectTable
    scheme: TokenScheme
    slots: list[dict[Slot[Any], Any]]  # by node
    process_reports: Callable[[], None]  # delivers the hints for the reports made so far


class SimEnvironment(Environment):
    """That of one frame: the step function's, or a `call`. With a `tape`, it has symbols.

    Without one, the frame never starts again, so it writes the node's registers in place.
    """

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
        self._call = call
        self._call_count = 0
        self.tape = tape
        _, node, _, _, _, now_us, sender, deadline_us, item = event
        self._node = node
        self._registers = kernel.view_registers(node)
        self.words: list[Any] = []  # the effects that write to tables and to the mailbox
        self._writes: dict[Table, list[tuple[int | None, int]]] = {}  # None: all indexes
        self._values: dict[Cell, Any] = {}  # those that a recorded frame has read or written
        values = [node, now_us, sender, deadline_us, item]
        if call is None:
            self._columns, self._has_mailbox = kernel.columns[NONE], True
        else:
            self._columns, self._has_mailbox = kernel.columns[call.column], call.routine.has_mailbox
            start = call.depth * VALUE_COUNT + FIRST_VALUE
            values += kernel.views.values[start : start + call.argument_count].tolist()
        if tape is not None:
            values = tape.create_symbols(values)
        self.node_id, self.now_us, self.sender, self.deadline_us, self._input = values[:FIRST_VALUE]
        self.arguments = values[FIRST_VALUE:]

    def __getitem__(self, register: Cell) -> Any:
        tape = self.tape
        if tape is not None and register in self._values:
            return self._values[register]
        try:
            column = self._columns[register]
        except KeyError:
            column = self._add_column(register)
        if tape is None or tape.specific_position is not None:
            return self._registers[column]
        slot = next(tape.slots)
        tape.words += (_LOAD_REGISTER, slot, column, 0)
        value = self._values[register] = Symbol(tape, slot, self._registers[column])
        return value

    def __setitem__(self, register: Cell, value: Any) -> None:
        try:
            column = self._columns[register]
        except KeyError:
            column = self._add_column(register)
        if self.tape is None:
            try:
                self._registers[column] = value
            except ValueError:
                check_integer(value)
                raise
        elif type(value) is Symbol:
            self._values[register] = value
            self.tape.stores[register] = _STORE_SLOT, column, 0, value.slot
        else:
            if type(value) is not int or value.bit_length() > 63:
                value = check_integer(value)
            self._values[register] = value
            self.tape.stores[register] = _STORE_VALUE, column, 0, value

    def stop_recording(self) -> None:
        """Make the step specific, and continue on plain integers."""
        tape, self.tape = self.tape, None
        if tape is not None:
            tape.mark_specific()
            self.node_id, self.now_us = self._node, read_exact(self.now_us)
            self.sender, self.deadline_us = read_exact(self.sender), read_exact(self.deadline_us)
            for register in tape.stores:
                self[register] = self._values[register]

    def call_routine(
        self,
        routine: Routine,
        function: RoutineFunction,
        item: Hashable,
        arguments: Sequence[int],
        output: Variable[Any] | None = None,
    ) -> tuple[Any, Sequence[int], Sequence[Effect]]:
        kernel, objects, tape = self._kernel, self._runtime.objects, self.tape
        depth, count = 0 if self._call is None else self._call.depth, len(arguments)
        if depth + 1 == layout.MAX_DEPTH:
            raise RecursionError(f"the routine {routine.name} is nested too deeply")
        self._write_arguments(depth + 1, arguments if tape is None else get_values(arguments))
        column = self._columns.get(routine) or self._add_column(routine)
        call = Call(routine, column, depth + 1, function, item, count, output is not None)
        if tape is None:
            call_id = objects.intern_with_offset(call, column)
        else:
            tape.is_closed = True  # no symbol may be in `item`
            call_id = objects.intern_with_offset(call, column)
            tape.is_closed = False
        index = self._call_count
        self._call_count = index + 1
        if index == kernel.views.logged_counts[depth]:
            if index >= kernel.call_count:
                kernel.reserve_calls(index + 1)
            self._run_call(call_id, tape is None or tape.specific_position is not None)
            self._registers = kernel.view_registers(self._node)  # they may have grown
        log, start = (
            kernel.views.call_log,
            (depth * kernel.views.max_call_count + index) * CALL_WIDTH,
        )
        outcome: CallOutcome = objects.items[log[start + layout.CALL_OUTCOME]]
        row = log[start : start + layout.CALL_FIRST_RESULT + outcome.result_count].tolist()
        if tape is not None and tape.specific_position is None:
            row = tape.add_call(call_id, arguments, row)
        if output is not None:
            self[output] = row.pop()
        effects: tuple[Effect, ...] = ()
        if outcome.has_effects:
            start, stop = row[layout.CALL_START], row[layout.CALL_STOP]
            effects = (CallEffects(start, stop, outcome.decision_count),)
        return outcome.value, row[layout.CALL_FIRST_RESULT :], effects

    def _write_arguments(self, depth: int, arguments: Sequence[int]) -> None:
        """`check_integers` is slow, so it only raises the errors."""
        if len(arguments) > MAX_CALL_VALUE_COUNT:
            check_integers(arguments)
        offset = 8 * (depth * VALUE_COUNT + FIRST_VALUE)
        try:
            get_packer(len(arguments))(self._kernel.views.values, offset, *arguments)
        except struct.error:
            check_integers(arguments)
            raise

    def load_variable(self, variable: Variable[Any]) -> Any:
        object_id = int(self[variable])
        if self.tape is not None:
            self.tape.object_ids.append(object_id)
        return self._runtime.objects.items[object_id] if object_id else variable.initial

    def store_variable(self, variable: Variable[Any], value: Any) -> None:
        self[variable] = self.intern_value(value)

    def intern_value(self, value: Hashable) -> int:
        """Return the id by which a variable's register refers to `value`."""
        tape, objects = self.tape, self._runtime.objects
        if tape is None:
            return objects.intern_object(value)
        was_closed, tape.is_closed = tape.is_closed, True  # no symbol may be in `value`
        tape.object_ids.append(objects.intern_object(value))
        tape.is_closed = was_closed
        return tape.object_ids[-1]

    def get_signer(self) -> Signer:
        self.stop_recording()
        return self._runtime.scheme.get_signer(self._node)

    def load_slot(self, slot: Slot[Any]) -> Any:
        if self.tape is not None:
            self.stop_recording()
        return self._runtime.slots[self._node].get(slot, slot.initial)

    def store_slot(self, slot: Slot[Any], value: Any) -> None:
        if self.tape is not None:
            self.stop_recording()
        self._runtime.slots[self._node][slot] = value

    def load_value(self, table: Table, index: Any) -> int:
        tape, kernel = self.tape, self._kernel
        check = check_index if tape is None else tape.check_index
        exact_index = check(index, table.size or kernel.node_count)
        column = self._columns.get(table) or self._add_column(table)
        value: int = 0
        if offset := self._registers[column]:
            value = kernel.views.arena[offset + exact_index * kernel.views.strides[column]]
        if tape is not None:
            value = tape.add_load(layout.LOAD_TABLE, column, index, value)
        for written_index, written in self._writes.get(table, ()):
            if written_index is index or written_index is None:
                value = written
            elif type(written_index) is type(index) is int:
                value = written if written_index == index else value
            else:  # a query would split nodes
                value = select_value(flag_different(written_index, index), value, written)
        return value

    def store_value(self, table: Table, index: int, value: Any) -> None:
        tape, length = self.tape, table.size or self._kernel.node_count
        if tape is None:
            check_index(index, length)
        else:
            tape.check_index(index, length)
            tape.add_check(index, length)
        if type(value) is not Symbol:
            value = check_integer(value)
        column = self._columns.get(table) or self._add_column(table)
        self.words += (layout.STORE_TABLE, column, index, value)
        self._writes.setdefault(table, []).append((index, value))

    def clear_table(self, table: Table) -> None:
        column = self._columns.get(table) or self._add_column(table)
        self.words += (layout.CLEAR_TABLE, column, 0, 0)
        self._writes[table] = [(None, 0)]

    def read_table(self, table: Table) -> IntArray:
        self.stop_recording()
        column = self._columns.get(table) or self._add_column(table)
        stored = self._kernel.view_table(self._node, column)
        size = table.size or self._kernel.node_count
        values = np.zeros(size, np.int64) if stored is None else stored.copy()
        for index, value in self._writes.get(table, ()):
            values[slice(None) if index is None else read_exact(index)] = read_exact(value)
        return values

    def retain_message(self, table: MessageTable, index: int) -> None:
        self.store_value(table, index, self._input)

    def read_share(self, table: MessageTable, index: int) -> tuple[bytes, bytes]:
        retained = read_exact(self.load_value(table, index))
        signatures = table.select_retained(self._runtime.objects.items[retained >> ADDRESS_BITS])
        return resolve_share(self._runtime.scheme, retained & _ADDRESS_MASK, *signatures)

    def aggregate_shares(self, table: MessageTable, indexes: IntArray) -> bytes:
        scheme, items = self._runtime.scheme, self._runtime.objects.items
        retained = self.read_table(table).take(indexes)
        messages, signers = retained >> ADDRESS_BITS, retained & _ADDRESS_MASK
        message_ids = list_distinct(messages)
        shares = [
            aggregate_group(
                scheme,
                table.select_retained(items[item])[0],
                signers if len(message_ids) == 1 else signers[messages == item],
            )
            for item in message_ids
        ]
        return shares[0] if len(shares) == 1 else scheme.aggregate(shares)

    def take_hints(self) -> tuple[tuple[Any, ...], tuple[int, ...], ExcessHints]:
        if not self._has_mailbox:
            return (), (), ExcessHints()
        self._has_mailbox = False  # it is empty for the rest of the frame
        kernel, tape = self._kernel, self.tape
        while (event := kernel.call(loop.READ_MAILBOX))[0] == layout.NEEDS_ADVISOR:
            self._runtime.process_reports()
        hint_count = event[3]
        self.words += (layout.TAKE_HINTS, hint_count, 0, 0)
        if tape is not None:
            int(tape.add_load(layout.LOAD_MAILBOX, layout.HINT_COUNT, 0, hint_count))
        if not hint_count:
            return (), (), ExcessHints()
        rows = kernel.arrays.mailboxes[self._node, :hint_count].tolist()
        if tape is not None:
            for index, row in enumerate(rows):
                int(tape.add_load(layout.LOAD_MAILBOX, layout.HINT_OBJECT, index, row[0]))
                row[1] = tape.add_load(layout.LOAD_MAILBOX, layout.HINT_ARRIVAL, index, row[1])
        hints = [self._runtime.objects.items[row[0]] for row in rows]
        for index, hint in enumerate(hints):
            if hint.shape is not None:
                hints[index] = bind_words(hint, partial(self._load_word, index, rows[index]))
        return separate_omissions(hints, [row[1] for row in rows])

    def _load_word(self, index: int, row: list[int], slot: int) -> Any:
        field = layout.HINT_FIRST_WORD + slot
        word = row[field - layout.HINT_OBJECT]
        return self.tape.add_load(layout.LOAD_MAILBOX, field, index, word) if self.tape else word

    def _add_column(self, item: Cell | Table | Routine) -> int:
        column = self._kernel.add_column(NONE if self._call is None else self._call.column, item)
        self._registers = self._kernel.view_registers(self._node)
        return column
