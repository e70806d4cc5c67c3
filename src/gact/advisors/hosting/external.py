"""The process of a "python" or "command" advisor: its start from the pinned copy, and its pipes."""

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
from gact.advisors.hosting.facilities import select_mechanisms
from gact.advisors.hosting.messages import MAX_LINE_BYTES, PROTOCOL_EDIT, Ready, decode_ready
from gact.advisors.hosting.process import AdvisorProcess
from gact.advisors.hosting.start_failures import describe_start_failure
from gact.advisors.status import STDERR_FILE, AdvisorProtocolError, AdvisorStartError, StatusTracker
from gact.errors import InputError
from gact.evidence.advisor_status import PACKAGES_FILE, AdvisorPackages, State
from gact.evidence.documents import write_document
from gact.pinning.checks import InPlaceCheck
from gact.pinning.copies import read_index
from gact.pinning.packages import list_package_versions
from gact.spec.advisor import AdvisorSpec
from gact.system import Stopwatch

_READ_BYTES = 1 << 16
_POLL_INTERVAL_MS = 50
_EXIT_TIMEOUT_S = 5.0
_READ_TIMEOUT_S = 30.0
_PROBE_TIMEOUT_S = 1.0
_MAX_BANNER_BYTES = 1 << 20
_MAX_VERSION_LENGTH = 256


class ExternalAdvisor:
    """After the start, a failure is reported to `tracker` and clears `is_running`."""

    def __init__(
        self,
        spec: AdvisorSpec,
        context: AdvisorContext,
        tracker: StatusTracker,
        shared_core_count: int = 0,
    ) -> None:
        """Return when the advisor's setup has finished, or raise GactError."""
        self.is_running = True
        self._tracker = tracker
        self._has_started = False
        self._is_closed = False
        self._next_message = b""  # it waits until the advisor has read the previous one
        self._unsent = memoryview(b"")
        self._output = bytearray()
        self._scanned_bytes = 0  # this prefix of `_output` has no newline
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
            self.ready = self._wait_for_setup(spec)
            self._has_started = True
            tracker.status.version = _check_version(spec, self.ready)
            self._resources = resources.pop_all()

    def send_message(self, message: bytes) -> None:
        """Never block. It replaces a message that still waits for an earlier one to be read."""
        self._next_message = message
        self._write_input()

    def wait_until_read(self) -> None:
        """Return once the advisor has read the latest message, or has failed to in time."""
        stopwatch = Stopwatch()
        while self._next_message or self._has_unread_input():
            if not self.is_running or stopwatch.read_elapsed_s() > _READ_TIMEOUT_S:
                return
            self._write_input()
            time.sleep(0.001)

    def read_line(self, stopwatch: Stopwatch, timeout_s: float) -> bytes | None:
        """Return the next line that is not blank, or None after the timeout or a failure.

        Longer lines are split at MAX_LINE_BYTES.
        """
        while True:
            end = self._output.find(b"\n", self._scanned_bytes, MAX_LINE_BYTES + 1)
            if end < 0 and len(self._output) <= MAX_LINE_BYTES:
                self._scanned_bytes = len(self._output)
                if not self._read_output(stopwatch, timeout_s):
                    return None
                continue
            line = self._take_bytes(MAX_LINE_BYTES if end < 0 else end + 1)
            if line := line.removeprefix(BOM_UTF8).strip():
                return line

    def list_processes(self) -> list[psutil.Process]:
        return self._process.list_descendants()

    def measure_memory_bytes(self) -> int:
        return self._process.measure_memory_bytes()

    def close(self) -> None:
        """Close standard input, allow an idle advisor a moment to exit, then kill it.

        Raise InputError if what it reads in place has changed, which invalidates the run.
        """
        if self._is_closed:
            return
        self._is_closed = True
        with self._resources:
            self.is_running = False
            if self._tracker.status.state == "ok":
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
            if descriptor in dict(poller.poll(_POLL_INTERVAL_MS)):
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


def _write_packages(directory: Path, site_directories: list[Path]) -> None:
    packages = AdvisorPackages(
        site_directories=list(map(str, site_directories)),
        versions=list_package_versions(site_directories),
    )
    write_document(directory / PACKAGES_FILE, packages)
