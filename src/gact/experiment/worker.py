"""The process that executes one job: `python -m gact.experiment.worker JOB_ID`."""

import gc
import os
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from gact.errors import GactError, InputError, RunError
from gact.evidence.manifest import get_versions, read_manifest, write_manifest
from gact.experiment.worker_process import STOP_TIMEOUT_S, JobFailure, JobResult, WorkerRequest

_MIN_PROGRESS_STEP = 0.005


def execute_job(request: WorkerRequest, report_progress: Callable[[float], None]) -> JobResult:
    directory = Path(request.directory)
    if get_versions().code_digest != request.code_digest:
        raise RunError(f"the code of gact on {os.uname().nodename} differs from the campaign's")
    # Each kind imports only its own code, because every job pays for its imports.
    if request.kind == "run":
        _execute_and_check_run(request, directory, report_progress)
        return JobResult()
    if request.kind == "forks":
        from gact.experiment.forks import run_forks

        run_forks(request.spec, request.advisors, directory, report_progress)
        return JobResult()
    if request.kind == "replay":
        from gact.runtime.replay.experiment import replay_run

        return JobResult(replay_result=replay_run(directory, report_progress))
    from gact.experiment.recheck import (
        read_stored_verdict,
        recheck_experiment,
        require_intact_evidence,
    )
    from gact.verdict.experiment import request_pairs, write_verdict

    require_intact_evidence(directory, None)
    if pair_request := request_pairs(directory):
        return JobResult(pair_request=pair_request)
    stored, _ = read_stored_verdict(directory)
    if stored is not None and stored.control is not None:
        recheck_experiment(directory)  # rebuilds the time series, and keeps every finding
    else:
        write_verdict(directory)
    return JobResult()


def _execute_and_check_run(
    request: WorkerRequest, directory: Path, report_progress: Callable[[float], None]
) -> None:
    """The stored summary spares each verdict that shares this run from checking it again."""
    from gact.advisors.hosting.copies import relocate_copy
    from gact.experiment.runtimes import execute_run
    from gact.verdict.summary import load_summary

    spec = request.spec
    if request.advisor_copy_root is not None:
        spec = replace(spec, advisor=relocate_copy(spec.advisor, Path(request.advisor_copy_root)))
    execute_run(spec, directory, request.runtime, report_progress, request.ray_address)
    if spec is not request.spec:
        write_manifest(directory, replace(read_manifest(directory), spec=request.spec))
    gc.collect()  # the simulation has reference cycles, and the checkers need its memory
    try:
        load_summary(directory)
    except Exception:  # the run is kept, and its verdict job reports the error
        traceback.print_exc()


def _stop_when_parent_ends() -> None:
    """The parent holds standard input open, so end of file means that it died or cancelled."""
    os.read(sys.stdin.fileno(), 1)
    os.kill(os.getpid(), signal.SIGTERM)
    time.sleep(STOP_TIMEOUT_S)
    os.killpg(os.getpid(), signal.SIGKILL)


def main() -> None:
    if os.getsid(0) != os.getpid():  # a forked worker starts in its server's session
        os.setsid()
    request = msgspec.json.decode(sys.stdin.buffer.readline(), type=WorkerRequest)
    message_descriptor = os.dup(sys.stdout.fileno())
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    threading.Thread(target=_stop_when_parent_ends, daemon=True).start()
    reported_fraction = 0.0

    def send_message(message: float | JobResult) -> None:
        os.write(message_descriptor, msgspec.json.encode(message) + b"\n")

    def report_progress(fraction: float) -> None:
        nonlocal reported_fraction
        if fraction >= reported_fraction + _MIN_PROGRESS_STEP:
            reported_fraction = min(float(fraction), 1.0)
            send_message(reported_fraction)

    try:
        send_message(execute_job(request, report_progress))
    except KeyboardInterrupt:
        sys.exit(RunError.exit_status)
    except Exception as error:
        is_expected = isinstance(error, GactError | OSError)
        message = str(error) if is_expected else repr(error)
        send_message(JobResult(failure=JobFailure(message, isinstance(error, InputError))))
        if not is_expected:
            traceback.print_exc()
        sys.exit(RunError.exit_status)


if __name__ == "__main__":
    main()
