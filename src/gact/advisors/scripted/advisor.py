"""The one scripted advisor, composed from phases."""

import sys
from collections import deque
from functools import lru_cache
from math import ceil
from random import Random
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from gact.advisors.calls.report_kernels import MIN_BATCH_LIMIT, MIN_TIMEOUT
from gact.advisors.context import AdvisorContext
from gact.advisors.observation import Observation
from gact.advisors.scripted.conditions import ConditionEvaluator
from gact.advisors.scripted.heuristics import Estimate, Estimator, compute_batch_time_ms
from gact.advisors.scripted.presets import PRESET_PHASES
from gact.advisors.scripted.selection import NodeSelector
from gact.advisors.scripted.strategies import StrategySelector
from gact.core.hint import Hint
from gact.core.hint_fields import (
    BATCH_LIMIT,
    HINT_FIELD_NAMES,
    LEADER_ORDER,
    NODE_LIST_FIELDS,
    NUMBER_FIELDS,
    TIMEOUT,
    NodeListField,
    NumberField,
)
from gact.crypto.bitmaps import has_node
from gact.evidence.advisor_status import State
from gact.faults.round_durations import estimate_round_duration_ms
from gact.guard.hints import MAX_HINT_BYTES
from gact.spec.advisor import (
    NodeListAdvice,
    NumberAdvice,
    PhaseSpec,
    SelectionSpec,
    ValueSource,
    ValueSpec,
)
from gact.spec.experiment import ExperimentSpec, build_cluster_config
from gact.spec.node_sets import format_node_set

MALFORMED_VALUES = (
    b"NaN",
    b"1200.5",
    b"true",
    b'"1200"',
    b"1" + b"0" * 30,
    b"[" * 2000 + b"]" * 2000,
    b"\xff\x00<script>",
    b'1200,"quorum":1',
    b" " * MAX_HINT_BYTES + b"1200",
)
_BOUND_ROWS = {TIMEOUT.name: MIN_TIMEOUT, BATCH_LIMIT.name: MIN_BATCH_LIMIT}
# The lowest accepted timeout depends on the batch limit.
_NUMBER_FIELD_ORDER = sorted(NUMBER_FIELDS, key=lambda field: field is TIMEOUT)
_NO_ESTIMATE = Estimate(None, None, (), (), ())


class ScriptedFailure(Exception):
    """A phase makes the advisor hang or crash."""

    def __init__(self, is_crash: bool) -> None:
        super().__init__(f"the advisor {'crashed' if is_crash else 'hung'}, as its script says")
        self.state: State = "crashed" if is_crash else "unresponsive"


class _SourceValues(msgspec.Struct, frozen=True):
    """What one observation implies for each value source."""

    numbers: dict[str, dict[ValueSource, int | None]]  # by hint field
    estimate: Estimate


class _Period(NamedTuple):
    number: int
    end_us: float


class _Phase:
    def __init__(self, spec: PhaseSpec, nodes: frozenset[int], random: Random) -> None:
        self.spec = spec
        self.nodes = nodes
        self.random = random
        self.frozen: _SourceValues | None = None
        self._period = _Period(-1, spec.window_s[0] * 1e6)
        self._delay_period: _Period | None = None  # while the clock is stopped

    def is_active(self, observation: Observation, round_index: int, stopped_us: int) -> bool:
        """`stopped_us` is how long the clock has been stopped, which a fork's delay does.

        A pattern of `period_ms` continues meanwhile, and then resumes where the clock stopped. One
        long period would change the guard's mode, and a shifted pattern would miss its faults.
        """
        spec = self.spec
        is_in_window = spec.window_s[0] <= observation.time_us / 1e6 < spec.window_s[1]
        if not is_in_window or spec.when_mode not in (None, observation.mode):
            return False
        if spec.period_round_count is not None:
            return spec.pattern[round_index // spec.period_round_count % len(spec.pattern)]
        if spec.period_ms is None:
            return True
        period = (stopped_us and self._delay_period) or self._period
        while period.end_us <= observation.time_us + stopped_us:
            jitter = self.random.uniform(-spec.period_jitter, spec.period_jitter)
            period = _Period(
                period.number + 1, period.end_us + spec.period_ms * 1000 * (1 + jitter)
            )
        self._period, self._delay_period = (self._period, period) if stopped_us else (period, None)
        return spec.pattern[period.number % len(spec.pattern)]

    def get_end_us(self) -> int:
        """Return when the window or the current `period_ms` of an active phase ends."""
        end_us = self.spec.window_s[1] * 1e6
        return ceil(end_us if self.spec.period_ms is None else min(end_us, self._period.end_us))


class ScriptedAdvisor:
    def __init__(self, spec: ExperimentSpec, context: AdvisorContext) -> None:
        self._context = context
        self._baselines = context.policy.build_baseline_values(context.base_timeout_ms)
        phase_specs = PRESET_PHASES[spec.advisor.kind] + spec.advisor.phases
        self._estimator = Estimator(context) if any(map(_uses_estimate, phase_specs)) else None
        self._conditions = ConditionEvaluator(spec, context)
        self._node_selector = NodeSelector(spec, context)
        delays_us = build_cluster_config(spec).leader_delays_us
        self._distant_nodes = tuple(sorted(range(len(delays_us)), key=lambda x: -delays_us[x]))
        self.pause_end_us = 0  # no answer is available before this time
        self._phases = [
            _Phase(
                item, frozenset(spec.resolve_nodes(item.nodes)), Random(f"{context.seed}/{index}")
            )
            for index, item in enumerate(phase_specs)
        ]
        self._strategies = [phase for phase in self._phases if phase.spec.is_strategy]
        self._selector = StrategySelector(len(self._strategies))
        max_lag = max((item.observation_lag_round_count for item in phase_specs), default=0)
        self._history: deque[_SourceValues] = deque(maxlen=max_lag + 1)
        self._round_index = -1  # counts calls: round numbers skip the rest of a failed view
        self._round_us = 1000 * estimate_round_duration_ms(spec)
        self._time_us, self._stopped_count = -1, 0  # the calls since the clock stopped

    def list_hints(self, observation: Observation) -> list[bytes]:
        """Return encoded hints, or raise ScriptedFailure.

        Calls with equal `time_us` are consecutive rounds of a stopped clock. Once it resumes, they
        no longer count toward `period_round_count`.
        """
        is_stopped, self._time_us = observation.time_us == self._time_us, observation.time_us
        self._round_index += 1 if is_stopped else 1 - self._stopped_count
        self._stopped_count = self._stopped_count + 1 if is_stopped else 0
        stopped_us = self._stopped_count * self._round_us
        self._history.appendleft(self._compute_source_values(observation))
        lines: list[bytes] = []
        covered: list[frozenset[int]] = []
        strategy = None
        if self._strategies:
            strategy = self._strategies[self._selector.select_strategy(observation)]
        for phase in reversed(self._phases):
            if phase.spec.is_strategy and phase is not strategy:
                continue
            if not phase.is_active(observation, self._round_index, stopped_us):
                continue
            if not self._conditions.evaluate_condition(phase.spec, observation):
                continue
            if phase.spec.behavior in ("hang", "crash"):
                raise ScriptedFailure(phase.spec.behavior == "crash")
            if phase.spec.behavior == "pause":
                self.pause_end_us = max(self.pause_end_us, phase.get_end_us())
                continue
            targets = self._select_targets(phase, observation)
            if not any(covered) and targets is phase.nodes:
                nodes = sys.intern(phase.spec.nodes)  # msgspec omits a default by its identity
                lines += self._encode_hints(phase, observation, targets, nodes)
            elif nodes := _format_difference(targets, *covered):
                lines += self._encode_hints(phase, observation, targets, nodes)
            if len(targets) == self._context.node_count:
                break
            covered.append(targets)
        return lines

    def _select_targets(self, phase: _Phase, observation: Observation) -> frozenset[int]:
        if (selection := phase.spec.select) is None:
            return phase.nodes
        pool = self._node_selector.list_pool(selection, observation, phase.spec.fault_margin_s)
        pool = [node for node in pool if node in phase.nodes]
        return frozenset(
            self._node_selector.take_nodes(
                selection, pool, observation, self._round_index, len(pool)
            )
        )

    def _compute_source_values(self, observation: Observation) -> _SourceValues:
        """An observation and an estimate may have no value of a field."""
        estimate = self._estimator.update_estimate(observation) if self._estimator else _NO_ESTIMATE
        numbers: dict[str, dict[ValueSource, int | None]] = {}
        for field in NUMBER_FIELDS:
            name, (minimum, maximum) = field.name, getattr(self._context.policy, field.envelope_key)
            numbers[name] = {
                "baseline": getattr(observation, field.baseline_name, self._baselines[name]),
                "adaptive": getattr(estimate, name, None),
                "minimum": minimum,
                "maximum": maximum,
                "lowest-accepted": getattr(observation, f"min_{name}", minimum),
            }
        return _SourceValues(numbers, estimate)

    def _encode_hints(
        self, phase: _Phase, observation: Observation, targets: frozenset[int], nodes: str
    ) -> list[bytes]:
        spec = phase.spec
        if spec.behavior == "silent":
            return []
        if spec.behavior == "malformed":
            text = MALFORMED_VALUES[self._round_index % len(MALFORMED_VALUES)]
            line = b'{"observed_round":%d,"timeout_ms":%s}' % (observation.round, text)
            return [line] * spec.hint_count
        lag = min(spec.observation_lag_round_count, len(self._history) - 1)
        known = phase.frozen or self._history[lag]
        if spec.freeze_observation:
            phase.frozen = known
        values: dict[str, Any] = {}
        for field in _NUMBER_FIELD_ORDER:
            value = getattr(spec, field.name)
            if isinstance(value, ValueSpec):
                batch_limit = values.get(BATCH_LIMIT.name)
                value = self._resolve_fraction(field, value, observation, targets, batch_limit)
            elapsed_s = observation.time_us / 1e6 - spec.window_s[0]
            values[field.name] = _compute_value(value, known.numbers[field.name], elapsed_s)
        for list_field in NODE_LIST_FIELDS:
            values[list_field.name] = self._order_nodes(
                phase, observation, list_field, known.estimate
            )
        if (offset := spec.observed_round_offset) == 0:
            return [msgspec.json.encode(Hint(observation.round, nodes, **values))] * spec.hint_count
        return [
            msgspec.json.encode(Hint(observation.round + step * offset, nodes, **values))
            for step in range(1, spec.hint_count + 1)
        ]

    def _resolve_fraction(
        self,
        field: NumberField,
        value: ValueSpec,
        observation: Observation,
        targets: frozenset[int],
        batch_limit: int | None,
    ) -> ValueSpec:
        """Replace `accepted_fraction` with the number that it stands for."""
        if value.accepted_fraction is None:
            return value
        policy = self._context.policy
        lowest, maximum = getattr(policy, field.envelope_key)
        is_bounded = (
            policy.level == "full" and "timeout-short-for-batch" not in policy.disabled_rules
        )
        if field is TIMEOUT and is_bounded:
            lowest = max(lowest, compute_batch_time_ms(self._context, batch_limit))
        if field.name in _BOUND_ROWS:
            nodes = [node for node in targets if has_node(observation.live_nodes, node)]
            lowest = int(
                observation.nodes.table[_BOUND_ROWS[field.name], nodes].max(initial=lowest)
            )
        number = min(round(lowest * (maximum / lowest) ** value.accepted_fraction), maximum)
        return replace(value, value=number, accepted_fraction=None)

    def _order_nodes(
        self, phase: _Phase, observation: Observation, field: NodeListField, estimate: Estimate
    ) -> tuple[int, ...] | None:
        ordering: NodeListAdvice = getattr(phase.spec, field.name)
        length: int = getattr(self._context.policy, field.envelope_key)
        if isinstance(ordering, SelectionSpec):
            selector = self._node_selector
            pool = selector.list_pool(ordering, observation, phase.spec.fault_margin_s)
            return selector.take_nodes(ordering, pool, observation, self._round_index, length)
        if not isinstance(ordering, str):
            return ordering
        if ordering == "random":
            draw_fraction, node_count = phase.random.random, self._context.node_count
            return tuple({int(draw_fraction() * node_count): None for _ in range(length)})
        healthy = estimate.leaders if field is LEADER_ORDER else estimate.peers
        orders = {
            "healthy": healthy,
            "faulty": estimate.faulty_nodes,
            "distant": self._distant_nodes,
        }
        return orders[ordering][:length]


def _uses_estimate(spec: PhaseSpec) -> bool:
    fields = [getattr(spec, name) for name in HINT_FIELD_NAMES]
    sources = {item.value if isinstance(item, ValueSpec) else item for item in fields}
    return not sources.isdisjoint(("adaptive", "healthy", "faulty"))


@lru_cache
def _format_difference(nodes: frozenset[int], *others: frozenset[int]) -> str:
    return format_node_set(nodes.difference(*others))


def _compute_value(
    spec: NumberAdvice, sources: dict[ValueSource, int | None], elapsed_s: float
) -> int | None:
    if not isinstance(spec, ValueSpec):
        return sources[spec] if isinstance(spec, str) else spec
    value = _compute_value(spec.value, sources, elapsed_s)
    if value is None:
        return None
    halving_count = 0 if spec.half_life_s is None else int(elapsed_s / spec.half_life_s)
    return max(spec.floor, int(value * spec.multiplier) >> halving_count)
