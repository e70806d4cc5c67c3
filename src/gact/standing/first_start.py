"""A node's first start, the only time at which an empty disk counts as intact.

No file can say that a node has never run, because a copy of the directory would say so again. So
the operator declares it, and these checks refuse a declaration that is visibly false. They cannot
replace it: a Byzantine leader may withhold the only certificate that the node has signed.
"""

import asyncio
import logging
import os
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from functools import reduce

from msgspec.structs import replace

from gact.consensus.restart.epochs import build_initial_state
from gact.core.effects import LOST_COUNTERS, Counters
from gact.core.views import JOLTEON_VIEWS
from gact.crypto.bitmaps import has_node
from gact.errors import GactError, InputError
from gact.replication.messages.restart import RestartAnswer, RestartQuery
from gact.replication.records import RecoveredState, SafetyRecord
from gact.replication.shared import SharedWork
from gact.runtime.launcher.node_disks import initialize_disk
from gact.runtime.launcher.ports import reserve_ports
from gact.standing.directory import PREVIOUS_MEMBERSHIP_FILE
from gact.standing.peer_queries import query_peers
from gact.storage.checkpoints import CHECKPOINT_NAME, read_checkpoint
from gact.storage.damage import erase_files
from gact.storage.disk import DiskDirectory
from gact.storage.files import StorageError
from gact.storage.inspection import read_disk
from gact.storage.signing import SignedRounds, SigningRecord
from gact.storage.signing_file import read_signing_record
from gact.transport.membership import ClusterDirectory, read_membership

_ADVICE = "run the command without --first-start: a node with a lost disk then rejoins safely"
_logger = logging.getLogger(__name__)


def read_initial_state(cluster: ClusterDirectory) -> RecoveredState:
    """Return what each node's disk holds at its first start in the current epoch."""
    if cluster.membership.epoch == 0:
        return RecoveredState()
    path = cluster.epoch_path / CHECKPOINT_NAME
    if not path.is_file() or (stored := read_checkpoint(DiskDirectory(path.parent))) is None:
        raise InputError(
            f"{path} is missing or damaged; copy it from the directory of `gact cluster recover`"
        )
    return build_initial_state(stored.checkpoint)


def is_unused(state: RecoveredState, signed: SignedRounds, initial: RecoveredState) -> bool:
    """Return whether a node has at most waited for a quorum in the first round of its epoch."""
    first_rounds = compute_rounds(initial)
    return (
        state.status in ("empty", "intact")
        and first_rounds.merge(signed).merge(compute_rounds(state)) == first_rounds
        and (state.checkpoint is None or state.checkpoint == initial.checkpoint)
        and all(
            isinstance(record, SafetyRecord) or record in initial.records
            for record in state.records
        )
    )


def has_only_timed_out(
    state: RecoveredState, signed: SignedRounds, initial: RecoveredState
) -> bool:
    """Return whether a current disk shows only timeouts in the first round of its epoch.

    `signed` alone cannot show it, because a timeout hides the earlier votes of its view.
    """
    first_rounds = compute_rounds(initial)
    last_round = JOLTEON_VIEWS.get_last_round(JOLTEON_VIEWS.get_view(first_rounds.entered_round))
    timeout_rounds = first_rounds.merge(SignedRounds(voted_round=last_round))
    return (
        state.status == "intact"
        and signed == compute_rounds(state) == timeout_rounds
        and state.checkpoint == initial.checkpoint
        and all(
            record in initial.records
            or (
                isinstance(record, SafetyRecord)
                and record.voted_round in (first_rounds.voted_round, last_round)
            )
            for record in state.records
        )
    )


def compute_rounds(state: RecoveredState) -> SignedRounds:
    records = (record for record in state.records if isinstance(record, SafetyRecord))
    return reduce(SignedRounds.add_record, records, SignedRounds(entered_round=1))


def check_unused_disks(cluster: ClusterDirectory, nodes: Sequence[int]) -> list[int]:
    """Refuse a node whose files show that it has run. An interrupted first start has not.

    Return the nodes to initialize. One that has signed a timeout keeps its disk, because it must
    never vote in that view.
    """
    initial, unused_nodes = read_initial_state(cluster), []
    for node in nodes:
        identity = cluster.get_disk_identity(node)
        signed = read_signing_record(cluster.get_signing_path(node), identity) or SigningRecord()
        state = read_disk(cluster.get_data_directory(node), identity, signed.rounds)
        if is_unused(state, signed.rounds, initial):
            unused_nodes.append(node)
        elif not has_only_timed_out(state, signed.rounds, initial):
            raise InputError(
                f"{cluster.path}: --first-start is refused, because the data directory or the "
                f"signing record of node {node} shows that it has run; {_ADVICE}"
            )
    return unused_nodes


def initialize_nodes(
    cluster: ClusterDirectory, nodes: Sequence[int], should_ask_peers: bool
) -> None:
    """Give the stopped `nodes` intact disks, unless a running quorum lets them rejoin instead."""
    for node in nodes:
        endpoint = cluster.membership.endpoints[node]
        with ExitStack() as stack:  # the node may be running from another copy of the directory
            reserve_ports(endpoint.host, endpoint.port, 1, stack)
    unused_nodes = check_unused_disks(cluster, nodes)
    initial = read_initial_state(cluster)
    first_round = initial.checkpoint.offer.qc.round if initial.checkpoint else 0
    has_peers = should_ask_peers and len(nodes) < cluster.config.node_count
    if has_peers and _has_running_quorum(cluster, nodes, first_round):
        _logger.warning(
            "note: a quorum already commits, and cannot show that these nodes have never signed; "
            "they join as nodes with lost disks do"
        )
        return
    for node in unused_nodes:
        erase_files(DiskDirectory(cluster.get_data_directory(node)))
        initialize_epoch_disk(cluster, node, initial)


def initialize_epoch_disk(cluster: ClusterDirectory, node: int, initial: RecoveredState) -> None:
    """Store `initial`, with the cost budgets' debts that `node` had in the previous epoch."""
    counters = _read_previous_counters(cluster, node)
    initialize_disk(cluster, node, replace(initial, counters=counters))


def _read_previous_counters(cluster: ClusterDirectory, node: int) -> Counters:
    if not (path := cluster.epoch_path / PREVIOUS_MEMBERSHIP_FILE).exists():
        return ()
    with suppress(InputError, StorageError):
        previous = ClusterDirectory(cluster.path, read_membership(path))
        identity = previous.get_disk_identity(node)
        if record := read_signing_record(previous.get_signing_path(node), identity):
            return record.counters
    return LOST_COUNTERS


def _has_running_quorum(cluster: ClusterDirectory, nodes: Sequence[int], first_round: int) -> bool:
    """Raise InputError if a peer shows that one of `nodes` has signed after `first_round`."""
    peers, query = set(range(cluster.config.node_count)) - set(nodes), RestartQuery(os.urandom(16))
    answers = asyncio.run(query_peers(cluster, nodes[0], peers, query, RestartAnswer))
    verifier = SharedWork(cluster.config, cluster.membership.create_scheme()).verifier
    has_certified = False
    for peer, answer in answers.items():
        certificates = answer.certificates
        if verifier.check_certificates(certificates) is None:
            continue
        qc, tc = certificates.high_qc, certificates.entry_tc
        bitmaps = [bitmap for _, bitmap in tc.groups] if tc else []
        if qc.round > first_round:
            has_certified = True
            bitmaps.append(qc.voters)
        for node in nodes:
            if any(has_node(bitmap, node) for bitmap in bitmaps):
                raise InputError(
                    f"{cluster.path}: --first-start is refused, because node {peer} holds a "
                    f"certificate that node {node} has signed; {_ADVICE}"
                )
    return has_certified and len(answers) >= cluster.config.quorum


def is_initial(cluster: ClusterDirectory, node: int) -> bool:
    with suppress(GactError):
        path, signed = cluster.get_data_directory(node), SignedRounds()
        state = read_disk(path, cluster.get_disk_identity(node), signed)
        return is_unused(state, signed, read_initial_state(cluster))
    return False
