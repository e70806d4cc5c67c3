"""Backs off from an advised leader whose view has failed.

The budget alone would follow it again at each refill. That puts the budget's share of all commands
behind a timeout, and so sets the 99th percentile of their latency.
"""

from gact.core.environment import Environment, Table
from gact.core.local import get_maximum, get_minimum
from gact.core.parameters import NodeObservation
from gact.guard.policy import Policy

BACKOFF_TIMEOUT_COUNT = 200
"""The first backoff in base timeouts: twice the time in which the default budget repays one."""

_MAX_BACKOFF_US = 1 << 50

_BACKOFFS = Table("nominee_backoff_us")
_BACKOFF_ENDS = Table("nominee_backoff_end_us")


def record_failure(policy: Policy, observation: NodeObservation, environment: Environment) -> None:
    """Only a timeout certificate counts: the fault behind a node's own timeout may be its own."""
    if observation.trigger == "tc" and observation.was_previous_leader_advised:
        leader = observation.previous_leader
        backoff_us = get_minimum(2 * environment.load_value(_BACKOFFS, leader), _MAX_BACKOFF_US)
        backoff_us = get_maximum(backoff_us, BACKOFF_TIMEOUT_COUNT * policy.budget_capacity_us)
        environment.store_value(_BACKOFFS, leader, backoff_us)
        environment.store_value(_BACKOFF_ENDS, leader, observation.time_us + backoff_us)


def has_failed_recently(environment: Environment, time_us: int, node: int) -> bool:
    end_us = environment.load_value(_BACKOFF_ENDS, node)
    return end_us != 0 and time_us < end_us
