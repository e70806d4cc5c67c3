"""The text form of a campaign's pooled findings."""

from collections.abc import Sequence

from gact.campaign.analysis.findings import PooledFinding, compute_findings
from gact.campaign.outcomes import ExperimentOutcome
from gact.report.effect_text import format_effect_change
from gact.report.headline import build_headlines, get_finding_status
from gact.report.ranking import rank_findings

_COLUMN_TITLES = {
    "latency_mean_ms": "mean",
    "latency_p99_ms": "p99",
    "stall_time_ms": "stalls",
    "max_commit_gap_ms": "longest gap",
}


def format_findings(outcomes: Sequence[ExperimentOutcome]) -> tuple[list[str], list[list[str]]]:
    """Return the headlines, and a table, worst first, that is empty if nothing is pooled."""
    findings = rank_findings(compute_findings(outcomes))
    lines = [item.text for item in build_headlines(findings) if item and findings]
    if not any(finding.decision.is_pooled for finding in findings):
        return lines, []
    lines += [
        f"  {finding.name}: {finding.decision.harms[0].description}"
        for finding in findings
        if finding.decision.harms and not finding.count_experiments("harmed")
    ]
    header = ["finding", "seeds", "liveness", "recovery", "harmed", *_COLUMN_TITLES.values()]
    header.append("loss bound")
    return lines, [header, *map(_format_row, findings)]


def _format_row(finding: PooledFinding) -> list[str]:
    bound = None if finding.is_harmed else finding.bound
    effects = finding.group.effects if finding.group else {}
    return [
        finding.name,
        str(finding.group.seed_count if finding.group else 0),
        get_finding_status(finding, "liveness"),
        get_finding_status(finding, "recovery"),
        f"{finding.count_experiments('harmed')} of {len(finding.outcomes)}",
        *(format_effect_change(effects[key]) if key in effects else "-" for key in _COLUMN_TITLES),
        f"{bound.upper_percent}% ({bound.trial_count} trials)" if bound else "-",
    ]
