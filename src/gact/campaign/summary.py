"""The totals of a campaign, and the result files at the top of its directory."""

import io
from collections import Counter
from pathlib import Path
from typing import get_args

import polars as pl
from msgspec import field

from gact.campaign.analysis.effects import build_effects_table
from gact.campaign.analysis.findings import build_findings_table, compute_findings
from gact.campaign.layout import (
    CSV_FILE,
    EFFECTS_FILE,
    FINDINGS_FILE,
    HARMS_FILE,
    PARQUET_FILE,
    SUMMARY_FILE,
)
from gact.campaign.outcomes import OutcomeSet, read_outcomes
from gact.campaign.results import (
    build_harms_table,
    build_results_table,
    format_csv,
    list_statuses,
)
from gact.durable_files import write_durably
from gact.errors import InputError, RunError
from gact.evidence.documents import Document, write_document
from gact.spec.loading import FILE_ADVISOR_KINDS
from gact.verdict.results import DimensionStatus, Verdict


class CampaignSummary(Document, kw_only=True):
    name: str
    experiment_count: int
    finished_count: int
    invalid_count: int
    failed_count: int  # could not be completed
    pending_count: int
    replayed_count: int
    ablation_count: int  # finished with a reduced guard
    safety: dict[str, int]  # experiments by status
    liveness: dict[str, int]
    recovery: dict[str, int]
    harmed: list[str]  # experiment ids
    failed_promises: dict[str, list[str]]  # by experiment id
    advisor_failures: dict[str, str]  # of external advisors, by experiment id
    errors: dict[str, str]  # by experiment id
    replicate_count: int = 0  # the replicate pairs that the verdicts used
    lost_advisor: list[str] = field(default_factory=list)  # ids; it died or hung during the run
    harmed_findings: list[str] = field(default_factory=list)  # they cover `harmed`

    @property
    def exit_status(self) -> int:
        if self.failed_promises:
            return 1
        if self.failed_count or self.pending_count:
            return RunError.exit_status
        return InputError.exit_status if self.invalid_count else 0


def summarize_outcomes(outcome_set: OutcomeSet) -> CampaignSummary:
    outcomes = outcome_set.outcomes
    status_counts = Counter(outcome.status for outcome in outcomes)
    verdicts = {item.experiment.id: item.verdict for item in outcomes if item.verdict}

    def count_statuses(dimension: str) -> dict[str, int]:
        counts = Counter(getattr(verdict, dimension) for verdict in verdicts.values())
        return {status: counts[status] for status in get_args(DimensionStatus)}

    return CampaignSummary(
        name=outcome_set.name,
        experiment_count=len(outcomes),
        finished_count=status_counts["finished"],
        invalid_count=status_counts["invalid"],
        failed_count=status_counts["failed"],
        pending_count=status_counts["pending"],
        replayed_count=sum(
            verdict.promises["replay"].status != "not_checked" for verdict in verdicts.values()
        ),
        ablation_count=sum(item.experiment.is_ablation for item in outcomes if item.verdict),
        safety=count_statuses("safety"),
        liveness=count_statuses("liveness"),
        recovery=count_statuses("recovery"),
        harmed=[
            experiment_id
            for experiment_id, verdict in verdicts.items()
            if "harmed" in list_statuses(verdict)
        ],
        failed_promises={
            item.experiment.id: item.failed_promises for item in outcomes if item.failed_promises
        },
        advisor_failures={
            experiment_id: message
            for experiment_id, verdict in verdicts.items()
            if (status := verdict.advisor) and status["kind"] in FILE_ADVISOR_KINDS
            if (message := status["message"] or _describe_later_failure(verdict))
        },
        errors={item.experiment.id: item.error for item in outcomes if item.error},
        replicate_count=sum(verdict.replicate_count for verdict in verdicts.values()),
        lost_advisor=[name for name, verdict in verdicts.items() if verdict.has_advisor_failed],
        harmed_findings=[item.name for item in compute_findings(outcomes) if item.is_harmed],
    )


def _describe_later_failure(verdict: Verdict) -> str:
    """Return how the advisor failed in a fork or a replicate."""
    return "; ".join(verdict.untested_reasons[:1]) if verdict.has_advisor_failed else ""


def write_parquet(path: Path, table: pl.DataFrame) -> None:
    buffer = io.BytesIO()
    table.write_parquet(buffer)
    write_durably(path, buffer.getvalue())


def write_results(campaign_directory: Path) -> CampaignSummary:
    outcome_set = read_outcomes(campaign_directory)
    table = build_results_table(outcome_set.outcomes)
    write_parquet(campaign_directory / PARQUET_FILE, table)
    write_parquet(campaign_directory / HARMS_FILE, build_harms_table(outcome_set.outcomes))
    write_parquet(campaign_directory / EFFECTS_FILE, build_effects_table(outcome_set.outcomes))
    write_parquet(campaign_directory / FINDINGS_FILE, build_findings_table(outcome_set.outcomes))
    write_durably(campaign_directory / CSV_FILE, format_csv(table).encode())
    summary = summarize_outcomes(outcome_set)
    write_document(campaign_directory / SUMMARY_FILE, summary)
    return summary
