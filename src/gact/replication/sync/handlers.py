"""What a replica does with each message of block and snapshot sync."""

from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from gact.core.effects import TraceEvent
from gact.core.local import read_exact
from gact.crypto.hashing import DIGEST_BYTES
from gact.replication import chain, conflicts
from gact.replication.effects import SaveCheckpoint
from gact.replication.messages.blocks import Certificates
from gact.replication.messages.sync import (
    MAX_RESPONSE_BLOCK_COUNT,
    BlockQuery,
    ChunkQuery,
    ChunkResponse,
    SnapshotOffer,
    SyncQuery,
    SyncResponse,
)
from gact.replication.records import Checkpoint
from gact.replication.replica import Replica
from gact.replication.sync import catch_up, listing, ranges, server, snapshot_transfer
from gact.replication.sync.items import Payload
from gact.replication.sync.snapshot_transfer import is_valid_offer


def _handle_sync_query(replica: Replica, query: SyncQuery) -> None:
    replica.shared.protocol.adopt_certificates(replica, query.certificates)
    if len(query.tip_digest) == DIGEST_BYTES:
        # The query may be queued, and the sender's certificates may be of any size.
        server.serve_query(replica, replace(query, certificates=replica.entry.certificates))


def _handle_block_query(replica: Replica, query: BlockQuery) -> None:
    if len(query.block_digest) == DIGEST_BYTES:
        server.serve_query(replica, query)


def _handle_sync_response(replica: Replica, response: SyncResponse) -> None:
    if not catch_up.is_lagging(replica) or len(response.proposals) > MAX_RESPONSE_BLOCK_COUNT:
        return
    previous_tip = replica.tree.tip
    is_short = not catch_up.has_download(replica) and catch_up.is_short_gap_answer(replica)
    payloads: list[Payload] = []
    is_valid = _add_blocks(replica, response, payloads)
    headers = [proposal.header for proposal in response.proposals]
    protocol = replica.shared.protocol
    if is_valid and headers and conflicts.has_conflict(replica.tree, headers, protocol):
        conflicts.report_commit_conflict(replica, headers[0].height)
    chain.link_orphans(replica)
    has_advanced = replica.tree.tip is not previous_tip
    if is_short and has_advanced and not payloads:
        catch_up.finish_short_gap_query(replica)
    elif catch_up.has_download(replica) or is_short:
        pool = catch_up.open_download(replica)
        if source := pool.sources.get(read_exact(replica.environment.sender)):
            listing.record_listing(pool, source, response, is_valid)
        listing.add_payloads(pool, payloads)
        catch_up.continue_download(pool)
    if has_advanced:
        protocol.update_after_progress(replica)


def _add_blocks(replica: Replica, response: SyncResponse, omitted: list[Payload]) -> bool:
    """Store the response's blocks up to the first invalid one; return whether all are valid."""
    headers, shared = [proposal.header for proposal in response.proposals], replica.shared
    qcs = [header.parent_qc for header in headers[1:]] + [response.last_qc]
    for proposal, header, qc in zip(response.proposals, headers, qcs, strict=False):
        # Correct voters have verified the header of a certified block.
        is_omitted = header.payload_bytes and not proposal.requests
        if (
            qc.block_digest != header.digest
            or not shared.verifier.is_valid_qc(qc)
            or not (is_omitted or shared.validator.has_matching_payload(proposal))
        ):
            return False
        shared.protocol.adopt_entry(replica, shared.verifier.get_entry(Certificates(qc, None)))
        if is_omitted:
            omitted.append(Payload(header.digest, header, qc))
        else:
            chain.add_certified_proposal(replica, proposal, qc)
    return True


def _handle_snapshot_offer(replica: Replica, offer: SnapshotOffer) -> None:
    if not catch_up.has_download(replica):
        return
    if conflicts.contradicts_log(replica.tree, offer) and is_valid_offer(offer, replica.shared):
        conflicts.report_commit_conflict(replica, offer.anchor.height)
    pool = catch_up.open_download(replica)
    if source := pool.sources.get(read_exact(replica.environment.sender)):
        snapshot_transfer.record_offer(pool, source, offer)
        catch_up.continue_download(pool)


def _handle_chunk_response(replica: Replica, response: ChunkResponse) -> None:
    if not catch_up.has_download(replica):
        return
    previous_tip, pool = replica.tree.tip, catch_up.open_download(replica)
    if (source := pool.sources.get(read_exact(replica.environment.sender))) is None:
        return
    ranges.record_range(pool, source, response)
    if checkpoint := snapshot_transfer.build_checkpoint(pool):
        _install_checkpoint(replica, checkpoint)
    catch_up.continue_download(pool)
    if replica.tree.tip is not previous_tip:
        replica.shared.protocol.update_after_progress(replica)


def _install_checkpoint(replica: Replica, checkpoint: Checkpoint) -> None:
    has_votes = conflicts.has_voted_since_checkpoint(replica)
    conflicts.clear_votes(replica.environment)
    chain.install_checkpoint(replica, checkpoint)
    replica.effects.append(TraceEvent("snapshot_installed", checkpoint.snapshot.height))
    replica.shared.protocol.adopt_certificates(replica, Certificates(checkpoint.offer.qc, None))
    record = replica.safety.build_record(replica.entry.certificates)
    # The blocks that follow are useless on the disk without this snapshot.
    replica.effects.append(SaveCheckpoint(checkpoint, record, sync=True, replaces_votes=has_votes))
    chain.link_orphans(replica)


SYNC_HANDLERS: dict[type, Callable[[Replica, Any], None]] = {
    SyncQuery: _handle_sync_query,
    SyncResponse: _handle_sync_response,
    SnapshotOffer: _handle_snapshot_offer,
    BlockQuery: _handle_block_query,
    ChunkQuery: server.serve_query,
    ChunkResponse: _handle_chunk_response,
}
