"""Lets the only host of a cluster continue an epoch that version 0.2.0 or earlier has run.

A restore by such a version can leave one node with a higher, abandoned history, whose certificates
would replace its peers' log. If a recovery would lose nothing, a quorum holds the highest chain and
no signing record is far ahead of it. So one check suffices for the nodes whose records have
votes: each refuses data that appears later and is far ahead of its record.
"""

from collections.abc import Sequence
from contextlib import suppress

from gact.durable_files import write_durably
from gact.errors import GactError, InputError
from gact.runtime.launcher.process_locks import hold_process_lock
from gact.runtime.launcher.standing.recovery import describe_recovery_risk
from gact.runtime.launcher.standing.start_checks import HISTORY_MARKER, list_earlier_nodes
from gact.storage.signing_file import read_signing_record
from gact.transport.membership import ClusterDirectory

_LOCK_NAME = "history check"


def check_one_history(cluster: ClusterDirectory, nodes: Sequence[int]) -> None:
    """Raise InputError unless `nodes` may start. `prepare_start` has refused several hosts."""
    marker_path = cluster.path / HISTORY_MARKER
    if not (earlier_nodes := list_earlier_nodes(cluster, nodes)):
        return
    with hold_process_lock(cluster.path, _LOCK_NAME, should_wait=True):
        # A read of a running node's disk can fail, so the check is repeated only if it must be.
        if marker_path.exists() and all(_has_recorded_vote(cluster, x) for x in earlier_nodes):
            return
        if risk := describe_recovery_risk(cluster):
            raise InputError(
                f"{cluster.path}: version 0.2.0 or earlier wrote this data, and the disks do not "
                f"show that a quorum holds its last history.\n{risk}\nNo data was changed. Mount "
                "any missing data directory, or run `gact cluster down` and `gact cluster recover`."
            )
        write_durably(marker_path, b"")


def _has_recorded_vote(cluster: ClusterDirectory, node: int) -> bool:
    with suppress(GactError):
        path, identity = cluster.get_signing_path(node), cluster.get_disk_identity(node)
        if record := read_signing_record(path, identity):
            return record.rounds.voted_round > 0
    return False
