"""The time that each use of advice provably cost a node between two of its evaluations."""

from typing import Any, Literal, NamedTuple, get_args

import numpy as np
from numpy.typing import NDArray

from gact.arrays import BoolArray, IntArray
from gact.checks.guard.rules import is_rule_enabled
from gact.checks.scanning.decisions import Decisions, NodeValues
from gact.evidence.manifest import Manifest

Use = Literal["longer-timeout", "shorter-timeout", "leader", "batch-limit", "peers"]
USES: tuple[Use, ...] = get_args(Use)


class Usage(NamedTuple):
    """One use, by evaluation."""

    losses_us: IntArray  # since the previous evaluation
    required_balances_us: IntArray | BoolArray  # 0 if the use is not in force; else at least 1


class LossMeter:
    def __init__(self, manifest: Manifest) -> None:
        spec = manifest.spec
        self._protocol = manifest.get_protocol()
        self._interval_us = spec.cluster.min_round_interval_ms * 1000
        self._needs_quorum = is_rule_enabled(spec.guard, "early-timeout-quorum")
        self._has_budgets = is_rule_enabled(spec.guard, "cost-budget")
        self._last_values = NodeValues(spec.cluster.node_count)

    def measure_losses(self, decisions: Decisions) -> dict[Use, Usage]:
        def get_previous(name: str, column: NDArray[Any]) -> NDArray[Any]:
            return decisions.shift_column(column, self._last_values[name])

        baselines_us = 1000 * decisions.baseline_timeouts_ms
        extensions_us = np.maximum(1000 * decisions.timeouts_ms - baselines_us, 0)
        is_shortened = 1000 * decisions.timeouts_ms < baselines_us
        baseline_limits = decisions.map_outcomes(lambda item: item.baseline_batch_limit)
        is_reduced = decisions.batch_limits < baseline_limits
        has_peers = decisions.match_outcomes(lambda item: len(item.peers) > 0)
        nominees = decisions.map_outcomes(lambda item: item.nominee)

        # Time before the round's start is pacing, and time beyond the timer is a pause.
        previous_baselines_us = get_previous("baseline", baselines_us)
        timers_us = previous_baselines_us + get_previous("extension", extensions_us)
        waits_us = np.minimum(decisions.elapsed_us, timers_us)
        rounds_us = decisions.previous_rounds_us
        np.minimum(waits_us, rounds_us, out=waits_us, where=rounds_us > 0)

        has_failed = ~decisions.is_certified & ~get_previous("timeout", decisions.is_timeout)
        is_premature = has_failed & decisions.match_observations(
            lambda item: (
                item.trigger == "timeout"
                and item.was_previous_leader_seen
                and (item.is_timeout_forced or not self._needs_quorum)
            )
        )
        is_next_round = decisions.rounds == get_previous("round", decisions.rounds) + 1
        slow_us = np.maximum(waits_us - self._protocol.slow_round_us, 0)
        # A budget charges an advised leader's failure at least the baseline timeout.
        failed_us = np.maximum(
            waits_us, previous_baselines_us * self._has_budgets * ~decisions.is_start
        )
        leader_us = np.where(
            decisions.is_certified, slow_us * is_next_round, failed_us * has_failed
        )
        is_endorsed = self._match_endorsed_leaders(decisions, get_previous("nominee", nominees))
        has_committed = decisions.has_committed & ~decisions.is_start
        is_full = has_committed & decisions.match_observations(lambda item: item.is_block_full)
        was_certified = get_previous("certified", decisions.is_certified)
        lacks_block = decisions.is_certified & was_certified & ~has_committed
        was_endorsed = get_previous("endorsed", is_endorsed)
        leader_us *= was_endorsed
        if self._protocol.view_round_count == 1:  # a leader commits during the next one's round
            is_commit_due = decisions.is_certified & is_next_round & was_endorsed
            is_withheld = lacks_block & get_previous("commit due", is_commit_due)
            leader_us += np.maximum(waits_us, self._interval_us) * is_withheld
        return {
            "longer-timeout": Usage(np.maximum(waits_us - previous_baselines_us, 0), extensions_us),
            "shorter-timeout": Usage(
                waits_us * (is_premature & get_previous("shortened", is_shortened)), is_shortened
            ),
            "leader": Usage(leader_us, nominees >= 0),
            "batch-limit": Usage(
                self._interval_us * (is_full & get_previous("reduced", is_reduced)), is_reduced
            ),
            "peers": Usage(waits_us * (lacks_block & get_previous("peers", has_peers)), has_peers),
        }

    def _match_endorsed_leaders(
        self, decisions: Decisions, previous_nominees: IntArray
    ) -> BoolArray:
        """Return the evaluations under an advised leader that the node itself had nominated."""
        get_view = self._protocol.get_view
        views = decisions.map_observations(lambda item: get_view(item.round))
        enters_view = views != decisions.shift_column(views, self._last_values["view"])
        was_nominated = decisions.fill_forward(
            (previous_nominees == decisions.leaders) & ~decisions.is_start,
            enters_view | decisions.is_start,
            self._last_values["nominated"],
        )
        return (was_nominated > 0) & decisions.match_observations(
            lambda item: item.is_leader_advised
        )
