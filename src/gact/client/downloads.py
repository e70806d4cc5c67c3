"""Tracks one session's large read results, so that each crosses its link once."""

from msgspec import Struct

from gact.client import session_row
from gact.client.outbox import Outbox
from gact.client.session import Sessions
from gact.client.transfer_timer import Progress, TransferProbe, TransferTimer
from gact.consensus.mempool import submit_row
from gact.consensus.messages import ResultNotice
from gact.core.config import MAX_RESULT_BYTES


class _Download(Struct):
    node: int
    sequences: range
    size_bytes: int
    progress: Progress
    queued_bytes: int  # of the downloads that were in transit at the start
    has_started: bool = False  # a part of a frame has arrived
    is_expired: bool = False  # its results still count, and measure the link


class Downloads:
    def __init__(
        self, sessions: Sessions, session: int, outbox: Outbox, timer: TransferTimer
    ) -> None:
        self.queried_nodes: list[int] = []  # by the last query
        self._sessions, self._session, self._outbox, self._timer = sessions, session, outbox, timer
        self._downloads: list[_Download] = []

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

    def list_sequences(self) -> set[int]:
        """Return the awaited sequences whose results were announced as large."""
        awaited = self._list_awaited() if self._downloads else []
        return {item for item in awaited if any(item in own.sequences for own in self._downloads)}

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
        awaited, unfinished = self._list_awaited(), []
        for download in self._downloads:
            if any(sequence in download.sequences for sequence in awaited):
                unfinished.append(download)
            elif download.node == node:
                size_bytes = download.queued_bytes + download.size_bytes
                self._timer.record_completion(size_bytes, now_us - download.progress.start_us)
        self._downloads = unfinished

    def _may_use_node(self, node: int, sequence: int) -> bool:
        """After a download has expired, faulty nodes must not volunteer for the next ones."""
        tried_nodes = [item.node for item in self._downloads if sequence in item.sequences]
        return not tried_nodes or (node in self.queried_nodes and node not in tried_nodes)

    def _list_awaited(self) -> list[int]:
        own = self._sessions.get_range(self._session, session_row.AWAITED_COUNT)
        return [int(sequence) for sequence in self._sessions.awaited[own]]
