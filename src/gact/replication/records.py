"""What a node stores, and what it is given back at a restart."""

from typing import Literal

from msgspec import Struct

from gact.core.effects import Counters
from gact.replication.messages.blocks import Certificates, Proposal
from gact.replication.messages.encoding import WireStruct
from gact.replication.messages.sync import SnapshotOffer
from gact.state.digests import Snapshot


class SafetyRecord(WireStruct, frozen=True, dict=True, tag=32):
    """Lower bounds on the voting state. Recovery takes each field's maximum over all records."""

    voted_round: int
    proposed_round: int
    certificates: Certificates


LogRecord = Proposal | SafetyRecord


class Checkpoint(WireStruct, frozen=True, dict=True):
    """A snapshot with the proof that a quorum certified it."""

    offer: SnapshotOffer
    snapshot: Snapshot

    def __hash__(self) -> int:
        return hash(self.offer.qc)


DiskStatus = Literal["intact", "empty", "damaged", "old"]
"""A data directory is "old" if it is behind the signing record beside the node's key."""


class RecoveredState(Struct, frozen=True):
    """A `status` other than "intact" lasts across restarts until a `MarkRejoined` effect."""

    status: DiskStatus = "intact"
    checkpoint: Checkpoint | None = None
    records: tuple[LogRecord, ...] = ()  # the checkpoint's safety record, then the log in order
    signed_round: int = 0  # if `status` is not "intact": the last round of the signing record
    counters: Counters = ()  # of the last `SaveCounters`, or LOST_COUNTERS
    conflict: str = ""  # the finding of a `SaveConflict`
