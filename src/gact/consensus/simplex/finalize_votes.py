"""A node's finalize votes. Each goes to the block's leader, which is its collector."""

from typing import cast

from gact.consensus.restart.query_limit import admit_query
from gact.consensus.safety_rules import SigningRefusedError
from gact.consensus.simplex import safety_rules
from gact.consensus.simplex.safety_rules import SimplexSafetyState
from gact.core.config import NO_NODE
from gact.core.effects import Persist, Send
from gact.core.environment import Register
from gact.replication.messages.blocks import Certificates, QuorumCertificate
from gact.replication.messages.finalization import FinalizeQuery
from gact.replication.quorum.certificates import RoundEntry
from gact.replication.replica import Replica

FINALIZABLE_ROUND_COUNT = 8
"""Older rounds are forfeited, so nodes that gave up different rounds regain equal states.

An uncommitted round is exempt, because any number of short rounds can precede its query.
"""

_SYNCED_ROUND = Register("synced_entry_round")


def handle_entry(replica: Replica, previous: RoundEntry) -> None:
    """Finalize the round that has ended with a QC. A collector first publishes that QC."""
    entry, header, qc = replica.entry, replica.pacemaker.header, replica.entry.high_qc
    old_round = min(entry.round - 1 - FINALIZABLE_ROUND_COUNT, replica.tree.committed.round)
    replica.safety = _get_safety(replica).forfeit_rounds(old_round)
    if entry.certificates.entry_tc is not None:
        return
    collector = previous.leader if previous.round == qc.round else NO_NODE
    if header.digest == qc.block_digest:
        collector = header.proposer
    if collector != NO_NODE and replica.environment.node_id != collector:
        send_vote(replica, qc, collector)


def handle_query(replica: Replica, query: FinalizeQuery) -> None:
    qc = query.qc
    if (
        qc.round > _get_safety(replica).forfeited_round
        and admit_query(replica)
        and (entry := replica.shared.verifier.check_certificates(Certificates(qc, None)))
    ):
        replica.shared.protocol.adopt_entry(replica, entry)
        send_vote(replica, qc, replica.environment.sender)


def send_vote(replica: Replica, qc: QuorumCertificate, collector: int) -> None:
    """Send a finalize vote for the block of the verified `qc`, if the rules allow it."""
    environment, cluster_id = replica.environment, replica.config.cluster_id
    try:
        vote, record = safety_rules.sign_finalize_vote(
            _get_safety(replica), environment.share_signer, cluster_id, qc, replica.entry
        )
    except SigningRefusedError:
        return
    # A repeated vote needs no sync, which would make a slow disk cause further queries.
    if environment[_SYNCED_ROUND] <= qc.round:
        environment[_SYNCED_ROUND] = replica.entry.round
        replica.effects.append(Persist(record, sync=True))
    replica.effects.append(Send(collector, vote))


def _get_safety(replica: Replica) -> SimplexSafetyState:
    return cast(SimplexSafetyState, replica.safety)
