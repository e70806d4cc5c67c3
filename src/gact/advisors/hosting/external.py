"""The process of a "python" or "command" advisor: its start from the pinned copy, and its pipes."""

import fcntl
import os
import select
import termios
from codecs import BOM_UTF8
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path

import psutil
from msgspec.structs import replace

from gact.advisors.context import AdvisorContext
from gact.advisors.hosting.call_timer import CallTimer
from gact.advisors.hosting.command import build_command
from gact.advisors.hosting.copies import create_working_copy
from gact.advisors.hosting.facilities import select_mechanisms
from gact.advisors.hosting.gpus import VISIBLE_GPUS_VARIABLE, select_gpus
from gact.advisors.hosting.messages import MAX_LINE_BYTES, PROTOCOL_EDIT, Ready, decode_ready
from gact.advisors.hosting.pinned import PinnedAdvisor, create_temporary_directory
from gact.advisors.hosting.process import AdvisorProcess
from gact.advisors.hosting.protocol import BranchRequest
from gact.advisors.hosting.start_failures import describe_start_failure
from gact.advisors.hosting.worker_calls import REPLICA_VARIABLE
from gact.advisors.status import STDERR_FILE, AdvisorProtocolError, AdvisorStartError, StatusTracker
from gact.errors import InputError
from gact.evidence.advisor_status import State
from gact.spec.advisor import AdvisorSpec
from gact.system import Stopwatch

_READ_BYTES = 1 << 16
_EXIT_TIMEOUT_S = 5.0
_PROBE_TIMEOUT_S = 1.0
_MAX_BANNER_BYTES = 1 << 20
_MAX_VERSION_LENGTH = 256


class ExternalAdvisor:
    """After the start, a failure is reported to `tracker` and clears `is_running`."""

    def __init__(
        self,
        pinned: PinnedAdvisor,
        context: AdvisorContext,
        tracker: StatusTracker,
        shared_core_count: int = 0,
        log_path: Path | None = None,
        replica_index: int | None = None,
    ) -> None:
        """Return when the advisor's setup has finished, or raise GactError."""
        spec, copy_root = pinned.spec, pinned.root
        self.is_running = True
        self._tracker, self._is_python = tracker, spec.kind == "python"
        self._has_started = self._is_closed = False
        self._next_message = b""  # it waits until the advisor has read the previous one
        self._unsent = memoryview(b"")
        self._output = bytearray()
        self._scanned_bytes = 0  # this prefix of `_output` has no newline
        tracker.status.is_sandboxed = spec.sandbox
        mechanisms = tracker.status.sandbox_mechanisms = select_mechanisms() if spec.sandbox else ()
        with ExitStack() as resources:
            if not spec.sandbox:  # what it writes must not reach another run
                copy_root = tracker.directory.resolve() / "working-copy"
                spec = resources.enter_context(create_working_copy(spec, pinned.root, copy_root))
            # A directory is created on demand, because a killed run leaves it behind.
            create_directory = partial(create_temporary_directory, resources)
            command = build_command(
                spec,
                copy_root,
                pinned.index,
                context,
                pinned.run_directory,
                create_directory,
                mechanisms,
            )
            if replica_index is not None:
                command.environment[REPLICA_VARIABLE.encode()] = b"1"
            if spec.gpu_count:
                gpu_ids = select_gpus(spec.gpu_count, replica_index or 0)
                command.environment[VISIBLE_GPUS_VARIABLE.encode()] = gpu_ids.encode()
            command = replace(command, shared_core_count=shared_core_count)
            self._process = AdvisorProcess(command, log_path or tracker.directory / STDERR_FILE)
            resources.enter_context(closing(self._process))
            self.timer = CallTimer(self._process.list_advisor_process_ids)
            self.ready = self._wait_for_setup(spec)
            self._has_started = True
            if replica_index is not None or not self.ready.is_batched:  # it has run its setup
                tracker.status.version = _check_version(spec, self.ready)
            self._resources = resources.pop_all()

    def send_message(self, message: bytes) -> None:
        """Never block. It replaces a message that still waits for an earlier one to be read."""
        self._next_message = message
        self._write_input()

    def read_line(self, stopwatch: Stopwatch, timeout_s: float) -> bytes | None:
        """Return the next line that is not blank, or None after the timeout or a failure.

        Longer lines are split at MAX_LINE_BYTES. `timer` takes a Python worker's time reports.
        """
        while True:
            end = self._output.find(b"\n", self._scanned_bytes, MAX_LINE_BYTES + 1)
            if end < 0 and len(self._output) <= MAX_LINE_BYTES:
                self._scanned_bytes = len(self._output)
                if not self._read_output(stopwatch, timeout_s):
                    return None
                continue
            line = self._take_bytes(MAX_LINE_BYTES if end < 0 else end + 1)
            line = line.removeprefix(BOM_UTF8).strip()
            if line and not (self._is_python and self.timer.read_time_line(line)):
                return line

    def read_bytes(self, count: int, stopwatch: Stopwatch, timeout_s: float) -> bytes | None:
        while len(self._output) < count:
            if not self._read_output(stopwatch, timeout_s):
                return None
        return self._take_bytes(count)

    def send_branch_request(self, request: BranchRequest) -> bool:
        """Return whether the supervisor has carried it out."""
        return self._process.send_branch_request(request) is not None

    def report_branch_exit(self, exit_status: int) -> None:
        self._report_failure("crashed", self._process.describe_branch_end(exit_status))

    def list_processes(self) -> list[psutil.Process]:
        return self._process.list_descendants()

    def measure_memory_bytes(self) -> int:
        return self._process.measure_memory_bytes()

    def close(self) -> None:
        """Close standard input, allow a working advisor a moment to exit, then kill it."""
        self.is_running = False
        with self._resources:
            if self._tracker.status.state == "ok" and not self._is_closed:
                self._process.wait_for_exit(1)
            self._is_closed = True

    def _wait_for_setup(self, spec: AdvisorSpec) -> Ready:
        """The lines before the ready line stay in the output, for the first call."""
        stopwatch, banner = Stopwatch(), bytearray()
        while line := self.read_line(stopwatch, spec.setup_timeout_s):
            if ready := decode_ready(line):
                self._output[:0] = banner
                return ready
            if b'"observed_round"' in line:
                raise AdvisorProtocolError(f"the advisor wrote a hint first. {PROTOCOL_EDIT}")
            banner += line + b"\n"
            if len(banner) > _MAX_BANNER_BYTES:
                message = f"wrote more than {_MAX_BANNER_BYTES} bytes before its ready line"
                self._report_failure("not_started", f"the advisor {message}")
                break
        if self.is_running:
            message = f"the advisor exceeded advisor.setup_timeout_s = {spec.setup_timeout_s:g}"
            if spec.kind == "command" and self._probe_input():
                raise AdvisorProtocolError(
                    f"{message}: it waits for input without a ready line. {PROTOCOL_EDIT}"
                )
            self._report_failure("not_started", message)
        raise AdvisorStartError(describe_start_failure(spec, self._tracker.status.message))

    def _probe_input(self) -> bool:
        """Return whether the advisor reads a byte. It must not be called afterwards."""
        self.send_message(b" ")
        self.read_line(Stopwatch(), _PROBE_TIMEOUT_S)
        return self.is_running and not self._has_unread_input()

    def _has_unread_input(self) -> bool:
        return any(fcntl.ioctl(self._process.input_descriptor, termios.FIONREAD, bytes(4)))

    def _write_input(self) -> None:
        if not self.is_running:
            return
        if self._next_message and not (self._unsent or self._has_unread_input()):
            self._unsent, self._next_message = memoryview(self._next_message), b""
        try:
            if self._unsent:
                sent_bytes = os.write(self._process.input_descriptor, self._unsent)
                self._unsent = self._unsent[sent_bytes:]
        except BlockingIOError:
            pass
        except BrokenPipeError:
            self._unsent = memoryview(b"")

    def _read_output(self, stopwatch: Stopwatch, timeout_s: float) -> bool:
        """Extend `_output`, and write the input meanwhile. Return False if nothing came in time."""
        descriptor = self._process.output_descriptor
        while self.is_running and stopwatch.read_elapsed_s() <= timeout_s:
            self._write_input()
            poller = select.poll()
            poller.register(descriptor, select.POLLIN)
            if self._unsent:
                poller.register(self._process.input_descriptor, select.POLLOUT)
            if descriptor in self.timer.poll_descriptors(poller):
                if data := os.read(descriptor, _READ_BYTES):
                    self._output += data
                    return True
                self._report_exit()
        return False

    def _take_bytes(self, count: int) -> bytes:
        data = bytes(self._output[:count])
        del self._output[:count]
        self._scanned_bytes = 0
        return data

    def _report_exit(self) -> None:
        message = "the advisor closed its standard output"
        if self._process.wait_for_exit(_EXIT_TIMEOUT_S):
            message = self._process.describe_end(self._has_started)
        self._report_failure("crashed" if self._has_started else "not_started", message)

    def _report_failure(self, state: State, message: str) -> None:
        self.is_running = False
        self._tracker.report_failure(state, message)


def _check_version(spec: AdvisorSpec, ready: Ready) -> str | None:
    version = None if ready.version in (None, "") else str(ready.version)
    if len(version or "") > _MAX_VERSION_LENGTH:
        raise InputError(f"the advisor's version exceeds {_MAX_VERSION_LENGTH} characters")
    if spec.version not in (None, version):
        raise InputError(
            f"advisor.version = {spec.version!r}, but the advisor reports {version!r}; restore "
            "that model, or remove advisor.version and use a new output directory"
        )
    return version
