"""The passage from round to round: the start, new certificates, and giving up a view."""

from msgspec.structs import replace

from gact.consensus import leader, pacemaker, safety_rules, suspicion
from gact.consensus.pacemaker import ROUND_START
from gact.consensus.restart import abstention as restart
from gact.core.effects import Persist, TraceEvent
from gact.core.environment import Register
from gact.core.local import get_maximum
from gact.core.parameters import Trigger
from gact.replication import chain, conflicts, sources
from gact.replication.mempool.requests import measure_backlog
from gact.replication.messages.blocks import Certificates
from gact.replication.messages.rounds import SignalCertificate
from gact.replication.quorum import shares
from gact.replication.quorum.certificates import RoundEntry
from gact.replication.records import RecoveredState, SafetyRecord
from gact.replication.replica import Replica
from gact.replication.schedule import get_entered_round
from gact.replication.sync import catch_up as sync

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
        conflicts.record_restart(replica, recovered, nonce)
        restart.begin_query(replica, nonce, recovered.status != "intact", recovered.signed_round)
    replica.environment[_VIEW_START] = replica.environment.now_us
    _update_parameters(replica, "start", replica.entry, 0)
    pacemaker.start_round(replica, is_new_view=True)
    replica.environment[chain.COMMIT_TIME] = replica.environment.now_us
    suspicion.watch_leaders(replica, replica.entry)
    update_after_progress(replica)


def handle_view_timeout(
    replica: Replica, is_forced: bool = False, cause: SignalCertificate | None = None
) -> None:
    """Give up the view. If `is_forced`, no timer ends it, but `cause` or its leader's notice."""
    round_us = _measure_since(replica, ROUND_START)
    _update_parameters(replica, "timeout", replica.entry, round_us, is_forced=is_forced)
    timeout = None
    if replica.restart.may_sign:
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
    replica.shared.protocol.handle_progress(replica)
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
    view_us = _measure_since(replica, _VIEW_START) if entry.view == previous.view + 1 else 0
    round_us = _measure_since(replica, ROUND_START) if entry.round == previous.round + 1 else 0
    _update_parameters(replica, "tc" if has_failed else "qc", previous, round_us, view_us)
    pacemaker.start_round(replica, is_new_view)
    if is_new_view:
        replica.environment[_VIEW_START] = replica.environment[ROUND_START]
        suspicion.watch_leaders(replica, previous)
    shares.broadcast_proofs(replica)
    replica.shared.protocol.handle_entry(replica, previous)


def _measure_since(replica: Replica, start: Register) -> int:
    return get_maximum(replica.environment.now_us - replica.environment[start], 0)


def _update_parameters(
    replica: Replica,
    trigger: Trigger,
    previous: RoundEntry,
    round_us: int,
    view_us: int = 0,
    is_forced: bool = False,
) -> None:
    header, is_caught_up = replica.pacemaker.header, replica.restart.is_caught_up
    was_abstaining = (
        replica.restart.nonce is not None or previous.round <= replica.restart.hold_round
    )
    observation = replica.shared.build_observation(
        trigger,
        replica.entry,
        previous,
        replica.tree,
        header,
        is_caught_up,
        is_forced,
        was_abstaining,
    )
    backlog, delays = measure_backlog(replica.environment), sources.list_peer_delays(replica)
    replica.update_parameters(observation, (round_us, view_us, *backlog, *delays))
