"""Construction of a leader's block."""

from functools import partial

from msgspec.structs import asdict

from gact.consensus import suspicion
from gact.core.config import NO_NODE
from gact.core.local import read_exact
from gact.core.local_parameters import BATCH_LIMIT, WINDOW_BYTES, load_nominee
from gact.replication.blocks import Block, extend_recent_leaders, may_carry_payload
from gact.replication.mempool.requests import load_mempool
from gact.replication.messages.blocks import CommittingHeader, Header, Proposal, QuorumCertificate
from gact.replication.payloads.piece_sender import count_uncommitted_views
from gact.replication.replica import Replica
from gact.replication.result_limit import limit_results
from gact.state import snapshots
from gact.state.digests import ExecutionDigests
from gact.state.requests import NO_REQUESTS


def build_unsigned_proposal(
    replica: Replica,
    parent: Block,
    execution: ExecutionDigests,
    commit_qc: QuorumCertificate | None,
) -> Proposal:
    entry, environment = replica.entry, replica.environment
    # The parent's digest varies the first session without a period that leaders could share.
    rotation = int.from_bytes(parent.digest[:2], "little")
    requests, is_full, validator = NO_REQUESTS, False, replica.shared.validator
    max_bytes = min(read_exact(environment[WINDOW_BYTES]), replica.config.max_block_bytes)
    may_carry = may_carry_payload(replica.config, parent.header, entry.round, execution)
    if may_carry and not _needs_empty_child(replica, parent, max_bytes):
        limit_batch = partial(limit_results, replica.config, replica.tree, parent)
        limits = read_exact(environment[BATCH_LIMIT]), max_bytes
        requests, is_full = load_mempool(environment).select_batch(
            replica.full_blocks, parent.head_rows, *limits, rotation, limit_batch
        )
    header = Header(
        round=entry.round,
        height=parent.height + 1,
        proposer=entry.leader,
        parent_qc=entry.high_qc,
        entry_tc=entry.certificates.entry_tc,
        nominee=_select_nominee(replica),
        recent_leaders=extend_recent_leaders(
            replica.config, parent.header, entry.round, entry.leader
        ),
        first_position=parent.header.first_position + parent.header.command_count,
        is_full=is_full,
        execution=execution,
        signature=b"",
        snapshot_version=snapshots.FORMAT_VERSION,
        **validator.describe_payload(requests, parent.head_rows),
    )
    if commit_qc is not None:
        header = CommittingHeader(**asdict(header), commit_qc=commit_qc)
    return Proposal(header, validator.content.export_requests(requests))


def _needs_empty_child(replica: Replica, parent: Block, max_bytes: int) -> bool:
    """After failed views, a second request above the window would keep the first uncommitted."""
    return (
        len(parent.proposal.requests) == 1
        and parent.header.payload_bytes > max_bytes
        and parent.header.entry_tc is not None
        and parent.round + 1 == replica.entry.round
        and count_uncommitted_views(replica) > 0
    )


def _select_nominee(replica: Replica) -> int:
    entry = replica.entry
    if entry.round != entry.last_round:
        return entry.nominee
    # An advised leader that lacks a majority would leave the view to the suspected one.
    if (substitute := suspicion.select_substitute(replica)) != NO_NODE:
        return substitute
    nominee = load_nominee(replica.environment)
    is_legal = replica.shared.schedule.may_nominate(entry.round, entry.leader, nominee)
    return nominee if is_legal else NO_NODE
