"""Reduces a node's exact clock readings to the coarse `Facts` on which the guard decides.

The exact values stay in the node's registers, outside the guard's state.
"""

from gact.core.environment import Environment, Register, Table
from gact.core.local import get_maximum, get_minimum
from gact.core.parameters import NodeObservation
from gact.guard.charges import Usage
from gact.guard.facts import ROUND_TIME_STEP_MS, Facts
from gact.guard.hints import ReceivedHint
from gact.guard.history import BlockEvents
from gact.guard.policy import Policy
from gact.guard.window import measure_round

ROUND_TIME_EPOCH_ROUND_COUNT = 8
_HISTORY_CAPACITY = 1025

_LONGEST_ROUND = Register("longest_round_us")  # among the certified rounds of this epoch
_PREVIOUS_LONGEST_ROUND = Register("previous_longest_round_us")
# The last evaluation that was not on a QC, or at which the node had not caught up.
_CERTIFIED_SINCE = Register("certified_since_us")
_RECENT_HINT_END = Register("recent_hint_end_us", -1)
_EVALUATION_COUNT = Register("evaluation_count")
_HISTORY_ROUNDS = Table("evaluation_rounds", _HISTORY_CAPACITY)  # a ring buffer
_HISTORY_TIMES = Table("evaluation_times_us", _HISTORY_CAPACITY)


def measure_facts(
    policy: Policy,
    usage: Usage,
    events: BlockEvents,
    observation: NodeObservation,
    has_hints: bool,
    environment: Environment,
) -> Facts:
    """`usage` describes the previous evaluation."""
    now_us, is_certified = observation.time_us, observation.trigger == "qc"
    round_us = observation.previous_round_us if is_certified else 0
    if not (is_certified and observation.is_caught_up):
        environment[_CERTIFIED_SINCE] = now_us
    epoch_count = ROUND_TIME_EPOCH_ROUND_COUNT
    if observation.round // epoch_count != usage.round // epoch_count:
        environment[_PREVIOUS_LONGEST_ROUND] = environment[_LONGEST_ROUND]
        environment[_LONGEST_ROUND] = 0
    environment[_LONGEST_ROUND] = get_maximum(environment[_LONGEST_ROUND], round_us)
    longest_us = get_maximum(environment[_LONGEST_ROUND], environment[_PREVIOUS_LONGEST_ROUND])
    # Outside this range, the backlog does not change the bound on the batch limit.
    backlog_count = get_maximum(observation.backlog_count, 2 * policy.spec.batch_limit_envelope[0])
    backlog_count = get_minimum(backlog_count, 2 * policy.baseline_batch_limit)
    return Facts(
        trigger=observation.trigger,
        round=observation.round,
        leader=observation.leader,
        is_leader_advised=observation.is_leader_advised,
        was_previous_leader_advised=observation.was_previous_leader_advised,
        was_previous_leader_seen=observation.was_previous_leader_seen,
        failed_view_count=observation.failed_view_count,
        committed_height=observation.committed_height,
        is_block_full=observation.is_block_full,
        backlog_count=int(backlog_count),
        recent_leaders=observation.recent_leaders,
        longest_round_ms=_round_up_ms(get_maximum(longest_us, policy.round_interval_us)),
        slow_round_ms=_round_up_ms(round_us) if round_us > policy.slow_round_us else 0,
        # Time in failed views is not counted: a dead baseline leader is not the advice's fault.
        is_pending_too_old=observation.oldest_pending_age_us > policy.max_pending_age_us
        and now_us - environment[_CERTIFIED_SINCE] > policy.max_pending_age_us,
        has_recent_hint=not has_hints and now_us <= environment[_RECENT_HINT_END],
        has_failed_view_block=observation.has_failed_view_block,
        round_sample=measure_round(policy.window, observation),
        was_previous_block_full=observation.was_previous_block_full,
        is_session_omitted=events.is_session_omitted,
        recent_voters=int.from_bytes(observation.recent_voters, "little"),
    )


def record_evaluation(
    policy: Policy,
    observation: NodeObservation,
    accepted_arrival_us: int | None,
    environment: Environment,
) -> None:
    if accepted_arrival_us is not None:
        environment[_RECENT_HINT_END] = accepted_arrival_us + policy.round_interval_us
    environment[_EVALUATION_COUNT] += 1
    index = environment[_EVALUATION_COUNT] % (policy.history_length + 1)
    environment.store_value(_HISTORY_ROUNDS, index, observation.round)
    environment.store_value(_HISTORY_TIMES, index, observation.time_us)


def match_age_rules(
    policy: Policy,
    received: ReceivedHint,
    arrival_us: int,
    observation: NodeObservation,
    environment: Environment,
) -> tuple[str, ...]:
    hint = received.hint
    if hint is None or policy.spec.level == "off":
        return ()
    if hint.observed_round > observation.round:
        return ("future-round",)
    earliest_us = arrival_us - (hint.call_delay_ms * 1000 + policy.advice_deadline_us)
    return ("late",) if _is_late(policy, hint.observed_round, earliest_us, environment) else ()


def _is_late(
    policy: Policy, observed_round: int, earliest_us: int, environment: Environment
) -> bool:
    """Whether this node's last observation of `observed_round` precedes `earliest_us`.

    A round that the node skipped counts as observed when it entered a later one.
    """
    is_earlier, length = False, policy.history_length + 1
    for age in range(length):
        index = (environment[_EVALUATION_COUNT] - age) % length
        round_number = environment.load_value(_HISTORY_ROUNDS, index)
        if round_number == observed_round > 0:
            return environment.load_value(_HISTORY_TIMES, index) < earliest_us
        if round_number == 0:  # there were fewer evaluations since the start
            break
        if round_number < observed_round:
            return is_earlier
        is_earlier = environment.load_value(_HISTORY_TIMES, index) < earliest_us
    return True


def _round_up_ms(duration_us: int) -> int:
    step_us = ROUND_TIME_STEP_MS * 1000
    return int((duration_us + (step_us - 1)) // step_us) * ROUND_TIME_STEP_MS
