"""Everything that nodes and clients send. All values are immutable, so runtimes may share them."""

from functools import cached_property
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import astuple

from gact.crypto.hashing import hash_fields
from gact.state.commands import Request, SessionHead
from gact.state.digests import ExecutionDigests
from gact.state.result_chains import ResultsProof
from gact.state.snapshots import LEGACY_FORMAT_VERSION


class WireStruct(Struct, frozen=True, array_like=True):
    """Base class that sets the encoding."""


class QuorumCertificate(WireStruct, frozen=True, cache_hash=True):
    round: int
    block_digest: bytes
    nominee: int  # NO_NODE if and only if `endorsers` is empty
    voters: bytes  # bitmap of all signers
    endorsers: bytes  # bitmap of the voters that endorsed `nominee`
    signature: bytes


class TimeoutCertificate(WireStruct, frozen=True, cache_hash=True):
    round: int  # the last round of the view that was given up
    groups: tuple[tuple[int, bytes], ...]  # (reported QC round, signer bitmap), ascending
    signature: bytes


MAX_RECENT_LEADER_COUNT = 8


class Header(WireStruct, frozen=True, cache_hash=True, dict=True, tag=1):
    round: int
    height: int
    proposer: int
    parent_qc: QuorumCertificate
    entry_tc: TimeoutCertificate | None  # None if `parent_qc` is the entry certificate
    nominee: int  # an advised leader, or the node count plus a substitute, or NO_NODE
    recent_leaders: tuple[int, ...]  # of the latest views on this branch, this one last
    payload_digest: bytes
    payload_bytes: int
    first_position: int
    command_count: int
    is_full: bool  # the proposer's claim that a limit left commands out
    sessions_root: bytes  # Merkle root of the session heads after this block
    execution: ExecutionDigests  # of the highest block that `parent_qc` and its chain commit
    signature: bytes
    # The snapshot format in force. It never decreases along a chain.
    snapshot_version: int = LEGACY_FORMAT_VERSION

    @property
    def is_legacy(self) -> bool:
        return self.snapshot_version == LEGACY_FORMAT_VERSION

    def get_hashed_value(self) -> object:
        """A legacy header was hashed and signed without the field `snapshot_version`."""
        return (self.__struct_config__.tag, *astuple(self)[:-1]) if self.is_legacy else self

    @cached_property
    def digest(self) -> bytes:
        """The block digest."""
        return hash_fields("block", self.get_hashed_value())


class Proposal(WireStruct, frozen=True, dict=True, tag=2):
    """A header with its payload. Commands run in the order of `requests`, grouped by session."""

    header: Header
    requests: tuple[Request, ...]  # see `ContentScheme.export_requests`

    def __hash__(self) -> int:
        return hash(self.header)


class Vote(WireStruct, frozen=True, gc=False, tag=3):
    round: int
    block_digest: bytes
    nominee: int  # the header's nominee if the voter endorses it, else NO_NODE
    share: bytes
    signature: bytes  # over the statement and the share, so that a bad share is attributable


class Certificates(WireStruct, frozen=True, cache_hash=True, tag=4):
    """A node's highest QC and, if it entered its round on a TC, that TC."""

    high_qc: QuorumCertificate
    entry_tc: TimeoutCertificate | None


class TimeoutSignal(WireStruct, frozen=True, cache_hash=True, tag=22):
    """The sender's shortened timeout has expired. It binds the sender to nothing."""

    round: int  # the round that `certificates` enter
    certificates: Certificates
    share: bytes
    signature: bytes


class AbstentionNotice(WireStruct, frozen=True, cache_hash=True, tag=49):
    """The sender has restarted, and signs no vote in `view`. It never counts toward a TC."""

    view: int  # the view that `certificates` enter
    certificates: Certificates
    share: bytes
    signature: bytes


SIGNAL_GROUP = -2
ABSTENTION_GROUP = -1


class SignalCertificate(WireStruct, frozen=True, cache_hash=True, tag=23):
    """Makes every node give up the view of `round`. It enters no round.

    Either a quorum has signalled in `round`, abstains or has given up the view, or more than n - q
    nodes abstain or have given it up, so that the other nodes are no quorum.
    """

    round: int
    groups: tuple[tuple[int, bytes], ...]  # SIGNAL_GROUP, ABSTENTION_GROUP, then as in a TC
    signature: bytes


class Timeout(WireStruct, frozen=True, cache_hash=True, tag=5):
    """Gives up the view that `certificates` enter, and reports their QC's round."""

    round: int  # the view's last round
    certificates: Certificates
    share: bytes
    signature: bytes
    cause: SignalCertificate | None = None  # None: the sender's timer, or its leader's notice


class LeaderProbe(WireStruct, frozen=True, tag=50):
    """To an upcoming baseline leader that has not signed the latest QC."""


class LeaderProbeAnswer(WireStruct, frozen=True, tag=51):
    """The sender is able to lead."""


class PollQuery(WireStruct, frozen=True, tag=24):
    """Asks a collector to include the nonce of a restarted node in its next poll."""

    nonce: bytes


class Poll(WireStruct, frozen=True, tag=25):
    root: bytes  # of the Merkle tree over the requesters' nonces
    certificates: Certificates


class PollAnswer(WireStruct, frozen=True, cache_hash=True, tag=26):
    root: bytes
    view: int  # the view that `certificates` enter
    certificates: Certificates
    share: bytes
    signature: bytes


class PollResult(WireStruct, frozen=True, tag=27):
    index: int  # of the receiver's nonce among the leaves
    path: tuple[bytes, ...]
    groups: tuple[tuple[int, bytes], ...]  # (view, signer bitmap)
    signature: bytes
    certificates: Certificates  # they enter the highest of those views, or a later one


ShareMessage = Vote | Timeout | TimeoutSignal | AbstentionNotice | PollAnswer


class SignedShare(WireStruct, frozen=True, gc=False):
    node: int
    statement: bytes
    share: bytes
    signature: bytes


class Accusation(WireStruct, frozen=True, tag=6):
    """Proof that nodes signed invalid shares."""

    shares: tuple[SignedShare, ...]


class PayloadQuery(WireStruct, frozen=True, tag=7):
    round: int
    block_digest: bytes


class PayloadResponse(WireStruct, frozen=True, tag=8):
    proposal: Proposal


class Piece(WireStruct, frozen=True, cache_hash=True, dict=True, tag=60):
    """A part of a striped payload: of the sender's stripe or, from a leader, of the receiver's."""

    header: Header
    data_count: int  # any this many pieces restore the payload
    sent_count: int  # in the leader's first attempt
    attempt: int
    data: bytes
    signature: bytes  # the leader's, over all of this and the piece's index


class PieceQuery(WireStruct, frozen=True, tag=61):
    """Asks a node for the piece of its own stripe, or for its whole payload of `round`."""

    round: int
    is_whole: bool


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

    header: Header  # of the response's largest block
    qc: QuorumCertificate  # certifies `header`
    query_id: int


class SnapshotOffer(WireStruct, frozen=True, tag=11):
    """Describes the snapshot after block `anchor`, whose digest is in `certified_header`."""

    anchor: Header
    heads: tuple[SessionHead, ...]
    chunk_digests: tuple[bytes, ...]
    certified_header: Header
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


FetchQuery = PayloadQuery | SyncQuery | ChunkQuery


class RestartQuery(WireStruct, frozen=True, tag=14):
    nonce: bytes


class RestartAnswer(WireStruct, frozen=True, tag=15):
    nonce: bytes
    certificates: Certificates


class LostDiskQuery(WireStruct, frozen=True, tag=36):
    """From a node that has been shown its rollback. Only such nodes and lost disks reply."""

    nonce: bytes


class LostDiskNotice(WireStruct, frozen=True, tag=37):
    nonce: bytes


MAX_DECODED_REQUEST_COUNT = 1 << 14
"""A longer `Submit` is rejected before its requests are decoded."""

MAX_SUBMIT_REQUEST_COUNT = 1 << 10
"""A node ignores further requests of one `Submit`, which bounds the time of its step."""


class Submit(WireStruct, frozen=True, tag=16):
    """Consecutive requests of the sending session, possibly none.

    The node holds requests that extend its chain of the session, and answers `Refusal` otherwise.
    It sends an `Acknowledgement` at once if its committed head is above `acknowledged_sequence`,
    `ReadResults` if it has results from `overdue_result_sequence` on, and a `Redirect` if its view
    is above `view`. For the next few views it sends a `Redirect` at each view entry. It sends
    acknowledgements and results as blocks commit, if it leads or was sent the requests.

    A client may offer requests instead of sending them. If the node lacks any, it answers with an
    `UploadGrant` when its link has room. A `ResultNotice` precedes or replaces large results.
    """

    requests: Annotated[tuple[Request, ...], Meta(max_length=MAX_DECODED_REQUEST_COUNT)]
    view: int  # the highest view that the client knows; 0 at first
    acknowledged_sequence: int
    overdue_result_sequence: int  # 0: no result is overdue
    group: int = 0  # sessions that name one positive group share replies, at the lowest's address
    should_send_results: int = 0  # 1: the overdue results at any size, and not a `ResultNotice`
    offered_sequence: int = 0  # the last offered request; 0: there is no offer
    offered_bytes: int = 0
    max_offered_bytes: int = 0  # of one request
    waiting_view: int = 0  # in which the session began to wait for its next acknowledgement
    ends_upload: int = 0  # 1: the last message in answer to an `UploadGrant`
    known_active_count: int = 0  # by a recent `LoadNotice`; a node that counts more sends another


class Acknowledgement(WireStruct, frozen=True, tag=17):
    """Proves that each of `heads`, and so each earlier request of its session, is committed."""

    heads: bytes  # a `head_row` for each of some sessions, ascending
    paths: bytes  # from each head to header.sessions_root
    header: Header
    child: Header  # extends `header` in the very next round
    child_qc: QuorumCertificate


class ReadResults(WireStruct, frozen=True, tag=18):
    proof: ResultsProof  # against header.execution.results_root
    header: Header
    qc: QuorumCertificate


class Redirect(WireStruct, frozen=True, tag=19):
    """The certificates name the current round and its leader."""

    certificates: Certificates


class Refusal(WireStruct, frozen=True, tag=20):
    """The node holds none of the submitted requests from `sequence` on."""

    session: int
    sequence: int
    # "overloaded", "gap" (an earlier request is missing), "invalid", "too-large" or "catching-up"
    reason: str
    max_request_bytes: int = 0  # with "too-large": the node's limit


class UploadGrant(WireStruct, frozen=True, tag=30):
    """The session may send `size_bytes` of requests from `sequence` on, and at least one."""

    session: int
    sequence: int
    size_bytes: int


class UploadReceipt(WireStruct, frozen=True, tag=31):
    """The node has received a `Submit` with `ends_upload`."""

    session: int


class ResultNotice(WireStruct, frozen=True, tag=32):
    """The node has large results for these requests. They follow if `is_sent`, or on request."""

    session: int
    first_sequence: int
    last_sequence: int
    size_bytes: int
    is_sent: bool


class LoadNotice(WireStruct, frozen=True, tag=45):
    """Many sessions without a group have recently submitted to the node."""

    session: int
    active_count: int  # an upper bound of their number


PeerMessage = (
    Header
    | Proposal
    | Vote
    | Certificates
    | Timeout
    | TimeoutSignal
    | AbstentionNotice
    | SignalCertificate
    | Accusation
    | PayloadQuery
    | PayloadResponse
    | Piece
    | PieceQuery
    | SyncQuery
    | SyncResponse
    | SyncNotice
    | SnapshotOffer
    | ChunkQuery
    | ChunkResponse
    | RestartQuery
    | RestartAnswer
    | LostDiskQuery
    | LostDiskNotice
    | LeaderProbe
    | LeaderProbeAnswer
    | PollQuery
    | Poll
    | PollAnswer
    | PollResult
)


class Encapsulated(WireStruct, frozen=True, tag=21):
    """A message on a private channel between colluding nodes. A correct node ignores it."""

    channel: int
    message: PeerMessage


class TimeZero(WireStruct, frozen=True, tag=40):
    """A standing node's process answers a `unix_ns` of 0 with the start of its fault windows."""

    unix_ns: int = 0


# These name one session, and have no proof.
SessionReply = Refusal | UploadGrant | UploadReceipt | ResultNotice | LoadNotice
Reply = Acknowledgement | ReadResults | Redirect | SessionReply
Message = PeerMessage | Encapsulated | TimeZero | Submit | Reply
