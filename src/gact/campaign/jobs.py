"""The graph of jobs that a campaign still has to run."""

from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from gact.campaign.layout import CONTROLS_DIRECTORY, EXPERIMENTS_DIRECTORY, LOGS_DIRECTORY
from gact.campaign.plan import CampaignPlan, PlannedExperiment
from gact.campaign.resources import Estimate, estimate_replay, estimate_run, estimate_verdict
from gact.evidence.layout import ADVISED_DIRECTORY, REPLICATES_DIRECTORY
from gact.experiment.worker_process import JobKind, WorkerRequest
from gact.spec.advisor import AdvisorSpec
from gact.spec.experiment import ExperimentSpec, Runtime, build_control_spec
from gact.verdict.pairs import PairRequest

# The default timeout only ends a hung job. Faults can make a run many times slower than estimated.
_TIMEOUT_FACTOR = 30
_TIMEOUT_MARGIN_S = 900


class Job(Struct, frozen=True, kw_only=True):
    """One step that runs in a process of its own. Paths are relative to the campaign directory."""

    id: str
    kind: JobKind
    directory: str  # a run directory; for a verdict, the experiment directory
    control_directory: str | None
    spec: ExperimentSpec
    runtime: Runtime
    estimate: Estimate
    timeout_s: float
    dependency_ids: tuple[str, ...] = ()
    advisors: tuple[AdvisorSpec, ...] = ()  # of a "forks" job
    # Of a verdict job: its latest request, and the timeout of each requested run.
    pair_request: PairRequest | None = None
    run_timeout_s: float = 0

    @property
    def is_live_run(self) -> bool:
        return self.kind == "run" and self.runtime == "live"

    def get_log_path(self, campaign_directory: Path) -> Path:
        return campaign_directory / LOGS_DIRECTORY / f"{self.id}.log"

    def build_request(
        self, root_directory: Path, code_digest: str, ray_address: str | None = None
    ) -> WorkerRequest:
        return WorkerRequest(
            id=self.id,
            kind=self.kind,
            directory=str(root_directory / self.directory),
            spec=self.spec,
            runtime=self.runtime,
            code_digest=code_digest,
            timeout_s=self.timeout_s,
            ray_address=ray_address,
            advisors=self.advisors,
        )


def build_jobs(plan: CampaignPlan) -> list[Job]:
    """Return every job, each after its dependencies. A shared control appears once."""
    jobs: dict[str, Job] = {}
    for experiment in plan.experiments:
        if experiment.spec is not None:
            for job in _build_experiment_jobs(experiment, experiment.spec, plan.has_controls):
                jobs[job.id] = max(jobs.get(job.id, job), job, key=lambda item: item.timeout_s)
    return list(jobs.values())


def build_pair_jobs(verdict_job: Job, request: PairRequest, pair_count: int) -> dict[str, Job]:
    """Return the runs of the first `pair_count` pairs, by their path in the experiment directory.

    Experiments that share a control get equal jobs for the controls of their pairs.
    """
    jobs = {}
    for index in range(1, pair_count + 1):
        for run in request.list_runs(verdict_job.spec, index):
            name = f"{Path(verdict_job.directory).name}-{index}"
            directory = f"{verdict_job.directory}/{run.path}"
            if run.shared_suffix is not None:
                name = f"{Path(verdict_job.control_directory or '').name}-{run.shared_suffix}"
                directory = f"{REPLICATES_DIRECTORY}/{name}"
            jobs[run.path] = Job(
                id=f"{name}.replicate",
                kind="run",
                directory=directory,
                control_directory=verdict_job.control_directory,
                spec=run.spec,
                runtime=verdict_job.runtime,
                estimate=estimate_run(run.spec, verdict_job.runtime),
                timeout_s=verdict_job.run_timeout_s,
            )
    return jobs


def get_verdict_job_id(experiment: PlannedExperiment) -> str:
    return f"{experiment.id}.verdict"


def _build_experiment_jobs(
    experiment: PlannedExperiment, spec: ExperimentSpec, has_control: bool
) -> list[Job]:
    directory = f"{EXPERIMENTS_DIRECTORY}/{experiment.id}"
    advised_directory = f"{directory}/{ADVISED_DIRECTORY}"
    control_directory = f"{CONTROLS_DIRECTORY}/{experiment.control_id}"
    estimates = {
        "run": estimate_run(spec, experiment.runtime),
        "replay": estimate_replay(spec, experiment.runtime),
        "verdict": estimate_verdict(spec),
    }

    def get_timeout_s(kind: JobKind) -> float:
        # A verdict job checks its runs again if their summaries are lost.
        wall_s = estimates["run" if kind == "verdict" else kind].wall_s
        return experiment.timeout_s or _TIMEOUT_FACTOR * wall_s + _TIMEOUT_MARGIN_S

    def build_job(job_id: str, kind: JobKind, job_directory: str, *dependencies: Job) -> Job:
        return Job(
            id=job_id,
            kind=kind,
            directory=job_directory,
            control_directory=control_directory if has_control else None,
            spec=build_control_spec(spec) if job_directory == control_directory else spec,
            runtime=experiment.runtime,
            estimate=estimates[kind],
            timeout_s=get_timeout_s(kind),
            run_timeout_s=get_timeout_s("run"),
            dependency_ids=tuple(job.id for job in dependencies),
        )

    advised = build_job(f"{experiment.id}.advised", "run", advised_directory)
    control = build_job(f"{experiment.control_id}.control", "run", control_directory)
    control = replace(control, estimate=estimate_run(control.spec, experiment.runtime))
    jobs = [control, advised] if has_control else [advised]
    if experiment.is_replayed:
        jobs.append(build_job(f"{experiment.id}.replay", "replay", advised_directory, advised))
    return [*jobs, build_job(get_verdict_job_id(experiment), "verdict", directory, *jobs)]
