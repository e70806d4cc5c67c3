"""Keeps a node stopped once it has found that a peer may have committed another log.

The evidence does not survive a restart, after which a peer's snapshot could replace acknowledged
commands. A file in the data directory does, until the disk is replaced or a new epoch starts.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from gact.durable_files import write_durably
from gact.errors import RunError

_CONFLICT_FILE = "conflict"


class ConflictError(RunError):
    """The message names the evidence and the remedies."""


def check_no_conflict(data_directory: Path) -> None:
    """Raise the stored ConflictError, if there is one."""
    path = data_directory / _CONFLICT_FILE
    if path.exists():
        raise ConflictError(f"{path}: {path.read_text(errors='replace')}")


@contextmanager
def persist_conflict(data_directory: Path) -> Iterator[None]:
    """Store a ConflictError of the block, or raise a stored one without entering the block."""
    check_no_conflict(data_directory)
    try:
        yield
    except ConflictError as error:
        write_durably(data_directory / _CONFLICT_FILE, str(error).encode())
        raise
