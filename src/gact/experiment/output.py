"""Exclusive use of an output directory."""

import fcntl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TextIO

from gact.durable_files import write_durably
from gact.errors import InputError
from gact.evidence.layout import SPEC_FILE
from gact.spec.experiment import ExperimentSpec
from gact.spec.loading import format_experiment
from gact.spec.output_directories import LOCK_FILE


@contextmanager
def lock_output_directory(directory: Path, marker_file: str) -> Iterator[None]:
    """Create and lock `directory`, which must be empty or contain `marker_file`.

    The operating system releases the lock when its process ends, however it ends.
    """
    try:
        directory.mkdir(parents=True, exist_ok=True)
        names = {
            path.name for path in directory.iterdir() if not path.match(f"{marker_file}.*.tmp")
        }
        names -= {LOCK_FILE, "lost+found"}
        if names and marker_file not in names:
            raise InputError(
                f"{directory}: the output directory holds other files, such as {min(names)!r}; "
                "expected a new or empty directory"
            )
        lock_file = (directory / LOCK_FILE).open("a+")
    except (FileExistsError, NotADirectoryError, PermissionError) as error:
        raise InputError(f"{directory}: {error.strerror}; expected a writable directory") from None
    with lock_file:
        # `is_locked` holds a shared lock for a moment, which must not refuse a writer.
        while not _try_lock(lock_file, fcntl.LOCK_EX):
            if is_locked(directory):
                raise InputError(f"{directory}: another gact process is writing there")
        yield


def is_locked(directory: Path) -> bool:
    try:
        with (directory / LOCK_FILE).open() as lock_file:
            return not _try_lock(lock_file, fcntl.LOCK_SH)
    except FileNotFoundError:
        return False


def _try_lock(lock_file: TextIO, operation: int) -> bool:
    try:
        fcntl.flock(lock_file, operation | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def write_spec_file(directory: Path, spec: ExperimentSpec) -> None:
    """Store `spec`, with its overrides applied, as a file that `gact run` accepts."""
    write_durably(directory / SPEC_FILE, format_experiment(spec, directory).encode())
