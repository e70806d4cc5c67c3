"""The answer with which a campaign's report opens."""

from collections import Counter
from collections.abc import Sequence

from msgspec import Struct

from gact.campaign.analysis.findings import PooledFinding, compute_findings
from gact.campaign.analysis.labels import Labels
from gact.campaign.analysis.untested import list_untested_reasons
from gact.campaign.outcomes import ExperimentOutcome
from gact.campaign.results import list_statuses
from gact.report.costs import (
    Exclusion,
    ExperimentCost,
    PooledCost,
    compute_exclusions,
    find_largest_experiment_cost,
    rank_pooled_costs,
)
from gact.report.headline import Headline, build_headlines, get_displayed_status
from gact.report.ranking import rank_findings
from gact.report.worst_cases import WorstCase, list_worst_cases
from gact.verdict.results import DIMENSIONS, RARELY_ADVISED_FRACTION


class Overview(Struct, frozen=True, kw_only=True):
    """The primary experiments are those with the full guard, or all if none has it."""

    headline: Headline
    ablation_headline: Headline | None
    findings: list[PooledFinding]  # worst first
    primary_statuses: dict[str, Counter[str]]  # of the experiments, by dimension
    worst_cases: list[WorstCase]
    rarely_advised_count: int  # without harm, but advice was seldom in force
    never_advised_count: int  # of those
    is_advice_kept_out: bool  # most primary experiments that tested it are such ones
    untested_count: int
    untested_reason_counts: Counter[str]
    # The rest cover the primary experiments that tested the advice.
    tested_count: int
    pooled_costs: list[PooledCost]  # largest first
    largest_experiment_cost: ExperimentCost | None
    exclusions: dict[str, Exclusion]  # by metric


def build_overview(outcomes: Sequence[ExperimentOutcome], labels: dict[str, Labels]) -> Overview:
    findings = compute_findings(outcomes, labels)
    primary_findings = [item for item in findings if not item.is_ablation] or findings
    primary = [outcome for finding in primary_findings for outcome in finding.outcomes]
    tested = [item for item in primary if not list_untested_reasons(item)]
    untested = list(filter(None, map(list_untested_reasons, outcomes)))
    headline, ablation_headline = build_headlines(findings)
    rare_fractions = _list_rare_fractions(outcomes)
    return Overview(
        headline=headline,
        ablation_headline=ablation_headline,
        findings=rank_findings(findings),
        primary_statuses={
            dimension: Counter(get_displayed_status(outcome, dimension) for outcome in primary)
            for dimension in DIMENSIONS
        },
        worst_cases=list_worst_cases(outcomes, labels),
        rarely_advised_count=len(rare_fractions),
        never_advised_count=rare_fractions.count(0),
        is_advice_kept_out=2 * len(_list_rare_fractions(tested)) > len(tested),
        untested_count=len(untested),
        untested_reason_counts=Counter(reasons[0].partition(":")[0] for reasons in untested),
        tested_count=len(tested),
        pooled_costs=rank_pooled_costs(item.group for item in primary_findings if item.group),
        largest_experiment_cost=find_largest_experiment_cost(tested),
        exclusions=compute_exclusions([item.verdict for item in tested if item.verdict]),
    )


def _list_rare_fractions(outcomes: Sequence[ExperimentOutcome]) -> list[float]:
    """Return the share of advised time of each tested experiment with neither harm nor advice."""
    fractions = (
        item.verdict.advised.advised_mode_fraction
        for item in outcomes
        if item.verdict
        and not list_untested_reasons(item)
        and "harmed" not in list_statuses(item.verdict)
    )
    return [fraction for fraction in fractions if fraction < RARELY_ADVISED_FRACTION]
