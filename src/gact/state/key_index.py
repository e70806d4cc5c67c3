"""An open-addressing hash table from variable-length keys to consecutive ids."""

import os

import numpy as np

from gact.arrays import GrowingArray, IntArray
from gact.state import key_row, request_row
from gact.state.commands import NO_VALUE
from gact.state.compiled import kernels
from gact.state.requests import RequestTable

_MIN_SLOTS_PER_KEY = 2
_GROWTH_SLOTS_PER_KEY = 3  # below this, larger slots are prepared
# The work on them per command, which ends before the commands can reach _MIN_SLOTS_PER_KEY.
_CLEARED_SLOTS_PER_COMMAND = 64
_FILLED_IDS_PER_COMMAND = 8
_MAX_BLOCKING_SLOT_COUNT = 1 << 20
_HASH_SEED = int.from_bytes(os.urandom(8), signed=True) | 1


class _NextSlots:
    """They are cleared in order first: scattered ids would fault in all pages at once."""

    def __init__(self, slot_count: int) -> None:
        self.slots = np.empty(slot_count, np.int32)
        self._cleared_count = 0
        self._next_id = 1

    def prepare_slots(self, rows: IntArray, id_count: int, command_count: int) -> bool:
        """Do the work of `command_count` commands, and return whether all ids have a slot."""
        slots, start = self.slots, self._cleared_count
        self._cleared_count += _CLEARED_SLOTS_PER_COMMAND * command_count
        slots[start : self._cleared_count] = 0
        if self._cleared_count < len(slots):
            return False
        first_id = self._next_id
        self._next_id = min(id_count, first_id + _FILLED_IDS_PER_COMMAND * command_count)
        kernels.fill_slots(slots, len(slots) - 1, _HASH_SEED, rows, first_id, self._next_id)
        return self._next_id == id_count


class KeyIndex:
    """Ids start at 1 and follow the order of first insertion. Id 0 is that of an absent key.

    Keys are compared in full, and no id depends on the hash function. The hash function is
    therefore random in each process, and a client cannot precompute colliding keys.
    """

    def __init__(self) -> None:
        self.id_count = 1
        self.rows = GrowingArray(np.zeros(key_row.WIDTH, np.int64))  # flat, with spare capacity
        self._keys = GrowingArray(np.zeros(0, np.uint8))
        self._slots = np.zeros(1, np.int32)  # ids
        self._next_slots: _NextSlots | None = None

    def view_rows(self) -> IntArray:
        """Return the rows by id, until the next insertion. The owner sets their values."""
        return self.rows.items[: key_row.WIDTH * self.id_count].reshape(-1, key_row.WIDTH)

    def copy_keys(self, start: int, stop: int) -> bytes:
        """Return a range of the joined keys, in id order."""
        return self._keys.items[start:stop].tobytes()

    def count_key_bytes(self) -> int:
        last_row = key_row.WIDTH * (self.id_count - 1)
        key_range: int = self.rows.items.item(last_row + key_row.KEY_RANGE)
        return key_range >> key_row.KEY_LENGTH_BITS

    def resolve_ids(self, requests: RequestTable) -> IntArray:
        """Return the id of each command's key at its turn. A put inserts its key."""
        row_count, id_count = requests.sum_column(request_row.COMMAND_COUNT), self.id_count
        key_bytes = self.count_key_bytes() + requests.sum_column(request_row.KEY_BYTES)
        keys = self._keys.reserve_capacity(key_bytes)
        rows = self.rows.reserve_capacity(key_row.WIDTH * (id_count + row_count))
        if len(self._slots) < _GROWTH_SLOTS_PER_KEY * (id_count + row_count):
            self._grow_slots(row_count)
        ids = np.empty(row_count, np.int64)
        index = (self._slots, len(self._slots) - 1, _HASH_SEED, rows, keys, id_count)
        self.id_count = kernels.resolve_ids(*index, requests.rows, len(requests.rows), ids)
        return ids

    def find_ids(self, requests: RequestTable) -> IntArray:
        """Return the current id of each command's key, as if it were a get."""
        rows = requests.rows.copy()
        lengths = np.full(rows[:, request_row.COMMAND_COUNT].max(initial=0), NO_VALUE, "<u4")
        rows[:, request_row.VALUE_LENGTHS] = lengths.ctypes.data
        return self.resolve_ids(RequestTable(rows, requests.owners))

    def _grow_slots(self, command_count: int) -> None:
        """Large slots are prepared over many calls, while the current ones stay in use."""
        required_count, pending = self.id_count + command_count, self._next_slots
        if pending is None or len(pending.slots) < _GROWTH_SLOTS_PER_KEY * required_count:
            slot_count = 1 << (_GROWTH_SLOTS_PER_KEY * required_count).bit_length()
            pending = self._next_slots = _NextSlots(slot_count)
        is_full = len(self._slots) < _MIN_SLOTS_PER_KEY * required_count
        if is_full or len(pending.slots) <= _MAX_BLOCKING_SLOT_COUNT:
            command_count = len(pending.slots)
        if pending.prepare_slots(self.rows.items, self.id_count, command_count):
            self._slots, self._next_slots = pending.slots, None
