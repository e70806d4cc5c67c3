"""Connects a learned policy to observations and hints. It needs only the standard library.

The Gymnasium environment and `PolicyAdvisor` use the same adapter, so a policy sees the same
features, and its actions become the same hints, in training and in both runtimes.
"""

from __future__ import annotations

from collections.abc import Mapping
from math import isfinite, log1p
from typing import Any

from gact.advisors.api import Advisor, Record

FEATURE_NAMES = (
    "is_timeout",
    "is_view_change",
    "is_advised_mode",
    "is_leader_live",
    "is_block_full",
    "view_progress",
    "live_fraction",
    "failed_view_fraction",
    "advised_view_fraction",
    "previous_round_time",
    "timeout",
    "baseline_timeout",
    "min_timeout",
    "oldest_pending_age",
    "client_latency",
    "oldest_client_wait",
    "batch_limit",
    "min_batch_limit",
    "block_command_count",
    "backlog_count",
    "waiting_count",
    "offered_rate",
    "acknowledged_rate",
)
MAX_FEATURE = 10.0
ACTION_NAMES = ("timeout_ms", "batch_limit", "leader_order", "peers")
_ORDER_LENGTH = 16


class PolicyAdapter:
    """One instance serves one episode or run. docs/guide/training.md has the default spaces."""

    def __init__(self, context: Record) -> None:
        self.context = context
        self._view_costs: dict[int, int] = {}  # of each leader's last view; 0 if it was fast

    def build_spaces(self) -> tuple[Any, Any]:
        """Return the observation space and the action space. Only the environment calls this."""
        from gymnasium.spaces import Box

        return Box(0, MAX_FEATURE, (len(FEATURE_NAMES),)), Box(-1, 1, (len(ACTION_NAMES),))

    def compute_features(self, observation: Mapping[str, Any]) -> Any:
        """Return a member of the observation space. `observation` may be an exported row."""
        clients, views = observation["clients"] or {}, observation["leader_outcomes"]
        round_count = self.context.view_round_count
        fractions = (
            observation["trigger"] == "timeout",
            observation["trigger"] == "tc",
            observation["mode"] == "advised",
            observation["leader"] in observation["live_nodes"],
            observation["is_block_full"],
            (observation["round"] - 1) % round_count / max(round_count - 1, 1),
            len(observation["live_nodes"]) / observation["node_count"],
            sum(view["has_failed"] for view in views) / max(len(views), 1),
            sum(view["was_advised"] for view in views) / max(len(views), 1),
        )
        durations_ms = (
            observation["previous_round_us"] / 1000,
            observation["timeout_ms"],
            observation["baseline_timeout_ms"],
            observation["min_timeout_ms"],
            observation["oldest_pending_age_us"] / 1000,
            *(clients.get(name, 0) / 1000 for name in ("latency_us", "oldest_wait_us")),
        )
        counts = (
            observation["batch_limit"],
            observation["min_batch_limit"],
            observation["block_command_count"],
            observation["backlog_count"],
            clients.get("waiting_count", 0),
            clients.get("offered_per_s", 0),
            clients.get("acknowledged_per_s", 0),
        )
        ratios = [value / self.context.base_timeout_ms for value in durations_ms]
        ratios += [value / self.context.baseline_batch_limit for value in counts]
        return [*map(float, fractions), *(min(log1p(max(x, 0)), MAX_FEATURE) for x in ratios)]

    def build_hints(self, action: Any, observation: Record) -> Any:
        """Return what `Advisor.advise` returns, for a member of the action space."""
        values = [float(value) for value in action]
        if len(values) != len(ACTION_NAMES) or not all(map(isfinite, values)):
            raise ValueError(f"action = {values}: expected finite numbers for {ACTION_NAMES}")
        timeout, batch, leaders, peers = (min(max(value, -1), 1) for value in values)
        policy = self.context.policy
        batch_limit = _interpolate_value(
            batch,
            observation.min_batch_limit,
            observation.baseline_batch_limit,
            policy.batch_limit_envelope[1],
        )
        batch_time_ms = (
            self.context.round_interval_ms + batch_limit * policy.command_cost_us // 1000
        )
        hint: dict[str, Any] = {"batch_limit": batch_limit}
        if timeout:  # the baseline's value may change before the guards evaluate the hint
            hint["timeout_ms"] = _interpolate_value(
                timeout,
                max(observation.min_timeout_ms, batch_time_ms),
                observation.baseline_timeout_ms,
                policy.timeout_envelope_ms[1],
            )
        ranking = self._rank_nodes(observation)[:_ORDER_LENGTH]
        if leaders > 0:
            hint["leader_order"] = ranking[: policy.max_leader_order_length]
        if peers > 0:
            hint["peers"] = ranking[: policy.max_peer_count]
        return hint

    def _rank_nodes(self, observation: Record) -> list[int]:
        """The costs are coarse, because most guards must hold the same order."""
        slow_us = 1500 * self.context.view_round_count * max(self.context.round_interval_ms, 1)
        for view in observation.leader_outcomes:
            self._view_costs[view.leader] = view.duration_us // slow_us + 1000 * view.has_failed
        return sorted(observation.live_nodes, key=lambda node: self._view_costs.get(node, 0))


def _interpolate_value(position: float, lowest: int, baseline: int, highest: int) -> int:
    """Map -1, 0 and 1 to the three values. The guards' bound moves, so stay a quarter above it."""
    limit = min(1.25 * lowest, baseline) if position < 0 else highest
    return round(float(baseline * (limit / baseline) ** abs(position)))


class PolicyAdvisor(Advisor):
    """A subclass loads its model in `setup`, which must call this one's."""

    adapter_type: type[PolicyAdapter] = PolicyAdapter

    def setup(self, context: Record) -> None:
        self.adapter = self.adapter_type(context)

    def select_action(self, features: Any) -> Any:
        raise NotImplementedError(f"{type(self).__name__} must define select_action(features)")

    def advise(self, observation: Record) -> Any:
        action = self.select_action(self.adapter.compute_features(observation))
        return self.adapter.build_hints(action, observation)
