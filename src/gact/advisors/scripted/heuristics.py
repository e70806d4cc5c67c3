"""The estimates behind the scripted advisor's "adaptive", "healthy" and "faulty" values.

A set of nodes is an integer mask, so that a call's cost hardly depends on the node count.
"""

from collections import deque
from functools import reduce
from operator import or_

import numpy as np
from msgspec import Struct

from gact.advisors.context import AdvisorContext
from gact.advisors.observation import Observation
from gact.arrays import IntArray
from gact.guard.omissions import SessionActivity, add_block, take_omission

_LEADER_COUNT = 24
_PEER_COUNT = 16
_PENALTY_ROUND_COUNT = 600
_RECOVERY_ROUND_COUNT = 12
_PEER_REFRESH_ROUND_COUNT = 16
_VOTER_ROUND_COUNT = 8  # a certificate lists only the first votes, so one absence means nothing
_PEAK_DECAY = 0.995  # per call


class Estimate(Struct, frozen=True):
    timeout_ms: int | None  # None leaves the value to the baseline controller
    batch_limit: int | None
    leaders: tuple[int, ...]
    peers: tuple[int, ...]
    faulty_nodes: tuple[int, ...]


class Estimator:
    """Only `Estimate.faulty_nodes` uses knowledge of the Byzantine set."""

    def __init__(self, context: AdvisorContext) -> None:
        self._context = context
        self._all_nodes = (1 << context.node_count) - 1
        self._peak_timeout_ms = self._peak_batch_limit = 0.0
        self._recovery_end_round = 0
        self._last_view = 0
        self._committed_height = 0
        self._sessions = SessionActivity()
        self._recent_voters: deque[int] = deque(maxlen=_VOTER_ROUND_COUNT)
        self._penalty_end_rounds: dict[int, int] = {}
        self._penalized = self._proven_leaders = 0
        self._healthy: int | None = None
        self._faulty_nodes: tuple[int, ...] = ()
        self._leaders: list[int] = []
        self._peers: list[int] = []

    def update_estimate(self, observation: Observation) -> Estimate:
        if observation.committed_height > self._committed_height:
            self._committed_height = observation.committed_height
            self._sessions = add_block(self._sessions, observation.block_session_counts)
        voters = int.from_bytes(observation.voters, "little")
        if observation.trigger == "qc":
            self._recent_voters.append(voters)
        self._rate_leaders(observation)
        healthy = int.from_bytes(observation.live_nodes, "little") & ~self._penalized
        self._update_leaders(healthy, voters)
        has_changed, self._healthy = healthy != self._healthy, healthy
        if has_changed:
            self._faulty_nodes = self._list_faulty_nodes(healthy)
        if (
            not self._peers
            or observation.round % _PEER_REFRESH_ROUND_COUNT == 0
            or (has_changed and not all(healthy >> node & 1 for node in self._peers))
        ):
            self._peers = _select_peers(observation, healthy & voters)
        return Estimate(
            timeout_ms=self._estimate_timeout_ms(observation),
            batch_limit=self._estimate_batch_limit(observation),
            leaders=tuple(self._leaders),
            peers=tuple(self._peers),
            faulty_nodes=self._faulty_nodes,
        )

    def _list_faulty_nodes(self, healthy: int) -> tuple[int, ...]:
        policy = self._context.policy
        length = max(policy.max_leader_order_length, policy.max_peer_count)
        unhealthy = _list_members(self._all_nodes & ~healthy)[:length].tolist()
        return tuple(dict.fromkeys((*self._context.byzantine_nodes[:length], *unhealthy)))[:length]

    def _estimate_timeout_ms(self, observation: Observation) -> int | None:
        """Stay a quarter above the guard's bound, and remember slow rounds longer than it does."""
        context = self._context
        self._peak_timeout_ms = max(self._peak_timeout_ms * _PEAK_DECAY, observation.min_timeout_ms)
        timeout_ms = max(int(self._peak_timeout_ms * 1.25), compute_batch_time_ms(context))
        return timeout_ms if timeout_ms < context.base_timeout_ms else None

    def _estimate_batch_limit(self, observation: Observation) -> int | None:
        """Twice the guard's recent peak bound, except while the backlog of a failed view drains."""
        if observation.trigger != "qc":
            self._recovery_end_round = observation.round + _RECOVERY_ROUND_COUNT
        peak = max(self._peak_batch_limit * _PEAK_DECAY, observation.min_batch_limit)
        self._peak_batch_limit = peak
        batch_limit = max(int(2 * peak), observation.backlog_count)
        is_recovering = observation.round < self._recovery_end_round
        if is_recovering or batch_limit >= observation.baseline_batch_limit:
            return None
        return batch_limit

    def _rate_leaders(self, observation: Observation) -> None:
        penalties = self._penalty_end_rounds
        for node in [node for node, end in penalties.items() if end < observation.round]:
            del penalties[node]
            self._penalized ^= 1 << node
        end_round = observation.round + _PENALTY_ROUND_COUNT
        outcomes = observation.leader_outcomes
        usual_us = max(
            min((item.duration_us for item in outcomes if not item.has_failed), default=0),
            self._context.view_round_count * self._context.round_interval_ms * 1000,
        )
        for outcome in outcomes:
            if outcome.view <= self._last_view:
                continue
            self._last_view = outcome.view
            self._sessions, has_censored = take_omission(self._sessions)
            if not 0 <= outcome.leader < self._context.node_count:
                continue
            if outcome.has_failed or has_censored or 2 * outcome.duration_us > 3 * usual_us:
                penalties[outcome.leader] = end_round
                self._penalized |= 1 << outcome.leader
            else:
                self._proven_leaders |= 1 << outcome.leader
                if outcome.leader not in self._leaders:
                    self._leaders.append(outcome.leader)

    def _update_leaders(self, healthy: int, voters: int) -> None:
        """Keep the order stable: guards that hold consecutive hints must pick the same nominee."""
        eligible, proven = healthy & reduce(or_, self._recent_voters, 0), self._proven_leaders
        leaders = [node for node in self._leaders if eligible >> node & 1]
        if len(leaders) < _LEADER_COUNT:
            candidates = healthy & voters & ~sum([1 << node for node in leaders])
            for nodes in filter(None, (candidates & proven, candidates & ~proven)):
                leaders += _list_members(nodes)[:_LEADER_COUNT].tolist()
        leaders.sort(key=lambda node: not proven >> node & 1)
        self._leaders = leaders[:_LEADER_COUNT]


def compute_batch_time_ms(context: AdvisorContext, batch_limit: int | None = None) -> int:
    """Return the shortest timeout that the rule "timeout-short-for-batch" accepts."""
    transfer_us = (batch_limit or context.baseline_batch_limit) * context.policy.command_cost_us
    return context.round_interval_ms + transfer_us // 1000


def _select_peers(observation: Observation, candidates: int) -> list[int]:
    """Spread the peers over the candidates, without the half whose fetches were slowest."""
    if not candidates:
        return []
    peers, samples_us = observation.nodes.decode_peer_delays()
    is_sample = (samples_us > 0) & (peers < observation.node_count)
    delays_us = np.zeros(observation.node_count, np.int64)
    np.maximum.at(delays_us, peers[is_sample], samples_us[is_sample])
    nodes = _list_members(candidates)
    fast = nodes[delays_us[nodes] <= np.sort(delays_us[nodes])[len(nodes) // 2]]
    spread = fast[:: max(1, len(fast) // _PEER_COUNT)][:_PEER_COUNT]
    return sorted(spread.tolist(), key=delays_us.item)


def _list_members(mask: int) -> IntArray:
    bitmap = np.frombuffer(mask.to_bytes((mask.bit_length() + 7) // 8, "little"), np.uint8)
    return np.unpackbits(bitmap, bitorder="little").nonzero()[0]
