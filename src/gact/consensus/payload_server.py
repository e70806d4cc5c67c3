"""The answers to queries for the current round's payload. One that is early waits for it."""

from gact.consensus.messages import PayloadQuery, PayloadResponse, Proposal
from gact.consensus.replica import Replica
from gact.core.environment import Register, Table
from gact.core.local import get_minimum, read_exact
from gact.core.selection import flag_different, flag_less, select_value
from gact.crypto.hashing import DIGEST_BYTES

_MAX_SHARED_WAITER_COUNT = 4  # simulated nodes with more waiters rarely have equal counts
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
        _send_payload(replica, block.proposal, [sender], [1])
    elif 0 <= query.round - replica.entry.round <= 1 and len(query.block_digest) == DIGEST_BYTES:
        if not environment.load_value(_AWAITED_ROUNDS, sender):
            environment.store_value(_WAITERS, environment[_WAITER_COUNT], sender)
            environment[_WAITER_COUNT] += 1
        environment.store_value(_AWAITED_ROUNDS, sender, query.round)
        environment.store_value(_AWAITED_DIGESTS, sender, _get_prefix(query.block_digest))


def answer_waiters(replica: Replica, proposal: Proposal) -> None:
    environment, header = replica.environment, proposal.header
    count = int(get_minimum(environment[_WAITER_COUNT], _MAX_SHARED_WAITER_COUNT + 1))
    if count == 0:
        return
    if count > _MAX_SHARED_WAITER_COUNT:
        count = read_exact(environment[_WAITER_COUNT])
    # Every read precedes the writes to its table: a later one would have to scan them.
    waiters = [environment.load_value(_WAITERS, index) for index in range(count)]
    awaited_rounds = [environment.load_value(_AWAITED_ROUNDS, waiter) for waiter in waiters]
    prefix = _get_prefix(header.digest)
    prefixes = [environment.load_value(_AWAITED_DIGESTS, waiter) for waiter in waiters]
    _send_payload(replica, proposal, waiters, [1 - flag_different(x, prefix) for x in prefixes])
    remaining_count = 0
    for waiter, awaited_round in zip(waiters, awaited_rounds, strict=True):
        is_remaining = flag_less(header.round, awaited_round)
        environment.store_value(_AWAITED_ROUNDS, waiter, is_remaining * awaited_round)
        environment.store_value(_WAITERS, remaining_count, waiter)
        remaining_count += is_remaining
    environment[_WAITER_COUNT] = remaining_count


def _send_payload(
    replica: Replica, proposal: Proposal, requesters: list[int], flags: list[int]
) -> None:
    """Send each requester whose flag is 1 each round's payload at most once."""
    environment, round_number = replica.environment, proposal.header.round
    response, relay_tree = PayloadResponse(proposal), replica.shared.relay_tree
    answered_rounds = [environment.load_value(_ANSWERED_ROUNDS, item) for item in requesters]
    for requester, flag, answered_round in zip(requesters, flags, answered_rounds, strict=True):
        is_due = flag * flag_less(answered_round, round_number)
        next_round = select_value(is_due, round_number, answered_round)
        environment.store_value(_ANSWERED_ROUNDS, requester, next_round)
        replica.effects.append(relay_tree.build_optional_send(is_due, requester, response))


def _get_prefix(digest: bytes) -> int:
    """A collision only sends a requester another valid block."""
    return int.from_bytes(digest[:7], "little")
