"""An open-addressing hash table from variable-length keys to consecutive ids."""

import os

import numpy as np

from gact.arrays import ByteArray, IntArray, reserve_capacity
from gact.state import request_row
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
        self._entries: IntArray = np.zeros(2, np.int64)  # by id: a tag, and the end in `_keys`
        self._keys: ByteArray = np.zeros(0, np.uint8)
        self._slots = np.zeros(1, np.int32)  # ids

    def export_keys(self) -> tuple[bytes, memoryview]:
        """Return the length column and the data column of the keys, in id order."""
        ends = self._entries[1 : 2 * self.id_count : 2]
        return (ends[1:] - ends[:-1]).astype("<u2").tobytes(), self._keys[: ends[-1]].data

    def resolve_ids(self, requests: RequestTable) -> IntArray:
        """Return the id of each command's key at its turn. A put inserts its key."""
        row_count, id_count = requests.sum_column(request_row.COMMAND_COUNT), self.id_count
        key_bytes = requests.sum_column(request_row.KEY_BYTES)
        self._keys = reserve_capacity(self._keys, self._entries.item(2 * id_count - 1) + key_bytes)
        entries = self._entries = reserve_capacity(self._entries, 2 * (id_count + row_count))
        min_slot_count = _MIN_SLOTS_PER_KEY * (id_count + row_count)
        if len(self._slots) < min_slot_count:
            self._slots = np.zeros(1 << min_slot_count.bit_length(), np.int32)
            kernels.fill_slots(self._slots, len(self._slots) - 1, _HASH_SEED, entries, id_count)
        ids = np.empty(row_count, np.int64)
        index = (self._slots, len(self._slots) - 1, _HASH_SEED, entries, self._keys, id_count)
        self.id_count = kernels.resolve_ids(*index, requests.rows, len(requests.rows), ids)
        return ids
