"""Reads a node's files from outside its process, without changing them."""

import os
from contextlib import suppress
from pathlib import Path

from gact.errors import GactError
from gact.replication.records import RecoveredState
from gact.storage.checkpoints import CHECKPOINT_NAME
from gact.storage.conflicts import CONFLICT_NAME
from gact.storage.damage import restore_image
from gact.storage.disk import translate_errors
from gact.storage.files import Extent
from gact.storage.genesis import GENESIS_NAME, decode_genesis, decode_version
from gact.storage.memory import MemoryDirectory
from gact.storage.recovery import has_padding, recover_directory
from gact.storage.segments import (
    format_segment_name,
    is_interrupted_switch,
    list_segment_indexes,
    scan_segment,
)
from gact.storage.signing import SignedRounds


def read_disk_status(path: Path) -> str:
    """Return the `DiskStatus` that the data directory's last start stored, or "unreadable"."""
    try:
        genesis = decode_genesis([Extent((path / GENESIS_NAME).read_bytes())])
    except FileNotFoundError:
        return "empty"
    except (OSError, GactError):
        return "unreadable"
    return genesis.status if genesis else "damaged"


def read_disk(path: Path, identity: bytes, signed: SignedRounds | None) -> RecoveredState:
    """Return what a start would recover from the data directory at `path`, which may be missing."""
    with translate_errors("read", path):
        paths = [item for item in path.iterdir() if item.is_file()] if path.exists() else []
        image = {item.name: [Extent(item.read_bytes())] for item in paths}
    restore_image(directory := MemoryDirectory(), image)
    return recover_directory(directory, identity, signed).state


def read_stored_conflict(path: Path, identity: bytes) -> str:
    """Return the finding that keeps the node of the data directory stopped, or ""."""
    with suppress(OSError, GactError):
        if (path / CONFLICT_NAME).exists():
            return read_disk(path, identity, None).conflict
    return ""


def has_log_end(path: Path) -> bool:
    """Return whether the log ends in padding, as it does after each completed write.

    A truncated copy lacks it, and so does a node that crashed in a write. Up to version 3, so did a
    log that filled its last block or had no write since a start, which equals a truncated one.
    """
    with translate_errors("read", path):
        scans = [
            scan_segment([Extent((path / format_segment_name(index)).read_bytes())], index)
            for index in list_segment_indexes(sorted(os.listdir(path)))[-2:]
        ]
    if len(scans) == 2 and is_interrupted_switch(*scans):
        scans.pop()
    return bool(scans) and has_padding(scans[-1])


def was_log_complete(path: Path) -> bool:
    """Return whether the data's log had its end at each start since it was found to be "old"."""
    with translate_errors("read", path):
        genesis = decode_genesis([Extent((path / GENESIS_NAME).read_bytes())])
    return genesis is not None and genesis.is_log_complete


def has_store(path: Path) -> bool:
    """Return whether `path` has a node's data. An epoch's directory has only a checkpoint."""
    with suppress(OSError):
        names = os.listdir(path)
        is_epoch = path.parent.name == "epochs"
        has_checkpoint = CHECKPOINT_NAME in names and not is_epoch
        return GENESIS_NAME in names or has_checkpoint or bool(list_segment_indexes(names))
    return False


def read_data_version(path: Path) -> int:
    """Return the format version of the data directory at `path`, or 0 if it states none."""
    with suppress(OSError):
        return decode_version([Extent((path / GENESIS_NAME).read_bytes())])
    return 0


def read_identity(path: Path) -> bytes | None:
    with suppress(OSError):
        if genesis := decode_genesis([Extent((path / GENESIS_NAME).read_bytes())]):
            return genesis.identity
    return None
