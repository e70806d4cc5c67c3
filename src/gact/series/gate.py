"""The conditions of `--fail-on` for a campaign, and their report as JUnit XML."""

from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from xml.etree import ElementTree

from msgspec import Struct

from gact.campaign.analysis.findings import PooledFinding, compute_findings
from gact.campaign.analysis.untested import list_untested_reasons
from gact.campaign.outcomes import ExperimentOutcome, OutcomeSet
from gact.durable_files import write_durably
from gact.errors import InputError
from gact.report.formatting import escape_controls
from gact.verdict.results import DIMENSIONS

JUNIT_FILE = "junit.xml"
CAMPAIGN_CONDITIONS = ("harm", "inconclusive", "untested")
REGRESSION = "regression"
_FAILED_PROMISE = "failed promise"


class GateCase(Struct, frozen=True):
    """One finding, with the reason for each condition that it meets."""

    scenario: str
    name: str
    reasons: dict[str, str]

    def list_failures(self, conditions: Collection[str]) -> list[str]:
        selected = {*conditions, _FAILED_PROMISE}
        return [f"{name}: {text}" for name, text in self.reasons.items() if name in selected]


def parse_conditions(texts: Sequence[str] | None, allowed: Sequence[str]) -> frozenset[str]:
    names = {name.strip().lower() for text in texts or () for name in text.split(",")}
    if unknown := sorted(names.difference(allowed)):
        hint = "; `gact compare` and `gact trend` have it" if unknown[0] == REGRESSION else ""
        raise InputError(
            f"--fail-on {unknown[0]!r}: expected {', '.join(allowed)}, separated by commas{hint}"
        )
    return frozenset(names)


def list_gate_cases(outcome_set: OutcomeSet, min_advised_fraction: float) -> list[GateCase]:
    cases = [
        GateCase(item.key["scenario"], item.name, dict(_list_reasons(item, min_advised_fraction)))
        for item in compute_findings(outcome_set.outcomes)
    ]
    # An experiment without a verdict is in no finding.
    for item in (x for x in outcome_set.outcomes if x.failed_promises and not x.verdict):
        reasons = {_FAILED_PROMISE: ", ".join(item.failed_promises)}
        cases.append(GateCase(item.experiment.name, f"runs of {item.experiment.id}", reasons))
    return cases


def list_gate_failures(cases: Sequence[GateCase], conditions: Collection[str]) -> list[str]:
    return [f"{case.name}: {text}" for case in cases for text in case.list_failures(conditions)]


def _list_reasons(finding: PooledFinding, min_advised_fraction: float) -> Iterator[tuple[str, str]]:
    statuses = finding.decision.statuses
    verdicts = [(item.experiment.id, item.verdict) for item in finding.outcomes if item.verdict]
    if names := finding.list_failed_promises():
        yield _FAILED_PROMISE, ", ".join(names)
    if finding.is_harmed:
        harms = [f"{name}: {x.description}" for name, verdict in verdicts for x in verdict.harms]
        yield "harm", [*(harm.description for harm in finding.decision.harms), *harms, "harmed"][0]
    # With a defect of the baseline, the advice's effect is undecided too.
    if open_names := [x for x in DIMENSIONS if statuses[x] in ("inconclusive", "baseline_defect")]:
        reasons = (
            f"{name}: {verdict.reasons[dimension]}"
            for dimension in open_names
            for name, verdict in verdicts
            if dimension in verdict.reasons
        )
        default = finding.missing_result or f"{open_names[0]} is undecided over the seeds"
        yield "inconclusive", next(reasons, default)
    for outcome in finding.outcomes:
        if reason := _describe_untested(outcome, min_advised_fraction):
            yield "untested", f"{outcome.experiment.id}: {reason}"
            return


def _describe_untested(outcome: ExperimentOutcome, min_advised_fraction: float) -> str:
    if reasons := list_untested_reasons(outcome):
        return reasons[0]
    fraction = outcome.verdict.advised.advised_mode_fraction if outcome.verdict else 0
    if fraction >= min_advised_fraction:
        return ""
    return f"advice was in force {fraction:.1%} of the time; expected {min_advised_fraction:.1%}"


def write_junit(
    directory: Path, outcome_set: OutcomeSet, cases: list[GateCase], conditions: Collection[str]
) -> None:
    """Each finding is a test case, and so is each experiment without a result.

    A finding fails on `conditions`, by default harm. One that meets only others is skipped.
    """
    results: list[tuple[str, str, str, list[str]]] = []
    for case in cases:
        failures = case.list_failures(conditions or ("harm",))
        messages = failures or case.list_failures(CAMPAIGN_CONDITIONS)
        results.append((case.scenario, case.name, "failure" if failures else "skipped", messages))
    results += [
        (item.experiment.name, item.experiment.id, "error", [item.error or "it is pending"])
        for item in outcome_set.outcomes
        if item.status != "finished"
    ]
    tags = [tag for _, _, tag, messages in results if messages]
    root = ElementTree.Element("testsuites")
    suite = ElementTree.SubElement(
        root,
        "testsuite",
        name=escape_controls(outcome_set.name),
        tests=str(len(results)),
        failures=str(tags.count("failure")),
        errors=str(tags.count("error")),
        skipped=str(tags.count("skipped")),
    )
    for scenario, name, tag, messages in results:
        element = ElementTree.SubElement(
            suite, "testcase", classname=escape_controls(scenario), name=escape_controls(name)
        )
        if messages:
            child = ElementTree.SubElement(element, tag, message=escape_controls(messages[0]))
            child.text = escape_controls("\n".join(messages))
    ElementTree.indent(root)
    write_durably(directory / JUNIT_FILE, ElementTree.tostring(root, "utf-8", xml_declaration=True))
