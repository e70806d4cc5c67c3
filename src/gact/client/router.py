"""Sends the requests of a process's sessions until they are answered. It has no clock or I/O.

Kernels send and acknowledge for all sessions at once. Refusals and retries are handled here.
"""

from collections.abc import Callable, Sequence
from typing import Protocol

import numpy as np

from gact.arrays import IntArray
from gact.client import session_row
from gact.client.compiled import kernels
from gact.client.downloads import Downloads
from gact.client.home_routing import HomeRouting
from gact.client.homes import Home
from gact.client.leader_tracker import LeaderTracker
from gact.client.load_tracker import LoadTracker
from gact.client.outbox import Outbox
from gact.client.pacing import (
    MAX_COPY_BYTES,
    RETRY_BYTES_PER_S,
    compute_max_retry_us,
    compute_send_limits,
)
from gact.client.proofs import verify_acknowledgement, verify_read_results
from gact.client.session import Sessions
from gact.client.transfer_progress import CHECK_INTERVAL_US, Connections
from gact.client.transfer_timer import TransferTimer
from gact.client.uploads import Uploads
from gact.core.config import NO_NODE
from gact.core.environment import NEVER
from gact.core.views import SPAN_ROUND_COUNT
from gact.node.inputs import Submissions
from gact.replication.mempool import submit_row
from gact.replication.mempool.unsolicited import (
    MIN_UNSOLICITED_BYTES,
    compute_total_unsolicited_bytes,
    is_slow_start_costly,
)
from gact.replication.messages.clients import (
    Acknowledgement,
    LoadNotice,
    ReadResults,
    Redirect,
    Refusal,
    Reply,
    ResultNotice,
    SessionReply,
    UploadGrant,
)
from gact.replication.shared import SharedWork
from gact.state import head_row, request_row, result_row
from gact.state.heads import HEAD_BYTES, view_heads
from gact.state.requests import RequestTable
from gact.state.results import ROW_BYTES, ResultTable

MAX_COPY_COUNT = 128
RESULT_QUERY_LIMIT = 6
"""Nodes keep results for a bounded time. A query counts if a block was certified since."""

_UNSET_COLUMNS = (
    session_row.RESUME_US,
    session_row.REFUSED_SEQUENCE,
    session_row.RETRY_US,
    session_row.RETRY_ROUND,
    session_row.RESULT_RETRY_US,
)


class OutcomeListener(Protocol):
    """Receives verified outcomes. A request's acknowledgement precedes its results."""

    def handle_acknowledgements(self, now_us: int, outcomes: IntArray, height: int) -> None:
        """The oldest open requests of some sessions are committed, in blocks up to `height`.

        A row is a session, its last sequence, and those requests' count, command count and total
        microseconds since their commands' SCHEDULED_US.
        """

    def handle_results(self, now_us: int, entries: ResultTable) -> None: ...

    def handle_lost_results(self, session: int, sequence: int) -> None:
        """The request is committed, but no queried node still has the results of its gets."""


class Router:
    """After `append_requests` or `handle_reply`, and at `deadline_us`, call `take_submissions`."""

    def __init__(
        self,
        shared: SharedWork,
        sessions: Sessions,
        listener: OutcomeListener,
        retry_interval_us: int,
        homes: Sequence[Home] = (),
    ) -> None:
        """`homes` cover all sessions or none."""
        self.deadline_us = NEVER
        self.connections: Connections | None = None
        self._check_us = NEVER  # when `connections` are observed next
        self._shared = shared
        self._sessions = sessions
        self._refusal_delay_us = max(shared.config.round_interval_us // 4, 10_000)
        self._redirect_delay_us = shared.config.round_interval_us // 40
        self._retry_interval_us = retry_interval_us
        self._load = LoadTracker(shared.config.session_count)
        self._bytes_per_s = shared.config.egress_bytes_per_s
        self._retry_bytes_per_s = min(RETRY_BYTES_PER_S, self._bytes_per_s // 4 + 1)
        self._listener = listener
        self._tracker = LeaderTracker(shared)
        self._outbox = Outbox(sessions, self._tracker)
        self._routing = HomeRouting(sessions, self._tracker, self._outbox, retry_interval_us, homes)
        self._next_leaders = np.full(2, NO_NODE)  # by column of AHEAD_COUNTS
        self._select_next_leaders(NO_NODE)
        initial_bytes, *limits = compute_send_limits(shared.config)
        self._min_limit_bytes, self._max_limit_bytes = limits
        sessions.rows[:, session_row.LIMIT_BYTES] = initial_bytes
        self._block_bytes = 0  # the largest payload among the recent acknowledgements
        self._has_group = bool((sessions.rows[:, session_row.GROUP] > 0).any())
        sessions.rows[:, session_row.UNSOLICITED_BYTES] = self._compute_unsolicited_bytes()
        sessions.rows[:, session_row.COPY_COUNT] = 1
        sessions.rows[:, _UNSET_COLUMNS] = NEVER
        self._has_unsent = False  # a session's HAS_UNSENT may be set
        self._uploads: dict[int, Uploads] = {}  # by session
        self._downloads: dict[int, Downloads] = {}  # likewise
        # With their senders. They fill the outbox, so they wait until no request is appended.
        self._deferred_replies: list[tuple[int, SessionReply]] = []

    @property
    def is_idle(self) -> bool:
        return not self._sessions.requests and not len(self._sessions.awaited)

    def append_requests(self, now_us: int, unsigned: RequestTable) -> None:
        """Stamp `unsigned` in place, and sign them. Their sessions ascend."""
        unsigned.rows[:, request_row.STAMP] = self._tracker.clock.compute_stamp(now_us)
        self._sessions.append_requests(unsigned)
        self._has_unsent = True

    def find_exceeded_limit(self, session: int) -> int | None:
        """Return a size limit of more than f nodes that the first open request exceeds."""
        return self._uploads[session].find_exceeded_limit() if session in self._uploads else None

    def take_abandoned(
        self, now_us: int, session: int, is_abandoned: Callable[[int], bool]
    ) -> list[int]:
        """Stop awaiting the results of the abandoned sequences, and return those."""
        awaited, row = self._sessions.list_awaited(session), self._sessions.rows[session]
        if sequences := list(filter(is_abandoned, awaited)):
            self._sessions.remove_awaited(session, sequences)
            self._get_downloads(session).remove_finished(now_us)
            if sequences[0] == awaited[0]:
                retry_us = NEVER if sequences == awaited else self._schedule_retry(now_us)
                row[session_row.RESULT_RETRY_US], row[session_row.RESULT_QUERY_COUNT] = retry_us, 0
        return sequences

    def handle_reply(self, now_us: int, sender: int, reply: Reply) -> None:
        """Ignore a reply that is stale or lacks a valid proof. May raise SessionConflictError."""
        self._has_unsent |= self._routing.record_reply(now_us, sender)
        if type(reply) is Acknowledgement:
            self._handle_acknowledgement(now_us, reply)
        elif type(reply) is ReadResults:
            self._handle_results(now_us, sender, reply)
        elif type(reply) is Redirect:
            if self._tracker.adopt_certificates(now_us, reply.certificates):
                self._has_unsent |= self._routing.follow_leader(now_us)
                if not self._routing.homes:
                    self._change_leader(now_us)
                    self._select_next_leaders(reply.nominee)
                if self._load.active_count:
                    self._advance_result_queries(now_us)
        elif isinstance(reply, SessionReply) and self._sessions.is_owned(reply.session):
            if isinstance(reply, ResultNotice):
                self._get_downloads(reply.session).handle_notice(now_us, sender, reply)
                self._schedule_check(now_us)
                self._has_unsent = True
            elif isinstance(reply, LoadNotice):
                self._load.record_notice(now_us, sender, reply.active_count)
            elif not isinstance(reply, Refusal) or reply.reason == "too-large":
                self._deferred_replies.append((sender, reply))
            elif sender == self._tracker.get_target(reply.session):
                self._handle_refusal(now_us, reply)

    def take_submissions(self, now_us: int) -> Submissions | None:
        if self.connections and now_us >= self._check_us:
            self._abort_unneeded_transfers(now_us, self.connections)
        for node, reply in self._deferred_replies:
            self._handle_upload_reply(now_us, node, reply)
        self._deferred_replies.clear()
        if now_us >= self.deadline_us:
            self._handle_deadlines(now_us)
        self.deadline_us = min(self.deadline_us, self._check_us)
        if not self._has_unsent:
            return None
        submits, singles, tracker = self._send_requests(now_us), self._outbox.submits, self._tracker
        if not (count := len(singles) + len(submits)):
            return None
        if self._routing.homes:
            submits[:, submit_row.NODE] = tracker.homes[submits[:, submit_row.SESSION]]
        for node in tracker.take_due_subscriptions(now_us) if self._routing.needs_leaders else ():
            # The subscriber rotates, because a node may censor particular sessions.
            index = tracker.view % count - len(submits)
            subscriber = submits[index] if index < 0 else singles[index]
            self._outbox.add_submit(int(subscriber[submit_row.SESSION]), node)
        if singles:  # an upload precedes the offer of the next requests
            submits, self._outbox.submits = np.concatenate((singles, submits)), []
            submits = submits[submits[:, submit_row.SESSION].argsort(kind="stable")]
        submits[:, submit_row.KNOWN_ACTIVE_COUNT] = self._load.compute_known_count(now_us)
        if self._routing.homes:
            self._routing.mark_submits(submits)
        return Submissions(submits, self._sessions.requests)

    def _schedule_check(self, now_us: int) -> None:
        if self.connections:
            self._check_us = min(self._check_us, now_us + CHECK_INTERVAL_US)

    def _abort_unneeded_transfers(self, now_us: int, connections: Connections) -> None:
        """A frame ends only with its connection, which a transfer in either direction may need."""
        self._check_us = NEVER
        for session in sorted({*self._uploads, *self._downloads}):
            uploads, downloads = self._get_uploads(session), self._get_downloads(session)
            outgoing = uploads.check_transfers(now_us, connections)
            incoming = downloads.check_transfers(now_us, connections)
            for node in outgoing | incoming:
                if not (outgoing.get(node) or incoming.get(node)):
                    connections.abort_connection(session, node)
                    uploads.handle_abort(node)
                    downloads.handle_abort(node)
            if uploads.has_transfers or downloads.has_transfers:
                self._schedule_check(now_us)

    def _handle_upload_reply(self, now_us: int, node: int, reply: SessionReply) -> None:
        uploads, self._has_unsent = self._get_uploads(reply.session), True
        if isinstance(reply, UploadGrant):
            uploads.handle_grant(now_us, node, reply, self.connections)
            self._schedule_check(now_us)
        elif isinstance(reply, Refusal):
            uploads.record_size_limit(node, reply.max_request_bytes)
        else:
            uploads.handle_receipt(now_us, node)

    def _send_requests(self, now_us: int) -> IntArray:
        sessions, tracker, requests = self._sessions, self._tracker, self._sessions.requests.rows
        row_count = 4 * len(requests) + len(sessions.awaited) + 1
        submits = np.empty((row_count, submit_row.WIDTH), np.int64)
        deadline_us = np.array([self.deadline_us])
        tables = sessions.rows, len(sessions.rows), sessions.heads, requests, sessions.awaited
        times_us = now_us, now_us + self._retry_interval_us, self._refusal_delay_us
        link = self._bytes_per_s, tracker.leader, tracker.view
        count = kernels.send_requests(
            *tables,
            *times_us,
            *link,
            self._next_leaders,
            submits,
            deadline_us,
        )
        self.deadline_us, self._has_unsent = deadline_us.item(), False
        return submits[:count]

    def _change_leader(self, now_us: int) -> None:
        """A session that has waited for four rounds may still be sending to earlier leaders."""
        rows, view_count = self._sessions.rows, self._shared.config.views.get_view(SPAN_ROUND_COUNT)
        is_late = rows[:, session_row.WAITING_VIEW] < self._tracker.view - view_count
        is_late &= rows[:, session_row.OPEN_COUNT] > 0
        half_bytes = rows[is_late, session_row.UNSOLICITED_BYTES] // 2
        rows[is_late, session_row.UNSOLICITED_BYTES] = half_bytes.clip(MIN_UNSOLICITED_BYTES)
        rows[:, session_row.REFUSED_SEQUENCE] = NEVER
        rows[:, session_row.HAS_NEW_LEADER] = 1
        self._block_bytes //= 2
        # The acknowledgements of the other groups are just behind the first redirect.
        resume_us: int | IntArray = now_us + self._redirect_delay_us
        if self._compute_max_backoff_us():  # this process's sessions do not all send at once
            ranks = (rows[:, session_row.GROUP] != session_row.NOT_OWNED).cumsum()
            turns = (ranks + 89 * self._tracker.view) % ranks[-1]
            resume_us += rows[:, session_row.BACKOFF_US] * turns // ranks[-1]
        # The last request that went ahead goes again, so a leader that has lost them refuses it.
        counts = rows[:, session_row.AHEAD_COUNTS] @ (self._next_leaders == self._tracker.leader)
        self._resume_sending(rows, np.maximum(counts - 1, 0), resume_us)

    def _select_next_leaders(self, nominee: int) -> None:
        """The baseline leader follows a timeout, so an unproven `nominee` never replaces it."""
        config, tracker = self._shared.config, self._tracker
        if is_slow_start_costly(config) and not self._routing.homes:
            fallback = tracker.get_fallback_leader()
            self._next_leaders[:] = [
                node if 0 <= node < config.node_count and node != tracker.leader else NO_NODE
                for node in (fallback, NO_NODE if nominee == fallback else nominee)
            ]
            self._sessions.rows[:, session_row.AHEAD_COUNTS] = 0

    def _advance_result_queries(self, now_us: int) -> None:
        """A redirect has arrived, so a missing result is probably lost and not behind congestion.

        Congested nodes omit redirects, but answer every query for results that they have.
        """
        retry_us = now_us + max(compute_max_retry_us(self._shared.config), self._retry_interval_us)
        retries_us = self._sessions.rows[:, session_row.RESULT_RETRY_US]
        np.minimum(retries_us, retry_us, out=retries_us, where=retries_us < NEVER)
        self.deadline_us = min(self.deadline_us, int(retries_us.min()))

    def _handle_acknowledgement(self, now_us: int, reply: Acknowledgement) -> None:
        sessions, tracker, new_count = self._sessions, self._tracker, len(reply.heads) // HEAD_BYTES
        tables = sessions.rows, len(sessions.rows), sessions.heads
        if not kernels.has_higher_head(*tables, reply.heads, new_count):
            return
        if not verify_acknowledgement(self._shared, reply):
            return
        self._load.expire_notices(now_us)
        tracker.clock.record_certificate(now_us, reply.child.round)
        tracker.progress_round = max(tracker.progress_round, reply.child.round)
        self._block_bytes = max(self._block_bytes, reply.header.payload_bytes)
        sessions.restore_committed_chains(reply.heads)
        requests, counts = sessions.requests.rows, np.empty(4, np.int64)
        open_indexes = np.empty(len(requests), np.int64)
        awaited = np.empty(len(requests) + len(sessions.awaited), np.int64)
        outcomes = np.empty((new_count, session_row.OUTCOME_WIDTH), np.int64)
        foreign_indexes = np.empty(new_count, np.int64)
        inputs = *tables, requests, sessions.awaited, reply.heads, new_count
        settings = (
            now_us,
            self._schedule_retry(now_us),
            self._min_limit_bytes,
            self._max_limit_bytes,
            self._compute_unsolicited_bytes(),
            reply.header.payload_bytes,
            tracker.view,
        )
        outputs = open_indexes, awaited, outcomes, foreign_indexes, counts
        self._has_unsent = bool(kernels.acknowledge_requests(*inputs, *settings, *outputs))
        open_count, awaited_count, outcome_count, foreign_count = counts.tolist()
        sessions.requests = sessions.requests.select_rows(open_indexes[:open_count])
        sessions.awaited = awaited[:awaited_count]
        if outcome_count:
            height = reply.header.height
            self._listener.handle_acknowledgements(now_us, outcomes[:outcome_count], height)
        self._has_unsent |= self._routing.record_block(
            now_us, reply.header, self._load.active_count > 0
        )
        for index in foreign_indexes[:foreign_count].tolist():
            head = view_heads(reply.heads)[index]
            sessions.take_over(head)
            self._resume_sending(sessions.rows[head[head_row.SESSION]], 0, now_us)

    def _handle_results(self, now_us: int, sender: int, reply: ReadResults) -> None:
        sessions, entries = self._sessions, reply.proof.entries
        tables = sessions.rows, len(sessions.rows), sessions.awaited
        if not entries.is_well_formed(len(sessions.rows)):
            return
        indexes = np.empty(len(entries.rows) // ROW_BYTES, np.int64)
        count = kernels.list_awaited_entries(*tables, entries.rows, len(indexes), indexes)
        if not count or not verify_read_results(self._shared, reply):
            return
        if count < len(indexes):
            entries = entries.select_entries(indexes[:count])
        deadline_us, retry_us = np.array([self.deadline_us]), now_us + self._retry_interval_us
        count = kernels.accept_results(*tables, entries.rows, count, now_us, retry_us, deadline_us)
        sessions.awaited, self.deadline_us = sessions.awaited[:count], deadline_us.item()
        if self._downloads:
            for session in dict.fromkeys(entries.view_rows()[:, result_row.SESSION].tolist()):
                if session in self._downloads:
                    self._downloads[session].remove_finished(now_us, sender)
        self._listener.handle_results(now_us, entries)

    def _handle_refusal(self, now_us: int, refusal: Refusal) -> None:
        if refusal.sequence < 0:
            return
        row = self._sessions.rows[refusal.session]
        if refusal.sequence > row.item(session_row.REFUSED_SEQUENCE):
            return  # the submits that were in transit behind the refused one
        row[session_row.REFUSED_SEQUENCE] = refusal.sequence or NEVER
        held_count = 0
        if refusal.reason == "overloaded":
            held_count = max(
                refusal.sequence - self._sessions.get_head_sequence(refusal.session) - 1, 0
            )
        self._resume_sending(row, held_count, now_us + self._refusal_delay_us)

    def _handle_deadlines(self, now_us: int) -> None:
        rows = self._sessions.rows
        overdue_sessions = np.empty(len(rows), np.int64)
        count = kernels.expire_timers(rows, len(rows), now_us, overdue_sessions)
        overdue_sessions = overdue_sessions[:count]
        self._take_home_if_late(now_us, overdue_sessions)
        for home in self._routing.homes:
            max_us = compute_max_retry_us(
                self._shared.config, self._load.active_count, self._has_group
            )
            self._routing.check_home(
                now_us, home, max_us, self.connections, self._resend_overdue_requests
            )
        for session in overdue_sessions.tolist():
            if now_us >= rows.item(session, session_row.RETRY_US):
                self._resend_overdue_requests(now_us, session)
            if now_us >= rows.item(session, session_row.RESULT_RETRY_US):
                self._query_results(now_us, session)
        # The lower bound keeps the cost of these scans linear in the session count.
        earliest_us = now_us + self._refusal_delay_us // 2
        self.deadline_us = max(kernels.find_deadline(rows, len(rows)), earliest_us)
        self._has_unsent = True

    def _take_home_if_late(self, now_us: int, sessions: IntArray) -> None:
        """Following the leaders costs messages in every view, for which a link may be too slow."""
        if self._routing.homes or self._has_group or not len(sessions):
            return
        row, node_count = self._sessions.rows[sessions[0]], self._shared.config.node_count
        is_late = now_us - row[session_row.WAITING_US] >= 3 * self._retry_interval_us
        if is_late and now_us >= row[session_row.RETRY_US] and self._compute_max_backoff_us():
            self._next_leaders[:] = NO_NODE
            self._routing.take_home(now_us, sessions, node_count)

    def _resume_sending(
        self, rows: IntArray, held_count: int | IntArray, resume_us: int | IntArray
    ) -> None:
        """Send nothing until `resume_us`, and then every request after the first `held_count`."""
        for column, bound in (
            (session_row.SENT_COUNT, held_count),
            (session_row.OFFERED_COUNT, held_count),
            (session_row.RESUME_US, resume_us),
        ):
            np.minimum(rows[..., column], bound, out=rows[..., column])
        self.deadline_us = min(self.deadline_us, int(np.min(resume_us)))

    def _resend_overdue_requests(self, now_us: int, session: int) -> None:
        """The earlier copies may be in transit, so a retry offers all but small requests."""
        sessions, tracker, row = self._sessions, self._tracker, self._sessions.rows[session]
        row[session_row.RETRY_US] = self._schedule_retry(self._back_off(now_us, row))
        row[session_row.REFUSED_SEQUENCE], target = NEVER, tracker.get_target(session)
        first_index = sessions.get_range(session, session_row.OPEN_COUNT).start
        size_bytes, uploads = sessions.get_size_bytes(first_index), self._get_uploads(session)
        uploads.repeat_requests(
            target, first_index, first_index + max(row.item(session_row.OFFERED_COUNT), 1)
        )
        nodes = [tracker.get_fallback_leader()]
        if now_us >= row[session_row.PAYLOAD_RETRY_US]:
            # Blocks that are committed without this session suggest censorship, which more guards
            # should see. While views fail, more copies would only delay recovery.
            copy_count = 1
            if tracker.progress_round > row[session_row.RETRY_ROUND]:
                max_count = min(MAX_COPY_BYTES // size_bytes or 1, MAX_COPY_COUNT)
                copy_count = min(4 * row.item(session_row.COPY_COUNT), max_count)
            row[session_row.COPY_COUNT] = copy_count
            row[session_row.RETRY_ROUND] = tracker.progress_round
            nodes += tracker.take_rotating_nodes(session, "copies", copy_count)
            copy_us = len(nodes) * size_bytes * 1_000_000 // self._retry_bytes_per_s
            row[session_row.PAYLOAD_RETRY_US] = now_us + copy_us
        else:  # an empty submit still obtains a missed acknowledgement or redirect
            self._outbox.add_submit(session, *tracker.take_rotating_nodes(session, "status"))
        for node in dict.fromkeys(nodes):
            if node != target:
                uploads.repeat_requests(node, first_index, first_index + 1)

    def _query_results(self, now_us: int, session: int) -> None:
        tracker, sessions, row = self._tracker, self._sessions, self._sessions.rows[session]
        own = sessions.get_range(session, session_row.AWAITED_COUNT)
        sequence, downloads = sessions.awaited.item(own.start), self._get_downloads(session)
        if deadline_us := downloads.find_deadline_us(now_us, sequence):
            row[session_row.RESULT_RETRY_US] = deadline_us
            return
        row[session_row.RESULT_RETRY_US] = self._schedule_retry(self._back_off(now_us, row))
        if row[session_row.RESULT_QUERY_COUNT] == RESULT_QUERY_LIMIT:
            for lost in sessions.take_awaited(session, row.item(session_row.OVERDUE_SEQUENCE)):
                self._listener.handle_lost_results(session, lost)
            downloads.take_unawaited()  # they are not aborted, because a late result still counts
            row[session_row.RESULT_QUERY_COUNT] = 0
            if not row[session_row.AWAITED_COUNT]:
                row[session_row.RESULT_RETRY_US] = NEVER
            return
        if row[session_row.RESULT_QUERY_COUNT] == 0:
            row[session_row.OVERDUE_SEQUENCE] = sessions.get_head_sequence(session)
            row[session_row.RESULT_RETRY_ROUND] = -1
        nodes = [tracker.get_target(session)]
        # After each stall, all sessions of a home would otherwise connect to another node.
        if not self._routing.has_groups or row[session_row.RESULT_QUERY_COUNT]:
            nodes += tracker.take_rotating_nodes(session, "results")
        is_overdue = downloads.record_query(now_us, sequence, nodes)
        if is_overdue and tracker.clock.certified_round > row[session_row.RESULT_RETRY_ROUND]:
            row[session_row.RESULT_QUERY_COUNT] += 1
        row[session_row.RESULT_RETRY_ROUND] = tracker.clock.certified_round
        for node in dict.fromkeys(nodes):
            self._outbox.add_submit(session, node)[submit_row.OVERDUE_RESULT_SEQUENCE] = sequence

    def _back_off(self, now_us: int, row: IntArray) -> int:
        """Quadruple the retry interval. Return `now_us` plus its excess over the configured one."""
        backoff_us = 4 * row.item(session_row.BACKOFF_US) + 3 * self._retry_interval_us
        row[session_row.BACKOFF_US] = min(backoff_us, self._compute_max_backoff_us())
        return now_us + int(row[session_row.BACKOFF_US])

    def _compute_max_backoff_us(self) -> int:
        max_retry_us = compute_max_retry_us(self._shared.config, self._load.active_count)
        return max(max_retry_us - self._retry_interval_us, 0)

    def _compute_unsolicited_bytes(self) -> int:
        """Return a session's part, at equal shares."""
        config = self._shared.config
        total_bytes = compute_total_unsolicited_bytes(config, self._block_bytes, self._has_group)
        return max(total_bytes // config.session_count, MIN_UNSOLICITED_BYTES)

    def _schedule_retry(self, now_us: int) -> int:
        retry_us = now_us + self._retry_interval_us
        if retry_us < self.deadline_us:
            self.deadline_us = retry_us
        return retry_us

    def _get_downloads(self, session: int) -> Downloads:
        if session not in self._downloads:
            timer = TransferTimer(self._bytes_per_s, self._retry_interval_us)
            self._downloads[session] = Downloads(self._sessions, session, self._outbox, timer)
        return self._downloads[session]

    def _get_uploads(self, session: int) -> Uploads:
        if session not in self._uploads:
            parts = self._sessions, session, self._tracker, self._outbox, self._retry_interval_us
            self._uploads[session] = Uploads(self._shared, *parts)
        return self._uploads[session]
