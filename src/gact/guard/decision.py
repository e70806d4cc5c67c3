"""The one decision point: a function from an observation and the arrived hints to parameters."""

from functools import partial

from gact.core.effects import Counters, Effect, SaveCounters
from gact.core.environment import Environment, Register
from gact.core.hint_words import SLOT_COUNT, Shape
from gact.core.parameters import NodeObservation
from gact.guard import control, measurements, nominees
from gact.guard.budgets import USES
from gact.guard.control import ControlState
from gact.guard.controllers import compute_baseline
from gact.guard.hints import BoundHint, bind_words
from gact.guard.history import advance_history
from gact.guard.intervals import load_usage, store_usage
from gact.guard.limits import (
    Allowance,
    LimitedHint,
    apply_hint,
    limit_advised_leader,
    review_limited_hint,
)
from gact.guard.policy import Policy
from gact.guard.records import Decision, Outcome
from gact.guard.rules import RuleInputs

_HELD_WORDS = [Register(f"held_word_{slot}") for slot in range(SLOT_COUNT)]


def start_guard(policy: Policy, debts_ms: Counters | None, environment: Environment) -> None:
    """`debts_ms` are those that a restarted node has stored, or None in a new cluster."""
    measurements.start_meter(policy, debts_ms, environment)


def evaluate_advice(
    policy: Policy, state: ControlState, observation: NodeObservation, environment: Environment
) -> tuple[ControlState, Decision, list[Effect]]:
    """Decide on the hints that have arrived, without waiting for any.

    The effects precede the decision's record.
    """
    hints, arrivals_us, excess = environment.take_hints()
    local_usage = load_usage(environment)
    events = advance_history(
        policy, state.usage, local_usage.baseline_window_bytes, observation, environment
    )
    measurement = measurements.measure_interval(
        policy, state.usage, local_usage, events, observation, bool(hints), environment
    )
    facts, balances_us = measurement.facts, measurement.balances_us
    nominees.record_failure(policy, observation, environment)

    baseline = compute_baseline(policy, facts, environment)
    rule_states = state.rule_states or tuple([rule.initial_state for _, rule in policy.rules])
    rules = RuleInputs(policy, rule_states, observation, facts, baseline)
    match_age = partial(measurements.match_age_rules, policy, state.usage, measurement, environment)
    age_rules = list(map(match_age, hints, arrivals_us))
    review = control.review_hints(policy, hints, age_rules, excess.count, rules.match_rules)
    is_success = control.is_successful(review)
    if is_success and review.observed_round >= state.usage.round:  # no answer is outstanding
        arrival_us = arrivals_us[review.accepted_index]
        measurements.record_accepted_hint(policy, arrival_us, observation.time_us, environment)

    mode = control.select_mode(policy, state, review, measurement, environment)
    held = state.applied
    if held is not None and review.accepted_index < 0:
        held = bind_words(held, lambda slot: environment[_HELD_WORDS[slot]])
    applied, limits = control.select_hint(held, review, mode.mode, rules.match_rules)
    shape = (applied and applied.shape) or Shape()
    is_timeout_held = facts.trigger in ("timeout", "tc") or (
        state.is_timeout_held and not facts.has_committed
    )
    limited = LimitedHint(baseline, limits)
    if applied is not None and applied.hint is not None:
        has_failed = partial(nominees.has_failed_recently, environment, observation.time_us)
        allowance = Allowance(
            balances_us, observation.recent_voters, has_failed, events.is_session_absent
        )
        limited = apply_hint(
            policy, applied.hint, facts, baseline, is_timeout_held, allowance, shape
        )
        limited = review_limited_hint(applied, limited, rules)

    parameters = limited.parameters
    store_usage(parameters, baseline, environment)
    if isinstance(applied, BoundHint):
        for slot, word in applied.words:
            environment[_HELD_WORDS[slot]] = word
        applied = applied.template
    next_state = ControlState(
        mode,
        rules.advance_states(parameters),
        applied,
        control.build_usage(
            policy, state.usage, facts, parameters, baseline, events.omitted_block_count
        ),
        is_timeout_held,
    )
    min_timeout_ms, min_batch_limit = rules.compute_bounds()
    outcome = Outcome(
        hint_decisions=control.list_hint_decisions(review, mode.mode),
        excess_count=excess.count,
        is_success=is_success,
        mode=mode.mode,
        mode_reason=mode.reason,
        parameters=parameters,
        baseline=baseline,
        limits=limited.limits,
        min_batch_limit=min_batch_limit,
        silent_nodes=limited.silent_nodes,
        excess_packs=excess.packs,
    )
    uses, debts_ms = measurement.changes.traced_uses, measurement.changes.debts_ms
    traced_balances = tuple([(use, balances_us[USES.index(use)]) for use in uses])
    decision = Decision(
        observation,
        arrivals_us,
        outcome,
        limit_advised_leader(policy, facts, parameters),
        min_timeout_ms,
        traced_balances,
        tuple([hint.get_words() for hint in hints]),
        shape.number_names,
    )
    return next_state, decision, [] if debts_ms is None else [SaveCounters(debts_ms)]
