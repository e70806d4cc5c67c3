"""Starts and stops the supervisor of an advisor's processes."""

import os
import pickle
import select
import socket
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec
import psutil

from gact.advisors.hosting.command import get_search_path
from gact.advisors.hosting.facilities import describe_sandbox_failure
from gact.advisors.hosting.protocol import (
    MAX_MESSAGE_BYTES,
    UNSHARE_ARGV,
    AdvisorExit,
    BranchReply,
    BranchRequest,
    Command,
)
from gact.advisors.status import SUPERVISOR_NAME, describe_exit
from gact.system import Stopwatch, read_last_line

_STOP_TIMEOUT_S = 20.0
_POLL_INTERVAL_S = 0.05
_MESSAGE_DECODER: msgspec.msgpack.Decoder[AdvisorExit | BranchReply] = msgspec.msgpack.Decoder(
    AdvisorExit | BranchReply
)


class AdvisorProcess:
    """The advisor and all its descendants end with `close`, or with the caller's process."""

    def __init__(self, command: Command, log_path: Path) -> None:
        self._log_path = log_path
        self._is_sandboxed = command.policy is not None
        self._has_namespaces = command.policy is not None and command.policy.has_namespaces
        self._exit: AdvisorExit | None = None
        self._has_ended = False
        argv = [sys.executable, "-P", "-m", "gact.advisors.hosting.supervisor"]
        if command.policy is not None and command.policy.has_namespaces:
            argv = [*UNSHARE_ARGV, *([] if command.policy.allow_network else ["--net"]), *argv]
        with ExitStack() as resources, ExitStack() as child_resources:
            self._connection, peer = socket.socketpair(type=socket.SOCK_SEQPACKET)
            child_input, self.input_descriptor = os.pipe()
            self.output_descriptor, child_output = os.pipe()
            self._input = resources.enter_context(open(self.input_descriptor, "wb"))
            resources.enter_context(self._connection)
            resources.callback(os.close, self.output_descriptor)
            child_resources.enter_context(peer)
            child_resources.callback(os.close, child_input)
            child_resources.callback(os.close, child_output)
            os.set_blocking(self.input_descriptor, False)
            # Inherited pipes would stay open in `unshare` after the advisor has closed them.
            socket.send_fds(self._connection, [b"."], [child_input, child_output])
            self._supervisor = subprocess.Popen(
                [*argv, str(peer.fileno())],
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                stderr=child_resources.enter_context(log_path.open("ab")),
                env={**os.environ, "PATH": get_search_path()},
                pass_fds=[peer.fileno()],
                start_new_session=True,
            )
            self._resources = resources.pop_all()
        if self._supervisor.stdin is not None:
            with suppress(BrokenPipeError), self._supervisor.stdin as stream:
                stream.write(pickle.dumps(command))  # its paths need not be UTF-8

    def list_descendants(self) -> list[psutil.Process]:
        return psutil.Process(self._supervisor.pid).children(recursive=True)

    def list_advisor_process_ids(self) -> list[int]:
        """Omit the supervisor, which in namespaces is the first descendant of `unshare`."""
        with suppress(psutil.Error):  # it has exited
            return [process.pid for process in self.list_descendants()[self._has_namespaces :]]
        return []

    def measure_memory_bytes(self) -> int:
        """Return the proportional set size of the supervisor and its descendants."""
        total_bytes = 0
        for process in self.list_descendants():
            with suppress(psutil.Error):
                total_bytes += process.memory_full_info().pss
        return total_bytes

    def wait_for_exit(self, timeout_s: float) -> bool:
        """Close the advisor's standard input, and return whether it has ended in time."""
        self._input.close()
        while not self._has_ended and self._receive_message(timeout_s):
            pass  # a killed fork has left its reply unread
        return self._has_ended

    def send_branch_request(self, request: BranchRequest) -> BranchReply | None:
        """Return None if the advisor has ended, or the supervisor does not reply in time."""
        stopwatch = Stopwatch()
        with suppress(ConnectionError):
            self._connection.send(msgspec.msgpack.encode(request))
        while not self._has_ended and stopwatch.read_elapsed_s() <= _STOP_TIMEOUT_S:
            if (reply := self._receive_message(_POLL_INTERVAL_S)) and reply.request == request:
                return reply
        return None

    def describe_branch_end(self, exit_status: int) -> str:
        reply = self.send_branch_request("query")  # the supervisor first copies the log
        cause = (reply and reply.cause) or describe_exit(exit_status, self._log_path)
        return f"the advisor's copy {cause}"

    def describe_end(self, has_started: bool) -> str:
        if self._exit is not None:
            cause = self._exit.cause or describe_exit(self._exit.status, self._log_path)
            return f"the advisor {cause}"
        exit_status = self._supervisor.wait()
        if self._is_sandboxed and not has_started and exit_status > 0:
            return describe_sandbox_failure(repr(read_last_line(self._log_path)))
        return f"{SUPERVISOR_NAME} {describe_exit(exit_status, self._log_path)}"

    def close(self) -> None:
        with suppress(OSError):  # a forked process may hold the socket too
            self._connection.shutdown(socket.SHUT_WR)
        try:
            self._supervisor.wait(_STOP_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            self._supervisor.kill()
            self._supervisor.wait()
        finally:
            self._resources.close()

    def _receive_message(self, timeout_s: float) -> BranchReply | None:
        """Return None after the timeout, or once the advisor has ended."""
        poller = select.poll()
        poller.register(self._connection, select.POLLIN)
        if not poller.poll(timeout_s * 1000):
            return None
        with suppress(ConnectionError):
            if data := self._connection.recv(MAX_MESSAGE_BYTES):
                if isinstance(message := _MESSAGE_DECODER.decode(data), BranchReply):
                    return message
                self._exit = message
        self._has_ended = True
        return None
