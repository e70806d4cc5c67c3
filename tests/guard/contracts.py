"""Contracts of the shipped guard code, which CrossHair checks for all integer arguments."""

from crosshair import enforce
from msgspec.structs import replace

from gact.core.hint import ExcessHints
from gact.core.parameters import Parameters
from gact.guard import accounting
from gact.guard.baseline import BaselineState
from gact.guard.budgets import (
    Charge,
    advance_balances,
    list_debts_ms,
    restore_balances,
)
from gact.guard.charges import LeaderPace, list_charges
from gact.guard.control import ControlState
from gact.guard.controllers import advance_baselines
from gact.guard.decision import evaluate_advice
from gact.guard.hints import Hint, ReceivedHint
from gact.guard.intervals import LocalUsage, Usage, describe_interval
from gact.guard.mode import ModeState
from gact.guard.rules import RuleInputs
from tests.guard.builders import FACTS, OBSERVATION, create_policy

# CrossHair emulates construction with object.__new__, which msgspec's types do not allow.
enforce.manual_constructor = lambda struct_type: struct_type

FULL = create_policy()
ENVELOPE_ONLY = create_policy(level="envelope-only")
OFF = create_policy(level="off")
BASELINE = Parameters(2000, 50000, -1, ())
SHADOWING = ControlState(usage=Usage("qc", 20))
ADVISED = replace(SHADOWING, mode=ModeState("advised", "success-streak"))
FULL_BALANCES = (2_000_000,) * 5


def build_hint(**fields):
    return ReceivedHint(b"", Hint(20, **fields), "")


class ContractEnvironment(dict):
    """Holds symbolic values. The node's last evaluation was at time 0."""

    def __init__(self, hints, excess_count, arrival_us):
        self.arrived = hints, (arrival_us,) * len(hints), ExcessHints(excess_count)

    def __missing__(self, register):
        return register.initial

    def take_hints(self):
        return self.arrived

    def call_routine(self, routine, function, item, arguments):
        return function(routine.initial, item, arguments, self)[1:]

    def load_value(self, table, index):
        return 0

    def store_value(self, table, index, value):
        pass


def decide_hint(
    policy, hint, state=ADVISED, balances_us=FULL_BALANCES, excess_count=0, is_late=False
):
    """`hint` is None if none has arrived."""
    hints = () if hint is None else (hint,)
    environment = ContractEnvironment(hints, excess_count, 10**6 if is_late else 0)
    accounting.store_balances(policy, balances_us, environment)
    return evaluate_advice(policy, state, replace(OBSERVATION, round=21), environment)[1].outcome


def is_in_envelope(parameters):
    return 500 <= parameters.timeout_ms <= 6000 and 1000 <= parameters.batch_limit <= 65536


def check_envelope(timeout_ms: int, batch_limit: int, is_full_level: bool) -> bool:
    """A hint is applied unchanged inside the envelope and the budget, or rejected whole.

    post: __return__
    """
    hint = build_hint(timeout_ms=timeout_ms, batch_limit=batch_limit)
    outcome = decide_hint(FULL if is_full_level else ENVELOPE_ONLY, hint)
    parameters = outcome.parameters
    if outcome.hint_decisions[0].verdict == "rejected":
        return parameters is outcome.baseline and not outcome.is_success
    expected_ms = min(timeout_ms, 4000) if is_full_level else timeout_ms
    is_unchanged = parameters.timeout_ms == expected_ms and parameters.batch_limit == batch_limit
    return is_unchanged and is_in_envelope(parameters)


def check_bounds(timeout_ms: int, batch_limit: int, round_ms: int, command_count: int) -> bool:
    """Whatever bounds the observations give, an accepted hint respects them and the envelope.

    post: __return__
    """
    hint = build_hint(timeout_ms=timeout_ms, batch_limit=batch_limit)
    facts = replace(FACTS, longest_round_ms=round_ms)
    rules = RuleInputs(FULL, (None, (command_count,), None), OBSERVATION, facts, BASELINE)
    if rules.match_rules(hint):
        return True
    min_timeout_ms, min_batch = rules.compute_bounds()
    return is_in_envelope(hint.hint) and timeout_ms >= min_timeout_ms and batch_limit >= min_batch


def check_members(first: int, second: int, peer: int) -> bool:
    """The nominee and the peers in force are members.

    post: __return__
    """
    outcome = decide_hint(FULL, build_hint(leader_order=(first, second), peers=(peer,)))
    parameters = outcome.parameters
    return -1 <= parameters.nominee < 7 and all(0 <= node < 7 for node in parameters.peers)


def check_held_hint(timeout_ms: int, batch_limit: int) -> bool:
    """Even an arbitrary held hint cannot leave the envelope.

    post: __return__
    """
    state = replace(ADVISED, applied=build_hint(timeout_ms=timeout_ms, batch_limit=batch_limit))
    return is_in_envelope(decide_hint(FULL, None, state).parameters)


def check_fail_closed(timeout_ms: int, excess_count: int, is_late: bool, is_advised: bool) -> bool:
    """Baseline mode, a matched rule and an overfull mailbox each leave the baseline in force.

    pre: is_late or excess_count > 0 or not is_advised
    post: __return__
    """
    state = ADVISED if is_advised else SHADOWING
    outcome = decide_hint(
        FULL, build_hint(timeout_ms=timeout_ms), state, FULL_BALANCES, excess_count, is_late
    )
    return outcome.parameters is outcome.baseline


def check_rule_error(timeout_ms: int, batch_limit: int) -> bool:
    """A hint that makes a rule raise is rejected.

    post: __return__
    """
    hint = build_hint(timeout_ms=timeout_ms, batch_limit=batch_limit, peers=(None,))
    outcome = decide_hint(FULL, hint)
    return (
        "rule-error" in outcome.hint_decisions[0].rules and outcome.parameters is outcome.baseline
    )


def check_baseline(
    exponent: int, failed_view_count: int, round_ms: int, has_failed: bool, has_block: bool
) -> bool:
    """One step of the baseline controller preserves the range of its exponent.

    pre: 0 <= exponent < len(FULL.baseline_timeouts_ms)
    post: __return__
    """
    facts = replace(
        FACTS,
        trigger="tc" if has_failed else "qc",
        failed_view_count=failed_view_count,
        slow_round_ms=round_ms,
        has_failed_view_block=has_block,
        has_committed=True,
    )
    (state,), parameters = advance_baselines(FULL, (BaselineState(exponent),), facts)
    is_in_range = 0 <= state.timeout_exponent < len(FULL.baseline_timeouts_ms)
    return is_in_range and is_in_envelope(parameters)


def check_binding_timeout(timeout_ms: int) -> bool:
    """No hint makes a node give up its vote before the baseline timeout.

    post: __return__
    """
    parameters = decide_hint(FULL, build_hint(timeout_ms=timeout_ms)).parameters
    return max(parameters.timeout_ms, parameters.binding_timeout_ms) >= 2000


def check_balance(balance_us: int, elapsed_us: int, lost_us: int, is_own: bool) -> bool:
    """A bucket gains at most 1% of the time, holds at most 2 s, and carries its own debt in full.

    pre: elapsed_us >= 0 and lost_us >= 0 and balance_us <= 2_000_000
    post: __return__
    """
    charges = [Charge("leader", lost_us, is_own)]
    next_us = advance_balances(FULL, (0, 0, balance_us, 0, 0), elapsed_us, charges)[2]
    uncharged_us = next_us + (lost_us if is_own else 0)
    return uncharged_us <= 2_000_000 and 100 * (uncharged_us - balance_us) <= elapsed_us


def check_timeout_budgets(timeout_ms: int, longer_us: int, shorter_us: int) -> bool:
    """A timeout is extended by at most the balance, and is not shortened without one.

    post: __return__
    """
    balances_us = (longer_us, shorter_us, 1, 1, 1)
    outcome = decide_hint(FULL, build_hint(timeout_ms=timeout_ms), ADVISED, balances_us)
    extension_us = 1000 * (outcome.parameters.timeout_ms - 2000)
    is_withheld = outcome.is_success and outcome.parameters.timeout_ms != timeout_ms
    return (
        is_in_envelope(outcome.parameters)
        and extension_us <= max(longer_us, 0)
        and (extension_us >= 0 or shorter_us > 0)
        and is_withheld == ("cost-budget" in outcome.limits)
    )


def check_other_budgets(leader_us: int, batch_us: int, peers_us: int) -> bool:
    """A nominee, a smaller batch limit and peers are each in force exactly with a balance.

    post: __return__
    """
    balances_us = (0, 0, leader_us, batch_us, peers_us)
    hint = build_hint(batch_limit=20000, leader_order=(2,), peers=(3,))
    parameters = decide_hint(FULL, hint, ADVISED, balances_us).parameters
    return (
        (parameters.nominee == 2) == (leader_us > 0)
        and (parameters.batch_limit == 20000) == (batch_us > 0)
        and (parameters.peers == (3,)) == (peers_us > 0)
    )


def check_charges(timeout_ms: int, elapsed_us: int, round_us: int, has_failed: bool) -> bool:
    """No charge exceeds the timer, and a node's own charges are for uses that were in force.

    pre: 500 <= timeout_ms <= 6000 and elapsed_us >= 0 and round_us >= 0
    post: __return__
    """
    usage = Usage("qc", 0, 0, 2000, is_leader_advised=True)
    trigger = "timeout" if has_failed else "qc"
    observation = replace(OBSERVATION, trigger=trigger, previous_round_us=round_us)
    max_own_us = {
        "longer-timeout": 1000 * (timeout_ms - 2000),
        "shorter-timeout": 2_000_000 if timeout_ms < 2000 else -1,
    }
    for charge in list_charges(
        FULL,
        *describe_interval(usage, LocalUsage(timeout_ms), observation, 0),
        LeaderPace(),
        elapsed_us,
    )[0]:
        max_us = max_own_us.get(charge.use, -1) if charge.is_own else 6_000_000
        if not 0 <= charge.lost_us <= max_us:
            return False
    return True


def check_stored_debt(balance_us: int) -> bool:
    """A restart forgives no debt, and adds less than one step to it.

    post: __return__
    """
    restored_us = restore_balances(FULL, list_debts_ms(FULL, (1, 1, balance_us, 1, 1)))[2]
    return min(balance_us, 0) - 250_000 < restored_us <= min(balance_us, 0)


def check_envelope_with_guard_off(timeout_ms: int) -> bool:
    """This contract is false, which shows that the method can fail.

    post: __return__
    """
    return is_in_envelope(decide_hint(OFF, build_hint(timeout_ms=timeout_ms)).parameters)
