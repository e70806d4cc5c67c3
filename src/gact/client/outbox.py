"""The submits that a router builds one at a time, outside its kernel."""

import numpy as np

from gact.arrays import IntArray
from gact.client import session_row
from gact.client.compiled import kernels
from gact.client.leader_tracker import LeaderTracker
from gact.client.session import Sessions
from gact.replication.mempool import submit_row
from gact.state import request_row


class Outbox:
    """Ranges index `Sessions.requests`, so take the submits before that table changes."""

    def __init__(self, sessions: Sessions, tracker: LeaderTracker) -> None:
        self.submits: list[IntArray] = []
        self._sessions, self._tracker = sessions, tracker

    def add_submit(self, session: int, node: int, start: int = 0, stop: int = 0) -> IntArray:
        """Send the requests from `start` to before `stop`. The caller may change the row."""
        sessions, submit = self._sessions, np.zeros(submit_row.WIDTH, np.int64)
        size_bytes = sum(sessions.requests.rows[start:stop, request_row.SIZE_BYTES].tolist())
        sequences = self._tracker.view, sessions.get_head_sequence(session), 0
        group = sessions.rows.item(session, session_row.GROUP)
        fields = session, node, size_bytes, start, stop - start, *sequences, group
        submit[: submit_row.GROUP + 1] = fields
        self.submits.append(submit)
        return submit

    def add_offer(self, session: int, node: int, start: int, stop: int) -> None:
        sessions, submit = self._sessions, self.add_submit(session, node)
        kernels.describe_offer(
            sessions.rows, session, sessions.requests.rows, start, stop, submit, 0
        )
