"""The cluster directory: configuration, addresses, keys and session locks.

cluster.json        the `Membership`; public
keys/ADDRESS.key    one member's secret, readable by its owner only
keys/N.signed       the signing record of node N
locks/              one lock file per session and per node
nodes/N/            the data directory of node N, unless `data_root` is set
epochs/E/           after E recoveries: the nodes' keys/ and nodes/, and the initial checkpoint
"""

import fcntl
import os
from collections.abc import Sequence
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import BinaryIO

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from gact.core.config import ClusterConfig
from gact.crypto.keys import SECRET_BYTES, PrivateKeys, PublicKeys, PublicKeyScheme
from gact.durable_files import write_durably
from gact.errors import InputError, RunError, VersionError
from gact.transport.lock_files import open_lock_file

FORMAT_VERSION = 4  # version 1 has no epoch, and versions 2 and 3 have fewer constants
MEMBERSHIP_FILE_NAME = "cluster.json"

# Cached, like the decoded file, so that forked nodes share what their fork server has built.
_create_scheme = lru_cache(maxsize=1)(PublicKeyScheme)


class Endpoint(Struct, frozen=True):
    host: str
    port: int


class _Versioned(Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION


class Membership(_Versioned, frozen=True, kw_only=True):
    config: ClusterConfig
    endpoints: tuple[Endpoint, ...]  # per node; see `resolve_listen_address`
    public_keys: tuple[PublicKeys, ...]  # per address: nodes, then sessions
    data_root: str = "nodes"  # relative to the epoch's directory, or absolute
    epoch: int = 0  # each recovery raises it
    # False if version 0.2.0 or earlier created the epoch, because those restored backups within it.
    has_single_history: bool = False

    def create_scheme(self) -> PublicKeyScheme:
        return _create_scheme(self.public_keys, self.config.node_count)


class ClusterDirectory:
    """An existing cluster directory. Opening it reads `cluster.json` only."""

    def __init__(self, path: str | os.PathLike[str], membership: Membership | None = None) -> None:
        """`membership` is one that is not stored yet."""
        self.path = Path(path).absolute()
        self.membership = membership or read_membership(self.path / MEMBERSHIP_FILE_NAME)
        self.config = self.membership.config
        self.epoch_path = self.get_epoch_path(self.membership.epoch)

    def get_epoch_path(self, epoch: int) -> Path:
        return self.path / "epochs" / str(epoch) if epoch else self.path

    def list_epochs(self) -> list[int]:
        """Return the epochs that have a directory here, in ascending order."""
        names = (path.name for path in self.path.glob("epochs/*"))
        return sorted({0, *map(int, filter(str.isdecimal, names))})

    def load_private_keys(self, address: int) -> PrivateKeys:
        path = self.get_key_path(address)
        try:
            return PrivateKeys(path.read_bytes())
        except (OSError, ValueError) as error:
            raise InputError(f"{path}: cannot load the key of member {address}: {error}") from error

    def check_private_key(self, address: int) -> None:
        """Raise InputError if the key is corrupt. Its member would never get a connection."""
        if (
            self.load_private_keys(address).derive_public_keys()
            != self.membership.public_keys[address]
        ):
            raise InputError(
                f"{self.get_key_path(address)}: the key of member {address} does not match its "
                f"public key in {MEMBERSHIP_FILE_NAME}; restore it from another copy"
            )

    def get_key_path(self, address: int) -> Path:
        is_node = address < self.config.node_count
        return get_key_path(self.epoch_path if is_node else self.path, address)

    def get_data_directory(self, node: int) -> Path:
        return self.epoch_path / self.membership.data_root / str(node)

    def get_signing_path(self, node: int) -> Path:
        return self.get_key_path(node).with_suffix(".signed")

    def get_disk_identity(self, node: int) -> bytes:
        return self.config.cluster_id + node.to_bytes(4, "little")

    def acquire_lock(self, name: str) -> BinaryIO | None:
        """Return a file that holds the lock until it is closed, or None if the lock is held."""
        path = self.path / "locks" / f"{name}.lock"
        path.parent.mkdir(exist_ok=True)
        if os.geteuid() == 0:
            _create_for_directory_owner(path)
        lock_file = open_lock_file(path)
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            lock_file.close()
            return None
        return lock_file

    def acquire_session(self) -> tuple[int, BinaryIO]:
        """Lock the first free session whose key is in this directory; return it and its lock."""
        permission_note = ""
        for session in range(self.config.session_count):
            if self.get_key_path(self.config.node_count + session).exists():
                try:
                    lock_file = self.acquire_lock(f"session-{session}")
                except OSError as error:
                    permission_note = f" or has an unwritable lock file, such as {error.filename}"
                    permission_note += f" ({error.strerror})"
                    continue
                if lock_file is not None:
                    try:
                        self.check_private_key(self.config.node_count + session)
                    except InputError:
                        lock_file.close()
                        raise
                    return session, lock_file
        raise RunError(
            f"{self.path}: every session with a key in this directory is in use"
            f"{permission_note}; close a client, "
            f"or create the cluster with load.session_count above {self.config.session_count}"
        )


def _create_for_directory_owner(path: Path) -> None:
    """An existing file keeps its owner, because it may be a link to any other file."""
    with suppress(OSError), path.open("xb") as file:
        status = path.parent.stat()
        os.fchown(file.fileno(), status.st_uid, status.st_gid)


def is_cluster_directory(path: Path) -> bool:
    return (path / MEMBERSHIP_FILE_NAME).exists()


def create_cluster_directory(
    path: Path, config: ClusterConfig, endpoints: Sequence[Endpoint], data_root: str = "nodes"
) -> ClusterDirectory:
    """Draw every key from the operating system. `cluster.json` appears last, atomically."""
    (path / "keys").mkdir(mode=0o700, parents=True, exist_ok=True)
    addresses = range(config.node_count + config.session_count)
    public_keys = [create_key(get_key_path(path, item)).derive_public_keys() for item in addresses]
    membership = Membership(
        config=config,
        endpoints=tuple(endpoints),
        public_keys=tuple(public_keys),
        data_root=data_root,
        has_single_history=True,
    )
    return write_membership(path, membership)


def create_key(path: Path) -> PrivateKeys:
    secret = os.urandom(SECRET_BYTES)
    write_durably(path, secret, mode=0o600)
    return PrivateKeys(secret)


def write_membership(path: Path, membership: Membership) -> ClusterDirectory:
    write_membership_file(path / MEMBERSHIP_FILE_NAME, membership)
    return ClusterDirectory(path)


def write_membership_file(path: Path, membership: Membership) -> None:
    membership = replace(membership, format_version=FORMAT_VERSION)
    write_durably(path, msgspec.json.format(msgspec.json.encode(membership)))


def get_key_path(directory: Path, address: int) -> Path:
    return directory / "keys" / f"{address}.key"


@lru_cache(maxsize=1)
def _decode_membership(path: Path, content: bytes) -> Membership:
    version = msgspec.json.decode(content, type=_Versioned).format_version
    if not 1 <= version <= FORMAT_VERSION:
        raise VersionError(f"{path}: format_version is {version}; expected 1 to {FORMAT_VERSION}")
    return msgspec.json.decode(content, type=Membership)


def read_membership(path: Path) -> Membership:
    try:
        return _decode_membership(path, path.read_bytes())
    except FileNotFoundError:
        raise InputError(
            f"{path.parent} is not a cluster directory: it has no {path.name}; "
            "create one with `gact cluster up`"
        ) from None
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"{path}: {error}") from error
