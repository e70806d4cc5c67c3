"""Shares a node's incoming link among the sessions that offer requests.

Sessions cannot see each other's traffic, and votes wait behind it. So the node lets only a few
blocks' worth of requests be in transit, and grants more as they arrive.
"""

from collections.abc import Iterator

from msgspec import Struct

from gact.arrays import IntArray
from gact.consensus.mempool import submit_row
from gact.consensus.mempool.requests import Mempool
from gact.consensus.messages import Refusal, SessionReply, UploadGrant, UploadReceipt
from gact.consensus.replica import ReplicaState
from gact.core.config import ClusterConfig
from gact.core.environment import Environment, Slot
from gact.core.local import read_exact
from gact.state import head_row
from gact.state.heads import view_heads

GRANTED_WINDOW_COUNT = 2
"""The congestion window follows what the links really carry, so it bounds the granted bytes."""


class _Offer(Struct, frozen=True):
    first_sequence: int
    size_bytes: int
    max_request_bytes: int
    waiting_view: int
    view: int  # of the node, when the offer arrived


class _Uploads(Struct, frozen=True):
    """Each table is by session."""

    offers: dict[int, _Offer] = {}  # those without a grant, oldest first
    grants: dict[int, tuple[int, int]] = {}  # the size and the expiry time
    # Through this view, the session ranks behind others: it was served, or let a grant expire.
    demoted_views: dict[int, int] = {}


_UPLOADS: Slot[_Uploads | None] = Slot("uploads", None)


def answer_offers(
    config: ClusterConfig,
    replica: ReplicaState,
    environment: Environment,
    mempool: Mempool,
    submits: IntArray,
) -> list[SessionReply]:
    """`mempool` has admitted the requests of `submits`.

    No timer is needed for an expired grant, because the waiting sessions repeat their offers.
    """
    is_selected = submits[:, submit_row.OFFERED_SEQUENCE] | submits[:, submit_row.ENDS_UPLOAD]
    if not is_selected.any():
        return []
    stored, now_us = environment.load_slot(_UPLOADS) or _Uploads(), read_exact(environment.now_us)
    uploads = _Uploads(dict(stored.offers), dict(stored.grants), dict(stored.demoted_views))
    for session, (_, expiry_us) in stored.grants.items():
        if now_us >= expiry_us:
            del uploads.grants[session]
            uploads.demoted_views[session] = replica.entry.view + 2 * config.node_count
    replies: list[SessionReply] = []
    for submit in submits[is_selected > 0].tolist():
        replies += _record_submit(config, replica, mempool, uploads, submit)
    replies += _issue_grants(config, replica, uploads, now_us)
    environment.store_slot(_UPLOADS, uploads)
    return replies


def _record_submit(
    config: ClusterConfig,
    replica: ReplicaState,
    mempool: Mempool,
    uploads: _Uploads,
    submit: list[int],
) -> Iterator[SessionReply]:
    session, view = submit[submit_row.SESSION], replica.entry.view
    if submit[submit_row.ENDS_UPLOAD]:
        uploads.grants.pop(session, None)
        uploads.demoted_views[session] = view
        yield UploadReceipt(session)
    if session in uploads.grants:  # its upload will be followed by a new offer
        return
    tip_sequence = view_heads(replica.tree.tip.head_rows).item(session, head_row.SEQUENCE)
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
    config: ClusterConfig, replica: ReplicaState, uploads: _Uploads, now_us: int
) -> Iterator[UploadGrant]:
    """The session that has waited longest goes first. One request may exceed the limit."""
    offers, grants, view = uploads.offers, uploads.grants, replica.entry.view
    window_bytes = min(replica.parameters.window_bytes, config.max_block_bytes)
    link_bytes = config.egress_bytes_per_s * config.base_timeout_us // 4_000_000
    limit_bytes = max(min(GRANTED_WINDOW_COUNT * window_bytes, link_bytes), 1)
    free_bytes = limit_bytes - sum([size_bytes for size_bytes, _ in grants.values()])
    if free_bytes <= 0 or not offers:
        return

    def get_rank(session: int) -> tuple[int, int]:
        demoted_view = uploads.demoted_views.get(session, -1)
        return (1, demoted_view) if demoted_view >= view else (0, offers[session].waiting_view)

    share_bytes = limit_bytes // (len(offers) + len(grants))
    for session in sorted(offers, key=get_rank):
        if grants and offers[session].max_request_bytes > free_bytes:
            break
        if (offer := offers.pop(session)).view >= view - 1:  # else its client has gone
            size_bytes = max(
                min(offer.size_bytes, share_bytes, free_bytes), offer.max_request_bytes
            )
            grants[session] = size_bytes, now_us + config.base_timeout_us
            free_bytes -= size_bytes
            yield UploadGrant(session, offer.first_sequence, size_bytes)
