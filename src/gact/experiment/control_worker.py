"""Runs or replays a control in a second process, beside the advised run."""

from collections.abc import Callable, Iterator
from concurrent.futures import wait
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path
from typing import Literal

from gact.evidence.manifest import ReplayResult
from gact.experiment.worker import execute_checked_run
from gact.runtime.workers.child import send_progress
from gact.runtime.workers.pool import Task, WorkerPool
from gact.spec.experiment import ExperimentSpec

_PROGRESS_INTERVAL_S = 0.1


@contextmanager
def open_control_worker(
    kind: Literal["run", "replay"], spec: ExperimentSpec, run_directory: Path
) -> Iterator[Task[ReplayResult | None]]:
    """The worker is stopped at the end of the block, or when this process dies."""
    with closing(WorkerPool()) as pool:
        yield pool.submit_task(partial(_execute_control, kind, spec, run_directory))


def wait_for_success(
    worker: Task[ReplayResult | None], report_progress: Callable[[float], None]
) -> bool:
    """After a failure, the caller repeats the step in its own process, which raises the error."""
    while wait([worker.future], _PROGRESS_INTERVAL_S).not_done:
        report_progress(worker.fraction)
    return worker.future.exception() is None


def _execute_control(kind: str, spec: ExperimentSpec, run_directory: Path) -> ReplayResult | None:
    if kind == "replay":
        from gact.runtime.replay.experiment import replay_run

        return replay_run(run_directory, send_progress)
    execute_checked_run(spec, run_directory, "sim")
    return None
