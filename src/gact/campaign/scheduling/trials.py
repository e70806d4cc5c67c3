"""Turns a verdict's request for trials into jobs. Each fork of a run is in at most one of them."""

from collections import Counter, defaultdict
from pathlib import Path

from gact.campaign.jobs import Job, build_trial_job
from gact.campaign.scheduling.graph import JobGraph
from gact.campaign.scheduling.pairs import PairPlanner
from gact.evidence.forks import ForkId
from gact.evidence.layout import ADVISED_DIRECTORY
from gact.experiment.trial_batches import divide_trials
from gact.experiment.trials import RunTrials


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

    def list_jobs(self, verdict_job: Job, idle_core_count: int = 0) -> list[Job]:
        """Return the unfinished jobs for its requests. Other verdicts may wait for some of them."""
        runs, graph, jobs, missing = self._pairs.locate_runs(verdict_job), self._graph, {}, []
        for path, fork_ids in verdict_job.trial_requests.items():
            (name, spec), new_ids = runs[path], []
            for fork_id in fork_ids:
                job = self._jobs.get((name, fork_id))
                if job and (job.id in graph.unfinished or job.id in graph.failures):
                    jobs[job.id] = job
                else:
                    new_ids.append(fork_id)
            missing.append(RunTrials(spec, self._directory / name, new_ids))
        for (spec, run, batch_ids), start_us in divide_trials(missing, idle_core_count):
            name = str(run.relative_to(self._directory))
            job = build_trial_job(verdict_job, name, spec, batch_ids, start_us)
            self._jobs.update(((name, fork_id), job) for fork_id in batch_ids)
            jobs[job.id] = job
        return list(jobs.values())

    def release_runs(self, verdict_job: Job) -> list[Path]:
        """Return the runs that get no further trial, now that this verdict is written."""
        key, names = verdict_job.control_directory, set[str]()
        for path, (name, _) in self._pairs.locate_runs(verdict_job).items():
            (names if path.endswith(ADVISED_DIRECTORY) else self._control_runs[key]).add(name)
        self._verdict_counts[key] -= 1
        if not self._verdict_counts[key]:
            names |= self._control_runs.pop(key, set())
        return [self._directory / name for name in names]
