"""The parent of an advisor's processes: `python -m gact.advisors.hosting.supervisor SOCKET`.

Standard input has the command. The socket brings the advisor's two pipes. When it closes, however
gact ended, the supervisor ends all its descendants.
"""

import ctypes
import os
import pickle
import select
import signal
import socket
import subprocess
import sys
import time
from contextlib import closing, suppress
from functools import partial

import msgspec
import psutil

from gact.advisors.hosting.cpu_limit import CpuLimit
from gact.advisors.hosting.protocol import (
    MAX_SCRATCH_FILE_COUNT,
    AdvisorExit,
    Command,
    SandboxPolicy,
)

_PR_SET_CHILD_SUBREAPER = 36
_CHECK_INTERVAL_S = 0.05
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
    policy, check_s = command.policy, 0.0
    cpu_limit = CpuLimit(command.shared_core_count) if command.shared_core_count else None
    while True:
        ready = select.select(descriptors, [], [], _CHECK_INTERVAL_S)[0]
        log.copy_data()
        while (result := os.waitpid(-1, os.WNOHANG))[0]:
            if result[0] == child_pid:
                return AdvisorExit(status=os.waitstatus_to_exitcode(result[1]))
        if connection.fileno() in ready:
            return AdvisorExit(cause="was stopped")
        if policy is not None and time.monotonic() >= check_s:
            if cause := _find_exceeded_limit(policy, cpu_limit):
                return AdvisorExit(cause=cause)
            check_s = time.monotonic() + _CHECK_INTERVAL_S


def _find_exceeded_limit(policy: SandboxPolicy, cpu_limit: CpuLimit | None = None) -> str:
    processes = _list_descendants()
    if len(processes) > _MAX_PROCESS_COUNT:
        return f"exceeded the limit of {_MAX_PROCESS_COUNT} processes"
    if cpu_limit is not None and (cause := cpu_limit.enforce_limit(processes)):
        return cause
    if not policy.has_namespaces and _is_scratch_full(policy):
        return f"exceeded advisor.max_scratch_bytes = {policy.max_scratch_bytes}"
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


def _kill_descendants() -> bool:
    """Return whether there was one. Reaping adds their CPU time to that of the run."""
    processes = _list_descendants()
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.kill()
    for process in processes:  # a parent precedes its children
        with suppress(ChildProcessError):
            os.waitpid(process.pid, 0)
    return bool(processes)


if __name__ == "__main__":
    with socket.socket(fileno=int(sys.argv[1])) as parent, suppress(ConnectionError):
        request = pickle.loads(sys.stdin.buffer.read())
        parent.send(msgspec.msgpack.encode(supervise_advisor(request, parent)))
