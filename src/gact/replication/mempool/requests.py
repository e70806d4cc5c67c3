"""The requests that clients sent to this node and that are not yet committed."""

from collections.abc import Callable
from typing import TYPE_CHECKING

import numpy as np
from msgspec import Struct

from gact.arrays import IntArray
from gact.core.environment import Environment, Register, Slot
from gact.core.local import read_exact
from gact.native.loader import KernelModule
from gact.replication.blocks import Block
from gact.replication.messages.clients import Refusal
from gact.replication.shared import SharedWork
from gact.state import request_row
from gact.state.heads import HEAD_BYTES
from gact.state.requests import NO_REQUESTS, RequestBuffer, RequestTable

if TYPE_CHECKING:
    from gact.replication.mempool import kernels
else:
    kernels = KernelModule("gact.replication.mempool.kernels")

REFUSAL_REASONS = ("", "invalid", "gap", "overloaded", "too-large")

_REFUSALS_START = 4  # in the `outputs` of `admit_requests`
MAX_FULL_BLOCK_COUNT = 1024
_FULL_BLOCK_LIFETIME_FACTOR = 8

FullBlocks = tuple[tuple[int, bytes], ...]
"""The height and the session counts of recent certified blocks that left commands out."""


class Mempool(Struct, frozen=True):
    """Each session has its own quota, so that no session can crowd out another.

    Requests arrive much more often than blocks, so they are appended, and sorted only when read.
    """

    storage: RequestBuffer  # versions share it, and only the one that has all its rows may append
    order: IntArray  # of the first rows of `storage`, by session and sequence
    advanced_us: IntArray  # per session: when its queue began, or a request of it last committed
    command_count: int  # of the requests that follow no gap
    pending_since_us: int  # the earliest `advanced_us` of a session with such requests, or 0

    def select_requests(self, positions: IntArray) -> RequestTable:
        """`positions` index `order`."""
        requests = RequestTable(self.storage.rows, self.storage.owners)
        return requests.select_rows(self.order.take(positions))

    def find_missing_sequence(self, session: int, known_sequence: int) -> int:
        """Return the session's lowest sequence above `known_sequence` that is not held."""
        rows, order = self.storage.rows, self.order
        return kernels.find_missing_sequence(rows, order, len(order), session, known_sequence + 1)

    def measure_uploads(self, tip_heads: bytes, last_sequences: IntArray) -> list[int]:
        """Return the total and the largest size of the requests that await a block.

        Each session's requests count up to its item of `last_sequences`.
        """
        held, sizes = (self.storage.rows, self.order, len(self.order)), np.empty(2, np.int64)
        kernels.measure_uploads(*held, tip_heads, last_sequences, self.advanced_us, sizes)
        sizes_bytes: list[int] = sizes.tolist()
        return sizes_bytes

    def add_requests(
        self,
        shared: SharedWork,
        submits: IntArray,
        requests: RequestTable,
        heads: bytes,
        tip_heads: bytes,
        now_us: int,
    ) -> tuple["Mempool", list[Refusal]]:
        """Admit the `requests` that `submits` name. Their sessions exist, and ascend.

        `heads` are committed, and make none of the held requests obsolete.
        """
        config, storage, order, start = shared.config, self.storage, self.order, len(self.order)
        advanced_us = self.advanced_us.copy() if start else np.zeros(config.session_count, np.int64)
        outputs = np.empty(_REFUSALS_START + 3 * len(submits), np.int64)
        while True:
            capacity, count = len(storage.rows), -1
            indexes, sources = np.empty(capacity, np.int64), np.empty(capacity, np.int64)
            if storage.count == start:
                count = kernels.admit_requests(
                    storage.rows,
                    order,
                    start,
                    capacity,
                    requests.rows,
                    submits,
                    len(submits),
                    heads,
                    tip_heads,
                    config.session_count,
                    config.max_run_command_count,
                    config.max_run_bytes,
                    config.max_request_bytes,
                    config.session_quota_bytes,
                    now_us,
                    advanced_us,
                    indexes,
                    sources,
                    outputs,
                )
            if count < 0:
                capacity = 2 * (capacity if storage.count == start else start) + len(submits)
                storage, order = self.storage.copy_rows(self.order, capacity), np.arange(start)
                continue
            source_count, end, command_count, since_us = outputs[:_REFUSALS_START].tolist()
            sources = sources[:source_count]
            if (forged := shared.validator.find_forged_request(requests, sources)) < 0:
                break
            if len(submits) > 1:  # a pass over all of them per forgery would take quadratic time
                return self._add_separately(shared, submits, requests, heads, tip_heads, now_us)
            requests = RequestTable(requests.rows.copy(), requests.owners)
            requests.rows[forged, request_row.COMMAND_COUNT] = 0  # which is illegal
        storage.count += source_count
        storage.owners[start : storage.count] = requests.owners.take(sources)
        order = indexes[:count]
        if count < storage.count:  # some rows were replaced or refused
            storage, order = storage.copy_rows(order, capacity), np.arange(count)
        refusals = []
        for index in range(_REFUSALS_START, end, 3):
            session, sequence, reason = outputs[index : index + 3].tolist()
            name = REFUSAL_REASONS[reason]
            max_bytes = config.max_request_bytes if name == "too-large" else 0
            refusals.append(Refusal(session, sequence, name, max_bytes))
        return Mempool(storage, order, advanced_us, command_count, since_us), refusals

    def _add_separately(
        self,
        shared: SharedWork,
        submits: IntArray,
        requests: RequestTable,
        heads: bytes,
        tip_heads: bytes,
        now_us: int,
    ) -> tuple["Mempool", list[Refusal]]:
        mempool, refusals = self, []
        for submit in submits[:, np.newaxis]:
            mempool, own = mempool.add_requests(shared, submit, requests, heads, tip_heads, now_us)
            refusals += own
        return mempool, refusals

    def remove_committed(self, heads: bytes, tip_heads: bytes, now_us: int) -> "Mempool":
        """Remove the requests that `heads` have or conflict with."""
        rows, advanced_us = self.storage.rows.take(self.order, 0), self.advanced_us.copy()
        indexes, totals = np.empty(len(rows), np.int64), np.empty(2, np.int64)
        outputs = advanced_us, indexes, totals
        count = kernels.list_open_requests(rows, len(rows), heads, tip_heads, now_us, *outputs)
        if count == len(rows):
            return Mempool(self.storage, self.order, advanced_us, *totals.tolist())
        storage = self.storage.copy_rows(self.order.take(indexes[:count]), 2 * len(rows))
        return Mempool(storage, np.arange(count), advanced_us, *totals.tolist())

    def select_batch(
        self,
        full_blocks: FullBlocks,
        heads: bytes,
        batch_limit: int,
        max_bytes: int,
        rotation: int,
        limit_batch: Callable[[RequestTable, IntArray], RequestTable] | None = None,
    ) -> tuple[RequestTable, bool]:
        """Return requests that extend `heads`, and whether a limit left any out.

        Sessions take turns, one request each. The least recently served one goes first, and
        `rotation` breaks ties. The first request is taken even if it exceeds `max_bytes`.
        `limit_batch` gets the batch and the sessions in that order, and may omit whole sessions.
        """
        rows = self.storage.rows.take(self.order, 0)
        queues, indexes = np.empty((len(rows), 3), np.int64), np.empty(len(rows), np.int64)
        if not (count := kernels.list_queues(rows, len(rows), heads, queues)):
            return NO_REQUESTS, False
        turns, scratch = np.arange(rotation, rotation + count) % count, np.empty(count, np.int64)
        if full_blocks:
            session_counts = b"".join([counts for _, counts in full_blocks])
            history = session_counts, len(full_blocks), len(heads) // HEAD_BYTES
            kernels.count_missed_blocks(queues, turns, count, *history, scratch)
            turns = turns[(-scratch).argsort(kind="stable")]
        limits, session_order = (batch_limit, max_bytes), queues[turns, 0]
        result = kernels.select_requests(rows, queues, turns, count, *limits, scratch, indexes)
        batch = self.select_requests(indexes[: max(result, ~result)])
        limited = limit_batch(batch, session_order) if limit_batch else batch
        return limited, result < 0 or len(limited) < len(batch)


EMPTY_MEMPOOL = Mempool(RequestBuffer(0), np.empty(0, np.int64), np.empty(0, np.int64), 0, 0)

_MEMPOOL: Slot[Mempool] = Slot("mempool", EMPTY_MEMPOOL)
_HAS_REQUESTS = Register("has_requests")
# Every guard evaluation reads these. In a long series of failed views, most nodes have a backlog.
_BACKLOG_COUNT = Register("backlog_count")
_PENDING_SINCE = Register("pending_since_us")


def load_mempool(environment: Environment) -> Mempool:
    return environment.load_slot(_MEMPOOL) if environment[_HAS_REQUESTS] > 0 else EMPTY_MEMPOOL


def store_mempool(environment: Environment, mempool: Mempool) -> None:
    environment[_BACKLOG_COUNT] = mempool.command_count
    environment[_PENDING_SINCE] = mempool.pending_since_us
    environment[_HAS_REQUESTS] = min(len(mempool.order), 1)
    environment.store_slot(_MEMPOOL, mempool if len(mempool.order) else EMPTY_MEMPOOL)


def measure_backlog(environment: Environment) -> tuple[int, int]:
    """Return the count of commands, and the longest that a session's have not advanced."""
    if environment[_BACKLOG_COUNT] == 0:
        return 0, 0
    return environment[_BACKLOG_COUNT], environment.now_us - environment[_PENDING_SINCE]


def remove_committed(environment: Environment, heads: bytes, tip_heads: bytes) -> None:
    if (mempool := load_mempool(environment)) is not EMPTY_MEMPOOL:
        now_us = read_exact(environment.now_us)
        store_mempool(environment, mempool.remove_committed(heads, tip_heads, now_us))


def record_block(full_blocks: FullBlocks, block: Block) -> FullBlocks:
    """Note which sessions a certified block has served while others had to wait."""
    count = min(len(block.session_counts), MAX_FULL_BLOCK_COUNT)
    if block.header.is_full and block.header.command_count:
        full_blocks = (*full_blocks, (block.height, block.session_counts))[-count:]
    # Old entries expire, so that a node which skipped blocks ends up with the same list.
    while full_blocks and full_blocks[0][0] < block.height - _FULL_BLOCK_LIFETIME_FACTOR * count:
        full_blocks = full_blocks[1:]
    return full_blocks
