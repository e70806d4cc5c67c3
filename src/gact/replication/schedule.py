"""The leader and the timeout collectors of each view."""

from collections.abc import Iterable

from gact.core.config import NO_NODE, ClusterConfig
from gact.core.views import (
    RESERVED_VIEW_PERIOD,
    is_reserved_view,
)
from gact.crypto.bitmaps import count_nodes
from gact.crypto.hashing import hash_fields
from gact.replication.messages.blocks import Certificates

FIRST_COLLECTOR_COUNT = 3
NEAR_COLLECTOR_COUNT = 12
_COLLECTOR_WINDOW_SIZE = 4


def get_entered_round(certificates: Certificates) -> int:
    return (certificates.entry_tc or certificates.high_qc).round + 1


class LeaderSchedule:
    """Two round-robin orders drawn from the cluster seed: reserved views have their own."""

    def __init__(self, config: ClusterConfig) -> None:
        self._node_count = config.node_count
        self._f = config.f
        self._views = config.views
        self._open_order = _draw_permutation(config, "open")
        self._reserved_order = _draw_permutation(config, "reserved")
        self._replaced_leaders: dict[int, int] = {}  # by view

    def replace_leaders(self, first_view: int, leaders: Iterable[int]) -> None:
        """Give a simulation's fork another order. No node may have entered `first_view` yet."""
        self._replaced_leaders = dict(enumerate(leaders, first_view))

    def get_baseline_leader(self, view: int) -> int:
        if view in self._replaced_leaders:
            return self._replaced_leaders[view]
        reserved_count = view // RESERVED_VIEW_PERIOD
        if is_reserved_view(view):
            return self._reserved_order[reserved_count % self._node_count]
        return self._open_order[(view - reserved_count) % self._node_count]

    def encode_substitute(self, node: int) -> int:
        """Return the nominee that names `node` in place of a suspected baseline leader."""
        return self._node_count + node

    def is_substitute(self, nominee: int) -> bool:
        return self._node_count <= nominee < 2 * self._node_count

    def get_nominated_leader(self, view: int, nominee: int) -> int:
        """Return the leader of `view` if `nominee`, which may be NO_NODE, is elected."""
        return self.get_baseline_leader(view) if nominee == NO_NODE else nominee % self._node_count

    def get_elected_nominee(self, certificates: Certificates) -> int:
        """Return the nominee that leads the entered round, or NO_NODE.

        A majority names it in the QC that enters the view. In the view's other QCs, every correct
        voter endorses an elected leader and none endorses a baseline one. A quorum has more than f
        correct voters, so Byzantine voters can neither disown the election nor claim it.
        """
        qc = certificates.high_qc
        enters_view = self._views.ends_view(qc.round)
        threshold = self._node_count // 2 if enters_view else self._f
        if certificates.entry_tc is None and count_nodes(qc.endorsers) > threshold:
            return qc.nominee
        return NO_NODE

    def list_collectors(self, view: int, attempt: int) -> tuple[int, ...]:
        """Return the destinations of the `attempt`-th transmission of a timeout for `view`.

        From the third attempt on, one window cycles through the nearest collectors, so that nodes
        whose attempt counts differ after a long outage meet within three intervals. Another passes
        through all nodes, in case the nearest ones are all faulty.
        """
        distant: list[int] = []
        if attempt == 0:
            offsets = range(FIRST_COLLECTOR_COUNT)
        elif attempt == 1:
            offsets = range(FIRST_COLLECTOR_COUNT, 3 * FIRST_COLLECTOR_COUNT)
        else:
            size, start = _COLLECTOR_WINDOW_SIZE, attempt * _COLLECTOR_WINDOW_SIZE
            offsets = range(start % NEAR_COLLECTOR_COUNT, start % NEAR_COLLECTOR_COUNT + size)
            distant = [(view + start + index) % self._node_count for index in range(size)]
        near = [self.get_baseline_leader(view + 1 + offset) for offset in offsets]
        return tuple(dict.fromkeys(near + distant))

    def list_near_collectors(self, view: int) -> tuple[int, ...]:
        views = range(view + 1, view + 1 + NEAR_COLLECTOR_COUNT)
        return tuple(map(self.get_baseline_leader, views))

    def may_nominate(self, round_number: int, proposer: int, nominee: int) -> bool:
        """Whether the block of a view's last round may name `nominee` as an advised leader."""
        return (
            0 <= nominee < self._node_count
            and nominee != proposer
            and not is_reserved_view(self._views.get_view(round_number) + 1)
        )


def _draw_permutation(config: ClusterConfig, name: str) -> list[int]:
    return sorted(
        range(config.node_count), key=lambda node: hash_fields("order", name, config.seed, node)
    )
