"""Measures how much longer commands wait under advised leaders than under baseline leaders.

A command *waits* in each round whose block leaves it out, and that wait belongs to the round's
leader, whichever leader commits the command. Each group of sessions is compared with its own past,
so one client's false stamps cannot cancel the charge for another's commands.
"""

from operator import add
from typing import Literal

from msgspec import Struct

from gact.core.environment import Environment, Register
from gact.core.local import get_maximum, get_minimum
from gact.core.parameters import NodeObservation
from gact.core.waits import MAX_GROUP_COUNT, MAX_WAIT_ROUND_COUNT

SCALE = 256  # of fixed-point values
MARGIN = 10  # in 1/SCALE rounds per command: 1% of a view
CARRIED_ROUND_COUNT = 4  # of all groups together, so that views above and below the mean cancel out
MIN_CARRIED_WAIT_COUNT = 8  # of each group: under a very light load, chance dominates
BASELINE_VIEW_COUNT = 32  # the time constant of a group's mean wait under baseline leaders
LOAD_VIEW_COUNT = 256  # the time constant of the mean load, which must span a period of bursts
MAX_LOAD_FACTOR = 8  # the most that a view weighs, in mean views

Source = Literal["advised", "baseline", "excluded"]
"""A round's leader. A round is excluded if its block is unknown, missing or had no room."""

_Sums = tuple[int, ...]  # by group
_ZEROS = (0,) * MAX_GROUP_COUNT
_NO_SOURCES = tuple[Source, ...](["excluded"] * MAX_WAIT_ROUND_COUNT)

_MEAN_LOAD = Register("mean_view_command_count")
_VIEW_COUNT = Register("load_view_count")
_GROUPS = [
    tuple(Register(f"{name}_{group}") for name in ("baseline_commands", "baseline_waits", "excess"))
    for group in range(MAX_GROUP_COUNT)
]


class WaitSums(Struct, frozen=True, gc=False):
    """The commands that were committed in one view, and the rounds in which they waited."""

    command_count: int = 0
    advised_commands: _Sums = _ZEROS
    advised_waits: _Sums = _ZEROS
    baseline_commands: _Sums = _ZEROS
    baseline_waits: _Sums = _ZEROS


class WaitHistory(Struct, frozen=True, gc=False):
    block_round: int = 0
    sources: tuple[Source, ...] = _NO_SOURCES  # of the rounds up to `block_round`, newest first
    sums: WaitSums = WaitSums()


def add_block_waits(
    history: WaitHistory, observation: NodeObservation, source: Source
) -> WaitHistory:
    """Add the last committed block, whose round has `source`."""
    is_adjacent = observation.block_round == history.block_round + 1
    sources = (source, *(history.sources if is_adjacent else _NO_SOURCES))
    # The backlog of a failed view or a full block would raise the mean, and so hide later waits.
    is_sample = "excluded" not in sources
    sums, rows = history.sums, observation.block_wait_counts
    advised = [sums.advised_commands, sums.advised_waits]
    baseline = [sums.baseline_commands, sums.baseline_waits]
    for index, (row, row_source) in enumerate(zip(rows, sources, strict=False)):
        if row_source == "advised" or is_sample:
            target = advised if row_source == "advised" else baseline
            target[index > 0] = tuple(map(add, target[index > 0], row))
    command_count = sums.command_count + (sum(rows[0]) if rows else 0)
    sums = WaitSums(command_count, *advised, *baseline)
    return WaitHistory(observation.block_round, sources[:-1], sums)


def measure_excess_wait(sums: WaitSums, group_count: int, environment: Environment) -> int:
    """Return the added wait in 1/SCALE rounds, per command of a view with the mean load."""
    view_count = environment[_VIEW_COUNT] = get_minimum(
        environment[_VIEW_COUNT] + 1, LOAD_VIEW_COUNT
    )
    view_load = sums.command_count * SCALE
    environment[_MEAN_LOAD] += (view_load - environment[_MEAN_LOAD]) // view_count
    load = get_maximum(environment[_MEAN_LOAD], view_load // MAX_LOAD_FACTOR + 1)

    baseline = zip(_GROUPS, sums.baseline_commands, sums.baseline_waits, strict=False)
    for (commands, waits, _), command_count, wait_count in baseline:
        if command_count or wait_count:
            for register, count in ((commands, command_count), (waits, wait_count)):
                total = environment[register]
                environment[register] = total - total // BASELINE_VIEW_COUNT + count * SCALE

    if not any(sums.advised_commands + sums.advised_waits):
        return 0
    max_excess = load * CARRIED_ROUND_COUNT // group_count
    max_excess = get_maximum(max_excess, MIN_CARRIED_WAIT_COUNT * SCALE)
    charged = 0
    advised = zip(_GROUPS, sums.advised_commands, sums.advised_waits, strict=False)
    for (commands, waits, excess), command_count, wait_count in advised:
        if command_count or wait_count:
            mean_wait = environment[waits] * SCALE // get_maximum(environment[commands], 1)
            added = wait_count * SCALE - command_count * MARGIN - mean_wait * command_count
            total = get_maximum(environment[excess] + added, 0)
            environment[excess] = get_minimum(total, max_excess)
            charged += total - environment[excess]
    return charged * SCALE // load
