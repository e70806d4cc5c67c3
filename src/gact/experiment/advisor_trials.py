"""Completes an external advisor's specification from a trial in a process that is discarded.

The manifest of each advised run has the result, and a resumption takes it from there.
journal/advisor-latency.md has the reasons for the sample size and the grid.
"""

from collections.abc import Iterator, Sequence
from contextlib import closing
from functools import partial
from itertools import islice
from math import floor, inf, log2
from pathlib import Path
from statistics import median

from msgspec import Struct
from msgspec.structs import replace

from gact.advisors.context import AdvisorContext, build_context
from gact.advisors.hosting.batching.independence import is_batch_independent
from gact.advisors.hosting.batching.session import BatchSession
from gact.advisors.hosting.sim import SimAdvisor, open_sim_advisor
from gact.advisors.hosting.trial import open_trial_directory
from gact.advisors.status import AdvisorStartError
from gact.crypto.hashing import hash_fields
from gact.errors import GactError, RunError
from gact.evidence.advisor_status import (
    ADVISOR_DIRECTORY,
    STATUS_FILE,
    AdvisorStatus,
    find_advisor_status,
)
from gact.evidence.documents import read_document
from gact.evidence.layout import ADVISED_DIRECTORY
from gact.evidence.manifest import read_manifest
from gact.experiment.variables import require_accepted_risk
from gact.spec.advisor import AdvisorSpec, LatencySpec
from gact.spec.experiment import ExperimentSpec, Runtime, build_cluster_config
from gact.spec.plugins.consent import require_consent
from gact.verdict.summary import load_summary

_MAX_CANDIDATE_COUNT = 8  # of the experiments whose trials may fail before a shared one does
_MAX_CALL_COUNT = 64
_INTERVAL_COUNT = 128  # of the round intervals in which a trial waits for more than the minimum
_MIN_TIMED_CALL_COUNT = 4
_TESTED_CALL_COUNT = 32
_QUEUEING_FACTOR = 1.5
_TIME_BUDGET_S = 3.0  # of the calls' own times, so that a busy host takes the same sample
_MIN_BATCHED_CALL_S = 0.004
"""A batch saves less than a lone call's time, and its padding costs about this much per call."""

TrialKey = tuple[bytes, int, int, float]


class AdvisorTrial(Struct, frozen=True):
    memory_bytes: int = 0
    version: str | None = None
    latency: LatencySpec | None = None  # None unless it was measured
    # Only a BatchAdvisor has these.
    batch_size: int | None = None
    is_repeatable: bool | None = None
    batch_s: float = 0  # the CPU time of a padded batch
    has_failed: bool = False  # a call did, so the values come from the earlier calls


def build_trial_key(spec: ExperimentSpec) -> TrialKey:
    """Return a value that is equal for the experiments that share one trial."""
    sizes = spec.cluster.node_count, spec.guard.advice_deadline_ms, _get_material_ms(spec)
    return spec.advisor.encode_program(), *sizes


def needs_latency(spec: ExperimentSpec, runtime: Runtime) -> bool:
    """A stored measurement is void for another model, unless the user has edited its values."""
    latency = spec.advisor.latency
    if not spec.advisor.is_external or runtime != "sim" or latency == "measured":
        return False
    if not isinstance(latency, LatencySpec):
        return True
    stored, current = (latency.trial_digest or "").split("-"), _hash_trial(spec, latency).split("-")
    return stored[0] == current[0] and stored != current


def _hash_trial(spec: ExperimentSpec, latency: LatencySpec) -> str:
    """A version that changes is refused anyway, so only its removal counts."""
    advisor = replace(spec.advisor, directory=".", version=spec.advisor.version and "pinned")
    parts = replace(latency, trial_digest=None), build_trial_key(replace(spec, advisor=advisor))
    return "-".join(hash_fields("trial", part).hex()[:8] for part in parts)


def may_queue(spec: ExperimentSpec, runtime: Runtime) -> bool:
    """Whether a campaign's other runs can lengthen response times that affect this run."""
    advisor = spec.advisor
    is_exposed = runtime == "sim" or advisor.get_run_limit(runtime)  # a live run has its own cores
    return bool(is_exposed) and advisor.is_timed(runtime) and advisor.get_run_limit(runtime) != 1


def reject_queued_run(spec: ExperimentSpec, run_directory: Path, lone_ms: float) -> None:
    """Raise RunError if the calls took much longer than in the trial, unless a promise failed."""
    status = read_document(run_directory / ADVISOR_DIRECTORY / STATUS_FILE, AdvisorStatus)
    median_ms = status.response_p50_ms or 0
    if median_ms > max(_QUEUEING_FACTOR * lone_ms, _get_material_ms(spec)):
        promises = load_summary(run_directory).promises
        if all(item.status != "fail" for item in promises.values()):
            raise RunError(
                f"the run is void, because the advisor's median response took {median_ms:g} ms "
                "beside the campaign's other runs, and much less alone; set a lower "
                "advisor.max_concurrent_run_count, or a modelled advisor.latency"
            )


def run_trial(
    spec: ExperimentSpec, measures_latency: bool, default_batch_size: int = 1
) -> AdvisorTrial:
    """Raise GactError if the advisor does not start. A later failure shows in the real runs.

    A trial whose advisor is killed is repeated.
    """
    from gact.runtime.sim.forks import MAX_ATTEMPT_COUNT

    require_consent(spec.plugins)
    spec = replace(spec, advisor=replace(spec.advisor, latency=LatencySpec()))
    attempt_trial = partial(_attempt_trial, spec, measures_latency, default_batch_size)
    for _ in range(MAX_ATTEMPT_COUNT - 1):
        with open_trial_directory() as directory:
            try:
                trial = attempt_trial(directory)
                if not _is_killed(directory):
                    return trial
            except RunError:
                if not _is_killed(directory):
                    raise
    with open_trial_directory() as directory:
        return attempt_trial(directory)


def _is_killed(directory: Path) -> bool:
    status = find_advisor_status(directory)
    return status is not None and status.is_killed


def _attempt_trial(
    spec: ExperimentSpec, measures_latency: bool, default_batch_size: int, directory: Path
) -> AdvisorTrial:
    advisor = open_sim_advisor(spec, build_cluster_config(spec), directory)
    assert advisor is not None and advisor.source.process is not None
    session, status = advisor.source.process.session, advisor.source.process.status
    times_s = advisor.source.process.collect_own_times(_get_material_ms(spec) / 1000)
    with closing(advisor):
        trial = AdvisorTrial(session.measure_memory_bytes(), status.version)
        if isinstance(session, BatchSession):
            session.samples = []
        if measures_latency or isinstance(session, BatchSession):
            _simulate_first_rounds(spec, directory, advisor, status, times_s)
        trial = replace(trial, has_failed=status.state != "ok")
        if isinstance(session, BatchSession):
            is_quick = min(times_s, default=inf) < _MIN_BATCHED_CALL_S
            size = spec.advisor.max_batch_size or (1 if is_quick else default_batch_size)
            trial = _test_batches(trial, session, status, size)
    times_ms = [1000 * time_s for time_s in times_s]
    return replace(trial, latency=summarize_latency(spec, times_ms) if measures_latency else None)


def run_shared_trial(
    specs: Sequence[ExperimentSpec], measures_latency: bool, default_batch_size: int = 1
) -> AdvisorTrial:
    """Return the first trial without a failure, so that no experiment's failure affects another.

    Otherwise return the first that started, or raise the first one's GactError.
    """
    trials, errors = list[AdvisorTrial](), list[AdvisorStartError]()
    for spec in islice(_select_candidates(specs), _MAX_CANDIDATE_COUNT):
        try:
            trials.append(run_trial(spec, measures_latency, default_batch_size))
        except AdvisorStartError as error:
            errors.append(error)
        if trials and not trials[-1].has_failed:
            return trials[-1]
    if not trials:
        raise errors[0]
    return trials[0]


def _select_candidates(specs: Sequence[ExperimentSpec]) -> Iterator[ExperimentSpec]:
    """Yield the longest experiment, the last, and one for each other context than theirs."""
    specs = sorted(specs, key=lambda spec: -spec.duration_s)
    contexts: list[AdvisorContext] = []
    for index, spec in enumerate([specs[0], *specs[:0:-1]]):
        context = replace(build_context(spec, build_cluster_config(spec)), seed=0)
        if index < 2 or context not in contexts:
            contexts.append(context)
            yield spec


def _test_batches(
    trial: AdvisorTrial, session: BatchSession, status: AdvisorStatus, batch_size: int
) -> AdvisorTrial:
    trial, calls = (
        replace(trial, batch_size=batch_size),
        (session.samples or [])[-_TESTED_CALL_COUNT:],
    )
    if status.state != "ok" or not calls:
        return trial
    is_repeatable, start_s = is_batch_independent(session, calls, batch_size), status.replica_cpu_s
    if session.is_running:
        session.compute_batch(calls[:batch_size], batch_size)
    return replace(trial, is_repeatable=is_repeatable, batch_s=status.replica_cpu_s - start_s)


def summarize_latency(spec: ExperimentSpec, times_ms: list[float]) -> LatencySpec:
    """The longest time does not count, since the host may have delayed one call unnoticed."""
    times_ms = sorted(times_ms or [0])
    high_ms = max(times_ms[-2:][0], median(times_ms))
    material_ms, deadline_ms = _get_material_ms(spec), spec.guard.advice_deadline_ms

    def round_to_grid(time_ms: float) -> float:
        """The deadline is a boundary of the grid's cells, so no time crosses it."""
        if time_ms < material_ms:
            return min(LatencySpec().p50_ms, material_ms)
        step_count = floor(2 * log2(time_ms / deadline_ms)) + 0.5
        return float(f"{deadline_ms * 2 ** (step_count / 2):.3g}")

    if high_ms < material_ms:
        return LatencySpec()
    min_ms, p50_ms, p99_ms = map(round_to_grid, (times_ms[0], median(times_ms), high_ms))
    return LatencySpec(min_ms=min_ms, p50_ms=p50_ms, p99_ms=p99_ms)


def apply_trial(spec: ExperimentSpec, runtime: Runtime, trial: AdvisorTrial) -> ExperimentSpec:
    """Set the keys that the user has left unset. The digest identifies an isolated advisor."""
    advisor = spec.advisor
    if runtime == "sim" and advisor.is_repeatable is not False and trial.is_repeatable is not None:
        advisor = replace(advisor, is_repeatable=trial.is_repeatable)
    if trial.batch_size and advisor.max_batch_size is None:
        size = 1 if advisor.is_timed(runtime) else trial.batch_size
        advisor = replace(advisor, max_batch_size=size)
    if not advisor.is_isolated and advisor.version is None:
        advisor = replace(advisor, version=trial.version)
    if trial.latency is not None and needs_latency(spec, runtime):
        digest = _hash_trial(replace(spec, advisor=advisor), trial.latency)
        advisor = replace(advisor, latency=replace(trial.latency, trial_digest=digest))
    return replace(spec, advisor=advisor)


def complete_advisor(spec: ExperimentSpec, runtime: Runtime) -> ExperimentSpec:
    """Run a trial only if a key needs one. A stored test may have had other batches or code."""
    measures_latency = needs_latency(spec, runtime)
    advisor = spec.advisor
    is_untested = runtime == "sim" and advisor.max_batch_size and advisor.is_repeatable is not False
    if measures_latency or is_untested or not (advisor.is_isolated or advisor.version):
        return apply_trial(spec, runtime, run_trial(spec, measures_latency))
    return spec


def read_stored_advisor(experiment_directory: Path) -> AdvisorSpec | None:
    try:
        return read_manifest(experiment_directory / ADVISED_DIRECTORY).spec.advisor
    except GactError:
        return None


def restore_trial(
    spec: ExperimentSpec, stored: AdvisorSpec | None, directory: Path
) -> AdvisorTrial:
    """Return the values with which `directory` resumes. Its advised runs have used `stored`.

    Raise InputError unless the model is known to be the same, or the user accepts the risk.
    """
    stored, advisor = stored or AdvisorSpec(), spec.advisor
    version = stored.version
    if version is not None and not advisor.is_isolated:
        unpinned = replace(spec, advisor=replace(advisor, version=None))
        if (version := run_trial(unpinned, measures_latency=False).version) != stored.version:
            cause = f"the advisor's version changed from {stored.version!r} to {version!r}"
            require_accepted_risk(directory, cause)
    elif advisor.is_external and advisor.allow_network:
        require_accepted_risk(
            directory,
            "the advisor has advisor.allow_network and reported no version for the stored "
            "results, so its model may have changed",
        )
    latency = stored.latency
    latency = latency if isinstance(latency, LatencySpec) and latency.trial_digest else None
    return AdvisorTrial(0, version, latency, stored.max_batch_size, stored.is_repeatable)


def _get_material_ms(spec: ExperimentSpec) -> float:
    """A shorter response time is far from missing the deadline or the next round."""
    return min(spec.guard.advice_deadline_ms, spec.cluster.min_round_interval_ms) / 4


def _simulate_first_rounds(
    spec: ExperimentSpec,
    directory: Path,
    advisor: SimAdvisor,
    status: AdvisorStatus,
    times_s: list[float],
) -> None:
    """The calls extend `times_s`. A short experiment continues until it has enough of them."""
    from gact.runtime.sim.simulation import Simulation
    from gact.trace.archive import ArchiveRecorder

    recorder = ArchiveRecorder(directory, spec.cluster.node_count)
    interval_us = build_cluster_config(spec).round_interval_us
    simulation = Simulation(spec, directory, recorder, advisor)
    with closing(recorder), closing(simulation.generator):
        short_end_us, end_us = sorted([1e6 * spec.duration_s, _INTERVAL_COUNT * interval_us])
        while simulation.now_us < end_us and status.state == "ok":
            is_over = sum(times_s) > _TIME_BUDGET_S or simulation.now_us >= short_end_us
            has_enough = is_over and len(times_s) >= _MIN_TIMED_CALL_COUNT
            if has_enough or status.call_count >= _MAX_CALL_COUNT:
                return
            simulation.run_until(simulation.now_us + interval_us)
