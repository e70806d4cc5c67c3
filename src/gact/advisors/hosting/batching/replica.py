"""One sandboxed process that holds a model, and is started again after a failure."""

import pickle
from collections import Counter
from contextlib import suppress
from pathlib import Path
from tempfile import mkdtemp

import msgspec
from msgspec.structs import replace

from gact.advisors.hosting.batching.messages import BatchResult, Failure, Model, ModelInfo
from gact.advisors.hosting.batching.worker import ADVISE, Request
from gact.advisors.hosting.call_timer import WARM_UP_CALL_COUNT
from gact.advisors.hosting.external import ExternalAdvisor
from gact.advisors.hosting.messages import (
    LIVE_RESPONSE_TIMEOUT_S,
    MAX_LINE_BYTES,
    RESPONSE_TIMEOUT_S,
    describe_timeout,
)
from gact.advisors.hosting.pinned import PinnedAdvisor
from gact.advisors.status import StatusTracker
from gact.errors import GactError, InputError
from gact.system import Stopwatch

_LOG_TAIL_BYTES = 1 << 13
_LIVE_TIMEOUT_FACTOR = 2  # after the run's own timeout, an answer is still traced as late


class _Header(msgspec.Struct):
    cpu_s: float
    sizes: list[int]


class Replica:
    def __init__(self, model: Model, pinned: PinnedAdvisor, index: int, log_path: Path) -> None:
        self._model, self._pinned, self._index, self._log_path = model, pinned, index, log_path
        self._timeout_s = RESPONSE_TIMEOUT_S  # of the latest batch
        self._tracker = StatusTracker(model.spec.kind, Path(mkdtemp()))
        self._process: ExternalAdvisor | None = None
        self._batch_counts = Counter[int]()  # of this process's batches of calls, by their size

    def start_process(self) -> ModelInfo:
        """Raise GactError if the setup fails."""
        self._tracker.status.state, self._batch_counts = "ok", Counter()
        self._process = process = ExternalAdvisor(
            self._pinned,
            replace(self._model.context, seed=0),  # the weights must not depend on the first run
            self._tracker,
            self._model.shared_core_count,
            self._log_path,
            self._index,
        )
        if not process.ready.is_batched:
            self.stop_process()
            raise InputError(
                f"advisor.max_batch_size is set, but advisor.target = {self._model.spec.target!r} "
                "is no gact.BatchAdvisor"
            )
        status = self._tracker.status
        return ModelInfo(status.version, status.sandbox_mechanisms, process.measure_memory_bytes())

    def compute_batch(
        self, requests: list[Request], padded_size: int, limit_s: float
    ) -> BatchResult | Failure:
        try:
            if self._process is None:
                self.start_process()
        except GactError as error:
            return Failure("crashed", str(error), self.read_log_tail())
        if (result := self._time_batch(requests, padded_size, limit_s)) is not None:
            return result
        self._tracker.report_failure("unresponsive", describe_timeout(self._timeout_s))
        self.stop_process()
        status = self._tracker.status
        return Failure(status.state, status.message, self.read_log_tail())

    def interrupt_batch(self) -> None:
        if (process := self._process) is not None:
            process.is_running = False

    def stop_process(self) -> None:
        process, self._process = self._process, None
        if process is not None:
            process.close()

    def read_log_tail(self) -> bytes:
        with suppress(OSError), self._log_path.open("rb") as file:
            file.seek(max(0, self._log_path.stat().st_size - _LOG_TAIL_BYTES))
            return file.read()
        return b""

    def _time_batch(
        self, requests: list[Request], padded_size: int, limit_s: float
    ) -> BatchResult | None:
        """Repeat a slow batch. The first ones of each size warm the model up, and do not count."""
        while True:
            is_warm = self._is_warm(padded_size)
            result = self._exchange_messages(requests, padded_size, limit_s)
            if result is None or result.own_s <= limit_s:
                return result
            if is_warm:
                repeated = self._exchange_messages(requests, padded_size, limit_s)
                return repeated and result._replace(is_always_slow=repeated.own_s > limit_s)

    def _is_warm(self, padded_size: int) -> bool:
        return self._batch_counts[padded_size] >= WARM_UP_CALL_COUNT

    def _select_timeout_s(self, is_warm: bool) -> float:
        """A live replica is replaced sooner, unless it may still be compiling the model."""
        is_live = bool(self._model.shared_core_count)
        if timeout_s := self._model.spec.response_timeout_s:
            return _LIVE_TIMEOUT_FACTOR * timeout_s if is_live else timeout_s
        live_timeout_s = _LIVE_TIMEOUT_FACTOR * LIVE_RESPONSE_TIMEOUT_S
        return live_timeout_s if is_live and is_warm else RESPONSE_TIMEOUT_S

    def _exchange_messages(
        self, requests: list[Request], padded_size: int, limit_s: float
    ) -> BatchResult | None:
        process, stopwatch = self._process, Stopwatch()
        assert process is not None
        is_call = requests[0][0] == ADVISE
        self._timeout_s = self._select_timeout_s(is_call and self._is_warm(padded_size))
        self._batch_counts[padded_size] += is_call
        process.timer.start_call(limit_s)
        process.send_message(pickle.dumps((padded_size, requests), 5))
        if (line := process.read_line(stopwatch, self._timeout_s)) is None:
            return None
        try:
            header = msgspec.json.decode(line, type=_Header)
        except (ValueError, RecursionError):
            header = _Header(0, [])
        sizes = header.sizes
        if len(sizes) != 2 * len(requests) or not 0 <= min(sizes) <= max(sizes) <= MAX_LINE_BYTES:
            message = f"an answer or a state is invalid, or exceeds {MAX_LINE_BYTES >> 20} MiB"
            self._tracker.report_failure("crashed", message)
            return None
        parts = []
        for size in sizes:
            if (part := process.read_bytes(size, stopwatch, self._timeout_s)) is None:
                return None
            parts.append(part)
        replies = list(zip(parts[::2], parts[1::2], strict=True))
        return BatchResult(replies, header.cpu_s, process.timer.measure_own_time_s())
