"""The Python objects that the kernel refers to by id."""

import struct
from collections.abc import Hashable, Iterable, Sequence
from typing import Any

import numpy as np

from gact.arrays import IntArray
from gact.node.inputs import TimerExpiry
from gact.runtime.sim.kernel import layout, loop
from gact.runtime.sim.kernel.machine import Kernel


class ObjectTable:
    def __init__(self, kernel: Kernel) -> None:
        self._kernel = kernel
        self.items: list[Any] = [None, TimerExpiry()]
        self.ids: dict[Hashable, int] = {}  # of the objects that are shared by value
        self._free_ids: list[int] = []
        self._arrays: dict[int, Sequence[int]] = {}  # by object id
        self._array_ids: dict[int, int] = {}  # by the `id` of a tuple, which `items` keeps alive
        self._constant_count = 0

    def rebind_arrays(self) -> None:
        """In another process, the tuples have other values of `id`."""
        self._array_ids = {id(self.items[x]): x for x in self._array_ids.values()}

    def add_object(self, item: object) -> int:
        if self._free_ids:
            object_id = self._free_ids.pop()
            self.items[object_id] = item
            return object_id
        self.items.append(item)
        self._kernel.grow_array("objects", len(self.items))
        return len(self.items) - 1

    def allocate_ids(self, count: int) -> IntArray:
        """Return the ids of `count` objects that have no item."""
        if (added_count := count - len(self._free_ids)) > 0:
            self._free_ids += range(len(self.items), len(self.items) + added_count)
            self.items += [None] * added_count
            self._kernel.grow_array("objects", len(self.items))
        object_ids = np.array(self._free_ids[-count:])
        del self._free_ids[-count:]
        return object_ids

    def intern_object(self, item: Hashable) -> int:
        object_id = self.ids.get(item)
        if object_id is None:
            object_id = self.ids[item] = self.add_object(item)
        return object_id

    def intern_with_offset(self, item: Hashable, offset: int) -> int:
        object_id = self.ids.get(item)
        if object_id is None:
            object_id = self.ids[item] = self.add_object(item)
            self._kernel.arrays.objects["offset"][object_id] = offset
        return object_id

    def set_costs(
        self, object_id: int, size_bytes: int, cost_us: int, is_bulk: bool, is_share: bool = False
    ) -> None:
        """Many nodes send an equal share to one node, which repeats its step for each of them."""
        self._kernel.arrays.objects[object_id] = size_bytes, cost_us, is_bulk, 0, 0, is_share, 0, 0

    def intern_array(self, values: tuple[int, ...]) -> int:
        object_id = self._array_ids.get(id(values))
        if object_id is None:
            object_id = self._array_ids[id(values)] = self.add_object(values)
            self._store_array(object_id, values)
        return object_id

    def intern_addresses(self, addresses: frozenset[int]) -> int:
        """Return an array with 1 for each member of `addresses`, and 0 for each other address."""
        object_id = self.intern_object(addresses)
        if object_id not in self._arrays:
            count = len(self._kernel.arrays.processes)
            self._store_array(object_id, [address in addresses for address in range(count)])
        return object_id

    def get_offset(self, values: tuple[int, ...]) -> int:
        object_id = self.intern_array(values)
        return int(self._kernel.arrays.objects["offset"][object_id])

    def collect_garbage(self, other_ids: Iterable[int]) -> None:
        """Free what neither the kernel nor `other_ids` refer to. Programs are not scanned."""
        marks = self._kernel.arrays.objects["is_marked"]
        marks[:] = 0
        marks[[layout.NO_OBJECT, layout.TIMER_OBJECT, *other_ids]] = 1
        self._kernel.call(loop.MARK_OBJECTS)
        is_live, items = marks[: len(self.items)].tolist(), self.items
        items[:] = [item if mark else None for item, mark in zip(items, is_live, strict=True)]
        free_ids = np.flatnonzero(marks[: len(items)] == 0)
        self._kernel.arrays.objects["holder_count"][free_ids] = 0
        self._free_ids = free_ids[::-1].tolist()
        live_ids = [(key, object_id) for key, object_id in self.ids.items() if is_live[object_id]]
        self.ids.clear()
        self.ids.update(live_ids)
        arrays, self._arrays, self._array_ids, self._constant_count = self._arrays, {}, {}, 0
        for object_id, values in arrays.items():
            if is_live[object_id]:
                self._store_array(object_id, values)

    def _store_array(self, object_id: int, values: Sequence[int]) -> None:
        start = self._kernel.arrays.objects["offset"][object_id] = self._constant_count + 1
        self._constant_count = end = start + len(values)
        constants: Any = self._kernel.grow_array("constants", end)
        struct.pack_into(f"{len(values) + 1}q", constants, 8 * (start - 1), len(values), *values)
        self._arrays[object_id] = values
