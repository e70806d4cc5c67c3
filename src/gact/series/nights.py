"""The summary of one night that a trend or a gate reads. It is cached beside the results."""

import os
from collections import Counter, defaultdict
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from statistics import fmean
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from gact.campaign.analysis.effects import PooledEffect, build_group
from gact.campaign.analysis.findings import PooledFinding, compute_findings
from gact.campaign.analysis.identity import FindingIdentity, identify_findings
from gact.campaign.analysis.labels import build_labels
from gact.campaign.analysis.untested import list_untested_reasons
from gact.campaign.layout import (
    EXPERIMENTS_DIRECTORY,
    PLAN_FILE,
    PROGRESS_FILE,
    PROVISIONAL_VERDICT_FILE,
)
from gact.campaign.outcomes import ExperimentOutcome, OutcomeSet, read_outcomes
from gact.crypto.hashing import hash_fields
from gact.errors import GactError, InputError
from gact.evidence.documents import SealedDocument, read_document, write_document
from gact.evidence.layout import ADVISED_DIRECTORY, MANIFEST_FILE, VERDICT_FILE
from gact.evidence.manifest import get_versions
from gact.report.designs import has_comparable_verdict
from gact.report.headline import get_finding_status
from gact.report.ranking import rank_outcomes
from gact.runtime.workers.pool import open_workers
from gact.spec.output_directories import LOCK_FILE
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
    is_lower_bound: bool
    is_upper_bound: bool


class EffectSample(Struct, frozen=True, array_like=True):
    """The effects on one metric at one node count. That on a total is a difference."""

    values_by_seed: dict[int, float]
    advised: float  # the mean of the advised runs
    is_lower_bound: bool = False
    is_upper_bound: bool = False


class NightScope(Struct, frozen=True, kw_only=True):
    """The results of a finding, or those of one of its node counts."""

    statuses: dict[str, str]  # by dimension
    failed_promises: list[str]
    tested_count: int  # of its finished experiments that can be compared with another night's
    planned_count: int


class NightSubset(NightScope, frozen=True, kw_only=True):
    samples: dict[str, EffectSample]  # by metric


class NightFinding(NightScope, frozen=True, kw_only=True):
    name: str
    key: dict[str, str]  # guard, scenario, advisor, policy and runtime
    identity: FindingIdentity
    subsets: dict[int, NightSubset]  # by node count
    worst_experiment_id: str
    advised_mode_fraction: float
    effects: dict[str, NightEffect]  # by metric

    @property
    def status(self) -> str:
        statuses = [*self.statuses.values(), *[FAILED_PROMISE] * bool(self.failed_promises)]
        return min(statuses, key=STATUS_ORDER.index)


class NightSummary(SealedDocument, kw_only=True):
    FIRST_SEALED_VERSION = 1

    format_version: int = 2
    source_digest: str  # of the code, the plan and the verdicts from which it was computed
    is_campaign: bool
    start_time_s: float  # since the Unix epoch
    model_versions: list[str]
    unfinished_count: int
    findings: list[NightFinding]
    pending_identities: list[FindingIdentity]  # of the planned findings without a result

    @classmethod
    def upgrade_table(cls, table: dict[str, Any], version: int) -> None:
        """Keep the start time. The rest is computed again from the verdicts."""
        table.update(source_digest="", findings=[], pending_identities=[])


class SkippedPath(Struct, frozen=True):
    path: Path
    error: GactError
    start_time_s: float | None  # None: no campaign has started there


def load_nights(paths: Sequence[Path]) -> list[NightSummary]:
    summaries = []
    for result in _summarize_paths(paths):
        if isinstance(result, GactError):
            raise result
        summaries.append(result)
    return summaries


def select_nights(paths: Sequence[Path]) -> tuple[dict[Path, NightSummary], list[SkippedPath]]:
    """Return the summaries by resolved path, and the paths that have no readable results.

    A pattern such as `nights/*` also matches stray files, and nights that failed before their plan.
    A single run among campaigns is skipped too. It is an error if a path does not exist, or if none
    has results.
    """
    if missing := [path for path in paths if not os.path.lexists(path)]:
        raise InputError(f"{missing[0]}: no such directory; expected the results of a campaign")
    unique = list(dict.fromkeys(path.resolve() for path in paths))
    nights, skipped = {}, []
    for path, result in zip(unique, _summarize_paths(unique), strict=True):
        if isinstance(result, GactError):
            is_started = os.path.exists(path / LOCK_FILE) or os.path.exists(path / PLAN_FILE)
            start_time_s = _find_start_time_s(path, []) if is_started else None
            skipped.append(SkippedPath(path, result, start_time_s))
        else:
            nights[path] = result
    if any(night.is_campaign for night in nights.values()):
        for path in [path for path, night in nights.items() if not night.is_campaign]:
            del nights[path]
            error = InputError(f"{path} is one run; expected a campaign, as in the other paths")
            skipped.append(SkippedPath(path, error, None))
    if not nights:
        raise skipped[0].error
    return nights, skipped


def _summarize_paths(paths: Sequence[Path]) -> list[NightSummary | GactError]:
    summaries = dict(zip(paths, map(_read_current_summary, paths), strict=True))
    stale = [path for path, summary in summaries.items() if summary is None]
    with open_workers(min(len(stale), count_available_cores())) as map_function:
        computed = dict(zip(stale, map_function(_summarize_path, stale), strict=True))
    return [summaries[path] or computed[path] for path in paths]


def _summarize_path(path: Path) -> NightSummary | GactError:
    try:
        return summarize_night(path)
    except PermissionError as error:
        return InputError(f"{path}: {error.strerror}; expected a readable directory")
    except GactError as error:
        return error


def summarize_night(directory: Path, outcome_set: OutcomeSet | None = None) -> NightSummary:
    """Compute the summary, and store that of a campaign. `outcome_set` must be current."""
    source_digest = _hash_sources(directory)
    outcome_set = outcome_set or read_outcomes(directory)
    finished = [outcome for outcome in outcome_set.outcomes if outcome.verdict]
    findings, pending_identities = _summarize_findings(outcome_set.outcomes)
    summary = NightSummary(
        source_digest=source_digest,
        is_campaign=outcome_set.is_campaign,
        start_time_s=_find_start_time_s(directory, finished),
        model_versions=sorted(set(filter(None, map(_get_model_version, finished)))),
        unfinished_count=sum(outcome.status != "finished" for outcome in outcome_set.outcomes),
        findings=findings,
        pending_identities=pending_identities,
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
    summary = _read_summary(directory)
    return summary if summary and summary.source_digest == _hash_sources(directory) else None


def _hash_sources(directory: Path) -> str:
    """Another release may compute other findings and identities from the same verdicts."""
    tails, progress = [], b""
    with suppress(OSError):
        progress = (directory / PROGRESS_FILE).read_bytes()
    with suppress(OSError):
        names = [PLAN_FILE]
        for name in sorted(os.listdir(directory / EXPERIMENTS_DIRECTORY)):
            files = VERDICT_FILE, PROVISIONAL_VERDICT_FILE
            names += [f"{EXPERIMENTS_DIRECTORY}/{name}/{file_name}" for file_name in files]
        for name in names:
            with suppress(OSError), open(f"{directory}/{name}", "rb", buffering=0) as file:
                size_bytes = file.seek(0, os.SEEK_END)
                file.seek(max(0, size_bytes - _CHECKSUM_TAIL_BYTES))
                tails.append((os.fsencode(name), size_bytes, file.read()))
    return hash_fields("night", get_versions().code_digest, progress, tails).hex()


def _find_start_time_s(directory: Path, outcomes: list[ExperimentOutcome]) -> float:
    """A copy may have newer files, so an earlier summary's time is kept.

    A run without an advisor may be a link to the store, with the time of an earlier night.
    """
    paths = [directory, directory / LOCK_FILE]
    for outcome in outcomes:
        if outcome.experiment.spec and outcome.experiment.spec.advisor.kind != "none":
            paths.append(outcome.directory / ADVISED_DIRECTORY / MANIFEST_FILE)
    times_s = [path.stat().st_mtime for path in paths if path.exists()]
    previous = _read_summary(directory)
    return min([*times_s, previous.start_time_s] if previous else times_s)


def _get_model_version(outcome: ExperimentOutcome) -> str:
    """Return what an external advisor reported, or else the start of its files' digest."""
    status = outcome.verdict and outcome.verdict.advisor
    digest = outcome.experiment.advisor_digest[:_DIGEST_PREFIX_LENGTH]
    return str((status and status.get("version")) or digest)


def _summarize_findings(
    outcomes: Sequence[ExperimentOutcome],
) -> tuple[list[NightFinding], list[FindingIdentity]]:
    """Return the findings, and the identities of the planned ones that have no result."""
    experiments = [outcome.experiment for outcome in outcomes]
    labels = build_labels(experiments)
    identities = identify_findings(experiments, labels)
    planned_counts: dict[int, Counter[int]] = defaultdict(Counter)  # by `id` of the identity
    for item in experiments:
        if item.spec:
            planned_counts[id(identities[item.id])][item.spec.cluster.node_count] += 1
    findings = []
    for finding in compute_findings(outcomes, labels):
        identity = identities[finding.outcomes[0].experiment.id]
        findings.append(_summarize_finding(finding, identity, planned_counts.pop(id(identity))))
    pending = {id(item): item for item in identities.values() if id(item) in planned_counts}
    return findings, list(pending.values())


def _summarize_finding(
    finding: PooledFinding, identity: FindingIdentity, planned_counts: Counter[int]
) -> NightFinding:
    subsets = {
        node_count: _summarize_subset(finding, node_count, planned_count)
        for node_count, planned_count in sorted(planned_counts.items())
    }
    return NightFinding(
        name=finding.name,
        key=finding.key,
        identity=identity,
        statuses={name: get_finding_status(finding, name) for name in DIMENSIONS},
        failed_promises=finding.list_failed_promises(),
        tested_count=sum(subset.tested_count for subset in subsets.values()),
        planned_count=planned_counts.total(),
        subsets=subsets,
        worst_experiment_id=rank_outcomes(finding.outcomes)[0].experiment.id,
        advised_mode_fraction=finding.group.advised_mode_fraction if finding.group else 0,
        effects={
            key: NightEffect(x.value, x.interval, x.open_count > 0, x.control_open_count > 0)
            for key, x in (finding.group.effects.items() if finding.group else ())
        },
    )


def _summarize_subset(finding: PooledFinding, node_count: int, planned_count: int) -> NightSubset:
    outcomes: list[ExperimentOutcome] = []
    tested_by_seed: dict[int, list[ExperimentOutcome]] = defaultdict(list)
    for outcome in finding.outcomes:
        if (spec := outcome.experiment.spec) and spec.cluster.node_count == node_count:
            outcomes.append(outcome)
            if outcome.verdict and not list_untested_reasons(outcome):
                tested_by_seed[spec.seed].append(outcome)
    effects: dict[str, dict[int, PooledEffect]] = defaultdict(dict)
    for seed, tested in tested_by_seed.items():
        for key, effect in build_group(finding.key, tested).effects.items():
            effects[key][seed] = effect
    decision = finding.decisions_by_node_count.get(node_count)
    return NightSubset(
        statuses={name: decision.statuses[name] if decision else "untested" for name in DIMENSIONS},
        failed_promises=replace(finding, outcomes=outcomes).list_failed_promises(),
        tested_count=sum(map(_is_tested, outcomes)),
        planned_count=planned_count,
        samples={key: _build_sample(items) for key, items in effects.items()},
    )


def _is_tested(outcome: ExperimentOutcome) -> bool:
    has_control = outcome.verdict is not None and outcome.verdict.control is not None
    is_comparable = has_comparable_verdict(outcome, has_same_control=False)
    return outcome.status == "finished" and has_control and is_comparable


def _build_sample(effects: dict[int, PooledEffect]) -> EffectSample:
    return EffectSample(
        {
            seed: x.advised - x.control if x.metric.is_total else x.value
            for seed, x in effects.items()
        },
        advised=fmean(effect.advised for effect in effects.values()),
        is_lower_bound=any(effect.open_count for effect in effects.values()),
        is_upper_bound=any(effect.control_open_count for effect in effects.values()),
    )
