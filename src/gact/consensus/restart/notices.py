"""An abstaining node tells the others, so that a view which cannot get a QC ends without a timeout.

Abstention lasts two views. If each of them took a timeout, nodes that restart in turn would join
the abstaining ones faster than those leave. journal/rolling-restart.md has the proof and figures.
"""

from gact.core.effects import Broadcast, Multicast, Send, TraceEvent
from gact.core.environment import NEVER, Register, Timer
from gact.replication.messages.rounds import AbstentionNotice
from gact.replication.quorum.statements import build_abstention_statement, sign_statement
from gact.replication.replica import Replica

NOTICE_TIMER = Timer("abstention_notice")
_VIEW = Register("abstention_notice_view")
_TRANSMISSION_COUNT = Register("abstention_notice_count")  # in _VIEW


def schedule_notice(replica: Replica) -> None:
    """Start the notices of the current view, if the node abstains in it."""
    environment, view = replica.environment, replica.entry.view
    if is_abstaining(replica) and environment[_VIEW] != view:
        environment[_VIEW], environment[_TRANSMISSION_COUNT] = view, 0
        environment[NOTICE_TIMER] = environment.now_us
        replica.effects.append(TraceEvent("abstained", view))


def send_notice(replica: Replica) -> None:
    """Send the notice to the collectors, or the leader's to all, until the view ends."""
    environment, entry = replica.environment, replica.entry
    if not is_abstaining(replica):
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
