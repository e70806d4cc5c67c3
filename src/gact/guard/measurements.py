"""Reduces a node's exact clock readings to the coarse `Facts` on which the guard decides.

The exact values stay in the registers of a routine. Its item has no round number, so the simulator
records its program once per run, and not for each class of nodes in each round.
"""

from collections.abc import Sequence

from msgspec import Struct

from gact.core.effects import Counters
from gact.core.environment import Environment, Register, RoutineResult
from gact.core.facts import Facts
from gact.core.local import get_maximum, get_minimum
from gact.core.parameters import NodeObservation
from gact.guard import accounting, budgets, hint_ages, waits
from gact.guard.accounting import BalanceChanges
from gact.guard.budgets import Balances
from gact.guard.hints import ReceivedHint
from gact.guard.history import BlockEvents
from gact.guard.intervals import METER, Interval, LocalUsage, Readings, Usage, describe_interval
from gact.guard.policy import Policy
from gact.guard.window import measure_round, resolve_sample

ROUND_TIME_STEP_MS = 50

# Registers of METER.
_EVALUATION_TIME = Register("evaluation_us")
_LONGEST_ROUND = Register("longest_round_us")  # among the certified rounds of this epoch
_PREVIOUS_LONGEST_ROUND = Register("previous_longest_round_us")
# The last evaluation that was not on a QC, or at which the node had not caught up.
_CERTIFIED_SINCE = Register("certified_since_us")

_RECENT_HINT_END = Register("recent_hint_end_us", -1)


class _CoarseValues(Struct, frozen=True, gc=False):
    slow_round_ms: int
    is_pending_too_old: bool
    changes: BalanceChanges


class Measurement(Struct, frozen=True):
    facts: Facts
    is_pending_too_old: bool
    is_session_omitted: bool
    has_recent_hint: bool  # this evaluation has no hint, but may have overtaken a punctual one
    changes: BalanceChanges
    # These are local integers.
    time_us: int
    balances_us: Balances
    previous_entry_us: int  # when the node entered the previous evaluation's round
    previous_timeout_ms: int  # in force since that evaluation


def start_meter(policy: Policy, debts_ms: Counters | None, environment: Environment) -> None:
    """`debts_ms` are those that a restarted node has stored, or None in a new cluster."""
    balances_us = budgets.create_balances(policy)
    if debts_ms is not None:
        balances_us = budgets.restore_balances(policy, debts_ms)
    environment.call_routine(METER, _open_budgets, policy, balances_us)


def measure_interval(
    policy: Policy,
    usage: Usage,
    local_usage: LocalUsage,
    events: BlockEvents,
    observation: NodeObservation,
    has_hints: bool,
    environment: Environment,
) -> Measurement:
    """The usages describe the previous evaluation."""
    excess_wait = 0
    if events.wait_groups is not None and "cost-budget" in policy.enabled_rules:
        excess_wait = waits.measure_excess_wait(
            events.wait_groups, events.wait_counts, policy.group_count, environment
        )
    interval, readings = describe_interval(usage, local_usage, observation, excess_wait)
    coarse, (previous_entry_us, longest_ms, *balances_us), _ = environment.call_routine(
        METER, _close_interval, (policy, interval), readings
    )
    # Outside this range, the backlog does not change the bound on the batch limit.
    backlog_count = get_maximum(observation.backlog_count, 2 * policy.spec.batch_limit_envelope[0])
    backlog_count = get_minimum(backlog_count, 2 * policy.baseline_batch_limit)
    timer_us = get_maximum(readings.timeout_us, readings.baseline_timeout_us)
    if (sample := measure_round(policy.window, observation)) and policy.has_plugins:
        sample = resolve_sample(sample, sample.duration_ms, sample.is_own)
    facts = Facts(
        trigger=observation.trigger,
        round=observation.round,
        leader=observation.leader,
        is_leader_advised=observation.is_leader_advised,
        was_previous_leader_advised=observation.was_previous_leader_advised,
        was_previous_leader_seen=observation.was_previous_leader_seen,
        failed_view_count=observation.failed_view_count,
        has_failed_view_block=observation.has_failed_view_block,
        recent_leaders=observation.recent_leaders,
        committed_height=observation.committed_height,
        has_committed=events.has_committed,
        block_command_count=observation.block_command_count,
        is_block_full=observation.is_block_full,
        was_previous_block_full=observation.was_previous_block_full,
        backlog_count=int(backlog_count) if policy.has_plugins else backlog_count,
        round_sample=sample,
        slow_round_ms=coarse.slow_round_ms,
        longest_round_ms=int(longest_ms) if policy.has_plugins else longest_ms,
        was_abstaining=observation.was_abstaining,
        is_timer_late=observation.trigger == "timeout" != usage.trigger
        and bool(4 * observation.previous_round_us > 5 * timer_us),
        is_view_ended_early=observation.is_timeout_forced
        and bool(2 * observation.previous_round_us < 1000 * usage.baseline_timeout_ms),
    )
    has_recent_hint = not has_hints and observation.time_us <= environment[_RECENT_HINT_END]
    environment[_RECENT_HINT_END] = _RECENT_HINT_END.initial
    return Measurement(
        facts=facts,
        is_pending_too_old=coarse.is_pending_too_old,
        is_session_omitted=events.is_session_omitted,
        has_recent_hint=has_recent_hint,
        changes=coarse.changes,
        time_us=observation.time_us,
        balances_us=Balances(*balances_us),
        previous_entry_us=previous_entry_us,
        previous_timeout_ms=local_usage.timeout_ms,
    )


def match_age_rules(
    policy: Policy,
    usage: Usage,
    measurement: Measurement,
    environment: Environment,
    received: ReceivedHint,
    arrival_us: int,
) -> tuple[str, ...]:
    hint = received.hint
    if hint is None or policy.spec.level == "off":
        return ()
    if hint.observed_round > measurement.facts.round:
        return ("future-round",)
    if usage.round == 0 or hint.call_age_ms > policy.spec.advice_deadline_ms:
        return ("late",)
    # A running node evaluates at each timeout, so only a pause causes a longer wait.
    timer_ms = get_maximum(measurement.previous_timeout_ms, usage.baseline_timeout_ms)
    round_us = 1000 * timer_ms + policy.round_interval_us
    if measurement.time_us - arrival_us > round_us + policy.advice_deadline_us:
        return ("late",)
    earliest_us = arrival_us - (hint.call_delay_ms * 1000 + policy.advice_deadline_us)
    if hint.observed_round == usage.round:
        is_late = measurement.previous_entry_us < earliest_us
    else:
        arguments = (hint.observed_round, earliest_us)
        is_late, _, _ = environment.call_routine(METER, _match_late_rule, policy, arguments)
    return ("late",) if is_late else ()


def record_accepted_hint(
    policy: Policy, arrival_us: int, time_us: int, environment: Environment
) -> None:
    """Set the time until which the next evaluation may overtake a punctual advisor's answer.

    That is one round interval after `arrival_us`, or else `time_us`, and then a grace period.
    """
    end_us = get_maximum(arrival_us + policy.round_interval_us, time_us)
    environment[_RECENT_HINT_END] = end_us + policy.hint_grace_us


def _open_budgets(
    state: None, policy: Policy, arguments: Sequence[int], environment: Environment
) -> RoutineResult:
    accounting.store_balances(policy, Balances(*arguments), environment)
    return state, None, (), ()


def _match_late_rule(
    state: None, policy: Policy, arguments: Sequence[int], environment: Environment
) -> RoutineResult:
    observed_round, earliest_us = arguments
    return state, hint_ages.is_late(policy, observed_round, earliest_us, environment), (), ()


def _close_interval(
    state: None, item: tuple[Policy, Interval], arguments: Sequence[int], environment: Environment
) -> RoutineResult:
    (policy, interval), readings = item, Readings(*arguments)
    now_us, previous_time_us = readings.time_us, environment[_EVALUATION_TIME]
    environment[_EVALUATION_TIME] = now_us
    previous_entry_us = hint_ages.record_evaluation(policy, readings.round, now_us, environment)
    balances_us, changes = accounting.charge_budgets(
        policy, interval, readings, now_us - previous_time_us, environment
    )

    is_certified = interval.trigger == "qc"
    if is_certified and interval.is_next_round:
        elapsed_us = get_minimum(now_us - previous_time_us, policy.slow_round_us)
        waits.record_round(interval.was_leader_advised, elapsed_us, environment)
    if not (is_certified and interval.is_caught_up):
        environment[_CERTIFIED_SINCE] = now_us
    round_us = readings.previous_round_us if is_certified else 0
    if interval.is_new_epoch:
        environment[_PREVIOUS_LONGEST_ROUND] = environment[_LONGEST_ROUND]
        environment[_LONGEST_ROUND] = 0
    environment[_LONGEST_ROUND] = get_maximum(environment[_LONGEST_ROUND], round_us)
    longest_us = get_maximum(environment[_LONGEST_ROUND], environment[_PREVIOUS_LONGEST_ROUND])
    longest_ms = _round_up_ms(get_maximum(longest_us, policy.round_interval_us))
    coarse = _CoarseValues(
        slow_round_ms=int(_round_up_ms(round_us)) if round_us > policy.slow_round_us else 0,
        # Time in failed views is not counted: a dead baseline leader is not the advice's fault.
        is_pending_too_old=readings.oldest_pending_age_us > policy.max_pending_age_us
        and now_us - environment[_CERTIFIED_SINCE] > policy.max_pending_age_us,
        changes=changes,
    )
    return state, coarse, (previous_entry_us, longest_ms, *balances_us), ()


def _round_up_ms(duration_us: int) -> int:
    step_us = ROUND_TIME_STEP_MS * 1000
    return (duration_us + (step_us - 1)) // step_us * ROUND_TIME_STEP_MS
