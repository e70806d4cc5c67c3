"""The part of `ConsensusProtocol` that Jolteon and Simplex have in common."""

from gact.consensus import rounds, voting
from gact.consensus.handlers import HANDLERS, TIMERS, handle_timers
from gact.replication.blocks import Block
from gact.replication.messages.blocks import Certificates
from gact.replication.protocol import ConsensusProtocol
from gact.replication.quorum.certificates import RoundEntry
from gact.replication.records import RecoveredState
from gact.replication.replica import Replica


class RoundProtocol(ConsensusProtocol):
    """A leader proposes and collects the votes. A QC ends a round, and a TC ends a view."""

    handlers, timers = HANDLERS, TIMERS

    def start_replica(
        self, replica: Replica, recovered: RecoveredState, nonce: bytes | None
    ) -> None:
        rounds.start_replica(replica, recovered, nonce)

    def handle_timers(self, replica: Replica) -> None:
        handle_timers(replica)

    def adopt_certificates(self, replica: Replica, certificates: Certificates) -> None:
        rounds.adopt_certificates(replica, certificates)

    def adopt_entry(self, replica: Replica, entry: RoundEntry) -> None:
        rounds.adopt_entry(replica, entry)

    def update_after_progress(self, replica: Replica) -> None:
        rounds.update_after_progress(replica)

    def send_vote(self, replica: Replica, block: Block, parent: Block) -> None:
        voting.send_vote(replica, block, parent)
