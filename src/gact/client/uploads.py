"""Answers one session's grants, so that its uploads do not compete for its own link."""

from msgspec import Struct

from gact.client import session_row
from gact.client.leader_tracker import LeaderTracker
from gact.client.outbox import Outbox
from gact.client.pacing import MAX_SUBMIT_BYTES
from gact.client.session import Sessions
from gact.client.transfer_progress import COMPARISON_INTERVAL_US, Connections, Progress
from gact.client.transfer_timer import TransferTimer
from gact.core.config import MIN_RELAYED_BYTES
from gact.replication.mempool import submit_row
from gact.replication.mempool.unsolicited import MIN_UNSOLICITED_BYTES
from gact.replication.messages.clients import UploadGrant
from gact.replication.shared import SharedWork
from gact.state import request_row

_MAX_FAST_ROUND_COUNT = 3

MAX_UPLOAD_COUNT = 2
"""Uploads in transit to leaders. One that a crashed node never confirms delays no other."""


class _Upload(Struct):
    progress: Progress
    size_bytes: int
    deadline_us: int
    last_sequence: int
    # Nothing has committed long after an earlier upload to its node, so this one delays no other.
    is_suspect: bool
    is_expired: bool = False  # its receipt still measures the link


class Uploads:
    def __init__(
        self,
        shared: SharedWork,
        sessions: Sessions,
        session: int,
        tracker: LeaderTracker,
        outbox: Outbox,
        retry_interval_us: int,
    ) -> None:
        self._shared, self._sessions, self._session = shared, sessions, session
        self._tracker, self._outbox, self._row = tracker, outbox, sessions.rows[session]
        self._timer = TransferTimer(shared.config.egress_bytes_per_s, retry_interval_us)
        self._unconfirmed: dict[int, _Upload] = {}  # by node, oldest first
        self._head_sequence = 0  # at the last grant
        self._first_upload_us: dict[int, int] = {}  # by node, since that head
        self._size_limits: dict[int, int] = {}  # by node that has refused a request as too large
        self._offered_nodes: set[int] = set()  # by a retry, which entitles each to one upload
        self._is_slow = False  # the last upload took most of a view

    @property
    def has_transfers(self) -> bool:
        return any(item.progress.remaining_bytes for item in self._unconfirmed.values())

    def repeat_requests(self, node: int, start: int, stop: int) -> None:
        """Offer that range of `Sessions.requests`, or send it if that takes no more bytes."""
        sizes = self._sessions.requests.rows[start:stop, request_row.SIZE_BYTES]
        if sizes.sum() <= MIN_UNSOLICITED_BYTES:
            self._outbox.add_submit(self._session, node, start, stop)
        else:
            self._offered_nodes.add(node)
            self._outbox.add_offer(self._session, node, start, stop)

    def handle_grant(
        self, now_us: int, node: int, grant: UploadGrant, connections: Connections | None
    ) -> None:
        """Upload, or decline so that the node can serve another session."""
        if connections:
            self._observe_uploads(now_us, connections)
        busy_nodes = self._list_busy_nodes(now_us)
        upload = self._unconfirmed.get(node)
        if node in busy_nodes or (upload and upload.progress.remaining_bytes):
            return  # the upload in transit ends this grant too
        own, row, is_leader = self._get_open_range(), self._row, node == self._get_leader()
        held_count = grant.sequence - self._sessions.get_head_sequence(self._session) - 1
        if node not in self._offered_nodes:  # only a retry sends the leader a request again
            held_count = max(held_count, row.item(session_row.SENT_COUNT))
        start = stop = min(own.start + max(held_count, 0), own.stop)
        size_bytes = 0
        is_suspect = self._is_suspect(now_us, node)
        if not is_suspect:
            busy_nodes = [item for item in busy_nodes if not self._unconfirmed[item].is_suspect]
        if len(busy_nodes) < self._get_upload_limit(now_us, node):
            stop, size_bytes = self._send_requests(node, start, own.stop, grant.size_bytes)
        self._offered_nodes.discard(node)
        link_us = size_bytes * 1_000_000 // self._shared.config.egress_bytes_per_s
        if start == stop:
            self._outbox.add_submit(self._session, node)
        else:
            deadline_us = now_us + self._timer.compute_timeout_us(size_bytes)
            last_sequence = self._sessions.requests.rows.item(stop - 1, request_row.SEQUENCE)
            self._unconfirmed.pop(node, None)
            self._unconfirmed[node] = _Upload(
                Progress(now_us),
                size_bytes,
                deadline_us,
                last_sequence,
                is_suspect,
            )
            self._first_upload_us.setdefault(node, now_us)
            row[session_row.LINK_FREE_US] = max(row[session_row.LINK_FREE_US], now_us) + link_us
        self._outbox.submits[-1][submit_row.ENDS_UPLOAD] = 1
        # It may arrive after that node's view. A group's links are as declared, so it knows when.
        is_slow = self._is_slow or link_us > self._shared.config.round_interval_us
        if start < stop and (is_slow or not row[session_row.GROUP]):
            self._outbox.submits[-1][submit_row.FORWARDING] = submit_row.FORWARD
        if is_leader and (start < stop or start == own.stop):
            row[session_row.SENT_COUNT] = stop - own.start
            self._renew_leader_offer()

    def handle_receipt(self, now_us: int, node: int) -> None:
        if (upload := self._unconfirmed.pop(node, None)) is None:
            return
        duration_us = now_us - upload.progress.start_us
        self._timer.record_completion(upload.size_bytes, duration_us)
        self._is_slow = duration_us > _MAX_FAST_ROUND_COUNT * self._shared.config.round_interval_us
        if node != self._get_leader():  # the leader's grant may have been declined
            self._renew_leader_offer()

    def check_transfers(self, now_us: int, connections: Connections) -> dict[int, bool]:
        """Return whether the upload is needed, for each node that has one in transit."""
        self._observe_uploads(now_us, connections)
        head_sequence, is_needed = self._sessions.get_head_sequence(self._session), {}
        needed: list[Progress] = []
        for node, upload in self._unconfirmed.items():
            if not upload.progress.remaining_bytes:
                continue
            is_needed[node] = upload.last_sequence > head_sequence and not any(
                earlier.supersede_copy(now_us, upload.progress) for earlier in needed
            )
            if is_needed[node] and not upload.is_suspect:
                needed.append(upload.progress)
        return is_needed

    def handle_abort(self, node: int) -> None:
        self._unconfirmed.pop(node, None)

    def record_size_limit(self, node: int, limit_bytes: int) -> None:
        """After the first refusal, ask enough nodes to learn whether it is a correct node's."""
        own, config = self._get_open_range(), self._shared.config
        if not self._has_larger_request(limit_bytes):
            return
        is_first = not self._size_limits
        self._size_limits[node] = max(limit_bytes, MIN_RELAYED_BYTES)
        if is_first:
            for other in self._tracker.take_rotating_nodes(
                self._session, "limits", 2 * config.f + 1
            ):
                self._outbox.add_offer(self._session, other, own.start, own.stop)

    def find_exceeded_limit(self) -> int | None:
        if self._size_limits and not self._has_larger_request(min(self._size_limits.values())):
            self._size_limits.clear()  # a node's settings can change when it restarts
        if len(self._size_limits) <= self._shared.config.f:
            return None
        limit_bytes = sorted(self._size_limits.values())[self._shared.config.f]
        first_bytes = self._sessions.get_size_bytes(self._get_open_range().start)
        return limit_bytes if first_bytes > limit_bytes else None

    def _has_larger_request(self, limit_bytes: int) -> bool:
        sizes = self._sessions.requests.rows[self._get_open_range(), request_row.SIZE_BYTES]
        return int(sizes.max(initial=0)) > max(limit_bytes, MIN_RELAYED_BYTES)

    def _renew_leader_offer(self) -> None:
        self._row[session_row.OFFERED_COUNT] = self._row[session_row.SENT_COUNT]
        self._row[session_row.HAS_UNSENT] = 1

    def _get_open_range(self) -> slice:
        return self._sessions.get_range(self._session, session_row.OPEN_COUNT)

    def _get_leader(self) -> int:
        return self._tracker.get_target(self._session)

    def _is_suspect(self, now_us: int, node: int) -> bool:
        if (sequence := self._sessions.get_head_sequence(self._session)) != self._head_sequence:
            self._head_sequence, self._first_upload_us = sequence, {}
        return now_us - self._first_upload_us.get(node, now_us) >= COMPARISON_INTERVAL_US

    def _observe_uploads(self, now_us: int, connections: Connections) -> None:
        """Later messages on a connection are no progress of its upload."""
        for node, upload in self._unconfirmed.items():
            progress = upload.progress
            unsent_bytes = connections.measure_transfers(self._session, node)[0]
            if progress.stall_us:
                unsent_bytes = min(unsent_bytes, progress.remaining_bytes)
            progress.observe_bytes(now_us, unsent_bytes)
            upload.is_expired &= not progress.is_advancing(now_us)

    def _list_busy_nodes(self, now_us: int) -> list[int]:
        for upload in self._unconfirmed.values():
            is_advancing = upload.progress.is_advancing(now_us)
            if now_us >= upload.deadline_us and not (upload.is_expired or is_advancing):
                upload.is_expired = True
                self._timer.record_expiry()
        return [node for node, upload in self._unconfirmed.items() if not upload.is_expired]

    def _get_upload_limit(self, now_us: int, node: int) -> int:
        """Return how many uploads may be in transit together with one to `node`, including it."""
        progresses = [item.progress for item in self._unconfirmed.values() if not item.is_suspect]
        if times_us := [item.comparison_us for item in progresses if item.is_advancing(now_us)]:
            is_compared = node == self._get_leader() and now_us >= max(times_us)
            return len(progresses) + 1 if is_compared else 0
        return MAX_UPLOAD_COUNT if node == self._get_leader() else int(node in self._offered_nodes)

    def _send_requests(self, node: int, start: int, end: int, max_bytes: int) -> tuple[int, int]:
        """Return the index after the last sent request, and the sent bytes."""
        limit_bytes = self._size_limits.get(node, self._shared.config.max_run_bytes)
        stop, total_bytes, submit_bytes = start, 0, 0
        while stop < end and (size_bytes := self._sessions.get_size_bytes(stop)) <= limit_bytes:
            if total_bytes and total_bytes + size_bytes > max_bytes:
                break
            if submit_bytes and submit_bytes + size_bytes > MAX_SUBMIT_BYTES:
                self._outbox.add_submit(self._session, node, start, stop)
                start, submit_bytes = stop, 0
            total_bytes += size_bytes
            submit_bytes += size_bytes
            stop += 1
        if start < stop:
            self._outbox.add_submit(self._session, node, start, stop)
        return stop, total_bytes
