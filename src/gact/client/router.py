"""Sends the requests of a process's sessions until they are answered. It has no clock or I/O."""

from collections.abc import Sequence
from typing import Protocol

from msgspec import Struct

from gact.client.leader_tracker import LeaderTracker
from gact.client.pacing import MAX_WITNESS_BYTES, RETRY_BYTES_PER_S, SendLimit, select_part
from gact.client.proofs import verify_acknowledgement, verify_read_results
from gact.client.session import Session
from gact.consensus.messages import Acknowledgement, ReadResults, Redirect, Refusal, Reply, Submit
from gact.consensus.shared import SharedWork
from gact.core.environment import NEVER
from gact.state.commands import Commands, Request
from gact.state.results import ResultEntry

MAX_WITNESS_COUNT = 128
RESULT_QUERY_LIMIT = 6
"""Nodes keep results for a bounded time. A query counts if a block was certified since."""


class Submission(Struct, frozen=True, gc=False):
    """A message from the address of `session` to `node`."""

    session: int
    node: int
    submit: Submit


class OutcomeListener(Protocol):
    """Receives verified outcomes. A request's acknowledgement precedes its results."""

    def handle_acknowledgement(
        self, now_us: int, session: int, sequences: range, height: int
    ) -> None:
        """The session's oldest open requests are committed, in blocks up to `height`."""

    def handle_results(self, now_us: int, session: int, entry: ResultEntry) -> None: ...

    def handle_lost_results(self, session: int, sequence: int) -> None:
        """The request is committed, but no queried node still has the results of its gets."""


class _Route(Struct, gc=False):
    """The delivery state of one session."""

    session: Session
    limit: SendLimit
    sent_count: int = 0  # of session.requests, to the current leader
    resume_us: int = NEVER  # set while sending is suspended
    link_free_us: int = 0  # when the submitted requests have left, at the declared bandwidth
    refused_sequence: int = NEVER  # the lowest since the last acknowledgement, redirect or retry
    retry_us: int = NEVER
    payload_retry_us: int = 0  # an earlier retry carries no request
    retry_round: int = NEVER  # the tracker's `progress_round` at the last retry
    witness_count: int = 1
    result_retry_us: int = NEVER
    result_retry_round: int = 0
    result_query_count: int = 0
    overdue_sequence: int = 0  # the head at the first query for the oldest awaited result


class Router:
    """After `append_request` or `handle_reply`, and at `deadline_us`, call `take_submissions`."""

    def __init__(
        self,
        shared: SharedWork,
        sessions: Sequence[Session],
        listener: OutcomeListener,
        retry_interval_us: int,
    ) -> None:
        self.deadline_us = NEVER
        self._verifier = shared.verifier
        self._refusal_delay_us = max(shared.config.round_interval_us // 4, 10_000)
        self._redirect_delay_us = shared.config.round_interval_us // 40
        self._retry_interval_us = retry_interval_us
        self._bytes_per_s = shared.config.egress_bytes_per_s
        self._listener = listener
        self._tracker = LeaderTracker(shared)
        self._routes = {
            session.index: _Route(session, SendLimit(shared.config)) for session in sessions
        }
        self._unsent: dict[int, _Route] = {}
        self._submissions: list[Submission] = []

    @property
    def is_idle(self) -> bool:
        sessions = (route.session for route in self._routes.values())
        return not any(session.requests or session.awaited_results for session in sessions)

    def append_request(self, now_us: int, session: int, commands: Commands, has_gets: bool) -> int:
        """Return the request's stamp."""
        route = self._unsent[session] = self._routes[session]
        stamp = self._tracker.clock.compute_stamp(now_us)
        route.session.append_request(commands, has_gets, stamp)
        return stamp

    def handle_reply(self, now_us: int, sender: int, reply: Reply) -> None:
        """Ignore a reply that is stale or lacks a valid proof. May raise SessionConflictError."""
        route = self._routes.get(reply.session)
        if route is None:
            return
        if type(reply) is Acknowledgement:
            self._handle_acknowledgement(now_us, route, reply)
        elif type(reply) is ReadResults:
            self._handle_results(now_us, route, reply)
        elif type(reply) is Redirect:
            if self._tracker.adopt_certificates(now_us, reply.certificates):
                # The acknowledgements of the other sessions are just behind the first redirect.
                for route in self._routes.values():
                    route.refused_sequence = NEVER
                    self._resume_sending(route, 0, now_us + self._redirect_delay_us)
        elif type(reply) is Refusal and sender == self._tracker.leader:
            self._handle_refusal(now_us, route, reply)

    def take_submissions(self, now_us: int) -> list[Submission]:
        if now_us >= self.deadline_us:
            self._handle_deadlines(now_us)
        if self._unsent:
            for route in self._unsent.values():
                self._send_new_requests(now_us, route)
            self._unsent.clear()
        submissions = self._submissions
        if not submissions:
            return []
        # The subscriber rotates, because a node may censor particular sessions.
        subscriber = self._routes[submissions[self._tracker.view % len(submissions)].session]
        for node in self._tracker.take_due_subscriptions(now_us):
            self._submit_requests(subscriber, node, ())
        self._submissions = []
        return submissions

    def _handle_acknowledgement(self, now_us: int, route: _Route, reply: Acknowledgement) -> None:
        session, last_sequence = route.session, reply.head.sequence
        if last_sequence <= session.head.sequence:
            return
        if not verify_acknowledgement(self._verifier, reply):
            return
        self._tracker.clock.record_certificate(now_us, reply.child.round)
        self._tracker.progress_round = max(self._tracker.progress_round, reply.child.round)
        backlog_bytes = session.size_bytes
        count = session.advance_head(reply.head)
        route.retry_us = self._schedule_retry(now_us) if session.requests else NEVER
        route.retry_round, route.witness_count, route.refused_sequence = NEVER, 1, NEVER
        if count == 0:
            self._resume_sending(route, 0, now_us)
            return
        route.sent_count = max(route.sent_count - count, 0)
        route.limit.record_acknowledgement(backlog_bytes - session.size_bytes, backlog_bytes)
        if route.sent_count < len(session.requests):
            self._unsent[session.index] = route
        if route.result_retry_us == NEVER:
            self._restart_result_timer(now_us, route)
        sequences = range(last_sequence - count + 1, last_sequence + 1)
        self._listener.handle_acknowledgement(now_us, session.index, sequences, reply.header.height)

    def _handle_results(self, now_us: int, route: _Route, reply: ReadResults) -> None:
        awaited = route.session.awaited_results
        entries, oldest_sequence = reply.proof.entries, next(iter(awaited), NEVER)
        if not entries or entries[-1].last_sequence < oldest_sequence:
            return
        if not verify_read_results(self._verifier, reply):
            return
        for entry in entries:
            awaited_count = len(awaited)
            for sequence in range(entry.first_sequence, entry.last_sequence + 1):
                awaited.pop(sequence, None)
            if len(awaited) < awaited_count:
                self._listener.handle_results(now_us, reply.session, entry)
                if oldest_sequence in awaited and route.result_query_count == 0:
                    self.deadline_us = route.result_retry_us = now_us  # an earlier reply was lost
        if oldest_sequence not in awaited:
            self._restart_result_timer(now_us, route)

    def _handle_refusal(self, now_us: int, route: _Route, refusal: Refusal) -> None:
        if refusal.sequence > route.refused_sequence:
            return  # the submits that were in transit behind the refused one
        route.refused_sequence = refusal.sequence or NEVER
        held_count = 0
        if refusal.reason == "overloaded":
            held_count = max(refusal.sequence - route.session.head.sequence - 1, 0)
        self._resume_sending(route, held_count, now_us + self._refusal_delay_us)

    def _handle_deadlines(self, now_us: int) -> None:
        deadline_us = NEVER
        for index, route in self._routes.items():
            if now_us >= route.resume_us:
                route.resume_us = NEVER
                self._unsent[index] = route
            if now_us >= route.retry_us:
                self._resend_overdue_requests(now_us, route)
            if now_us >= route.result_retry_us:
                self._query_results(now_us, route)
            deadline_us = min(deadline_us, route.resume_us, route.retry_us, route.result_retry_us)
        # The lower bound keeps the cost of these scans linear in the session count.
        self.deadline_us = max(deadline_us, now_us + self._refusal_delay_us // 2)

    def _resume_sending(self, route: _Route, held_count: int, resume_us: int) -> None:
        """Send nothing until `resume_us`, and then every request after the first `held_count`."""
        route.sent_count = min(route.sent_count, held_count)
        route.resume_us = min(route.resume_us, resume_us)
        self.deadline_us = min(self.deadline_us, resume_us)

    def _send_new_requests(self, now_us: int, route: _Route) -> None:
        requests = route.session.requests
        request_count = route.limit.count_sendable_requests(requests, route.session.size_bytes)
        if route.sent_count < request_count and route.resume_us == NEVER:
            while (start := route.sent_count) < request_count:
                # Requests that are queued for one leader cannot be withdrawn for the next.
                if route.link_free_us > now_us + self._refusal_delay_us:
                    resume_us = route.link_free_us - self._refusal_delay_us
                    self._resume_sending(route, route.sent_count, resume_us)
                    break
                route.sent_count, size_bytes = select_part(requests, start, request_count)
                self._occupy_link(now_us, route, size_bytes)
                self._submit_requests(
                    route, self._tracker.leader, requests[start : route.sent_count]
                )
            if route.retry_us == NEVER:
                route.retry_us = self._schedule_retry(now_us)

    def _resend_overdue_requests(self, now_us: int, route: _Route) -> None:
        tracker, requests = self._tracker, route.session.requests
        route.retry_us, route.refused_sequence = self._schedule_retry(now_us), NEVER
        if now_us < max(route.payload_retry_us, route.link_free_us - self._refusal_delay_us):
            # An empty submit still obtains a missed acknowledgement or redirect.
            nodes = [tracker.leader, tracker.get_fallback_leader(), *tracker.take_rotating_nodes(1)]
            for node in dict.fromkeys(nodes):
                self._submit_requests(route, node, ())
            return
        # Blocks that are committed without this session suggest censorship, which more guards
        # should see. While views fail, more copies would only delay recovery.
        is_censored = tracker.progress_round > route.retry_round
        max_count = min(MAX_WITNESS_BYTES // requests[0].size_bytes or 1, MAX_WITNESS_COUNT)
        route.witness_count = min(4 * route.witness_count, max_count) if is_censored else 1
        route.retry_round = tracker.progress_round
        witnesses = tracker.take_rotating_nodes(route.witness_count)
        # A leader that lacks an earlier request answers "gap", so the last one is enough.
        copies = [(tracker.leader, requests[route.sent_count - 1])] if route.sent_count else []
        for node in dict.fromkeys([tracker.get_fallback_leader(), *witnesses]):
            if node != tracker.leader:
                copies.append((node, requests[0]))
        for node, request in copies:
            self._occupy_link(now_us, route, request.size_bytes)
            self._submit_requests(route, node, [request])
        sent_bytes = sum(request.size_bytes for _, request in copies)
        route.payload_retry_us = now_us + sent_bytes * 1_000_000 // RETRY_BYTES_PER_S

    def _query_results(self, now_us: int, route: _Route) -> None:
        tracker, session = self._tracker, route.session
        awaited = session.awaited_results
        if route.result_query_count == RESULT_QUERY_LIMIT:
            for sequence in [key for key in awaited if key <= route.overdue_sequence]:
                del awaited[sequence]
                self._listener.handle_lost_results(session.index, sequence)
            self._restart_result_timer(now_us, route)
            return
        if route.result_query_count == 0:
            route.overdue_sequence, route.result_retry_round = session.head.sequence, -1
        route.result_query_count += tracker.clock.certified_round > route.result_retry_round
        route.result_retry_round = tracker.clock.certified_round
        route.result_retry_us = self._schedule_retry(now_us)
        for node in dict.fromkeys([tracker.leader, *tracker.take_rotating_nodes(1)]):
            self._submit_requests(route, node, (), next(iter(awaited)))

    def _restart_result_timer(self, now_us: int, route: _Route) -> None:
        is_awaiting = bool(route.session.awaited_results)
        route.result_retry_us = self._schedule_retry(now_us) if is_awaiting else NEVER
        route.result_query_count = 0

    def _schedule_retry(self, now_us: int) -> int:
        retry_us = now_us + self._retry_interval_us
        if retry_us < self.deadline_us:
            self.deadline_us = retry_us
        return retry_us

    def _occupy_link(self, now_us: int, route: _Route, size_bytes: int) -> None:
        start_us = route.link_free_us if route.link_free_us > now_us else now_us
        route.link_free_us = start_us + size_bytes * 1_000_000 // self._bytes_per_s

    def _submit_requests(
        self,
        route: _Route,
        node: int,
        requests: Sequence[Request],
        overdue_result_sequence: int = 0,
    ) -> None:
        session = route.session
        submit = Submit(
            tuple(requests), self._tracker.view, session.head.sequence, overdue_result_sequence
        )
        self._submissions.append(Submission(session.index, node, submit))
