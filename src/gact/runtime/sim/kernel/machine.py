"""Python's side of the kernel: it loads the entry point, and allocates and grows the arrays."""

import struct
from collections.abc import Callable, Sequence
from functools import cache
from typing import Any

import numpy as np
from msgspec.structs import astuple
from numpy.typing import NDArray

from gact.core.environment import NEVER, MessageTable, Register, Routine, Table, Timer, Variable
from gact.errors import RunError
from gact.native.loader import load_kernels
from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.layout import NONE, Arrays

MAX_EVENT_COUNT = 1 << 26
_ADJACENT_TIMER_COUNT = 23  # have the first columns, because many steps load all timers
_ARRAY_NAMES = Arrays.__struct_fields__
_INTERNAL_REASONS = (layout.NEEDS_SPACE, layout.HAS_FAILED)
_Named = Register | Variable[Any] | Table | Routine

Exit = list[int]
"""The reason; then the current event's node and virtual time; then the current frame's input and
state; then the node's own time, the sender, its deadline, and the input as a table retains it."""


def load_entry_point() -> Callable[..., int]:
    """Return the compiled kernel. The first call after an installation compiles it."""
    entry_point: Callable[..., int] = load_kernels(f"{__package__}.entry")["call_kernel"]
    return entry_point


class Views:
    """The words that each step accesses. A NumPy index takes four times as long as these."""

    def __init__(self, arrays: Arrays) -> None:
        self.exit, self.values = arrays.exit.data, arrays.values.data
        self.code, self.effects = arrays.code.ravel().data, arrays.effects.ravel().data
        self.arena, self.constants = arrays.arena.data, arrays.constants.data
        self.registers, self.column_count = arrays.registers.ravel().data, arrays.registers.shape[1]
        self.call_log, self.max_call_count = arrays.call_log.ravel().data, arrays.call_log.shape[1]
        self.objects = arrays.objects.view(np.int64).data
        self.offsets, self.strides = arrays.objects["offset"].data, arrays.columns["stride"].data
        self.logged_counts = arrays.frames["logged_count"].data
        self.failed_queries = arrays.frames["failed_query"].data
        self.query_counts = arrays.frames["query_count"].data


@cache
def get_packer(word_count: int) -> Callable[..., None]:
    """Return `pack_into` for so many words. NumPy takes three times as long to convert a list."""
    return struct.Struct(f"{word_count}q").pack_into


class Kernel:
    def __init__(self, node_count: int, address_count: int, max_hint_count: int) -> None:
        self.node_count = node_count
        self.arrays = arrays = layout.create_arrays(node_count, address_count, max_hint_count)
        self.rebind_arrays()
        self.run["node_count"] = node_count
        self.run["spare_arrival_row"] = NONE
        for name in (
            "state",
            "bulk_first",
            "held_first",
            "inbox_first",
            "arrival_row",
            "host_index",
            "first_report",
        ):
            arrays.processes[name] = NONE
        for name in ("deadline_us", "timer_us", "later_timer_us", "inbox_due_us"):
            arrays.processes[name] = NEVER
        arrays.processes["arrival_row"][node_count:] = range(address_count - node_count)
        self.columns: dict[int, dict[_Named, int]] = {NONE: {}}  # by scope
        self.run["column_count"] = _ADJACENT_TIMER_COUNT + 1  # no column is 0, which is false
        self._item_count = self._disk_operation_count = 0
        self.call_count = self._call_effect_count = 0
        self.reserve_space(16, 4)

    def rebind_arrays(self) -> None:
        """Point the compiled code at `arrays`, which are new or copied."""
        self.run = self.arrays.run[0]
        self._entry_point = load_entry_point()
        self._update_addresses()

    def _update_addresses(self) -> None:
        table = np.zeros((len(_ARRAY_NAMES), 4), np.int64)  # each array's address and shape
        for row, array in zip(table, astuple(self.arrays), strict=True):
            row[: array.ndim + 1] = array.ctypes.data, *array.shape
        self._table, self.views = table.data, Views(self.arrays)

    def call(self, command: int, time_us: int = 0, first: int = 0, second: int = 0) -> Exit:
        while True:
            self._entry_point(self._table, command, time_us, first, second)
            result: Exit = self.views.exit.tolist()
            if result[0] not in _INTERNAL_REASONS:
                return result
            if result[0] == layout.HAS_FAILED:
                raise RuntimeError("an event was scheduled in the past")
            self._grow_arrays()

    def reserve_space(self, item_count: int, disk_operation_count: int = 0) -> None:
        """Declare that a frame may add this many events or rows, and disk operations."""
        if item_count > self._item_count or disk_operation_count > self._disk_operation_count:
            self._item_count = max(self._item_count, item_count)
            self._disk_operation_count = max(self._disk_operation_count, disk_operation_count)
            self._update_margins()

    def reserve_calls(self, call_count: int, effect_count: int = 0) -> None:
        """Declare that a frame may make this many calls, and that one may have so many effects."""
        if call_count > self.call_count or effect_count > self._call_effect_count:
            self.call_count = max(self.call_count, call_count)
            self._call_effect_count = max(self._call_effect_count, effect_count)
            self._update_margins()

    def _update_margins(self) -> None:
        effect_count = self.call_count * self._call_effect_count
        self.grow_array("call_log", self.call_count, axis=1)
        self.grow_array("call_effects", effect_count)
        self.run["margin"] = 2 * self._item_count + effect_count + 4  # a bulk copy takes two events
        self.run["disk_margin"] = self._disk_operation_count + effect_count + 1

    def write_effects(self, words: Sequence[int] | NDArray[np.int64]) -> int:
        """Copy rows of four words to `effects`, and return their count."""
        count = len(words) >> 2
        if len(words) > len(self.views.effects):
            self.grow_array("effects", count)
        if isinstance(words, np.ndarray):
            self.arrays.effects.ravel()[: len(words)] = words
        else:
            get_packer(len(words))(self.views.effects, 0, *words)
        return count

    def add_column(self, scope: int, item: _Named) -> int:
        """Give `item` its column in every node. `scope` is a routine's column, or NONE."""
        is_timer = isinstance(item, Timer) and scope == NONE
        if is_timer and self.run["timer_count"] < _ADJACENT_TIMER_COUNT:
            column = int(self.run["timer_count"]) + 1
        else:
            column = int(self.run["column_count"])
            self.run["column_count"] += 1
        self.columns[scope][item] = column
        columns = self.grow_array("columns", column + 1)
        registers = self.grow_array("registers", len(columns), axis=1)
        if isinstance(item, Routine):
            columns["holds_state"][column], self.columns[column] = True, {}
        elif isinstance(item, Variable):
            columns["holds_state"][column] = True
        elif isinstance(item, Table):
            size = columns["table_size"][column] = item.size or self.node_count
            columns["holds_messages"][column] = isinstance(item, MessageTable)
            if item.size and not isinstance(item, MessageTable):
                start, columns["stride"][column] = self.run["arena_count"], self.node_count
                registers[:, column] = np.arange(self.node_count) + start + self.node_count
                self.run["arena_count"] += (size + 1) * self.node_count
                self.grow_array("arena", self.run["arena_count"])
            else:
                columns["stride"][column] = 1
                self.run["arena_margin"] += size + 1
        else:
            registers[:, column] = columns["initial"][column] = item.initial
        if is_timer:
            columns["timer"][self.run["timer_count"]] = column
            self.run["timer_count"] += 1
        return column

    def view_registers(self, node: int) -> memoryview:
        count = self.views.column_count
        return self.views.registers[node * count : (node + 1) * count]

    def view_table(self, node: int, column: int) -> NDArray[np.int64] | None:
        """Return None if the node has never written to the table."""
        offset = self.arrays.registers.item(node, column)
        _, size, stride, *_ = self.arrays.columns.item(column)
        return self.arrays.arena[offset : offset + size * stride : stride] if offset else None

    def grow_array(self, name: str, length: int, axis: int = 0) -> NDArray[Any]:
        """Return the array, extended with zeros to at least `length` items."""
        array: NDArray[Any] = getattr(self.arrays, name)
        if length <= array.shape[axis]:
            return array
        shape = list(array.shape)
        shape[axis] = max(length, 2 * shape[axis])
        grown = layout.allocate_array(shape, array.dtype)
        grown[tuple(map(slice, array.shape))] = array
        self.replace_array(name, grown)
        return grown

    def replace_array(self, name: str, array: NDArray[Any]) -> None:
        setattr(self.arrays, name, array)
        self._update_addresses()

    def group_held_input(self, node: int) -> None:
        """Order the input that waits for `node` by connection, as it lies in its sockets."""
        process, events = self.arrays.processes[node], self.arrays.events
        indexes_by_sender: dict[int, list[int]] = {}
        index = int(process["held_first"])
        while index != NONE:
            indexes_by_sender.setdefault(int(events["sender"][index]), []).append(index)
            index = int(events["next"][index])
        if indexes := [index for group in indexes_by_sender.values() for index in group]:
            process["held_first"], process["held_last"] = indexes[0], indexes[-1]
            events["next"][indexes] = [*indexes[1:], NONE]

    def clear_memo(self) -> None:
        self.arrays.memo.fill(0)
        self.run["memo_count"] = 0

    def _grow_arrays(self) -> None:
        run, margin = self.run, self.run["margin"]
        self.grow_array("values", layout.FIRST_IMMEDIATE + len(self.arrays.code))
        self.grow_array("rows", run["row_count"] + margin)
        self.grow_array("arena", run["arena_count"] + run["arena_margin"])
        self.grow_array("mailboxes", run["max_hint_count"], axis=1)
        self.grow_array("disk_logs", run["max_disk_count"] + run["disk_margin"], axis=1)
        if run["spare_arrival_row"] == NONE:
            for name in ("last_arrivals_us", "arrival_owners"):
                self.grow_array(name, len(self.arrays.arrival_owners) + 1)
        if 2 * run["memo_count"] > len(self.arrays.memo):
            self.grow_array("memo", 4 * len(self.arrays.memo))
            self.clear_memo()
        if run["free_event_count"] < margin:
            count = len(self.arrays.events)
            if 2 * count + margin > MAX_EVENT_COUNT:
                raise RunError(f"more than {count} simulated messages are in flight at once")
            events = self.grow_array("events", count + margin)
            self._add_free_events(count, len(events))
        if run["free_report_count"] < margin:
            count = len(self.arrays.pending_reports)
            reports = self.grow_array("pending_reports", count + margin)
            links = reports[count:, layout.NEXT_REPORT]
            links[:] = np.arange(count + 1, len(reports) + 1)
            links[-1], run["free_report"] = run["free_report"], count
            run["free_report_count"] += len(links)
        self.grow_array("reports", run["report_count"] + len(self.arrays.pending_reports))

    def _add_free_events(self, start: int, stop: int) -> None:
        """Also add pages, so that they suffice even if each bucket has an incomplete one."""
        run, width, end = self.run, layout.PAGE_LINK + 1, len(self.arrays.pages)
        stack = self.grow_array("free_events", stop)[run["free_event_count"] :]
        stack[: stop - start] = np.arange(start, stop)[::-1]
        run["free_event_count"] += stop - start
        page_count = min(stop, layout.BUCKET_COUNT) + stop // layout.PAGE_LINK + 2
        pages = self.grow_array("pages", width * page_count)
        if len(pages) > end:
            pages[end + layout.PAGE_LINK :: width] = np.arange(end, len(pages), width) + width
            pages[-1], run["free_page"] = run["free_page"], end
