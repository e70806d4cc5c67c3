"""Decides which home node gets each session's requests, while a process's sessions have homes."""

from collections.abc import Callable, Sequence

import numpy as np

from gact.arrays import IntArray
from gact.client import session_row
from gact.client.homes import SINGLE_COPY_DELAY_US, SINGLE_HOME_US, Home
from gact.client.leader_tracker import LeaderTracker
from gact.client.outbox import Outbox
from gact.client.session import Sessions
from gact.client.transfer_progress import Connections
from gact.core.config import NO_NODE
from gact.core.environment import NEVER
from gact.replication.mempool import submit_row
from gact.replication.messages.blocks import Header
from gact.state import request_row


class HomeRouting:
    """Groups have `homes` from the start or never. A separate client has one while it backs off."""

    def __init__(
        self,
        sessions: Sessions,
        tracker: LeaderTracker,
        outbox: Outbox,
        retry_interval_us: int,
        homes: Sequence[Home],
    ) -> None:
        self.homes = homes
        self.has_groups = bool(homes)
        self._sessions, self._tracker, self._outbox = sessions, tracker, outbox
        self._retry_interval_us = retry_interval_us
        self._spare_height = 0  # of the last acknowledged block that was not full
        for home in homes:
            tracker.homes[home.sessions] = home.node

    @property
    def needs_leaders(self) -> bool:
        """Whether some sessions have to learn of each view."""
        return not self.homes or any(
            home.leader != NO_NODE and home.is_following for home in self.homes
        )

    def follow_leader(self, now_us: int) -> bool:
        """A view has begun. Return whether sessions have to send their requests again."""
        rows, has_moved = self._sessions.rows, False
        for home in self.homes:
            if home.leader == NO_NODE or not home.is_following:
                continue
            waiting = home.sessions[rows[home.sessions, session_row.RETRY_US] < NEVER]
            if (rows[waiting, session_row.WAITING_US] < home.following_us).any():
                home.leader, home.change_us, has_moved = self._tracker.leader, now_us, True
                self._move_sessions(home.sessions, home.node)
            else:
                home.failure_count = 0
        return has_moved

    def take_home(self, now_us: int, sessions: IntArray, node_count: int) -> None:
        nodes = self._tracker.take_rotating_nodes(sessions.item(0), "homes", node_count)
        self.homes = [Home(sessions, nodes, now_us, now_us)]
        self._move_sessions(sessions, nodes[0])

    def record_reply(self, now_us: int, sender: int) -> bool:
        """Return whether sessions have to send their requests again."""
        has_moved = False
        for home in self.homes:
            if sender == home.node:
                home.answer_us = now_us
                if home.is_silent:
                    home.is_silent, has_moved = False, True
                    self._move_sessions(home.sessions, home.node)
        return has_moved

    def record_block(self, now_us: int, header: Header, is_cluster_busy: bool) -> bool:
        """The block is acknowledged. Return whether a separate client has left its home."""
        if not header.is_full:
            self._spare_height = max(self._spare_height, header.height)
        if not self.homes or self.has_groups:
            return False
        (home,) = self.homes
        if is_cluster_busy and now_us < home.start_us + SINGLE_HOME_US:
            return False
        self.homes = ()
        self._move_sessions(home.sessions, NO_NODE)
        return True

    def mark_submits(self, submits: IntArray) -> None:
        """Ask each node to forward. A query for results needs the redirects that a home omits."""
        homes = self._tracker.homes[submits[:, submit_row.SESSION]]
        is_home = submits[:, submit_row.NODE] == homes
        is_home &= submits[:, submit_row.OVERDUE_RESULT_SEQUENCE] == 0
        submits[:, submit_row.FORWARDING] = np.where(is_home, submit_row.HOME, submit_row.FORWARD)
        submits[:, submit_row.IS_CONTINUATION] = 0

    def check_home(
        self,
        now_us: int,
        home: Home,
        max_retry_us: int,
        connections: Connections | None,
        retry_session: Callable[[int, int], None],
    ) -> None:
        """The longest-waiting session retries for all. Congestion closes no connection."""
        rows, interval_us = self._sessions.rows, self._retry_interval_us
        overdue = home.sessions[rows[home.sessions, session_row.RETRY_US] <= now_us]
        if not len(overdue):
            return
        session = overdue.item(rows[overdue, session_row.WAITING_US].argmin())
        since_us = rows.item(session, session_row.WAITING_US)
        is_closed = connections and not connections.has_connection(session, home.node)
        due_us = home.compute_due_us(since_us, 2 * interval_us, 0 if is_closed else max_retry_us)
        oldest_us = since_us
        if self.has_groups:  # a copy ends a wait, but commits only the session's first request
            first = self._sessions.get_range(session, session_row.OPEN_COUNT).start
            oldest_us = self._sessions.requests.rows.item(first, request_row.SCHEDULED_US)
        if now_us >= due_us or home.is_omitted(now_us, oldest_us, self._spare_height):
            home.replace_node(now_us, oldest_us, self._tracker.progress_round)
            if self.has_groups and home.is_following:
                home.leader = self._tracker.leader
            self._move_sessions(home.sessions, home.node)
            due_us = NEVER
        if now_us >= max(home.copy_us, 0 if self.has_groups else since_us + SINGLE_COPY_DELAY_US):
            home.copy_us = now_us + max(interval_us, max_retry_us)
            retry_session(now_us, session)
            if self.has_groups:  # a running node answers with a redirect
                home.is_silent, home.probe_us = home.answer_us < home.probe_us, now_us
                self._outbox.add_submit(session, home.node)[submit_row.VIEW] = 0
        rows[overdue, session_row.RETRY_US] = min(now_us + interval_us, due_us)

    def _move_sessions(self, sessions: IntArray, node: int) -> None:
        """Let `sessions` send all their open requests, to `node` or else to the leader."""
        self._tracker.homes[sessions] = node
        for columns, value in (
            ((session_row.SENT_COUNT, session_row.OFFERED_COUNT), 0),
            ((session_row.HAS_UNSENT, session_row.HAS_NEW_LEADER), 1),
            ((session_row.RESUME_US, session_row.REFUSED_SEQUENCE), NEVER),
        ):
            self._sessions.rows[sessions[:, None], columns] = value
