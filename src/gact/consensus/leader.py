"""A leader's duties: propose once per round, and collect the votes."""

from functools import partial

from msgspec.structs import replace

from gact.consensus import safety_rules
from gact.consensus.pacemaker import ROUND_START
from gact.consensus.proposer import build_unsigned_proposal
from gact.core.config import NO_NODE
from gact.core.effects import Broadcast, Persist
from gact.core.environment import NEVER, Register, Timer
from gact.core.local import get_maximum
from gact.core.local_parameters import get_binding_timeout_us
from gact.replication.messages.blocks import Proposal, QuorumCertificate
from gact.replication.messages.rounds import Vote
from gact.replication.payloads.piece_sender import resend_pieces
from gact.replication.quorum.accumulator import NO_GROUP, Accumulator
from gact.replication.quorum.statements import build_vote_statement
from gact.replication.replica import LeaderState, Replica

LEADER_TIMER = Timer("leader")
HEADER_TIMER = Timer("header_resend")
PROPOSAL_TIME = Register("proposal_time_us")
_HEADER_BYTES = 1 << 10  # with its certificates, approximately
_RESEND_BANDWIDTH_DIVISOR = 8
_VOTES = Accumulator("vote")  # grouped by nominee


def schedule_proposal(replica: Replica) -> None:
    """React to a change of the round, the highest QC or the tip."""
    environment, entry, block = replica.environment, replica.entry, replica.leader.block
    if block is not None and block.round <= replica.tree.committed.round:
        replica.leader = replace(replica.leader, block=None)  # a late QC could commit nothing
    if _may_propose(replica):
        ready_us = environment.now_us
        is_handover = entry.certificates.entry_tc is None and replica.config.views.starts_view(
            entry.round
        )
        if is_handover and replica.shared.relay_tree.has_shared_links:
            # A QC comes late on busy hosts. The clients need this long to follow their redirects.
            ready_us += replica.config.round_interval_us // 4
        environment[LEADER_TIMER] = get_maximum(environment[ROUND_START], ready_us)


def handle_timer(replica: Replica) -> Proposal | None:
    """Return this round's proposal, if one is due. Its safety record is synced first."""
    environment, parent = replica.environment, replica.tree.tip
    environment[LEADER_TIMER] = NEVER
    if replica.leader.handover is not None:
        replica.effects.append(Broadcast(replica.leader.handover))
        replica.leader = replace(replica.leader, handover=None)
    protocol = replica.shared.protocol
    commit_qc = protocol.select_commit_qc(replica.tree, parent)
    execution = protocol.get_child_execution(replica.tree, parent, commit_qc)
    if execution is None or not _may_propose(replica):
        return None
    unsigned = build_unsigned_proposal(replica, parent, execution, commit_qc)
    replica.safety, header, record = safety_rules.sign_header(
        replica.safety, environment.get_signer(), replica.config.cluster_id, unsigned.header
    )
    block = replica.shared.validator.validate_block(Proposal(header, unsigned.requests), parent)
    if block is None:
        raise RuntimeError(f"node {header.proposer} built an invalid block: {header}")
    replica.leader = LeaderState(block)
    _VOTES.clear_shares(environment)
    replica.effects.append(Persist(record, sync=True))
    environment[PROPOSAL_TIME] = environment.now_us
    delay_us = 2 * get_resend_interval_us(replica)
    delay_us += replica.shared.relay_tree.estimate_path_us(header)
    environment[HEADER_TIMER] = environment.now_us + delay_us
    return block.proposal


def resend_header(replica: Replica) -> None:
    """While the round lacks its QC: each node that gets the header fetches, or repeats its vote."""
    environment, block = replica.environment, replica.leader.block
    if block is None or block.round != replica.entry.round or replica.pacemaker.is_stalled:
        environment[HEADER_TIMER] = NEVER
        return
    replica.effects.append(Broadcast(block.header))
    resend_pieces(replica, block.proposal)
    environment[HEADER_TIMER] = environment.now_us + get_resend_interval_us(replica)


def collect_vote(replica: Replica, vote: Vote) -> QuorumCertificate | None:
    """Return the QC, if `vote` completes one for this node's last proposal."""
    environment, block = replica.environment, replica.leader.block
    if block is None or vote.block_digest != block.digest:
        return None
    is_legal = vote.nominee == block.header.nominee or (block.ends_view and vote.nominee == NO_NODE)
    get_statement = partial(
        build_vote_statement, replica.config.cluster_id, block.round, block.digest
    )
    if (
        not is_legal
        or _VOTES.get_sender_group(environment) != NO_GROUP
        or not _VOTES.add_share(replica, vote.nominee, vote, get_statement)
        or environment[_VOTES.sender_count] < replica.config.quorum
        or not (result := _VOTES.aggregate_quorum(replica, get_statement))
    ):
        return None
    replica.leader = replace(replica.leader, block=None)
    environment[HEADER_TIMER] = NEVER
    _VOTES.clear_shares(environment)
    bitmaps, signature = result
    # The groups are disjoint, so their sum is their union.
    voter_bits = sum(int.from_bytes(bitmap, "little") for bitmap in bitmaps.values())
    nominee = max(bitmaps)
    voters = voter_bits.to_bytes(len(bitmaps[nominee]), "little")
    endorsers = bytes(len(voters)) if nominee == NO_NODE else bitmaps[nominee]
    return QuorumCertificate(block.round, block.digest, nominee, voters, endorsers, signature)


def get_resend_interval_us(replica: Replica) -> int:
    """It grows with the timeout, and leaves most of the link to the payload."""
    config = replica.config
    timeout_us = get_maximum(config.base_timeout_us, get_binding_timeout_us(replica.environment))
    sent_bytes = _RESEND_BANDWIDTH_DIVISOR * config.node_count * _HEADER_BYTES
    transfer_us = replica.shared.relay_tree.estimate_transfer_us(sent_bytes)
    return get_maximum(timeout_us // 6, max(1_000, transfer_us))


def _may_propose(replica: Replica) -> bool:
    entry = replica.entry
    return (
        replica.tree.tip.digest == entry.high_qc.block_digest
        and replica.safety.may_propose(entry.round)
        and replica.environment.node_id == entry.leader
    )
