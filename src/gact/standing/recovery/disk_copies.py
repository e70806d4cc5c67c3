"""Finds the nodes' files in copies and backups, and the epoch that wrote them."""

import os
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from msgspec import Struct, field
from msgspec.structs import replace

from gact.errors import InputError
from gact.replication.records import RecoveredState, SafetyRecord
from gact.replication.shared import SharedWork
from gact.standing.directory import PREVIOUS_MEMBERSHIP_FILE, has_run_in_directory
from gact.standing.fences import FENCE_SUFFIX
from gact.standing.start_checks import (
    EPOCH_MEMBERSHIP_FILE,
)
from gact.storage.inspection import has_store, read_identity
from gact.storage.replaced_logs import REPLACED_DIRECTORY
from gact.transport.membership import (
    ClusterDirectory,
    Membership,
    is_cluster_directory,
    read_membership,
)

_LOST_AND_FOUND = "lost+found"  # at the root of an ext4 volume, and readable only by root


class DiskCopy(Struct, frozen=True):
    node: int
    path: Path
    is_stale: bool = False  # another host's node, which has not run in this cluster directory


class NodeFiles(Struct, frozen=True):
    disks: list[DiskCopy] = field(default_factory=list)
    signing_paths: list[Path] = field(default_factory=list)
    skipped_paths: list[Path] = field(default_factory=list)  # see `_list_earlier_data`
    # Each may have been a node's data: the search could not read it, or its copy has no file yet.
    unreadable_paths: list[Path] = field(default_factory=list)


def find_own_nodes(cluster: ClusterDirectory) -> set[int]:
    """Return the nodes of the hosts that have run in this directory, or all if none has."""
    hosts = [endpoint.host for endpoint in cluster.membership.endpoints]
    nodes = range(len(hosts))
    own_hosts = {hosts[node] for node in nodes if has_run_in_directory(cluster.path, node)}
    return {node for node in nodes if hosts[node] in (own_hosts or hosts)}


def list_cluster_files(cluster: ClusterDirectory) -> NodeFiles:
    """Return the files that the nodes of `cluster` would open."""
    nodes, own_nodes = range(cluster.config.node_count), find_own_nodes(cluster)
    disks = [
        DiskCopy(node, path, is_stale=node not in own_nodes)
        for node in nodes
        if os.path.lexists(path := cluster.get_data_directory(node))
    ]
    return NodeFiles(disks, list(map(cluster.get_signing_path, nodes)))


def find_node_files(root: Path, cluster: ClusterDirectory) -> NodeFiles:
    """Search `root`. Of a cluster directory, only the files of `list_cluster_files` count."""
    node_count = cluster.config.node_count
    nodes_by_name = {str(node): node for node in range(node_count)}
    files, visited_paths = NodeFiles(), set()
    paths_by_identity: dict[bytes, Path] = {}

    def record_error(error: OSError) -> None:
        if (path := Path(error.filename)).name != _LOST_AND_FOUND:
            files.unreadable_paths.append(path)

    for parent, directory_names, names in os.walk(root, onerror=record_error, followlinks=True):
        path = Path(os.path.abspath(parent))
        if path.resolve() in visited_paths:
            directory_names.clear()
            continue
        visited_paths.add(path.resolve())
        if is_cluster_directory(path):
            _check_single_copy(path, directory_names)
            _check_known_epoch(path, cluster)
        if copy := _open_self_contained_copy(path):
            directory_names[:] = [name for name in directory_names if name in nodes_by_name]
            if _is_unreadable(data_root := copy.get_data_directory(0).parent):
                files.unreadable_paths.append(data_root)
            own_files = list_cluster_files(copy)
            files.disks.extend(disk for disk in own_files.disks if disk.node < node_count)
            files.signing_paths.extend(own_files.signing_paths)
            if not any(has_store(disk.path) for disk in own_files.disks):
                files.skipped_paths.extend(_list_earlier_data(copy))
            continue
        marked = (path / name for name in names if name.endswith((".signed", FENCE_SUFFIX)))
        files.signing_paths.extend({item.with_suffix(".signed") for item in marked})
        # `os.walk` lists an entry as a file if it cannot follow or examine it.
        files.unreadable_paths.extend(path / n for n in names if not os.path.exists(path / n))
        is_leaf = set(directory_names) <= {_LOST_AND_FOUND, REPLACED_DIRECTORY}
        if path.name in nodes_by_name and is_leaf and not has_store(path):
            files.unreadable_paths.append(path)
        if (node := nodes_by_name.get(path.name)) is not None and has_store(path):
            identity = read_identity(path)
            if identity and paths_by_identity.setdefault(identity, path) != path:
                raise InputError(
                    f"{root} holds two data directories of node {node}, "
                    f"{paths_by_identity[identity]} and {path}; expected a directory with one"
                )
            files.disks.append(DiskCopy(node, path))
            directory_names[:] = [name for name in directory_names if name != REPLACED_DIRECTORY]
    return files


def _is_unreadable(directory: Path) -> bool:
    try:
        os.listdir(directory)
    except OSError as error:
        return os.path.islink(directory) or not isinstance(error, FileNotFoundError)
    return False


def _list_earlier_data(copy: ClusterDirectory) -> list[Path]:
    """Return the data roots of a copy that has no data of the epoch in its `cluster.json`."""
    epochs = range(copy.membership.epoch)
    paths = (copy.get_epoch_path(epoch) / copy.membership.data_root for epoch in epochs)
    return [path for path in paths if any(map(has_store, path.glob("*")))]


def _check_single_copy(path: Path, directory_names: Sequence[str]) -> None:
    """`cp -a` puts a second copy inside the first, and nothing shows which one is meant."""
    for name in directory_names:
        if is_cluster_directory(path / name):
            raise InputError(
                f"{path} holds another copy, {path / name}; expected a directory with one"
            )


def _check_known_epoch(path: Path, cluster: ClusterDirectory) -> None:
    """A directory that has missed an epoch would discard it, and reuse its number."""
    own, node_count = cluster.membership, cluster.config.node_count
    known_ids = {membership.config.cluster_id for membership in _read_memberships(cluster)}
    memberships: list[Membership] = []
    with suppress(InputError):
        memberships += _read_memberships(ClusterDirectory(path))
    for other in memberships:
        is_same_cluster = other.public_keys[node_count:] == own.public_keys[node_count:]
        if (
            is_same_cluster
            and other.epoch >= own.epoch
            and other.config.cluster_id not in known_ids
        ):
            raise InputError(
                f"{path} is of epoch {other.epoch}, which {cluster.path} lacks. "
                f"Copy epochs/{other.epoch}/ and then cluster.json from it, or recover in that copy"
            )


def _open_self_contained_copy(path: Path) -> ClusterDirectory | None:
    """With `live.data_directory`, a copy's `cluster.json` names the original's data."""
    with suppress(InputError):
        if is_cluster_directory(path):
            copy = ClusterDirectory(path)
            return None if Path(copy.membership.data_root).is_absolute() else copy
    return None


def read_cluster_id(disks: Sequence[DiskCopy], id_bytes: int) -> bytes:
    """Raise InputError unless all of `disks` that state an epoch state the same one."""
    identities = ((read_identity(disk.path), disk.path) for disk in disks)
    paths_by_id = {identity[:id_bytes]: path for identity, path in identities if identity}
    if not paths_by_id:
        raise InputError("--restore: no data directory of the backups has a readable genesis file")
    if len(paths_by_id) > 1:
        raise InputError(
            f"--restore: {' and '.join(map(str, paths_by_id.values()))} are of different epochs "
            "or clusters; expected the backups of one epoch"
        )
    return next(iter(paths_by_id))


def find_epoch(
    cluster: ClusterDirectory, cluster_id: bytes, state: RecoveredState
) -> tuple[int, SharedWork] | None:
    """Return the epoch of `cluster` in which `state` was stored, if any, and its verifier."""
    config = replace(cluster.config, cluster_id=cluster_id)
    for membership in _read_memberships(cluster):
        if membership.config.cluster_id == cluster_id:
            return membership.epoch, SharedWork(config, membership.create_scheme())
    # Recoveries of version 0.2.0 kept only an epoch's private keys, and not its cluster id.
    qcs = [item.certificates.high_qc for item in state.records if isinstance(item, SafetyRecord)]
    for epoch in cluster.list_epochs() if qcs and qcs[-1].round else ():
        earlier = ClusterDirectory(cluster.path, replace(cluster.membership, epoch=epoch))
        with suppress(InputError):
            nodes = range(config.node_count)
            keys = tuple(earlier.load_private_keys(node).derive_public_keys() for node in nodes)
            keys += cluster.membership.public_keys[config.node_count :]
            scheme = replace(cluster.membership, public_keys=keys).create_scheme()
            if (shared := SharedWork(config, scheme)).verifier.is_valid_qc(qcs[-1]):
                return epoch, shared
    return None


def _read_memberships(cluster: ClusterDirectory) -> Iterator[Membership]:
    yield cluster.membership
    for name in (PREVIOUS_MEMBERSHIP_FILE, EPOCH_MEMBERSHIP_FILE):
        for path in cluster.path.glob(f"epochs/*/{name}"):
            with suppress(InputError):
                yield read_membership(path)
