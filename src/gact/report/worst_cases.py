"""The experiments with a failed promise, a harm or no conclusion, worst first."""

from collections.abc import Sequence

from msgspec import Struct

from gact.campaign.analysis.labels import Labels
from gact.campaign.analysis.untested import list_untested_reasons
from gact.campaign.outcomes import ExperimentOutcome
from gact.campaign.results import list_statuses
from gact.report.effect_text import describe_harm
from gact.report.headline import UNDECIDED_STATUSES
from gact.report.ranking import rank_harms, rank_outcomes
from gact.spec.experiment import ExperimentSpec
from gact.verdict.results import Verdict


class WorstCase(Struct, frozen=True):
    """The worst of the experiments that differ only in their seed and node count."""

    outcome: ExperimentOutcome
    description: str
    experiment_ids: list[str]


def list_worst_cases(
    outcomes: Sequence[ExperimentOutcome], labels: dict[str, Labels]
) -> list[WorstCase]:
    """An experiment that tested nothing is listed only for a failed promise."""
    cases: dict[object, WorstCase] = {}
    for outcome in rank_outcomes(outcomes):
        experiment, spec, verdict = outcome.experiment, outcome.experiment.spec, outcome.verdict
        if spec is None or verdict is None:
            continue
        is_evidence = verdict.has_failed_promise or not list_untested_reasons(outcome)
        if is_evidence and (description := _describe_case(verdict, spec)):
            kind = verdict.has_failed_promise, "harmed" in list_statuses(verdict)
            key = labels[experiment.id], experiment.guard_label, experiment.runtime, kind
            case = cases.setdefault(key, WorstCase(outcome, description, []))
            case.experiment_ids.append(experiment.id)
    return list(cases.values())


def _describe_case(verdict: Verdict, spec: ExperimentSpec) -> str | None:
    for result in (*verdict.promises.values(), *verdict.control_promises.values()):
        if result.violations:
            return result.violations[0]
    for harm in rank_harms(verdict, spec):
        if getattr(verdict, harm.dimension) == "harmed":
            return describe_harm(harm, verdict)
    if not UNDECIDED_STATUSES.isdisjoint(list_statuses(verdict)):
        return next(iter((*verdict.reasons.values(), *verdict.warnings[-1:])), "no conclusion")
    return None
