"""The NumPy array types that several packages use, and how their arrays grow."""

import ctypes
import mmap
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

BoolArray = NDArray[np.bool_]
ByteArray = NDArray[np.uint8]
FloatArray = NDArray[np.float64]
IntArray = NDArray[np.int64]

_MIN_MAPPED_BYTES = 8 << 20

_create_bytes = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_char_p, ctypes.c_ssize_t)(
    ("PyBytes_FromStringAndSize", ctypes.pythonapi)
)
allocate_bytes: Callable[[int], bytes] = partial(_create_bytes, None)
"""Returns uninitialized `bytes` of that size, which a kernel must fill before any other use."""


class GrowingArray:
    """`items` gains zeros at its end. A large array grows by remapping, which copies nothing."""

    def __init__(self, items: NDArray[Any]) -> None:
        self.items = items
        self._memory: mmap.mmap | None = None

    def reserve_capacity(self, required_count: int) -> NDArray[Any]:
        """Return `items`, with at least `required_count` of them. No view of it may be alive."""
        if required_count <= len(self.items):
            return self.items
        item_type, count = self.items.dtype, required_count * 5 // 4
        size_bytes = count * item_type.itemsize
        if self._memory is not None:
            del self.items  # it refers to the memory
            self._memory.resize(size_bytes)
            self.items = np.frombuffer(self._memory, item_type)
            return self.items
        if size_bytes < _MIN_MAPPED_BYTES:
            grown = np.zeros(count, item_type)
        else:
            self._memory = mmap.mmap(-1, size_bytes, flags=mmap.MAP_PRIVATE)
            with suppress(OSError):  # a kernel without transparent huge pages
                self._memory.madvise(mmap.MADV_HUGEPAGE)
            grown = np.frombuffer(self._memory, item_type)
        grown[: len(self.items)] = self.items
        self.items = grown
        return grown
