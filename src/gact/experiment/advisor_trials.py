"""Completes an external advisor's specification from a trial in a process that is discarded.

The manifest of each advised run has the result, and a resumption takes it from there.
journal/advisor-latency.md has the reasons for the sample size and the grid.
"""

import time
from contextlib import closing
from math import floor, log2
from pathlib import Path
from statistics import median

from msgspec import Struct
from msgspec.structs import replace

from gact.advisors.answers import merge_parts, read_answers
from gact.advisors.hosting.batching.independence import is_batch_independent
from gact.advisors.hosting.batching.session import BatchSession
from gact.advisors.hosting.sim import SimAdvisor, open_sim_advisor
from gact.advisors.hosting.trial import open_trial_directory
from gact.errors import GactError
from gact.evidence.advisor_status import AdvisorStatus
from gact.evidence.layout import ADVISED_DIRECTORY
from gact.evidence.manifest import read_manifest
from gact.experiment.variables import require_accepted_risk
from gact.spec.advisor import AdvisorSpec, LatencySpec
from gact.spec.experiment import ExperimentSpec, Runtime, build_cluster_config
from gact.spec.plugins.consent import require_consent

_MAX_CALL_COUNT = 64
_MIN_CALL_COUNT = 4
_TESTED_CALL_COUNT = 32
_TIME_BUDGET_S = 3.0

TrialKey = tuple[bytes, int, int, float]


class AdvisorTrial(Struct, frozen=True):
    memory_bytes: int = 0
    version: str | None = None
    latency: LatencySpec | None = None  # None unless it was measured
    # Only a BatchAdvisor has these.
    batch_size: int | None = None
    is_repeatable: bool | None = None
    batch_s: float = 0  # the CPU time of a padded batch


def build_trial_key(spec: ExperimentSpec) -> TrialKey:
    """Return a value that is equal for the experiments that share one trial."""
    sizes = spec.cluster.node_count, spec.guard.advice_deadline_ms, _get_material_ms(spec)
    return spec.advisor.encode_program(), *sizes


def needs_latency(spec: ExperimentSpec, runtime: Runtime) -> bool:
    return spec.advisor.is_external and runtime == "sim" and spec.advisor.latency is None


def run_trial(
    spec: ExperimentSpec, measures_latency: bool, default_batch_size: int = 1
) -> AdvisorTrial:
    """Raise GactError if the advisor does not start. A later failure shows in the real runs."""
    require_consent(spec.plugins)
    batch_size = spec.advisor.max_batch_size or default_batch_size
    spec = replace(spec, advisor=replace(spec.advisor, latency="measured"))
    with open_trial_directory() as directory:
        advisor = open_sim_advisor(spec, build_cluster_config(spec), directory)
        assert advisor is not None and advisor.source.process is not None
        session, status = advisor.source.process.session, advisor.source.process.status
        with closing(advisor):
            trial = AdvisorTrial(session.measure_memory_bytes(), status.version)
            if isinstance(session, BatchSession):
                session.samples = []
            if measures_latency or isinstance(session, BatchSession):
                _simulate_first_rounds(spec, directory, advisor, status)
            if isinstance(session, BatchSession):
                trial = _test_batches(trial, session, status, batch_size)
        answers = merge_parts(read_answers(directory))[: status.call_count]
    times_ms = [answer.latency_us / 1000 for answer in answers]
    return replace(trial, latency=summarize_latency(spec, times_ms) if measures_latency else None)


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
    """The first call may compile the model, and the host may have delayed one other call."""
    times_ms = sorted(times_ms[1:] or times_ms or [0])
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
    if needs_latency(spec, runtime):
        advisor = replace(advisor, latency=trial.latency)
    if runtime == "sim" and advisor.is_repeatable is None:
        advisor = replace(advisor, is_repeatable=trial.is_repeatable)
    if trial.batch_size and advisor.max_batch_size is None:
        is_timed = runtime == "live" or advisor.latency == "measured"  # it shares no batch
        advisor = replace(advisor, max_batch_size=1 if is_timed else trial.batch_size)
    if not advisor.is_isolated and advisor.version is None:
        advisor = replace(advisor, version=trial.version)
    return replace(spec, advisor=advisor)


def complete_advisor(spec: ExperimentSpec, runtime: Runtime) -> ExperimentSpec:
    """Run a trial only if a key needs one."""
    measures_latency = needs_latency(spec, runtime)
    advisor = spec.advisor
    is_untested = runtime == "sim" and advisor.max_batch_size and advisor.is_repeatable is None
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
    latency = stored.latency if advisor.latency is None else None
    latency = latency if isinstance(latency, LatencySpec) else None
    return AdvisorTrial(0, version, latency, stored.max_batch_size, stored.is_repeatable)


def _get_material_ms(spec: ExperimentSpec) -> float:
    """A shorter response time is far from missing the deadline or the next round."""
    return min(spec.guard.advice_deadline_ms, spec.cluster.min_round_interval_ms) / 4


def _simulate_first_rounds(
    spec: ExperimentSpec, directory: Path, advisor: SimAdvisor, status: AdvisorStatus
) -> None:
    from gact.runtime.sim.simulation import Simulation
    from gact.trace.archive import ArchiveRecorder

    recorder = ArchiveRecorder(directory, spec.cluster.node_count)
    interval_us = build_cluster_config(spec).round_interval_us
    simulation = Simulation(spec, directory, recorder, advisor)
    with closing(recorder), closing(simulation.generator):
        end_s = time.monotonic() + _TIME_BUDGET_S
        while simulation.now_us < 1e6 * spec.duration_s and status.state == "ok":
            has_enough = status.call_count >= _MIN_CALL_COUNT and time.monotonic() > end_s
            if has_enough or status.call_count >= _MAX_CALL_COUNT:
                return
            simulation.run_until(simulation.now_us + interval_us)
