"""The parent of an advisor's processes: `python -m gact.advisors.hosting.supervisor SOCKET`.

Standard input has the command. The socket brings the advisor's two pipes, and then requests about
branches. When it closes, however gact ended, the supervisor ends all its descendants.
"""

import ctypes
import os
import pickle
import select
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Iterable
from contextlib import closing, suppress
from functools import partial

import msgspec
import psutil

from gact.advisors.hosting.cpu_limit import CpuLimit
from gact.advisors.hosting.protocol import (
    MAX_MESSAGE_BYTES,
    MAX_SCRATCH_FILE_COUNT,
    AdvisorExit,
    BranchReply,
    BranchRequest,
    Command,
    SandboxPolicy,
)

_PR_SET_CHILD_SUBREAPER = 36
_CHECK_INTERVAL_S = 0.05
_KILL_INTERVAL_S = 0.001
_MAX_PROCESS_COUNT = 256
_READ_BYTES = 1 << 20  # the largest capacity of a pipe
_LOG_TAIL_BYTES = 1 << 14


class _BoundedLog:
    """Copies the start and the end of a pipe's data to standard error."""

    def __init__(self, max_bytes: int) -> None:
        self.read_descriptor, self.write_descriptor = os.pipe()
        os.set_blocking(self.read_descriptor, False)
        self._remaining_bytes = max_bytes - 2 * _LOG_TAIL_BYTES
        self._tail = b""

    def copy_data(self) -> None:
        with suppress(BlockingIOError):
            data = os.read(self.read_descriptor, _READ_BYTES)
            head = data[: max(0, self._remaining_bytes)]
            os.write(2, head)
            self._tail = (self._tail + data[len(head) :])[-_LOG_TAIL_BYTES:]
            self._remaining_bytes -= len(data)

    def close(self) -> None:
        self.copy_data()
        if (omitted_bytes := -self._remaining_bytes - len(self._tail)) > 0:
            os.write(2, b"\n[%d bytes omitted: advisor.max_log_bytes]\n" % omitted_bytes)
        os.write(2, self._tail)


class _Sandbox:
    """Enforces the limits. A branch has its own, and leaves no process or file behind."""

    def __init__(self, policy: SandboxPolicy) -> None:
        self._policy = policy
        self._originals: set[psutil.Process] = set()  # empty outside a branch
        self._cause = ""

    def handle_request(self, request: BranchRequest) -> BranchReply:
        if request == "begin":
            self._originals, self._cause = set(_list_descendants()), ""
        elif request == "end":
            self._discard_branch()
            self._originals = set()
        return BranchReply(request, self._cause)

    def enforce_limits(self, cpu_limit: CpuLimit | None) -> str:
        """End a branch that exceeds a limit. Return the limit that the original exceeds, if any."""
        if not self._originals:
            return _find_exceeded_limit(self._policy, _list_descendants(), cpu_limit)
        if cause := _find_exceeded_limit(self._policy, self._list_processes()):
            self._cause = self._cause or cause
            self._discard_branch()
        return _find_exceeded_memory(self._policy, list(self._originals))

    def _list_processes(self) -> list[psutil.Process]:
        return [process for process in _list_descendants() if process not in self._originals]

    def _discard_branch(self) -> None:
        """An advisor branches only if it has no scratch files, so they are all the branch's."""
        # A killed process can still complete a read from the pipe that the original uses next.
        while processes := list(filter(_has_threads, self._list_processes())):
            _kill_processes(processes)
            time.sleep(_KILL_INTERVAL_S)
        for entry in list(os.scandir(self._policy.scratch_directory)):
            with suppress(OSError):
                (shutil.rmtree if entry.is_dir(follow_symlinks=False) else os.unlink)(entry.path)


def supervise_advisor(command: Command, connection: socket.socket) -> AdvisorExit:
    pipes = socket.recv_fds(connection, 1, 2)[1]
    policy, argv = command.policy, command.argv
    # Process 1 receives no signal from its own namespace unless it has a handler.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    confine_child = None
    if policy is not None:
        from gact.advisors.hosting.confinement import confine_advisor, confine_supervisor

        argv, confine_child = confine_supervisor(policy, argv), partial(confine_advisor, policy)
    with closing(_BoundedLog(command.max_log_bytes)) as log:
        try:
            child = subprocess.Popen(
                argv,
                stdin=pipes[0],
                stdout=pipes[1],
                stderr=log.write_descriptor,
                cwd=command.directory,
                env=command.environment,
                start_new_session=True,
                preexec_fn=confine_child,
            )
        except (OSError, ValueError) as error:
            return AdvisorExit(cause=f"could not be started: {error}")
        finally:
            for descriptor in pipes:
                os.close(descriptor)
        try:
            return _monitor_child(child.pid, command, connection, log)
        finally:
            # The kernel ends whatever remains in a PID namespace when its process 1 exits.
            while _kill_descendants() and not (policy and policy.has_namespaces):
                pass


def _monitor_child(
    child_pid: int,
    command: Command,
    connection: socket.socket,
    log: _BoundedLog,
) -> AdvisorExit:
    descriptors = [connection.fileno(), log.read_descriptor]
    sandbox, check_s = command.policy and _Sandbox(command.policy), 0.0
    cpu_limit = CpuLimit(command.shared_core_count) if command.shared_core_count else None
    while True:
        ready = select.select(descriptors, [], [], _CHECK_INTERVAL_S)[0]
        log.copy_data()
        while (result := os.waitpid(-1, os.WNOHANG))[0]:
            if result[0] == child_pid:
                return AdvisorExit(status=os.waitstatus_to_exitcode(result[1]))
        if connection.fileno() in ready:
            if not (sandbox and (data := connection.recv(MAX_MESSAGE_BYTES))):
                return AdvisorExit(cause="was stopped")
            reply = sandbox.handle_request(msgspec.msgpack.decode(data))
            connection.send(msgspec.msgpack.encode(reply))
        if sandbox and time.monotonic() >= check_s:
            if cause := sandbox.enforce_limits(cpu_limit):
                return AdvisorExit(cause=cause)
            check_s = time.monotonic() + _CHECK_INTERVAL_S


def _find_exceeded_limit(
    policy: SandboxPolicy, processes: list[psutil.Process], cpu_limit: CpuLimit | None = None
) -> str:
    if len(processes) > _MAX_PROCESS_COUNT:
        return f"exceeded the limit of {_MAX_PROCESS_COUNT} processes"
    if cpu_limit is not None and (cause := cpu_limit.enforce_limit(processes)):
        return cause
    if not policy.has_namespaces and _is_scratch_full(policy):
        return f"exceeded advisor.max_scratch_bytes = {policy.max_scratch_bytes}"
    return _find_exceeded_memory(policy, processes)


def _find_exceeded_memory(policy: SandboxPolicy, processes: list[psutil.Process]) -> str:
    # The resident size is cheap to read; the proportional size counts a shared page only once.
    for attribute, field in (("memory_info", "rss"), ("memory_full_info", "pss")):
        total_bytes = 0
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                total_bytes += getattr(getattr(process, attribute)(), field)
        if total_bytes <= policy.max_memory_bytes:
            return ""
    return f"exceeded advisor.max_memory_bytes = {policy.max_memory_bytes}"


def _is_scratch_full(policy: SandboxPolicy) -> bool:
    """A directory that cannot be listed could hide any size."""
    file_count = size_bytes = 0
    errors: list[OSError] = []
    for directory, directory_names, names in os.walk(
        policy.scratch_directory, onerror=errors.append
    ):
        file_count += len(directory_names) + len(names)
        if file_count > MAX_SCRATCH_FILE_COUNT:
            return True
        for name in names:
            try:
                size_bytes += 512 * os.lstat(os.path.join(directory, name)).st_blocks
            except OSError as error:
                errors.append(error)
    is_hidden = any(isinstance(error, PermissionError) for error in errors)
    return is_hidden or size_bytes > policy.max_scratch_bytes


def _list_descendants() -> list[psutil.Process]:
    return psutil.Process().children(recursive=True)


def _has_threads(process: psutil.Process) -> bool:
    """A process whose first thread has exited counts as a zombie while the others run."""
    with suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    return False


def _kill_processes(processes: Iterable[psutil.Process]) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.kill()


def _kill_descendants() -> bool:
    """Return whether there was one. Reaping adds their CPU time to that of the run."""
    processes = _list_descendants()
    _kill_processes(processes)
    for process in processes:  # a parent precedes its children
        with suppress(ChildProcessError):
            os.waitpid(process.pid, 0)
    return bool(processes)


if __name__ == "__main__":
    with socket.socket(fileno=int(sys.argv[1])) as parent, suppress(ConnectionError):
        request = pickle.loads(sys.stdin.buffer.read())
        parent.send(msgspec.msgpack.encode(supervise_advisor(request, parent)))
