"""The jobs that remain, and their dependencies. Verdicts add trials and pairs as they go."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from gact.campaign.jobs import Job, JobFailure


class JobGraph:
    def __init__(self, jobs: Sequence[Job]) -> None:
        """`jobs` are in dependency order. A dependency that is not among them has finished."""
        self.unfinished = {job.id: job for job in jobs}
        self.verdict_ids = {job.id for job in jobs if job.kind == "verdict"}
        self.speculative: dict[str, Job] = {}  # pairs that a verdict may need later
        self.finished_ids: set[str] = set()
        self.failures: dict[str, JobFailure] = {}
        self.path_lengths_s: dict[str, float] = {}  # estimated, from its start to the last verdict
        self._dependent_ids: dict[str, set[str]] = defaultdict(set)
        self._speculative_ids: dict[str, set[str]] = {}  # by the id of the verdict job
        for job in reversed(jobs):
            following_s = map(self.path_lengths_s.__getitem__, self._dependent_ids[job.id])
            self.path_lengths_s[job.id] = job.estimate.wall_s + max(following_s, default=0)
            for dependency_id in job.dependency_ids:
                self._dependent_ids[dependency_id].add(job.id)

    def is_ready(self, job: Job) -> bool:
        """A verdict job does not wait for its replay while it may request further runs."""
        waited_ids = set(job.dependency_ids).difference([job.replay_id])
        return job.id in self.unfinished and self.unfinished.keys().isdisjoint(waited_ids)

    def finish_job(self, job_id: str) -> list[Job]:
        """Return the jobs that depend on it and are now ready."""
        self.unfinished.pop(job_id, None)
        self.speculative.pop(job_id, None)
        self.finished_ids.add(job_id)
        return [
            job
            for job in map(self.unfinished.get, sorted(self._dependent_ids.pop(job_id, ())))
            if job and job_id != job.replay_id and self.is_ready(job)
        ]

    def extend_job(self, job: Job, required: Sequence[Job], speculative: Sequence[Job]) -> None:
        """Replace the job with the id of `job`. Its `dependency_ids` include `required`."""
        self.unfinished[job.id] = job
        self._speculative_ids.setdefault(job.id, set()).update(item.id for item in speculative)
        for item in (*required, *speculative):
            self.path_lengths_s[item.id] = item.estimate.wall_s + job.estimate.wall_s
        for item in required:
            self._dependent_ids[item.id].add(job.id)
            self.unfinished.setdefault(item.id, self.speculative.pop(item.id, item))
        for item in speculative:
            if item.id not in self.unfinished and item.id not in self.failures:
                self.speculative.setdefault(item.id, item)

    def release_speculative_jobs(self, verdict_job_id: str) -> set[str]:
        """Return the ids of those that no other verdict may need."""
        job_ids = self._speculative_ids.pop(verdict_job_id, set())
        return job_ids and job_ids.difference(*self._speculative_ids.values())

    def remove_dependents(self, job_id: str) -> Iterator[Job]:
        """Remove and yield the job, and all that depend on it."""
        if job := self.unfinished.pop(job_id, None):
            yield job
            for dependent_id in sorted(self._dependent_ids[job_id]):
                yield from self.remove_dependents(dependent_id)

    def has_dependent(self, job_id: str) -> bool:
        return not self.unfinished.keys().isdisjoint(self._dependent_ids[job_id])
