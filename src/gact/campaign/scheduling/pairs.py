"""Turns a verdict's request for replicate pairs into jobs, and gives it those that finished."""

from itertools import count
from pathlib import Path

from msgspec.structs import replace

from gact.campaign.jobs import Job, build_pair_jobs
from gact.campaign.resumption import is_replicate_finished, is_run_retained
from gact.campaign.run_links import list_deleted_runs
from gact.campaign.run_summaries import has_damaged_verdict
from gact.campaign.scheduling.graph import JobGraph
from gact.evidence.layout import ADVISED_DIRECTORY, REPLICATES_DIRECTORY


class PairPlanner:
    def __init__(self, graph: JobGraph, directory: Path) -> None:
        self._graph = graph
        self._directory = directory
        self._deleted_runs = list_deleted_runs(directory)
        self._pairs: dict[str, list[dict[str, Job]]] = {}  # by the id of the verdict job

    def list_missing_runs(self, verdict_job: Job) -> tuple[list[Job], list[Job]]:
        """Return the runs that it needs now, and those that idle cores may start."""
        required: list[Job] = []
        speculative: list[Job] = []
        if request := verdict_job.pair_request:
            if verdict_job.id not in self._pairs:
                indexes = range(1, request.max_count + 1)
                pairs = [build_pair_jobs(verdict_job, request, index) for index in indexes]
                self._pairs[verdict_job.id] = [
                    {link: self._locate_run(run, verdict_job, link) for link, run in pair.items()}
                    for pair in pairs
                ]
            for index, pair in enumerate(self._pairs[verdict_job.id], 1):
                for run in pair.values():
                    is_required = index <= request.needed_count
                    if (is_required or run.is_repeatable) and not self._is_finished(run):
                        (required if is_required else speculative).append(run)
        return required, speculative

    def link_job(self, job: Job) -> Job:
        """Return a verdict job with the results that it may use now, and mark a repeated run."""
        if job.kind != "verdict":
            return replace(job, is_repetition=True) if job.directory in self._deleted_runs else job
        directories: dict[str, str] = {}
        for pair in self._pairs.get(job.id, ()):
            if not all(run.id in self._graph.finished_ids for run in pair.values()):
                break
            directories |= {link: run.directory for link, run in pair.items()}
        replay_id = job.replay_id if job.replay_id in self._graph.unfinished else None
        return replace(job, pair_directories=directories, replay_id=replay_id)

    def _locate_run(self, run: Job, verdict_job: Job, link: str) -> Job:
        """Return `run` with its directory, and record it as finished if it must not be repeated.

        Behind a linked `replicates/`, an advised run that cannot be reused may belong to another
        campaign with equal ids, so the new run gets a numeric suffix instead of replacing it.
        """
        root, base_name, suffixes = self._directory, run.directory, count(1)
        is_shared = link.endswith(ADVISED_DIRECTORY) and (root / REPLICATES_DIRECTORY).is_symlink()
        while not is_run_retained(run, verdict_job, link, root):
            is_occupied = is_shared and (root / run.directory).exists()
            if not is_occupied or is_replicate_finished(run, root):
                if run.is_deterministic_run or not has_damaged_verdict(
                    root / verdict_job.directory
                ):
                    return run
                break
            run = replace(run, directory=f"{base_name}.{next(suffixes)}")
        self._graph.finished_ids.add(run.id)
        return run

    def _is_finished(self, run: Job) -> bool:
        """The run of an earlier invocation is verified once."""
        graph = self._graph
        is_known = any(
            run.id in ids for ids in (graph.finished_ids, graph.unfinished, graph.speculative)
        )
        if not is_known and is_replicate_finished(run, self._directory):
            graph.finished_ids.add(run.id)
        return run.id in graph.finished_ids
