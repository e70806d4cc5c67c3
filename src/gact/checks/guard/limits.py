"""Checks that each limit withholds its part of an accepted hint."""

from collections.abc import Iterator

import numpy as np

from gact.checks.findings import Findings
from gact.checks.guard.hints import holds_anywhere
from gact.checks.guard.rules import is_rule_enabled
from gact.checks.scanning.decisions import Case, Decisions
from gact.evidence.manifest import Manifest


class LimitChecker:
    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        guard = manifest.spec.guard
        self._findings = findings
        self._protocol = manifest.get_protocol()
        self._guard = guard
        node_count = manifest.spec.cluster.node_count
        self._peer_slot_count = (min(guard.max_peer_count, node_count - 1) + 1) // 2
        self._is_timeout_held = np.zeros(node_count, np.int64)
        self._has_window = is_rule_enabled(guard, "congestion-window")
        self._has_signals = is_rule_enabled(guard, "early-timeout-quorum")
        self._has_heartbeats = is_rule_enabled(guard, "leader-heartbeat")

    def check_decisions(self, decisions: Decisions) -> None:
        decisions.check_cases(self._describe_problems, self._findings)
        if is_rule_enabled(self._guard, "timeout-hold"):
            self._check_timeout_holds(decisions)

    def _describe_problems(self, case: Case) -> Iterator[str]:
        for problem in self._find_problems(case):
            yield f"node {case.node} {problem}"
        for limit, value in self._find_ignored_limits(case):
            if is_rule_enabled(self._guard, limit):
                yield _describe_value(case.node, value, limit)

    def _find_ignored_limits(self, case: Case) -> Iterator[tuple[str, str]]:
        observation, outcome = case.observation, case.parameters
        baseline_ms = outcome.baseline_timeout_ms
        if observation.is_leader_advised and holds_anywhere(outcome.timeout_ms > baseline_ms):
            yield "advised-leader-timeout", f"timeout_ms = {outcome.timeout_ms}"
        if outcome.nominee in observation.recent_leaders:
            yield "recent-leader", f"the nominee {outcome.nominee}"
        if len(outcome.peers) > self._peer_slot_count:
            yield "peer-slots", f"{len(outcome.peers)} peers"

    def _check_timeout_holds(self, decisions: Decisions) -> None:
        has_failed = ~decisions.is_certified & ~decisions.is_start
        is_known = has_failed | decisions.has_committed | decisions.is_start
        is_held = decisions.fill_forward(has_failed, is_known, self._is_timeout_held) > 0
        is_advised = decisions.timeouts_ms != decisions.baseline_timeouts_ms
        for row in (is_held & is_advised).nonzero()[0]:
            value = f"timeout_ms = {decisions.timeouts_ms[row]}"
            message = _describe_value(decisions.nodes[row], value, "timeout-hold")
            self._findings.add_violation(message, decisions.times_us[row])

    def _find_problems(self, case: Case) -> Iterator[str]:
        observation, outcome = case.observation, case.parameters
        if observation.is_leader_advised:
            view = self._protocol.get_view(observation.round)
            if view % self._protocol.reserved_view_period == 0:
                yield f"follows the advised leader {observation.leader} in the reserved view {view}"
            if observation.trigger == "tc":
                yield f"follows the advised leader {observation.leader} after a timeout certificate"
        if self._has_window and outcome.window_bytes > outcome.baseline_window_bytes:
            yield (
                f"has window_bytes = {outcome.window_bytes} in force, but the congestion window "
                f"is {outcome.baseline_window_bytes} bytes"
            )
        baseline_ms = outcome.baseline_timeout_ms
        is_early = (outcome.timeout_ms < baseline_ms) & (outcome.binding_timeout_ms < baseline_ms)
        if self._has_signals and holds_anywhere(is_early):
            expiry_ms = np.maximum(outcome.timeout_ms, outcome.binding_timeout_ms)
            yield (
                f"abandons the view after {expiry_ms} ms without a quorum's signals, "
                f"but the baseline timeout is {baseline_ms} ms"
            )
        is_late = (outcome.timeout_ms > baseline_ms) & (outcome.binding_timeout_ms != baseline_ms)
        if self._has_heartbeats and holds_anywhere(is_late):
            yield (
                f"lets the leader be silent for {outcome.timeout_ms} ms, but the baseline timeout "
                f"is {baseline_ms} ms"
            )


def _describe_value(node: int, value: str, limit: str) -> str:
    return f"node {node} has {value} in force, which the limit {limit!r} must withhold"
