"""An abstaining node tells the others, so that a view which cannot get a QC ends without a timeout.

Abstention lasts two views. If each of them took a timeout, nodes that restart in turn would join
the abstaining ones faster than those leave. If the second still waits for a node that is down,
that node's own abstention would make the next view wait in turn. So the notices then extend to
that view, in which the node votes. journal/rolling-restart.md has the proofs and figures.
"""

from gact.core.effects import Broadcast, Multicast, Send, TraceEvent, TraceEventKind
from gact.core.environment import NEVER, Register, Timer
from gact.replication.messages.rounds import AbstentionNotice
from gact.replication.quorum.statements import build_abstention_statement, sign_statement
from gact.replication.replica import Replica

NOTICE_TIMER = Timer("abstention_notice")
_VIEW = Register("abstention_notice_view")
_EXTENDED_VIEW = Register("extended_notice_view")
_TRANSMISSION_COUNT = Register("abstention_notice_count")  # in the later of those views


def schedule_notice(replica: Replica) -> None:
    """Start the notices of the current view, if the node abstains in it or extends its notices."""
    if is_abstaining(replica):
        _start_notices(replica, _VIEW, "abstained")
    elif should_extend_notices(replica):
        _start_notices(replica, _EXTENDED_VIEW, "notice_extended")


def should_extend_notices(replica: Replica) -> bool:
    """Return whether the last view of the abstention has just failed, and outlasted a resend.

    A leader's notice would end its view alone.
    """
    environment, entry = replica.environment, replica.entry
    return (
        entry.certificates.entry_tc is not None
        and environment[_VIEW] == entry.view - 1
        and environment[_TRANSMISSION_COUNT] > 1
        and environment.node_id != entry.leader
    )


def _start_notices(replica: Replica, view_register: Register, kind: TraceEventKind) -> None:
    environment, view = replica.environment, replica.entry.view
    if environment[view_register] != view:
        environment[view_register], environment[_TRANSMISSION_COUNT] = view, 0
        environment[NOTICE_TIMER] = environment.now_us
        replica.effects.append(TraceEvent(kind, view))


def send_notice(replica: Replica) -> None:
    """Send the notice to the collectors, or the leader's to all, until the view ends."""
    environment, entry = replica.environment, replica.entry
    has_no_qc = entry.certificates.entry_tc is not None
    if not (is_abstaining(replica) or (has_no_qc and environment[_EXTENDED_VIEW] == entry.view)):
        environment[NOTICE_TIMER] = NEVER
        return
    statement = build_abstention_statement(replica.config.cluster_id, entry.view)
    signatures = sign_statement(environment.share_signer, statement)
    notice = AbstentionNotice(entry.view, entry.certificates, *signatures)
    attempt = int(environment[_TRANSMISSION_COUNT])
    if environment.node_id == entry.leader:
        replica.effects += (Broadcast(notice), Send(entry.leader, notice))
    else:
        collectors = replica.shared.schedule.list_collectors(entry.view, attempt)
        replica.effects.append(Multicast(collectors, notice))
    environment[_TRANSMISSION_COUNT] = attempt + 1
    is_last = replica.pacemaker.is_stalled  # the repeated timeout takes over
    environment[NOTICE_TIMER] = (
        NEVER if is_last else environment.now_us + replica.config.resend_interval_us
    )


def is_abstaining(replica: Replica) -> bool:
    """Return whether the node may sign, but can vote in no further round of the current view."""
    state = replica.restart
    return state.nonce is None and state.may_sign and replica.entry.last_round <= state.hold_round
