"""The round timer, the pace of rounds, and the retransmission of this node's vote and timeout.

A round starts at its entry, but no sooner than one round interval after the previous one was due.
The leader proposes at that start, and every node's timers count from it. At a shortened timeout
(SIGNAL_TIMER) the node only signals; at ROUND_TIMER it gives up the view. A lengthened timeout
applies only while the leader shows that it is alive; see journal/leader-heartbeats.md.
"""

from msgspec.structs import replace

from gact.consensus.safety_rules import sign_signal
from gact.core.effects import Multicast, Send, TraceEvent
from gact.core.environment import LONG_AGO, NEVER, Register, Timer
from gact.core.local import flag_less, get_maximum, get_minimum, select_value
from gact.core.local_parameters import TIMEOUT_MS, get_binding_timeout_us, get_signal_timeout_us
from gact.replication.messages.blocks import Header
from gact.replication.messages.rounds import Timeout, TimeoutSignal, Vote
from gact.replication.replica import PacemakerState, Replica

ROUND_START = Register("round_start_us")
IS_LENGTHENED = Register("is_timeout_lengthened")  # at the start of the round
ROUND_TIMER = Timer("round")
SIGNAL_TIMER = Timer("signal")
RESEND_TIMER = Timer("resend")  # of the timeout or, before one, of the entry certificates
_NEXT_START = Register("next_round_start_us", LONG_AGO)
_HEADER_DUE = Register("header_due_us", NEVER)
_MAX_LATENESS_DIVISOR = 16  # of the round interval


def start_round(replica: Replica, is_new_view: bool) -> None:
    environment, state = replica.environment, replica.pacemaker
    now_us, interval_us = environment.now_us, replica.config.round_interval_us
    start_us = get_maximum(now_us, get_minimum(environment[_NEXT_START], now_us + interval_us))
    timeout_us = get_maximum(environment[TIMEOUT_MS], 1) * 1_000
    binding_us = get_binding_timeout_us(environment)
    environment[ROUND_START] = start_us
    environment[IS_LENGTHENED] = flag_less(binding_us, timeout_us)
    environment[ROUND_TIMER] = start_us + binding_us
    if state.is_stalled and not is_new_view:
        # The node has given up this view, so it waits for no further timeout or interval.
        environment[RESEND_TIMER] = environment[_NEXT_START] = start_us
        return
    replica.pacemaker = PacemakerState(state.header)
    environment[_NEXT_START] = start_us + interval_us
    signal_us = get_signal_timeout_us(environment)
    environment[RESEND_TIMER] = (
        start_us + get_minimum(signal_us, binding_us) // 3 if is_new_view else NEVER
    )
    is_shortened = flag_less(signal_us, binding_us)
    environment[SIGNAL_TIMER] = select_value(is_shortened, start_us + signal_us, NEVER)


def record_heartbeat(replica: Replica) -> None:
    """Restart the binding timeout, within a lengthened one: the leader is working on the round.

    A heartbeat early in the round does not count, so a crash then costs only the binding timeout.
    """
    environment, binding_us = replica.environment, get_binding_timeout_us(replica.environment)
    limit_us = environment[ROUND_START] + environment[TIMEOUT_MS] * 1_000
    is_late = flag_less(environment[ROUND_START] + binding_us // 4, environment.now_us)
    if not replica.pacemaker.is_stalled and is_late * flag_less(environment[ROUND_TIMER], limit_us):
        environment[ROUND_TIMER] = get_minimum(environment.now_us + binding_us, limit_us)
        replica.effects.append(TraceEvent("heartbeat", replica.entry.round))


def record_proposal(replica: Replica) -> None:
    """A leader needs no heartbeat of its own, so it waits for the whole lengthened timeout."""
    environment = replica.environment
    if not replica.pacemaker.is_stalled:
        limit_us = environment[ROUND_START] + environment[TIMEOUT_MS] * 1_000
        environment[ROUND_TIMER] = get_maximum(environment[ROUND_TIMER], limit_us)


def skip_interval(replica: Replica) -> None:
    """Let the next round start at its entry: a header shows that it has started."""
    replica.environment[_NEXT_START] = LONG_AGO


def record_header(replica: Replica, header: Header) -> None:
    """Note the first header of the current round.

    A slightly late one does not postpone the next round. Otherwise the delays of timers, syncs and
    links would accumulate, and the phase of the rounds would depend on the host.
    """
    environment, config = replica.environment, replica.config
    replica.pacemaker = replace(replica.pacemaker, header=header)
    earliest_us = environment.now_us - config.round_interval_us // _MAX_LATENESS_DIVISOR
    due_us = get_minimum(get_maximum(environment[_HEADER_DUE], earliest_us), environment.now_us)
    environment[_NEXT_START] = environment[_HEADER_DUE] = due_us + config.round_interval_us
    if replica.entry.certificates.entry_tc is not None:  # commits resume only with the next round
        environment[_NEXT_START] = LONG_AGO
    environment[RESEND_TIMER] = NEVER
    if replica.pacemaker.is_stalled:  # the view may be advancing without this node's votes
        environment[RESEND_TIMER] = environment.now_us + config.resend_interval_us


def record_vote(replica: Replica, vote: Vote) -> None:
    replica.pacemaker = replace(replica.pacemaker, vote=vote)
    record_heartbeat(replica)


def resend_vote(replica: Replica, header: Header) -> None:
    """Answer the leader's repetition of the header that got this round's vote."""
    vote = replica.pacemaker.vote
    if (
        vote is not None
        and vote.block_digest == header.digest
        and replica.environment.sender == header.proposer
    ):
        replica.effects.append(Send(header.proposer, vote))
        record_heartbeat(replica)


def send_signal(replica: Replica) -> None:
    """Keep sending this round's signal until the round ends."""
    environment, entry = replica.environment, replica.entry
    if not replica.restart.may_sign:
        environment[SIGNAL_TIMER] = NEVER
        return
    signal = replica.pacemaker.signal
    if signal is None:
        signal = sign_signal(environment.share_signer, replica.config.cluster_id, entry)
        replica.pacemaker = replace(replica.pacemaker, signal=signal)
        replica.effects.append(TraceEvent("signalled", entry.round))
    _send_to_collectors(replica, signal, SIGNAL_TIMER)


def restart_timer(replica: Replica, timeout: Timeout | None) -> None:
    """Rearm the timer that has fired, and keep sending `timeout` until the view ends."""
    environment, state = replica.environment, replica.pacemaker
    timeout_us = get_maximum(get_binding_timeout_us(environment), replica.config.round_interval_us)
    environment[ROUND_TIMER] = environment.now_us + timeout_us
    environment[SIGNAL_TIMER] = NEVER
    if timeout is not None and not state.is_stalled:
        replica.pacemaker = PacemakerState(state.header, timeout)
        resend_view_change(replica)
    else:
        replica.pacemaker = replace(state, timeout=timeout)


def resend_view_change(replica: Replica) -> None:
    if replica.pacemaker.timeout is None:
        replica.environment[RESEND_TIMER] = NEVER
        replica.effects.append(Send(replica.entry.leader, replica.entry.certificates))
    else:
        _send_to_collectors(replica, replica.pacemaker.timeout, RESEND_TIMER)


def _send_to_collectors(replica: Replica, message: Timeout | TimeoutSignal, timer: Timer) -> None:
    environment, attempt = replica.environment, replica.pacemaker.attempt
    collectors = replica.shared.schedule.list_collectors(
        replica.config.views.get_view(message.round), attempt
    )
    replica.effects.append(Multicast(collectors, message))
    replica.pacemaker = replace(replica.pacemaker, attempt=attempt + 1)
    environment[timer] = environment.now_us + replica.config.resend_interval_us
