"""What the sessions of one process know about the leader, and which nodes they ask."""

import numpy as np

from gact.client.round_clock import RoundClock
from gact.core.config import NO_NODE
from gact.replication.messages.blocks import Certificates
from gact.replication.schedule import get_entered_round
from gact.replication.shared import SharedWork

WATCHED_VIEW_COUNT = 3


class LeaderTracker:
    def __init__(self, shared: SharedWork) -> None:
        self._shared = shared
        self.view = 1
        self.leader = shared.schedule.get_baseline_leader(1)
        self.homes = np.full(shared.config.session_count, NO_NODE)  # by session that has one
        self.clock = RoundClock(shared.config.round_interval_us)
        self.progress_round = 0  # the highest that is known to have committed a block
        self._watched_view = 0
        self._renewal_us = 0
        self._rotations: dict[tuple[int, str], int] = {}

    def adopt_certificates(self, now_us: int, certificates: Certificates) -> bool:
        """Return whether `certificates` are valid and enter a higher view."""
        if self._shared.config.views.get_view(get_entered_round(certificates)) <= self.view:
            return False
        entry = self._shared.verifier.check_certificates(certificates)
        if entry is None:
            return False
        self.view, self.leader = entry.view, entry.leader
        self.clock.record_certificate(now_us, entry.high_qc.round)
        if entry.round == entry.high_qc.round + 1:  # the previous view ended without a timeout
            self.progress_round = self.clock.certified_round
        return True

    def get_target(self, session: int) -> int:
        """Return the node that gets the session's requests."""
        home: int = self.homes.item(session)
        return self.leader if home == NO_NODE else home

    def get_fallback_leader(self) -> int:
        """Return the node that leads next if the current view times out."""
        return self._shared.schedule.get_baseline_leader(self.view + 1)

    def take_due_subscriptions(self, now_us: int) -> list[int]:
        """Return the baseline leaders of the next views that have no recent subscription.

        After a timeout the leader is the baseline one. If it is correct, it then announces its
        view itself, however many faulty leaders precede it.
        """
        last_view = self.view + WATCHED_VIEW_COUNT
        if now_us >= self._renewal_us:
            self._watched_view = 0
        elif self._watched_view == last_view:
            return []
        views = range(max(self._watched_view, self.view) + 1, last_view + 1)
        self._watched_view = last_view
        config = self._shared.config
        self._renewal_us = now_us + 2 * config.views.round_count * config.round_interval_us
        return [self._shared.schedule.get_baseline_leader(view) for view in views]

    def take_rotating_nodes(self, session: int, purpose: str, count: int = 1) -> list[int]:
        """Return the next `count` nodes of a rotation through all nodes.

        Periodic callers that shared one rotation could each get the same node every time.
        """
        node_count = self._shared.config.node_count
        start = self._rotations.get((session, purpose), session)
        stop = self._rotations[session, purpose] = start + min(count, node_count)
        # A prime stride above any node count is a permutation that scatters ranges of faulty ids.
        return [index * 2_654_435_761 % node_count for index in range(start, stop)]
