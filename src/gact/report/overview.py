"""The answer with which a campaign's report opens."""

from collections import Counter
from collections.abc import Iterable, Sequence

from msgspec import Struct

from gact.campaign.effects import compute_effect_groups
from gact.campaign.labels import Labels
from gact.campaign.outcomes import Outcome
from gact.campaign.results import list_statuses
from gact.campaign.untested import list_untested_reasons
from gact.report.costs import (
    Exclusion,
    ExperimentCost,
    PooledCost,
    compute_exclusions,
    find_largest_experiment_cost,
    rank_pooled_costs,
)
from gact.report.formatting import format_count
from gact.report.ranking import rank_harms, rank_outcomes
from gact.spec.experiment import ExperimentSpec
from gact.verdict.results import DIMENSIONS, RARELY_ADVISED_FRACTION, Verdict

_UNDECIDED_STATUSES = {"inconclusive", "baseline_defect"}


class Finding(Struct, frozen=True):
    """The worst of the experiments that differ only in their seed and node count."""

    outcome: Outcome
    description: str
    experiment_ids: list[str]


class Overview(Struct, frozen=True, kw_only=True):
    """The primary experiments are those with the full guard, or all if none has it."""

    headline: str
    ablation_headline: str | None  # if an ablation found harm or failed a promise
    primary_count: int
    ablation_count: int
    primary_statuses: dict[str, Counter[str]]  # by dimension
    ablation_statuses: dict[str, Counter[str]]
    findings: list[Finding]
    rarely_advised_count: int  # without harm, but advice was seldom in force
    untested_count: int
    untested_reason_counts: Counter[str]
    # The rest cover the primary experiments that tested the advice.
    tested_count: int
    pooled_costs: list[PooledCost]  # largest first
    largest_experiment_cost: ExperimentCost | None
    exclusions: dict[str, Exclusion]  # by metric


def build_overview(outcomes: Sequence[Outcome], labels: dict[str, Labels]) -> Overview:
    finished = [item for item in outcomes if item.verdict]
    guarded = [item for item in finished if not item.experiment.is_ablation]
    reduced = [item for item in finished if item.experiment.is_ablation]
    primary, ablations = (guarded, reduced) if guarded else (reduced, [])
    tested = [item for item in primary if not list_untested_reasons(item)]
    guard_labels = {item.experiment.guard_label for item in primary}
    groups = compute_effect_groups(outcomes, labels, ("scenario", "advisor"))
    untested = list(filter(None, map(list_untested_reasons, finished)))
    guard = "the full guard" if guarded else "a reduced guard"
    return Overview(
        headline=_build_headline(_list_verdicts(primary), _list_verdicts(tested), guard),
        ablation_headline=_describe_failures(_list_verdicts(ablations), "a reduced guard"),
        primary_count=len(primary),
        ablation_count=len(ablations),
        primary_statuses=_count_statuses(primary),
        ablation_statuses=_count_statuses(ablations),
        findings=_list_findings(outcomes, labels),
        rarely_advised_count=sum(
            _is_rarely_advised(verdict) and "harmed" not in list_statuses(verdict)
            for verdict in _list_verdicts(finished)
        ),
        untested_count=len(untested),
        untested_reason_counts=Counter(reasons[0].partition(":")[0] for reasons in untested),
        tested_count=len(tested),
        pooled_costs=rank_pooled_costs(
            group for group in groups if group.key["guard"] in guard_labels
        ),
        largest_experiment_cost=find_largest_experiment_cost(tested),
        exclusions=compute_exclusions(_list_verdicts(tested)),
    )


def get_displayed_status(outcome: Outcome, dimension: str) -> str:
    """An experiment that tested nothing is never presented as `unharmed`."""
    status: str = getattr(outcome.verdict, dimension)
    return "untested" if status == "unharmed" and list_untested_reasons(outcome) else status


def _list_verdicts(outcomes: Sequence[Outcome]) -> list[Verdict]:
    return [item.verdict for item in outcomes if item.verdict]


def _is_rarely_advised(verdict: Verdict) -> bool:
    return verdict.advised.advised_mode_fraction < RARELY_ADVISED_FRACTION


def _is_undecided(verdict: Verdict) -> bool:
    return not _UNDECIDED_STATUSES.isdisjoint(list_statuses(verdict))


def _list_findings(outcomes: Sequence[Outcome], labels: dict[str, Labels]) -> list[Finding]:
    findings: dict[object, Finding] = {}
    for outcome in rank_outcomes(outcomes):
        experiment, spec, verdict = outcome.experiment, outcome.experiment.spec, outcome.verdict
        if not (
            spec and verdict and (verdict.has_failed_promise or not list_untested_reasons(outcome))
        ):
            continue
        if description := _describe_finding(verdict, spec):
            kind = verdict.has_failed_promise, "harmed" in list_statuses(verdict)
            key = labels[experiment.id], experiment.guard_label, experiment.runtime, kind
            finding = findings.setdefault(key, Finding(outcome, description, []))
            finding.experiment_ids.append(experiment.id)
    return list(findings.values())


def _describe_finding(verdict: Verdict, spec: ExperimentSpec) -> str | None:
    for result in (*verdict.promises.values(), *verdict.control_promises.values()):
        if result.violations:
            return result.violations[0]
    for harm in rank_harms(verdict, spec):
        if getattr(verdict, harm.dimension) == "harmed":
            return harm.description
    if _is_undecided(verdict):
        return next(iter((*verdict.reasons.values(), *verdict.warnings[-1:])), "no conclusion")
    return None


def _count_statuses(outcomes: Sequence[Outcome]) -> dict[str, Counter[str]]:
    return {
        dimension: Counter(get_displayed_status(outcome, dimension) for outcome in outcomes)
        for dimension in DIMENSIONS
    }


def _join_words(words: Iterable[str]) -> str:
    *others, last = words
    return f"{', '.join(others)} and {last}" if others else last


def _describe_failures(verdicts: Sequence[Verdict], guard: str) -> str | None:
    scope = f"{format_count(len(verdicts), 'experiment')} with {guard}"
    harmed = [verdict for verdict in verdicts if "harmed" in list_statuses(verdict)]
    failed = [verdict for verdict in verdicts if verdict.has_failed_promise]
    failure = ""
    if failed:
        names = dict.fromkeys(name for item in failed for name in item.list_failed_promises())
        noun = "promises" if len(names) > 1 else "promise"
        failure = f"{noun} {_join_words(names)} failed in {len(failed)}"
    if not harmed:
        return f"The {failure} of {scope}." if failed else None
    dimensions = _join_words(
        name for name in DIMENSIONS if any(getattr(item, name) == "harmed" for item in harmed)
    )
    suffix = f", and the {failure}" if failed else ""
    return f"Advice harmed {dimensions} in {len(harmed)} of {scope}{suffix}."


def _build_headline(verdicts: Sequence[Verdict], tested: Sequence[Verdict], guard: str) -> str:
    if not verdicts:
        return "No experiment has finished."
    untested_count = len(verdicts) - len(tested)
    suffix = f"; {untested_count} tested nothing" if untested_count else ""
    scope = f"{format_count(len(verdicts), 'experiment')} with {guard}"
    if failures := _describe_failures(verdicts, guard):
        return f"{failures.removesuffix('.')}{suffix}."
    if not tested:
        return f"No conclusion: {scope} tested nothing."
    clauses = [f"{untested_count} tested nothing"] if untested_count else []
    decided = [verdict for verdict in tested if not _is_undecided(verdict)]
    if len(decided) < len(tested):
        clauses.append(f"{len(tested) - len(decided)} had no conclusion")
    if not decided:
        return f"Of {scope}, {' and '.join(clauses)}."
    if clauses:
        scope = f"{len(decided)} of {scope}"
    if all(map(_is_rarely_advised, decided)):
        scope += ", but advice was rarely in force"
    return "; ".join([f"No harm found in {scope}", *clauses]) + "."
