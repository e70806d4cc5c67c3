"""`envelope`: exactly the hints inside the envelope that no rule forbids are accepted."""

import numpy as np

from gact.checks.findings import Findings
from gact.checks.guard.hints import describe_illegal_hint, describe_wrong_rejection, parse_hint
from gact.checks.guard.rules import HintRules
from gact.checks.scanning.decisions import Case, Decisions, list_advised_fields
from gact.evidence.entries import HintRecord
from gact.evidence.manifest import Manifest
from gact.spec.plugins.table import get_plugin_name

_OTHER_CHECKERS_RULES = frozenset(("late", "timeout-near-round-time"))
_DECODER_RULES = frozenset(("malformed", "unknown-field", "size"))


class EnvelopeChecker:
    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        self._protocol = manifest.get_protocol()
        self._rules = HintRules(manifest.spec)
        self._findings = findings
        # A replay repeats the verdicts of a plug-in's rule.
        names = list(map(get_plugin_name, manifest.spec.plugins.rules))
        self._unchecked_rules = _OTHER_CHECKERS_RULES.union(names, ["rule-error"] * bool(names))

    def check_decisions(self, decisions: Decisions) -> None:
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
            if is_held and list_advised_fields(case.outcome):
                self._check_accepted_hint(decisions, case, case.hint_in_force, ignored_rule="rate")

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
        if not hint or (may_be_prefix and rules & _DECODER_RULES):
            return
        rules -= dict(self._rules.match_hint(decisions, case, hint, np.all)).keys()
        for rule in sorted(rules):
            message = describe_wrong_rejection(case.node, record.raw, rule)
            self._findings.add_violation(message, case.time_us)
