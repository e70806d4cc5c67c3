"""What a replica does at each timer, and with each message of a peer. Bad input is dropped."""

from gact.consensus import leader, pacemaker, rounds, suspicion, view_change
from gact.consensus.restart import abstention as restart
from gact.consensus.restart import notices
from gact.consensus.restart import poll as restart_poll
from gact.consensus.restart.query_limit import admit_query
from gact.core.effects import Send
from gact.replication import chain, conflicts
from gact.replication.messages.blocks import Certificates, Header, Proposal
from gact.replication.messages.payloads import PayloadQuery, PayloadResponse, Piece, PieceQuery
from gact.replication.messages.restart import (
    LostDiskNotice,
    LostDiskQuery,
    Poll,
    PollAnswer,
    PollQuery,
    PollResult,
    RestartAnswer,
    RestartQuery,
    RollbackAnswer,
    RollbackQuery,
)
from gact.replication.messages.rounds import (
    AbstentionNotice,
    Accusation,
    LeaderProbe,
    LeaderProbeAnswer,
    SignalCertificate,
    Timeout,
    TimeoutSignal,
    Vote,
)
from gact.replication.payloads import (
    dissemination,
    piece_receiver,
    piece_repair,
    piece_sender,
)
from gact.replication.payloads import server as payload_server
from gact.replication.payloads.piece_collections import REPAIR_TIMER, is_round_open
from gact.replication.protocol import Handlers, Timers
from gact.replication.quorum import shares
from gact.replication.quorum.certificates import RoundEntry
from gact.replication.replica import Replica
from gact.replication.sync import catch_up as sync
from gact.replication.sync import server as sync_server
from gact.replication.sync.handlers import SYNC_HANDLERS

_MAX_NONCE_BYTES = 64


def _propose_block(replica: Replica) -> None:
    if (proposal := leader.handle_timer(replica)) is not None:
        dissemination.send_proposal(replica, proposal)
        pacemaker.record_header(replica, proposal.header)
        pacemaker.record_proposal(replica)
        chain.add_proposal(replica, proposal)


TIMERS: Timers = {
    leader.LEADER_TIMER: _propose_block,
    pacemaker.ROUND_TIMER: rounds.handle_view_timeout,
    leader.HEADER_TIMER: leader.resend_header,
    pacemaker.SIGNAL_TIMER: pacemaker.send_signal,
    pacemaker.RESEND_TIMER: pacemaker.resend_view_change,
    dissemination.FETCH_TIMER: dissemination.request_payload,
    REPAIR_TIMER: piece_repair.request_pieces,
    payload_server.WAITER_TIMER: payload_server.answer_waiter,
    sync_server.ANSWER_TIMER: sync_server.send_answers,
    sync.DOWNLOAD_TIMER: sync.handle_timer,
    restart.QUERY_TIMER: restart.send_query,
    notices.NOTICE_TIMER: notices.send_notice,
    suspicion.PROBE_TIMER: suspicion.repeat_probes,
    restart_poll.POLL_TIMER: restart_poll.send_poll,
}


def handle_timers(replica: Replica) -> None:
    environment = replica.environment
    for timer, handle_expiry in replica.shared.protocol.timers.items():
        if environment.now_us >= environment[timer]:
            handle_expiry(replica)
    if replica.pacemaker.is_stalled:
        view_change.announce_without_quorum(replica)


def _handle_header(replica: Replica, header: Header) -> None:
    if header.round > replica.pacemaker.header.round:
        entry = replica.shared.verifier.check_header(header)
        if entry is not None and _adopt_header(replica, header, entry):
            dissemination.expect_payload(replica, header)
            if (proposal := dissemination.find_held_payload(replica, header)) is not None:
                _handle_proposal(replica, proposal, is_decoded=True)
    else:
        pacemaker.resend_vote(replica, header)


def _adopt_header(replica: Replica, header: Header, entry: RoundEntry) -> bool:
    """Adopt the entry of a round's first header; return whether that round is the current one."""
    if entry.round > replica.entry.round:
        pacemaker.skip_interval(replica)
    rounds.adopt_entry(replica, entry)
    if entry.round != replica.entry.round:
        return False
    pacemaker.record_header(replica, header)
    return True


def _handle_proposal(replica: Replica, proposal: Proposal, is_decoded: bool = False) -> None:
    header = proposal.header
    if header.round <= replica.tree.committed.round:
        return
    entry = replica.shared.verifier.check_header(header)
    if entry is None or not replica.shared.validator.has_matching_payload(proposal):
        return
    if not is_decoded:
        dissemination.relay_proposal(replica, proposal)
    dissemination.record_relayed(replica, header)
    previous_tip, was_lagging = replica.tree.tip, sync.is_lagging(replica)
    _accept_proposal(replica, proposal, entry)
    if was_lagging and replica.tree.tip is not previous_tip:
        sync.record_relayed_progress(replica)


def _handle_piece(replica: Replica, piece: Piece) -> None:
    header = piece.header
    if header.round > replica.pacemaker.header.round:
        _handle_header(replica, header)
    if not is_round_open(replica, header.round) or not replica.shared.verifier.check_header(header):
        return
    if (proposal := piece_receiver.collect_piece(replica, piece)) is None:
        return
    if replica.shared.validator.has_matching_payload(proposal):
        _handle_proposal(replica, proposal, is_decoded=True)
    else:
        dissemination.record_undecodable(replica, header)


def _handle_piece_query(replica: Replica, query: PieceQuery) -> None:
    piece_repair.handle_query(replica, query)
    piece_sender.record_query(replica, query)


def _handle_payload_response(replica: Replica, response: PayloadResponse) -> None:
    proposal = response.proposal
    if proposal.header.round <= replica.tree.tip.round:
        return
    entry = replica.shared.verifier.check_header(proposal.header)
    if entry is not None and replica.shared.validator.has_matching_payload(proposal):
        dissemination.record_fetched(replica, proposal.header)
        _accept_proposal(replica, proposal, entry)


def _accept_proposal(replica: Replica, proposal: Proposal, entry: RoundEntry) -> None:
    if entry.round > replica.pacemaker.header.round:
        _adopt_header(replica, proposal.header, entry)
    else:
        rounds.adopt_entry(replica, entry)
    payload_server.schedule_answers(replica)
    was_lagging = sync.is_lagging(replica)
    chain.add_proposal(replica, proposal)
    if was_lagging:
        rounds.update_after_progress(replica)


def _handle_vote(replica: Replica, vote: Vote) -> None:
    if (qc := leader.collect_vote(replica, vote)) is not None:
        entry = replica.shared.verifier.get_entry(Certificates(qc, None))
        is_current = entry.round > replica.entry.round
        rounds.adopt_entry(replica, entry)
        if is_current:
            replica.shared.protocol.announce_qc(replica, qc)


def _handle_timeout(replica: Replica, timeout: Timeout) -> None:
    rounds.adopt_certificates(replica, timeout.certificates)
    if not replica.restart.may_sign:
        return
    result = view_change.collect_timeout(replica, timeout) or timeout.cause
    if isinstance(result, Certificates):
        rounds.adopt_entry(replica, replica.shared.verifier.get_entry(result))
    elif result is not None:
        _handle_signal_certificate(replica, result, is_collected=True)


def _handle_signal(replica: Replica, signal: TimeoutSignal) -> None:
    rounds.adopt_certificates(replica, signal.certificates)
    if replica.restart.may_sign and (result := view_change.collect_signal(replica, signal)):
        _handle_signal_certificate(replica, result, is_collected=True)


def _handle_abstention(replica: Replica, notice: AbstentionNotice) -> None:
    """A leader's own notice ends its view: a silent leader would fail that view too."""
    rounds.adopt_certificates(replica, notice.certificates)
    if not replica.restart.may_sign or notice.view != replica.entry.view:
        return
    if replica.environment.sender == replica.entry.leader:
        if not replica.pacemaker.is_stalled:
            rounds.handle_view_timeout(replica, is_forced=True)
    elif result := view_change.collect_abstention(replica, notice):
        _handle_signal_certificate(replica, result, is_collected=True)


def _handle_signal_certificate(
    replica: Replica, certificate: SignalCertificate, is_collected: bool = False
) -> None:
    """Give up the view on the first valid certificate, in either mode of the guard."""
    if (
        replica.restart.may_sign
        and view_change.adopt_signals(replica, certificate, is_collected)
        and not replica.pacemaker.is_stalled
    ):
        rounds.handle_view_timeout(replica, is_forced=True, cause=certificate)


def _handle_restart_query(replica: Replica, query: RestartQuery) -> None:
    is_answerable = len(query.nonce) <= _MAX_NONCE_BYTES and replica.restart.may_sign
    if is_answerable and admit_query(replica):
        answer = RestartAnswer(query.nonce, replica.entry.certificates)
        replica.effects.append(Send(replica.environment.sender, answer))


def _handle_restart_answer(replica: Replica, answer: RestartAnswer) -> None:
    rounds.adopt_certificates(replica, answer.certificates)
    restart.record_answer(replica, answer.nonce)


def _handle_lost_disk_query(replica: Replica, query: LostDiskQuery) -> None:
    is_answerable = len(query.nonce) <= _MAX_NONCE_BYTES and not replica.restart.may_sign
    if is_answerable and admit_query(replica):
        notice = LostDiskNotice(query.nonce)
        replica.effects.append(Send(replica.environment.sender, notice))


def _handle_rollback_query(replica: Replica, query: RollbackQuery) -> None:
    if len(query.nonce) <= _MAX_NONCE_BYTES and admit_query(replica):
        rounds.adopt_certificates(replica, query.certificates)
        conflicts.answer_query(replica, query)


def _handle_poll_query(replica: Replica, query: PollQuery) -> None:
    if len(query.nonce) <= _MAX_NONCE_BYTES and admit_query(replica):
        restart_poll.add_query(replica, query.nonce)


def _handle_poll(replica: Replica, poll: Poll) -> None:
    if replica.restart.may_sign and admit_query(replica):
        rounds.adopt_certificates(replica, poll.certificates)
        restart_poll.answer_poll(replica, poll.root)


def _handle_poll_answer(replica: Replica, answer: PollAnswer) -> None:
    rounds.adopt_certificates(replica, answer.certificates)
    restart_poll.collect_answer(replica, answer)


def _handle_poll_result(replica: Replica, result: PollResult) -> None:
    if replica.restart.nonce is not None and admit_query(replica):
        rounds.adopt_certificates(replica, result.certificates)
        if restart_poll.is_valid_result(replica, result, replica.restart.nonce):
            restart.finish_query(replica, max(view for view, _ in result.groups))


HANDLERS: Handlers = {
    Header: _handle_header,
    Proposal: _handle_proposal,
    Certificates: rounds.adopt_certificates,
    Vote: _handle_vote,
    Timeout: _handle_timeout,
    TimeoutSignal: _handle_signal,
    AbstentionNotice: _handle_abstention,
    SignalCertificate: _handle_signal_certificate,
    LeaderProbe: suspicion.answer_probe,
    LeaderProbeAnswer: suspicion.record_answer,
    Accusation: shares.handle_accusation,
    PayloadQuery: payload_server.handle_query,
    PayloadResponse: _handle_payload_response,
    Piece: _handle_piece,
    PieceQuery: _handle_piece_query,
    **SYNC_HANDLERS,
    RestartQuery: _handle_restart_query,
    RestartAnswer: _handle_restart_answer,
    LostDiskQuery: _handle_lost_disk_query,
    LostDiskNotice: restart.record_lost_disk,
    RollbackQuery: _handle_rollback_query,
    RollbackAnswer: conflicts.record_answer,
    PollQuery: _handle_poll_query,
    Poll: _handle_poll,
    PollAnswer: _handle_poll_answer,
    PollResult: _handle_poll_result,
}
