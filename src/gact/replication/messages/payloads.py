"""The peers' messages that carry the payload of the current round."""

from gact.replication.messages.blocks import AnyHeader, Proposal
from gact.replication.messages.encoding import WireStruct


class PayloadQuery(WireStruct, frozen=True, tag=7):
    round: int
    block_digest: bytes


class PayloadResponse(WireStruct, frozen=True, tag=8):
    proposal: Proposal


class Piece(WireStruct, frozen=True, cache_hash=True, dict=True, tag=60):
    """A part of a striped payload: of the sender's stripe or, from a leader, of the receiver's."""

    header: AnyHeader
    data_count: int  # any this many pieces restore the payload
    sent_count: int  # in the leader's first attempt
    attempt: int
    data: bytes
    signature: bytes  # the leader's, over all of this and the piece's index
    is_packed: bool = False  # the stripes' relays are the signers of the header's parent QC


class PieceQuery(WireStruct, frozen=True, tag=61):
    """Asks a node for the piece of its own stripe, or for its whole payload of `round`."""

    round: int
    is_whole: bool
