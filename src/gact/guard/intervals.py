"""The interval between two evaluations of one node, described with no round number or height."""

from typing import NamedTuple

from msgspec import Struct

from gact.core.environment import Environment, Register, Routine
from gact.core.local import flag_less
from gact.core.parameters import NodeObservation, Parameters, Trigger

ROUND_TIME_EPOCH_ROUND_COUNT = 8
METER = Routine("meter")
"""Its registers hold all that the guard measures over time."""


class Usage(Struct, frozen=True, gc=False):
    """What the previous evaluation saw and put in force."""

    trigger: Trigger = "start"
    round: int = 0
    committed_height: int = 0
    baseline_timeout_ms: int = 0
    nominee: int = -1
    is_leader_advised: bool = False
    is_leader_endorsed: bool = False  # by this node
    omitted_block_count: int = 0  # that a session, now served, waited after an advised leader
    # In views of one round, the previous leader has yet to deliver its block's commit.
    is_advised_commit_due: bool = False
    is_endorsed_commit_due: bool = False


class LocalUsage(NamedTuple):
    """The rest of `Usage`, which differs between nodes. Flags are 0 or 1."""

    timeout_ms: int
    is_batch_reduced: int = 0
    has_peers: int = 0
    baseline_window_bytes: int = 0


_LOCAL_USAGE = [Register(f"usage_{name}") for name in LocalUsage._fields]


def load_usage(environment: Environment) -> LocalUsage:
    return LocalUsage(*[environment[register] for register in _LOCAL_USAGE])


def store_usage(parameters: Parameters, baseline: Parameters, environment: Environment) -> None:
    is_batch_reduced = flag_less(parameters.batch_limit, baseline.batch_limit)
    has_peers = int(bool(parameters.peers))
    usage = LocalUsage(parameters.timeout_ms, is_batch_reduced, has_peers, baseline.window_bytes)
    for register, value in zip(_LOCAL_USAGE, usage, strict=True):
        environment[register] = value


class Interval(Struct, frozen=True, gc=False):
    """Few values of it occur in a run, so the simulator records its accounting once for each."""

    previous_trigger: Trigger
    trigger: Trigger
    is_next_round: bool
    is_new_epoch: bool  # of ROUND_TIME_EPOCH_ROUND_COUNT rounds
    is_caught_up: bool
    is_block_missing: bool  # the committed height has not changed
    has_committed_full_block: bool
    was_leader_advised: bool
    was_leader_endorsed: bool
    was_leader_seen: bool
    is_timeout_forced: bool
    omitted_block_count: int
    was_advised_commit_due: bool = False
    was_endorsed_commit_due: bool = False


class Readings(NamedTuple):
    """The interval's integers that differ between nodes or between rounds."""

    time_us: int
    round: int
    previous_round_us: int
    oldest_pending_age_us: int
    baseline_timeout_us: int  # at the interval's start
    timeout_us: int  # in force
    was_batch_reduced: int
    had_peers: int
    excess_wait: int  # the result of `measure_excess_wait`, or 0


def describe_interval(
    usage: Usage, local_usage: LocalUsage, observation: NodeObservation, excess_wait: int
) -> tuple[Interval, Readings]:
    epoch_count = ROUND_TIME_EPOCH_ROUND_COUNT
    interval = Interval(
        previous_trigger=usage.trigger,
        trigger=observation.trigger,
        is_next_round=observation.round == usage.round + 1,
        is_new_epoch=observation.round // epoch_count != usage.round // epoch_count,
        is_caught_up=observation.is_caught_up,
        is_block_missing=observation.committed_height == usage.committed_height,
        has_committed_full_block=observation.is_block_full
        and observation.committed_height > usage.committed_height,
        was_leader_advised=usage.is_leader_advised,
        was_leader_endorsed=usage.is_leader_endorsed,
        was_leader_seen=observation.was_previous_leader_seen,
        is_timeout_forced=observation.is_timeout_forced,
        omitted_block_count=usage.omitted_block_count,
        was_advised_commit_due=usage.is_advised_commit_due,
        was_endorsed_commit_due=usage.is_endorsed_commit_due,
    )
    readings = Readings(
        observation.time_us,
        observation.round,
        observation.previous_round_us,
        observation.oldest_pending_age_us,
        1000 * usage.baseline_timeout_ms,
        1000 * local_usage.timeout_ms,
        local_usage.is_batch_reduced,
        local_usage.has_peers,
        excess_wait,
    )
    return interval, readings
