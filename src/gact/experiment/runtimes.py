"""Selects the runtime. Each is imported on first use, so a sim worker loads no live code."""

import shutil
from collections.abc import Callable
from pathlib import Path

from gact.advisors.status import reject_host_failure
from gact.durable_files import sync_path
from gact.errors import RunError
from gact.evidence.advisor_status import find_advisor_status
from gact.evidence.layout import CONTROL_DIRECTORY, MANIFEST_FILE, UNVERIFIED_FILE
from gact.faults.episodes import plan_forks
from gact.heap import request_huge_pages
from gact.runtime.suspensions import SuspensionMonitor
from gact.spec.experiment import ExperimentSpec, Runtime, build_control_spec

_MIN_HUGE_PAGE_DURATION_S = 300  # a shorter run does not repay the copying


def execute_run(
    spec: ExperimentSpec,
    run_directory: Path,
    runtime: Runtime,
    report_progress: Callable[[float], None] | None = None,
    ray_address: str | None = None,
    has_forks: bool = True,
) -> None:
    """Execute one run, and leave its evidence and manifest in `run_directory`.

    A run that no control is compared with needs no forks. A simulation whose advisor is killed is
    repeated.
    Raise RunError, and leave no manifest, if a failure of the host affected the result.
    """
    run_directory.mkdir(parents=True, exist_ok=True)
    if runtime == "live":
        _execute_live_run(spec, run_directory, report_progress, ray_address)
        return
    from gact.runtime.sim.forks import MAX_ATTEMPT_COUNT

    for attempt_count in range(1, MAX_ATTEMPT_COUNT + 1):
        _execute_sim_run(spec, run_directory, report_progress, has_forks)
        if attempt_count == MAX_ATTEMPT_COUNT or not _needs_repetition(run_directory):
            return
        (run_directory / MANIFEST_FILE).unlink()
        shutil.rmtree(run_directory)
        run_directory.mkdir()


def _needs_repetition(run_directory: Path) -> bool:
    """Whether the advisor was killed. A failed promise is a result even then."""
    if not ((status := find_advisor_status(run_directory)) and status.is_killed):
        return False
    from gact.verdict.summary import compute_summary

    return all(x.status != "fail" for x in compute_summary(run_directory).promises.values())


def _execute_sim_run(
    spec: ExperimentSpec,
    run_directory: Path,
    report_progress: Callable[[float], None] | None,
    has_forks: bool,
) -> None:
    if spec.advisor.latency == "measured":
        (run_directory / UNVERIFIED_FILE).touch()
        suspensions = SuspensionMonitor(spec)
        suspensions.start_sampling()
        try:
            _simulate_run(spec, run_directory, report_progress, has_forks)
        finally:
            failures = suspensions.stop_sampling()
        _reject_void_run(run_directory, failures)
    else:  # wall time has no effect
        _simulate_run(spec, run_directory, report_progress, has_forks)


def _execute_live_run(
    spec: ExperimentSpec,
    run_directory: Path,
    report_progress: Callable[[float], None] | None,
    ray_address: str | None,
) -> None:
    """A disk that fills up twice under advice, but not in a control between, is a result."""
    from gact.runtime.launcher.experiment import run_live
    from gact.runtime.launcher.host_agent import FULL_DISK_PREFIX

    def list_other_failures(failures: list[str]) -> list[str]:
        return [text for text in failures if not text.startswith(FULL_DISK_PREFIX)]

    (run_directory / UNVERIFIED_FILE).touch()
    failures = run_live(spec, run_directory, report_progress, ray_address)
    try:
        _reject_void_run(run_directory, failures)
        return
    except RunError:
        if spec.advisor.kind == "none" or not failures or list_other_failures(failures):
            raise
        shutil.rmtree(run_directory)
        (control_directory := run_directory / CONTROL_DIRECTORY).mkdir(parents=True)
        (run_directory / UNVERIFIED_FILE).touch()
        if run_live(build_control_spec(spec), control_directory, report_progress, ray_address):
            raise
        shutil.rmtree(control_directory)
    failures = run_live(spec, run_directory, report_progress, ray_address)
    _reject_void_run(run_directory, list_other_failures(failures))


def _reject_void_run(run_directory: Path, host_failures: list[str]) -> None:
    try:
        _check_hosts(run_directory, host_failures)
    except BaseException:
        (run_directory / MANIFEST_FILE).unlink()
        raise
    (run_directory / UNVERIFIED_FILE).unlink()
    sync_path(run_directory)


def _check_hosts(run_directory: Path, host_failures: list[str]) -> None:
    """A run is kept all the same if it breaks a promise that no host failure excuses."""
    try:
        if host_failures:
            raise RunError(f"the run is void, because {host_failures[0]}")
        if status := find_advisor_status(run_directory):
            reject_host_failure(status)
    except RunError:
        from gact.checks.run import check_run

        # The other built-in checkers judge each node by the times that it saw itself.
        run = check_run(run_directory, is_disturbed=True)
        statuses = {item.status for name, item in run.promises.items() if name != "progress"}
        if run.lost_evidence or "fail" not in statuses:
            raise


def _simulate_run(
    spec: ExperimentSpec,
    run_directory: Path,
    report_progress: Callable[[float], None] | None,
    has_forks: bool,
) -> None:
    from gact.runtime.sim.experiment import run_sim

    if spec.duration_s >= _MIN_HUGE_PAGE_DURATION_S:
        report_progress = _add_huge_page_requests(report_progress)
    forks = plan_forks(spec) if has_forks else ()
    keeps_checkpoints = has_forks and spec.verdict.max_replicate_count != 0
    run_sim(spec, run_directory, report_progress, forks, keeps_checkpoints)


def _add_huge_page_requests(
    report_progress: Callable[[float], None] | None,
) -> Callable[[float], None]:
    due_fractions = [1 / 4, 1 / 16, 1 / 64]  # the heap grows less and less

    def handle_progress(fraction: float) -> None:
        if due_fractions and fraction >= due_fractions[-1]:
            due_fractions.pop()
            request_huge_pages()
        if report_progress is not None:
            report_progress(fraction)

    return handle_progress
