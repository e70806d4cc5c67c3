"""Lets the only host of a cluster continue an epoch that version 0.2.0 or earlier has run.

A restore by such a version can leave one node with a higher, abandoned history, whose certificates
would replace its peers' log. If a recovery would lose nothing, a quorum holds the highest chain and
no signing record is far ahead of it. So one check suffices for data that is not ahead of its
record. A crash can leave data many rounds ahead too, so only the peers' disks tell the two apart.
"""

from collections.abc import Sequence
from contextlib import suppress

from gact.durable_files import write_durably
from gact.errors import GactError, InputError
from gact.runtime.launcher.process_locks import hold_process_lock
from gact.standing.directory import is_one_host
from gact.standing.first_start import compute_rounds, is_initial
from gact.standing.health import find_listening_nodes
from gact.standing.recovery.commands import describe_recovery_risk
from gact.standing.upgrades import HISTORY_MARKER, list_earlier_nodes
from gact.storage.inspection import has_store, read_disk
from gact.storage.recovery import has_unrecorded_votes
from gact.storage.signing import SignedRounds
from gact.storage.signing_file import read_signing_record
from gact.transport.membership import ClusterDirectory

_LOCK_NAME = "history check"


def check_one_history(cluster: ClusterDirectory, nodes: Sequence[int]) -> None:
    """Raise InputError unless `nodes` may start. `prepare_start` has refused several hosts."""
    if cluster.membership.has_single_history or not is_one_host(cluster):
        return
    used_nodes = [node for node in nodes if _has_used_data(cluster, node)]
    if not used_nodes:
        return
    marker_path = cluster.path / HISTORY_MARKER
    with hold_process_lock(cluster.path, _LOCK_NAME, should_wait=True):
        running_nodes = find_listening_nodes(cluster, range(cluster.config.node_count))
        stopped_nodes = [node for node in used_nodes if node not in running_nodes]
        is_upgrade = not marker_path.exists() and list_earlier_nodes(cluster, stopped_nodes)
        # A read of a running node's disk can fail, so the check is repeated only if it must be.
        if not is_upgrade and all(_does_record_decide(cluster, node) for node in stopped_nodes):
            return
        if risk := describe_recovery_risk(cluster, running_nodes):
            raise InputError(
                f"{cluster.path}: version 0.2.0 or earlier began this epoch, and the disks do not "
                f"show that a quorum holds its last history.\n{risk}\nNo data was changed. Mount "
                "any missing data directory, or run `gact cluster down` and `gact cluster recover`."
            )
        write_durably(marker_path, b"")


def _has_used_data(cluster: ClusterDirectory, node: int) -> bool:
    return has_store(cluster.get_data_directory(node)) and not is_initial(cluster, node)


def _does_record_decide(cluster: ClusterDirectory, node: int) -> bool:
    """Return whether the signing record covers the data, or makes the node refuse to start.

    The data's version shows nothing, because a start upgrades an abandoned history like any other.
    """
    with suppress(GactError):
        identity = cluster.get_disk_identity(node)
        record = read_signing_record(cluster.get_signing_path(node), identity)
        if record and record.rounds.voted_round:
            state = read_disk(cluster.get_data_directory(node), identity, SignedRounds())
            if state.status == "intact" and has_unrecorded_votes(state.records, record.rounds):
                return True
            anchor_round = state.checkpoint.offer.anchor.round if state.checkpoint else 0
            last_round = max(compute_rounds(state).get_last_round(), anchor_round)
            return last_round <= record.rounds.get_last_round()
    return False
