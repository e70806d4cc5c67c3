"""Copies of a node's data from just before a peer's snapshot replaced it.

No stored block links a snapshot to the log that it replaces, so that log may have had the last copy
of an acknowledged command. Each copy is a data directory, `replaced/round-R/NODE` in the node's
own, where R is the round of the snapshot.
"""

import errno
import shutil
from pathlib import Path

from gact.durable_files import rename_durably, sync_path
from gact.storage.disk import translate_errors

REPLACED_DIRECTORY = "replaced"
MAX_REPLACED_LOG_COUNT = 2
_FREE_SPACE_FACTOR = 3  # times the data: the copy, the next checkpoint, and room to grow
_ROUND_PREFIX = "round-"


def list_replaced_logs(data_path: Path, node: int) -> list[Path]:
    """Return the oldest first."""
    paths = (data_path / REPLACED_DIRECTORY).glob(f"{_ROUND_PREFIX}*/{node}")
    return sorted(paths, key=get_snapshot_round)


def get_snapshot_round(copy_path: Path) -> int:
    """Return the round of the snapshot that replaced the copy, or 0 if it has been renamed."""
    number = copy_path.parent.name.removeprefix(_ROUND_PREFIX)
    return int(number) if number.isdecimal() else 0


def keep_replaced_log(data_path: Path, node: int, snapshot_round: int) -> bool:
    """Copy the files of `data_path` durably. They must not change during the call.

    Return False if the volume lacks the space, which must not stop a node that has only lagged.
    """
    root = data_path / REPLACED_DIRECTORY
    temporary_path, target_path = root / "incomplete", root / f"{_ROUND_PREFIX}{snapshot_round}"
    with translate_errors("copy the log to", root):
        for path in (temporary_path, target_path):  # a crash preceded the snapshot's write
            shutil.rmtree(path, ignore_errors=True)
        files = list(filter(Path.is_file, data_path.iterdir()))
        required_bytes = _FREE_SPACE_FACTOR * sum(path.stat().st_size for path in files)
        copies = list_replaced_logs(data_path, node)
        while copies and (
            len(copies) >= MAX_REPLACED_LOG_COUNT or shutil.disk_usage(root).free < required_bytes
        ):
            shutil.rmtree(copies.pop(0).parent)
        if shutil.disk_usage(data_path).free < required_bytes:
            return False
        try:
            (copy_path := temporary_path / str(node)).mkdir(parents=True)
            for path in files:
                shutil.copy(path, copy_path)
            rename_durably(temporary_path, target_path)
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            shutil.rmtree(temporary_path, ignore_errors=True)
            return False
        sync_path(data_path)
    return True
