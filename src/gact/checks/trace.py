"""`trace`: each parameter in force is a baseline value or comes from a traced, applied hint."""

from collections.abc import Container, Iterator
from typing import Any

import numpy as np

from gact.checks.findings import Findings
from gact.checks.guard.hints import holds_anywhere, holds_everywhere
from gact.checks.scanning.decisions import Case, Decisions
from gact.core.hint_fields import (
    BATCH_LIMIT,
    HINT_FIELDS,
    LEADER_ORDER,
    NUMBER_FIELDS,
    TIMEOUT,
    AnyHintField,
    NumberField,
)
from gact.evidence.entries import RecordedOutcome
from gact.evidence.manifest import Manifest


class TraceChecker:
    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        self._findings = findings
        protocol = manifest.get_protocol()
        spec = manifest.spec
        values = spec.guard.build_baseline_values(spec.cluster.base_timeout_ms)
        self._baselines: dict[str, Container[int]] = {name: (values[name],) for name in values}
        self._baselines[TIMEOUT.name] = protocol.baseline_timeouts_ms
        self._baselines[BATCH_LIMIT.name] = protocol.baseline_batch_limits
        if spec.plugins.baseline is not None:
            for name, (minimum, maximum) in spec.guard.build_baseline_ranges().items():
                self._baselines[name] = range(minimum, maximum + 1)

    def check_decisions(self, decisions: Decisions) -> None:
        self._findings.checked_count += len(decisions.rows)
        decisions.check_cases(self._find_problems, self._findings)

    def _find_problems(self, case: Case) -> Iterator[str]:
        for problem in (*self._find_baseline_problems(case), *_find_hint_problems(case)):
            yield f"node {case.node} {problem}"

    def _find_baseline_problems(self, case: Case) -> Iterator[str]:
        outcome = case.parameters
        for field in NUMBER_FIELDS:
            if (value := getattr(outcome, field.baseline_name)) not in self._baselines[field.name]:
                yield f"traced {value}, which is not a baseline {field.noun}"
        binding_ms, baseline_ms = outcome.binding_timeout_ms, outcome.baseline_timeout_ms
        is_other = (binding_ms != outcome.timeout_ms) & (binding_ms != baseline_ms)
        if holds_anywhere(is_other & (binding_ms > 0)):
            yield "has a binding_timeout_ms that is neither the baseline nor an applied hint's"


def _find_hint_problems(case: Case) -> Iterator[str]:
    outcome, hint = case.parameters, case.advice
    if outcome.mode == "baseline" and case.hint_in_force:
        yield "applied a hint in baseline mode"
    if any((record.verdict == "rejected") != bool(record.rules) for record in outcome.hints):
        yield "traced rule names that contradict a hint's verdict"
    if outcome.window_bytes != outcome.baseline_window_bytes and "batch_limit" not in hint:
        yield "has a window_bytes other than the baseline's without an advised batch_limit"
    is_unlimited = not outcome.limits and any(item.verdict == "applied" for item in outcome.hints)
    for field in HINT_FIELDS:
        name, advised = field.name, hint.get(field.name)
        is_in_force = advised is not None and _is_in_force(outcome, field, advised)
        if holds_everywhere(is_in_force):
            continue
        value = getattr(
            outcome if isinstance(field, NumberField) else case.outcome, field.parameter
        )
        if not holds_everywhere(is_in_force | (value == outcome.get_baseline_value(field))):
            yield f"has a value for {name} that is neither the baseline nor an applied hint's"
        # The current leader is never nominated.
        is_void = field is LEADER_ORDER and {*(advised or ())} == {case.observation.leader}
        if is_unlimited and advised is not None and np.size(advised) and not is_void:
            yield f"applied a hint, but withheld its {name} without a traced limit"


def _is_in_force(outcome: RecordedOutcome, field: AnyHintField, advised: Any) -> Any:
    """Return a boolean, or one per evaluation."""
    value = getattr(outcome, field.parameter)
    if isinstance(field, NumberField):
        if field is TIMEOUT and "cost-budget" in outcome.limits:  # it may shorten an extension
            return (value == advised) | ((outcome.baseline_timeout_ms < value) & (value < advised))
        return value == advised
    nodes = value if isinstance(value, np.ndarray) else outcome.get_nodes(field)
    if not (len(nodes) and len(advised)):
        return False
    if isinstance(nodes, tuple) and isinstance(advised, list):
        return set(nodes).issubset(advised)
    matches = np.reshape(nodes, (len(nodes), 1, -1)) == np.reshape(advised, (len(advised), -1))
    return matches.any(1).all(0)
