"""Keeps the balances of the cost budgets in the node's registers."""

from msgspec.structs import astuple

from gact.core.effects import Counters, Effect, SaveCounters
from gact.core.environment import Environment, Register
from gact.core.local import get_maximum
from gact.core.parameters import NodeObservation
from gact.guard import budgets, waits
from gact.guard.budgets import USES, Balances, Charge
from gact.guard.charges import LeaderPace, Usage, list_charges
from gact.guard.history import BlockEvents
from gact.guard.policy import Policy
from gact.guard.records import TracedBalances

_BALANCES = [Register(f"{use}_balance_us") for use in USES]
_PACE = [Register(f"leader_pace_{name}") for name in LeaderPace.__struct_fields__]
_EVALUATION_TIME = Register("evaluation_us")


def load_balances(environment: Environment) -> Balances:
    return Balances(*[environment[register] for register in _BALANCES])


def open_budgets(policy: Policy, debts_ms: Counters | None, environment: Environment) -> None:
    """`debts_ms` are those that a restarted node has stored, or None in a new cluster."""
    if debts_ms is None:
        store_balances(environment, budgets.create_balances(policy))
    else:
        store_balances(environment, budgets.restore_balances(debts_ms))


def charge_budgets(
    policy: Policy,
    usage: Usage,
    events: BlockEvents,
    observation: NodeObservation,
    environment: Environment,
) -> tuple[Balances, TracedBalances, list[Effect]]:
    """Account for the time since the evaluation that `usage` describes."""
    previous_us = load_balances(environment)
    if "cost-budget" not in policy.enabled_rules:
        return previous_us, (), []
    elapsed_us = observation.time_us - environment[_EVALUATION_TIME]
    environment[_EVALUATION_TIME] = observation.time_us
    if observation.trigger == "start":
        return previous_us, tuple(zip(USES, previous_us, strict=True)), []

    pace = LeaderPace(*[environment[register] for register in _PACE])
    charges, pace = list_charges(policy, usage, pace, observation, elapsed_us)
    for register, value in zip(_PACE, astuple(pace), strict=True):
        environment[register] = value
    if events.wait_sums is not None:
        wait = waits.measure_excess_wait(events.wait_sums, policy.group_count, environment)
        round_us = get_maximum(pace.baseline_round_us, policy.round_interval_us)
        # Only advice causes this charge, and the blocks show it to every node.
        charges.append(Charge("leader", wait * round_us // waits.SCALE, True))
    charges = [charge for charge in charges if charge.lost_us > 0]
    balances_us = budgets.advance_balances(policy, previous_us, elapsed_us, charges)
    store_balances(environment, balances_us)

    effects: list[Effect] = []
    if budgets.have_debts_changed(policy, previous_us, balances_us):
        effects.append(SaveCounters(budgets.list_debts_ms(policy, balances_us)))
    uses = {charge.use for charge in charges}
    traced = [item for item in zip(USES, balances_us, strict=True) if item[0] in uses]
    return balances_us, tuple(traced), effects


def store_balances(environment: Environment, balances_us: Balances) -> None:
    for register, balance_us in zip(_BALANCES, balances_us, strict=True):
        environment[register] = balance_us
