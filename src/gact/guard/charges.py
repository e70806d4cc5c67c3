"""Measures the time that advice may have cost between two evaluations of one node.

A node also pays for losses that other nodes' advice can cause. Otherwise an advisor could spend
the budgets of one small group of nodes after another.
"""

from msgspec import Struct

from gact.core.local import get_maximum, get_minimum
from gact.core.parameters import NodeObservation, Trigger
from gact.guard.budgets import Charge
from gact.guard.policy import Policy

_MEAN_ROUND_COUNT = 64  # the time constant of the baseline leaders' mean round time
LEADER_MARGIN_PERCENT = 1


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


class LeaderPace(Struct, frozen=True, gc=False):
    """Exact per-node counters that compare advised leaders with baseline leaders."""

    baseline_round_us: int = 0  # moving mean of the baseline leaders' certified rounds
    baseline_round_count: int = 0  # in that mean, up to _MEAN_ROUND_COUNT
    excess_us: int = 0  # of advised leaders over that mean, not yet charged


def list_charges(
    policy: Policy, usage: Usage, pace: LeaderPace, observation: NodeObservation, elapsed_us: int
) -> tuple[list[Charge], LeaderPace]:
    """`elapsed_us` is the time since the evaluation that `usage` describes."""
    charges: list[Charge] = []
    trigger = observation.trigger
    baseline_us, timeout_us = usage.baseline_timeout_ms * 1000, usage.timeout_ms * 1000
    # Time beyond the timer is a pause of this node, and time before the round's start is pacing.
    waited_us = get_minimum(elapsed_us, observation.previous_round_us or elapsed_us)
    waited_us = get_minimum(waited_us, max(timeout_us, baseline_us))

    if timeout_us > baseline_us and waited_us > baseline_us:
        charges.append(Charge("longer-timeout", waited_us - baseline_us, True))
    elif usage.trigger == "timeout":  # the certificate waits for nodes with longer timeouts
        charges.append(Charge("longer-timeout", waited_us, False))

    if trigger != "qc":
        if usage.trigger != "timeout":
            charges += _list_failure_charges(usage, observation, waited_us)
    else:
        if observation.round == usage.round + 1:
            pace, lost_us = _advance_pace(policy, pace, usage.is_leader_advised, waited_us)
            if usage.is_leader_advised:
                charges.append(Charge("leader", lost_us, usage.is_leader_endorsed))
        is_block_missing = observation.committed_height == usage.committed_height
        if is_block_missing and usage.has_peers and usage.trigger == "qc":
            charges.append(Charge("peers", waited_us, True))

    if observation.is_block_full and observation.committed_height > usage.committed_height:
        lost_us = get_maximum(waited_us, policy.round_interval_us)
        charges.append(Charge("batch-limit", lost_us, usage.is_batch_reduced))
    if usage.omitted_block_count:
        lost_us = usage.omitted_block_count * policy.round_interval_us
        charges.append(Charge("leader", lost_us, False))
    return charges, pace


def _list_failure_charges(
    usage: Usage, observation: NodeObservation, waited_us: int
) -> list[Charge]:
    charges = []
    is_timeout_advised = usage.timeout_ms != usage.baseline_timeout_ms
    if observation.was_previous_leader_seen and (
        is_timeout_advised or observation.is_timeout_forced
    ):
        is_shortened = usage.timeout_ms < usage.baseline_timeout_ms
        charges.append(Charge("shorter-timeout", waited_us, is_shortened))
    if usage.is_leader_advised:
        charges.append(Charge("leader", waited_us, usage.is_leader_endorsed))
    return charges


def _advance_pace(
    policy: Policy, pace: LeaderPace, is_leader_advised: bool, round_us: int
) -> tuple[LeaderPace, int]:
    """Account for one certified round, and return the time that its leader has lost.

    Late headers make a view's first round long and its last one short, so a short round earns
    nothing. Up to one round interval of excess is carried uncharged, so that leaders above and
    below the mean cancel out.
    """
    round_us = get_maximum(round_us, policy.round_interval_us)
    mean_us = pace.baseline_round_us or round_us
    if not is_leader_advised:
        count = get_minimum(pace.baseline_round_count + 1, _MEAN_ROUND_COUNT)
        return LeaderPace(mean_us + (round_us - mean_us) // count, count, pace.excess_us), 0
    excess_us = pace.excess_us + round_us - mean_us * (100 + LEADER_MARGIN_PERCENT) // 100
    lost_us = get_maximum(excess_us - policy.round_interval_us, round_us - policy.slow_round_us)
    lost_us = get_maximum(lost_us, 0)
    return LeaderPace(
        pace.baseline_round_us, pace.baseline_round_count, get_maximum(excess_us - lost_us, 0)
    ), lost_us
