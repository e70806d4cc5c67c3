"""Measures the time that advice may have cost between two evaluations of one node.

A node also pays for losses that other nodes' advice can cause. Otherwise an advisor could spend
the budgets of one small group of nodes after another.
"""

from msgspec import Struct

from gact.core.local import get_maximum, get_minimum
from gact.guard.budgets import Charge
from gact.guard.intervals import Interval, Readings
from gact.guard.policy import Policy
from gact.guard.waits import SCALE

_MEAN_ROUND_COUNT = 64  # the time constant of the baseline leaders' mean round time
LEADER_MARGIN_PERCENT = 1


class LeaderPace(Struct, frozen=True, gc=False):
    """Exact per-node counters that compare advised leaders with baseline leaders."""

    baseline_round_us: int = 0  # moving mean of the baseline leaders' certified rounds
    baseline_round_count: int = 0  # in that mean, up to _MEAN_ROUND_COUNT
    excess_us: int = 0  # of advised leaders over that mean, not yet charged


def list_charges(
    policy: Policy, interval: Interval, readings: Readings, pace: LeaderPace, elapsed_us: int
) -> tuple[list[Charge], LeaderPace]:
    """Return the charges above zero."""
    charges: list[Charge] = []
    # Time beyond the timer is a pause of this node, and time before the round's start is pacing.
    waited_us = get_minimum(elapsed_us, readings.previous_round_us or elapsed_us)
    timeout_us, baseline_us = readings.timeout_us, readings.baseline_timeout_us
    waited_us = get_minimum(waited_us, get_maximum(timeout_us, baseline_us))
    paced_us = get_maximum(waited_us, policy.round_interval_us)

    if waited_us > baseline_us:  # the timeout was extended
        charges.append(Charge("longer-timeout", waited_us - baseline_us, True))
    elif interval.previous_trigger == "timeout":  # the certificate waits for longer timeouts
        charges.append(Charge("longer-timeout", waited_us, False))

    if interval.trigger != "qc":
        if interval.previous_trigger != "timeout":
            charges += _list_failure_charges(interval, readings, waited_us)
    else:
        if interval.is_next_round:
            pace, lost_us = _advance_pace(policy, pace, interval.was_leader_advised, waited_us)
            charges.append(Charge("leader", lost_us, interval.was_leader_endorsed))
        if interval.is_block_missing and interval.was_advised_commit_due:
            charges.append(Charge("leader", paced_us, interval.was_endorsed_commit_due))
        if interval.is_block_missing and readings.had_peers and interval.previous_trigger == "qc":
            charges.append(Charge("peers", waited_us, True))

    if interval.has_committed_full_block:
        charges.append(Charge("batch-limit", paced_us, bool(readings.was_batch_reduced)))
    charges.append(Charge("leader", interval.omitted_block_count * policy.round_interval_us, False))
    if readings.excess_wait:  # only advice causes it, and the blocks show it to every node
        round_us = get_maximum(pace.baseline_round_us, policy.round_interval_us)
        charges.append(Charge("leader", readings.excess_wait * round_us // SCALE, True))
    return [charge for charge in charges if charge.lost_us > 0], pace


def _list_failure_charges(interval: Interval, readings: Readings, waited_us: int) -> list[Charge]:
    charges = []
    timeout_us, baseline_us = readings.timeout_us, readings.baseline_timeout_us
    if interval.was_leader_seen and (interval.is_timeout_forced or timeout_us != baseline_us):
        charges.append(Charge("shorter-timeout", waited_us, timeout_us < baseline_us))
    if interval.was_leader_advised:
        # A signal shortens the wait, and must not buy further failures.
        lost_us = get_maximum(waited_us, baseline_us)
        charges.append(Charge("leader", lost_us, interval.was_leader_endorsed))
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
