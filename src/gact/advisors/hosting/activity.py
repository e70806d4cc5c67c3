"""Reads from /proc whether an advisor waits for input, so that no timer has to estimate it."""

import os
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import NamedTuple

from gact.advisors.hosting.protocol import ProcessActivity

_SLEEP_CALLS = ("nanosleep", "restart_syscall")
_READ_CALLS = ("read", "readv")
_POLL_CALLS = ("epoll_wait", "epoll_pwait", "poll", "ppoll", "select", "pselect6")
_INT_MASK = 0xFFFF_FFFF  # also the timeout -1 of poll and epoll_wait


class _Thread(NamedTuple):
    directory: Path
    is_running: bool
    switch_count: str
    call: str  # empty if the kernel does not disclose it, or libseccomp is missing
    arguments: list[int]


def measure_activity(list_pids: Callable[[], list[int]], input_inode: int) -> ProcessActivity:
    """`input_inode` identifies the pipe. Equal snapshots prove that no thread ran between them."""
    try:
        threads = _list_threads(list_pids())
        waits = [_inspect_input_wait(thread, input_inode) for thread in threads]
        may_wait_for_socket = any(map(_may_wait_for_socket, threads))
        is_stable = threads == _list_threads(list_pids())
    except OSError:  # a thread has exited
        return ProcessActivity()
    return ProcessActivity(
        is_quiescent=bool(threads) and is_stable and not any(map(_is_active, threads)),
        has_timed_wait=any(item.call == "futex" and item.arguments[3] for item in threads),
        has_sleeping_thread=any(item.call.endswith(_SLEEP_CALLS) for item in threads),
        is_polling_input=any(is_polling for is_polling, _ in waits),
        is_blocked_on_input=(True, False) in waits,
        has_only_untimed_waits=all(
            _is_untimed_wait(thread, has_timeout)
            for thread, (_, has_timeout) in zip(threads, waits, strict=True)
        ),
        may_wait_for_socket=may_wait_for_socket,
    )


def _list_threads(pids: list[int]) -> list[_Thread]:
    threads = []
    for directory in sorted(path for pid in pids for path in Path(f"/proc/{pid}/task").iterdir()):
        lines = (directory / "status").read_text(errors="replace").split("\n")
        status = {key: value for key, _, value in (line.partition(":\t") for line in lines)}
        if status["State"][0] == "Z":
            continue
        is_running, call, arguments = status["State"][0] != "S", "", []
        try:
            number, *registers = (directory / "syscall").read_text().split()
        except PermissionError:
            pass
        else:
            if number.isdigit():
                call = _get_call_name(int(number))
                arguments = [int(item, 16) for item in registers]
            is_running |= not number.isdigit()
        switch_count = status["voluntary_ctxt_switches"]
        threads.append(_Thread(directory, is_running, switch_count, call, arguments))
    return threads


@cache
def _get_call_name(number: int) -> str:
    try:
        import pyseccomp
    except RuntimeError:
        return ""
    return str(pyseccomp.resolve_syscall(pyseccomp.Arch.NATIVE, number).decode())


def _is_active(thread: _Thread) -> bool:
    is_main = thread.directory.name == thread.directory.parents[1].name
    return thread.is_running or (is_main and thread.call.endswith(_SLEEP_CALLS))


def _is_untimed_wait(thread: _Thread, has_poll_timeout: bool) -> bool:
    if thread.call in _POLL_CALLS:
        return not has_poll_timeout
    if thread.call == "futex":
        return not thread.arguments[3]
    return thread.call in ("wait4", "waitid", *_READ_CALLS)


def _may_wait_for_socket(thread: _Thread) -> bool:
    if thread.call in _READ_CALLS:
        return not _resolve_read_target(thread).startswith("pipe:")
    return thread.call in _POLL_CALLS


def _resolve_read_target(thread: _Thread) -> str:
    return os.readlink(thread.directory / "fd" / str(thread.arguments[0] & _INT_MASK))


def _inspect_input_wait(thread: _Thread, input_inode: int) -> tuple[bool, bool]:
    """Return whether the thread waits for input, and whether that wait has a timeout."""
    arguments = thread.arguments
    match thread.call:
        case "read" | "readv":
            return _resolve_read_target(thread) == f"pipe:[{input_inode}]", False
        case "epoll_wait" | "epoll_pwait":
            watched = (thread.directory / "fdinfo" / str(arguments[0] & _INT_MASK)).read_text()
            return f" ino:{input_inode:x} " in watched, arguments[3] & _INT_MASK != _INT_MASK
        case "poll":
            return arguments[1] > 0, arguments[2] & _INT_MASK != _INT_MASK
        case "ppoll":
            return arguments[1] > 0, arguments[2] != 0
        case "select" | "pselect6":
            return arguments[0] > 0, arguments[4] != 0
    return not thread.call and not thread.is_running, True
