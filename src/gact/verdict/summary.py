"""All that a verdict needs of one arm. It is stored, so a shared control is checked only once."""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np
import zstandard
from msgspec import Struct
from msgspec.structs import replace

from gact.checks.forks import check_fork
from gact.checks.metrics.advice import AdviceStatistics
from gact.checks.metrics.node_lag import OpenLag
from gact.checks.results import AdviceInForce, AdviceSummary, PromiseResult, Recovery, RunMetrics
from gact.checks.run import check_replay, check_run
from gact.durable_files import write_durably
from gact.errors import GactError
from gact.evidence.advisor_status import AdvisorStatus, find_advisor_status
from gact.evidence.forks import (
    ADVISOR_FAILURE_PREFIX,
    FAILED_FORKS_KEY,
    REFUSAL_KEY,
    ForkId,
    list_fork_directories,
)
from gact.evidence.integrity import compute_run_digest
from gact.evidence.layout import ARM_SUMMARY_FILE
from gact.evidence.manifest import Manifest, get_versions
from gact.spec.plugins.consent import describe_missing_consent
from gact.spec.verdict import VerdictSpec
from gact.verdict.overload import describe_overload, list_excused_halts
from gact.verdict.phases import Phase, list_phases
from gact.verdict.samples import EpisodeSample, measure_episodes
from gact.verdict.series import Series, tabulate_series

_Summary = TypeVar("_Summary")
ModeCell = tuple[int, int, int, float]  # a row of modes.parquet


class ForkSummary(Struct, frozen=True):
    id: ForkId
    trace_digest: str
    samples: list[EpisodeSample]
    promises: dict[str, PromiseResult]
    advisor: AdvisorStatus | None


class ArmSummary(Struct, frozen=True, kw_only=True):
    """It depends on no threshold of the `[verdict]` table other than `progress_deadline_ms`."""

    code_digest: str  # of the code that computed it, which stands for a format version
    evidence_digest: str
    manifest: Manifest
    advisor: AdvisorStatus | None
    promises: dict[str, PromiseResult]
    progress_deadline_us: int
    max_untrusted_count: int
    lost_evidence: list[str]
    lost_tail_nodes: set[int]
    overload: str  # the evidence that the cluster could not carry the load, or ""
    is_overloaded_within_fault_model: bool
    metrics: RunMetrics
    longest_gap_start_s: int  # the second in which `metrics.max_commit_gap_ms` starts
    open_lags: dict[int, OpenLag]  # by node
    plugin_metrics: dict[str, float] = {}
    missing_consent: str = ""  # why the plug-ins did not run; such a summary is never stored
    recoveries: tuple[Recovery, ...]
    byzantine_action_counts: tuple[int, ...]
    samples: list[EpisodeSample]
    can_fork: bool  # False: it is live, or its advisor cannot be copied
    fork_advisor_failure: str = ""  # describes the first failure of the advisor in a fork
    has_failed_draw: bool = False  # a new advisor has failed in a fork, perhaps for lack of a past
    failed_forks: dict[str, str] = {}  # the errors of the planned ones that it lacks, by name
    commit_times_us: list[int]  # by height, for the checks of later forks
    commit_rounds: list[int]
    trial_digests: dict[str, str] = {}  # the trace digests of those that were added, by name
    series: Series
    phases: list[Phase]
    phase_p999_ms: list[float]
    slowest_session: int  # by mean latency
    committed_edges: list[int]  # the starts and stops of the committed ranges of offered commands
    advice: AdviceSummary
    advice_in_force: list[AdviceInForce]  # by ascending time
    mode_cells: list[ModeCell]

    @property
    def exceeds_fault_model(self) -> bool:
        return self.max_untrusted_count > self.manifest.spec.cluster.get_f()

    @property
    def is_durability_undecided(self) -> bool:
        result = self.promises["durability"]
        return result.status == "not_checked" and bool(result.note) and not self.lost_evidence

    @property
    def is_progress_undecided(self) -> bool:
        """Whether the run ended in a gap that had not reached its deadline."""
        return bool(self.promises["progress"].note) and not self.lost_evidence


def load_summary(run_directory: Path) -> ArmSummary:
    """Return the stored summary if it is that of this evidence and code, or else store one."""
    path = run_directory / ARM_SUMMARY_FILE
    with suppress(OSError, zstandard.ZstdError, msgspec.DecodeError):
        summary = read_summary(path)
        digests = get_versions().code_digest, compute_run_digest(run_directory)
        if (summary.code_digest, summary.evidence_digest) == digests and not summary.lost_evidence:
            summary.promises["replay"] = check_replay(run_directory, summary.manifest)
            return summary
    summary = compute_summary(run_directory)
    if not summary.missing_consent:
        with suppress(OSError):  # the results may be read-only
            write_summary(path, summary)
    return summary


def read_summary(path: Path) -> ArmSummary:
    return read_compressed_json(path, ArmSummary)


def read_compressed_json(path: Path, summary_type: type[_Summary]) -> _Summary:
    content = zstandard.ZstdDecompressor().decompressobj().decompress(path.read_bytes())
    return msgspec.json.decode(content, type=summary_type)


def write_summary(path: Path, summary: Struct) -> None:
    compressor = zstandard.ZstdCompressor(level=9, write_checksum=True)
    write_durably(path, compressor.compress(msgspec.json.encode(summary)))


def compute_summary(run_directory: Path, thresholds: VerdictSpec | None = None) -> ArmSummary:
    """Check the run's evidence. `thresholds` replaces its stored `[verdict]` table."""
    run = check_run(run_directory, thresholds)
    commit_times_us, forks = run.commit_times_us.tolist(), []
    for directory in list_fork_directories(run_directory):
        try:
            forks.append(summarize_fork(directory, commit_times_us, thresholds))
        except GactError as error:
            run.lost_evidence.append(str(error))
    spec, latencies = run.manifest.spec, run.latencies
    phases, has_plugins = list_phases(spec), bool(spec.plugins.list_targets())
    starts_us = [1_000_000 * phase.start_s for phase in phases[1:]]
    [p999_ms] = latencies.compute_group_quantiles_ms(
        np.searchsorted(starts_us, latencies.scheduled_us, "right"), len(phases), [0.999]
    )
    offsets = np.append(0, latencies.outcomes.command_count.cumsum())
    gap_edges_us = np.concatenate(([0], run.commit_times_us, [run.manifest.end_us]))
    outages = run.client_outages + list_excused_halts(run)
    summary = ArmSummary(
        code_digest=get_versions().code_digest,
        evidence_digest=compute_run_digest(run_directory),
        manifest=run.manifest,
        advisor=find_advisor_status(run_directory),
        promises=run.promises,
        progress_deadline_us=run.progress_deadline_us,
        max_untrusted_count=run.max_untrusted_count,
        lost_evidence=run.lost_evidence,
        lost_tail_nodes=run.lost_tail_nodes,
        overload=describe_overload(run, outages),
        is_overloaded_within_fault_model=bool(describe_overload(run, run.excess_fault_intervals)),
        metrics=run.metrics,
        longest_gap_start_s=int(gap_edges_us[np.diff(gap_edges_us).argmax()] // 1_000_000),
        open_lags=run.node_lags.open_lags,
        plugin_metrics=run.plugin_metrics,
        missing_consent=describe_missing_consent(spec.plugins) if has_plugins else "",
        recoveries=run.recoveries,
        byzantine_action_counts=run.byzantine_action_counts,
        samples=measure_episodes(run),
        can_fork=run.manifest.runtime == "sim",
        failed_forks=run.manifest.runtime_details.get(FAILED_FORKS_KEY, {}),
        commit_times_us=commit_times_us,
        commit_rounds=run.commit_rounds,
        series=tabulate_series(run, phases),
        phases=phases,
        phase_p999_ms=np.nan_to_num(p999_ms).tolist(),
        slowest_session=latencies.find_slowest_session()[0],
        committed_edges=offsets[np.diff(run.is_committed, prepend=False, append=False)].tolist(),
        advice=run.advice.build_summary(),
        advice_in_force=run.advice.list_advice_in_force(),
        mode_cells=_list_mode_cells(run.advice, spec.cluster.node_count),
    )
    return add_forks(summary, forks, run.manifest.runtime_details.get(REFUSAL_KEY))


def summarize_fork(
    directory: Path, past_commit_times_us: Sequence[int], thresholds: VerdictSpec | None = None
) -> ForkSummary:
    """Raise GactError if its evidence is damaged."""
    fork = check_fork(directory, past_commit_times_us, thresholds)
    digest, status = fork.manifest.trace.digest, find_advisor_status(directory)
    return ForkSummary(fork.id, digest, measure_episodes(fork), fork.promises, status)


def add_forks(run: ArmSummary, forks: Iterable[ForkSummary], refusal: object = None) -> ArmSummary:
    """Each fork counts as its run does, also if its advisor has failed.

    No run starts a new advisor in its middle, so the failure of one is not that of the model.
    `refusal` is the stored reason why the run gets no further fork.
    """
    samples, promises, failed_forks = list(run.samples), dict(run.promises), dict(run.failed_forks)
    failures, has_failed_draw = [run.fork_advisor_failure], run.has_failed_draw
    for fork in forks:
        samples += fork.samples
        failed_forks.pop(fork.id.name, None)
        if fork.advisor and fork.advisor.has_failed and fork.id.advisor_draw > 0:
            has_failed_draw = True
        elif fork.advisor and fork.advisor.has_failed:
            location = f"in the fork {fork.id.name}"
            failures.append(f"{ADVISOR_FAILURE_PREFIX} {location}: {fork.advisor.message}")
        for name, result in fork.promises.items():
            if result.status == "fail" != promises[name].status:
                promises[name] = result
    if str(refusal).startswith(ADVISOR_FAILURE_PREFIX):
        failures.append(str(refusal))
    return replace(
        run,
        samples=samples,
        promises=promises,
        can_fork=run.can_fork and refusal is None,
        fork_advisor_failure=next(filter(None, failures), ""),
        has_failed_draw=has_failed_draw,
        failed_forks=failed_forks,
    )


def _list_mode_cells(advice: AdviceStatistics, node_count: int) -> list[ModeCell]:
    totals, node_step = advice.mode_grid.sum(axis=2), advice.grid_node_step
    return [
        (
            row * node_step,
            min((row + 1) * node_step, node_count) - 1,
            column * advice.grid_time_step_s,
            advice.mode_grid.item(row, column, 1) / totals.item(row, column),
        )
        for row, column in np.argwhere(totals).tolist()
    ]
