"""Marks the node data that a run is using, so that a later run can delete a killed one's."""

import fcntl
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from tempfile import mkstemp

_LOCK_FILE = "run.lock"  # a standing cluster's data has none


def lock_data_directory(directory: Path, stack: ExitStack) -> None:
    """Hold the lock until `stack` closes. The file is locked before it gets its name."""
    directory.mkdir(parents=True, exist_ok=True)
    descriptor, name = mkstemp(dir=directory)
    lock_file = stack.enter_context(open(descriptor, "wb"))  # noqa: SIM115
    try:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
    except OSError:  # the file system has no locks
        Path(name).unlink()
        return
    Path(name).replace(directory / _LOCK_FILE)
    stack.callback((directory / _LOCK_FILE).unlink, missing_ok=True)


def iterate_abandoned_directories(parent: Path, pattern: str) -> Iterator[Path]:
    """Yield each directory whose run has ended without releasing it."""
    for path in list(parent.glob(f"{pattern}/{_LOCK_FILE}")):
        with suppress(OSError), path.open("r+b") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if not path.parent.is_symlink():
                yield path.parent
