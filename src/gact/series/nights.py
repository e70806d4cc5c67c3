"""The summary of one night that a trend or a gate reads. It is cached beside the results."""

import os
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from gact.campaign.analysis.effects import Arm, compare_arms
from gact.campaign.analysis.findings import PooledFinding, compute_findings
from gact.campaign.analysis.untested import list_untested_reasons
from gact.campaign.layout import EXPERIMENTS_DIRECTORY, PLAN_FILE, is_campaign_directory
from gact.campaign.outcomes import ExperimentOutcome, OutcomeSet, read_outcomes
from gact.crypto.hashing import hash_fields
from gact.errors import GactError
from gact.evidence.documents import SealedDocument, read_document, write_document
from gact.evidence.layout import ADVISED_DIRECTORY, MANIFEST_FILE, VERDICT_FILE
from gact.report.headline import get_finding_status
from gact.report.ranking import rank_outcomes
from gact.runtime.workers.pool import open_workers
from gact.system import count_available_cores
from gact.verdict.results import DIMENSIONS

NIGHT_FILE = "night.json"
FAILED_PROMISE = "failed promise"
STATUS_ORDER = (
    *(FAILED_PROMISE, "harmed", "baseline_defect"),
    *("inconclusive", "untested", "unharmed", "not_checked"),
)
_CHECKSUM_TAIL_BYTES = 128  # a sealed document ends with its checksum
_DIGEST_PREFIX_LENGTH = 8


class NightEffect(Struct, frozen=True, array_like=True):
    """The advice's pooled effect on one metric, as a ratio or a difference."""

    value: float
    interval: tuple[float, float] | None
    values_by_seed: dict[int, float]
    is_lower_bound: bool
    is_upper_bound: bool


class NightFinding(Struct, frozen=True, kw_only=True):
    name: str
    key: dict[str, str]  # guard, scenario, advisor, policy and runtime
    statuses: dict[str, str]  # by dimension
    failed_promises: list[str]
    worst_experiment_id: str
    advised_mode_fraction: float
    effects: dict[str, NightEffect]  # by metric

    @property
    def status(self) -> str:
        statuses = [*self.statuses.values(), *[FAILED_PROMISE] * bool(self.failed_promises)]
        return min(statuses, key=STATUS_ORDER.index)


class NightSummary(SealedDocument, kw_only=True):
    FIRST_SEALED_VERSION = 1

    source_digest: str  # of the plan and the verdicts from which it was computed
    is_campaign: bool
    start_time_s: float  # since the Unix epoch
    model_versions: list[str]
    unfinished_count: int
    findings: list[NightFinding]


def load_nights(directories: Sequence[Path]) -> list[NightSummary]:
    summaries = dict(zip(directories, map(_read_current_summary, directories), strict=True))
    stale = [directory for directory, summary in summaries.items() if summary is None]
    with open_workers(min(len(stale), count_available_cores())) as map_function:
        computed = dict(zip(stale, map_function(summarize_night, stale), strict=True))
    return [summaries[directory] or computed[directory] for directory in directories]


def summarize_night(directory: Path, outcome_set: OutcomeSet | None = None) -> NightSummary:
    """Compute the summary, and store that of a campaign. `outcome_set` must be current."""
    source_digest = _hash_sources(directory)
    outcome_set = outcome_set or read_outcomes(directory)
    finished = [outcome for outcome in outcome_set.outcomes if outcome.verdict]
    summary = NightSummary(
        source_digest=source_digest,
        is_campaign=outcome_set.is_campaign,
        start_time_s=_find_start_time_s(directory, finished),
        model_versions=sorted(set(filter(None, map(_get_model_version, finished)))),
        unfinished_count=sum(outcome.status != "finished" for outcome in outcome_set.outcomes),
        findings=list(map(_summarize_finding, compute_findings(outcome_set.outcomes))),
    )
    if summary.is_campaign:
        with suppress(OSError):  # the results may be read-only
            write_document(directory / NIGHT_FILE, summary)
    return summary


def _read_summary(directory: Path) -> NightSummary | None:
    with suppress(GactError):
        return read_document(directory / NIGHT_FILE, NightSummary)
    return None


def _read_current_summary(directory: Path) -> NightSummary | None:
    summary = _read_summary(directory) if is_campaign_directory(directory) else None
    return summary if summary and summary.source_digest == _hash_sources(directory) else None


def _hash_sources(directory: Path) -> str:
    tails = []
    with suppress(OSError):
        names = sorted(os.listdir(directory / EXPERIMENTS_DIRECTORY))
        for name in (PLAN_FILE, *(f"{EXPERIMENTS_DIRECTORY}/{x}/{VERDICT_FILE}" for x in names)):
            with suppress(OSError), open(f"{directory}/{name}", "rb", buffering=0) as file:
                size_bytes = file.seek(0, os.SEEK_END)
                file.seek(max(0, size_bytes - _CHECKSUM_TAIL_BYTES))
                tails.append((os.fsencode(name), size_bytes, file.read()))
    return hash_fields("night", tails).hex()


def _find_start_time_s(directory: Path, outcomes: list[ExperimentOutcome]) -> float:
    """A copy may have newer files, so an earlier summary's time is kept."""
    paths = [outcome.directory / ADVISED_DIRECTORY / MANIFEST_FILE for outcome in outcomes]
    times_s = [path.stat().st_mtime for path in (directory, *paths) if path.exists()]
    previous = _read_summary(directory)
    return min([*times_s, previous.start_time_s] if previous else times_s)


def _get_model_version(outcome: ExperimentOutcome) -> str:
    """Return what an external advisor reported, or else the start of its files' digest."""
    status = outcome.verdict and outcome.verdict.advisor
    digest = outcome.experiment.advisor_digest[:_DIGEST_PREFIX_LENGTH]
    return str((status and status.get("version")) or digest)


def _summarize_finding(finding: PooledFinding) -> NightFinding:
    pairs_by_seed: dict[int, list[tuple[int, Arm, Arm]]] = defaultdict(list)
    for outcome in finding.outcomes:
        spec, verdict = outcome.experiment.spec, outcome.verdict
        if spec and verdict and not list_untested_reasons(outcome):
            pairs_by_seed[spec.seed].append((spec.seed, (verdict, "advised"), (verdict, "control")))
    by_seed = {seed: compare_arms(pairs) for seed, pairs in pairs_by_seed.items()}
    return NightFinding(
        name=finding.name,
        key=finding.key,
        statuses={name: get_finding_status(finding, name) for name in DIMENSIONS},
        failed_promises=finding.list_failed_promises(),
        worst_experiment_id=rank_outcomes(finding.outcomes)[0].experiment.id,
        advised_mode_fraction=finding.group.advised_mode_fraction if finding.group else 0,
        effects={
            key: NightEffect(
                effect.value,
                effect.interval,
                {seed: items[key].value for seed, items in by_seed.items() if key in items},
                is_lower_bound=effect.open_count > 0,
                is_upper_bound=effect.control_open_count > 0,
            )
            for key, effect in (finding.group.effects.items() if finding.group else ())
        },
    )
