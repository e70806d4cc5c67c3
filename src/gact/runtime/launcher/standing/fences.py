"""The marks of `gact cluster down --fence`, which lie beside a node's signing record.

keys/N.fenced     node N must not start in this epoch; holds a `_Mark`
keys/N.unfenced   the same values for the latest `gact cluster up --unfence`
"""

import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from gact.durable_files import sync_path, write_durably
from gact.storage.signing import SignedRounds
from gact.transport.membership import ClusterDirectory

FENCE_SUFFIX = ".fenced"
_CANCELLATION_SUFFIX = ".unfenced"


class _Mark(msgspec.Struct, frozen=True):
    cluster_id: bytes
    time_ns: int
    rounds: SignedRounds | None = None  # of a node whose release wrote no signing record


def has_fence(signing_path: Path) -> bool:
    return signing_path.with_suffix(FENCE_SUFFIX).exists()


def write_fences(
    cluster: ClusterDirectory, rounds_by_node: Mapping[int, SignedRounds | None]
) -> None:
    for node, rounds in rounds_by_node.items():
        _write_mark(cluster, cluster.get_signing_path(node).with_suffix(FENCE_SUFFIX), rounds)


def cancel_fences(cluster: ClusterDirectory, nodes: Sequence[int]) -> None:
    for path in map(cluster.get_signing_path, nodes):
        _write_mark(cluster, path.with_suffix(_CANCELLATION_SUFFIX), None)
        path.with_suffix(FENCE_SUFFIX).unlink(missing_ok=True)
    sync_path(cluster.get_signing_path(0).parent)


def list_fenced_paths(cluster: ClusterDirectory, signing_paths: Sequence[Path]) -> list[Path]:
    """Return those of `signing_paths` that were fenced after every known cancellation."""
    marks = (_read_mark(cluster, path.with_suffix(_CANCELLATION_SUFFIX)) for path in signing_paths)
    cancelled_ns = max((mark.time_ns for mark in marks), default=0)
    return [path for path in signing_paths if _read_fence_time_ns(cluster, path) > cancelled_ns]


def read_fenced_rounds(cluster: ClusterDirectory, signing_path: Path) -> SignedRounds | None:
    return _read_mark(cluster, signing_path.with_suffix(FENCE_SUFFIX)).rounds


def _read_fence_time_ns(cluster: ClusterDirectory, signing_path: Path) -> int:
    """A fence precedes its copy, whose ctime is by this host's clock and cannot be preserved."""
    path = signing_path.with_suffix(FENCE_SUFFIX)
    time_ns = _read_mark(cluster, path).time_ns
    return min(time_ns, path.stat().st_ctime_ns) if time_ns else 0


def _write_mark(cluster: ClusterDirectory, path: Path, rounds: SignedRounds | None) -> None:
    mark = _Mark(cluster.config.cluster_id, time.time_ns(), rounds)
    write_durably(path, msgspec.json.encode(mark))


def _read_mark(cluster: ClusterDirectory, path: Path) -> _Mark:
    """The time is 0 unless `path` is a mark of the current epoch."""
    with suppress(OSError, msgspec.DecodeError):
        mark = msgspec.json.decode(path.read_bytes(), type=_Mark)
        if mark.cluster_id == cluster.config.cluster_id:
            return mark
    return _Mark(cluster.config.cluster_id, 0)
