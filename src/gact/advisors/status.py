"""Counts an advisor's calls, hints and failures, and writes its status."""

import threading
from collections import Counter
from contextlib import suppress
from pathlib import Path

from gact.errors import InputError, RunError
from gact.evidence.advisor_status import (
    ADVISOR_DIRECTORY,
    HOST_NAME,
    STATUS_FILE,
    AdvisorStatus,
    State,
)
from gact.evidence.documents import write_document
from gact.guard.hints import ReceivedHint
from gact.system import read_last_line

STDERR_FILE = "stderr.log"
SUPERVISOR_NAME = "the advisor's supervisor"
MODEL_SERVER_NAME = "the model server"
LOG_REFERENCE = f" (see {ADVISOR_DIRECTORY}/{STDERR_FILE} under advised/ or the cluster directory)"
_write_lock = threading.Lock()  # live, the thread that waits for answers reports failures too


class AdvisorStartError(RunError):
    """An external advisor never started, so the run would test nothing."""


class AdvisorCopyError(RunError):
    """A new process of an external advisor did not repeat the answers of the original one."""


class AdvisorProtocolError(InputError):
    """A command advisor reads observations or writes hints without a ready line."""


class StatusTracker:
    def __init__(self, kind: str, run_directory: Path) -> None:
        self.status = AdvisorStatus(kind=kind)
        self.directory = run_directory / ADVISOR_DIRECTORY
        self.directory.mkdir(parents=True, exist_ok=True)
        self._latency_counts: Counter[float] = Counter()
        self._response_counts: Counter[float] = Counter()
        self._first_malformed = ""
        self._last_call_us: int | None = None
        self.is_status_stale = False  # the latest `publish_status` failed

    def count_call(self, time_us: int) -> None:
        self.status.call_count += 1
        self._last_call_us = time_us

    def count_hint(self, received: ReceivedHint, copy_count: int) -> None:
        self.status.hint_count += copy_count
        if received.hint is None:
            self.status.malformed_count += copy_count
            self._first_malformed = self._first_malformed or (
                f"{repr(received.raw[:80])[1:]}: {received.reason!r}"
            )

    def count_latency(self, latency_us: int) -> None:
        self._latency_counts[round(latency_us / 1000)] += 1

    def count_response(self, duration_s: float) -> None:
        """Three significant digits bound the size of the histogram."""
        self._response_counts[float(f"{duration_s * 1000:.3g}")] += 1

    def report_failure(self, state: State, message: str) -> None:
        """Only the first failure is retained."""
        if self.status.state == "ok":
            self.status.state, self.status.message = state, message
            self.status.failure_time_us = self._last_call_us
            self.publish_status()

    def clear_failure(self) -> None:
        self.status.state, self.status.message, self.status.failure_time_us = "ok", "", None
        self.publish_status()

    def publish_status(self) -> None:
        """Write an interim status. A failure must not stop the advice."""
        self.is_status_stale = True
        with suppress(OSError):
            self.write_status()
            self.is_status_stale = False

    def write_status(self) -> None:
        status = self.status
        if status.state == "ok" and status.malformed_count:
            status.message = (
                f"{status.malformed_count} of the advisor's {status.hint_count} lines are not "
                f"valid hints; the first starts with {self._first_malformed}"
            )
        if self._latency_counts:
            status.latency_p50_ms, status.latency_p99_ms, status.latency_max_ms = map(
                int, _compute_percentiles(self._latency_counts)
            )
        if self._response_counts:
            status.response_p50_ms, status.response_p99_ms, status.response_max_ms = (
                _compute_percentiles(self._response_counts)
            )
        with _write_lock:
            write_document(self.directory / STATUS_FILE, status)


def reject_host_failure(status: AdvisorStatus) -> None:
    """Raise RunError if advice ended because one of gact's own processes failed."""
    if status.message.startswith((SUPERVISOR_NAME, HOST_NAME, MODEL_SERVER_NAME)):
        raise RunError(f"the run is void, because {status.message.replace(LOG_REFERENCE, '')}")


def describe_exit(exit_status: int, stderr_path: Path) -> str:
    """Name the exit status and quote the last line of standard error."""
    last_line = read_last_line(stderr_path)
    cause = f"signal {-exit_status}" if exit_status < 0 else f"status {exit_status}"
    quotation = f": {last_line!r}" if last_line else ""
    return f"exited with {cause}{quotation}{LOG_REFERENCE}"


def _compute_percentiles(counts: Counter[float]) -> list[float]:
    """Return the median, the 99th percentile and the maximum."""
    ranks = [counts.total() * fraction for fraction in (0.5, 0.99, 1)]
    percentiles: list[float] = []
    cumulative_count = 0
    for value, count in sorted(counts.items()):
        cumulative_count += count
        percentiles += [value for rank in ranks[len(percentiles) :] if rank <= cumulative_count]
    return percentiles
