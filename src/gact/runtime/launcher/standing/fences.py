"""The marks of `gact cluster down --fence`, which lie beside a node's signing record.

keys/N.fenced     node N must not start in this epoch; holds the cluster id and the time
keys/N.unfenced   the same values for the latest `gact cluster up --unfence`
"""

import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from gact.durable_files import sync_path, write_durably
from gact.transport.membership import ClusterDirectory

FENCE_SUFFIX = ".fenced"
_CANCELLATION_SUFFIX = ".unfenced"


class _Mark(msgspec.Struct, frozen=True):
    cluster_id: bytes
    time_ns: int


def has_fence(signing_path: Path) -> bool:
    return signing_path.with_suffix(FENCE_SUFFIX).exists()


def set_fences(cluster: ClusterDirectory, nodes: Sequence[int], is_fenced: bool) -> None:
    content = msgspec.json.encode(_Mark(cluster.config.cluster_id, time.time_ns()))
    suffix = FENCE_SUFFIX if is_fenced else _CANCELLATION_SUFFIX
    for path in map(cluster.get_signing_path, nodes):
        write_durably(path.with_suffix(suffix), content)
        if not is_fenced:
            path.with_suffix(FENCE_SUFFIX).unlink(missing_ok=True)
    sync_path(cluster.get_signing_path(0).parent)


def find_fenced_names(cluster: ClusterDirectory, signing_paths: Sequence[Path]) -> set[str]:
    """Return the nodes, as in file names, that were fenced after every known cancellation."""
    cancelled_ns = max(
        (_read_time_ns(cluster, path.with_suffix(_CANCELLATION_SUFFIX)) for path in signing_paths),
        default=0,
    )
    return {
        path.stem
        for path in signing_paths
        if _read_time_ns(cluster, path.with_suffix(FENCE_SUFFIX)) > cancelled_ns
    }


def _read_time_ns(cluster: ClusterDirectory, path: Path) -> int:
    """Return 0 unless `path` is a mark of the current epoch."""
    with suppress(OSError, msgspec.DecodeError):
        mark = msgspec.json.decode(path.read_bytes(), type=_Mark)
        return mark.time_ns if mark.cluster_id == cluster.config.cluster_id else 0
    return 0
