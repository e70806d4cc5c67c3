"""`trace`: each parameter in force is a baseline value or comes from a traced, applied hint."""

from collections.abc import Container, Iterator

from gact.checks.findings import Findings
from gact.checks.guard.hints import parse_hint
from gact.checks.scanning.decisions import Case, Decisions, list_advised_fields
from gact.evidence.manifest import Manifest


class TraceChecker:
    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        self._findings = findings
        self._protocol = protocol = manifest.get_protocol()
        self._timeouts_ms: Container[int] = protocol.baseline_timeouts_ms
        self._batch_limits: Container[int] = protocol.baseline_batch_limits
        if manifest.spec.plugins.baseline is not None:
            guard = manifest.spec.guard
            self._timeouts_ms = range(
                guard.timeout_envelope_ms[0], guard.timeout_envelope_ms[1] + 1
            )
            max_limit = max(protocol.baseline_batch_limits)
            self._batch_limits = range(guard.batch_limit_envelope[0], max_limit + 1)

    def check_decisions(self, decisions: Decisions) -> None:
        self._findings.checked_count += len(decisions.rows)
        for case in decisions.cases:
            for problem in (*self._find_baseline_problems(case), *_find_hint_problems(case)):
                self._findings.add_violation(f"node {case.node} {problem}", case.time_us)

    def _find_baseline_problems(self, case: Case) -> Iterator[str]:
        observation, outcome, protocol = case.observation, case.outcome, self._protocol
        if outcome.baseline_timeout_ms not in self._timeouts_ms:
            yield f"traced {outcome.baseline_timeout_ms} ms, which is not a baseline timeout"
        if outcome.baseline_batch_limit not in self._batch_limits:
            yield f"traced {outcome.baseline_batch_limit}, which is not a baseline batch limit"
        if not observation.is_leader_advised and observation.leader != (
            protocol.get_baseline_leader(protocol.get_view(observation.round))
        ):
            yield f"follows node {observation.leader}, neither the baseline nor an advised leader"
        if outcome.get_expiry_ms() not in (outcome.timeout_ms, outcome.baseline_timeout_ms):
            yield "has a binding_timeout_ms that is neither the baseline nor an applied hint's"


def _find_hint_problems(case: Case) -> Iterator[str]:
    outcome, hint = case.outcome, parse_hint(case.hint_in_force)
    if outcome.mode == "baseline" and case.hint_in_force:
        yield "applied a hint in baseline mode"
    if any((record.verdict == "rejected") != bool(record.rules) for record in outcome.hints):
        yield "traced rule names that contradict a hint's verdict"
    if outcome.window_bytes != outcome.baseline_window_bytes and "batch_limit" not in hint:
        yield "has a window_bytes other than the baseline's without an advised batch_limit"
    is_extension_shortened = "cost-budget" in outcome.limits and (
        outcome.baseline_timeout_ms < outcome.timeout_ms < hint.get("timeout_ms", 0)
    )
    is_from_hint = {
        "timeout_ms": outcome.timeout_ms == hint.get("timeout_ms") or is_extension_shortened,
        "batch_limit": outcome.batch_limit == hint.get("batch_limit"),
        "leader_order": outcome.nominee in hint.get("leader_order", ()),
        "peers": bool(outcome.peers) and set(outcome.peers).issubset(hint.get("peers", ())),
    }
    for name in list_advised_fields(outcome):
        if not is_from_hint[name]:
            yield f"has a value for {name} that is neither the baseline nor an applied hint's"
    if not outcome.limits and any(record.verdict == "applied" for record in outcome.hints):
        # The current leader is never nominated.
        is_from_hint["leader_order"] |= {*hint.get("leader_order", ())} == {case.observation.leader}
        for name, is_in_force in is_from_hint.items():
            if hint.get(name) and not is_in_force:
                yield f"applied a hint, but withheld its {name} without a traced limit"
