"""Runs the baseline controllers as a routine, whose state is theirs.

On a WAN that state differs between nodes far more often than the parameters do, because it holds
the durations of recent rounds. Such nodes still share the rest of an evaluation.
"""

from collections.abc import Hashable, Sequence
from typing import cast

from msgspec.structs import replace

from gact.core.environment import Environment, Routine, RoutineResult
from gact.core.facts import Facts
from gact.core.parameters import Parameters
from gact.guard.policy import Policy
from gact.guard.window import resolve_sample

_States = tuple[Hashable, ...]  # by controller; empty before the first evaluation

CONTROLLERS = Routine("controllers", (), has_mailbox=False)


def compute_baseline(policy: Policy, facts: Facts, environment: Environment) -> Parameters:
    """Advance the controllers. Without plug-ins, the result's `window_bytes` is a local integer."""
    arguments: Sequence[int] = ()
    if not policy.has_plugins:
        if (sample := facts.round_sample) is not None:
            arguments, sample = (sample.duration_ms, sample.is_own), resolve_sample(sample, 0, 0)
        facts = replace(facts, backlog_count=0, longest_round_ms=0, round_sample=sample)
    baseline, (window_bytes,), _ = environment.call_routine(
        CONTROLLERS, _run_controllers, (policy, facts), arguments
    )
    window_bytes = int(window_bytes) if policy.has_plugins else window_bytes
    return replace(cast(Parameters, baseline), window_bytes=window_bytes)


def advance_baselines(policy: Policy, states: _States, facts: Facts) -> tuple[_States, Parameters]:
    """Each controller gets the result of the one before it as its default."""
    parameters, next_states = policy.default_parameters, []
    for index, baseline in enumerate(policy.baselines):
        state = baseline.advance_state(states[index] if states else baseline.initial_state, facts)
        parameters = replace(parameters, **baseline.get_parameters(state, parameters))
        next_states.append(state)
    return tuple(next_states), parameters


def _run_controllers(
    states: _States, item: tuple[Policy, Facts], arguments: Sequence[int], environment: Environment
) -> RoutineResult:
    policy, facts = item
    if arguments and facts.round_sample is not None:
        facts = replace(facts, round_sample=resolve_sample(facts.round_sample, *arguments))
    states, parameters = advance_baselines(policy, states, facts)
    return states, replace(parameters, window_bytes=0), (parameters.window_bytes,), ()
