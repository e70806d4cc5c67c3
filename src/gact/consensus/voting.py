"""A node's vote for the current round's block."""

from gact.consensus import pacemaker, safety_rules, suspicion
from gact.core.effects import Persist, Send, TraceEvent
from gact.core.local_parameters import load_nominee
from gact.replication import conflicts
from gact.replication.blocks import Block
from gact.replication.replica import Replica
from gact.replication.result_limit import has_bounded_results


def send_vote(replica: Replica, block: Block, parent: Block) -> None:
    header, tree = block.header, replica.tree
    execution = replica.shared.protocol.get_child_execution(tree, parent, header.get_commit_qc())
    # A node whose log has passed the parent cannot rely on having its execution digests.
    if parent.round < tree.committed.round or header.execution != execution:
        return
    if not has_bounded_results(replica.config, tree, parent, block.requests):
        return
    is_endorsing = not block.ends_view or _endorse_nominee(replica, header.nominee)
    signer, cluster_id = replica.environment.share_signer, replica.config.cluster_id
    try:
        replica.safety, vote, record = safety_rules.sign_vote(
            replica.safety, signer, cluster_id, block, is_endorsing
        )
    except safety_rules.SigningRefusedError:
        return
    pacemaker.record_vote(replica, vote)
    conflicts.record_vote(replica.environment, parent.round)
    # One sync covers the payload, the parent QC and the vote, before the vote leaves.
    replica.effects += (Persist(record, sync=True), Send(header.proposer, vote))


def _endorse_nominee(replica: Replica, nominee: int) -> bool:
    """Return whether this node would have named `nominee` for the next view too."""
    if not replica.shared.schedule.is_substitute(nominee):
        return nominee == load_nominee(replica.environment)
    if is_endorsing := nominee == suspicion.select_substitute(replica):
        replica.effects.append(TraceEvent("leader_suspected", replica.entry.view + 1))
    return is_endorsing
