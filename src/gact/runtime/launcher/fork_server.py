"""The parent of a host's processes. Its children share its imports and decoded public keys.

The server leads a process group, which it kills when the connection to its owner closes. So
nothing is left behind however the owner ends. It stays single-threaded, so that `fork` is safe.
"""

import ctypes
import gc
import mmap
import os
import shutil
import signal
import socket
import struct
import sys
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.connection import Connection, wait
from multiprocessing.reduction import recv_handle
from typing import NoReturn

from msgspec import msgpack

from gact.errors import GactError, RunError
from gact.runtime.launcher.fork_protocol import (
    Detach,
    Event,
    Exit,
    ForkServerRequest,
    Ready,
    RegisterDirectory,
    Release,
    SendSignal,
    Spawn,
    Spawned,
)
from gact.system import read_last_line

WaitForStart = Callable[[], int]
JobRunner = Callable[[WaitForStart], None]

_TIME_ZERO = struct.Struct("qq")  # the Unix time, and the wall clock's offset at the release
_MIN_CLOCK_STEP_NS = 1_000_000_000  # above the time between the readings of two clocks
_PR_SET_PDEATHSIG = 1


def _get_clock_offset_ns() -> int:
    return time.time_ns() - time.monotonic_ns()


class ForkServer:
    """`prepare_job` runs in the server, and the function that it returns in the child."""

    def __init__(self, connection: Connection, prepare_job: Callable[[bytes], JobRunner]) -> None:
        self._connection = connection
        self._prepare_job = prepare_job
        self._children: dict[int, Spawn] = {}
        self._events: list[Event] = []
        self._temporary_directories: list[bytes] = []
        self._ready_reader, self._ready_writer = socket.socketpair(type=socket.SOCK_DGRAM)
        # Children read the pipe until it closes, and then find time zero in the shared memory.
        self._release_reader, release_descriptor = os.pipe()
        self._release_writer = os.fdopen(release_descriptor, "wb")
        self._time_zero = mmap.mmap(-1, _TIME_ZERO.size)

    def serve_requests(self) -> None:
        try:
            self._serve_until_detached()
        except BaseException as error:
            if not isinstance(error, EOFError | ConnectionError):
                traceback.print_exc()
            try:
                self._delete_directories()
            finally:
                os.killpg(os.getpid(), signal.SIGKILL)
        with suppress(ChildProcessError):
            while True:
                os.wait()
        os.killpg(os.getpid(), signal.SIGKILL)  # ends orphaned descendants

    def _delete_directories(self) -> None:
        if self._temporary_directories:
            for pid in self._children:
                os.kill(pid, signal.SIGKILL)
            for pid in self._children:  # they may be writing there
                os.waitpid(pid, 0)
        for path in self._temporary_directories:
            shutil.rmtree(path, ignore_errors=True)

    def _serve_until_detached(self) -> None:
        decoder = msgpack.Decoder(ForkServerRequest)
        request = None
        while not isinstance(request, Detach):
            if self._ready_reader in wait([self._connection, self._ready_reader]):
                self._events.append(Ready(self._ready_reader.recv(256).decode()))
                continue
            request = decoder.decode(self._connection.recv_bytes())
            self._handle_request(request)
            while self._children and self._reap_child(-1, os.WNOHANG):
                pass
            self._connection.send_bytes(msgpack.encode(self._events))
            self._events.clear()

    def _handle_request(self, request: ForkServerRequest) -> None:
        match request:
            case Spawn():
                descriptors = [
                    recv_handle(self._connection) for _ in range(request.descriptor_count)
                ]
                run_job = self._prepare_job(request.job)
                gc.freeze()  # a collection in the child would copy every shared page
                pid = os.fork()
                if pid == 0:
                    self._run_child(request, run_job, descriptors)
                for descriptor in descriptors:
                    os.close(descriptor)
                self._events.append(Spawned(request.name, pid))
                self._children[pid] = request
            case SendSignal():
                names = set(request.names)
                pids = [pid for pid, child in self._children.items() if child.name in names]
                for pid in pids:
                    os.kill(pid, request.signal_number)
                for pid in pids:
                    if request.signal_number == signal.SIGKILL:
                        self._reap_child(pid, 0)
                    elif request.signal_number == signal.SIGSTOP:
                        os.waitid(os.P_PID, pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            case RegisterDirectory():
                self._temporary_directories.append(request.path)
            case Release():
                self._time_zero[:] = _TIME_ZERO.pack(request.time_zero_ns, _get_clock_offset_ns())
                self._release_writer.close()

    def _read_time_zero_ns(self) -> int:
        """Return time zero on the current wall clock, which may have been set since the release."""
        time_zero_ns, offset_ns = _TIME_ZERO.unpack(self._time_zero)
        step_ns = _get_clock_offset_ns() - offset_ns
        return int(time_zero_ns + (step_ns if abs(step_ns) >= _MIN_CLOCK_STEP_NS else 0))

    def _reap_child(self, pid: int, options: int) -> bool:
        pid, wait_status, usage = os.wait4(pid, options)
        if pid:
            child = self._children.pop(pid)
            status = os.waitstatus_to_exitcode(wait_status)
            self._events.append(
                Exit(
                    name=child.name,
                    status=status,
                    cpu_s=usage.ru_utime + usage.ru_stime,
                    peak_resident_bytes=usage.ru_maxrss * 1024,
                    last_log_line=read_last_line(child.log_path) if status > 0 else "",
                )
            )
        return pid != 0

    def _run_child(self, request: Spawn, run_job: JobRunner, descriptors: list[int]) -> NoReturn:
        def wait_for_start() -> int:
            self._ready_writer.send(request.name.encode())
            os.read(self._release_reader, 1)
            return self._read_time_zero_ns()

        status = 1
        try:
            if request.dies_with_server:
                ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
                if os.getppid() != os.getpgrp():
                    raise RunError("the fork server has exited")
            self._connection.close()
            self._release_writer.close()
            with open(request.log_path, "ab") as log_file:
                os.dup2(log_file.fileno(), sys.stdout.fileno())
                os.dup2(log_file.fileno(), sys.stderr.fileno())
            for target, descriptor in enumerate(descriptors):
                os.dup2(descriptor, target)
                os.close(descriptor)
            run_job(wait_for_start)
            status = 0
        except SystemExit as error:
            status = error.code if isinstance(error.code, int) else 1
        except GactError as error:
            print(error, file=sys.stderr)
            status = error.exit_status
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(status)
