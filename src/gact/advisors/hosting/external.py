"""A "python" or "command" advisor: a process that exchanges JSON lines.

An empty line ends an answer. It is optional for a command advisor.
"""

import fcntl
import os
import select
import termios
import time
from codecs import BOM_UTF8
from contextlib import ExitStack, closing
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil
from msgspec.structs import replace

from gact.advisors.context import AdvisorContext
from gact.advisors.hosting.command import build_command, require_separate_output
from gact.advisors.hosting.copies import (
    AdvisorCopier,
    create_working_copy,
    describe_program,
    get_copy_root,
)
from gact.advisors.hosting.encoding import encode_observation
from gact.advisors.hosting.facilities import select_mechanisms
from gact.advisors.hosting.process import AdvisorProcess
from gact.advisors.hosting.protocol import ProcessActivity
from gact.advisors.hosting.start_failures import describe_start_failure
from gact.advisors.observation import Observation
from gact.advisors.status import STDERR_FILE, AdvisorStartError, StatusTracker
from gact.errors import InputError
from gact.evidence.advisor_status import PACKAGES_FILE, AdvisorPackages, State
from gact.evidence.documents import write_document
from gact.guard.hints import MAX_HINT_BYTES
from gact.pinning.checks import InPlaceCheck
from gact.pinning.copies import read_index
from gact.pinning.packages import list_package_versions
from gact.spec.advisor import AdvisorSpec
from gact.system import Stopwatch

_READ_BYTES = 1 << 16
_START_POLL_S = 0.02
_START_PAUSE_FACTOR = 4
_EXIT_TIMEOUT_S = 5.0
_MAX_BANNER_BYTES = 1 << 20  # more output is a flood, which starts the run


class ExternalAdvisor:
    """After the start, a failure is reported to `tracker` and clears `is_running`."""

    def __init__(
        self,
        spec: AdvisorSpec,
        context: AdvisorContext,
        tracker: StatusTracker,
        shared_core_count: int = 0,
    ) -> None:
        """Return when the advisor's setup has finished, or raise AdvisorStartError."""
        self.is_running = True
        self.ends_answers = False  # it has written an empty line
        self.is_command = spec.kind == "command"  # only a command can write between its answers
        self._tracker = tracker
        self._has_network = spec.allow_network
        self._has_started = False
        self._is_closed = False
        self._has_answered = False
        self._is_answering = False
        self._unanswered_since_s: float | None = None
        self._unsent = b""
        self._partial_line = b""
        self._early_lines: list[bytes] = []  # written before the first observation
        tracker.status.is_sandboxed = spec.sandbox
        mechanisms = tracker.status.sandbox_mechanisms = select_mechanisms() if spec.sandbox else ()
        with ExitStack() as resources:

            def create_directory() -> Path:  # on demand, because a killed run leaves it behind
                return Path(resources.enter_context(TemporaryDirectory(prefix="gact-advisor-")))

            while (copy_root := get_copy_root(spec)) is None:
                spec = AdvisorCopier().copy_files(spec, create_directory())
            index = read_index(copy_root)
            if index.compute_digest() != spec.digest:  # consent covers only the digest
                raise InputError(
                    f"advisor.digest = {spec.digest!r}: {copy_root} holds another advisor; restore "
                    "it, or start again from the original experiment file"
                )
            run_directory = tracker.directory.parent
            require_separate_output(spec, run_directory)
            self.in_place_check = InPlaceCheck(describe_program(spec), copy_root, index)
            if not spec.sandbox:  # what it writes must not reach another run
                shared_root, copy_root = copy_root, tracker.directory.resolve() / "working-copy"
                spec = resources.enter_context(create_working_copy(spec, shared_root, copy_root))
            command = build_command(
                spec, copy_root, index, context, run_directory, create_directory, mechanisms
            )
            command = replace(command, shared_core_count=shared_core_count)
            _write_packages(tracker.directory, self.in_place_check.site_directories)
            self._process = AdvisorProcess(command, tracker.directory / STDERR_FILE)
            resources.enter_context(closing(self._process))
            self._wait_for_setup(spec)
            self._resources = resources.pop_all()

    def is_busy(self) -> bool:
        """Whether the previous observation is unread or, if answers have an end, unanswered."""
        is_answering = self.ends_answers and self._is_answering
        return not self.is_running or is_answering or self.has_unread_input()

    def has_unread_input(self) -> bool:
        return self.is_running and bool(
            self._unsent
            or any(fcntl.ioctl(self._process.input_descriptor, termios.FIONREAD, bytes(4)))
        )

    def is_idle(self, has_answered: bool) -> bool:
        """Whether an advisor that writes no empty lines has finished. Its output may be unread."""
        if not self.is_running or self.ends_answers or self.has_unread_input():
            return False
        activity = self._process.query_activity()
        may_resume = activity.has_sleeping_thread or self._has_network
        is_blocked = activity.is_blocked_on_input and not may_resume
        return activity.is_quiescent and (has_answered or is_blocked)

    def may_answer_later(self) -> bool:
        """Whether an advisor that writes no empty lines is still working or has a timer."""
        if not self.is_idle(has_answered=False) or self._process.query_activity().has_timed_wait:
            return True
        return self.has_unread_output()

    def query_activity(self) -> ProcessActivity:
        return self._process.query_activity()

    def has_unread_output(self) -> bool:
        return any(fcntl.ioctl(self.output_descriptor, termios.FIONREAD, bytes(4)))

    @property
    def output_descriptor(self) -> int:
        return self._process.output_descriptor

    def send_observation(self, observation: Observation) -> None:
        """Never block: `read_lines` writes what the pipe cannot take yet."""
        self._unsent = self._unsent or encode_observation(observation) + b"\n"
        self._is_answering = True
        self._unanswered_since_s = self._unanswered_since_s or time.monotonic()
        self.write_input()

    def read_lines(self, timeout_s: float) -> list[bytes]:
        """Wait at most `timeout_s` for output. A line is truncated at MAX_HINT_BYTES + 1."""
        if self._early_lines or not self.is_running:
            lines, self._early_lines = self._early_lines, []
            return lines
        poller = select.poll()
        poller.register(self.output_descriptor, select.POLLIN)
        if self._unsent:
            poller.register(self._process.input_descriptor, select.POLLOUT)
        ready = dict(poller.poll(timeout_s * 1000))
        if self._process.input_descriptor in ready:
            self.write_input()
        if self.output_descriptor not in ready:
            return []
        data = os.read(self.output_descriptor, _READ_BYTES)
        if not data:
            self._report_exit()
            return []
        *lines, self._partial_line = (
            line[: MAX_HINT_BYTES + 1] for line in (self._partial_line + data).split(b"\n")
        )
        lines = [b"" if line.isspace() else line.removeprefix(BOM_UTF8) for line in lines]
        self._has_answered |= self._has_started and bool(lines)
        if b"" in lines:
            self.ends_answers, self._is_answering = True, False
        if lines and not (self.ends_answers and self._is_answering):
            self._unanswered_since_s = None
        return lines

    def write_input(self) -> bool:
        """Write what the pipe takes of the observation. Return whether nothing is left."""
        if not self.is_running:
            return True
        try:
            self._unsent = self._unsent[os.write(self._process.input_descriptor, self._unsent) :]
        except BlockingIOError:
            pass
        except BrokenPipeError:
            self._unsent = b""
        return not self._unsent

    def is_answer_pending(self) -> bool:
        """Whether the advisor itself delays an answer, and not the reader of its output."""
        if not self.is_running or self._unanswered_since_s is None or not self.is_busy():
            return False
        return not self.has_unread_output()

    def restart_response_timer(self) -> None:
        if self._unanswered_since_s is not None:
            self._unanswered_since_s = time.monotonic()

    def check_responsiveness(self, timeout_s: float) -> None:
        """At the end of a live run, report a hang if one answer has taken `timeout_s`."""
        self._tracker.count_discarded(sum(map(bool, self.read_lines(0))))
        since_s = self._unanswered_since_s
        is_overdue = since_s is not None and time.monotonic() - since_s >= timeout_s
        if is_overdue and not self.is_idle(has_answered=False):
            self.report_hang(timeout_s)

    def list_processes(self) -> list[psutil.Process]:
        return self._process.list_descendants()

    def measure_memory_bytes(self) -> int:
        return self._process.measure_memory_bytes()

    def report_hang(self, timeout_s: float) -> None:
        self._report_failure("unresponsive", describe_hang(timeout_s))

    def close(self) -> None:
        """Close standard input, allow an idle advisor a moment to exit, then kill it.

        Raise InputError if what it reads in place has changed, which invalidates the run.
        """
        if self._is_closed:
            return
        self._is_closed = True
        if self._tracker.status.call_count > 1 and not self._has_answered:
            self._report_failure(
                "unresponsive", "the advisor never answered; it must flush each line"
            )
        with self._resources:
            if self.is_running:
                self.is_running = False
                self._process.wait_for_exit(1)
            self._process.close()
            try:
                self.in_place_check.require_unchanged()
            except InputError as error:
                self.report_change(error)
                raise

    def report_change(self, error: InputError) -> None:
        """Stop the calls. This replaces an earlier failure, which the change may have caused."""
        self._tracker.status.state = "ok"
        self._report_failure("changed", str(error))

    def _wait_for_setup(self, spec: AdvisorSpec) -> None:
        """A command advisor has started when it waits for input, or writes hints of its own.

        Its other output is a banner, whose empty lines do not show that it ends its answers.
        """
        stopwatch = Stopwatch()
        lines: list[bytes] = []
        banner_bytes, query_s = 0, 0.0
        while self.is_running and not self._has_started:
            start_s, previous_query_s = stopwatch.read_elapsed_s(), query_s
            is_waiting = spec.kind == "command" and self._is_waiting_for_input()
            query_s = stopwatch.read_elapsed_s() - start_s
            # A query of thousands of threads is costly. The first also waits for the supervisor.
            pause_s = max(_START_POLL_S, _START_PAUSE_FACTOR * min(query_s, previous_query_s))
            new_lines = self.read_lines(0 if is_waiting else pause_s)
            lines += new_lines
            banner_bytes += sum(map(len, new_lines)) + len(new_lines)
            is_overdue = stopwatch.read_elapsed_s() > spec.setup_timeout_s
            has_hint = any(b'"observed_round"' in line for line in new_lines)
            self._has_answered = has_hint or banner_bytes > _MAX_BANNER_BYTES
            self._has_started = self.is_running and (
                (spec.kind == "python" and self.ends_answers)
                or (is_waiting and not new_lines)
                or self._has_answered
            )
            if is_overdue and not self._has_started:
                self._report_failure(
                    "not_started",
                    f"the advisor exceeded advisor.setup_timeout_s = {spec.setup_timeout_s:g}",
                )
        if not self._has_started:
            raise AdvisorStartError(describe_start_failure(spec, self._tracker.status.message))
        self._early_lines = list(filter(None, lines))
        if spec.kind == "command" and self._early_lines and not self._has_answered:
            self.ends_answers = False

    def _is_waiting_for_input(self) -> bool:
        activity = self._process.query_activity()
        return activity.is_blocked_on_input or (activity.is_polling_input and activity.is_quiescent)

    def _report_exit(self) -> None:
        message = "the advisor closed its standard output"
        if self._process.wait_for_exit(_EXIT_TIMEOUT_S):
            message = self._process.describe_end(self._has_started)
        self._report_failure("crashed" if self._has_started else "not_started", message)

    def _report_failure(self, state: State, message: str) -> None:
        self.is_running = False
        self._tracker.report_failure(state, message)


def describe_hang(timeout_s: float) -> str:
    return (
        f"the advisor did not finish an answer in advisor.response_timeout_s = {timeout_s:g} "
        "of wall time; it must end each answer with an empty line, and flush"
    )


def _write_packages(directory: Path, site_directories: list[Path]) -> None:
    packages = AdvisorPackages(
        site_directories=list(map(str, site_directories)),
        versions=list_package_versions(site_directories),
    )
    write_document(directory / PACKAGES_FILE, packages)
