"""The collector's side of a view change: it aggregates signals, abstention notices and timeouts."""

from functools import partial

from gact.consensus.pacemaker import IS_LENGTHENED
from gact.core.effects import Broadcast, Send
from gact.core.environment import LONG_AGO, NEVER, Register
from gact.core.local import get_minimum, look_up
from gact.replication.messages.blocks import Certificates, TimeoutCertificate
from gact.replication.messages.rounds import (
    ABSTENTION_GROUP,
    SIGNAL_GROUP,
    AbstentionNotice,
    SignalCertificate,
    Timeout,
    TimeoutSignal,
)
from gact.replication.quorum.accumulator import Accumulator
from gact.replication.quorum.statements import build_group_statement
from gact.replication.replica import Replica
from gact.replication.schedule import FIRST_COLLECTOR_COUNT

_SHARES = Accumulator("view_change")  # the view's timeouts and notices, and the round's signals
_VIEW = Register("collected_view")
_SIGNAL_ROUND = Register("collected_signal_round")
_SIGNAL_COUNT = Register("collected_signal_count")
_NOTICE_COUNT = Register("collected_notice_count")
_GROUP_COUNTS = {SIGNAL_GROUP: _SIGNAL_COUNT, ABSTENTION_GROUP: _NOTICE_COUNT}
_NOTICE_VIEW = Register(
    "collected_notice_view", -FIRST_COLLECTOR_COUNT
)  # the last one in which a notice arrived
_WAITING_SINCE = Register("waiting_since_us", NEVER)  # the first timeout since `_ANNOUNCED`
_ANNOUNCED = Register("announced_us", LONG_AGO)
_SIGNALLED_VIEW = Register("signalled_view")  # the last one with a signal certificate
_RELAYED_VIEW = Register("relayed_view")  # the last one whose signal certificate it broadcast


def collect_timeout(replica: Replica, timeout: Timeout) -> Certificates | SignalCertificate | None:
    """Return what `timeout` completes. The next view's certificates are also broadcast.

    The caller has already adopted the timeout's certificates.
    """
    environment, entry = replica.environment, replica.entry
    last_round, qc_round = entry.last_round, timeout.certificates.high_qc.round
    is_behind = timeout.round < last_round or qc_round < entry.high_qc.round
    # A recent broadcast has answered the timeouts that were in flight.
    if is_behind and (
        environment.now_us - environment[_ANNOUNCED] >= replica.config.resend_interval_us
    ):
        replica.effects.append(Send(environment.sender, entry.certificates))
    # A timeout counts only if this node holds a QC as high as the one that it reports.
    if timeout.round != last_round or not 0 <= qc_round <= entry.high_qc.round:
        return None
    is_added = _add_share(replica, qc_round, timeout)
    environment[_WAITING_SINCE] = get_minimum(environment[_WAITING_SINCE], environment.now_us)
    return _form_tc(replica) or _form_signal_certificate(replica) if is_added else None


def collect_signal(replica: Replica, signal: TimeoutSignal) -> SignalCertificate | None:
    """Return the certificate, if `signal` completes one for the current round."""
    entry = replica.entry
    if signal.round != entry.round or replica.environment[_SIGNALLED_VIEW] == entry.view:
        return None
    return _form_signal_certificate(replica) if _add_share(replica, SIGNAL_GROUP, signal) else None


def collect_abstention(replica: Replica, notice: AbstentionNotice) -> SignalCertificate | None:
    """Return the certificate, if `notice`, which is for the current view, completes one."""
    environment = replica.environment
    if environment[_SIGNALLED_VIEW] == notice.view:
        return None
    is_first = environment[_NOTICE_VIEW] != notice.view
    environment[_NOTICE_VIEW] = notice.view
    is_added = _add_share(replica, ABSTENTION_GROUP, notice)
    return _form_signal_certificate(replica) if is_added or is_first else None


def adopt_signals(replica: Replica, certificate: SignalCertificate, is_collected: bool) -> bool:
    """Return whether `certificate` is the first valid one of the current view.

    It holds for the whole view, and a collector broadcasts it: nodes that alone gave up the view
    just before a QC could otherwise stall its next round (journal/early-timeouts.md).
    """
    environment, view = replica.environment, replica.entry.view
    if replica.config.views.get_view(certificate.round) != view:
        return False
    is_first = environment[_SIGNALLED_VIEW] != view
    needs_relay = is_collected and environment[_RELAYED_VIEW] != view and _may_broadcast(replica)
    if not (is_first or needs_relay):
        return False
    if not replica.shared.verifier.is_valid_signal_certificate(certificate):
        return False
    environment[_SIGNALLED_VIEW] = view
    if needs_relay:
        environment[_RELAYED_VIEW] = view
        replica.effects.append(Broadcast(certificate))
    return is_first


def announce_without_quorum(replica: Replica) -> None:
    """While this node is stalled: bring lagging nodes into the view if timeouts are few."""
    environment, config = replica.environment, replica.config
    if (
        environment[_VIEW] == replica.entry.view
        and environment.now_us - config.resend_interval_us // 2 >= environment[_WAITING_SINCE]
        and environment.now_us - environment[_ANNOUNCED] >= config.base_timeout_us
        and _may_broadcast(replica)
    ):
        _broadcast_certificates(replica, replica.entry.certificates)


def _add_share(
    replica: Replica, group: int, message: Timeout | TimeoutSignal | AbstentionNotice
) -> bool:
    """A sender's highest group counts: its timeout replaces its notice, and that its signal."""
    environment, entry = replica.environment, replica.entry
    if environment[_SIGNAL_ROUND] != entry.round:
        if environment[_VIEW] != entry.view:
            _SHARES.clear_shares(environment)
            environment[_VIEW], environment[_WAITING_SINCE] = entry.view, NEVER
            environment[_NOTICE_COUNT] = 0
        elif environment[_SIGNAL_COUNT]:
            _SHARES.remove_group(environment, SIGNAL_GROUP)
        environment[_SIGNAL_ROUND], environment[_SIGNAL_COUNT] = entry.round, 0
    previous_group = _SHARES.get_sender_group(environment)
    get_statement = partial(build_group_statement, replica.config, entry.round)
    if previous_group >= group or not _SHARES.add_share(replica, group, message, get_statement):
        return False
    for counted_group, count in _GROUP_COUNTS.items():
        environment[count] += (group == counted_group) - (previous_group == counted_group)
    return True


def _form_tc(replica: Replica) -> Certificates | None:
    environment, entry = replica.environment, replica.entry
    other_count = environment[_SIGNAL_COUNT] + environment[_NOTICE_COUNT]
    timeout_count = environment[_SHARES.sender_count] - other_count
    if not (result := _aggregate_groups(replica, 0, timeout_count, replica.config.quorum)):
        return None
    certificates = Certificates(entry.high_qc, TimeoutCertificate(entry.last_round, *result))
    _broadcast_certificates(replica, certificates)
    return certificates


def _form_signal_certificate(replica: Replica) -> SignalCertificate | None:
    """Without restarts and heartbeats, timers expire together, and a TC follows at once.

    A restarted node has a shorter timeout than the others, also in the views after its notices.
    """
    environment, config, entry = replica.environment, replica.config, replica.entry
    result = None
    has_restarts = entry.view - environment[_NOTICE_VIEW] < FIRST_COLLECTOR_COUNT
    may_lack_timeouts = has_restarts or environment[IS_LENGTHENED]
    if may_lack_timeouts and environment[_SIGNALLED_VIEW] != entry.view:
        signer_count = environment[_SHARES.sender_count] - environment[_SIGNAL_COUNT]
        result = _aggregate_groups(replica, ABSTENTION_GROUP, signer_count, config.blocking_count)
    if not result and environment[_SIGNAL_COUNT] and environment[_SIGNALLED_VIEW] != entry.view:
        signer_count = environment[_SHARES.sender_count]
        result = _aggregate_groups(replica, SIGNAL_GROUP, signer_count, config.quorum)
    return SignalCertificate(entry.round, *result) if result else None


def _aggregate_groups(
    replica: Replica, min_group: int, signer_count: int, min_signer_count: int
) -> tuple[tuple[tuple[int, bytes], ...], bytes] | None:
    """`signer_count` is the number of shares from `min_group` on."""
    if signer_count < min_signer_count:
        return None
    get_statement = partial(build_group_statement, replica.config, replica.entry.round)
    result = _SHARES.aggregate_quorum(replica, get_statement, min_group, min_signer_count)
    if result is None:  # banned senders were removed
        for group, count in _GROUP_COUNTS.items():
            replica.environment[count] = _SHARES.count_group(replica.environment, group)
        return None
    return tuple(result[0].items()), result[1]


def _may_broadcast(replica: Replica) -> bool:
    """Whether this node is a near collector, or one that a correct node has addressed.

    Otherwise f nodes that send timeouts to everyone would cause n broadcasts.
    """
    environment, view = replica.environment, replica.entry.view
    if environment[_VIEW] == view and environment[_SHARES.sender_count] > replica.config.f:
        return True
    marks = replica.shared.mark_nodes(replica.shared.schedule.list_near_collectors(view))
    return bool(look_up(marks, environment.node_id))


def _broadcast_certificates(replica: Replica, certificates: Certificates) -> None:
    environment = replica.environment
    environment[_ANNOUNCED], environment[_WAITING_SINCE] = environment.now_us, NEVER
    replica.effects.append(Broadcast(certificates))
