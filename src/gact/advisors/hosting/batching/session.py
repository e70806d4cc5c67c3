"""The calls of one run to a `gact.BatchAdvisor`. The run holds the advisor's state as bytes."""

import os
import select
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from math import inf
from multiprocessing import AuthenticationError
from multiprocessing.connection import Connection
from typing import Any, NamedTuple

import psutil
from msgspec.structs import replace

from gact.advisors.context import AdvisorContext
from gact.advisors.hosting import messages
from gact.advisors.hosting.batching.connection import (
    SILENCE_TIMEOUT_S,
    ModelServer,
    connect_to_server,
    get_shared_server,
)
from gact.advisors.hosting.batching.messages import Batch, BatchResult, Failure, Model, ModelInfo
from gact.advisors.hosting.batching.worker import ADVISE, CREATE, RESEED, Reply, Request
from gact.advisors.hosting.call_timer import WARM_UP_CALL_COUNT
from gact.advisors.hosting.command import encode_context
from gact.advisors.hosting.encoding import encode_arrays
from gact.advisors.hosting.messages import Output
from gact.advisors.hosting.pinned import PinnedAdvisor
from gact.advisors.observation import Observation
from gact.advisors.status import MODEL_SERVER_NAME, STDERR_FILE, AdvisorStartError, StatusTracker
from gact.system import Stopwatch

_CONNECTION_ATTEMPT_COUNT = 3
_POLL_INTERVAL_MS = 50


class _Call(NamedTuple):
    id: int
    round: int
    time_us: int


class BatchSession:
    """It uses the host's shared server if there is one, and starts its own if that one is lost."""

    can_branch = True

    def __init__(
        self,
        pinned: PinnedAdvisor,
        context: AdvisorContext,
        tracker: StatusTracker,
        shared_core_count: int,
        timeout_s: float,
    ) -> None:
        """`timeout_s` applies only live. Otherwise a call may wait behind those of other runs."""
        spec = replace(pinned.spec, max_batch_size=pinned.spec.max_batch_size or 1)
        self.is_running = True
        self.samples: list[Request] | None = None  # if a list, it collects the calls
        variables = {name: os.environ[name] for name in spec.environment if name in os.environ}
        self._model = Model(spec, context, pinned.run_directory, variables, shared_core_count)
        self._tracker = tracker
        self._timeout_s = timeout_s if shared_core_count else inf
        is_timed = shared_core_count or spec.latency == "measured"
        self._shared_address = None if is_timed else get_shared_server()
        self._own_server = ModelServer(tracker.directory, is_shared=False)
        self._connection: Connection | None = None
        self._info = ModelInfo(None, (), 0)
        self._call = _Call(-1, 0, 0)
        self._unanswered_call: _Call | None = None  # the server still has it, after a timeout
        self._limit_s = inf  # of the latest call
        self._result = BatchResult([], 0, 0)  # of the latest batch
        self._request: Request = (CREATE, encode_context(context), b"")
        with ExitStack() as resources:
            resources.callback(self.close)
            if not (replies := self.compute_batch([self._request], 1)):
                raise AdvisorStartError(f"create_state() failed: {tracker.status.message}")
            self._state = replies[0][1]
            resources.pop_all()
        status = tracker.status
        status.version, status.sandbox_mechanisms = self._info.version, self._info.mechanisms
        status.is_sandboxed, status.is_repeatable = spec.sandbox, spec.is_repeatable

    def start_call(self, observation: Observation, limit_s: float) -> None:
        self._call = call = _Call(self._call.id + 1, observation.round, observation.time_us)
        self._limit_s = limit_s if call.id >= WARM_UP_CALL_COUNT else inf
        self._request = ADVISE, encode_arrays(observation, call.id), self._state
        if self.samples is not None:
            self.samples.append(self._request)

    def read_output(self, stopwatch: Stopwatch) -> Output | None:
        """A call that times out leaves the state unchanged, and its hints are late."""
        if late_call := self._unanswered_call:
            replies = self._accept_result(self._exchange_messages(None, stopwatch, self._timeout_s))
            if self._unanswered_call or not self.is_running:
                return None
            lines = [line for data, _ in replies for line in _list_lines(data, late_call.round)]
            age_us, policy = self._call.time_us - late_call.time_us, self._model.context.policy
            lines = messages.mark_late_lines(lines, age_us, policy.advice_deadline_ms)
            return Output(lines, late_call_id=late_call.id)
        batch = self._build_batch([self._request], None)
        if not (
            replies := self._accept_result(
                self._exchange_messages(batch, stopwatch, self._timeout_s)
            )
        ):
            return None
        line, self._state = replies[0]
        return Output(_list_lines(line, self._call.round), ends_call=True)

    def measure_own_time_s(self) -> float:
        """Return the own time of the latest call's batch. See `CallTimer`."""
        return self._result.own_s

    def measure_lone_time_s(self) -> float:
        """Repeat the call alone if its batch's size or another run's call may have slowed it."""
        if self._result.is_always_slow and self._model.spec.max_batch_size != 1:
            self.compute_batch([self._request], 1)
        return self._result.own_s

    def compare_seeds(self, seeds: Iterable[int]) -> bool:
        """Return whether each of `seeds` gives the current state. Call this before any call."""
        for seed in seeds:
            request = CREATE, encode_context(replace(self._model.context, seed=seed)), b""
            if [state for _, state in self.compute_batch([request], 1)] != [self._state]:
                return False
        return True

    def save_state(self) -> tuple[int, bytes]:
        """The state is opaque: only a replica decodes it."""
        return self._call.id, self._state

    def restore_state(self, saved: tuple[int, bytes]) -> None:
        call_id, self._state = saved
        self._call = self._call._replace(id=call_id)

    def compute_batch(self, requests: list[Request], padded_size: int) -> list[Reply]:
        """Report a failure, and then return no reply."""
        batch = self._build_batch(requests, padded_size)
        return self._accept_result(self._exchange_messages(batch, Stopwatch(), inf))

    def measure_memory_bytes(self) -> int:
        return self._info.memory_bytes

    def list_processes(self) -> list[psutil.Process]:
        process = self._own_server.process
        return psutil.Process(process.pid).children(recursive=True) if process else []

    def interrupt_call(self) -> None:
        self.is_running = False

    def close(self) -> None:
        self.is_running = False
        self._disconnect()
        self._own_server.close()

    @contextmanager
    def open_branch(self, seed: int) -> Iterator[Callable[[], None]]:
        """The fork has copied the state. It gets a connection of its own to the same server."""
        address = self._shared_address
        if self.is_running:
            address = address or self._own_server.acquire_address()

        def enter_branch() -> None:
            self._disconnect()
            self._shared_address = address
            self._own_server = ModelServer(self._tracker.directory, is_shared=False)
            request = RESEED, seed, self._state
            if self.is_running and (replies := self.compute_batch([request], 1)):
                self._state = replies[0][1]

        yield enter_branch

    def _build_batch(self, requests: list[Request], padded_size: int | None) -> Batch:
        limit_s = self._limit_s if requests[0][0] == ADVISE else inf
        return Batch(requests, self._model.context.node_count, padded_size, limit_s)

    def _accept_result(self, result: BatchResult | Failure | None) -> list[Reply]:
        status = self._tracker.status
        if isinstance(result, BatchResult):
            status.replica_cpu_s += result.cpu_s
            if result.is_batch_dependent:
                status.is_repeatable = False
            self._result = result
            return result.replies
        if result is not None:
            self._disconnect()
            if self._shared_address is not None:  # its own server writes to this file
                with (self._tracker.directory / STDERR_FILE).open("ab") as file:
                    file.write(result.log)
            self._tracker.report_failure(result.state, result.message)
            self.is_running &= result.state == "unresponsive"
        elif self.is_running:
            self._tracker.report_failure("unresponsive", messages.describe_timeout(self._timeout_s))
        return []

    def _exchange_messages(
        self, batch: Batch | None, stopwatch: Stopwatch, timeout_s: float
    ) -> BatchResult | Failure | None:
        """Return None after the timeout or an interruption. A lost call is repeated.

        Without `batch`, wait for the result of the unanswered call.
        """
        for _ in range(_CONNECTION_ATTEMPT_COUNT):
            try:
                if self._connection is None:
                    address = self._shared_address or self._own_server.acquire_address()
                    self._connection = connect_to_server(address)
                    self._connection.send(self._model)
                    info = self._receive_message(self._connection, stopwatch, timeout_s)
                    if isinstance(info, Exception):
                        raise info
                    if info is None:
                        self._disconnect()
                        return None
                    self._info = info
                if batch is not None:
                    self._connection.send(batch)
                    self._unanswered_call = self._call
                result: BatchResult | Failure | None = self._receive_message(
                    self._connection, stopwatch, timeout_s
                )
                if result is not None:
                    self._unanswered_call = None
                return result
            except (OSError, EOFError, AuthenticationError) as error:
                cause = repr(error)
                self._disconnect()
                self._own_server.close()
                self._shared_address = None
                if batch is None:
                    return BatchResult([], 0, 0)
        return Failure("crashed", f"{MODEL_SERVER_NAME} failed: {cause}")

    def _receive_message(
        self, connection: Connection, stopwatch: Stopwatch, timeout_s: float
    ) -> Any:
        poller, silence = select.poll(), Stopwatch()
        poller.register(connection, select.POLLIN)
        while self.is_running and stopwatch.read_elapsed_s() <= timeout_s:
            if poller.poll(_POLL_INTERVAL_MS):
                if (reply := connection.recv()) is not None:
                    return reply
                silence = Stopwatch()
            elif silence.read_elapsed_s() > SILENCE_TIMEOUT_S:
                raise TimeoutError(f"no heartbeat for {SILENCE_TIMEOUT_S} s")
        return None

    def _disconnect(self) -> None:
        connection, self._connection = self._connection, None
        self._unanswered_call = None
        if connection is not None:
            connection.close()


def _list_lines(answer_line: bytes, round_number: int) -> list[bytes]:
    answer = messages.decode_answer(answer_line)
    if answer is None:
        lines = [messages.mark_stray_line(answer_line)]
    else:
        lines = messages.list_hint_lines(answer, round_number)
    return [line.replace(b"\n", b" ") for line in lines]  # only the host's records may have one
