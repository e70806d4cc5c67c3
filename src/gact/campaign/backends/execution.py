"""Executes a job in a worker process, on this host or on another."""

import os
import time
import traceback
from functools import partial

from msgspec.structs import replace

from gact.campaign.jobs import Job, JobContext, JobFailure, JobResult
from gact.errors import GactError, InputError, RunError
from gact.evidence.manifest import get_versions, read_manifest
from gact.experiment.advisor_trials import reject_queued_run
from gact.experiment.worker import RUN_MODULES, TRIAL_MODULES, execute_checked_run, preload_code
from gact.runtime.workers.child import send_progress
from gact.runtime.workers.pool import Task, WorkerPool
from gact.system import measure_cpu_s

# Each kind loads only its own code. Its own server also gives a replay other hash seeds.
_MODULES = {
    "run": RUN_MODULES,
    "trials": TRIAL_MODULES,
    "replay": ("gact.runtime.replay.experiment",),
    "forks": ("gact.search.branches",),
    "verdict": ("gact.campaign.backends.verdict_job", "scipy.special"),
    "explain": ("gact.explain.runner",),
}
_PRELOADS = {
    (kind, runtime): partial(
        preload_code, (__name__, *modules), None if kind == "verdict" else runtime
    )
    for kind, modules in _MODULES.items()
    for runtime in ("sim", "live")
}


def submit_job(pool: WorkerPool, job: Job, context: JobContext) -> Task[JobResult]:
    preload = _PRELOADS[job.kind, job.runtime]
    return pool.submit_task(partial(execute_job, job, context), preload, job.timeout_s)


def get_job_result(task: Task[JobResult]) -> JobResult:
    """`task` has ended. Its exception becomes a failure."""
    if error := task.future.exception():
        return JobResult(failure=describe_failure(error), log=task.log)
    return replace(task.future.result(), log=task.log)


def describe_failure(error: BaseException) -> JobFailure:
    message = str(error) if isinstance(error, GactError | OSError) else repr(error)
    return JobFailure(message, isinstance(error, InputError))


def execute_job(job: Job, context: JobContext) -> JobResult:
    if get_versions().code_digest != context.code_digest:
        raise RunError(f"the code of gact on {os.uname().nodename} differs from the campaign's")
    directory, start_s = context.root_directory / job.directory, time.monotonic()
    os.environ.update(context.variables)  # this process executes no other job
    result = JobResult()
    if job.kind == "run":
        execute_checked_run(
            job.spec,
            directory,
            job.runtime,
            context.ray_address,
            context.advisor_copy_root,
            has_forks=job.control_directory is not None,
        )
        if job.advisor_costs.lone_ms is not None and job.spec.advisor.is_external:
            reject_queued_run(job.spec, directory, job.advisor_costs.lone_ms)
        result = JobResult(trace_digest=read_manifest(directory).trace.digest)
    elif job.kind == "trials":
        from gact.advisors.hosting.copies import relocate_copy
        from gact.experiment.trials import execute_trials

        spec = job.spec
        if context.advisor_copy_root is not None:
            spec = replace(spec, advisor=relocate_copy(spec.advisor, context.advisor_copy_root))
        execute_trials(spec, directory, job.fork_ids, context.output_directory, send_progress)
    elif job.kind == "replay":
        from gact.runtime.replay.experiment import replay_run

        replay_run(directory, send_progress, includes_trials=False)  # they are being added
    elif job.kind == "verdict":
        from gact.campaign.backends.verdict_job import decide_verdict

        result = decide_verdict(job, context)
    if job.function is not None and not result.is_unfinished:
        try:
            job.function(directory)
        except Exception:
            if job.kind != "verdict":  # a verdict does not depend on what is derived from it
                raise
            traceback.print_exc()
    return replace(result, wall_s=time.monotonic() - start_s, cpu_s=measure_cpu_s())
