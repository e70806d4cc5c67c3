"""The Python objects that the kernel refers to by id."""

import struct
from collections.abc import Hashable, Iterable, Sequence
from itertools import compress
from typing import Any

import numpy as np

from gact.arrays import IntArray
from gact.node.inputs import TimerExpiry
from gact.runtime.sim.kernel import layout, loop
from gact.runtime.sim.kernel.machine import Kernel, get_packer

_OBJECT = struct.Struct("3q32x2i")  # `layout.OBJECT`; it zeroes the fields between these


class ObjectTable:
    def __init__(self, kernel: Kernel) -> None:
        self._kernel = kernel
        self.items: list[Any] = [None, TimerExpiry()]
        self.ids: dict[Hashable, int] = {}  # of the objects that are shared by value
        # The ids that the last collection found in use, then those allocated since, then free ones.
        self._ordered_ids = np.arange(len(kernel.arrays.objects)).data
        self._used_count = len(self.items)
        self.items += [None] * (len(self._ordered_ids) - self._used_count)
        self._arrays: dict[int, Sequence[int]] = {}  # by object id
        self._array_ids: dict[int, int] = {}  # by the `id` of a tuple, which `items` keeps alive
        self._constant_count = 0

    def rebind_arrays(self) -> None:
        """In another process, the tuples have other values of `id`."""
        self._array_ids = {id(self.items[x]): x for x in self._array_ids.values()}

    def add_object(self, item: object) -> int:
        index = self._used_count
        if index == len(self._ordered_ids):
            self._grow_table(index + 1)
        object_id = self._ordered_ids[index]
        self.items[object_id], self._used_count = item, index + 1
        return object_id

    def allocate_ids(self, count: int) -> IntArray:
        """Return the ids of `count` objects that have no item."""
        start = self._used_count
        self._used_count = end = start + count
        if end > len(self._ordered_ids):
            self._grow_table(end)
        return np.asarray(self._ordered_ids[start:end])

    def _grow_table(self, count: int) -> None:
        added_ids = np.arange(len(self.items), len(self._kernel.grow_array("objects", count)))
        self._ordered_ids = np.concatenate((self._ordered_ids, added_ids)).data
        self.items += [None] * len(added_ids)

    def intern_object(self, item: Hashable) -> int:
        object_id = self.ids.get(item)
        if object_id is None:
            object_id = self.ids[item] = self.add_object(item)
        return object_id

    def intern_with_offset(self, item: Hashable, offset: int) -> int:
        object_id = self.ids.get(item)
        if object_id is None:
            object_id = self.ids[item] = self.add_object(item)
            self._kernel.views.offsets[object_id] = offset
        return object_id

    def set_costs(
        self, object_id: int, size_bytes: int, cost_us: int, is_bulk: bool, is_share: bool = False
    ) -> None:
        """Many nodes send an equal share to one node, which repeats its step for each of them."""
        objects, offset = self._kernel.views.objects, _OBJECT.size * object_id
        _OBJECT.pack_into(objects, offset, size_bytes, cost_us, is_share, is_bulk, 0)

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
        return self._kernel.views.offsets[object_id]

    def collect_garbage(self, other_ids: Iterable[int]) -> list[Any]:
        """Free what neither the kernel nor `other_ids` refer to, and return the other items.

        Programs are not scanned.
        """
        objects, items = self._kernel.arrays.objects, self.items
        marks = objects["is_marked"]
        marks[:] = 0
        marks[[layout.NO_OBJECT, layout.TIMER_OBJECT, *other_ids]] = 1
        self._kernel.call(loop.MARK_OBJECTS)
        is_free, used_ids = marks == 0, np.asarray(self._ordered_ids[: self._used_count])
        freed_ids = used_ids.compress(is_free.take(used_ids))
        objects["holder_count"][freed_ids] = 0
        for object_id in freed_ids.tolist():
            items[object_id] = None
        self._ordered_ids = is_free.argsort(kind="stable").data
        self._used_count -= len(freed_ids)
        live_ids = set(self._ordered_ids[: self._used_count])
        live_pairs = [*compress(self.ids.items(), map(live_ids.__contains__, self.ids.values()))]
        self.ids.clear()
        self.ids.update(live_pairs)
        arrays, self._arrays, self._array_ids, self._constant_count = self._arrays, {}, {}, 0
        for object_id, values in arrays.items():
            if object_id in live_ids:
                self._store_array(object_id, values)
        return [*map(items.__getitem__, self._ordered_ids[: self._used_count])]

    def _store_array(self, object_id: int, values: Sequence[int]) -> None:
        kernel, count = self._kernel, len(values)
        start = kernel.views.offsets[object_id] = self._constant_count + 1
        self._constant_count = start + count
        kernel.grow_array("constants", start + count)
        get_packer(count + 1)(kernel.views.constants, 8 * (start - 1), count, *values)
        self._arrays[object_id] = values
