"""Shares a node's incoming link among the sessions, and the forwarding nodes, that offer requests.

Sessions cannot see each other's traffic, and votes wait behind it. So the node lets only a few
blocks' worth of requests be in transit, and grants more as they arrive.
"""

from collections.abc import Iterator

import numpy as np
from msgspec import Struct

from gact.arrays import IntArray
from gact.core.config import ClusterConfig
from gact.core.effects import Effect, Send
from gact.core.environment import NEVER, Environment, Slot
from gact.core.local import read_exact
from gact.core.local_parameters import WINDOW_BYTES
from gact.replication.mempool import submit_row
from gact.replication.mempool.requests import Mempool, load_mempool
from gact.replication.messages.clients import (
    Forward,
    ForwardGrant,
    Refusal,
    SessionReply,
    UploadGrant,
    UploadReceipt,
)
from gact.replication.replica import ReplicaState
from gact.state import head_row
from gact.state.heads import view_heads

GRANTED_WINDOW_COUNT = 2
"""The congestion window follows what the links really carry, so it bounds the granted bytes."""

OVERTAKING_DIVISOR = 4
"""This part of the limit is added for small offers behind a large one that has to wait."""

MAX_OVERCOMMIT_FACTOR = 16
EXPIRY_VIEW_COUNT = 64  # the rank that a session loses with an expired grant, until it uploads


class _Offer(Struct, frozen=True):
    first_sequence: int
    size_bytes: int
    max_request_bytes: int
    waiting_view: int
    view: int  # of the node, when the offer arrived


class _Grant(Struct, frozen=True):
    size_bytes: int
    start_us: int
    height: int  # of the tip at the start
    is_overtaking: bool


class _Uploads(Struct):
    """The keys are sessions, or ~node of a forwarding node. A stored instance is never changed."""

    last_sequences: IntArray  # the node had all requests up to this one after the last upload
    offers: dict[int, _Offer] = {}  # those without a grant, oldest first
    grants: dict[int, _Grant] = {}
    # A grant was the session's turn, so it ranks as if it had waited only since this view.
    demoted_views: dict[int, int] = {}
    # Multiplies the limits on grants while slow sessions leave the link idle.
    overcommit_factor: int = 1

    def copy_tables(self) -> "_Uploads":
        tables = self.offers.copy(), self.grants.copy(), self.demoted_views.copy()
        return _Uploads(self.last_sequences.copy(), *tables, self.overcommit_factor)


_UPLOADS: Slot[_Uploads | None] = Slot("uploads", None)


def answer_offers(
    config: ClusterConfig, replica: ReplicaState, environment: Environment, submits: IntArray
) -> list[Effect]:
    """One of `submits` offers or ends an upload. The mempool has admitted their requests."""
    uploads, mempool = _load_uploads(config, replica, environment), load_mempool(environment)
    replies = [
        Send(config.node_count + reply.session, reply)
        for submit in submits.tolist()
        if submit[submit_row.OFFERED_SEQUENCE] or submit[submit_row.ENDS_UPLOAD]
        for reply in _record_submit(config, replica, mempool, uploads, submit)
    ]
    return [*replies, *_store_uploads(config, replica, environment, uploads)]


def answer_forward(
    config: ClusterConfig,
    replica: ReplicaState,
    environment: Environment,
    node: int,
    message: Forward,
) -> list[Effect]:
    """`message` offers or ends an upload. Its sender repeats an offer at each new tip."""
    uploads, view = _load_uploads(config, replica, environment), replica.entry.view
    if message.ends_upload and uploads.grants.pop(~node, None) is not None:
        uploads.demoted_views[~node] = view + 1
    if message.offered_bytes > 0 and ~node not in uploads.grants:
        max_bytes = min(max(message.max_offered_bytes, 1), config.max_request_bytes)
        size_bytes = min(message.offered_bytes, config.max_block_bytes)
        uploads.offers[~node] = _Offer(0, size_bytes, max_bytes, 0, view)
    return _store_uploads(config, replica, environment, uploads)


def renew_grants(
    config: ClusterConfig, replica: ReplicaState, environment: Environment
) -> list[Effect]:
    """Call this at a new tip. No timer is needed, because waiting sessions repeat their offers."""
    if not (stored := environment.load_slot(_UPLOADS)) or not stored.offers:
        return []
    return _store_uploads(config, replica, environment, _load_uploads(config, replica, environment))


def _load_uploads(
    config: ClusterConfig, replica: ReplicaState, environment: Environment
) -> _Uploads:
    stored = environment.load_slot(_UPLOADS) or _Uploads(np.zeros(config.session_count, np.int64))
    uploads = stored.copy_tables()
    _expire_grants(config, replica, uploads, read_exact(environment.now_us))
    return uploads


def _store_uploads(
    config: ClusterConfig, replica: ReplicaState, environment: Environment, uploads: _Uploads
) -> list[Effect]:
    """Return the grants that are now possible."""
    window_bytes = min(read_exact(environment[WINDOW_BYTES]), config.max_block_bytes)
    inputs = load_mempool(environment), uploads, window_bytes, read_exact(environment.now_us)
    grants: list[Effect] = [*_issue_grants(config, replica, *inputs)]
    environment.store_slot(_UPLOADS, uploads)
    return grants


def _expire_grants(
    config: ClusterConfig, replica: ReplicaState, uploads: _Uploads, now_us: int
) -> None:
    """If rounds were fast meanwhile, the slow link was the session's and not this node's."""
    fast_round_us = max(config.round_interval_us * 3 // 2, config.base_timeout_us // 4)
    for session, grant in list(uploads.grants.items()):
        if (age_us := now_us - grant.start_us) < config.base_timeout_us:
            break
        del uploads.grants[session]
        uploads.demoted_views[session] = replica.entry.view + EXPIRY_VIEW_COUNT
        is_idle = replica.tree.tip.height - grant.height >= age_us // fast_round_us
        factor = min(uploads.overcommit_factor + 1, MAX_OVERCOMMIT_FACTOR)
        uploads.overcommit_factor = factor if is_idle else 1


def _record_submit(
    config: ClusterConfig,
    replica: ReplicaState,
    mempool: Mempool,
    uploads: _Uploads,
    submit: list[int],
) -> Iterator[SessionReply]:
    session, view = submit[submit_row.SESSION], replica.entry.view
    tip_sequence = view_heads(replica.tree.tip.head_rows).item(session, head_row.SEQUENCE)
    if submit[submit_row.ENDS_UPLOAD]:
        is_timely = uploads.grants.pop(session, None) is not None
        uploads.last_sequences[session] = mempool.find_missing_sequence(session, tip_sequence) - 1
        if is_timely and submit[submit_row.REQUEST_COUNT]:
            uploads.overcommit_factor = max(uploads.overcommit_factor // 2, 1)
        if is_timely or submit[submit_row.REQUEST_COUNT]:
            uploads.demoted_views[session] = view + 1
        yield UploadReceipt(session)
    if session in uploads.grants:  # its upload will be followed by a new offer
        return
    known_sequence = max(tip_sequence, submit[submit_row.ACKNOWLEDGED_SEQUENCE])
    sequence = mempool.find_missing_sequence(session, known_sequence)
    size_bytes, max_bytes = submit[submit_row.OFFERED_BYTES], submit[submit_row.MAX_OFFERED_BYTES]
    is_needed = sequence <= submit[submit_row.OFFERED_SEQUENCE]
    if is_needed and max_bytes > config.max_request_bytes:
        yield Refusal(session, sequence, "too-large", config.max_request_bytes)
        is_needed, max_bytes = size_bytes > max_bytes, config.max_request_bytes
    if is_needed:
        waiting_view = submit[submit_row.WAITING_VIEW]
        uploads.offers[session] = _Offer(sequence, size_bytes, max_bytes, waiting_view, view)
    else:
        uploads.offers.pop(session, None)


def _issue_grants(
    config: ClusterConfig,
    replica: ReplicaState,
    mempool: Mempool,
    uploads: _Uploads,
    window_bytes: int,
    now_us: int,
) -> Iterator[Send]:
    """The session that has waited longest goes first. One request may exceed the limit.

    The node holds uploads for one view's blocks, so they stop while its link delays the blocks.
    A view of one round has no such limit. Its uploads arrive after its block and wait for the
    node's next turn, so the earliest offers would keep out the longest-waiting session's.
    """
    offers, grants, view = uploads.offers, uploads.grants, replica.entry.view
    link_bytes = config.egress_bytes_per_s * config.base_timeout_us // 4_000_000
    limit_bytes = max(min(GRANTED_WINDOW_COUNT * window_bytes, link_bytes), 1)
    regular = [grant.size_bytes for grant in grants.values() if not grant.is_overtaking]
    factor, count, granted_bytes = uploads.overcommit_factor, len(regular), sum(regular)
    overtaking_bytes = sum([grant.size_bytes for grant in grants.values()]) - granted_bytes
    if not offers:
        return

    def get_rank(session: int) -> tuple[int, int]:
        waiting_view = offers[session].waiting_view
        return max(waiting_view, uploads.demoted_views.get(session, 0)), waiting_view

    tip_heads = replica.tree.tip.head_rows
    held_bytes, largest_bytes = mempool.measure_uploads(tip_heads, uploads.last_sequences)
    block_bytes = max(largest_bytes, window_bytes)
    share_bytes, is_overtaking = limit_bytes // (len(offers) + len(grants)), False
    held_block_count = config.views.round_count if config.views.round_count > 1 else NEVER
    for session in sorted(offers, key=get_rank):
        offer, free_bytes = offers[session], factor * limit_bytes - granted_bytes
        max_held_bytes = held_block_count * max(block_bytes, offer.max_request_bytes)
        if held_bytes + overtaking_bytes >= max_held_bytes:
            break
        is_overtaking |= count >= factor and offer.max_request_bytes > free_bytes
        is_overtaking |= held_bytes + granted_bytes // factor >= max_held_bytes
        if is_overtaking:
            free_bytes = limit_bytes // OVERTAKING_DIVISOR - overtaking_bytes
            if offer.max_request_bytes > free_bytes:
                continue
        del offers[session]
        if offer.view >= view - 1:  # else its client has gone
            size_bytes = max(
                min(offer.size_bytes, share_bytes, free_bytes), offer.max_request_bytes
            )
            grants[session] = _Grant(size_bytes, now_us, replica.tree.tip.height, is_overtaking)
            if is_overtaking:
                overtaking_bytes += size_bytes
            else:
                count, granted_bytes = count + 1, granted_bytes + size_bytes
            if session < 0:
                yield Send(~session, ForwardGrant(size_bytes))
            else:
                grant = UploadGrant(session, offer.first_sequence, size_bytes)
                yield Send(config.node_count + session, grant)
