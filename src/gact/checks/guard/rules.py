"""The checkers' own evaluation of the envelopes and the forbid rules."""

import operator
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from gact.arrays import IntArray
from gact.checks.scanning.decisions import Case, Decisions
from gact.core.hint_fields import NODE_LIST_FIELDS, NUMBER_FIELDS
from gact.spec.comparisons import Comparison, parse_comparison
from gact.spec.experiment import ExperimentSpec
from gact.spec.guard import GuardSpec

_OPERATORS: dict[str, Callable[[Any, Any], Any]] = {
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
    "==": operator.eq,
    "!=": operator.ne,
    "in": lambda item, items: _match_members(item, items),
    "not in": lambda item, items: ~_match_members(item, items),
}


def is_rule_enabled(guard: GuardSpec, rule: str) -> bool:
    return guard.level == "full" and rule not in guard.disabled_rules


class HintRules:
    def __init__(self, spec: ExperimentSpec) -> None:
        self._guard = guard = spec.guard
        self._cluster = spec.cluster
        self._ranges, self._max_lengths = (
            [(field.rule, field.name, getattr(guard, field.envelope_key)) for field in fields]
            for fields in (NUMBER_FIELDS, NODE_LIST_FIELDS)
        )
        self._operator_rules = {
            rule.name: [parse_comparison(text) for text in rule.when]
            for rule in guard.forbid
            if is_rule_enabled(guard, rule.name)
        }

    def match_hint(
        self,
        decisions: Decisions,
        case: Case,
        hint: dict[str, Any],
        quantifier: Callable[[Any], bool],
    ) -> Iterator[tuple[str, str]]:
        """Yield the name and a description of each rule but "late" that rejects `hint`.

        `quantifier` tells whether a rule must match in any or in all of the case's evaluations.
        """
        if hint["observed_round"] > case.observation.round:
            yield "future-round", f"the node is only in round {case.observation.round}"
        if case.outcome.excess_count or len(case.outcome.hints) > self._guard.max_hint_count:
            yield "rate", "the advisor sent more than max_hint_count hints"
        for rule, name, (minimum, maximum) in self._ranges:
            if name in hint and quantifier((hint[name] < minimum) | (hint[name] > maximum)):
                yield rule, f"{name} is outside the envelope [{minimum}, {maximum}]"
        for rule, name, max_length in self._max_lengths:
            if len(nodes := hint.get(name, ())) and (
                len(nodes) > max_length or quantifier(self._match_invalid_nodes(nodes))
            ):
                yield rule, f"{name} is not a list of at most {max_length} distinct members"
        for name, is_match in self._match_builtin_rules(case, hint):
            if quantifier(is_match) and is_rule_enabled(self._guard, name):
                yield name, f"the forbid rule {name!r} matches"
        for name, comparisons in self._operator_rules.items():
            if quantifier(_match_comparisons(comparisons, decisions, case, hint)):
                yield name, f"the forbid rule {name!r} matches"

    def _match_invalid_nodes(self, nodes: list[int] | IntArray) -> Any:
        """Whether one is repeated or is no member. An array has a column per evaluation."""
        node_count = self._cluster.node_count
        if isinstance(nodes, list):
            return len(set(nodes)) < len(nodes) or min(nodes) < 0 or max(nodes) >= node_count
        is_invalid = (nodes < 0) | (nodes >= node_count)
        for shift in range(1, len(nodes)):
            is_invalid[shift:] |= nodes[shift:] == nodes[:-shift]
        return is_invalid.any(0)

    def _match_builtin_rules(self, case: Case, hint: dict[str, Any]) -> Iterator[tuple[str, Any]]:
        """Apply the traced bound on the batch limit, and the one that the observation implies."""
        observation, outcome = case.observation, case.outcome
        timeout_ms = hint.get("timeout_ms", outcome.baseline_timeout_ms)
        batch_limit = hint.get("batch_limit", outcome.baseline_batch_limit)
        demand = observation.block_command_count * (100 + self._guard.batch_margin_percent) // 100
        bound = min(max(outcome.min_batch_limit, demand), outcome.baseline_batch_limit)
        yield "batch-below-load", batch_limit < bound
        batch_time_ms = _scale_value(batch_limit, self._guard.command_cost_us) // 1000
        is_short = timeout_ms < self._cluster.min_round_interval_ms + batch_time_ms
        is_shortened = timeout_ms < outcome.baseline_timeout_ms
        is_enlarged = batch_limit > outcome.baseline_batch_limit
        yield "timeout-short-for-batch", is_short & (is_shortened | is_enlarged)


def _match_comparisons(
    comparisons: list[Comparison], decisions: Decisions, case: Case, hint: dict[str, Any]
) -> Any:
    """Return whether all comparisons hold: one value, or one per evaluation of the case."""

    def read_operand(operand: int | str) -> Any:
        if isinstance(operand, int):
            return operand
        owner, _, name = operand.partition(".")
        if owner == "hint":
            return hint.get(name)
        if name.startswith("baseline_"):
            return getattr(case.outcome, name)
        if hasattr(case.observation, name):
            return getattr(case.observation, name)
        return decisions.get_case_column(case, name)

    is_match: Any = True
    for comparison in comparisons:
        left, right = read_operand(comparison.left), read_operand(comparison.right)
        if left is None or right is None:
            return False
        is_match = is_match & _OPERATORS[comparison.operator](
            _scale_value(left, comparison.left_factor), _scale_value(right, comparison.right_factor)
        )
        if is_match is False:
            return False
    return is_match


def _match_members(item: Any, items: Any) -> Any:
    """An array of `items` has a column per evaluation."""
    return (items == item).any(0) if isinstance(items, np.ndarray) else np.isin(item, items)


def _scale_value(value: Any, factor: int) -> Any:
    if factor == 1:
        return value
    if isinstance(value, np.ndarray) and max(-int(value.min()), int(value.max()), 1) * factor >> 62:
        value = value.astype(object)
    return value * factor
