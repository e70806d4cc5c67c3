"""Keeps the balances of the cost budgets in the node's registers."""

from functools import reduce

from msgspec import Struct
from msgspec.structs import astuple

from gact.core.effects import Counters
from gact.core.environment import Environment, Register
from gact.core.local import get_minimum
from gact.guard import budgets
from gact.guard.budgets import USES, Balances, Use
from gact.guard.charges import LeaderPace, list_charges
from gact.guard.intervals import Interval, Readings
from gact.guard.policy import Policy

_BALANCES = [Register(f"{use}_balance_us") for use in USES]
_ARE_FULL = Register("are_balances_full")
_PACE = [Register(f"leader_pace_{name}") for name in LeaderPace.__struct_fields__]


class BalanceChanges(Struct, frozen=True, gc=False):
    traced_uses: tuple[Use, ...] = ()
    debts_ms: Counters | None = None  # if the stored ones have changed


def load_balances(environment: Environment) -> Balances:
    return Balances(*[environment[register] for register in _BALANCES])


def store_balances(policy: Policy, balances_us: Balances, environment: Environment) -> None:
    for register, balance_us in zip(_BALANCES, balances_us, strict=True):
        environment[register] = balance_us
    environment[_ARE_FULL] = int(reduce(get_minimum, balances_us) >= policy.budget_capacity_us)


def charge_budgets(
    policy: Policy,
    interval: Interval,
    readings: Readings,
    elapsed_us: int,
    environment: Environment,
) -> tuple[Balances, BalanceChanges]:
    if "cost-budget" not in policy.enabled_rules:
        return budgets.create_balances(policy), BalanceChanges()
    if interval.trigger == "start":
        return load_balances(environment), BalanceChanges(USES)
    pace = LeaderPace(*[environment[register] for register in _PACE])
    charges, pace = list_charges(policy, interval, readings, pace, elapsed_us)
    for register, value in zip(_PACE, astuple(pace), strict=True):
        environment[register] = value
    if not charges and environment[_ARE_FULL]:
        return budgets.create_balances(policy), BalanceChanges()

    previous_us = load_balances(environment)
    balances_us = budgets.advance_balances(policy, previous_us, elapsed_us, charges)
    store_balances(policy, balances_us, environment)
    debts_ms = None
    if budgets.have_debts_changed(policy, previous_us, balances_us):
        debts_ms = budgets.list_debts_ms(policy, balances_us)
    charged_uses = {charge.use for charge in charges}
    return balances_us, BalanceChanges(tuple(filter(charged_uses.__contains__, USES)), debts_ms)
