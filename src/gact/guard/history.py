"""What the guard retains of the committed blocks.

It sees only the last block at each evaluation, so a node that has committed two at once differs
from the others for a while. The history is therefore the state of a routine of its own.
"""

from collections.abc import Sequence

from msgspec import Struct
from msgspec.structs import replace

from gact.core.environment import Environment, Routine, RoutineResult
from gact.core.parameters import NodeObservation
from gact.core.views import SPAN_ROUND_COUNT
from gact.core.waits import WaitCounts
from gact.guard.intervals import Usage
from gact.guard.omissions import (
    SessionActivity,
    add_block,
    count_omitted_blocks,
    find_absence,
    take_omission,
)
from gact.guard.policy import Policy
from gact.guard.waits import (
    ActiveGroups,
    Source,
    WaitHistory,
    WaitSums,
    add_block_waits,
    split_sums,
)


class BlockHistory(Struct, frozen=True, gc=False):
    sessions: SessionActivity = SessionActivity()
    waits: WaitHistory = WaitHistory()
    recent_busy: tuple[int, ...] = ()  # see `find_absence`
    is_session_absent: bool = False


class BlockEvents(Struct, frozen=True, gc=False):
    """What one evaluation has learned from the blocks."""

    has_committed: bool
    is_session_omitted: bool  # by the advised leader whose view has just ended
    omitted_block_count: int  # that a session, now served, waited after an advised leader
    wait_groups: ActiveGroups | None  # once per span
    wait_counts: Sequence[int] = ()  # of those groups; local integers
    is_session_absent: bool = False  # from the last block


class _Block(Struct, frozen=True, gc=False):
    round: int
    source: Source
    session_counts: bytes
    wait_counts: WaitCounts


_HISTORY = Routine("history", BlockHistory(), has_mailbox=False)


def advance_history(
    policy: Policy,
    usage: Usage,
    window_bytes: int,
    observation: NodeObservation,
    environment: Environment,
) -> BlockEvents:
    """`usage` and the baseline's `window_bytes` are those of the previous evaluation."""
    block = None
    if observation.committed_height > usage.committed_height:
        block = _Block(
            observation.block_round,
            _classify_block(policy, window_bytes, observation),
            observation.block_session_counts,
            observation.block_wait_counts,
        )
    is_new_view = policy.views.starts_view(observation.round)
    item = block, is_new_view and observation.was_previous_leader_advised
    fields, counts, _ = environment.call_routine(_HISTORY, _update_history, item, ())
    is_session_omitted, omitted_block_count, groups, is_absent = fields
    return BlockEvents(
        block is not None, is_session_omitted, omitted_block_count, groups, counts, is_absent
    )


def _update_history(
    history: BlockHistory,
    item: tuple[_Block | None, bool],
    arguments: Sequence[int],
    environment: Environment,
) -> RoutineResult:
    (block, has_advised_view_ended), sessions, waits = item, history.sessions, history.waits
    omitted_block_count, is_session_omitted, groups = 0, False, None
    counts: list[int] = []
    recent_busy, is_absent = history.recent_busy, history.is_session_absent
    if block is not None:
        sessions = add_block(sessions, block.session_counts)
        recent_busy, is_absent = find_absence(recent_busy, sessions)
        is_absent &= block.source != "excluded"  # sessions take turns in full blocks
        omitted_block_count = count_omitted_blocks(sessions)
        waits = add_block_waits(waits, block.round, block.wait_counts, block.source)
        if waits.block_round // SPAN_ROUND_COUNT > history.waits.block_round // SPAN_ROUND_COUNT:
            groups, counts = split_sums(waits.sums)
            waits = replace(waits, sums=WaitSums())
    if has_advised_view_ended:
        sessions, is_session_omitted = take_omission(sessions)
    fields = is_session_omitted, omitted_block_count, groups, is_absent
    return BlockHistory(sessions, waits, recent_busy, is_absent), fields, counts, ()


def _classify_block(policy: Policy, window_bytes: int, observation: NodeObservation) -> Source:
    """A leader can claim that any block is full, so an advised one must also be near a limit.

    The window is more than twice the size of the blocks that are certified quickly.
    """
    if not observation.is_block_advised:
        return "excluded" if observation.is_block_full else "baseline"
    has_no_room = observation.is_block_full and (
        2 * observation.block_bytes >= window_bytes
        or observation.block_command_count > policy.full_block_command_count
    )
    return "excluded" if has_no_room else "advised"
