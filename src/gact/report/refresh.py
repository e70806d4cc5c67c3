"""Rewrites the report of a running campaign, in a worker process and within a CPU budget."""

import logging
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from threading import Event, Thread

from gact.campaign.layout import EXPERIMENTS_DIRECTORY, PROGRESS_FILE
from gact.campaign.progress import read_progress
from gact.evidence.layout import VERDICT_FILE
from gact.report.page import REPORT_FILE, write_report
from gact.runtime.workers.pool import WorkerPool
from gact.system import count_available_cores

_MIN_INTERVAL_S = 10
_MAX_CPU_FRACTION = 0.005  # of the cores that the campaign may use on this host
_MAX_NICENESS = 19
_logger = logging.getLogger(__name__)


@contextmanager
def refresh_report(
    directory: Path, worker_count: int | None, has_live_runs: bool
) -> Iterator[None]:
    """Refresh the report while the block runs. No refresh outlives the block or this process."""
    is_stopped, pool = Event(), WorkerPool(1, reuses_workers=True)
    core_count = min(filter(None, (worker_count, count_available_cores())))

    def refresh_periodically() -> None:
        interval_s, shown_state = float(_MIN_INTERVAL_S), None
        while not is_stopped.wait(interval_s):
            if (state := _read_state(directory)) in (None, shown_state):
                continue
            try:
                task = pool.submit_task(partial(_write_interim_report, directory, has_live_runs))
                interval_s = compute_interval_s(task.future.result(), core_count)
                shown_state = state
            except Exception as error:  # no result depends on the report
                for path in directory.glob(f"{REPORT_FILE}.*.tmp"):  # of a killed worker
                    path.unlink(missing_ok=True)
                if not is_stopped.is_set():
                    _logger.warning("note: the report was not refreshed: %r", error)
                interval_s *= 2

    thread = Thread(target=refresh_periodically, daemon=True)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        pool.close()
        thread.join()


def compute_interval_s(refresh_cpu_s: float, core_count: int) -> float:
    return max(_MIN_INTERVAL_S, refresh_cpu_s / (_MAX_CPU_FRACTION * core_count))


def _read_state(directory: Path) -> tuple[int, int] | None:
    """Return the numbers of verdicts and of failures, or None before the first job."""
    if not (directory / PROGRESS_FILE).exists():
        return None
    verdicts = directory.glob(f"{EXPERIMENTS_DIRECTORY}/*/{VERDICT_FILE}")
    return len(list(verdicts)), len(read_progress(directory).failures)


def _write_interim_report(directory: Path, has_live_runs: bool) -> float:
    """Return its CPU time. The worker is reused, so it imports its modules only once."""
    start_s = time.process_time()
    if has_live_runs:  # their nodes must not wait for a core
        os.nice(_MAX_NICENESS)
    write_report(directory, is_interim=True)
    return time.process_time() - start_s
