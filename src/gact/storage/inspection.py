"""Reads a node's files from outside its process, without changing them."""

import os
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from gact.consensus.records import RecoveredState
from gact.errors import GactError, InputError
from gact.storage.checkpoints import CHECKPOINT_NAME
from gact.storage.damage import restore_image
from gact.storage.disk import translate_errors
from gact.storage.files import Extent, StorageError
from gact.storage.genesis import GENESIS_NAME, decode_genesis
from gact.storage.memory import MemoryDirectory
from gact.storage.recovery import recover_directory
from gact.storage.segments import list_segment_indexes
from gact.storage.signing import SignedRounds
from gact.storage.signing_file import read_signing_record


def read_disk_status(path: Path) -> str:
    """Return the `DiskStatus` that the data directory's last start stored, or "unreadable"."""
    try:
        genesis = decode_genesis([Extent((path / GENESIS_NAME).read_bytes())])
    except FileNotFoundError:
        return "empty"
    except (OSError, GactError):
        return "unreadable"
    return genesis.status if genesis else "damaged"


def read_disk(path: Path, identity: bytes, signed: SignedRounds) -> RecoveredState:
    """Return what a start would recover from the data directory at `path`, which may be missing."""
    with translate_errors("read", path):
        paths = [item for item in path.iterdir() if item.is_file()] if path.exists() else []
        image = {item.name: [Extent(item.read_bytes())] for item in paths}
    restore_image(directory := MemoryDirectory(), image)
    return recover_directory(directory, identity, signed).state


def find_node_files(root: Path, identities: Mapping[int, bytes]) -> list[tuple[int, Path]]:
    """Return each node's data directories `N/` and signing records `N.signed` below `root`.

    Those that state another identity, such as an earlier epoch's, are left out.
    """
    nodes_by_name = {str(node): node for node in identities}
    found = []
    for parent, _, names in os.walk(root):
        path = Path(parent)
        node = nodes_by_name.get(path.name)
        has_store = {GENESIS_NAME, CHECKPOINT_NAME} & {*names} or list_segment_indexes(names)
        if node is not None and has_store and _read_identity(path) in (None, identities[node]):
            found.append((node, path))
        for item in (path / name for name in names if name.endswith(".signed")):
            node = nodes_by_name.get(item.stem)
            with suppress(InputError, StorageError):
                if node is not None and read_signing_record(item, identities[node]):
                    found.append((node, item))
    return found


def _read_identity(path: Path) -> bytes | None:
    with suppress(OSError):
        if genesis := decode_genesis([Extent((path / GENESIS_NAME).read_bytes())]):
            return genesis.identity
    return None
