"""Spreads one simulated experiment's trials and replicate pairs over this machine's cores.

It only adds finished results. The caller computes what is then still missing, and so raises the
errors of a worker itself.
"""

import resource
from collections.abc import Callable, Sequence
from concurrent.futures import wait
from functools import partial
from pathlib import Path
from shutil import rmtree
from tempfile import mkdtemp
from typing import NamedTuple

from gact.durable_files import sync_path
from gact.evidence.layout import ADVISED_DIRECTORY, CHECKPOINTS_DIRECTORY
from gact.evidence.manifest import read_manifest
from gact.experiment.identity import can_repeat_run
from gact.experiment.trial_batches import divide_trials, sum_fork_durations_s
from gact.experiment.trials import RunTrials, execute_trials, publish_trials
from gact.experiment.worker import TRIAL_MODULES, execute_checked_run, preload_code
from gact.runtime.workers.child import send_progress
from gact.runtime.workers.pool import Task, WorkerPool
from gact.spec.experiment import ExperimentSpec
from gact.system import count_available_cores, measure_available_memory_bytes
from gact.verdict.pairs import PairRequest, PairRun, list_pair_runs

_PRELOAD = partial(preload_code, TRIAL_MODULES, "sim")
_PRELOAD_S = 2  # shorter trials do not repay it
_SPECULATIVE_WORKER_FRACTION = 0.75  # the others remain for trials
_PROGRESS_INTERVAL_S = 0.1


class _StagedTask(NamedTuple):
    task: Task[None]
    directory: Path  # of its outputs


def count_workers(spec: ExperimentSpec) -> int:
    """Call this after a run in this process, which shows how much memory each one needs."""
    advisor = spec.advisor
    if not can_repeat_run(spec) or advisor.gpu_count:
        return 1
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    max_count = measure_available_memory_bytes() // sum(1024 * x.ru_maxrss for x in usages)
    return min(count_available_cores(), max_count, advisor.get_run_limit("sim") or max_count)


class ParallelWork:
    """Outputs are staged among the advised run's checkpoints, and are deleted with those."""

    def __init__(self, directory: Path, worker_count: int) -> None:
        self._directory = directory
        self._worker_count = worker_count
        self._pool = WorkerPool(worker_count)
        self._runs: list[tuple[PairRun, _StagedTask]] = []

    def close(self) -> None:
        self._pool.close()

    def add_trials(
        self, requests: Sequence[RunTrials], report_progress: Callable[[float], None]
    ) -> None:
        if sum(map(_estimate_cpu_s, requests)) < _PRELOAD_S:
            return
        idle_count = self._worker_count - sum(not x.task.future.done() for _, x in self._runs)
        execute_batch = partial(execute_trials, report_progress=send_progress)
        batches = [
            (trials.directory, self._submit_task(partial(execute_batch, *trials)))
            for trials, _ in divide_trials(requests, idle_count)
        ]
        _wait_for_tasks([item.task for _, item in batches], report_progress)
        for run, (task, output_directory) in batches:
            if task.future.exception() is None:
                publish_trials(output_directory, run)
            rmtree(output_directory, ignore_errors=True)

    def add_pair(
        self, spec: ExperimentSpec, request: PairRequest, report_progress: Callable[[float], None]
    ) -> None:
        """Also start the later pairs that `request` calls likely."""
        pair_count = max(1, int(_SPECULATIVE_WORKER_FRACTION * self._worker_count) // 2)
        indexes = range(request.needed_count, max(request.needed_count, request.likely_count) + 1)
        runs = [
            run
            for index in indexes[:pair_count]
            for run in list_pair_runs(spec, index, request.duration_s, request.advisor_seed)
        ]
        for run, staged in self._runs:
            if run not in runs:
                staged.task.stop()
        self._runs = [item for item in self._runs if item[0] in runs]
        for run in runs:
            is_started = any(run == other for other, _ in self._runs)
            if not (is_started or (self._directory / run.path).exists()):
                function = partial(execute_checked_run, run.spec, runtime="sim")
                self._runs.append((run, self._submit_task(function)))
        required = [item for item in self._runs if item[0] in runs[:2]]
        _wait_for_tasks([staged.task for _, staged in required], report_progress)
        for run, (task, output_directory) in required:
            if task.future.exception() is None:
                (path := self._directory / run.path).parent.mkdir(exist_ok=True)
                sync_path(output_directory.replace(path).parent)

    def _submit_task(self, function: Callable[[Path], None]) -> _StagedTask:
        (parent := self._directory / ADVISED_DIRECTORY / CHECKPOINTS_DIRECTORY).mkdir(exist_ok=True)
        directory = Path(mkdtemp(dir=parent), "output")
        return _StagedTask(
            self._pool.submit_task(partial(function, directory), _PRELOAD), directory
        )


def _estimate_cpu_s(request: RunTrials) -> float:
    manifest = read_manifest(request.directory)
    forked_s = sum_fork_durations_s(request.spec, request.fork_ids)
    return manifest.cpu_s * forked_s / manifest.spec.duration_s


def _wait_for_tasks(tasks: list[Task[None]], report_progress: Callable[[float], None]) -> None:
    while wait([task.future for task in tasks], _PROGRESS_INTERVAL_S).not_done:
        report_progress(sum(task.future.done() or task.fraction for task in tasks) / len(tasks))
