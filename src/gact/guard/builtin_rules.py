"""The built-in forbid rules. None of them rejects the baseline's values."""

from msgspec import Struct

from gact.core.facts import Facts
from gact.core.hint import Hint
from gact.core.local import get_maximum, get_minimum
from gact.core.parameters import Parameters
from gact.core.views import SPAN_ROUND_COUNT


class _StatelessRule(Struct, frozen=True):
    initial_state = None

    def advance_state(self, state: None, facts: Facts, parameters: Parameters) -> None:
        return None


class TimeoutNearRoundTime(_StatelessRule, frozen=True):
    margin_percent: int
    min_timeout_ms: int

    def compute_bound(self, state: None, facts: Facts, baseline: Parameters) -> int:
        timeout_ms = facts.longest_round_ms * (100 + self.margin_percent) // 100
        return get_maximum(get_minimum(timeout_ms, baseline.timeout_ms), self.min_timeout_ms)

    def is_forbidden(self, state: None, hint: Hint, facts: Facts, baseline: Parameters) -> bool:
        timeout_ms = hint.timeout_ms
        return timeout_ms is not None and timeout_ms < self.compute_bound(state, facts, baseline)


class BatchBelowLoad(Struct, frozen=True):
    """The state has the command counts of the latest blocks, newest first."""

    margin_percent: int
    min_batch_limit: int
    initial_state = (0,)

    def advance_state(
        self, state: tuple[int, ...], facts: Facts, parameters: Parameters
    ) -> tuple[int, ...]:
        if facts.has_committed:
            return facts.block_command_count, *state[: SPAN_ROUND_COUNT - 1]
        return state

    def compute_bound(self, state: tuple[int, ...], facts: Facts, baseline: Parameters) -> int:
        """A leader's backlog includes its two uncommitted blocks. A full block hides the demand."""
        if facts.is_block_full:
            return baseline.batch_limit
        command_count = max(self.advance_state(state, facts, baseline))
        demand = command_count * (100 + self.margin_percent) // 100
        if facts.backlog_count > 2 * demand:  # only then does its value tell nodes apart
            demand = int(facts.backlog_count) // 2
        return max(min(demand, baseline.batch_limit), self.min_batch_limit)

    def is_forbidden(
        self, state: tuple[int, ...], hint: Hint, facts: Facts, baseline: Parameters
    ) -> bool:
        batch_limit = hint.batch_limit
        return batch_limit is not None and batch_limit < self.compute_bound(state, facts, baseline)


class TimeoutShortForBatch(_StatelessRule, frozen=True):
    round_interval_us: int
    command_cost_us: int

    def is_forbidden(self, state: None, hint: Hint, facts: Facts, baseline: Parameters) -> bool:
        timeout_ms = baseline.timeout_ms if hint.timeout_ms is None else hint.timeout_ms
        batch_limit = baseline.batch_limit if hint.batch_limit is None else hint.batch_limit
        batch_time_us = self.round_interval_us + batch_limit * self.command_cost_us
        return timeout_ms < batch_time_us // 1000 and (
            timeout_ms < baseline.timeout_ms or batch_limit > baseline.batch_limit
        )
