"""Stores the numbers in a long line as their differences from those of an earlier line.

A model's per-node values change little between rounds. See journal/trial-cost.md.
"""

import numpy as np

from gact.advisors.calls import call_kernels
from gact.arrays import IntArray
from gact.evidence.planes import pack_integers, unpack_integers
from gact.native.loader import KernelModule

_KERNELS = KernelModule(call_kernels.__name__)
_MAX_SHAPE_COUNT = 8
_MAX_VALUE_BYTES = 19


class DeltaCoder:
    """One instance encodes a sequence of lines, and another decodes it in the same order."""

    def __init__(self) -> None:
        self._previous: dict[int, IntArray] = {}  # by the count of numbers

    def encode_line(self, line: bytes) -> tuple[bytes, bytes]:
        """Return `line` with a zero for each number, and the packed differences."""
        buffer, values = np.empty(len(line), np.uint8), np.empty(len(line), np.int64)
        template = buffer[: _KERNELS.split_numbers(line, len(line), buffer, values)].tobytes()
        values = values[: template.count(b"0")].copy()
        deltas = pack_integers(values - self._previous.get(len(values), 0))
        self._retain_values(values)
        return template, deltas

    def decode_line(self, template: bytes, deltas: bytes) -> bytes:
        """Raise ValueError if the arguments do not match."""
        unpack_integers(deltas, values := np.zeros(template.count(b"0"), np.int64))
        values += self._previous.get(len(values), 0)
        self._retain_values(values)
        buffer = np.empty(len(template) + _MAX_VALUE_BYTES * len(values), np.uint8)
        return buffer[: _KERNELS.join_numbers(template, len(template), values, buffer)].tobytes()

    def _retain_values(self, values: IntArray) -> None:
        if len(values) not in self._previous and len(self._previous) == _MAX_SHAPE_COUNT:
            self._previous.clear()
        self._previous[len(values)] = values
