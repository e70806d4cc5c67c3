"""What a forbid rule and a baseline controller read. The trace determines every value."""

from msgspec import Struct

from gact.core.parameters import Trigger


class RoundSample(Struct, frozen=True, gc=False):
    """A round whose header arrived and that has ended, in steps on which most nodes agree."""

    size_step: int  # of the block, in quarter octaves from 2 KiB
    duration_ms: int  # 0 if the round ended in a TC
    leader: int
    index: int  # of a certified round within its view
    is_own: int  # true if this node led the round, and the round was not fast


class Facts(Struct, frozen=True, kw_only=True, gc=False):
    """Durations are rounded up to a step, so most nodes have equal facts."""

    trigger: Trigger
    round: int
    leader: int
    is_leader_advised: bool
    was_previous_leader_advised: bool
    was_previous_leader_seen: bool
    failed_view_count: int
    has_failed_view_block: bool
    recent_leaders: tuple[int, ...]
    committed_height: int
    has_committed: bool  # since the previous evaluation
    block_command_count: int  # of the last committed block
    is_block_full: bool
    was_previous_block_full: bool
    backlog_count: int  # from twice the lowest batch limit to twice the policy's baseline one
    round_sample: RoundSample | None
    slow_round_ms: int  # the previous round if it was certified and slow, else 0
    # Among recent certified rounds, and at least the round interval. It, `backlog_count` and two
    # fields of `round_sample` differ between nodes, so they stay local integers unless the guard
    # has a plug-in. The rest is plain.
    longest_round_ms: int
    # For "timeout": other nodes ended the view before half of the baseline timeout had passed.
    is_view_ended_early: bool = False
    # For a round's first "timeout": the node ran over a quarter of its timeout late.
    is_timer_late: bool = False
    was_abstaining: bool = False  # in the previous round, after a restart
