"""The signing record: what a node has signed, kept beside its key and apart from its data."""

from typing import Protocol

from msgspec import Struct

from gact.core.effects import Counters
from gact.replication.records import SafetyRecord
from gact.replication.schedule import get_entered_round


class SignedRounds(Struct, frozen=True, array_like=True, gc=False):
    """The maxima over synced safety records, one of which precedes each signed message."""

    voted_round: int = 0
    proposed_round: int = 0
    # A node that abstains signs timeouts without raising `voted_round`.
    entered_round: int = 0

    def add_record(self, record: SafetyRecord) -> "SignedRounds":
        entered_round = get_entered_round(record.certificates)
        return self.merge(SignedRounds(record.voted_round, record.proposed_round, entered_round))

    def merge(self, other: "SignedRounds") -> "SignedRounds":
        return SignedRounds(
            max(self.voted_round, other.voted_round),
            max(self.proposed_round, other.proposed_round),
            max(self.entered_round, other.entered_round),
        )

    def get_last_round(self) -> int:
        return max(self.voted_round, self.proposed_round, self.entered_round)


class SigningRecord(Struct, frozen=True, array_like=True, gc=False):
    rounds: SignedRounds = SignedRounds()
    counters: Counters = ()  # they share the write of `rounds`


class SigningRegister(Protocol):
    """Stable storage for one record. Every method raises StorageError on failure."""

    def read_record(self) -> SigningRecord | None:
        """Return None if no record is readable."""

    def write_record(self, record: SigningRecord) -> None:
        """Return once `record` is durable. A power loss leaves it or the previous record."""


class MemoryRegister:
    """Implements `SigningRegister` for the simulator."""

    __slots__ = ("record",)

    def __init__(self, record: SigningRecord | None = None) -> None:
        self.record = record

    def read_record(self) -> SigningRecord | None:
        return self.record

    def write_record(self, record: SigningRecord) -> None:
        self.record = record
