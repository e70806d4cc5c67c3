"""The NumPy array types that several packages use, and how their arrays grow."""

import ctypes
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

BoolArray = NDArray[np.bool_]
ByteArray = NDArray[np.uint8]
FloatArray = NDArray[np.float64]
IntArray = NDArray[np.int64]

_create_bytes = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_char_p, ctypes.c_ssize_t)(
    ("PyBytes_FromStringAndSize", ctypes.pythonapi)
)
allocate_bytes: Callable[[int], bytes] = partial(_create_bytes, None)
"""Returns uninitialized `bytes` of that size, which a kernel must fill before any other use."""


def reserve_capacity(array: NDArray[Any], required_count: int) -> NDArray[Any]:
    """Return `array`, or a copy that is extended with zeros to at least `required_count` items."""
    if required_count <= len(array):
        return array
    grown = np.zeros(required_count * 5 // 4, array.dtype)
    grown[: len(array)] = array
    return grown
