"""The part of an observation that the rules and the baseline controller read."""

from msgspec import Struct

from gact.core.parameters import Trigger
from gact.guard.window import RoundSample

ROUND_TIME_STEP_MS = 50


class Facts(Struct, frozen=True, gc=False):
    """Every value is plain, so a function of the facts needs no knowledge of local integers.

    Durations are rounded up to a step, so most nodes have equal facts.
    """

    trigger: Trigger
    round: int
    leader: int
    is_leader_advised: bool
    was_previous_leader_advised: bool
    was_previous_leader_seen: bool
    failed_view_count: int
    committed_height: int
    is_block_full: bool
    backlog_count: int
    recent_leaders: tuple[int, ...]
    slow_round_ms: int  # the previous round if it was certified and slow, else 0
    is_pending_too_old: bool
    has_recent_hint: bool  # an earlier evaluation accepted a hint of the last round interval
    has_failed_view_block: bool = False
    round_sample: RoundSample | None = None
    was_previous_block_full: bool = False
    is_session_omitted: bool = False
    recent_voters: int = 0  # a bit per node
