"""Turns a verdict's request for replicate pairs into jobs, and gives it those that finished."""

from collections import defaultdict
from collections.abc import Callable
from hashlib import sha256
from pathlib import Path

from msgspec import json
from msgspec.structs import replace

from gact.campaign.jobs import Job, build_pair_jobs
from gact.campaign.resumption import has_equal_inputs, is_replicate_finished, is_run_retained
from gact.campaign.run_links import list_deleted_runs, list_linked_replicates
from gact.campaign.run_summaries import has_damaged_verdict
from gact.campaign.scheduling.graph import JobGraph
from gact.errors import GactError
from gact.evidence.integrity import compute_run_digest
from gact.evidence.layout import ADVISED_DIRECTORY, CONTROL_DIRECTORY, REPLICATES_DIRECTORY
from gact.evidence.manifest import get_versions
from gact.spec.experiment import ExperimentSpec, build_control_spec


class PairPlanner:
    def __init__(
        self, graph: JobGraph, directory: Path, restore_run: Callable[[Job], bool] | None = None
    ) -> None:
        self._restore_run = restore_run
        self._graph = graph
        self._directory = directory
        self._deleted_runs = list_deleted_runs(directory)
        self._linked_runs = list_linked_replicates(directory)
        # By the id of the verdict job: the pairs that it has requested, in order.
        self._pairs: dict[str, list[dict[str, Job]]] = defaultdict(list)

    def list_missing_runs(self, verdict_job: Job) -> tuple[list[Job], list[Job]]:
        """Return the runs that it needs now, and those that idle cores may start.

        The latter assume that the verdict repeats its request.
        """
        required: list[Job] = []
        speculative: list[Job] = []
        if request := verdict_job.pair_request:
            last_index = max(request.needed_count, request.likely_count)
            for index in range(request.needed_count, last_index + 1):
                runs = build_pair_jobs(verdict_job, request, index)
                is_required = index == request.needed_count
                pair = {
                    link: self._locate_run(run, verdict_job, link)
                    for link, run in runs.items()
                    if is_required or run.is_repeatable
                }
                if is_required:
                    self._pairs[verdict_job.id][index - 1 :] = [pair]
                missing = (run for run in pair.values() if not self._is_finished(run))
                (required if is_required else speculative).extend(missing)
        return required, speculative

    def locate_runs(self, verdict_job: Job) -> dict[str, tuple[str, ExperimentSpec]]:
        """Return the directory and the specification of each run, by its path in the experiment."""
        runs = {
            ADVISED_DIRECTORY: (f"{verdict_job.directory}/{ADVISED_DIRECTORY}", verdict_job.spec)
        }
        if control_directory := verdict_job.control_directory:
            runs[CONTROL_DIRECTORY] = control_directory, build_control_spec(verdict_job.spec)
        for pair in self._pairs.get(verdict_job.id, ()):
            runs |= {link: (run.directory, run.spec) for link, run in pair.items()}
        return runs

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

        Behind a linked `replicates/`, another campaign with equal ids may publish runs at any
        time, so each new run has a suffix that does not depend on the directory's contents.
        """
        root = self._directory
        is_rebuilt = has_damaged_verdict(root / verdict_job.directory)
        if (root / REPLICATES_DIRECTORY).is_symlink() and not self._has_unsuffixed_run(run):
            suffix = "." + self._compute_name_digest(run, verdict_job, link)[:16]
            run = replace(run, id=run.id + suffix, directory=run.directory + suffix)
        if is_rebuilt and (
            not run.is_deterministic_run or is_run_retained(run, verdict_job, link, root)
        ):
            self._graph.finished_ids.add(run.id)
        return run

    def _has_unsuffixed_run(self, run: Job) -> bool:
        """Whether this campaign may use a run that was not published through a link."""
        is_own = run.directory in self._linked_runs
        try:
            return (is_own or run.is_deterministic_run) and has_equal_inputs(run, self._directory)
        except GactError:
            return is_own

    def _compute_name_digest(self, run: Job, verdict_job: Job, link: str) -> str:
        """Identify a deterministic run by its inputs, and any other by the run that it replicates.

        No manifest has the values of `advisor.environment`, or the state of a server or a host.
        The replicated run's digest covers its wall times, so it differs between campaigns.
        """
        if run.is_deterministic_run:
            inputs = get_versions().code_digest, run.spec
            return sha256(json.encode(inputs, order="deterministic")).hexdigest()
        advised = f"{verdict_job.directory}/{ADVISED_DIRECTORY}"
        original = advised if link.endswith(ADVISED_DIRECTORY) else verdict_job.control_directory
        assert original is not None
        return compute_run_digest(self._directory / original, reads_evidence=False)

    def _is_finished(self, run: Job) -> bool:
        """The run of an earlier invocation is verified once."""
        graph = self._graph
        is_known = any(
            run.id in ids for ids in (graph.finished_ids, graph.unfinished, graph.speculative)
        )
        if not is_known and (
            is_replicate_finished(run, self._directory)
            or (self._restore_run is not None and self._restore_run(run))
        ):
            graph.finished_ids.add(run.id)
        return run.id in graph.finished_ids
