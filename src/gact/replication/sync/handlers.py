"""What a replica does with each message of block and snapshot sync."""

from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from gact.core.effects import TraceEvent
from gact.core.local import read_exact
from gact.crypto.hashing import DIGEST_BYTES
from gact.replication import block_tree, chain
from gact.replication.effects import SaveCheckpoint
from gact.replication.messages.blocks import Certificates
from gact.replication.messages.sync import (
    ChunkQuery,
    ChunkResponse,
    SnapshotOffer,
    SyncNotice,
    SyncQuery,
    SyncResponse,
)
from gact.replication.records import Checkpoint
from gact.replication.replica import Replica
from gact.replication.sync import catch_up as sync
from gact.replication.sync import server as sync_server
from gact.replication.sync import short as sync_short
from gact.replication.sync.answers import MAX_RESPONSE_BLOCK_COUNT
from gact.replication.sync.snapshot_transfer import is_valid_offer


def _handle_sync_query(replica: Replica, query: SyncQuery) -> None:
    replica.shared.protocol.adopt_certificates(replica, query.certificates)
    if len(query.tip_digest) == DIGEST_BYTES:
        # The query may be queued, and the sender's certificates may be of any size.
        sync_server.serve_query(replica, replace(query, certificates=replica.entry.certificates))


def _handle_sync_notice(replica: Replica, notice: SyncNotice) -> None:
    if (
        not sync.is_lagging(replica)
        or notice.header.height <= replica.tree.committed.height
        or notice.qc.block_digest != notice.header.digest
        or not replica.shared.verifier.is_valid_qc(notice.qc)
    ):
        return
    if sync.has_download(replica):
        sync.open_download(replica).record_notice(read_exact(replica.environment.sender), notice)
    else:
        sync_short.record_notice(replica, notice.header)


def _handle_sync_response(replica: Replica, response: SyncResponse) -> None:
    if not sync.is_lagging(replica) or not 0 < len(response.proposals) <= MAX_RESPONSE_BLOCK_COUNT:
        return
    previous_tip, sender = replica.tree.tip, replica.environment.sender
    download = sync.open_download(replica) if sync.has_download(replica) else None
    is_valid = _add_blocks(replica, response)
    chain.link_orphans(replica)
    if download is not None:
        download.record_blocks(read_exact(sender), response, is_valid)
        sync.continue_download(replica, download)
    tree = replica.tree
    if tree.tip is not previous_tip:
        if download is None:
            sync.continue_without_download(replica)
        replica.shared.protocol.update_after_progress(replica)
    elif (
        is_valid
        and download is not None
        and download.is_unanswered(read_exact(sender), response.query_id)
        and (last := tree.find_block(response.last_qc.block_digest))
        and last is not tree.tip
    ):
        # The tip is on an abandoned branch, and the source's branch has not passed it yet.
        download.request_descendants(sender, last.digest, response.query_id)


def _add_blocks(replica: Replica, response: SyncResponse) -> bool:
    """Store the response's blocks up to the first invalid one; return whether all are valid."""
    proposals, verifier = response.proposals, replica.shared.verifier
    qcs = [proposal.header.parent_qc for proposal in proposals[1:]] + [response.last_qc]
    for proposal, qc in zip(proposals, qcs, strict=True):
        # Correct voters have verified the header of a certified block.
        is_certified = qc.block_digest == proposal.header.digest and verifier.is_valid_qc(qc)
        if not is_certified or not replica.shared.validator.has_matching_payload(proposal):
            return False
        replica.shared.protocol.adopt_entry(replica, verifier.get_entry(Certificates(qc, None)))
        chain.add_certified_proposal(replica, proposal, qc)
    return not chain.report_conflict(replica, [proposal.header for proposal in proposals])


def _handle_snapshot_offer(replica: Replica, offer: SnapshotOffer) -> None:
    if sync.has_download(replica) and not _report_conflicting_offer(replica, offer):
        download = sync.open_download(replica)
        download.record_offer(read_exact(replica.environment.sender), offer)
        sync.continue_download(replica, download)


def _report_conflicting_offer(replica: Replica, offer: SnapshotOffer) -> bool:
    if block_tree.contradicts_log(replica.tree, offer) and is_valid_offer(offer, replica.shared):
        replica.effects.append(TraceEvent("commit_conflict", offer.anchor.height))
        return True
    return False


def _handle_chunk_response(replica: Replica, response: ChunkResponse) -> None:
    if sync.has_download(replica):
        download = sync.open_download(replica)
        if checkpoint := download.record_chunk(read_exact(replica.environment.sender), response):
            _install_checkpoint(replica, checkpoint)
        sync.continue_download(replica, download)


def _install_checkpoint(replica: Replica, checkpoint: Checkpoint) -> None:
    chain.install_checkpoint(replica, checkpoint)
    replica.effects.append(TraceEvent("snapshot_installed", checkpoint.snapshot.height))
    replica.shared.protocol.adopt_certificates(replica, Certificates(checkpoint.offer.qc, None))
    record = replica.safety.build_record(replica.entry.certificates)
    # The blocks that follow are useless on the disk without this snapshot.
    replica.effects.append(SaveCheckpoint(checkpoint, record, sync=True))
    chain.link_orphans(replica)
    replica.shared.protocol.update_after_progress(replica)


SYNC_HANDLERS: dict[type, Callable[[Replica, Any], None]] = {
    SyncQuery: _handle_sync_query,
    SyncNotice: _handle_sync_notice,
    SyncResponse: _handle_sync_response,
    SnapshotOffer: _handle_snapshot_offer,
    ChunkQuery: sync_server.serve_query,
    ChunkResponse: _handle_chunk_response,
}
