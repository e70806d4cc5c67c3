"""Applies envelopes and forbid rules. Every rule is evaluated, and a rule that raises rejects."""

from typing import Any

from msgspec import Struct

from gact.core.facts import Facts
from gact.core.hint import Hint
from gact.core.parameters import NodeObservation, Parameters
from gact.errors import RunError
from gact.guard.builtin_rules import BatchBelowLoad, TimeoutNearRoundTime
from gact.guard.envelopes import match_envelopes
from gact.guard.hints import ReceivedHint
from gact.guard.policy import Policy
from gact.spec.comparisons import BASELINE_OPERANDS, Comparison


class RuleInputs(Struct, frozen=True):
    """Those of one evaluation."""

    policy: Policy
    states: tuple[Any, ...]  # of `policy.rules`
    observation: NodeObservation
    facts: Facts
    baseline: Parameters

    def match_rules(self, received: ReceivedHint) -> tuple[str, ...]:
        """Return the names of all envelopes and forbid rules that reject the hint."""
        policy, hint = self.policy, received.hint
        if hint is None:
            return (received.error,)
        try:
            names = match_envelopes(policy.envelopes, hint)
        except Exception:
            names = ["rule-error"]
        for (name, rule), state in zip(policy.rules, self.states, strict=True):
            try:
                if rule.is_forbidden(state, hint, self.facts, self.baseline):
                    names.append(name)
            except RunError:  # an impure plug-in ends the run
                raise
            except Exception:
                names += [name, "rule-error"]
        for operator_rule in policy.operator_rules:
            try:
                if all(self._compare_operands(hint, item) for item in operator_rule.comparisons):
                    names.append(operator_rule.name)
            except Exception:
                names += [operator_rule.name, "rule-error"]
        return tuple(names)

    def compute_bounds(self) -> tuple[int, int]:
        """Return the lowest timeout and batch limit that envelopes and built-in rules accept."""
        spec = self.policy.spec
        timeout_ms, batch_limit = spec.timeout_envelope_ms[0], spec.batch_limit_envelope[0]
        for (_, rule), state in zip(self.policy.rules, self.states, strict=True):
            if isinstance(rule, TimeoutNearRoundTime):
                timeout_ms = rule.compute_bound(state, self.facts, self.baseline)
            elif isinstance(rule, BatchBelowLoad):
                batch_limit = rule.compute_bound(state, self.facts, self.baseline)
        return timeout_ms, batch_limit

    def advance_states(self, parameters: Parameters) -> tuple[Any, ...]:
        pairs = zip(self.policy.rules, self.states, strict=True)
        return tuple(
            [rule.advance_state(state, self.facts, parameters) for (_, rule), state in pairs]
        )

    def _compare_operands(self, hint: Hint, comparison: Comparison) -> bool:
        left, right = (self._read_operand(hint, x) for x in (comparison.left, comparison.right))
        return left is not None and right is not None and comparison.compare_values(left, right)

    def _read_operand(self, hint: Hint, operand: int | str) -> object:
        if isinstance(operand, int):
            return operand
        owner, _, name = operand.partition(".")
        if operand in BASELINE_OPERANDS:
            return getattr(self.baseline, name.removeprefix("baseline_"))
        return getattr(hint if owner == "hint" else self.observation, name)
