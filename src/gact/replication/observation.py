"""Builds a `NodeObservation` in two parts: what nodes in equal states share, and local integers."""

from collections.abc import Sequence

from msgspec.structs import replace

from gact.core.config import NO_NODE, ClusterConfig
from gact.core.environment import Environment
from gact.core.parameters import VOTER_ROUND_COUNT, LeaderOutcome, NodeObservation, Trigger
from gact.replication.block_tree import BlockTree
from gact.replication.messages.blocks import Header, QuorumCertificate
from gact.replication.quorum.certificates import RoundEntry
from gact.replication.schedule import LeaderSchedule


def build_shared_observation(
    config: ClusterConfig,
    schedule: LeaderSchedule,
    trigger: Trigger,
    entry: RoundEntry,
    previous: RoundEntry,
    tree: BlockTree,
    header: Header,
    is_caught_up: bool,
    is_forced: bool,
    was_abstaining: bool,
) -> NodeObservation:
    """Each local integer is 0. `header` is the highest that has arrived."""
    committed, has_header = tree.committed.header, header.round == previous.round
    baseline_leader = schedule.get_baseline_leader(config.views.get_view(committed.round))
    outcome, bitmap_bytes = None, (config.node_count + 7) // 8
    if entry.view == previous.view + 1:
        has_failed = trigger == "tc"
        outcome = LeaderOutcome(previous.view, previous.leader, previous.is_advised, has_failed, 0)
    return NodeObservation(
        node=0,
        time_us=0,
        trigger=trigger,
        round=entry.round,
        leader=entry.leader,
        is_leader_advised=entry.is_advised,
        previous_leader=previous.leader,
        was_previous_leader_advised=previous.is_advised,
        was_previous_leader_seen=header.round > config.views.get_last_round(previous.view - 1),
        previous_round_us=0,
        failed_view_count=entry.failed_view_count,
        is_caught_up=is_caught_up,
        committed_height=committed.height,
        committed_command_count=committed.first_position + committed.command_count,
        block_command_count=committed.command_count,
        block_bytes=committed.payload_bytes,
        is_block_full=committed.is_full,
        backlog_count=0,
        oldest_pending_age_us=0,
        recent_leaders=tree.tip.header.recent_leaders,
        voters=entry.high_qc.voters,
        leader_outcome=outcome,
        peer_delays=(),
        block_session_counts=tree.committed.session_counts,
        has_failed_view_block=trigger == "tc" and tree.has_view_block(config.views, previous.view),
        previous_block_bytes=header.payload_bytes if has_header else -1,
        was_previous_block_full=has_header and header.is_full,
        is_timeout_forced=is_forced,
        was_abstaining=was_abstaining,
        block_round=committed.round,
        is_block_advised=committed.proposer not in (baseline_leader, NO_NODE)
        and not schedule.is_substitute(committed.parent_qc.nominee),
        block_wait_counts=tree.committed.wait_counts,
        recent_voters=_merge_voters(tree, entry.high_qc).to_bytes(bitmap_bytes, "little"),
    )


def join_observation(
    shared: NodeObservation, values: Sequence[int], environment: Environment
) -> NodeObservation:
    """Return `shared` with its local integers."""
    round_us, view_us, backlog_count, pending_age_us, *peer_delays = values
    outcome = shared.leader_outcome
    return replace(
        shared,
        node=environment.node_id,
        time_us=environment.now_us,
        previous_round_us=round_us,
        backlog_count=backlog_count,
        oldest_pending_age_us=pending_age_us,
        leader_outcome=outcome and replace(outcome, duration_us=view_us),
        peer_delays=tuple(peer_delays),
    )


def _merge_voters(tree: BlockTree, high_qc: QuorumCertificate) -> int:
    """Read the QCs from the chain, so that a leader and its voters agree on the result."""
    blocks = [commit.proposal for commit in tree.history[-VOTER_ROUND_COUNT:]]
    if len(blocks) < VOTER_ROUND_COUNT:
        blocks += tree.pruned_blocks
    voters = int.from_bytes(high_qc.voters, "little")
    for block in (*blocks, tree.tip.proposal):
        if (qc := block.header.parent_qc).round > high_qc.round - VOTER_ROUND_COUNT:
            voters |= int.from_bytes(qc.voters, "little")
    return voters
