"""Groups nodes by an integer per node, such as the statement that each has signed."""

from typing import TYPE_CHECKING

import numpy as np

from gact.arrays import IntArray
from gact.native.loader import KernelModule

__all__ = ["find_members", "kernels", "list_distinct"]

if TYPE_CHECKING:
    from gact.crypto import bitmap_kernels as kernels
else:
    kernels = KernelModule("gact.crypto.bitmap_kernels")


def list_distinct(values: IntArray) -> list[int]:
    """Return the distinct values by their first occurrence."""
    distinct = np.empty(len(values), np.int64)
    return distinct.data[: kernels.list_distinct(values, len(values), distinct)].tolist()


def find_members(values: IntArray, value: int) -> tuple[bytes, IntArray]:
    """Return the nodes that have `value`, as a bitmap and in ascending order."""
    bitmap, nodes = np.zeros((len(values) + 7) // 8, np.uint8), np.empty(len(values), np.int64)
    count = kernels.mark_equal(values, len(values), value, bitmap, nodes)
    return bitmap.tobytes(), nodes[:count]
