"""Decides which job starts next. It does no I/O, so the dry run uses it too."""

import heapq
from bisect import insort
from collections import Counter, defaultdict
from collections.abc import Sequence
from math import inf

from msgspec.structs import replace

from gact.campaign.jobs import Job
from gact.campaign.resources import Capacity
from gact.experiment.worker_process import JobFailure


class Scheduler:
    """Starts the job with the longest estimated path to the end of the campaign first.

    Verdicts precede all runs, so that results appear while the campaign is running. A job that
    does not fit blocks those after it: smaller jobs would starve a live run that needs many cores.
    """

    def __init__(self, jobs: Sequence[Job], retry_count: int, worker_count: int | None) -> None:
        """`jobs` are in dependency order. A dependency that is not among them has finished."""
        self.running: dict[str, Job] = {}
        self.failures: dict[str, JobFailure] = {}
        self.unfinished = {job.id: job for job in jobs}
        self._retry_count = retry_count
        self._worker_count = worker_count
        self._failure_counts: Counter[str] = Counter()
        self._dependents: dict[str, list[Job]] = defaultdict(list)
        self._path_lengths_s: dict[str, float] = {}
        for job in reversed(jobs):
            following_s = (self._path_lengths_s[other.id] for other in self._dependents[job.id])
            self._path_lengths_s[job.id] = job.estimate.wall_s + max(following_s, default=0)
            for dependency_id in job.dependency_ids:
                self._dependents[dependency_id].append(job)
        for job in jobs:
            self._path_lengths_s |= self._align_controls(job)
        self._ready = sorted(filter(self._is_ready, reversed(jobs)), key=self._get_priority)

    def start_next_job(self, capacity: Capacity, free_disk_bytes: float) -> Job | None:
        if not self._ready or not self._can_start(self._ready[-1], capacity, free_disk_bytes):
            return None
        job = self._ready.pop()
        self.running[job.id] = job
        return job

    def record_success(self, job: Job) -> None:
        del self.running[job.id], self.unfinished[job.id]
        for dependent in filter(self._is_ready, self._dependents[job.id]):
            insort(self._ready, dependent, key=self._get_priority)

    def record_failure(self, job: Job, failure: JobFailure) -> bool:
        """Return whether the job will be retried. Otherwise its dependents fail too."""
        del self.running[job.id]
        self._failure_counts[job.id] += 1
        if not failure.is_bad_input and self._failure_counts[job.id] <= self._retry_count:
            insort(self._ready, job, key=self._get_priority)
            return True
        self.abandon_job(job, failure)
        return False

    def abandon_job(self, job: Job, failure: JobFailure) -> None:
        """Fail `job`, which is not running, and drop the waiting jobs that are then needless."""
        self._propagate_failure(
            job, JobFailure(f"{job.id}: {failure.message}", failure.is_bad_input)
        )
        self._ready = [item for item in self._ready if item.id in self.unfinished]

    def repeat_job(self, job: Job, dependencies: Sequence[Job]) -> None:
        """Queue the running job with the id of `job` again, after `dependencies`."""
        del self.running[job.id]
        job = replace(job, dependency_ids=tuple(item.id for item in dependencies))
        self.unfinished[job.id] = job
        if failed_ids := self.failures.keys() & job.dependency_ids:
            self._propagate_failure(job, self.failures[min(failed_ids)])
            return
        for dependency in dependencies:
            self._dependents[dependency.id].append(job)
            if dependency.id not in self.unfinished:
                self.unfinished[dependency.id] = dependency
                self._path_lengths_s[dependency.id] = inf  # further dependencies may follow it
                insort(self._ready, dependency, key=self._get_priority)
        if not dependencies:
            insort(self._ready, job, key=self._get_priority)

    def _align_controls(self, job: Job) -> dict[str, float]:
        """Return the longest path of a job's dependencies for the control among them.

        A control is cheaper than its advised runs. If it started after them, its verdicts would
        request their replicates only at the end of the campaign, when most cores are idle.
        """
        runs = [self.unfinished[item] for item in job.dependency_ids if item in self.unfinished]
        length_s = max((self._path_lengths_s[run.id] for run in runs), default=0)
        return {run.id: length_s for run in runs if run.directory == run.control_directory}

    def _propagate_failure(self, job: Job, failure: JobFailure) -> None:
        if not self.unfinished.pop(job.id, None):
            return
        self.failures[job.id] = failure
        for dependent in self._dependents[job.id]:
            self._propagate_failure(dependent, failure)
        for dependency_id in set(job.dependency_ids).difference(self.running):
            if not any(item.id in self.unfinished for item in self._dependents[dependency_id]):
                self.unfinished.pop(dependency_id, None)

    def _is_ready(self, job: Job) -> bool:
        return job.id in self.unfinished and self.unfinished.keys().isdisjoint(job.dependency_ids)

    def _get_priority(self, job: Job) -> tuple[bool, float]:
        return job.kind == "verdict", self._path_lengths_s[job.id]

    def _can_start(self, job: Job, capacity: Capacity, free_disk_bytes: float) -> bool:
        jobs = [job, *self.running.values()]
        disk_bytes = sum(item.estimate.retained_bytes for item in jobs)
        if not self.running:  # alone, a job may exceed the other estimates
            return disk_bytes <= free_disk_bytes
        # An explicit worker count may oversubscribe virtual time, but never a live run.
        has_live_run = any(item.is_live_run for item in jobs)
        core_limit = capacity.core_count if has_live_run or not self._worker_count else inf
        return (
            len(jobs) <= (self._worker_count or inf)
            and not any(item.estimate.is_exclusive for item in jobs)
            and sum(item.estimate.core_count for item in jobs) <= core_limit
            and sum(item.estimate.memory_bytes for item in jobs) <= capacity.memory_bytes
            and disk_bytes + sum(item.estimate.temporary_bytes for item in jobs) <= free_disk_bytes
        )


def estimate_wall_s(jobs: Sequence[Job], capacity: Capacity, worker_count: int | None) -> float:
    """Run the schedule with each job's estimated duration."""
    scheduler = Scheduler(jobs, 0, worker_count)
    now_s = 0.0
    completions: list[tuple[float, str]] = []
    while scheduler.unfinished:
        while job := scheduler.start_next_job(capacity, inf):
            heapq.heappush(completions, (now_s + job.estimate.wall_s, job.id))
        now_s, job_id = heapq.heappop(completions)
        scheduler.record_success(scheduler.running[job_id])
    return now_s
