"""The time-independent part of an evaluation: verdicts, mode and parameters from the facts."""

from collections.abc import Callable, Hashable

from msgspec import Struct
from msgspec.structs import replace

from gact.core.facts import Facts
from gact.core.parameters import Parameters
from gact.core.views import get_view
from gact.guard.hints import ReceivedHint
from gact.guard.history import BlockHistory
from gact.guard.intervals import Usage
from gact.guard.measurements import Measurement
from gact.guard.mode import ModeState, advance_mode
from gact.guard.monitor import detect_alarm
from gact.guard.policy import Policy
from gact.guard.records import HintDecision, HintStatus, Mode

MatchRules = Callable[[ReceivedHint], tuple[str, ...]]
"""Returns the names of the envelopes and forbid rules that reject a hint now."""

_UNGUARDED = ModeState("advised", "guard-off")


class OvertakenCall(Struct, frozen=True, gc=False):
    """The latest evaluation was a miss, but its call's answer was not due yet.

    A leader's QC and a TC follow their advisor calls within milliseconds.
    """

    round: int
    streak_count: int  # before the miss


class ControlState(Struct, frozen=True, cache_hash=True, gc=False):
    mode: ModeState = ModeState()
    # Those of `Policy.baselines` and of `Policy.rules`; empty before the first evaluation.
    baseline_states: tuple[Hashable, ...] = ()
    rule_states: tuple[Hashable, ...] = ()
    applied: ReceivedHint | None = None  # the hint in force
    observed_round: int = 0  # the highest among each evaluation's last accepted hint
    usage: Usage = Usage()
    history: BlockHistory = BlockHistory()
    is_timeout_held: bool = False  # a view timed out, and no block has committed since
    overtaken: OvertakenCall | None = None


class Review(Struct, frozen=True, gc=False):
    """The rules' result for the hints of one evaluation."""

    hints: tuple[ReceivedHint, ...]
    rules: tuple[tuple[str, ...], ...]  # per hint, sorted
    accepted_index: int  # of the last accepted hint, or -1
    observed_round: int  # of that hint, or 0
    has_rejection: bool


def advance_baselines(
    policy: Policy, states: tuple[Hashable, ...], facts: Facts
) -> tuple[tuple[Hashable, ...], Parameters]:
    """Each controller gets the result of the one before it as its default."""
    parameters, next_states = policy.default_parameters, []
    for index, baseline in enumerate(policy.baselines):
        state = baseline.advance_state(states[index] if states else baseline.initial_state, facts)
        parameters = replace(parameters, **baseline.get_parameters(state, parameters))
        next_states.append(state)
    return tuple(next_states), parameters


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


def find_overtaken_call(
    state: ControlState, review: Review, measurement: Measurement
) -> OvertakenCall | None:
    if measurement.has_recent_hint and not review.has_rejection:
        return OvertakenCall(state.usage.round, state.mode.streak_count)
    return None


def _retract_overtaken_miss(policy: Policy, state: ControlState, review: Review) -> ModeState:
    """Restore the streak and the miss window if `review` accepts the punctual answer."""
    call = state.overtaken
    if (
        call is not None
        and is_successful(review)
        and any(
            item.hint
            and item.hint.observed_round <= call.round
            and 1000 * item.hint.call_age_ms <= policy.round_interval_us
            for item in review.hints
        )
    ):
        miss_bits = state.mode.miss_bits & ~1
        return replace(state.mode, streak_count=call.streak_count, miss_bits=miss_bits)
    return state.mode


def select_mode(
    policy: Policy, state: ControlState, review: Review, measurement: Measurement
) -> ModeState:
    if policy.spec.level == "off":
        return _UNGUARDED if review.accepted_index >= 0 else state.mode
    was_timeout_shortened = state.usage.timeout_ms < state.usage.baseline_timeout_ms
    alarm = detect_alarm(policy, measurement, was_timeout_shortened)
    is_counted = measurement.facts.trigger == "qc" and review.observed_round > state.observed_round
    mode = _retract_overtaken_miss(policy, state, review)
    return advance_mode(policy.mode_limits, mode, is_successful(review), is_counted, alarm)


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
    previous: Usage,
    facts: Facts,
    parameters: Parameters,
    baseline: Parameters,
    omitted_block_count: int,
) -> Usage:
    is_leader_endorsed = previous.is_leader_endorsed
    if get_view(facts.round) != get_view(previous.round):
        is_leader_endorsed = previous.nominee == facts.leader
    return Usage(
        trigger=facts.trigger,
        round=facts.round,
        committed_height=facts.committed_height,
        timeout_ms=parameters.timeout_ms,
        baseline_timeout_ms=baseline.timeout_ms,
        nominee=parameters.nominee,
        is_leader_advised=facts.is_leader_advised,
        is_leader_endorsed=is_leader_endorsed,
        is_batch_reduced=parameters.batch_limit < baseline.batch_limit,
        has_peers=bool(parameters.peers),
        omitted_block_count=omitted_block_count,
        baseline_window_bytes=baseline.window_bytes,
    )
