"""The times of a node's latest round entries, by which the rule "late" dates a hint."""

from gact.core.environment import Environment, Register, Table
from gact.guard.policy import MAX_HISTORY_LENGTH, Policy

# Ring buffers, with one entry per round. They also hold the current round.
_ROUNDS = Table("evaluation_rounds", MAX_HISTORY_LENGTH + 2)
_TIMES = Table("evaluation_times_us", MAX_HISTORY_LENGTH + 2)
_INDEX = Register("evaluation_index")


def record_evaluation(
    policy: Policy, round_number: int, time_us: int, environment: Environment
) -> int:
    """Record a round's first evaluation. Return that of the previous evaluation's round."""
    index = environment[_INDEX]
    previous_entry_us: int = environment.load_value(_TIMES, index)
    if environment.load_value(_ROUNDS, index) != round_number:
        index = environment[_INDEX] = (index + 1) % (policy.history_length + 2)
        environment.store_value(_ROUNDS, index, round_number)
        environment.store_value(_TIMES, index, time_us)
    return previous_entry_us


def is_late(
    policy: Policy, observed_round: int, earliest_us: int, environment: Environment
) -> bool:
    """Whether this node entered `observed_round` before `earliest_us`, or cannot date it.

    A round that the node skipped may be arbitrarily old.
    """
    length = policy.history_length + 2
    for age in range(length):
        index = (environment[_INDEX] - age) % length
        round_number = environment.load_value(_ROUNDS, index)
        if round_number == 0 or round_number < observed_round:  # 0: before the node's start
            break
        if round_number == observed_round:
            return bool(environment.load_value(_TIMES, index) < earliest_us)
    return True
