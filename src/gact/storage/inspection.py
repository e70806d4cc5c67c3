"""Reads a node's files from outside its process, without changing them."""

import os
from contextlib import suppress
from pathlib import Path

from gact.consensus.records import RecoveredState
from gact.errors import GactError
from gact.storage.checkpoints import CHECKPOINT_NAME
from gact.storage.damage import restore_image
from gact.storage.disk import MIN_PADDING_BYTES, translate_errors
from gact.storage.files import Extent
from gact.storage.genesis import GENESIS_NAME, decode_genesis, decode_version
from gact.storage.memory import MemoryDirectory
from gact.storage.recovery import recover_directory
from gact.storage.segments import format_segment_name, list_segment_indexes, scan_segment
from gact.storage.signing import SignedRounds

_FIRST_PADDED_VERSION = 4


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


def has_log_end(path: Path) -> bool:
    """Return whether the last segment ends in padding, as it does after each completed write.

    A truncated copy lacks it, and so does a node that crashed in a write or between two segments.
    """
    with translate_errors("read", path):
        if not (indexes := list_segment_indexes(os.listdir(path))):
            return False
        content = (path / format_segment_name(index := max(indexes))).read_bytes()
    scan = scan_segment([Extent(content)], index)
    padding = scan.remainder[:MIN_PADDING_BYTES]
    if scan.has_end_marker or not scan.valid_bytes or any(padding):
        return False
    # Earlier versions left none after a full block, or after a start without a later write.
    return len(padding) == MIN_PADDING_BYTES or read_data_version(path) < _FIRST_PADDED_VERSION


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
