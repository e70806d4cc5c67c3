"""The requests that clients sent to this node and that are not yet committed."""

from typing import TYPE_CHECKING

import numpy as np
from msgspec import Struct

from gact.arrays import IntArray
from gact.consensus.blocks import Block
from gact.consensus.messages import Refusal
from gact.consensus.shared import SharedWork
from gact.core.environment import Environment, Register, Slot
from gact.core.local import read_exact
from gact.native.loader import KernelModule
from gact.state import request_row
from gact.state.heads import HEAD_BYTES
from gact.state.requests import NO_REQUESTS, RequestTable

if TYPE_CHECKING:
    from gact.consensus import mempool_kernels as kernels
else:
    kernels = KernelModule("gact.consensus.mempool_kernels")

REFUSAL_REASONS = ("", "invalid", "gap", "overloaded")

_MAX_FULL_BLOCK_COUNT = 1024
_FULL_BLOCK_LIFETIME_FACTOR = 8

FullBlocks = tuple[tuple[int, bytes], ...]
"""The height and the session counts of recent certified blocks that left commands out."""


class Mempool(Struct, frozen=True):
    """Each session has its own quota, so that no session can crowd out another."""

    requests: RequestTable  # by session and sequence
    advanced_us: IntArray  # per session: when its queue began, or a request of it last committed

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
        config, held, submit_count = shared.config, self.requests, len(submits)
        limits = (
            config.session_count,
            config.max_run_command_count,
            config.max_run_bytes,
            config.session_quota_bytes,
        )
        advanced_us = self.advanced_us.copy() if held else np.zeros(config.session_count, np.int64)
        indexes = np.empty(len(held.rows) + len(requests.rows), np.int64)
        unverified = np.empty(len(requests.rows) + submit_count, np.int64)
        refusals, counts = np.empty((submit_count, 3), np.int64), np.empty(2, np.int64)
        while True:
            inputs = held.rows, len(held.rows), requests.rows, submits, submit_count
            outputs = advanced_us, indexes, unverified, refusals, counts
            count = kernels.admit_requests(*inputs, heads, tip_heads, *limits, now_us, *outputs)
            unverified_count, refusal_count = counts.tolist()
            forged = shared.validator.find_forged_request(requests, unverified[:unverified_count])
            if forged < 0:
                break
            requests = RequestTable(requests.rows.copy(), requests.owners)
            requests.rows[forged, request_row.COMMAND_COUNT] = 0  # which is illegal
        return Mempool(held.merge_rows(requests, indexes[:count]), advanced_us), [
            Refusal(session, sequence, REFUSAL_REASONS[reason])
            for session, sequence, reason in refusals[:refusal_count].tolist()
        ]

    def remove_committed(self, heads: bytes, now_us: int) -> "Mempool":
        """Remove the requests that `heads` have or conflict with."""
        rows, advanced_us = self.requests.rows, self.advanced_us.copy()
        indexes = np.empty(len(rows), np.int64)
        count = kernels.list_open_requests(rows, len(rows), heads, now_us, advanced_us, indexes)
        return Mempool(self.requests.select_rows(indexes[:count]), advanced_us)

    def select_batch(
        self, full_blocks: FullBlocks, heads: bytes, batch_limit: int, max_bytes: int, rotation: int
    ) -> tuple[RequestTable, bool]:
        """Return requests that extend `heads`, and whether a limit left any out.

        Sessions take turns, one request each. The least recently served one goes first, and
        `rotation` breaks ties. The first request is taken even if it exceeds `max_bytes`.
        """
        rows = self.requests.rows
        queues, indexes = np.empty((len(rows), 3), np.int64), np.empty(len(rows), np.int64)
        if not (count := kernels.list_queues(rows, len(rows), heads, queues)):
            return NO_REQUESTS, False
        turns, scratch = np.arange(rotation, rotation + count) % count, np.empty(count, np.int64)
        if full_blocks:
            session_counts = b"".join([counts for _, counts in full_blocks])
            history = session_counts, len(full_blocks), len(heads) // HEAD_BYTES
            kernels.count_missed_blocks(queues, turns, count, *history, scratch)
            turns = turns[(-scratch).argsort(kind="stable")]
        limits = batch_limit, max_bytes
        result = kernels.select_requests(rows, queues, turns, count, *limits, scratch, indexes)
        return self.requests.select_rows(indexes[: max(result, ~result)]), result < 0


EMPTY_MEMPOOL = Mempool(NO_REQUESTS, np.empty(0, np.int64))

_MEMPOOL: Slot[Mempool] = Slot("mempool", EMPTY_MEMPOOL)
# Every guard evaluation reads these. In a long series of failed views, most nodes have a backlog.
_HAS_REQUESTS = Register("has_mempool")
_BACKLOG_COUNT = Register("backlog_count")
_PENDING_SINCE = Register("pending_since_us")


def load_mempool(environment: Environment) -> Mempool:
    return environment.load_slot(_MEMPOOL) if environment[_HAS_REQUESTS] else EMPTY_MEMPOOL


def store_mempool(environment: Environment, mempool: Mempool) -> None:
    rows = mempool.requests.rows
    count = len(rows)
    environment.store_slot(_MEMPOOL, mempool if count else EMPTY_MEMPOOL)
    environment[_HAS_REQUESTS] = count > 0
    environment[_BACKLOG_COUNT] = mempool.requests.sum_column(request_row.COMMAND_COUNT)
    environment[_PENDING_SINCE] = kernels.find_pending_since(rows, count, mempool.advanced_us)


def measure_backlog(environment: Environment) -> tuple[int, int]:
    """Return the count of commands, and the longest that a session's have not advanced."""
    if not environment[_HAS_REQUESTS]:
        return 0, 0
    return environment[_BACKLOG_COUNT], environment.now_us - environment[_PENDING_SINCE]


def remove_committed(environment: Environment, heads: bytes) -> None:
    if (mempool := load_mempool(environment)) is not EMPTY_MEMPOOL:
        store_mempool(environment, mempool.remove_committed(heads, read_exact(environment.now_us)))


def record_block(full_blocks: FullBlocks, block: Block) -> FullBlocks:
    """Note which sessions a certified block has served while others had to wait."""
    count = min(len(block.session_counts), _MAX_FULL_BLOCK_COUNT)
    if block.header.is_full and block.header.command_count:
        full_blocks = (*full_blocks, (block.height, block.session_counts))[-count:]
    # Old entries expire, so that a node which skipped blocks ends up with the same list.
    while full_blocks and full_blocks[0][0] < block.height - _FULL_BLOCK_LIFETIME_FACTOR * count:
        full_blocks = full_blocks[1:]
    return full_blocks
