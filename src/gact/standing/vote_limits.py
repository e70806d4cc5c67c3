"""Lets each host verify that `gact cluster recover` has read its nodes' last state.

A copy cannot show that its host has not run since, but the host's own files can.

epochs/E/vote-limits.json   a `_VoteLimits`; absent if the operator has accepted a loss of data
"""

from collections.abc import Sequence
from contextlib import suppress
from typing import Literal

import msgspec

from gact.durable_files import write_durably
from gact.errors import InputError
from gact.standing.first_start import compute_rounds
from gact.storage.files import StorageError
from gact.storage.inspection import read_disk
from gact.storage.signing import SignedRounds
from gact.storage.signing_file import read_signing_record
from gact.transport.membership import ClusterDirectory

VOTE_LIMITS_FILE = "vote-limits.json"


class _VoteLimits(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    max_voted_rounds: dict[int, int]  # by node, in the previous epoch


def write_vote_limits(cluster: ClusterDirectory, max_voted_rounds: dict[int, int]) -> None:
    content = msgspec.json.encode(_VoteLimits(1, max_voted_rounds))
    write_durably(cluster.epoch_path / VOTE_LIMITS_FILE, content)


def check_vote_limits(
    cluster: ClusterDirectory, previous: ClusterDirectory, nodes: Sequence[int]
) -> None:
    """Raise InputError if one of `nodes` voted in `previous` after the disks were copied."""
    path, epoch = cluster.epoch_path / VOTE_LIMITS_FILE, cluster.membership.epoch
    try:
        limits = msgspec.json.decode(path.read_bytes(), type=_VoteLimits).max_voted_rounds
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(
            f"{path}: {error}; copy it from the directory of `gact cluster recover`"
        ) from error
    for node in nodes:
        if (voted_round := _read_voted_round(previous, node)) > (limit := limits.get(node, 0)):
            abandonment_note = (
                ""
                if previous.membership.has_single_history
                else " Deleting it loses nothing if a restore by version 0.2.0 or earlier "
                f"abandoned the history of node {node}; never pass that data to --restore."
            )
            raise InputError(
                f"{cluster.path}: epoch {epoch} was recovered from outdated copies, and may lack "
                f"acknowledged commands: node {node} voted in round {voted_round} of epoch "
                f"{previous.membership.epoch}, expected at most {limit}. Nothing was changed. "
                "Run `gact cluster down --fence` on every host, and then `gact cluster recover` "
                f"with --restore for new copies of {previous.get_data_directory(node).parent} "
                f"from all hosts, which discards the commands of epoch {epoch}. "
                f"To accept the loss and start epoch {epoch} instead, delete {path}."
                f"{abandonment_note}"
            )


def _read_voted_round(cluster: ClusterDirectory, node: int) -> int:
    """Either of the data directory and the signing record may have been lost."""
    identity, rounds = cluster.get_disk_identity(node), SignedRounds()
    with suppress(InputError, StorageError):
        rounds = compute_rounds(read_disk(cluster.get_data_directory(node), identity, rounds))
    with suppress(InputError, StorageError):
        if record := read_signing_record(cluster.get_signing_path(node), identity):
            rounds = rounds.merge(record.rounds)
    return rounds.voted_round
