"""Bounds the retries of a process's sessions, which could otherwise saturate the nodes' processors.

The sessions share a `LeaderTracker` and all resend to each new leader, so the retries of a few
suffice to find that leader, and to show censorship to the guards.
"""

from collections import deque

from gact.arrays import IntArray
from gact.client import session_row
from gact.client.pacing import MAX_RETRY_US
from gact.client.session import Sessions

EXEMPT_SESSION_COUNT = 16
"""This many overdue sessions retry on time until they are acknowledged."""

RETRY_COUNT_PER_INTERVAL = 16
"""Of all other sessions together. None of them waits for longer than MAX_RETRY_US."""


class RetryLimiter:
    def __init__(self, sessions: Sessions, retry_interval_us: int) -> None:
        self._sessions = sessions
        self._retry_interval_us = retry_interval_us
        self._exempt_heads: dict[int, int] = {}  # by session: its head's sequence when exempted
        self._retry_times_us: deque[int] = deque()  # of the others, in the last retry interval

    def admit_retries(self, now_us: int, candidates: IntArray) -> set[int]:
        """Return the `candidates` whose RETRY_US has passed and that may retry, earliest first."""
        sessions, rows, times_us = self._sessions, self._sessions.rows, self._retry_times_us
        overdue = candidates[rows[candidates, session_row.RETRY_US] <= now_us]
        if not len(overdue):
            return set()
        exempt = self._exempt_heads = {
            session: sequence
            for session, sequence in self._exempt_heads.items()
            if sequence == sessions.get_head_sequence(session)
        }
        while times_us and now_us >= times_us[0] + self._retry_interval_us:
            times_us.popleft()
        due_us = rows[overdue, session_row.RETRY_US]
        start_us = due_us - rows[overdue, session_row.BACKOFF_US] - self._retry_interval_us
        admitted = set(overdue[now_us - start_us >= MAX_RETRY_US].tolist())
        for session in overdue[due_us.argsort(kind="stable")].tolist():
            if session in exempt or len(exempt) < EXEMPT_SESSION_COUNT:
                exempt[session] = sessions.get_head_sequence(session)
                admitted.add(session)
            elif len(times_us) < RETRY_COUNT_PER_INTERVAL:
                times_us.append(now_us)
                admitted.add(session)
        return admitted
