"""The whole interface between consensus and the guard: observations out, parameters in."""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct

from gact.core.structs import add_hint_attributes, list_trace_attributes
from gact.core.waits import WaitCounts

UNLIMITED_BYTES = 1 << 40
VOTER_ROUND_COUNT = 8
"""A QC has only the first votes, so absence from a few means nothing."""

Trigger = Literal["start", "qc", "tc", "timeout"]
"""The node started, entered a round on a QC or a TC, or its round timer fired (it then rearms)."""


PEER_DELAY_COUNT = 4
NO_DELAY = -1
_PEER_RADIX = 1 << 16


def encode_peer_delay(peer: int, delay_us: int) -> int:
    return delay_us * _PEER_RADIX + peer


def decode_peer_delays(values: Iterable[int]) -> tuple[tuple[int, int], ...]:
    """Return the peer and the response time in microseconds of each value but NO_DELAY."""
    return tuple([(value % _PEER_RADIX, value // _PEER_RADIX) for value in values if value >= 0])


class LeaderOutcome(Struct, frozen=True, array_like=True, gc=False):
    view: int
    leader: int
    was_advised: bool
    has_failed: bool  # the view ended in a TC
    duration_us: int


class NodeObservation(Struct, frozen=True, cache_hash=True, array_like=True, gc=False):
    """What one node knows at one guard evaluation.

    The "previous" round is the one that the node just left or, for "timeout", is still in.
    """

    node: int
    time_us: int
    trigger: Trigger
    round: int
    leader: int
    is_leader_advised: bool  # a QC named the leader, instead of the baseline order
    previous_leader: int
    was_previous_leader_advised: bool
    was_previous_leader_seen: bool  # a header of the previous round's view arrived
    previous_round_us: int  # 0 if the node skipped rounds or just started
    failed_view_count: int  # consecutive views before this one that ended with no new QC
    is_caught_up: bool
    committed_height: int
    committed_command_count: int  # in the whole log
    block_command_count: int  # of the last committed block
    block_bytes: int
    is_block_full: bool
    backlog_count: int  # commands in this node's mempool that are not committed
    oldest_pending_age_us: int  # the longest that a session with such commands has not advanced
    recent_leaders: tuple[int, ...]  # from the chain, so equal on all nodes within a view
    voters: bytes  # the signer bitmap of the highest QC
    leader_outcome: LeaderOutcome | None  # of the previous view, at the entry to the next one
    peer_delays: tuple[int, ...]  # of the last PEER_DELAY_COUNT fetches; see `encode_peer_delay`
    block_session_counts: bytes = b""  # commands per session in the last committed block, up to 255
    has_failed_view_block: bool = False  # for "tc": the node holds a block of the view that it left
    previous_block_bytes: int = -1  # claimed by the previous round's header; -1 if none arrived
    was_previous_block_full: bool = False
    is_timeout_forced: bool = False  # for "timeout": a quorum's signals ended the round, no timer
    block_round: int = 0  # of the last committed block
    is_block_advised: bool = False  # its proposer is not the baseline leader of its view
    block_wait_counts: WaitCounts = ()
    recent_voters: bytes = b""  # the signers of the known QCs of the last VOTER_ROUND_COUNT rounds
    was_abstaining: bool = False  # in the previous round, after a restart


@add_hint_attributes(lambda field: list_trace_attributes(field)[:1])
class Parameters(Struct, frozen=True, gc=False):
    """The values in force until the next evaluation. Only the guard constructs them.

    Consensus is safe under any integers here, and ignores ids that are not members.
    """

    timeout_ms: int
    batch_limit: int
    nominee: int  # for the next view, or NO_NODE
    peers: tuple[int, ...]
    window_bytes: int = UNLIMITED_BYTES  # a block of more than one request is at most this large
    # If positive, it ends the view instead of `timeout_ms`. A shorter `timeout_ms` then only causes
    # a signal, and a longer one limits how far the leader's heartbeats extend the round.
    binding_timeout_ms: int = 0
    # If positive, the node signals after it at the latest. The traced round times determine it.
    signal_timeout_ms: int = 0
