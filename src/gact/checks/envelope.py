"""`envelope`: exactly the hints inside the envelope that no rule forbids are accepted."""

from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Any

from gact.checks.findings import Findings
from gact.checks.guard.hints import (
    DECODER_RULES,
    describe_illegal_hint,
    describe_limited_hint,
    describe_wrong_rejection,
    holds_anywhere,
    holds_everywhere,
    limit_hint,
)
from gact.checks.guard.plugin_rules import PluginRuleChecker
from gact.checks.guard.rules import HintRules
from gact.checks.scanning.decisions import Case, Decisions
from gact.evidence.entries import HintRecord
from gact.evidence.manifest import Manifest
from gact.spec.plugins.consent import describe_missing_consent
from gact.spec.plugins.table import get_plugin_name

_MatchHint = Callable[[dict[str, Any], Callable[[Any], bool]], Iterator[tuple[str, str]]]
_OTHER_CHECKERS_RULES = frozenset(("late", "timeout-near-round-time"))


class EnvelopeChecker:
    def __init__(self, manifest: Manifest, findings: Findings, has_past: bool = True) -> None:
        """Without `has_past`, plug-in rules are not evaluated: they may read earlier rounds."""
        self._protocol = manifest.get_protocol()
        self._rules = HintRules(manifest.spec)
        self._findings = findings
        spec = manifest.spec
        names = list(map(get_plugin_name, spec.plugins.rules)) if spec.guard.level == "full" else []
        self._unchecked_rules = _OTHER_CHECKERS_RULES.union(names, ["rule-error"] * bool(names))
        self._plugin_checker = None
        if names and has_past and spec.advisor.kind != "none":
            if problem := describe_missing_consent(spec.plugins):
                findings.note = f"the rules {', '.join(names)} were not evaluated again: {problem}"
            else:
                self._plugin_checker = PluginRuleChecker(manifest, findings)

    def check_decisions(self, decisions: Decisions) -> None:
        if self._plugin_checker is not None:
            self._plugin_checker.check_decisions(decisions)
        self._findings.checked_count += int(decisions.hint_counts.sum())
        decisions.check_cases(partial(self._find_problems, decisions), self._findings)

    def _find_problems(self, decisions: Decisions, case: Case) -> Iterator[str]:
        match_hint = partial(self._rules.match_hint, decisions, case)
        if case.is_per_node and self._plugin_checker is not None:
            yield f"node {case.node} evaluated a template, whose values no plug-in's rule reads"
        accepted: set[bytes] = set()
        for record, hint in zip(case.outcome.hints, case.hints, strict=True):
            if record.verdict == "rejected":
                for rule in self._list_wrong_rules(match_hint, record, hint):
                    yield describe_wrong_rejection(case.node, record.raw, rule)
            elif record.raw not in accepted or case.is_per_node:
                accepted.add(record.raw)
                for _, problem in _match_accepted_hint(match_hint, hint):
                    yield describe_illegal_hint(case.node, record.raw, problem)
        if not (case.hint_in_force and case.outcome.list_advised_fields()):
            return
        is_applied = any(case.advice is hint for hint in case.hints)
        if case.hint_in_force not in accepted or (case.is_per_node and not is_applied):
            for rule, problem in _match_accepted_hint(match_hint, case.advice):
                if rule != "rate":
                    yield describe_illegal_hint(case.node, case.hint_in_force, problem)
        if case.advice and (limited := limit_hint(case.advice, case.parameters)):
            for rule, problem in match_hint(limited, holds_anywhere):
                if rule != "rate":
                    yield describe_limited_hint(case.node, limited, problem)

    def _list_wrong_rules(
        self, match_hint: _MatchHint, record: HintRecord, hint: dict[str, Any]
    ) -> list[str]:
        rules = set(record.rules) - self._unchecked_rules
        may_be_prefix = len(record.raw) >= self._protocol.traced_prefix_bytes
        if not hint or (may_be_prefix and rules & DECODER_RULES):
            return []
        return sorted(rules - dict(match_hint(hint, holds_everywhere)).keys())


def _match_accepted_hint(match_hint: _MatchHint, hint: dict[str, Any]) -> Iterable[tuple[str, str]]:
    return match_hint(hint, holds_anywhere) if hint else [("malformed", "it is malformed")]
