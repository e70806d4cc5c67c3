"""The unions of messages that runtimes decode."""

from gact.replication.messages.blocks import AnyHeader, Certificates, Proposal
from gact.replication.messages.clients import Forward, ForwardGrant, Reply, Submit
from gact.replication.messages.encoding import WireStruct
from gact.replication.messages.finalization import Finalization, FinalizeQuery, FinalizeVote
from gact.replication.messages.launcher import TimeZero
from gact.replication.messages.payloads import PayloadQuery, PayloadResponse, Piece, PieceQuery
from gact.replication.messages.restart import (
    ConflictNotice,
    LostDiskNotice,
    LostDiskQuery,
    Poll,
    PollAnswer,
    PollQuery,
    PollResult,
    RestartAnswer,
    RestartQuery,
    RollbackAnswer,
    RollbackQuery,
)
from gact.replication.messages.rounds import (
    AbstentionNotice,
    Accusation,
    LeaderProbe,
    LeaderProbeAnswer,
    SignalCertificate,
    Timeout,
    TimeoutSignal,
    Vote,
)
from gact.replication.messages.sync import (
    BlockQuery,
    ChunkQuery,
    ChunkResponse,
    SnapshotOffer,
    SyncQuery,
    SyncResponse,
)

ShareMessage = Vote | Timeout | TimeoutSignal | AbstentionNotice | PollAnswer | FinalizeVote


FetchQuery = PayloadQuery | SyncQuery | BlockQuery | ChunkQuery


PeerMessage = (
    AnyHeader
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
    | BlockQuery
    | SnapshotOffer
    | ChunkQuery
    | ChunkResponse
    | RestartQuery
    | RestartAnswer
    | LostDiskQuery
    | LostDiskNotice
    | ConflictNotice
    | RollbackQuery
    | RollbackAnswer
    | LeaderProbe
    | LeaderProbeAnswer
    | PollQuery
    | Poll
    | PollAnswer
    | PollResult
    | FinalizeVote
    | FinalizeQuery
    | Finalization
    | Forward
    | ForwardGrant
)


class Encapsulated(WireStruct, frozen=True, tag=21):
    """A message on a private channel between colluding nodes. A correct node ignores it."""

    channel: int
    message: PeerMessage


Message = PeerMessage | Encapsulated | TimeZero | Submit | Reply
