"""The one decision point: a function from an observation and the arrived hints to parameters."""

from functools import partial

from gact.core.effects import Counters, Effect
from gact.core.environment import Environment
from gact.core.parameters import NodeObservation
from gact.guard import accounting, control, measurements, nominees, rules
from gact.guard.baseline import advance_baseline, get_baseline_parameters
from gact.guard.control import ControlState
from gact.guard.history import advance_history
from gact.guard.limits import Allowance, LimitedHint, apply_hint
from gact.guard.policy import Policy
from gact.guard.records import Decision, Outcome


def start_guard(policy: Policy, debts_ms: Counters | None, environment: Environment) -> None:
    """`debts_ms` are those that a restarted node has stored, or None in a new cluster."""
    accounting.open_budgets(policy, debts_ms, environment)


def evaluate_advice(
    policy: Policy, state: ControlState, observation: NodeObservation, environment: Environment
) -> tuple[ControlState, Decision, list[Effect]]:
    """Decide on the hints that have arrived, without waiting for any.

    The effects precede the decision's record.
    """
    hints, arrivals_us, excess_count = environment.take_hints()
    history, events = advance_history(policy, state.history, state.usage, observation)
    balances_us, traced_balances, effects = accounting.charge_budgets(
        policy, state.usage, events, observation, environment
    )
    nominees.record_failure(policy, observation, environment)
    facts = measurements.measure_facts(
        policy, state.usage, events, observation, bool(hints), environment
    )

    baseline_state = advance_baseline(policy, state.baseline, facts, events.has_committed)
    baseline = get_baseline_parameters(policy, baseline_state)
    bounds = rules.compute_bounds(policy, facts, baseline, max(history.command_counts))
    match_rules = partial(rules.match_rules, policy, observation, baseline, bounds)
    age_rules = [
        measurements.match_age_rules(policy, hint, arrival_us, observation, environment)
        for hint, arrival_us in zip(hints, arrivals_us, strict=True)
    ]
    review = control.review_hints(policy, hints, age_rules, excess_count, match_rules)
    accepted_us = arrivals_us[review.accepted_index] if review.accepted_index >= 0 else None
    measurements.record_evaluation(policy, observation, accepted_us, environment)

    mode = control.select_mode(policy, state, review, facts)
    applied, limits = control.select_hint(state.applied, review, mode.mode, match_rules)
    is_timeout_held = facts.trigger in ("timeout", "tc") or (
        state.is_timeout_held and not events.has_committed
    )
    limited = LimitedHint(baseline, limits)
    if applied is not None and applied.hint is not None:
        has_failed = partial(nominees.has_failed_recently, environment, observation.time_us)
        allowance = Allowance(balances_us, has_failed)
        limited = apply_hint(policy, applied.hint, facts, baseline, is_timeout_held, allowance)

    parameters = limited.parameters
    next_state = ControlState(
        mode,
        baseline_state,
        applied,
        max(state.observed_round, review.observed_round),
        control.build_usage(state.usage, facts, parameters, baseline, events.omitted_block_count),
        history,
        is_timeout_held,
    )
    outcome = Outcome(
        hint_decisions=control.list_hint_decisions(review, mode.mode),
        excess_count=excess_count,
        is_success=control.is_successful(review, facts),
        mode=mode.mode,
        mode_reason=mode.reason,
        parameters=parameters,
        baseline=baseline,
        limits=limited.limits,
        bounds=bounds,
        silent_nodes=limited.silent_nodes,
    )
    decision = Decision(observation, arrivals_us, outcome, parameters, traced_balances)
    return next_state, decision, effects
