"""Corrects a dry run's estimates with short simulations on this machine.

A *pilot* is a run without faults that takes about a second. As many run at once as in the campaign,
because cores that share a processor slow each other down.
"""

from collections.abc import Sequence
from contextlib import closing
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from gact.campaign.backends.backend import LocalBackend
from gact.campaign.estimates.costs import SIM_CPU_S, count_quantities
from gact.campaign.estimates.resources import estimate_run
from gact.campaign.jobs import Job
from gact.campaign.progress import CampaignProgress
from gact.campaign.scheduling.scheduler import Scheduler
from gact.campaign.scheduling.supervisor import CampaignObserver, Supervisor
from gact.evidence.manifest import get_versions, read_manifest
from gact.experiment.advisor_trials import build_trial_key
from gact.experiment.worker import SIMULATION_FRACTION
from gact.spec.experiment import ExperimentSpec, build_control_spec

_ROUND_COUNT = 200
_MAX_ESTIMATED_S = 2.0
_TIMEOUT_S = 10.0  # plus an external advisor's `setup_timeout_s`


class _ProgressObserver(CampaignObserver):
    def __init__(self) -> None:
        self.fractions: dict[str, float] = {}

    def handle_progress(self, progress: CampaignProgress) -> None:
        self.fractions |= progress.running


def correct_estimates(jobs: Sequence[Job], worker_count: int) -> list[Job]:
    """Scale each sim job by this machine's speed, and add the time of its external advisor."""
    runs = [job for job in jobs if job.kind == "run" and job.runtime == "sim"]
    count = min(worker_count, len(runs))
    sample = [runs[index * len(runs) // count] for index in range(count)]
    pilots = [_shorten_run(build_control_spec(job.spec), _ROUND_COUNT) for job in sample]
    ratios = [
        wall_s / _estimate_sim_s(pilot)
        for pilot, wall_s in zip(pilots, _measure_runs(pilots, worker_count), strict=True)
        if wall_s is not None
    ]
    slowdown = median(ratios or [1.0])
    # The estimate of a run with a shared replica has the time of its batches.
    external_runs = [
        job for job in runs if job.spec.advisor.is_external and not job.estimate.shared_memory_bytes
    ]
    advisor_times_s = _estimate_advisor_times_s(external_runs, slowdown, worker_count)

    def correct_job(job: Job) -> Job:
        wall_s = job.estimate.wall_s * slowdown + advisor_times_s.get(job.id, 0)
        return replace(job, estimate=replace(job.estimate, wall_s=wall_s))

    return [correct_job(job) if job.runtime == "sim" else job for job in jobs]


def _estimate_advisor_times_s(
    jobs: Sequence[Job], slowdown: float, worker_count: int
) -> dict[str, float]:
    """A pilot of one round gives the advisor's setup time, and a longer one that of its calls."""
    keys = {job.id: build_trial_key(job.spec) for job in jobs}
    specs = {keys[job.id]: job.spec for job in sorted(jobs, key=lambda job: job.spec.duration_s)}
    pilots = {
        (key, round_count): _shorten_run(spec, round_count)
        for key, spec in specs.items()
        for round_count in (1, _ROUND_COUNT)
    }
    times_s = _measure_runs(list(pilots.values()), worker_count)
    excess_s = {
        key: max(0, (wall_s or 0) - slowdown * _estimate_sim_s(pilot))
        for (key, pilot), wall_s in zip(pilots.items(), times_s, strict=True)
    }

    def estimate_advisor_s(job: Job) -> float:
        short, long = (keys[job.id], 1), (keys[job.id], _ROUND_COUNT)
        span_s = pilots[long].duration_s - pilots[short].duration_s
        slope = max(0, excess_s[long] - excess_s[short]) / span_s if span_s else 0
        return excess_s[short] + slope * (job.spec.duration_s - pilots[short].duration_s)

    return {job.id: estimate_advisor_s(job) for job in jobs}


def _shorten_run(spec: ExperimentSpec, round_count: int) -> ExperimentSpec:
    round_s = max(0.1, spec.cluster.min_round_interval_ms / 1000)
    duration_s = min(spec.duration_s, round_count * round_s)
    spec = replace(spec, duration_s=duration_s, faults=(), byzantine=())
    while spec.duration_s > 10 * round_s and _estimate_sim_s(spec) > _MAX_ESTIMATED_S:
        spec = replace(spec, duration_s=spec.duration_s / 2)
    return spec


def _estimate_sim_s(spec: ExperimentSpec) -> float:
    return SIM_CPU_S.compute_cost(count_quantities(spec))


def _measure_runs(specs: Sequence[ExperimentSpec], worker_count: int) -> list[float | None]:
    """Return each simulation's wall time: extrapolated after a timeout, or None if it failed."""
    jobs = [
        Job(
            id=str(index),
            kind="run",
            directory=str(index),
            control_directory=None,
            spec=spec,
            runtime="sim",
            estimate=estimate_run(spec, "sim"),
            timeout_s=_TIMEOUT_S + spec.advisor.is_external * spec.advisor.setup_timeout_s,
        )
        for index, spec in enumerate(specs)
    ]
    observer, scheduler = _ProgressObserver(), Scheduler(jobs, 0, worker_count)
    with TemporaryDirectory(prefix="gact-pilots-") as name:
        with closing(LocalBackend(Path(name), get_versions().code_digest)) as backend:
            Supervisor(scheduler, backend, Path(name), observer).run_jobs()

        def read_wall_s(job: Job) -> float | None:
            if job.id not in scheduler.graph.failures:
                return read_manifest(Path(name, job.directory)).wall_s
            fraction = observer.fractions.get(job.id)
            return job.timeout_s * SIMULATION_FRACTION / fraction if fraction else None

        return list(map(read_wall_s, jobs))
