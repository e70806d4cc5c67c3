"""The NumPy array types that several packages use, and how their arrays grow."""

from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

BoolArray = NDArray[np.bool_]
ByteArray = NDArray[np.uint8]
FloatArray = NDArray[np.float64]
IntArray = NDArray[np.int64]


def reserve_capacity(array: NDArray[Any], required_count: int) -> NDArray[Any]:
    """Return `array`, or a copy that is extended with zeros to at least `required_count` items."""
    if required_count <= len(array):
        return array
    grown = np.zeros(required_count * 5 // 4, array.dtype)
    grown[: len(array)] = array
    return grown


def iterate_groups(values: IntArray) -> Iterator[tuple[int, BoolArray]]:
    """Yield each distinct value with its mask. For a few, this is much faster than `np.unique`."""
    is_visited, index = None, 0 if len(values) else -1
    while index >= 0:
        value = values.item(index)
        is_member = values == value
        yield value, is_member
        is_visited = is_member if is_visited is None else is_visited | is_member
        index = is_visited.tobytes().find(False)
