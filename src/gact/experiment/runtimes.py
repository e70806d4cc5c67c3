"""Selects the runtime. Each is imported on first use, so a sim worker loads no live code."""

from collections.abc import Callable
from pathlib import Path

from gact.advisors.status import reject_host_failure
from gact.errors import RunError
from gact.evidence.advisor_status import ADVISOR_DIRECTORY, STATUS_FILE, AdvisorStatus
from gact.evidence.documents import read_document
from gact.evidence.layout import MANIFEST_FILE
from gact.heap import request_huge_pages
from gact.spec.experiment import ExperimentSpec, Runtime
from gact.system import monitor_suspensions

_MAX_SUSPENSION_S = 5
_MIN_HUGE_PAGE_DURATION_S = 300  # a shorter run does not repay the copying


def execute_run(
    spec: ExperimentSpec,
    run_directory: Path,
    runtime: Runtime,
    report_progress: Callable[[float], None] | None = None,
    ray_address: str | None = None,
) -> None:
    """Execute one run, and leave its evidence and manifest in `run_directory`.

    Raise RunError, and leave no manifest, if a failure of the host affected the result.
    """
    arguments = spec, run_directory, runtime, report_progress, ray_address
    if runtime == "sim" and spec.advisor.latency != "measured":  # wall time has no effect
        _execute_in_runtime(*arguments)
        return
    with monitor_suspensions() as get_suspension_s:
        _execute_in_runtime(*arguments)
        suspension_s = get_suspension_s()
    try:
        if suspension_s > _MAX_SUSPENSION_S:
            raise RunError(f"the run is void, because its host was frozen for {suspension_s:.0f} s")
        if (status_path := run_directory / ADVISOR_DIRECTORY / STATUS_FILE).exists():
            reject_host_failure(read_document(status_path, AdvisorStatus))
    except RunError:
        (run_directory / MANIFEST_FILE).unlink()
        raise


def _execute_in_runtime(
    spec: ExperimentSpec,
    run_directory: Path,
    runtime: Runtime,
    report_progress: Callable[[float], None] | None,
    ray_address: str | None,
) -> None:
    run_directory.mkdir(parents=True, exist_ok=True)
    if runtime == "sim":
        from gact.runtime.sim.experiment import run_sim

        if spec.duration_s >= _MIN_HUGE_PAGE_DURATION_S:
            report_progress = _add_huge_page_requests(report_progress)
        run_sim(spec, run_directory, report_progress)
    else:
        from gact.runtime.launcher.experiment import run_live

        run_live(spec, run_directory, report_progress, ray_address)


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
