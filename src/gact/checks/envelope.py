"""`envelope`: exactly the hints inside the envelope that no rule forbids are accepted."""

import numpy as np

from gact.checks.findings import Findings
from gact.checks.guard.hints import (
    DECODER_RULES,
    build_limited_hint,
    describe_illegal_hint,
    describe_limited_hint,
    describe_wrong_rejection,
    parse_hint,
)
from gact.checks.guard.plugin_rules import PluginRuleChecker
from gact.checks.guard.rules import HintRules
from gact.checks.scanning.decisions import Case, Decisions
from gact.evidence.entries import HintRecord
from gact.evidence.manifest import Manifest
from gact.spec.plugins.consent import describe_missing_consent
from gact.spec.plugins.table import get_plugin_name

_OTHER_CHECKERS_RULES = frozenset(("late", "timeout-near-round-time"))


class EnvelopeChecker:
    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        self._protocol = manifest.get_protocol()
        self._rules = HintRules(manifest.spec)
        self._findings = findings
        spec = manifest.spec
        names = list(map(get_plugin_name, spec.plugins.rules)) if spec.guard.level == "full" else []
        self._unchecked_rules = _OTHER_CHECKERS_RULES.union(names, ["rule-error"] * bool(names))
        self._plugin_checker = None
        if names and spec.advisor.kind != "none":
            if problem := describe_missing_consent(spec.plugins):
                findings.note = f"the rules {', '.join(names)} were not evaluated again: {problem}"
            else:
                self._plugin_checker = PluginRuleChecker(manifest, findings)

    def check_decisions(self, decisions: Decisions) -> None:
        if self._plugin_checker is not None:
            self._plugin_checker.check_decisions(decisions)
        for case in decisions.cases:
            self._findings.checked_count += case.evaluation_count * len(case.outcome.hints)
            accepted: dict[bytes, None] = {}
            for record in case.outcome.hints:
                if record.verdict == "rejected":
                    self._check_rejected_hint(decisions, case, record)
                else:
                    accepted[record.raw] = None
            for raw in accepted:
                self._check_accepted_hint(decisions, case, raw)
            is_held = case.hint_in_force and case.hint_in_force not in accepted
            if is_held and case.outcome.list_advised_fields():
                self._check_accepted_hint(decisions, case, case.hint_in_force, ignored_rule="rate")
            if hint := build_limited_hint(case.hint_in_force, case.outcome):
                for rule, problem in self._rules.match_hint(decisions, case, hint, np.any):
                    if rule != "rate":
                        message = describe_limited_hint(case.node, hint, problem)
                        self._findings.add_violation(message, case.time_us)

    def _check_accepted_hint(
        self, decisions: Decisions, case: Case, raw: bytes, ignored_rule: str = ""
    ) -> None:
        problems = {"malformed": "it is malformed"}
        if hint := parse_hint(raw):
            problems = dict(self._rules.match_hint(decisions, case, hint, np.any))
        for rule, problem in problems.items():
            if rule != ignored_rule:
                message = describe_illegal_hint(case.node, raw, problem)
                self._findings.add_violation(message, case.time_us)

    def _check_rejected_hint(self, decisions: Decisions, case: Case, record: HintRecord) -> None:
        rules, hint = set(record.rules) - self._unchecked_rules, parse_hint(record.raw)
        may_be_prefix = len(record.raw) >= self._protocol.traced_prefix_bytes
        if not hint or (may_be_prefix and rules & DECODER_RULES):
            return
        rules -= dict(self._rules.match_hint(decisions, case, hint, np.all)).keys()
        for rule in sorted(rules):
            message = describe_wrong_rejection(case.node, record.raw, rule)
            self._findings.add_violation(message, case.time_us)
