"""The interval between two evaluations of one node, described with no round number or height."""

from typing import NamedTuple

from msgspec import Struct

from gact.core.environment import Routine
from gact.core.parameters import NodeObservation, Trigger

ROUND_TIME_EPOCH_ROUND_COUNT = 8
METER = Routine("meter")
"""Its registers hold all that the guard measures over time."""


class Usage(Struct, frozen=True, gc=False):
    """What the previous evaluation saw and put in force."""

    trigger: Trigger = "start"
    round: int = 0
    committed_height: int = 0
    timeout_ms: int = 0
    baseline_timeout_ms: int = 0
    nominee: int = -1
    is_leader_advised: bool = False
    is_leader_endorsed: bool = False  # by this node
    is_batch_reduced: bool = False
    has_peers: bool = False
    omitted_block_count: int = 0  # that a session, now served, waited after an advised leader
    baseline_window_bytes: int = 0


class Interval(Struct, frozen=True, gc=False):
    """Few values of it occur in a run, so the simulator records its accounting once for each."""

    previous_trigger: Trigger
    trigger: Trigger
    is_next_round: bool
    is_new_epoch: bool  # of ROUND_TIME_EPOCH_ROUND_COUNT rounds
    is_caught_up: bool
    is_block_missing: bool  # the committed height has not changed
    has_committed_full_block: bool
    was_leader_advised: bool
    was_leader_endorsed: bool
    was_leader_seen: bool
    was_timeout_shortened: bool
    was_timeout_extended: bool
    is_timeout_forced: bool
    was_batch_reduced: bool
    had_peers: bool
    omitted_block_count: int


class Readings(NamedTuple):
    """The interval's integers that differ between nodes or between rounds."""

    time_us: int
    round: int
    previous_round_us: int
    oldest_pending_age_us: int
    baseline_timeout_us: int  # at the interval's start
    timer_us: int  # the larger of that and the timeout in force
    excess_wait: int  # the result of `measure_excess_wait`, or 0


def describe_interval(
    usage: Usage, observation: NodeObservation, excess_wait: int
) -> tuple[Interval, Readings]:
    epoch_count = ROUND_TIME_EPOCH_ROUND_COUNT
    interval = Interval(
        previous_trigger=usage.trigger,
        trigger=observation.trigger,
        is_next_round=observation.round == usage.round + 1,
        is_new_epoch=observation.round // epoch_count != usage.round // epoch_count,
        is_caught_up=observation.is_caught_up,
        is_block_missing=observation.committed_height == usage.committed_height,
        has_committed_full_block=observation.is_block_full
        and observation.committed_height > usage.committed_height,
        was_leader_advised=usage.is_leader_advised,
        was_leader_endorsed=usage.is_leader_endorsed,
        was_leader_seen=observation.was_previous_leader_seen,
        was_timeout_shortened=usage.timeout_ms < usage.baseline_timeout_ms,
        was_timeout_extended=usage.timeout_ms > usage.baseline_timeout_ms,
        is_timeout_forced=observation.is_timeout_forced,
        was_batch_reduced=usage.is_batch_reduced,
        had_peers=usage.has_peers,
        omitted_block_count=usage.omitted_block_count,
    )
    readings = Readings(
        observation.time_us,
        observation.round,
        observation.previous_round_us,
        observation.oldest_pending_age_us,
        1000 * usage.baseline_timeout_ms,
        1000 * max(usage.timeout_ms, usage.baseline_timeout_ms),
        excess_wait,
    )
    return interval, readings
