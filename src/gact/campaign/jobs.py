"""The graph of jobs that a campaign still has to run."""

from collections.abc import Callable, Container, Sequence
from pathlib import Path
from typing import Literal

from msgspec import Struct, field
from msgspec.structs import replace

from gact.campaign.estimates.resources import (
    AdvisorCosts,
    Estimate,
    estimate_replay,
    estimate_run,
    estimate_trials,
    estimate_verdict,
)
from gact.campaign.layout import CONTROLS_DIRECTORY, EXPERIMENTS_DIRECTORY, LOGS_DIRECTORY
from gact.campaign.plan import CampaignPlan, PlannedExperiment
from gact.evidence.forks import ForkId
from gact.evidence.layout import ADVISED_DIRECTORY, REPLICATES_DIRECTORY
from gact.experiment.identity import can_repeat_run
from gact.spec.experiment import ExperimentSpec, Runtime, build_control_spec
from gact.verdict.pairs import PairRequest, list_pair_runs
from gact.verdict.results import Verdict
from gact.verdict.trials import TrialRequests

JobKind = Literal["run", "trials", "replay", "verdict", "forks", "explain"]
# The default timeout only ends a hung job. Faults can make a run many times slower than estimated.
_TIMEOUT_FACTOR = 30
_TIMEOUT_MARGIN_S = 900


class JobFailure(Struct, frozen=True):
    message: str
    is_bad_input: bool = False  # a retry on the same host would fail in the same way


class Job(Struct, frozen=True, kw_only=True):
    """One step that runs in a process of its own. Paths are relative to the campaign directory."""

    id: str
    kind: JobKind
    directory: str  # a run directory; for "verdict" and "explain", the experiment directory
    control_directory: str | None
    spec: ExperimentSpec
    runtime: Runtime
    estimate: Estimate
    timeout_s: float
    dependency_ids: tuple[str, ...] = ()
    is_repetition: bool = False  # of a deleted run that a verdict used
    fork_ids: tuple[ForkId, ...] = ()  # that a "trials" job adds to the run in `directory`
    # It is pickled, and receives the directory last. A "forks" or "explain" job does nothing else.
    function: Callable[[Path], object] | None = None
    advisor_costs: AdvisorCosts = AdvisorCosts()  # a verdict job passes them to its pairs
    # The other fields are those of a verdict job.
    run_timeout_s: float = 0  # of each run of a pair
    pair_request: PairRequest | None = None  # its latest one
    trial_requests: TrialRequests = field(default_factory=dict)  # its latest ones
    pair_directories: dict[str, str] = field(default_factory=dict)  # finished runs, by their link
    replay_id: str | None = None  # until that job ends, this one can only request pairs
    needs_evidence: bool = False  # the summaries of its runs do not suffice
    lacks_evidence: bool = False  # it has a verdict with other limits, and can get no further run

    @property
    def is_live_run(self) -> bool:
        return self.kind == "run" and self.runtime == "live"

    @property
    def creates_directory(self) -> bool:
        return self.kind in ("run", "forks")

    @property
    def calls_advisor(self) -> bool:
        return self.kind in ("run", "trials")

    @property
    def is_local(self) -> bool:
        """Whether it must run on the host of the campaign directory."""
        return self.is_live_run or self.needs_evidence

    @property
    def is_repeatable(self) -> bool:
        """Whether a second attempt has no side effect, and gives an equally valid result."""
        return not self.calls_advisor or (self.runtime == "sim" and can_repeat_run(self.spec))

    @property
    def is_deterministic_run(self) -> bool:
        return self.kind == "run" and self.is_repeatable and not self.spec.advisor.is_external

    def get_log_path(self, campaign_directory: Path) -> Path:
        return campaign_directory / LOGS_DIRECTORY / f"{self.id}.log"


class JobContext(Struct, frozen=True, kw_only=True):
    code_digest: str
    campaign_directory: Path  # on the runner's host
    root_directory: Path  # the job's paths start here
    has_evidence: bool = True  # otherwise a verdict job has only the summaries of its runs
    output_directory: Path = Path()  # of a "trials" job, which does not write into its run
    ray_address: str | None = None
    advisor_copy_root: Path | None = None
    variables: dict[str, str] = field(default_factory=dict)  # for a job on another host


class JobResult(Struct, frozen=True, kw_only=True):
    failure: JobFailure | None = None
    log: bytes = b""
    wall_s: float = 0
    cpu_s: float = 0  # with that of its child processes
    trace_digest: str = ""  # of a run
    # A verdict job has to be repeated: after its requests, with its evidence, or after its replay.
    is_unfinished: bool = False
    pair_request: PairRequest | None = None
    trial_requests: TrialRequests = field(default_factory=dict)
    needs_evidence: bool = False
    provisional_verdict: Verdict | None = None  # of an unfinished one, from its runs so far


def build_jobs(plan: CampaignPlan, controlled_ids: Container[str] = ()) -> list[Job]:
    """Return every job, each after its dependencies. A shared control appears once.

    The experiments in `controlled_ids` have a control even if `plan` has none.
    """
    jobs: dict[str, Job] = {}
    for experiment in plan.experiments:
        if experiment.spec is not None:
            has_control = plan.has_controls or experiment.id in controlled_ids
            for job in _build_experiment_jobs(experiment, experiment.spec, has_control):
                jobs[job.id] = max(jobs.get(job.id, job), job, key=lambda item: item.timeout_s)
    return list(jobs.values())


def build_pair_jobs(verdict_job: Job, request: PairRequest, index: int) -> dict[str, Job]:
    """Return the two runs of pair `index`, by the paths of their links in the experiment directory.

    Experiments that share a control get equal jobs for the controls of equal requests.
    """
    jobs, spec = {}, verdict_job.spec
    suffix = f"-{request.duration_s:.0f}s" if request.duration_s < spec.duration_s else ""
    directories = verdict_job.directory, verdict_job.control_directory or ""
    runs = list_pair_runs(spec, index, request.duration_s, request.advisor_seed)
    for run, directory in zip(runs, directories, strict=True):
        name = f"{Path(directory).name}-{index}{suffix}"
        if request.advisor_seed is not None and run.path.endswith(ADVISED_DIRECTORY):
            name += f"-seed{request.advisor_seed}"
        estimate = estimate_run(run.spec, verdict_job.runtime, verdict_job.advisor_costs)
        jobs[run.path] = Job(
            id=f"{name}.replicate",
            kind="run",
            directory=f"{REPLICATES_DIRECTORY}/{name}",
            control_directory=verdict_job.control_directory,
            spec=run.spec,
            runtime=verdict_job.runtime,
            estimate=estimate,
            timeout_s=verdict_job.run_timeout_s,
            advisor_costs=verdict_job.advisor_costs,
        )
    return jobs


def build_trial_job(
    owner: Job, directory: str, spec: ExperimentSpec, fork_ids: Sequence[ForkId], start_us: int = 0
) -> Job:
    """`owner` is a job of the same experiment. `start_us` is the time of the run's checkpoint."""
    name = "-".join(Path(directory).parts[1:])
    estimate = estimate_trials(spec, fork_ids, start_us, owner.advisor_costs)
    return Job(
        id=f"{name}-{fork_ids[0].name}.trials",
        kind="trials",
        directory=directory,
        control_directory=owner.control_directory,
        spec=spec,
        runtime="sim",
        estimate=estimate,
        timeout_s=max(owner.run_timeout_s, compute_default_timeout_s(estimate)),
        fork_ids=tuple(fork_ids),
        advisor_costs=owner.advisor_costs,
    )


def compute_default_timeout_s(estimate: Estimate) -> float:
    return _TIMEOUT_FACTOR * estimate.wall_s + _TIMEOUT_MARGIN_S


def get_advised_job_id(experiment: PlannedExperiment) -> str:
    return f"{experiment.id}.advised"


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
        estimate = estimates["run" if kind == "verdict" else kind]
        return experiment.timeout_s or compute_default_timeout_s(estimate)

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

    advised = build_job(get_advised_job_id(experiment), "run", advised_directory)
    control = build_job(f"{experiment.control_id}.control", "run", control_directory)
    control = replace(control, estimate=estimate_run(control.spec, experiment.runtime))
    jobs = [control, advised] if has_control else [advised]
    if experiment.is_replayed:
        jobs.append(build_job(f"{experiment.id}.replay", "replay", advised_directory, advised))
    verdict = build_job(get_verdict_job_id(experiment), "verdict", directory, *jobs)
    return [*jobs, replace(verdict, replay_id=jobs[-1].id if experiment.is_replayed else None)]
