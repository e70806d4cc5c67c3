"""The submits that wait for a common step of a live node, as in the simulator's `inboxes`."""

from gact.core.config import ClusterConfig
from gact.core.environment import NEVER
from gact.replication.messages.clients import Submit

# A step for this many takes about one time slice of a node's scheduler.
_MAX_REQUEST_COUNT = 256
_MAX_SIZE_BYTES = 1 << 20


def compute_answer_wait_us(config: ClusterConfig) -> int:
    """Return the longest wait of a submit that is no continuation. A step scans all sessions."""
    return max(1_000, 5 * config.session_count)


class SubmitInbox:
    def __init__(self, config: ClusterConfig, max_wait_us: int) -> None:
        self.due_us = NEVER
        self._max_wait_us, self._answer_wait_us = max_wait_us, compute_answer_wait_us(config)
        self._submits: list[tuple[int, Submit]] = []
        self._request_count = self._size_bytes = 0

    def add_submit(self, now_us: int, session: int, submit: Submit) -> None:
        self._submits.append((session, submit))
        self._request_count += len(submit.requests) or 1
        for request in submit.requests[:_MAX_REQUEST_COUNT]:
            self._size_bytes += request.size_bytes
        wait_us = self._max_wait_us
        if self._request_count >= _MAX_REQUEST_COUNT or self._size_bytes >= _MAX_SIZE_BYTES:
            wait_us = 0
        elif not submit.is_continuation:
            wait_us = min(wait_us, self._answer_wait_us)
        self.due_us = min(self.due_us, now_us + wait_us)

    def take_submits(self) -> list[tuple[int, Submit]]:
        """Return each submit after its session, in the order of arrival."""
        submits, self._submits, self.due_us = self._submits, [], NEVER
        self._request_count = self._size_bytes = 0
        return submits
