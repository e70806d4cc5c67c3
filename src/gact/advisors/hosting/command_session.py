"""The calls of one run to an advisor that speaks the command protocol."""

import re
from collections import deque
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from math import inf
from typing import NamedTuple

import psutil
import zstandard

from gact.advisors.context import AdvisorContext
from gact.advisors.hosting import messages, worker_branches
from gact.advisors.hosting.call_timer import WARM_UP_CALL_COUNT
from gact.advisors.hosting.encoding import encode_observation
from gact.advisors.hosting.external import ExternalAdvisor
from gact.advisors.hosting.messages import Output
from gact.advisors.hosting.protocol import BranchRequest
from gact.advisors.observation import Observation
from gact.advisors.status import AdvisorCopyError, StatusTracker
from gact.crypto.hashing import hash_bytes
from gact.errors import RunError
from gact.spec.advisor import AdvisorSpec
from gact.system import Stopwatch

_RETAINED_CALL_COUNT = 1024
_RESUME_ERROR = "the run is void, because its advisor did not resume after a fork"
_EXIT_LINE = re.compile(worker_branches.EXIT_PREFIX + rb"(-?\d{1,3})")


class PastCall(NamedTuple):
    round_and_time_us: tuple[int, int]
    message: bytes  # compressed
    line_count: int = 0  # of the output that was read before the next call
    output_digest: bytes = b""

    def add_line(self, line: bytes | None) -> "PastCall":
        digest = hash_bytes(self.output_digest + (line or b""))
        return self._replace(line_count=self.line_count + 1, output_digest=digest)


class CommandSession:
    """Only its answer, the timeout or the end of the process ends a call.

    Output is read only during a call, so each line belongs to the call of the next answer in the
    stream, whenever it was written.
    """

    def __init__(
        self,
        spec: AdvisorSpec,
        process: ExternalAdvisor,
        context: AdvisorContext,
        tracker: StatusTracker,
        timeout_s: float,
    ) -> None:
        self._process = process
        self._can_branch = spec.kind == "python" and spec.is_isolated and process.ready.can_branch
        self._is_branch = False  # this process is a fork, and the advisor belongs to its parent
        self._tracker = tracker
        self._timeout_s = timeout_s
        self._deadline_ms = context.policy.advice_deadline_ms
        self._call_id = -1
        self._is_reseeding = False  # a branch does that before it reads its first call
        self._calls = deque[tuple[int, int]](maxlen=_RETAINED_CALL_COUNT)  # round and time_us
        self.history: list[PastCall] | None = None  # if a list, it collects the calls

    @property
    def is_running(self) -> bool:
        return self._process.is_running

    @property
    def can_branch(self) -> bool:
        """Ask the worker, since a call may have started a thread or opened a file."""
        if self._can_branch and self.is_running:
            replies = worker_branches.PROBE_REPLIES
            reply = self._exchange_lines(worker_branches.PROBE_LINE, replies.values())
            self._can_branch = reply != replies[False]
        return self._can_branch

    def start_call(self, observation: Observation, limit_s: float) -> None:
        self._call_id += 1
        is_timed = self._call_id >= WARM_UP_CALL_COUNT and not self._is_reseeding
        self._process.timer.start_call(limit_s if is_timed else inf)
        self._is_reseeding = False
        self._calls.append((observation.round, observation.time_us))
        message = encode_observation(observation, self._call_id) + b"\n"
        self._process.send_message(message)
        if self.history is not None:
            self.history.append(PastCall(self._calls[-1], zstandard.compress(message, 1)))

    def measure_own_time_s(self) -> float:
        """See `CallTimer.measure_own_time_s`. It is 0 for a call that warms the model up."""
        return self._process.timer.measure_own_time_s()

    measure_lone_time_s = measure_own_time_s

    def save_state(self) -> list[PastCall]:
        return list(self.history or ())

    def restore_state(self, history: list[PastCall]) -> None:
        """Repeat the calls to this new process. Raise AdvisorCopyError if an answer differs."""
        for call in history:
            self._call_id += 1
            self._calls.append(call.round_and_time_us)
            self._process.send_message(zstandard.decompress(call.message))
            stopwatch, repeated = Stopwatch(), PastCall(call.round_and_time_us, call.message)
            for _ in range(call.line_count):
                repeated = repeated.add_line(self._process.read_line(stopwatch, self._timeout_s))
            if repeated != call:
                raise AdvisorCopyError(f"another process answered call {self._call_id} differently")
        self.history = list(history)

    def read_output(self, stopwatch: Stopwatch) -> Output | None:
        """Return None if `stopwatch` exceeds the timeout, or the process has ended."""
        if (line := self._process.read_line(stopwatch, self._timeout_s)) is None:
            if self.is_running:
                self._tracker.report_failure("unresponsive", describe_hang(self._timeout_s))
            return None
        if self.history:
            self.history[-1] = self.history[-1].add_line(line)
        if self._is_branch and (match := _EXIT_LINE.fullmatch(line)):
            self._process.report_branch_exit(int(match[1]))
            return None
        answer = messages.decode_answer(line)
        if answer is None or not 0 <= answer.call_id <= self._call_id:
            return Output([messages.mark_stray_line(line)])
        index = max(0, len(self._calls) - 1 - (self._call_id - answer.call_id))
        round_number, time_us = self._calls[index]
        lines = messages.list_hint_lines(answer, round_number)
        if answer.call_id == self._call_id:
            return Output(lines, ends_call=True)
        lines = messages.mark_late_lines(lines, self._calls[-1][1] - time_us, self._deadline_ms)
        return Output(lines, late_call_id=answer.call_id)

    def measure_memory_bytes(self) -> int:
        return self._process.measure_memory_bytes()

    def list_processes(self) -> list[psutil.Process]:
        return self._process.list_processes()

    def interrupt_call(self) -> None:
        self._process.is_running = False

    def close(self) -> None:
        self._process.close()

    @contextmanager
    def open_branch(self, seed: int) -> Iterator[Callable[[], None]]:

        def enter_branch() -> None:
            self._is_branch = self._is_reseeding = True
            self._process.timer.enter_branch()

        if not self.is_running:
            yield enter_branch
            return
        self._send_branch_request("begin")
        start_line = worker_branches.START_PREFIX + b"%d" % seed
        self._exchange_lines(start_line, [worker_branches.STARTED_LINE])
        yield enter_branch
        self._send_branch_request("end")
        # The branch may have read part of a line.
        self._exchange_lines(b"\n" + worker_branches.END_LINE, [worker_branches.RESUMED_LINE])
        if not self.is_running:
            raise RunError(_RESUME_ERROR)

    def _send_branch_request(self, request: BranchRequest) -> None:
        if not self._process.send_branch_request(request):
            raise RunError(_RESUME_ERROR)

    def _exchange_lines(self, line: bytes, replies: Collection[bytes]) -> bytes | None:
        """Return one of `replies`, or None if the advisor has ended. Drop a branch's output."""
        stopwatch, timeout_s = Stopwatch(), max(self._timeout_s, messages.RESPONSE_TIMEOUT_S)
        self._process.send_message(line + b"\n")
        while reply := self._process.read_line(stopwatch, timeout_s):
            if reply in replies:
                return reply
        if self.is_running:  # a late reply would be an answer of the run
            raise RunError(_RESUME_ERROR)
        return None


def describe_hang(timeout_s: float) -> str:
    return (
        f"{messages.describe_timeout(timeout_s)}; expected one flushed line of JSON, "
        f'{{"call_id": <its call_id>, "hints": [...]}}, '
        f"of at most {messages.MAX_LINE_BYTES >> 20} MiB"
    )
