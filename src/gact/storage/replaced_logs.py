"""Copies of a node's data from just before a peer's snapshot replaced it.

No stored block links a snapshot to the log that it replaces, so that log may have had the last copy
of an acknowledged command. Each copy is a data directory, `replaced/round-R/NODE` in the node's
own, where R is the round of the snapshot.
"""

import shutil
from pathlib import Path

from msgspec import Struct

from gact.durable_files import rename_durably, sync_path
from gact.storage.disk import translate_errors

REPLACED_DIRECTORY = "replaced"
MAX_REPLACED_LOG_COUNT = 2  # besides those with a forgotten vote, each of which needs a rollback
_FORGOTTEN_VOTE_NAME = "forgotten-vote"
_ROUND_PREFIX = "round-"


class ReplacedLog(Struct, frozen=True, order=True):
    snapshot_round: int
    path: Path
    has_forgotten_vote: bool  # the snapshot's history had a vote of the node that this log lacks


def list_replaced_logs(data_path: Path, node: int) -> list[ReplacedLog]:
    """Return the oldest first."""
    paths = (data_path / REPLACED_DIRECTORY).glob(f"{_ROUND_PREFIX}*/{node}")
    return sorted(
        ReplacedLog(int(number), path, (path / _FORGOTTEN_VOTE_NAME).exists())
        for path in paths
        if (number := path.parent.name.removeprefix(_ROUND_PREFIX)).isdecimal()
    )


def keep_replaced_log(
    data_path: Path, node: int, snapshot_round: int, has_forgotten_vote: bool
) -> None:
    """Copy the files of `data_path` durably. They must not change during the call."""
    root = data_path / REPLACED_DIRECTORY
    temporary_path, target_path = root / "incomplete", root / f"{_ROUND_PREFIX}{snapshot_round}"
    with translate_errors("copy the log to", root):
        shutil.rmtree(temporary_path, ignore_errors=True)
        (copy_path := temporary_path / str(node)).mkdir(parents=True)
        for path in filter(Path.is_file, data_path.iterdir()):
            shutil.copy(path, copy_path)
        if has_forgotten_vote:
            (copy_path / _FORGOTTEN_VOTE_NAME).touch()
        shutil.rmtree(target_path, ignore_errors=True)  # a crash preceded the snapshot's write
        rename_durably(temporary_path, target_path)
        sync_path(data_path)
        logs = [log for log in list_replaced_logs(data_path, node) if not log.has_forgotten_vote]
        for log in logs[:-MAX_REPLACED_LOG_COUNT]:
            shutil.rmtree(log.path.parent)
