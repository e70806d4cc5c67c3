"""The one decision point: a function from an observation and the arrived hints to parameters."""

from functools import partial

from gact.core.effects import Counters, Effect, SaveCounters
from gact.core.environment import Environment
from gact.core.parameters import NodeObservation
from gact.guard import control, measurements, nominees, rules
from gact.guard.baseline import advance_baseline, get_baseline_parameters
from gact.guard.budgets import USES
from gact.guard.control import ControlState
from gact.guard.history import advance_history
from gact.guard.limits import Allowance, LimitedHint, apply_hint
from gact.guard.policy import Policy
from gact.guard.records import Decision, Outcome


def start_guard(policy: Policy, debts_ms: Counters | None, environment: Environment) -> None:
    """`debts_ms` are those that a restarted node has stored, or None in a new cluster."""
    measurements.start_meter(policy, debts_ms, environment)


def evaluate_advice(
    policy: Policy, state: ControlState, observation: NodeObservation, environment: Environment
) -> tuple[ControlState, Decision, list[Effect]]:
    """Decide on the hints that have arrived, without waiting for any.

    The effects precede the decision's record.
    """
    hints, arrivals_us, excess_count = environment.take_hints()
    history, events = advance_history(policy, state.history, state.usage, observation)
    measurement = measurements.measure_interval(
        policy, state.usage, events, observation, bool(hints), environment
    )
    facts, balances_us = measurement.facts, measurement.balances_us
    nominees.record_failure(policy, observation, environment)

    baseline_state = advance_baseline(policy, state.baseline, facts, events.has_committed)
    baseline = get_baseline_parameters(policy, baseline_state)
    plugins, plugin_states, match_plugins = policy.plugins, state.plugins, None
    if plugins is not None:
        plugin_states, baseline = plugins.advance_baseline(plugin_states, facts, baseline)
        match_plugins = partial(plugins.match_rules, plugin_states, facts, baseline)
    bounds = rules.compute_bounds(
        policy, facts, baseline, max(history.command_counts), measurement.longest_round_ms
    )
    match_rules = partial(rules.match_rules, policy, observation, baseline, bounds, match_plugins)
    match_age = partial(measurements.match_age_rules, policy, state.usage, measurement, environment)
    age_rules = list(map(match_age, hints, arrivals_us))
    review = control.review_hints(policy, hints, age_rules, excess_count, match_rules)
    if review.accepted_index >= 0:
        measurements.record_accepted_hint(policy, arrivals_us[review.accepted_index], environment)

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
        () if plugins is None else plugins.advance_rules(plugin_states, facts, parameters),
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
        min_batch_limit=bounds.min_batch_limit,
        silent_nodes=limited.silent_nodes,
    )
    uses, debts_ms = measurement.changes.traced_uses, measurement.changes.debts_ms
    traced_balances = tuple([(use, balances_us[USES.index(use)]) for use in uses])
    decision = Decision(
        observation, arrivals_us, outcome, parameters, bounds.min_timeout_ms, traced_balances
    )
    return next_state, decision, [] if debts_ms is None else [SaveCounters(debts_ms)]
