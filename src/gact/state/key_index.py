"""An open-addressing hash table from variable-length keys to consecutive ids."""

import os

import numpy as np

from gact.arrays import ByteArray, IntArray, reserve_capacity
from gact.state import key_row, request_row
from gact.state.commands import NO_VALUE
from gact.state.compiled import kernels
from gact.state.requests import RequestTable

_MIN_SLOTS_PER_KEY = 3
_HASH_SEED = int.from_bytes(os.urandom(8), signed=True) | 1


class KeyIndex:
    """Ids start at 1 and follow the order of first insertion. Id 0 is that of an absent key.

    Keys are compared in full, and no id depends on the hash function. The hash function is
    therefore random in each process, and a client cannot precompute colliding keys.
    """

    def __init__(self) -> None:
        self.id_count = 1
        self.rows: IntArray = np.zeros(key_row.WIDTH, np.int64)  # by id; the owner sets the values
        self._keys: ByteArray = np.zeros(0, np.uint8)
        self._slots = np.zeros(1, np.int32)  # ids

    def export_keys(self) -> tuple[bytes, memoryview]:
        """Return the length column and the data column of the keys, in id order."""
        lengths = self.get_column(key_row.KEY_RANGE)[1:].astype("<u2")
        return lengths.tobytes(), self._keys[: self._count_key_bytes()].data

    def get_column(self, column: int) -> IntArray:
        return self.rows[column : key_row.WIDTH * self.id_count : key_row.WIDTH]

    def resolve_ids(self, requests: RequestTable) -> IntArray:
        """Return the id of each command's key at its turn. A put inserts its key."""
        row_count, id_count = requests.sum_column(request_row.COMMAND_COUNT), self.id_count
        key_bytes = requests.sum_column(request_row.KEY_BYTES)
        self._keys = reserve_capacity(self._keys, self._count_key_bytes() + key_bytes)
        rows = self.rows = reserve_capacity(self.rows, key_row.WIDTH * (id_count + row_count))
        min_slot_count = _MIN_SLOTS_PER_KEY * (id_count + row_count)
        if len(self._slots) < min_slot_count:
            self._slots = np.zeros(1 << min_slot_count.bit_length(), np.int32)
            kernels.fill_slots(self._slots, len(self._slots) - 1, _HASH_SEED, rows, id_count)
        ids = np.empty(row_count, np.int64)
        index = (self._slots, len(self._slots) - 1, _HASH_SEED, rows, self._keys, id_count)
        self.id_count = kernels.resolve_ids(*index, requests.rows, len(requests.rows), ids)
        return ids

    def find_ids(self, requests: RequestTable) -> IntArray:
        """Return the current id of each command's key, as if it were a get."""
        rows = requests.rows.copy()
        lengths = np.full(rows[:, request_row.COMMAND_COUNT].max(initial=0), NO_VALUE, "<u4")
        rows[:, request_row.VALUE_LENGTHS] = lengths.ctypes.data
        return self.resolve_ids(RequestTable(rows, requests.owners))

    def _count_key_bytes(self) -> int:
        last_row = key_row.WIDTH * (self.id_count - 1)
        return self.rows.item(last_row + key_row.KEY_RANGE) >> key_row.KEY_LENGTH_BITS
