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
from gact.runtime.launcher.standing.first_start import compute_rounds
from gact.runtime.launcher.standing.recovery import describe_recovery_risk
from gact.runtime.launcher.standing.start_checks import HISTORY_MARKER, list_earlier_nodes
from gact.storage.inspection import read_disk
from gact.storage.signing import SignedRounds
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
        if marker_path.exists() and all(_is_data_recorded(cluster, x) for x in earlier_nodes):
            return
        if risk := describe_recovery_risk(cluster):
            raise InputError(
                f"{cluster.path}: version 0.2.0 or earlier wrote this data, and the disks do not "
                f"show that a quorum holds its last history.\n{risk}\nNo data was changed. Mount "
                "any missing data directory, or run `gact cluster down` and `gact cluster recover`."
            )
        write_durably(marker_path, b"")


def _is_data_recorded(cluster: ClusterDirectory, node: int) -> bool:
    """Return whether the signing record has a vote, and the data has no later round."""
    with suppress(GactError):
        identity = cluster.get_disk_identity(node)
        record = read_signing_record(cluster.get_signing_path(node), identity)
        if record and record.rounds.voted_round:
            state = read_disk(cluster.get_data_directory(node), identity, SignedRounds())
            anchor_round = state.checkpoint.offer.anchor.round if state.checkpoint else 0
            last_round = max(compute_rounds(state).get_last_round(), anchor_round)
            return last_round <= record.rounds.get_last_round()
    return False
