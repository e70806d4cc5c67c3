"""Keeps the replies to many separate clients within three quarters of a thin link.

Votes wait behind replies, and a redirect that arrives late causes another submit and redirect.
Beyond the budget, acknowledgements wait here. Redirects and unsolicited results are omitted,
because a session's next retry or query obtains them.
"""

import numpy as np
from msgspec import Struct

from gact.arrays import IntArray
from gact.core.config import ClusterConfig
from gact.core.environment import Environment, Slot
from gact.core.local import read_exact
from gact.node.subscription_row import REPLY_WIDTH
from gact.replication.mempool import submit_row

# With their frames and packet headers.
ACKNOWLEDGEMENT_BYTES = 1500
RESULT_PROOF_BYTES = 1200
REDIRECT_BYTES = 400

STALLED_BYTES_PER_S = 32 << 10
"""The link may be slower than declared, so a stall of consensus lowers the budget to this."""

MIN_BYTES_PER_S = 1 << 10  # it halves down to this while the stall lasts
GROWTH_DIVISOR = 4  # each block raises a lowered budget by this part

RANK_COUNT = 4
RANK_DELAY_US = 20_000_000
"""Several nodes owe a session the same acknowledgement, so each begins with other sessions."""

NO_SUBMITS = np.empty((0, submit_row.WIDTH), np.int64)


class _Backlog(Struct, frozen=True):
    busy_until_us: int = 0  # when the sent replies have passed their part of the link
    sort_keys_us: dict[int, int] = {}  # by session whose acknowledgement waits


class _Rate(Struct, frozen=True):
    bytes_per_s: int
    height: int  # of the tip
    height_us: int  # when that was first seen here


_RATE: Slot[_Rate | None] = Slot("reply_rate", None)
_BACKLOG: Slot[_Backlog | None] = Slot("reply_backlog", None)


class ReplyPacer:
    """Sessions in a group share their replies, which are therefore few and never wait."""

    def __init__(self, config: ClusterConfig, environment: Environment, tip_height: int) -> None:
        self._environment, self._height = environment, tip_height
        self._bytes_per_s = config.egress_bytes_per_s * 3 // 4 + 1
        self._burst_us = max(config.base_timeout_us // 4, config.round_interval_us)
        session_bytes = ACKNOWLEDGEMENT_BYTES + RESULT_PROOF_BYTES + REDIRECT_BYTES
        self._stall_us = 2 * config.base_timeout_us + config.round_interval_us
        total_bytes = config.session_count * session_bytes
        self._is_enabled = (
            self._compute_link_us(total_bytes) > self._burst_us
            or total_bytes * 1_000_000 > STALLED_BYTES_PER_S * self._stall_us
        )

    @property
    def has_backlog(self) -> bool:
        return self._is_enabled and bool(self._load_backlog().sort_keys_us)

    def select_replies(self, replies: IntArray, submits: IntArray = NO_SUBMITS) -> IntArray:
        """Return the rows to send now, of the backlog and of the `replies` to any `submits`."""
        if not self._is_enabled:
            return replies
        is_single, submits = replies[:, 0] < 0, submits[submits[:, submit_row.GROUP] == 0]
        if not (is_single.any() or len(submits) or self.has_backlog):
            return replies
        now_us, singles = read_exact(self._environment.now_us), replies[is_single].tolist()
        self._adapt_rate(now_us)
        sort_keys_us = self._merge_acknowledgements(now_us, singles, submits)
        query_count = int(np.count_nonzero(submits[:, submit_row.OVERDUE_RESULT_SEQUENCE]))
        end_us = max(self._load_backlog().busy_until_us, now_us)
        # The answers to queries are not limited here, and take at most half of each burst.
        query_end_us = end_us + self._compute_link_us(query_count * RESULT_PROOF_BYTES)
        end_us = max(end_us, min(query_end_us, now_us + self._burst_us // 2))
        candidates = [
            (ACKNOWLEDGEMENT_BYTES, [~session, session, 1, 0, 0])
            for session in sorted(sort_keys_us, key=sort_keys_us.__getitem__)
        ]
        candidates += [(RESULT_PROOF_BYTES, [*row[:2], 0, row[3], 0]) for row in singles if row[3]]
        candidates += [(REDIRECT_BYTES, [*row[:2], 0, 0, 1]) for row in singles if row[4]]
        selected = replies[~is_single].tolist()
        for size_bytes, row in candidates:
            if end_us >= now_us + self._burst_us:
                break
            end_us += self._compute_link_us(size_bytes)
            selected.append(row)
            sort_keys_us.pop(row[1], None)
        self._environment.store_slot(_BACKLOG, _Backlog(end_us, sort_keys_us))
        return np.array(selected, np.int64).reshape(-1, REPLY_WIDTH)

    def _adapt_rate(self, now_us: int) -> None:
        rate = self._environment.load_slot(_RATE) or _Rate(self._bytes_per_s, self._height, now_us)
        bytes_per_s, height_us = rate.bytes_per_s, rate.height_us
        if self._height != rate.height:
            bytes_per_s += bytes_per_s * max(self._height - rate.height, 0) // GROWTH_DIVISOR
            height_us = now_us
        elif now_us - height_us > self._stall_us:
            halving_count = (now_us - height_us) // self._stall_us - 1
            bytes_per_s = min(
                bytes_per_s, max(STALLED_BYTES_PER_S >> halving_count, MIN_BYTES_PER_S)
            )
        self._bytes_per_s = min(self._bytes_per_s, bytes_per_s)
        self._environment.store_slot(_RATE, _Rate(self._bytes_per_s, self._height, height_us))

    def _merge_acknowledgements(
        self, now_us: int, replies: list[list[int]], submits: IntArray
    ) -> dict[int, int]:
        """A session that asks and causes no acknowledgement has the waiting one."""
        sort_keys_us = dict(self._load_backlog().sort_keys_us)
        due_sessions = [session for _, session, has_head, *_ in replies if has_head]
        asking = submits[submits[:, submit_row.IS_CONTINUATION] == 0, submit_row.SESSION]
        for session in set(asking.tolist()).difference(due_sessions):
            sort_keys_us.pop(session, None)
        for session in due_sessions:
            rank = (session + read_exact(self._environment.node_id)) % RANK_COUNT
            sort_keys_us.setdefault(session, now_us + rank * RANK_DELAY_US)
        return sort_keys_us

    def _load_backlog(self) -> _Backlog:
        return self._environment.load_slot(_BACKLOG) or _Backlog()

    def _compute_link_us(self, size_bytes: int) -> int:
        return size_bytes * 1_000_000 // self._bytes_per_s
