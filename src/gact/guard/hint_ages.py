"""The times of a node's latest evaluations, by which the rule "late" dates a hint."""

from gact.core.environment import Environment, Register, Table
from gact.guard.policy import MAX_HISTORY_LENGTH, Policy

# Ring buffers. They also hold the current evaluation, which dates no hint.
_ROUNDS = Table("evaluation_rounds", MAX_HISTORY_LENGTH + 2)
_TIMES = Table("evaluation_times_us", MAX_HISTORY_LENGTH + 2)
_INDEX = Register("evaluation_index")


def record_evaluation(
    policy: Policy, round_number: int, time_us: int, environment: Environment
) -> None:
    index = environment[_INDEX] = (environment[_INDEX] + 1) % (policy.history_length + 2)
    environment.store_value(_ROUNDS, index, round_number)
    environment.store_value(_TIMES, index, time_us)


def is_late(
    policy: Policy, observed_round: int, earliest_us: int, environment: Environment
) -> bool:
    """Whether this node's last observation of `observed_round` precedes `earliest_us`.

    A round that the node skipped counts as observed when it entered a later one.
    """
    is_earlier, length = False, policy.history_length + 2
    for age in range(1, length):
        index = (environment[_INDEX] - age) % length
        round_number = environment.load_value(_ROUNDS, index)
        if round_number == 0:  # there were fewer evaluations since the start
            break
        if round_number < observed_round:
            return is_earlier
        is_earlier = environment.load_value(_TIMES, index) < earliest_us
        if round_number == observed_round:
            return is_earlier
    return True
