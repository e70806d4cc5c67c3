"""Derives the parameters from an accepted hint. A limit is traced, and is never a miss."""

from collections.abc import Callable
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from gact.core.config import NO_NODE
from gact.core.facts import Facts
from gact.core.hint import Hint
from gact.core.hint_fields import (
    BATCH_LIMIT,
    HINT_FIELDS,
    LEADER_ORDER,
    NUMBER_FIELDS,
    PEERS,
    TIMEOUT,
)
from gact.core.hint_words import Shape
from gact.core.local_parameters import LocalPeers
from gact.core.parameters import UNLIMITED_BYTES, Parameters
from gact.core.views import is_reserved_view
from gact.crypto.bitmaps import has_node
from gact.guard.budgets import Balances, limit_extension_ms
from gact.guard.hints import ReceivedHint
from gact.guard.policy import Policy
from gact.guard.rules import RuleInputs
from gact.spec.guard import OptionalRule

_NO_SHAPE = Shape()
_LEADER_ROUND_FACTOR = 2


class Allowance(Struct, frozen=True):
    """The node's exact values. A limit reads one only if the hint needs it."""

    balances_us: Balances
    recent_voters: bytes  # a bitmap
    has_failed_recently: Callable[[int], bool]  # of a nominee
    is_session_absent: bool = False


class LimitedHint(Struct, frozen=True, gc=False):
    parameters: Parameters
    limits: tuple[str, ...] = ()  # the sorted names of those that withheld a value
    silent_nodes: tuple[int, ...] = ()  # the nominees that "silent-nominee" withheld


def apply_hint(
    policy: Policy,
    hint: Hint,
    facts: Facts,
    baseline: Parameters,
    is_timeout_held: bool,
    allowance: Allowance,
    shape: Shape = _NO_SHAPE,
) -> LimitedHint:
    """`shape` names the local integers of `hint`. Only their parameters are local integers too."""
    limiter = _Limiter(policy, facts, baseline, is_timeout_held, allowance, shape, set(), [])
    values: dict[str, Any] = {}
    for field in HINT_FIELDS:
        if (value := getattr(hint, field.name)) is not None:
            limit_value = _LIMIT_METHODS.get(field.name)
            values |= limit_value(limiter, value) if limit_value else {field.parameter: value}
    return LimitedHint(
        replace(baseline, **values), tuple(sorted(limiter.limits)), tuple(limiter.silent_nodes)
    )


def review_limited_hint(
    received: ReceivedHint, limited: LimitedHint, rules: RuleInputs
) -> LimitedHint:
    """Limits change each field alone, so the result can be one that a forbid rule rejects."""
    if received.hint is None or not limited.limits:
        return limited
    values = {
        field.name: value
        for field in NUMBER_FIELDS
        if (advised := getattr(received.hint, field.name)) is not None
        and advised != (value := getattr(limited.parameters, field.name))
    }
    if received.hint.peers and received.hint.peers != limited.parameters.peers:
        values[PEERS.name] = limited.parameters.peers or None
    if values and rules.match_rules(replace(received, hint=replace(received.hint, **values))):
        limits = tuple(sorted((*limited.limits, "limited-hint-forbidden")))
        return replace(limited, parameters=rules.baseline, limits=limits)
    return limited


def limit_advised_leader(policy: Policy, facts: Facts, parameters: Parameters) -> Parameters:
    """An advised leader has to keep the pace of the recent rounds, or the node signals.

    This holds in either mode: signals need a quorum, so an advisor could otherwise disable them by
    making a few nodes fall back. journal/onset-harms.md has the measurements.
    """
    if not facts.is_leader_advised or "advised-leader-timeout" not in policy.enabled_rules:
        return parameters
    return replace(parameters, signal_timeout_ms=_LEADER_ROUND_FACTOR * facts.longest_round_ms)


class _Limiter(Struct):
    """Turns advised values into parameters, by name, and collects the limits that bind."""

    policy: Policy
    facts: Facts
    baseline: Parameters
    is_timeout_held: bool
    allowance: Allowance
    shape: Shape
    limits: set[str]
    silent_nodes: list[int]

    def check_limit(self, name: OptionalRule, holds: bool) -> bool:
        is_binding = holds and name in self.policy.enabled_rules
        if is_binding:
            self.limits.add(name)
        return is_binding

    def check_budget(self, balance_us: int) -> bool:
        return self.check_limit("cost-budget", balance_us <= 0)

    def limit_timeout(self, timeout_ms: int) -> dict[str, int]:
        policy, baseline_ms = self.policy, self.baseline.timeout_ms
        balances_us = self.allowance.balances_us
        if timeout_ms == baseline_ms or self.check_limit("timeout-hold", self.is_timeout_held):
            timeout_ms = baseline_ms
        elif timeout_ms < baseline_ms:
            if self.check_budget(balances_us.shorter_timeout):
                timeout_ms = baseline_ms
        elif self.check_limit("advised-leader-timeout", self.facts.is_leader_advised):
            timeout_ms = baseline_ms
        elif "cost-budget" in policy.enabled_rules:
            extension_ms = timeout_ms - baseline_ms
            allowed_ms = limit_extension_ms(policy, extension_ms, balances_us.longer_timeout)
            if TIMEOUT.name not in self.shape.number_names:
                allowed_ms = int(allowed_ms)
            self.check_limit("cost-budget", allowed_ms < extension_ms)
            timeout_ms = baseline_ms + allowed_ms
        if timeout_ms == baseline_ms:
            return {}
        rule = "early-timeout-quorum" if timeout_ms < baseline_ms else "leader-heartbeat"
        binding_ms = baseline_ms if rule in policy.enabled_rules else timeout_ms
        return {"timeout_ms": timeout_ms, "binding_timeout_ms": binding_ms}

    def limit_batch(self, batch_limit: int) -> dict[str, int]:
        baseline_limit, window_bytes = self.baseline.batch_limit, self.baseline.window_bytes
        balance_us = self.allowance.balances_us.batch
        # The balance comes first, because it tells fewer nodes apart.
        if self.check_limit("cost-budget", balance_us <= 0 and batch_limit < baseline_limit):
            batch_limit = baseline_limit
        if "congestion-window" not in self.policy.enabled_rules:
            return {"batch_limit": batch_limit, "window_bytes": UNLIMITED_BYTES}
        if self.facts.was_previous_block_full and window_bytes < self.policy.window.max_bytes:
            self.limits.add("congestion-window")
        return {"batch_limit": batch_limit}

    def limit_leader_order(self, leader_order: tuple[int, ...]) -> dict[str, int]:
        return {"nominee": self.select_nominee(leader_order)}

    def select_nominee(self, leader_order: tuple[int, ...]) -> int:
        leader = self.facts.leader
        if leader_order.count(leader) == len(leader_order):
            return NO_NODE
        if is_reserved_view(self.policy.views.get_view(self.facts.round) + 1):
            self.limits.add("reserved-view")
            return NO_NODE
        if self.check_budget(self.allowance.balances_us.leader):
            return NO_NODE
        may_be_censored = self.facts.is_leader_advised and self.allowance.is_session_absent
        if self.check_limit("session-absent", may_be_censored):
            return NO_NODE
        for node in leader_order:
            if node != leader and not self.check_nominee(node):
                return node
        return NO_NODE

    def check_nominee(self, node: int) -> bool:
        """Return whether a limit withholds `node`."""
        if self.check_limit("recent-leader", node in self.facts.recent_leaders):
            return True
        if self.check_limit("silent-nominee", not has_node(self.allowance.recent_voters, node)):
            self.silent_nodes.append(node)
            return True
        # Without the envelope, `node` may be no member.
        return "failed-nominee" in self.policy.enabled_rules and self.check_limit(
            "failed-nominee", self.allowance.has_failed_recently(node)
        )

    def limit_peers(self, peers: tuple[int, ...]) -> dict[str, tuple[int, ...]]:
        if not peers or self.check_budget(self.allowance.balances_us.peers):
            return {}
        slot_count = (min(self.policy.spec.max_peer_count, self.policy.node_count - 1) + 1) // 2
        is_too_long = self.check_limit("peer-slots", len(peers) > slot_count)
        peers = peers[:slot_count] if is_too_long else peers
        return {"peers": LocalPeers(peers) if self.shape.peer_count else peers}


_LIMIT_METHODS: dict[str, Callable[[_Limiter, Any], dict[str, Any]]] = {
    TIMEOUT.name: _Limiter.limit_timeout,
    BATCH_LIMIT.name: _Limiter.limit_batch,
    LEADER_ORDER.name: _Limiter.limit_leader_order,
    PEERS.name: _Limiter.limit_peers,
}
"""The value of any other field takes effect as advised."""
