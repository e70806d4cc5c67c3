"""Turns a verdict's request for replicate pairs into jobs, and gives it those that finished."""

from itertools import count
from pathlib import Path

from msgspec.structs import replace

from gact.campaign.jobs import Job, build_pair_jobs
from gact.campaign.resumption import has_equal_inputs, is_replicate_finished, is_run_retained
from gact.campaign.run_links import list_deleted_runs, list_linked_replicates
from gact.campaign.run_summaries import has_damaged_verdict
from gact.campaign.scheduling.graph import JobGraph
from gact.errors import GactError
from gact.evidence.layout import REPLICATES_DIRECTORY


class PairPlanner:
    def __init__(self, graph: JobGraph, directory: Path) -> None:
        self._graph = graph
        self._directory = directory
        self._deleted_runs = list_deleted_runs(directory)
        self._own_runs = list_linked_replicates(directory)  # and those that this planner locates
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

        Behind a linked `replicates/`, a run that cannot be reused may belong to another
        campaign with equal ids, so the new run gets a numeric suffix instead of replacing it.
        """
        root, base, suffixes = self._directory, run, count(1)
        is_rebuilt = has_damaged_verdict(root / verdict_job.directory)
        if (root / REPLICATES_DIRECTORY).is_symlink():
            is_link_lost = is_rebuilt and not (root / verdict_job.directory / link).is_symlink()
            while self._is_foreign(run, is_link_lost):
                suffix = f".{next(suffixes)}"
                run = replace(base, id=base.id + suffix, directory=base.directory + suffix)
            self._own_runs.add(run.directory)
        if is_rebuilt and (
            not run.is_deterministic_run or is_run_retained(run, verdict_job, link, root)
        ):
            self._graph.finished_ids.add(run.id)
        return run

    def _is_foreign(self, run: Job, is_link_lost: bool) -> bool:
        """Whether `run.directory` holds a run that this campaign may neither use nor replace.

        Only deterministic runs are shared: no manifest has the values of `advisor.environment`,
        or the state of a server or of a live run's hosts.
        """
        is_own = is_link_lost or run.directory in self._own_runs
        try:
            is_equal = has_equal_inputs(run, self._directory)
        except GactError:
            return not is_own and (self._directory / run.directory).exists()
        return not (is_equal and (is_own or run.is_deterministic_run))

    def _is_finished(self, run: Job) -> bool:
        """The run of an earlier invocation is verified once."""
        graph = self._graph
        is_known = any(
            run.id in ids for ids in (graph.finished_ids, graph.unfinished, graph.speculative)
        )
        if not is_known and is_replicate_finished(run, self._directory):
            graph.finished_ids.add(run.id)
        return run.id in graph.finished_ids
