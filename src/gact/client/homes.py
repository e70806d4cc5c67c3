"""The node that forwards some sessions' requests to the leaders. See journal/home-nodes.md."""

from collections.abc import Sequence

from msgspec import Struct

from gact.arrays import IntArray
from gact.core.config import NO_NODE

SINGLE_HOME_US = 60_000_000
"""A separate client returns to the leaders at its first acknowledgement after this time."""

SINGLE_COPY_DELAY_US = 40_000_000
"""Its homes may all have been faulty, so a request that is this late goes to other nodes too."""

_ANSWERING_FACTOR = 4
"""If the node answers, the cause of a delay is probably elsewhere."""


_OMITTING_BLOCK_COUNT = 6

_MAX_FAILURE_COUNT = 3
"""The next f candidates may all be faulty, but the deadline allows only for faulty leaders.

After this many homes have failed in one wait, a group follows the leaders until that wait ends.
"""


class Home(Struct):
    """Of one separate client, or of the sessions of one group."""

    sessions: IntArray
    candidates: Sequence[int]  # all nodes, in the order in which they become the home
    start_us: int = 0
    change_us: int = 0
    change_count: int = 0
    copy_us: int = 0  # from then on, one overdue session may send other nodes a copy
    answer_us: int = 0  # of the node's last reply
    probe_us: int = 0  # of the last probe since `change_us`
    is_silent: bool = False  # it has missed a probe, so it may have missed requests too
    # When a session was first seen to be overdue, and the `spare_height` at that time.
    overdue_us: int = 0
    overdue_height: int = 0
    failure_count: int = 0  # of the homes in one wait during which blocks were committed
    progress_round: int = 0  # at the last replacement
    following_us: int = 0  # when `is_following` began
    leader: int = NO_NODE  # it replaces the candidate

    @property
    def is_following(self) -> bool:
        return self.failure_count >= _MAX_FAILURE_COUNT

    @property
    def node(self) -> int:
        if self.leader != NO_NODE:
            return self.leader
        return self.candidates[self.change_count % len(self.candidates)]

    def replace_node(self, now_us: int, waiting_since_us: int, progress_round: int) -> None:
        if waiting_since_us > self.change_us:
            self.failure_count = 0
        if not self.is_following:
            self.following_us = now_us
        self.failure_count += progress_round > self.progress_round
        self.progress_round, self.leader = progress_round, NO_NODE
        self.change_count, self.change_us = self.change_count + 1, now_us
        self.probe_us, self.is_silent = 0, False

    def is_omitted(self, now_us: int, waiting_since_us: int, spare_height: int) -> bool:
        """Return whether blocks with room for more keep committing without an overdue session.

        `spare_height` is that of the last acknowledged block that was not full.
        """
        if max(waiting_since_us, self.change_us) >= self.overdue_us:
            self.overdue_us, self.overdue_height = now_us, spare_height
        return spare_height >= self.overdue_height + _OMITTING_BLOCK_COUNT

    def compute_due_us(self, waiting_since_us: int, min_us: int, max_us: int) -> int:
        """Return when the node is replaced. Jitter keeps clients from changing all at once."""
        jitter = (self.sessions.item(0) + 1) * (self.change_count + 1) * 397 % 512
        since_us, jittered_us = (
            max(waiting_since_us, self.change_us),
            max_us * (512 + jitter) // 1024,
        )
        due_us = min(max(since_us, self.answer_us) + min_us, since_us + _ANSWERING_FACTOR * min_us)
        return max(due_us, since_us + jittered_us)
