"""The peers' messages of catch-up."""

from gact.replication.messages.blocks import (
    AnyHeader,
    Certificates,
    Proposal,
    QuorumCertificate,
)
from gact.replication.messages.encoding import WireStruct
from gact.state.commands import SessionHead


class SyncQuery(WireStruct, frozen=True, tag=9):
    certificates: Certificates
    tip_digest: bytes  # the sender's highest certified block
    committed_height: int
    first_height: int = 0  # 0: the block after `tip_digest`, or else after `committed_height`
    block_count: int = 64
    max_bytes: int = 4 << 20  # of payload; the first block is exempt
    query_id: int = 0


class SyncResponse(WireStruct, frozen=True, tag=10):
    proposals: tuple[Proposal, ...]  # a chain, oldest first
    last_qc: QuorumCertificate  # certifies the last proposal
    tip_height: int = 0  # the sender's claim
    query_id: int = 0


class SyncNotice(WireStruct, frozen=True, tag=48):
    """Precedes a `SyncResponse` with a large block, and proves that block's size."""

    header: AnyHeader  # of the response's largest block
    qc: QuorumCertificate  # certifies `header`
    query_id: int


class SnapshotOffer(WireStruct, frozen=True, tag=11):
    """Describes the snapshot after block `anchor`, whose digest is in `certified_header`."""

    anchor: AnyHeader
    heads: tuple[SessionHead, ...]
    chunk_digests: tuple[bytes, ...]
    certified_header: AnyHeader
    qc: QuorumCertificate


class ChunkQuery(WireStruct, frozen=True, tag=12):
    height: int
    index: int  # -1 in a keepalive, whose response has `size_bytes` of padding
    offset: int = 0
    size_bytes: int = 1 << 20
    query_id: int = 0


class ChunkResponse(WireStruct, frozen=True, tag=13):
    height: int
    index: int
    chunk: bytes  # the requested range; shorter if the chunk ends in it
    query_id: int = 0
