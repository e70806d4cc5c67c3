"""The answers to queries for the current round's payload. One that is early waits for it."""

from gact.consensus.messages import PayloadQuery, PayloadResponse, Proposal
from gact.consensus.replica import Replica
from gact.core.environment import Register, Table
from gact.core.selection import flag_different, flag_less, select_value
from gact.crypto.hashing import DIGEST_BYTES

_ANSWERED_ROUNDS = Table("answered_payload_round")  # the highest, by requester
_WAITER_COUNT = Register("payload_waiter_count")
_WAITERS = Table("payload_waiters")  # the first `_WAITER_COUNT` values
_AWAITED_ROUNDS = Table("waiter_round")  # by requester; 0 if it does not wait
_AWAITED_DIGESTS = Table("waiter_digest_prefix")  # by requester


def handle_query(replica: Replica, query: PayloadQuery) -> None:
    environment = replica.environment
    sender = environment.sender
    if replica.restart.has_lost_disk:
        return
    if (block := replica.tree.find_block(query.block_digest)) is not None:
        _send_payload(replica, sender, block.proposal)
    elif 0 <= query.round - replica.entry.round <= 1 and len(query.block_digest) == DIGEST_BYTES:
        if not environment.load_value(_AWAITED_ROUNDS, sender):
            environment.store_value(_WAITERS, environment[_WAITER_COUNT], sender)
            environment[_WAITER_COUNT] += 1
        environment.store_value(_AWAITED_ROUNDS, sender, query.round)
        environment.store_value(_AWAITED_DIGESTS, sender, _get_prefix(query.block_digest))


def answer_waiters(replica: Replica, proposal: Proposal) -> None:
    environment, header = replica.environment, proposal.header
    waiters = [
        environment.load_value(_WAITERS, index) for index in range(environment[_WAITER_COUNT])
    ]
    if not waiters:
        return
    prefix, remaining_count = _get_prefix(header.digest), 0
    for waiter in waiters:
        is_other = flag_different(environment.load_value(_AWAITED_DIGESTS, waiter), prefix)
        _send_payload(replica, waiter, proposal, 1 - is_other)
        awaited_round = environment.load_value(_AWAITED_ROUNDS, waiter)
        is_remaining = flag_less(header.round, awaited_round)
        environment.store_value(_AWAITED_ROUNDS, waiter, is_remaining * awaited_round)
        environment.store_value(_WAITERS, remaining_count, waiter)
        remaining_count += is_remaining
    environment[_WAITER_COUNT] = remaining_count


def _send_payload(replica: Replica, requester: int, proposal: Proposal, flag: int = 1) -> None:
    """If `flag` is 1, send the payload, unless `requester` has got this round's or a later one."""
    environment, round_number = replica.environment, proposal.header.round
    answered_round = environment.load_value(_ANSWERED_ROUNDS, requester)
    flag *= flag_less(answered_round, round_number)
    answered_round = select_value(flag, round_number, answered_round)
    environment.store_value(_ANSWERED_ROUNDS, requester, answered_round)
    response = PayloadResponse(proposal)
    replica.effects.append(replica.shared.relay_tree.build_optional_send(flag, requester, response))


def _get_prefix(digest: bytes) -> int:
    """A collision only sends a requester another valid block."""
    return int.from_bytes(digest[:7], "little")
