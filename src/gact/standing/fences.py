"""The marks of `gact cluster down --fence`, which lie beside a node's signing record.

keys/N.fenced   node N must not start in this epoch; holds the epoch's cluster id

On several hosts, `gact cluster recover` trusts the copy of a fence, which no later command can
reach. So a fenced disk never signs again there: its node can only rejoin, as a replacement would.
"""

import asyncio
import os
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from gact.durable_files import sync_path, write_durably
from gact.errors import InputError
from gact.replication.messages.restart import RestartAnswer, RestartQuery
from gact.standing.directory import is_one_host
from gact.standing.health import name_nodes
from gact.standing.peer_queries import query_peers
from gact.transport.membership import ClusterDirectory

FENCE_SUFFIX = ".fenced"


def has_fence(signing_path: Path) -> bool:
    return signing_path.with_suffix(FENCE_SUFFIX).exists()


def has_epoch_fence(cluster: ClusterDirectory, signing_path: Path) -> bool:
    """Return whether `signing_path`, which may be in a copy, was fenced in the current epoch."""
    with suppress(OSError):
        return signing_path.with_suffix(FENCE_SUFFIX).read_bytes() == cluster.config.cluster_id
    return False


def write_fences(cluster: ClusterDirectory, nodes: Sequence[int]) -> None:
    for path in map(cluster.get_signing_path, nodes):
        write_durably(path.with_suffix(FENCE_SUFFIX), cluster.config.cluster_id)


def remove_fences(cluster: ClusterDirectory, nodes: Sequence[int]) -> None:
    """Let the fenced `nodes` start. On several hosts, this deletes their signing records."""
    paths = list(map(cluster.get_signing_path, nodes))
    if not is_one_host(cluster):
        _check_running_quorum(cluster, nodes)
        for path in paths:
            path.unlink(missing_ok=True)
        sync_path(paths[0].parent)
    for path in paths:
        path.with_suffix(FENCE_SUFFIX).unlink()
    sync_path(paths[0].parent)


def _check_running_quorum(cluster: ClusterDirectory, nodes: Sequence[int]) -> None:
    """Without one, `nodes` could not rejoin, and a recovery would lack their signing records."""
    config, query = cluster.config, RestartQuery(os.urandom(16))
    peers = set(range(config.node_count)).difference(nodes)
    answers = asyncio.run(query_peers(cluster, nodes[0], peers, query, RestartAnswer))
    if len(answers) < config.quorum:
        raise InputError(
            f"{cluster.path}: --unfence is refused, because {name_nodes(nodes)} can rejoin only "
            f"through {config.quorum} running nodes with intact disks, and {len(answers)} "
            "answered. Nothing was changed. Fence every host and run `gact cluster recover` with "
            "--from, which loses nothing with a quorum of intact disks."
        )
