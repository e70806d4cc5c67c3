"""Evaluates a plug-in's forbid rules again, on facts that it rebuilds from the trace."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gact.arrays import IntArray
from gact.checks.findings import Findings
from gact.checks.guard.bounds import RoundTimeMeter, round_up_ms
from gact.checks.guard.hints import (
    DECODER_RULES,
    build_limited_hint,
    describe_illegal_hint,
    describe_limited_hint,
    describe_wrong_rejection,
    parse_hint,
)
from gact.checks.scanning.decisions import NO_NODE, Decisions
from gact.core.facts import Facts, RoundSample
from gact.core.hint import Hint
from gact.core.hint_fields import NUMBER_FIELDS
from gact.core.parameters import Parameters
from gact.evidence.entries import Observation, RecordedOutcome
from gact.evidence.manifest import Manifest
from gact.spec.plugins.loading import PluginLoader
from gact.spec.plugins.table import get_plugin_name

_STEP_BYTES = [(64 << octave) * factor for octave in range(20) for factor in (32, 38, 45, 54)]
_OBSERVED_FACT_NAMES = [
    name for name in Facts.__struct_fields__ if name in Observation.__struct_fields__
]


class _Inputs(NamedTuple):
    """Those of one evaluation, as integers."""

    observation_index: int
    outcome_index: int
    has_committed: int
    backlog_count: int
    duration_ms: int  # of the previous round; 0 if it is unknown or was not certified
    was_own_slow_round: int
    slow_round_ms: int
    longest_round_ms: int
    is_view_ended_early: int
    is_timer_late: int


class _NodeState(NamedTuple):
    rule_states: tuple[Any, ...]
    held_hint: bytes = b""


class PluginRuleChecker:
    """Raises InputError unless the user has consented to the plug-ins."""

    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        self._spec, self._protocol = manifest.spec, manifest.get_protocol()
        self._findings = findings
        plugins, cluster = self._spec.plugins, self._spec.cluster
        self._rules = {
            get_plugin_name(target): PluginLoader(plugins).create_plugin(target)
            for target in plugins.rules
        }
        self._initial_state = _NodeState(tuple(rule.initial_state for rule in self._rules.values()))
        self._states = [self._initial_state] * cluster.node_count
        self._baseline_timeouts_ms = np.zeros(cluster.node_count, np.int64)
        self._timers_ms = np.zeros(cluster.node_count, np.int64)
        self._is_timeout = np.zeros(cluster.node_count, np.bool_)
        self._meter = RoundTimeMeter(manifest)
        self._fast_round_ms = (
            max(cluster.base_timeout_ms, 5 * cluster.min_round_interval_ms, 4) // 4
        )

    def check_decisions(self, decisions: Decisions) -> None:
        """Evaluations with equal states and inputs share one call of each rule."""
        columns = self._list_input_columns(decisions)
        keys, bounds = _combine_columns(columns).tolist(), decisions.bounds.tolist()
        states = list(dict.fromkeys(self._states))
        state_indexes = {state: index for index, state in enumerate(states)}
        next_indexes: dict[int, dict[int, int]] = defaultdict(dict)  # by state index and key
        for node, state in enumerate(self._states):
            index = state_indexes[state]
            for row in range(bounds[node], bounds[node + 1]):
                if (next_index := next_indexes[index].get(keys[row])) is None:
                    inputs = _Inputs(*(column.item(row) for column in columns))
                    next_state = self._check_evaluation(decisions, row, states[index], inputs)
                    next_index = state_indexes.setdefault(next_state, len(states))
                    next_indexes[index][keys[row]] = next_index
                    if next_index == len(states):
                        states.append(next_state)
                index = next_index
            self._states[node] = states[index]

    def _check_evaluation(
        self, decisions: Decisions, row: int, state: _NodeState, inputs: _Inputs
    ) -> _NodeState:
        facts = self._build_facts(decisions.segment.entries[inputs.observation_index], inputs)
        node, outcome = decisions.nodes.item(row), decisions.get_outcome(row)
        try:
            state, problems = self._evaluate_rules(node, state, facts, outcome)
        except (Exception, SystemExit) as error:
            problems = [f"a plug-in's rule cannot be evaluated again: {error!r}"]
        for problem in problems:
            self._findings.add_violation(problem, decisions.times_us[row])
        return state

    def _evaluate_rules(
        self, node: int, state: _NodeState, facts: Facts, outcome: RecordedOutcome
    ) -> tuple[_NodeState, list[str]]:
        rule_states, held_hint = self._initial_state if facts.trigger == "start" else state
        rules = list(zip(self._rules.items(), rule_states, strict=True))
        parameters, baseline = _build_parameters(outcome)
        traced_rules = {record.raw: set(record.rules) for record in outcome.hints}
        applied = [record.raw for record in outcome.hints if record.verdict == "applied"]
        if applied or outcome.mode == "baseline" or "held-hint-forbidden" in outcome.limits:
            held_hint = applied[0] if applied else b""
        else:
            traced_rules.setdefault(held_hint, set())
        problems = []
        for raw, names in traced_rules.items():
            if names & DECODER_RULES or not (table := parse_hint(raw)):
                continue
            hint = msgspec.convert(table, Hint)
            for (name, _), rule_state in rules:
                is_forbidden = self._match_rule(name, rule_state, hint, facts, baseline)
                if is_forbidden and (not names or raw == held_hint):
                    problem = f"the forbid rule {name!r} matches"
                    problems.append(describe_illegal_hint(node, raw, problem))
                elif name in names and not is_forbidden:
                    problems.append(describe_wrong_rejection(node, raw, name))
        if table := build_limited_hint(held_hint, outcome):
            hint = msgspec.convert(table, Hint)
            problems += [
                describe_limited_hint(node, table, f"the forbid rule {name!r} matches")
                for (name, _), rule_state in rules
                if self._match_rule(name, rule_state, hint, facts, baseline)
            ]
        next_states = [rule.advance_state(item, facts, parameters) for (_, rule), item in rules]
        return _NodeState(tuple(next_states), held_hint), problems

    def _match_rule(self, name: str, *arguments: object) -> bool:
        """The trace lacks the text of an exception, so the note reports the first one."""
        try:
            return bool(self._rules[name].is_forbidden(*arguments))
        except (Exception, SystemExit) as error:
            note = f"the rule {name} raised {repr(error)[:200]}, which rejects the hint"
            self._findings.note = self._findings.note or note
            return True

    def _list_input_columns(self, decisions: Decisions) -> Sequence[NDArray[Any]]:
        """Return a column for each field of `_Inputs`."""
        guard, protocol = self._spec.guard, self._protocol
        rounds_us = decisions.previous_rounds_us * decisions.is_certified
        step_ms = max(self._spec.cluster.base_timeout_ms // 16, 1)
        is_slow = rounds_us > 1000 * self._fast_round_ms
        previous_leaders = decisions.map_observations(lambda item: item.previous_leader)
        baselines_ms = decisions.shift_column(
            decisions.map_outcomes(lambda item: item.baseline_timeout_ms),
            self._baseline_timeouts_ms,
        )
        timers_ms = decisions.shift_column(
            np.maximum(decisions.timeouts_ms, decisions.baseline_timeouts_ms), self._timers_ms
        )
        was_timeout = decisions.shift_column(decisions.is_timeout, self._is_timeout)
        return (
            decisions.observation_indexes,
            decisions.indexes,
            decisions.has_committed,
            decisions.varying_fields["backlog_count"].clip(
                2 * guard.batch_limit_envelope[0], 2 * guard.get_baseline_batch_limit()
            ),
            np.where(
                is_slow, round_up_ms(rounds_us, step_ms), self._fast_round_ms * (rounds_us > 0)
            ),
            is_slow & (previous_leaders == decisions.nodes),
            round_up_ms(rounds_us, protocol.round_time_step_ms)
            * (rounds_us > protocol.slow_round_us),
            self._meter.measure_longest_ms(decisions),
            decisions.match_observations(lambda item: item.is_timeout_forced)
            & (2 * decisions.previous_rounds_us < 1000 * baselines_ms),
            decisions.is_timeout & ~was_timeout & (decisions.previous_rounds_us > 1250 * timers_ms),
        )

    def _build_facts(self, observation: Observation, inputs: _Inputs) -> Facts:
        sample, size_bytes = None, observation.previous_block_bytes
        if size_bytes >= 0 and (inputs.duration_ms or observation.trigger == "tc"):
            index = (observation.round - 2) % self._protocol.view_round_count
            sample = RoundSample(
                size_step=max(bisect_right(_STEP_BYTES, size_bytes) - 1, 0),
                duration_ms=inputs.duration_ms,
                leader=observation.previous_leader,
                index=index if inputs.duration_ms else 0,
                is_own=bool(inputs.was_own_slow_round),
            )
        return Facts(
            **{name: getattr(observation, name) for name in _OBSERVED_FACT_NAMES},
            has_committed=bool(inputs.has_committed),
            backlog_count=inputs.backlog_count,
            round_sample=sample,
            slow_round_ms=inputs.slow_round_ms,
            longest_round_ms=inputs.longest_round_ms,
            is_view_ended_early=bool(inputs.is_view_ended_early),
            is_timer_late=bool(inputs.is_timer_late),
        )


def _combine_columns(columns: Sequence[NDArray[Any]]) -> IntArray:
    """Return keys that are equal exactly for equal rows. No value is negative."""
    keys = np.zeros(len(columns[0]), np.int64)
    for column in columns:
        radix = int(column.max(initial=0)) + 1
        if int(keys.max(initial=0)) * radix >= 1 << 62:
            keys = np.unique(keys, return_inverse=True)[1]
        keys = keys * radix + column
    return keys


def _build_parameters(outcome: RecordedOutcome) -> tuple[Parameters, Parameters]:
    """Return those in force, and the baseline's."""
    names = (name for name in Parameters.__struct_fields__ if name != "signal_timeout_ms")
    parameters = Parameters(**{name: getattr(outcome, name) for name in names})
    values = {field.name: getattr(outcome, field.baseline_name) for field in NUMBER_FIELDS}
    baseline = Parameters(0, 0, NO_NODE, (), outcome.baseline_window_bytes)
    return parameters, replace(baseline, **values)
