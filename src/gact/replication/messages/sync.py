"""The peers' messages of catch-up."""

from gact.replication.messages.blocks import (
    AnyHeader,
    Certificates,
    Proposal,
    QuorumCertificate,
)
from gact.replication.messages.encoding import WireStruct
from gact.state.commands import SessionHead

HEADER_BYTES = 1 << 10
"""The approximate encoded size of a header with its QC."""

MAX_RESPONSE_BLOCK_COUNT = 64
NO_CHUNK = -1


class SyncQuery(WireStruct, frozen=True, tag=9):
    certificates: Certificates
    tip_digest: bytes  # the sender's highest certified block
    committed_height: int
    first_height: int = 0  # 0: the block after `tip_digest`, or else after `committed_height`
    block_count: int = MAX_RESPONSE_BLOCK_COUNT
    max_bytes: int = 4 << 20  # of the response
    query_id: int = 0
    max_payload_bytes: int = 4 << 20  # a block with a larger payload is sent without its requests


class SyncResponse(WireStruct, frozen=True, tag=10):
    proposals: tuple[Proposal, ...]  # a chain, oldest first; empty if the sender lacks it
    last_qc: QuorumCertificate  # certifies the last proposal
    query_id: int = 0

    @property
    def size_bytes(self) -> int:
        sent = [item.header.payload_bytes for item in self.proposals if item.requests]
        return HEADER_BYTES * len(self.proposals) + sum(sent)


class BlockQuery(WireStruct, frozen=True, tag=48):
    """Asks for a byte range of the encoded requests of a block. A `ChunkResponse` answers it."""

    height: int
    block_digest: bytes
    offset: int
    size_bytes: int  # 0: as in a `ChunkQuery`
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
    index: int
    offset: int = 0
    size_bytes: int = 1 << 20  # 0: it only renews a lease, and gets no answer
    query_id: int = 0


class ChunkResponse(WireStruct, frozen=True, tag=13):
    height: int
    index: int  # NO_CHUNK for a payload
    chunk: bytes  # the requested range; shorter if the chunk or the payload ends in it
    query_id: int = 0
    total_bytes: int = 0  # of the chunk or the payload; 0 if the sender lacks it
