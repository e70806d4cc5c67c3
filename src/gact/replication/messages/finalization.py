"""The peers' messages that form a *commit QC*, in a protocol whose QCs alone commit nothing."""

from gact.replication.messages.blocks import QuorumCertificate
from gact.replication.messages.encoding import WireStruct


class FinalizeVote(WireStruct, frozen=True, gc=False, tag=80):
    """The sender has left `round` on the block's QC, and never signs a timeout for that round."""

    round: int
    block_digest: bytes
    share: bytes
    signature: bytes


class FinalizeQuery(WireStruct, frozen=True, cache_hash=True, tag=81):
    """From a collector that lacks the receiver's finalize vote for the block of `qc`."""

    qc: QuorumCertificate


class Finalization(WireStruct, frozen=True, cache_hash=True, tag=82):
    commit_qc: QuorumCertificate  # aggregates finalize votes, and has no nominee or endorsers
