"""Tracks one session's large read results, so that each crosses its link once."""

from collections.abc import Callable

from msgspec import Struct

from gact.client import session_row
from gact.client.outbox import Outbox
from gact.client.session import Sessions
from gact.client.transfer_timer import MAX_PROGRESS_US, Progress, TransferProbe, TransferTimer
from gact.consensus.mempool import submit_row
from gact.consensus.messages import ResultNotice
from gact.core.config import MAX_RESULT_BYTES

BACKLOG_CHECK_INTERVAL_US = 1_000_000


class _Download(Struct):
    node: int
    sequences: range
    size_bytes: int
    progress: Progress
    queued_bytes: int  # of the downloads that were in transit at the start
    has_started: bool = False  # a part of a frame has arrived
    is_expired: bool = False  # its results still count, and measure the link


class _Backlog(Struct):
    """The results that one node is sending, and that no call awaits from it."""

    size_bytes: int = 0
    check_us: int = 0


class Downloads:
    def __init__(
        self, sessions: Sessions, session: int, outbox: Outbox, timer: TransferTimer
    ) -> None:
        self.queried_nodes: list[int] = []  # by the last query
        self._sessions, self._session, self._outbox, self._timer = sessions, session, outbox, timer
        self._downloads: list[_Download] = []
        self._backlog: dict[int, _Backlog] = {}  # by node
        self._pause_end_us = 0

    def handle_notice(self, now_us: int, node: int, notice: ResultNotice) -> None:
        """Await or fetch the announced results, unless they are in transit from another node."""
        last_sequence = min(notice.last_sequence, self._sessions.get_head_sequence(self._session))
        sequences = range(notice.first_sequence, last_sequence + 1)
        size_bytes = min(max(notice.size_bytes, 0), MAX_RESULT_BYTES)
        active = [item for item in self._downloads if not item.is_expired]
        for download in active:
            if download.node == node and notice.is_sent and download.sequences[0] in sequences:
                download.sequences, download.size_bytes = sequences, size_bytes  # as it was fetched
                return
        missing = (
            sequence
            for sequence in self._list_awaited()
            if sequence in sequences and not any(sequence in item.sequences for item in active)
        )
        if (sequence := next(missing, None)) is None or not self._may_use_node(node, sequence):
            if notice.is_sent:
                self._add_backlog(now_us, node, size_bytes)
            return
        queued_bytes = min(sum(item.size_bytes for item in active), MAX_RESULT_BYTES)
        sequences = range(sequence, sequences.stop)
        progress = Progress(now_us, 2 * MAX_RESULT_BYTES)
        self._downloads.append(_Download(node, sequences, size_bytes, progress, queued_bytes))
        if not notice.is_sent:
            submit = self._outbox.add_submit(self._session, node)
            submit[submit_row.OVERDUE_RESULT_SEQUENCE] = sequence
            submit[submit_row.SHOULD_SEND_RESULTS] = 1

    def find_deadline_us(
        self, now_us: int, sequence: int, probe: TransferProbe | None
    ) -> int | None:
        """Return until when the results of `sequence` count as in transit, or None."""
        for download in self._downloads:
            if not download.is_expired and sequence in download.sequences:
                if deadline_us := self._check_download(now_us, download, probe):
                    return deadline_us
                download.is_expired = True
        return None

    def take_abandoned(
        self, now_us: int, is_abandoned: Callable[[int], bool], probe: TransferProbe | None
    ) -> list[int]:
        """Stop awaiting the abandoned sequences whose results may be large, and return them.

        During a backlog, any may be: its notice can be queued behind an earlier result.
        """
        for node, backlog in list(self._backlog.items()):
            if now_us >= backlog.check_us:
                backlog.check_us = now_us + BACKLOG_CHECK_INTERVAL_US
                if not (probe and probe(self._session, node)[1]):
                    del self._backlog[node]
        sequences = [
            sequence
            for sequence in (self._list_awaited() if self._backlog or self._downloads else ())
            if (self._backlog or any(sequence in item.sequences for item in self._downloads))
            and is_abandoned(sequence)
        ]
        if sequences:
            if self._backlog and now_us >= self._pause_end_us:
                self._pause_end_us = now_us + MAX_PROGRESS_US
            self._sessions.remove_awaited(self._session, sequences)
            for download in self._take_unawaited():
                self._add_backlog(now_us, download.node, download.size_bytes)
        return sequences

    def find_pause_deadline_us(self, now_us: int) -> int | None:
        """Return the time of the next check while new gets have to wait, or None.

        They wait after a get was abandoned during a backlog, for at most MAX_PROGRESS_US.
        """
        if self._backlog and now_us < self._pause_end_us:
            return min(self._pause_end_us, *(item.check_us for item in self._backlog.values()))
        self._pause_end_us = 0
        return None

    def _add_backlog(self, now_us: int, node: int, size_bytes: int) -> None:
        backlog = self._backlog.setdefault(node, _Backlog())
        backlog.size_bytes += size_bytes
        backlog.check_us = now_us + BACKLOG_CHECK_INTERVAL_US

    def _check_download(
        self, now_us: int, download: _Download, probe: TransferProbe | None
    ) -> int | None:
        """Return the time of the next check, or None if `download` has expired."""
        timer, start_us = self._timer, download.progress.start_us
        size_bytes = download.queued_bytes + download.size_bytes
        missing_bytes = probe(self._session, download.node)[1] if probe else 0
        download.has_started |= probe is None or missing_bytes > 0
        deadline_us = start_us + timer.compute_timeout_us(size_bytes)
        if not download.has_started:
            deadline_us = min(deadline_us, start_us + timer.compute_start_timeout_us(size_bytes))
        if now_us < deadline_us:
            return deadline_us
        if download.progress.observe_bytes(now_us, missing_bytes):
            return now_us + timer.delay_us
        timer.record_expiry()
        return None

    def remove_finished(self, now_us: int, node: int) -> None:
        """Call this when fewer results are awaited. `node` has sent them, or is NO_NODE."""
        for download in self._take_unawaited():
            if download.node == node:
                size_bytes = download.queued_bytes + download.size_bytes
                self._timer.record_completion(size_bytes, now_us - download.progress.start_us)
                # A backlog that as many bytes have overtaken is limited by its node, not this link.
                self._backlog = {
                    sender: backlog
                    for sender, backlog in self._backlog.items()
                    if backlog.size_bytes > download.size_bytes
                }

    def _take_unawaited(self) -> list[_Download]:
        awaited, downloads, unawaited = self._list_awaited(), self._downloads, []
        self._downloads = []
        for download in downloads:
            if any(sequence in download.sequences for sequence in awaited):
                self._downloads.append(download)
            else:
                unawaited.append(download)
        return unawaited

    def _may_use_node(self, node: int, sequence: int) -> bool:
        """After a download has expired, faulty nodes must not volunteer for the next ones."""
        tried_nodes = [item.node for item in self._downloads if sequence in item.sequences]
        return not tried_nodes or (node in self.queried_nodes and node not in tried_nodes)

    def _list_awaited(self) -> list[int]:
        own = self._sessions.get_range(self._session, session_row.AWAITED_COUNT)
        return [int(sequence) for sequence in self._sessions.awaited[own]]
