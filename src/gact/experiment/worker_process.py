"""Starts and supervises the process of one job."""

import math
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import IO, Literal, Protocol, cast

import msgspec

from gact.evidence.manifest import ReplayResult
from gact.spec.advisor import AdvisorSpec
from gact.spec.experiment import ExperimentSpec, Runtime
from gact.verdict.pairs import PairRequest

JobKind = Literal["run", "replay", "verdict", "forks"]
STOP_TIMEOUT_S = 5
# The scheduler accounts one core for each job.
_THREAD_LIMITS = {"POLARS_MAX_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
# glibc otherwise returns each large array to the system, and the next one faults its pages in.
_HEAP_SETTINGS = {"MALLOC_MMAP_THRESHOLD_": str(16 << 20), "MALLOC_TRIM_THRESHOLD_": str(128 << 20)}
_HEAP_SETTINGS["GLIBC_TUNABLES"] = "glibc.malloc.hugetlb=1"  # transparent huge pages


class WorkerRequest(msgspec.Struct, frozen=True, kw_only=True):
    id: str
    kind: JobKind
    directory: str  # a run directory; for a verdict, the experiment directory
    spec: ExperimentSpec
    runtime: Runtime
    code_digest: str
    timeout_s: float | None = None
    ray_address: str | None = None
    advisor_copy_root: str | None = None  # on this host, if it is not the one in `spec`
    advisors: tuple[AdvisorSpec, ...] = ()  # of a "forks" job


class JobFailure(msgspec.Struct, frozen=True):
    message: str
    is_bad_input: bool = False  # a retry would fail in the same way


class JobResult(msgspec.Struct, frozen=True, kw_only=True):
    failure: JobFailure | None = None
    replay_result: ReplayResult | None = None
    pair_request: PairRequest | None = None  # a verdict job must be repeated after them


_MESSAGE_DECODER = msgspec.json.Decoder(float | JobResult)


class ChildProcess(Protocol):
    """The part of `subprocess.Popen` that a `WorkerProcess` uses."""

    pid: int
    stdin: IO[bytes] | None
    stdout: IO[bytes] | None

    def poll(self) -> int | None: ...

    def wait(self, timeout: float | None = None) -> int: ...


WorkerStarter = Callable[[WorkerRequest, Path], ChildProcess]


def build_environment() -> dict[str, str]:
    return _THREAD_LIMITS | _HEAP_SETTINGS | dict(os.environ)


def spawn_worker(request: WorkerRequest, log_path: Path) -> ChildProcess:
    with log_path.open("ab") as log_file:
        return subprocess.Popen(
            [sys.executable, "-P", "-m", "gact.experiment.worker", request.id],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=log_file,
            env=build_environment(),
            start_new_session=True,
        )


def delete_empty_log(path: Path) -> None:
    with suppress(FileNotFoundError):
        if path.stat().st_size == 0:
            path.unlink()


class WorkerProcess:
    """The worker writes its completed fraction, and last a JobResult, as JSON lines."""

    def __init__(
        self, request: WorkerRequest, log_path: Path, start_worker: WorkerStarter = spawn_worker
    ) -> None:
        self.fraction = 0.0
        self.failure: JobFailure | None = None
        self.replay_result: ReplayResult | None = None
        self.pair_request: PairRequest | None = None
        self._timeout_s = request.timeout_s or math.inf
        self._log_path = log_path
        self._partial_line = b""
        log_path.parent.mkdir(exist_ok=True)
        self._process = start_worker(request, log_path)
        self._start_s = time.monotonic()
        self._input = cast(IO[bytes], self._process.stdin)
        self._output = cast(IO[bytes], self._process.stdout)
        os.set_blocking(self._output.fileno(), False)
        with suppress(BrokenPipeError):  # poll_completion reports the exit
            self._input.write(msgspec.json.encode(request) + b"\n")
            self._input.flush()

    def poll_completion(self) -> bool:
        """Return whether the job has ended. If so, `failure` is final."""
        exit_status = self._process.poll()
        self.read_messages()
        if exit_status is None:
            if time.monotonic() - self._start_s < self._timeout_s:
                return False
            self.failure = JobFailure(f"not finished after timeout_s = {self._timeout_s:g}")
        elif exit_status != 0 and self.failure is None:
            cause = f"signal {-exit_status}" if exit_status < 0 else f"exit status {exit_status}"
            self.failure = JobFailure(f"the worker process ended with {cause}")
        return True

    def cancel(self) -> None:
        with suppress(BrokenPipeError):
            self._input.close()

    def close(self) -> None:
        """Let the worker stop its own children, then kill what remains of its process group."""
        if self._output.closed:
            return
        self.cancel()
        with suppress(subprocess.TimeoutExpired):
            self._process.wait(STOP_TIMEOUT_S)
        with suppress(ProcessLookupError):
            os.killpg(self._process.pid, signal.SIGKILL)
        self._process.wait()
        self._output.close()
        delete_empty_log(self._log_path)

    def read_messages(self) -> None:
        """Update `fraction` and the result without reaping the process."""
        *lines, self._partial_line = (self._partial_line + (self._output.read() or b"")).split(
            b"\n"
        )
        for message in map(_MESSAGE_DECODER.decode, lines):
            if isinstance(message, JobResult):
                self.failure = message.failure
                self.replay_result = message.replay_result
                self.pair_request = message.pair_request
            else:
                self.fraction = message
