"""Measures how much longer commands wait under advised leaders than under baseline leaders.

A command *waits* in each round whose block leaves it out, and that wait belongs to the round's
leader, whichever leader commits the command. Each group of sessions is compared with its own past,
so one client's false stamps cannot cancel the charge for another's commands.
"""

from collections.abc import Sequence
from operator import add
from typing import Literal

from msgspec import Struct

from gact.core.environment import Environment, Register, RoutineResult
from gact.core.local import get_maximum, get_minimum
from gact.core.views import SPAN_ROUND_COUNT
from gact.core.waits import MAX_GROUP_COUNT, MAX_WAIT_ROUND_COUNT, WaitCounts
from gact.guard.intervals import METER

SCALE = 256  # of fixed-point values
MARGIN = 10  # in 1/SCALE rounds per command: 1% of a view
CARRIED_ROUND_COUNT = 4  # of all groups together, so that views above and below the mean cancel out
MIN_CARRIED_WAIT_COUNT = 8  # of each group: under a very light load, chance dominates
BASELINE_VIEW_COUNT = 32  # the time constant of a group's mean wait under baseline leaders
LOAD_VIEW_COUNT = 256  # the time constant of the mean load, which must span a period of bursts
MAX_LOAD_FACTOR = 8  # the most that a view weighs, in mean views
MIN_LATENCY = 3 * SCALE // 2  # the mean rounds until a command that never waits is acknowledged
MIN_TIMED_ROUND_COUNT = 8  # for a mean round time

Source = Literal["advised", "baseline", "excluded"]
"""A round's leader. A round is excluded if its block is unknown, missing or had no room."""

_Sums = tuple[int, ...]  # by group
_ZEROS = (0,) * MAX_GROUP_COUNT
_NO_SOURCES = tuple[Source, ...](["excluded"] * MAX_WAIT_ROUND_COUNT)

# Registers of METER. Commands and waits are in units of 1/SCALE.
_MEAN_LOAD = Register("mean_view_command_count")
_LOAD = Register("weighing_command_count")  # the mean, or more in a view far above it
_VIEW_COUNT = Register("load_view_count")
_BASELINE_COMMANDS, _BASELINE_WAITS, _EXCESSES = (
    [Register(f"{name}_{group}") for group in range(MAX_GROUP_COUNT)]
    for name in ("baseline_commands", "baseline_waits", "excess")
)
_ROUND_TIMES, _ROUND_COUNTS = (
    [Register(f"{source}_{name}") for source in ("baseline", "advised")]
    for name in ("round_time_sum_us", "round_count")
)


class WaitSums(Struct, frozen=True, gc=False):
    """The commands that were committed in one view, and the rounds in which they waited."""

    command_count: int = 0
    advised_commands: _Sums = _ZEROS
    advised_waits: _Sums = _ZEROS
    baseline_commands: _Sums = _ZEROS
    baseline_waits: _Sums = _ZEROS


class ActiveGroups(Struct, frozen=True, gc=False):
    """Those with a count above zero in a `WaitSums`."""

    baseline: tuple[int, ...]
    advised: tuple[int, ...]


class WaitHistory(Struct, frozen=True, gc=False):
    block_round: int = 0
    sources: tuple[Source, ...] = _NO_SOURCES  # of the rounds up to `block_round`, newest first
    sums: WaitSums = WaitSums()


def add_block_waits(
    history: WaitHistory, block_round: int, rows: WaitCounts, source: Source
) -> WaitHistory:
    """Add the last committed block, whose round has `source`."""
    gap_round_count = block_round - history.block_round - 1
    gap = _NO_SOURCES[:gap_round_count] if gap_round_count >= 0 else _NO_SOURCES
    sources = (source, *gap, *history.sources)[: MAX_WAIT_ROUND_COUNT + 1]
    # The backlog of a failed view or a full block would raise the mean, and so hide later waits.
    is_sample = "excluded" not in sources[:SPAN_ROUND_COUNT]
    sums = history.sums
    advised = [sums.advised_commands, sums.advised_waits]
    baseline = [sums.baseline_commands, sums.baseline_waits]
    for index, (row, row_source) in enumerate(zip(rows, sources, strict=False)):
        if row_source == "advised" or (is_sample and row_source == "baseline"):
            target = advised if row_source == "advised" else baseline
            target[index > 0] = tuple(map(add, target[index > 0], row))
    command_count = sums.command_count + (sum(rows[0]) if rows else 0)
    sums = WaitSums(command_count, *advised, *baseline)
    return WaitHistory(block_round, sources[:-1], sums)


def split_sums(sums: WaitSums) -> tuple[ActiveGroups, list[int]]:
    """Return the plain part of `sums`, and the counts for `measure_excess_wait`."""
    baseline, baseline_counts = _select_groups(sums.baseline_commands, sums.baseline_waits)
    advised, advised_counts = _select_groups(sums.advised_commands, sums.advised_waits)
    return ActiveGroups(baseline, advised), [sums.command_count, *baseline_counts, *advised_counts]


def measure_excess_wait(
    groups: ActiveGroups, counts: Sequence[int], group_count: int, environment: Environment
) -> int:
    """Return the added wait in 1/SCALE rounds, per command of a view with the mean load.

    `counts` are local integers, so the routine's items recur while the same groups are active.
    """
    end = 1 + 2 * len(groups.baseline)
    environment.call_routine(METER, _update_means, groups.baseline, counts[:end])
    if not groups.advised:
        return 0
    item = group_count, groups.advised
    return environment.call_routine(METER, _add_excess, item, counts[end:])[1][0]


def record_round(is_leader_advised: bool, elapsed_us: int, environment: Environment) -> None:
    """Call this within METER, for each certified round."""
    environment[_ROUND_TIMES[is_leader_advised]] += elapsed_us
    environment[_ROUND_COUNTS[is_leader_advised]] += SCALE


def _compute_speedup(environment: Environment) -> int:
    """Return how many advised rounds fit into a baseline round, and at least one, in 1/SCALE."""
    counts = [environment[register] for register in _ROUND_COUNTS]
    if get_minimum(*counts) < MIN_TIMED_ROUND_COUNT * SCALE:
        return SCALE
    baseline_us = environment[_ROUND_TIMES[False]] * SCALE // counts[False]
    advised_us = environment[_ROUND_TIMES[True]] * SCALE // counts[True]
    return get_maximum(baseline_us * SCALE // get_maximum(advised_us, 1), SCALE)


def _select_groups(commands: _Sums, waits: _Sums) -> tuple[tuple[int, ...], list[int]]:
    """Return the groups with a count above zero, and the two counts of each in turn."""
    pairs = list(zip(commands, waits, strict=False))
    groups = tuple([group for group, pair in enumerate(pairs) if pair != (0, 0)])
    return groups, [count for group in groups for count in pairs[group]]


def _update_means(
    state: None, groups: tuple[int, ...], arguments: Sequence[int], environment: Environment
) -> RoutineResult:
    view_load, counts = arguments[0] * SCALE, iter(arguments[1:])
    view_count = get_minimum(environment[_VIEW_COUNT] + 1, LOAD_VIEW_COUNT)
    environment[_VIEW_COUNT] = view_count
    environment[_MEAN_LOAD] += (view_load - environment[_MEAN_LOAD]) // view_count
    environment[_LOAD] = get_maximum(environment[_MEAN_LOAD], view_load // MAX_LOAD_FACTOR + 1)
    for register in (*_ROUND_TIMES, *_ROUND_COUNTS):
        environment[register] -= environment[register] // BASELINE_VIEW_COUNT
    for group in groups:
        for register in (_BASELINE_COMMANDS[group], _BASELINE_WAITS[group]):
            total = environment[register]
            environment[register] = total - total // BASELINE_VIEW_COUNT + next(counts) * SCALE
    return state, None, (), ()


def _add_excess(
    state: None,
    item: tuple[int, tuple[int, ...]],
    arguments: Sequence[int],
    environment: Environment,
) -> RoutineResult:
    (group_count, groups), counts = item, iter(arguments)
    max_excess = environment[_LOAD] * CARRIED_ROUND_COUNT // group_count
    max_excess = get_maximum(max_excess, MIN_CARRIED_WAIT_COUNT * SCALE)
    speedup, charged = _compute_speedup(environment), 0
    for group in groups:
        command_count, wait_count = next(counts), next(counts)
        commands, waits = (
            environment[_BASELINE_COMMANDS[group]],
            environment[_BASELINE_WAITS[group]],
        )
        # Baseline rounds can have waits although advised leaders committed all of those commands.
        mean_wait = waits * SCALE // get_maximum(commands, 1)
        mean_wait = get_minimum(mean_wait, MAX_WAIT_ROUND_COUNT * SCALE)
        # A round's waits show after the commands that allow them, by up to the mean wait.
        lag = mean_wait * mean_wait // (2 * SPAN_ROUND_COUNT * SCALE)
        carried = get_maximum(max_excess, environment[_LOAD] * lag // (group_count * SCALE))
        latency = mean_wait + MIN_LATENCY
        # Faster rounds leave a command out more often within the same latency.
        allowed = latency * speedup // SCALE + (MARGIN - MIN_LATENCY)
        excess = environment[_EXCESSES[group]] + wait_count * SCALE - command_count * allowed
        excess = get_maximum(excess, 0)
        environment[_EXCESSES[group]] = get_minimum(excess, carried)
        charged += excess - environment[_EXCESSES[group]]
    return state, None, (charged * SCALE // environment[_LOAD],), ()
