"""Turns a verdict's request for trials into jobs. Each fork of a run is in at most one of them."""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from math import ceil
from pathlib import Path

from gact.campaign.estimates.resources import AdvisorCosts, estimate_trials
from gact.campaign.jobs import Job, build_trial_job
from gact.campaign.scheduling.graph import JobGraph
from gact.campaign.scheduling.pairs import PairPlanner
from gact.evidence.forks import ForkId, list_checkpoints
from gact.evidence.layout import ADVISED_DIRECTORY
from gact.experiment.trials import list_missing_forks
from gact.faults.fork_times import group_forks_by_time
from gact.spec.experiment import ExperimentSpec

# Forks that are this close to their checkpoint are divided into jobs of this estimated duration.
_MAX_DISTANCE_US, _JOB_DURATION_S = 40_000_000, 10


class TrialPlanner:
    def __init__(self, graph: JobGraph, pairs: PairPlanner, directory: Path) -> None:
        self._graph = graph
        self._pairs = pairs
        self._directory = directory
        self._jobs: dict[tuple[str, ForkId], Job] = {}  # by run directory and fork
        # By control directory: the unfinished verdicts, and the controls of the finished ones.
        jobs = graph.unfinished.values()
        self._verdict_counts = Counter(x.control_directory for x in jobs if x.kind == "verdict")
        self._control_runs = defaultdict[str | None, set[str]](set)

    def list_jobs(self, verdict_job: Job) -> list[Job]:
        """Return the unfinished jobs for its requests. Other verdicts may wait for some of them."""
        runs = self._pairs.locate_runs(verdict_job)
        return [
            job
            for path, fork_ids in verdict_job.trial_requests.items()
            for job in self._list_run_jobs(verdict_job, *runs[path], fork_ids)
        ]

    def release_runs(self, verdict_job: Job) -> list[Path]:
        """Return the runs that get no further trial, now that this verdict is written."""
        key, names = verdict_job.control_directory, set[str]()
        for path, (name, _) in self._pairs.locate_runs(verdict_job).items():
            (names if path.endswith(ADVISED_DIRECTORY) else self._control_runs[key]).add(name)
        self._verdict_counts[key] -= 1
        if not self._verdict_counts[key]:
            names |= self._control_runs.pop(key, set())
        return [self._directory / name for name in names]

    def _list_run_jobs(
        self, verdict_job: Job, run_directory: str, spec: ExperimentSpec, fork_ids: Sequence[ForkId]
    ) -> list[Job]:
        graph, jobs, new_ids = self._graph, {}, []
        for fork_id in fork_ids:
            job = self._jobs.get((run_directory, fork_id))
            if job and (job.id in graph.unfinished or job.id in graph.failures):
                jobs[job.id] = job
            else:
                new_ids.append(fork_id)
        run = self._directory / run_directory
        for start_us, group in _divide_forks(spec, run, list_missing_forks(run, new_ids)):
            job = build_trial_job(verdict_job, run_directory, spec, group, start_us)
            self._jobs.update(((run_directory, fork_id), job) for fork_id in group)
            jobs[job.id] = job
        return list(jobs.values())


def _divide_forks(
    spec: ExperimentSpec, run_directory: Path, fork_ids: Sequence[ForkId]
) -> Iterator[tuple[int, list[ForkId]]]:
    """Yield the time of each job's checkpoint, and its forks. No two jobs repeat a long prefix."""
    starts_us = [0, *sorted(list_checkpoints(run_directory))]
    groups, last_times_us = defaultdict[int, list[ForkId]](list), {}
    for time_us, items in group_forks_by_time(spec, fork_ids).items():
        start_us = starts_us[bisect_right(starts_us, time_us) - 1]
        groups[start_us] += items
        last_times_us[start_us] = time_us
    # A new process of an advisor without an explicit state repeats the calls of the prefix.
    repeats_calls = spec.advisor.is_external and spec.advisor.max_batch_size is None
    for start_us, group in groups.items():
        is_cheap = last_times_us[start_us] - start_us <= _MAX_DISTANCE_US and not repeats_calls
        wall_s = estimate_trials(spec, group, start_us, AdvisorCosts()).wall_s
        size = ceil(len(group) / ceil(wall_s / _JOB_DURATION_S)) if is_cheap else len(group)
        yield from ((start_us, group[x : x + size]) for x in range(0, len(group), size))
