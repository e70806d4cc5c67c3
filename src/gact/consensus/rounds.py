"""The passage from round to round: the start, new certificates, and giving up a view."""

from msgspec.structs import replace

from gact.consensus import chain, leader, pacemaker, safety_rules, sources
from gact.consensus.mempool.requests import measure_backlog
from gact.consensus.messages import Certificates, SignalCertificate
from gact.consensus.pacemaker import ROUND_START
from gact.consensus.quorum import shares
from gact.consensus.quorum.certificates import RoundEntry
from gact.consensus.records import RecoveredState, SafetyRecord
from gact.consensus.replica import Replica
from gact.consensus.restart import abstention as restart
from gact.consensus.schedule import get_entered_round
from gact.consensus.sync import catch_up as sync
from gact.core.config import NO_NODE
from gact.core.effects import Persist, TraceEvent
from gact.core.environment import Register
from gact.core.local import get_maximum
from gact.core.parameters import LeaderOutcome, NodeObservation, Trigger
from gact.core.views import VIEW_ROUND_COUNT, get_view

_VIEW_START = Register("view_start_us")


def start_replica(replica: Replica, recovered: RecoveredState, nonce: bytes | None) -> None:
    if nonce is None and recovered != RecoveredState():
        raise ValueError("nonce is None, but the disk is not that of a new cluster")
    stored = [replica.entry.certificates]
    for record in recovered.records:
        if isinstance(record, SafetyRecord):
            replica.safety = safety_rules.restore_record(replica.safety, record)
            stored.append(record.certificates)
        else:
            stored.append(Certificates(record.header.parent_qc, None))
    replica.entry = replica.shared.verifier.merge_certificates(stored)
    chain.recover_blocks(replica, recovered)
    chain.apply_qc(replica, replica.entry.high_qc)
    replica.effects.append(TraceEvent("started", replica.tree.committed.height))
    if nonce is not None:
        restart.begin_query(replica, nonce, recovered.status != "intact", recovered.signed_round)
    replica.environment[_VIEW_START] = replica.environment.now_us
    _update_parameters(replica, "start", replica.entry, 0)
    pacemaker.start_round(replica, is_new_view=True)
    update_after_progress(replica)


def handle_view_timeout(replica: Replica, cause: SignalCertificate | None = None) -> None:
    """`cause` is None if the node's own timer has expired."""
    round_us = _measure_since(replica, ROUND_START)
    _update_parameters(replica, "timeout", replica.entry, round_us, is_forced=cause is not None)
    timeout = None
    if not replica.restart.has_lost_disk:
        signer, cluster_id = replica.environment.share_signer, replica.config.cluster_id
        replica.safety, timeout, record = safety_rules.sign_timeout(
            replica.safety, signer, cluster_id, replica.entry
        )
        timeout = replace(timeout, cause=cause)
        # Signing again in the same view gives up nothing more, so the log stays flat.
        if not replica.pacemaker.is_stalled:
            replica.effects.append(Persist(record, sync=True))
    pacemaker.restart_timer(replica, timeout)


def adopt_certificates(replica: Replica, certificates: Certificates) -> None:
    """Adopt a peer's certificates, if they are valid and either is higher."""
    if (
        certificates.high_qc.round > replica.entry.high_qc.round
        or get_entered_round(certificates) > replica.entry.round
    ) and (entry := replica.shared.verifier.check_certificates(certificates)):
        adopt_entry(replica, entry)


def adopt_entry(replica: Replica, entry: RoundEntry) -> None:
    previous = replica.entry
    if entry.round <= previous.round or entry.certificates.entry_tc is not None:
        if entry.round <= previous.round and entry.high_qc.round <= previous.high_qc.round:
            return
        candidates = (previous.certificates, entry.certificates)
        entry = replica.shared.verifier.merge_certificates(candidates)
    replica.entry = entry
    chain.apply_qc(replica, entry.high_qc)
    if entry.round > previous.round:
        _enter_round(replica, previous)
    update_after_progress(replica)


def update_after_progress(replica: Replica) -> None:
    """Update what depends on the round, the highest QC or the tip."""
    sync.update_timer(replica)
    restart.update_progress(replica)
    leader.schedule_proposal(replica)


def _enter_round(replica: Replica, previous: RoundEntry) -> None:
    entry = replica.entry
    replica.safety = safety_rules.leave_round(replica.safety, entry.round - 1)
    has_failed = entry.certificates.entry_tc is not None
    is_new_view = entry.view != previous.view
    if is_new_view and has_failed:
        replica.effects.append(TraceEvent("view_change", entry.view - 1))
    outcome = None
    if entry.view == previous.view + 1:
        duration_us = _measure_since(replica, _VIEW_START)
        outcome = LeaderOutcome(
            previous.view, previous.leader, previous.is_advised, has_failed, duration_us
        )
    round_us = _measure_since(replica, ROUND_START) if entry.round == previous.round + 1 else 0
    _update_parameters(replica, "tc" if has_failed else "qc", previous, round_us, outcome)
    pacemaker.start_round(replica, is_new_view)
    if is_new_view:
        replica.environment[_VIEW_START] = replica.environment[ROUND_START]
    shares.broadcast_proofs(replica)


def _measure_since(replica: Replica, start: Register) -> int:
    return get_maximum(replica.environment.now_us - replica.environment[start], 0)


def _update_parameters(
    replica: Replica,
    trigger: Trigger,
    previous: RoundEntry,
    round_us: int,
    outcome: LeaderOutcome | None = None,
    is_forced: bool = False,
) -> None:
    environment, entry, tree = replica.environment, replica.entry, replica.tree
    committed, header = tree.committed.header, replica.pacemaker.header
    has_header = header.round == previous.round
    baseline_leader = replica.shared.schedule.get_baseline_leader(get_view(committed.round))
    backlog_count, oldest_pending_age_us = measure_backlog(environment)
    observation = NodeObservation(
        node=environment.node_id,
        time_us=environment.now_us,
        trigger=trigger,
        round=entry.round,
        leader=entry.leader,
        is_leader_advised=entry.is_advised,
        previous_leader=previous.leader,
        was_previous_leader_advised=previous.is_advised,
        was_previous_leader_seen=header.round > (previous.view - 1) * VIEW_ROUND_COUNT,
        previous_round_us=round_us,
        failed_view_count=entry.failed_view_count,
        is_caught_up=replica.restart.is_caught_up,
        committed_height=committed.height,
        committed_command_count=committed.first_position + committed.command_count,
        block_command_count=committed.command_count,
        block_bytes=committed.payload_bytes,
        is_block_full=committed.is_full,
        backlog_count=backlog_count,
        oldest_pending_age_us=oldest_pending_age_us,
        recent_leaders=tree.tip.header.recent_leaders,
        voters=entry.high_qc.voters,
        leader_outcome=outcome,
        peer_delays=sources.list_peer_delays(replica),
        block_session_counts=tree.committed.session_counts,
        has_failed_view_block=trigger == "tc" and tree.has_view_block(previous.view),
        previous_block_bytes=header.payload_bytes if has_header else -1,
        was_previous_block_full=has_header and header.is_full,
        is_timeout_forced=is_forced,
        block_round=committed.round,
        is_block_advised=committed.proposer not in (baseline_leader, NO_NODE),
        block_wait_counts=tree.committed.wait_counts,
        recent_voters=replica.shared.merge_recent_voters(tree, entry.high_qc),
    )
    replica.parameters = replica.get_parameters(observation)
