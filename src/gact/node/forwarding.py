"""Passes the requests of sessions that ask for it on to the leaders, as a session would.

The node sends a part unasked and offers the rest. journal/home-nodes.md has the measurements.
"""

from collections.abc import Iterator

import numpy as np

from gact.arrays import IntArray
from gact.core.config import NO_NODE, ClusterConfig
from gact.core.effects import Effect, Send
from gact.core.environment import NEVER, Environment, Slot
from gact.core.local import read_exact
from gact.core.local_parameters import WINDOW_BYTES, load_nominee
from gact.node import subscription_row
from gact.node.inputs import Submissions
from gact.replication.mempool import submit_row
from gact.replication.mempool.requests import load_mempool
from gact.replication.mempool.unsolicited import (
    MIN_UNSOLICITED_BYTES,
    compute_total_unsolicited_bytes,
    is_slow_start_costly,
)
from gact.replication.messages.clients import MAX_SUBMIT_REQUEST_COUNT, Forward
from gact.replication.replica import ReplicaState
from gact.replication.shared import SharedWork
from gact.state import head_row
from gact.state.heads import view_heads
from gact.state.request_row import SEQUENCE, SESSION, SIZE_BYTES
from gact.state.requests import RequestTable

_WINDOW_COUNT = 3  # two blocks follow this node's tip, and the leader collects a third
_MAX_FAILED_BYTES = 4 << 20
_FAILURE_SHIFT = 3

# By node: the view for which it gets requests, and the last sequence of each session that it got.
_SENT: Slot[dict[int, tuple[int, IntArray]] | None] = Slot("forwarded_sequences", None)


def forward_requests(
    shared: SharedWork,
    replica: ReplicaState,
    environment: Environment,
    subscriptions: IntArray,
    granted_bytes: int | None = None,
) -> list[Effect]:
    """Send what the leaders lack of the requests above the tip. The leader has granted bytes."""
    config, mempool, entry = shared.config, load_mempool(environment), replica.entry
    requests = mempool.select_requests(np.arange(len(mempool.order)))
    sessions, sequences, sizes = requests.rows[:, [SESSION, SEQUENCE, SIZE_BYTES]].T
    ranks = sequences - view_heads(replica.tree.tip.head_rows)[sessions, head_row.SEQUENCE]
    is_forwarded = subscriptions[sessions, subscription_row.FORWARDING] > 0
    # No leader could propose a request after a gap. The sessions take turns.
    indexes = np.flatnonzero(is_forwarded & (ranks > 0) & (mempool.advanced_us[sessions] < NEVER))
    indexes = indexes[ranks[indexes].argsort(kind="stable")]
    max_bytes = _compute_max_bytes(config, replica, environment)
    indexes = indexes[: max(sizes[indexes].cumsum().searchsorted(max_bytes, "right"), 1)]
    has_group = bool(subscriptions[sessions[indexes], subscription_row.GROUP].any())
    block_bytes = replica.tree.tip.header.payload_bytes
    total_bytes = compute_total_unsolicited_bytes(config, block_bytes, has_group)
    share = np.count_nonzero(subscriptions[:, subscription_row.FORWARDING]) / config.session_count
    unasked_bytes = max(int(total_bytes * share), MIN_UNSOLICITED_BYTES)
    stored, sent, effects = environment.load_slot(_SENT) or {}, {}, list[Effect]()
    for node, view in _list_leaders(shared, replica, environment).items():
        stored_view, last_sequences = stored.get(node, (0, None))
        if last_sequences is None or stored_view < entry.view:
            last_sequences = np.zeros(config.session_count, np.int64)
        is_sent = sequences[indexes] <= last_sequences[sessions[indexes]]
        unsent, free_bytes = indexes[~is_sent], unasked_bytes - sizes[indexes[is_sent]].sum()
        ends_upload = granted_bytes is not None and node == entry.leader
        if ends_upload:
            free_bytes = max(granted_bytes or 0, sizes[unsent[:1]].sum())
        count = int(sizes[unsent].cumsum().searchsorted(free_bytes, "right"))
        selected, last_sequences = np.sort(unsent[:count]), last_sequences.copy()
        np.maximum.at(last_sequences, sessions[selected], sequences[selected])
        sent[node] = view, last_sequences
        offered = sizes[unsent[count:] if node == entry.leader else unsent[:0]]
        if count or ends_upload or len(offered):
            *parts, last_part = [
                shared.validator.content.export_requests(requests.select_rows(part))
                for part in _split_messages(selected, sizes, config.max_block_bytes)
            ]
            offer = int(offered.sum()), int(offered.max(initial=0)), ends_upload
            effects += [Send(node, Forward(part)) for part in parts]
            effects.append(Send(node, Forward(last_part, *offer)))
    environment.store_slot(_SENT, sent if len(indexes) else None)
    return effects


def _split_messages(indexes: IntArray, sizes: IntArray, max_bytes: int) -> Iterator[IntArray]:
    """Yield at least one part of `indexes`. Only a single request can exceed `max_bytes`."""
    while True:
        totals = sizes[indexes[:MAX_SUBMIT_REQUEST_COUNT]].cumsum()
        part, indexes = np.split(indexes, [int(totals.searchsorted(max_bytes, "right")) or 1])
        yield part
        if not len(indexes):
            return


def _compute_max_bytes(
    config: ClusterConfig, replica: ReplicaState, environment: Environment
) -> int:
    """Return how much one leader is sent or offered. This node's later blocks wait behind it.

    The congestion window follows what the connections carry. Each new leader is sent the backlog
    again, which may be why views fail.
    """
    max_bytes = _WINDOW_COUNT * min(read_exact(environment[WINDOW_BYTES]), config.max_block_bytes)
    failure_count = replica.entry.view - config.views.get_view(replica.tree.tip.round + 1)
    if failure_count > 0:
        return min(max_bytes, _MAX_FAILED_BYTES) >> _FAILURE_SHIFT * failure_count
    return max_bytes


def _list_leaders(
    shared: SharedWork, replica: ReplicaState, environment: Environment
) -> dict[int, int]:
    """Return the other nodes that get requests now, with the views in which they may lead."""
    entry, views = replica.entry, {}
    if is_slow_start_costly(shared.config):
        nodes = shared.schedule.get_baseline_leader(entry.view + 1), load_nominee(environment)
        views = {node: entry.view + 1 for node in nodes if node != NO_NODE}
    views = {entry.leader: entry.view} | views
    views.pop(read_exact(environment.node_id), None)
    return views


def tabulate_forward(shared: SharedWork, message: Forward, tip_heads: bytes) -> Submissions | None:
    """Return a submit per session for the requests above the tip, or None if any is invalid."""
    validator = shared.validator
    requests: RequestTable = validator.content.tabulate_requests(message.requests)
    sessions, sequences = requests.rows[:, SESSION], requests.rows[:, SEQUENCE]
    if not validator.are_legal_requests(requests) or (np.diff(sessions) < 0).any():
        return None
    indexes = np.flatnonzero(sequences > view_heads(tip_heads)[sessions, head_row.SEQUENCE])
    if validator.find_forged_request(requests, indexes) >= 0:
        return None
    owners, starts, counts = np.unique(sessions[indexes], return_index=True, return_counts=True)
    submits = np.zeros((len(owners), submit_row.WIDTH), np.int64)
    submits[:, submit_row.SESSION], submits[:, submit_row.FIRST_REQUEST] = owners, starts
    submits[:, submit_row.REQUEST_COUNT] = counts
    # The sender's tip may be ahead of this node's.
    submits[:, submit_row.ACKNOWLEDGED_SEQUENCE] = sequences[indexes[starts]] - 1
    return Submissions(submits, requests.select_rows(indexes))
