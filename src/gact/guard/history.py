"""What the guard retains of the committed blocks, which are equal on all nodes."""

from msgspec import Struct
from msgspec.structs import replace

from gact.core.parameters import NodeObservation
from gact.core.views import SPAN_ROUND_COUNT
from gact.guard.intervals import Usage
from gact.guard.omissions import SessionActivity, add_block, count_omitted_blocks, take_omission
from gact.guard.policy import Policy
from gact.guard.waits import Source, WaitHistory, WaitSums, add_block_waits


class BlockHistory(Struct, frozen=True, gc=False):
    sessions: SessionActivity = SessionActivity()
    waits: WaitHistory = WaitHistory()


class BlockEvents(Struct, frozen=True, gc=False):
    """What one evaluation has learned from the blocks."""

    has_committed: bool
    is_session_omitted: bool  # by the advised leader whose view has just ended
    omitted_block_count: int  # that a session, now served, waited after an advised leader
    wait_sums: WaitSums | None  # once per span


def advance_history(
    policy: Policy, history: BlockHistory, usage: Usage, observation: NodeObservation
) -> tuple[BlockHistory, BlockEvents]:
    """`usage` describes the previous evaluation."""
    sessions, waits = history.sessions, history.waits
    has_committed = observation.committed_height > usage.committed_height
    omitted_block_count, is_session_omitted, wait_sums = 0, False, None
    if has_committed:
        sessions = add_block(sessions, observation.block_session_counts)
        omitted_block_count = count_omitted_blocks(sessions)
        waits = add_block_waits(waits, observation, _classify_block(policy, usage, observation))
        if waits.block_round // SPAN_ROUND_COUNT > history.waits.block_round // SPAN_ROUND_COUNT:
            waits, wait_sums = replace(waits, sums=WaitSums()), waits.sums
    if observation.was_previous_leader_advised and policy.views.starts_view(observation.round):
        sessions, is_session_omitted = take_omission(sessions)
    events = BlockEvents(has_committed, is_session_omitted, omitted_block_count, wait_sums)
    return BlockHistory(sessions, waits), events


def _classify_block(policy: Policy, usage: Usage, observation: NodeObservation) -> Source:
    """A leader can claim that any block is full, so an advised one must also be near a limit.

    The window is more than twice the size of the blocks that are certified quickly.
    """
    if not observation.is_block_advised:
        return "excluded" if observation.is_block_full else "baseline"
    has_no_room = observation.is_block_full and (
        2 * observation.block_bytes >= usage.baseline_window_bytes
        or observation.block_command_count > policy.full_block_command_count
    )
    return "excluded" if has_no_room else "advised"
