"""The time-independent part of an evaluation: verdicts, mode and parameters from the facts."""

from collections.abc import Callable, Hashable

from msgspec import Struct

from gact.core.environment import Environment, Register
from gact.core.facts import Facts
from gact.core.local import flag_less, get_maximum
from gact.core.parameters import Parameters
from gact.guard.hints import ReceivedHint
from gact.guard.intervals import Usage
from gact.guard.measurements import Measurement
from gact.guard.mode import STREAK_COUNT, ModeState, advance_mode, retract_miss
from gact.guard.monitor import detect_alarm
from gact.guard.policy import Policy
from gact.guard.records import HintDecision, HintStatus, Mode

MatchRules = Callable[[ReceivedHint], tuple[str, ...]]
"""Returns the names of the envelopes and forbid rules that reject a hint now."""

_UNGUARDED = ModeState("advised", "guard-off")
_OBSERVED_ROUND = Register("observed_round")  # the highest of each evaluation's last accepted hint
_OVERTAKEN_ROUND = Register("overtaken_round", -1)  # of the call, if the latest miss overtook one
_OVERTAKEN_STREAK_COUNT = Register("overtaken_streak_count")  # before that miss


class ControlState(Struct, frozen=True, cache_hash=True, gc=False):
    mode: ModeState = ModeState()
    rule_states: tuple[Hashable, ...] = ()  # of `Policy.rules`; empty before the first evaluation
    applied: ReceivedHint | None = None  # the hint in force, or its template
    usage: Usage = Usage()
    is_timeout_held: bool = False  # a view timed out, and no block has committed since


class Review(Struct, frozen=True, gc=False):
    """The rules' result for the hints of one evaluation."""

    hints: tuple[ReceivedHint, ...]
    rules: tuple[tuple[str, ...], ...]  # per hint, sorted
    accepted_index: int  # of the last accepted hint, or -1
    observed_round: int  # of that hint, or 0
    has_rejection: bool


def review_hints(
    policy: Policy,
    hints: tuple[ReceivedHint, ...],
    age_rules: list[tuple[str, ...]],
    excess_count: int,
    match_rules: MatchRules,
) -> Review:
    is_flood = excess_count > 0 or len(hints) > policy.spec.max_hint_count
    rate_rules = ("rate",) if is_flood and policy.spec.level != "off" else ()
    rules = tuple(
        [
            tuple(sorted({*names, *rate_rules, *match_rules(hint)}))
            for hint, names in zip(hints, age_rules, strict=True)
        ]
    )
    index = max([index for index, names in enumerate(rules) if not names], default=-1)
    accepted = hints[index].hint if index >= 0 else None
    observed_round = 0 if accepted is None else accepted.observed_round
    return Review(hints, rules, index, observed_round, any(rules) or bool(rate_rules))


def is_successful(review: Review) -> bool:
    return not review.has_rejection and review.accepted_index >= 0


def _retract_overtaken_miss(
    policy: Policy, review: Review, measurement: Measurement, usage: Usage, environment: Environment
) -> None:
    """Restore the streak and the miss window if `review` accepts an overtaken, punctual answer.

    A leader's QC and a TC follow their advisor calls within milliseconds. Such an evaluation is a
    miss, although its call's answer is not due yet.
    """
    call_round = environment[_OVERTAKEN_ROUND]
    if (
        is_successful(review)
        and call_round != _OVERTAKEN_ROUND.initial
        and any(
            item.hint
            and item.hint.observed_round <= call_round
            and 1000 * item.hint.call_age_ms <= policy.round_interval_us
            for item in review.hints
        )
    ):
        retract_miss(environment[_OVERTAKEN_STREAK_COUNT], environment)
    environment[_OVERTAKEN_ROUND] = _OVERTAKEN_ROUND.initial
    if measurement.has_recent_hint and not review.has_rejection:
        environment[_OVERTAKEN_ROUND] = usage.round
        environment[_OVERTAKEN_STREAK_COUNT] = environment[STREAK_COUNT]


def select_mode(
    policy: Policy,
    state: ControlState,
    review: Review,
    measurement: Measurement,
    environment: Environment,
) -> ModeState:
    if policy.spec.level == "off":
        return _UNGUARDED if review.accepted_index >= 0 else state.mode
    was_shortened = flag_less(measurement.previous_timeout_ms, state.usage.baseline_timeout_ms)
    alarm = detect_alarm(policy, measurement, was_shortened)
    highest_round = environment[_OBSERVED_ROUND]
    environment[_OBSERVED_ROUND] = get_maximum(highest_round, review.observed_round)
    is_new = flag_less(highest_round, review.observed_round)
    is_counted = is_new if measurement.facts.trigger == "qc" else 0
    _retract_overtaken_miss(policy, review, measurement, state.usage, environment)
    is_success = is_successful(review)
    return advance_mode(policy.mode_limits, state.mode, is_success, is_counted, alarm, environment)


def select_hint(
    held: ReceivedHint | None, review: Review, mode: Mode, match_rules: MatchRules
) -> tuple[ReceivedHint | None, tuple[str, ...]]:
    """Return the hint in force, and the limit that has dropped the `held` one, if any."""
    if mode == "baseline":
        return None, ()
    if review.accepted_index >= 0:
        return review.hints[review.accepted_index], ()
    if held is not None and match_rules(held):
        return None, ("held-hint-forbidden",)
    return held, ()


def list_hint_decisions(review: Review, mode: Mode) -> tuple[HintDecision, ...]:
    statuses: list[HintStatus] = ["rejected" if names else "superseded" for names in review.rules]
    if review.accepted_index >= 0:
        statuses[review.accepted_index] = "applied" if mode == "advised" else "shadow_accepted"
    raws = [hint.get_traced_bytes() for hint in review.hints]
    return tuple(map(HintDecision, raws, statuses, review.rules))


def build_usage(
    policy: Policy,
    previous: Usage,
    facts: Facts,
    parameters: Parameters,
    baseline: Parameters,
    omitted_block_count: int,
) -> Usage:
    is_leader_endorsed = previous.is_leader_endorsed
    if policy.views.get_view(facts.round) != policy.views.get_view(previous.round):
        is_leader_endorsed = previous.nominee == facts.leader
    is_commit_due = (
        policy.views.round_count == 1
        and (facts.trigger, facts.round) == ("qc", previous.round + 1)
        and previous.is_leader_advised
    )
    return Usage(
        trigger=facts.trigger,
        round=facts.round,
        committed_height=facts.committed_height,
        baseline_timeout_ms=baseline.timeout_ms,
        nominee=parameters.nominee,
        is_leader_advised=facts.is_leader_advised,
        is_leader_endorsed=is_leader_endorsed,
        omitted_block_count=omitted_block_count,
        is_advised_commit_due=is_commit_due,
        is_endorsed_commit_due=is_commit_due and previous.is_leader_endorsed,
    )
