"""Cost budgets: one token bucket of lost time for each use of advice.

Balances are exact and differ between nodes, so they are kept outside `ControlState`.
"""

from collections.abc import Sequence
from functools import reduce
from typing import Literal, NamedTuple, get_args

from msgspec import Struct

from gact.core.effects import LOST_COUNTERS, Counters
from gact.core.local import get_maximum, get_minimum
from gact.core.views import SPAN_ROUND_COUNT
from gact.guard.policy import Policy

Use = Literal["longer-timeout", "shorter-timeout", "leader", "batch-limit", "peers"]
USES: tuple[Use, ...] = get_args(Use)

_SHARED_DEBT_CAPACITY_COUNT = 2


class Balances(NamedTuple):
    """Microseconds, in the order of USES. A negative balance is a debt."""

    longer_timeout: int
    shorter_timeout: int
    leader: int
    batch: int
    peers: int


class Charge(Struct, frozen=True, gc=False):
    use: Use
    lost_us: int
    is_own: bool  # advice caused the loss; otherwise a fault may have


def create_balances(policy: Policy) -> Balances:
    return Balances(*[policy.budget_capacity_us] * len(USES))


def advance_balances(
    policy: Policy, balances_us: Balances, elapsed_us: int, charges: Sequence[Charge]
) -> Balances:
    """Refill each bucket for `elapsed_us`, then deduct `charges`."""
    capacity_us = policy.budget_capacity_us
    refill_us = elapsed_us * policy.budget_refill_ppm // 1_000_000
    values_us = [get_minimum(balance_us + refill_us, capacity_us) for balance_us in balances_us]
    for charge in charges:
        index = USES.index(charge.use)
        values_us[index] = deduct_charge(policy, values_us[index], charge)
    return Balances(*values_us)


def deduct_charge(policy: Policy, balance_us: int, charge: Charge) -> int:
    """A node's own debt is carried in full. Faults alone can cause the rest, so it has a limit."""
    if charge.is_own:
        return balance_us - charge.lost_us
    floor_us = -_SHARED_DEBT_CAPACITY_COUNT * policy.budget_capacity_us
    return get_maximum(balance_us - charge.lost_us, get_minimum(balance_us, floor_us))


def limit_extension_ms(policy: Policy, extension_ms: int, balance_us: int) -> int:
    """Return the part of a timeout's extension that whole steps of the balance cover."""
    step_ms = policy.budget_step_ms
    step_count = get_maximum(balance_us, 0) // (step_ms * 1000)
    return get_minimum(step_count * step_ms, extension_ms)


def have_debts_changed(policy: Policy, previous_us: Balances, balances_us: Balances) -> bool:
    """Whether `list_debts_ms` differs between the two."""
    step_us = policy.budget_step_ms * 1000
    return reduce(get_minimum, previous_us + balances_us) < 0 and any(
        get_minimum(old_us, 0) // step_us != get_minimum(new_us, 0) // step_us
        for old_us, new_us in zip(previous_us, balances_us, strict=True)
    )


def list_debts_ms(policy: Policy, balances_us: Balances) -> tuple[tuple[str, int], ...]:
    """Return what a node stores. Debts are rounded up to a step, so that they rarely change."""
    step_ms = policy.budget_step_ms
    return tuple(
        (use, -int(balance_us // (step_ms * 1000)) * step_ms)
        for use, balance_us in zip(USES, balances_us, strict=True)
        if balance_us < 0
    )


def restore_balances(policy: Policy, debts_ms: Counters) -> Balances:
    """A restart keeps each debt and forfeits each credit. A lost debt counts as two whole spans."""
    debt_by_use = dict(debts_ms)
    if debts_ms == LOST_COUNTERS:
        max_debt_ms = 2 * SPAN_ROUND_COUNT * policy.spec.timeout_envelope_ms[1]
        debt_by_use = dict.fromkeys(USES, max_debt_ms)
    return Balances(*[-1000 * debt_by_use.get(use, 0) for use in USES])
