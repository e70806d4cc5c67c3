"""Reads from /proc whether an advisor waits for input, so that no timer has to estimate it."""

import os
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import NamedTuple

from gact.advisors.hosting.protocol import ProcessActivity

_SLEEP_CALLS = ("nanosleep", "restart_syscall")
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
        is_stable = threads == _list_threads(list_pids())
    except OSError:  # a thread has exited
        return ProcessActivity()
    return ProcessActivity(
        is_quiescent=bool(threads) and is_stable and not any(map(_is_active, threads)),
        has_timed_wait=any(item.call == "futex" and item.arguments[3] for item in threads),
        has_sleeping_thread=any(item.call.endswith(_SLEEP_CALLS) for item in threads),
        is_polling_input=any(is_polling for is_polling, _ in waits),
        is_blocked_on_input=(True, False) in waits,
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


def _inspect_input_wait(thread: _Thread, input_inode: int) -> tuple[bool, bool]:
    """Return whether the thread waits for input, and whether that wait has a timeout."""
    arguments = thread.arguments
    match thread.call:
        case "read" | "readv":
            target = os.readlink(thread.directory / "fd" / str(arguments[0] & _INT_MASK))
            return target == f"pipe:[{input_inode}]", False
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
