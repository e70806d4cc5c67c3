"""The NumPy array types that several packages use, and how their arrays grow."""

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
