"""The rule that Simplex adds to `gact.consensus.safety_rules`. It sees no advice.

No node signs both a finalize vote and a timeout for one round, so a round with a commit QC has no
TC. Each node that passes that round then holds its QC or a later one, and reports it in its
timeouts. By the lock rule, every later certified block extends the committed one.
"""

from typing import Self

from msgspec.structs import replace

from gact.consensus.safety_rules import SigningRefusedError
from gact.core.environment import Signer
from gact.replication.messages.blocks import QuorumCertificate
from gact.replication.messages.finalization import FinalizeVote
from gact.replication.quorum.certificates import RoundEntry
from gact.replication.quorum.statements import build_finalize_statement, sign_statement
from gact.replication.records import SafetyRecord
from gact.replication.safety_state import SafetyState


class SimplexSafetyState(SafetyState, frozen=True, gc=False):
    forfeited_round: int = 0  # the node signs no finalize vote through this round

    def give_up_rounds(self, last_round: int) -> Self:
        return super().give_up_rounds(last_round).forfeit_rounds(last_round)

    def forfeit_rounds(self, last_round: int) -> Self:
        return replace(self, forfeited_round=max(self.forfeited_round, last_round))


# 1. The node has given up neither the round of `qc` nor a later one.
# 2. It has left that round. Once the record is synced, no restart can take it back to sign a
#    timeout there.
def sign_finalize_vote(
    state: SimplexSafetyState,
    signer: Signer,
    cluster_id: bytes,
    qc: QuorumCertificate,
    entry: RoundEntry,
) -> tuple[FinalizeVote, SafetyRecord]:
    if qc.round <= state.forfeited_round or state.is_suspended:
        raise SigningRefusedError("forfeited_round", qc.round, state.forfeited_round)
    if qc.round >= entry.round:
        raise SigningRefusedError("entered_round", qc.round, entry.round)
    statement = build_finalize_statement(cluster_id, qc.round, qc.block_digest)
    vote = FinalizeVote(qc.round, qc.block_digest, *sign_statement(signer, statement))
    return vote, state.build_record(entry.certificates)
