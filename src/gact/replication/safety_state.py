"""The rounds in which a node may no longer sign. Only the voting rules compute a next state."""

from typing import Self

from msgspec import Struct
from msgspec.structs import replace

from gact.replication.messages.blocks import Certificates
from gact.replication.records import SafetyRecord


class SafetyState(Struct, frozen=True, gc=False):
    voted_round: int = 0
    proposed_round: int = 0
    locked_round: int = 0  # the highest parent QC of a block that got this node's vote
    is_suspended: bool = False  # the disk may have forgotten votes, and no bound is known yet

    def may_propose(self, round_number: int) -> bool:
        return round_number > self.proposed_round and not self.is_suspended

    def give_up_rounds(self, last_round: int) -> Self:
        """The node has signed a timeout for the rounds through `last_round`, or may have."""
        return replace(self, voted_round=max(self.voted_round, last_round))

    def build_record(self, certificates: Certificates) -> SafetyRecord:
        return SafetyRecord(self.voted_round, self.proposed_round, certificates)
