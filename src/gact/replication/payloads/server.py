"""The answers to queries for the current round's payload. One that is early waits for it.

Waiters form a ring buffer, and each expiry of WAITER_TIMER serves one. So simulated nodes share
that step, however many waiters each has.
"""

from gact.core.environment import NEVER, Register, Table, Timer
from gact.core.local import flag_different, flag_less, get_minimum, select_value
from gact.crypto.hashing import DIGEST_BYTES
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.payloads import PayloadQuery, PayloadResponse
from gact.replication.replica import Replica

WAITER_TIMER = Timer("payload_waiter")
_ANSWERED_ROUNDS = Table("answered_payload_round")  # the highest, by requester
_WAITERS = Table("payload_waiters")
_FIRST_INDEX = Register("first_payload_waiter_index")
_WAITER_COUNT = Register("payload_waiter_count")
_UNCHECKED_COUNT = Register("unchecked_payload_waiter_count")  # since the last proposal arrived
_AWAITED_ROUNDS = Table("waiter_round")  # by requester; 0 if it does not wait
_AWAITED_DIGESTS = Table("waiter_digest_prefix")  # by requester


def handle_query(replica: Replica, query: PayloadQuery) -> None:
    environment = replica.environment
    sender = environment.sender
    if replica.restart.has_lost_disk:
        return
    if (block := replica.tree.find_block(query.block_digest)) is not None:
        _send_payload(replica, block.proposal, sender)
    elif 0 <= query.round - replica.entry.round <= 1 and len(query.block_digest) == DIGEST_BYTES:
        if not environment.load_value(_AWAITED_ROUNDS, sender):
            _append_waiter(replica, sender)
        environment.store_value(_AWAITED_ROUNDS, sender, query.round)
        environment.store_value(_AWAITED_DIGESTS, sender, _get_prefix(query.block_digest))


def send_round_payload(replica: Replica, round_number: int) -> None:
    """Answer a query that names no digest, if the node holds a block of that round."""
    blocks = [block for block in replica.tree.blocks if block.round == round_number]
    if blocks and not replica.restart.has_lost_disk:
        _send_payload(replica, blocks[0].proposal, replica.environment.sender)


def schedule_answers(replica: Replica) -> None:
    """Check each waiter once, because a proposal has arrived."""
    _set_unchecked_count(replica, replica.environment[_WAITER_COUNT])


def answer_waiter(replica: Replica) -> None:
    """Serve the first waiter, or move it to the end if its round has no proposal here yet."""
    environment = replica.environment
    waiter = environment.load_value(_WAITERS, environment[_FIRST_INDEX])
    environment[_FIRST_INDEX] = (environment[_FIRST_INDEX] + 1) % replica.config.node_count
    environment[_WAITER_COUNT] -= 1
    held = [block.proposal for block in replica.tree.blocks]
    held += [orphan.proposal for orphan in replica.orphans.orphans]
    last_round = max(proposal.header.round for proposal in held)
    prefix = environment.load_value(_AWAITED_DIGESTS, waiter)
    for proposal in [proposal for proposal in held if proposal.header.round == last_round]:
        is_other = flag_different(prefix, _get_prefix(proposal.header.digest))
        _send_payload(replica, proposal, waiter, 1 - is_other)
    awaited_round = environment.load_value(_AWAITED_ROUNDS, waiter)
    is_remaining = flag_less(last_round, awaited_round)
    environment.store_value(_AWAITED_ROUNDS, waiter, is_remaining * awaited_round)
    _append_waiter(replica, waiter, is_remaining)
    _set_unchecked_count(replica, environment[_UNCHECKED_COUNT] - 1)


def _append_waiter(replica: Replica, waiter: int, flag: int = 1) -> None:
    environment = replica.environment
    index = (environment[_FIRST_INDEX] + environment[_WAITER_COUNT]) % replica.config.node_count
    environment.store_value(_WAITERS, index, waiter)
    environment[_WAITER_COUNT] += flag


def _set_unchecked_count(replica: Replica, count: int) -> None:
    environment = replica.environment
    environment[_UNCHECKED_COUNT] = count
    environment[WAITER_TIMER] = select_value(get_minimum(count, 1), environment.now_us, NEVER)


def _send_payload(replica: Replica, proposal: Proposal, requester: int, flag: int = 1) -> None:
    """If `flag` is 1, send the payload, unless `requester` has got this round's or a later one."""
    environment, round_number = replica.environment, proposal.header.round
    answered_round = environment.load_value(_ANSWERED_ROUNDS, requester)
    is_due = flag * flag_less(answered_round, round_number)
    next_round = select_value(is_due, round_number, answered_round)
    environment.store_value(_ANSWERED_ROUNDS, requester, next_round)
    response, relay_tree = PayloadResponse(proposal), replica.shared.relay_tree
    replica.effects.append(relay_tree.build_optional_send(is_due, requester, response))


def _get_prefix(digest: bytes) -> int:
    """A collision only sends a requester another valid block."""
    return int.from_bytes(digest[:7], "little")
