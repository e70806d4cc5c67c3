"""One query for many restarted nodes, so that a restart of all takes O(n) messages instead of n².

A collector polls every node with the Merkle root of the nonces that it was sent. Each node signs
that root with its view. A quorum's aggregate tells each requester what a quorum of direct answers
would, because no node could sign the root before the requester drew its nonce.
"""

from collections.abc import Mapping
from functools import partial

from msgspec import Struct

from gact.core.effects import Multicast, Send
from gact.core.environment import LONG_AGO, NEVER, Register, Slot, Table, Timer
from gact.core.local import get_maximum, get_minimum, read_exact
from gact.core.views import RESERVED_VIEW_PERIOD
from gact.crypto.hashing import DIGEST_BYTES, hash_fields
from gact.crypto.merkle import MerkleTree, compute_root
from gact.crypto.scheme import MAX_SIGNATURE_BYTES
from gact.replication.messages.restart import Poll, PollAnswer, PollResult
from gact.replication.quorum.accumulator import NO_GROUP, Accumulator
from gact.replication.quorum.certificates import MAX_TC_GROUP_COUNT
from gact.replication.quorum.statements import build_poll_statement, sign_statement
from gact.replication.replica import Replica
from gact.replication.schedule import LeaderSchedule

COLLECTOR_COUNT = 12
_MAX_TRANSMISSION_COUNT = 4  # of a poll, after the latest query


class _OpenPoll(Struct, frozen=True):
    requesters: tuple[int, ...]
    tree: MerkleTree  # one leaf per requester
    min_view: int


POLL_TIMER = Timer("poll")
_PENDING_LEAVES: Slot[Mapping[int, bytes]] = Slot("poll_queries", {})  # by requester
_OPEN_POLL: Slot[_OpenPoll | None] = Slot("open_poll", None)
_SENT_TIME = Register("poll_sent_us", LONG_AGO)
_TRANSMISSION_COUNT = Register("poll_transmission_count")
_HAS_ANSWERED = Table("has_answered_poll")
_SHARES = Accumulator("poll")  # grouped by view


def list_collectors(schedule: LeaderSchedule) -> list[int]:
    """They depend on no view, because restarted nodes agree on none."""
    get_leader = schedule.get_baseline_leader
    return [get_leader(-RESERVED_VIEW_PERIOD * index) for index in range(COLLECTOR_COUNT)]


def add_query(replica: Replica, nonce: bytes) -> None:
    """A query never replaces an open poll, so no requester can keep one from completing."""
    environment = replica.environment
    if environment.node_id not in list_collectors(replica.shared.schedule):
        return
    leaves = {
        **environment.load_slot(_PENDING_LEAVES),
        read_exact(environment.sender): _hash_nonce(nonce),
    }
    environment.store_slot(_PENDING_LEAVES, leaves)
    _schedule_poll(replica)


def send_poll(replica: Replica) -> None:
    """Open a poll for the pending queries, or resend the open one."""
    environment = replica.environment
    if (poll := environment.load_slot(_OPEN_POLL)) is None:
        leaves = environment.load_slot(_PENDING_LEAVES)
        poll = _OpenPoll(tuple(leaves), MerkleTree(list(leaves.values())), replica.entry.view)
        environment.store_slot(_OPEN_POLL, poll)
        environment.store_slot(_PENDING_LEAVES, {})
    if peers := tuple((environment.read_table(_HAS_ANSWERED) == 0).nonzero()[0].tolist()):
        replica.effects.append(Multicast(peers, Poll(poll.tree.root, replica.entry.certificates)))
    environment[_SENT_TIME] = environment.now_us
    environment[_TRANSMISSION_COUNT] += 1
    environment[POLL_TIMER] = NEVER
    if environment[_TRANSMISSION_COUNT] < _MAX_TRANSMISSION_COUNT:
        environment[POLL_TIMER] = environment.now_us + replica.config.resend_interval_us


def answer_poll(replica: Replica, root: bytes) -> None:
    environment, entry = replica.environment, replica.entry
    if len(root) == DIGEST_BYTES and environment.sender in list_collectors(replica.shared.schedule):
        statement = build_poll_statement(replica.config.cluster_id, root, entry.view)
        signatures = sign_statement(environment.share_signer, statement)
        answer = PollAnswer(root, entry.view, entry.certificates, *signatures)
        replica.effects.append(Send(environment.sender, answer))


def collect_answer(replica: Replica, answer: PollAnswer) -> None:
    """Count an answer whose certificates the caller has adopted. At a quorum, send the results."""
    environment, entry = replica.environment, replica.entry
    poll = environment.load_slot(_OPEN_POLL)
    get_statement = partial(build_poll_statement, replica.config.cluster_id, answer.root)
    if (
        poll is None
        or answer.root != poll.tree.root
        or not poll.min_view <= answer.view <= entry.view
        or _SHARES.get_sender_group(environment) != NO_GROUP
        or not _SHARES.add_share(replica, answer.view, answer, get_statement)
    ):
        return
    environment.store_value(_HAS_ANSWERED, environment.sender, 1)
    if environment[_SHARES.sender_count] < replica.config.quorum:
        return
    if aggregate := _SHARES.aggregate_quorum(replica, get_statement):
        groups, signature = tuple(aggregate[0].items()), aggregate[1]
        for index, requester in enumerate(poll.requesters):
            path = poll.tree.get_path(index)
            result = PollResult(index, path, groups, signature, entry.certificates)
            replica.effects.append(Send(requester, result))
    elif environment[_SHARES.sender_count] < replica.config.quorum:
        return  # invalid shares were removed
    # A poll whose answers span too many views for one aggregate ends too. Its requesters retry.
    environment.store_slot(_OPEN_POLL, None)
    environment.clear_table(_HAS_ANSWERED)
    _SHARES.clear_shares(environment)
    environment[POLL_TIMER] = NEVER
    if environment.load_slot(_PENDING_LEAVES):
        _schedule_poll(replica)


def is_valid_result(replica: Replica, result: PollResult, nonce: bytes) -> bool:
    """Return whether a quorum was in the replica's view, or below, after `nonce` was drawn."""
    config = replica.config
    if (
        len(result.path) > config.node_count.bit_length()
        or len(result.groups) > MAX_TC_GROUP_COUNT
        or len(result.signature) > MAX_SIGNATURE_BYTES
        or (root := compute_root(_hash_nonce(nonce), result.index, result.path)) is None
    ):
        return False
    all_signers, statements = 0, []
    for view, bitmap in result.groups:
        if view > replica.entry.view or len(bitmap) != (config.node_count + 7) // 8:
            return False
        all_signers |= int.from_bytes(bitmap, "little")
        statements.append((build_poll_statement(config.cluster_id, root, view), bitmap))
    return (
        all_signers.bit_count() >= config.quorum
        and not all_signers >> config.node_count
        and replica.shared.scheme.verify_aggregate(statements, result.signature)
    )


def _schedule_poll(replica: Replica) -> None:
    """Wait briefly for further queries, and send at most one poll per resend interval."""
    environment, interval_us = replica.environment, replica.config.resend_interval_us
    due_us = get_maximum(
        environment.now_us + interval_us // 4, environment[_SENT_TIME] + interval_us
    )
    environment[POLL_TIMER] = get_minimum(environment[POLL_TIMER], due_us)
    environment[_TRANSMISSION_COUNT] = 0


def _hash_nonce(nonce: bytes) -> bytes:
    return hash_fields("restart-nonce", nonce)
