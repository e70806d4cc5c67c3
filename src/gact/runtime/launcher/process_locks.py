"""One lock per named process of a cluster directory. The kernel reports each holder's pid."""

import fcntl
import os
import struct
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from gact.errors import RunError

ADVISOR_PROCESS = "advisor"
METRICS_PROCESS = "metrics"
OPERATOR_PROCESS = "cluster up"  # the lock of each command that changes the directory
SETTINGS_LOCK = "settings"  # such a command holds it until it has stored the settings
_LINUX_FLOCK = struct.Struct("hhqqi0q")  # type, whence, start, length, pid


def get_node_name(node: int) -> str:
    return f"node {node}"


@contextmanager
def hold_process_lock(cluster_path: Path, name: str, should_wait: bool = False) -> Iterator[None]:
    path = _get_lock_path(cluster_path, name)
    path.parent.mkdir(exist_ok=True)
    with path.open("ab") as lock_file:
        try:
            fcntl.lockf(lock_file, fcntl.LOCK_EX | (0 if should_wait else fcntl.LOCK_NB))
        except BlockingIOError:
            pid = find_process(cluster_path, name)
            holder = "a `gact cluster` command" if name == OPERATOR_PROCESS else name
            raise RunError(f"{holder} of {cluster_path} is already running as pid {pid}") from None
        yield


def release_process_lock(cluster_path: Path, name: str) -> None:
    """Unlock before `hold_process_lock` ends. Closing any descriptor of the file does that."""
    _get_lock_path(cluster_path, name).open("ab").close()


def find_process(cluster_path: Path, name: str) -> int | None:
    """Return the holder's pid. The holder must not call this: closing the file would unlock it.

    Raise RunError if the holder has no pid here, unless it is a service, which has no data.
    """
    try:
        with _get_lock_path(cluster_path, name).open("rb") as lock_file:
            query = _LINUX_FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
            lock_type, *_, pid = _LINUX_FLOCK.unpack(fcntl.fcntl(lock_file, fcntl.F_GETLK, query))
    except FileNotFoundError:
        return None
    if lock_type == fcntl.F_UNLCK or (pid <= 0 and name in (ADVISOR_PROCESS, METRICS_PROCESS)):
        return None
    if pid <= 0:
        raise RunError(
            f"{name} of {cluster_path} is running in another pid namespace or on another host; "
            "run the command there"
        )
    return int(pid)


def list_namespace_pids(pid: int) -> list[int]:
    """Return the ids of process `pid` in this pid namespace and in those nested in it."""
    with suppress(OSError):
        for line in Path(f"/proc/{pid}/status").read_bytes().splitlines():
            if line.startswith(b"NSpid:"):
                return [pid, *map(int, line.split()[2:])]
    return [pid]


def _get_lock_path(cluster_path: Path, name: str) -> Path:
    return cluster_path / "locks" / f"{name.replace(' ', '-')}.lock"
