"""Divides a run's trials among processes, each of which first has to restore the run.

Costs are in seconds that a fork simulates, so the division needs no estimate of the host's speed.
journal/trial-cost.md has the measurements.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from math import ceil
from typing import NamedTuple

from gact.evidence.forks import ForkId, list_checkpoints
from gact.experiment.trials import RunTrials, list_missing_forks
from gact.faults.episodes import compute_fork_duration_s
from gact.faults.fork_times import group_forks_by_time, index_episodes
from gact.spec.experiment import ExperimentSpec

_RESTORATION_S = 12
# Per second of the run: simulating it again, and only repeating its advisor's calls.
_PREFIX_COST_RATIO, _CALL_COST_RATIO = 0.6, 0.15
# Of a batch's forks to its setup: with idle cores, and without. No batch needs fewer forks.
_MIN_COST_RATIO, _MAX_COST_RATIO, _USUAL_FORK_COUNT = 0.5, 4, 16


class TrialBatch(NamedTuple):
    trials: RunTrials
    start_us: int  # the time of its checkpoint, or 0


def divide_trials(requests: Iterable[RunTrials], core_count: int) -> list[TrialBatch]:
    """Return the missing trials in about `core_count` batches, within limits of their cost."""
    requests = [x._replace(fork_ids=list_missing_forks(x.directory, x.fork_ids)) for x in requests]
    even_size = sum(len(item.fork_ids) for item in requests) / max(core_count, 1)
    return [batch for item in requests for batch in _divide_run_trials(item, even_size)]


def _divide_run_trials(request: RunTrials, even_size: float) -> Iterator[TrialBatch]:
    spec, run_directory, fork_ids = request
    starts_us = [0, *sorted(list_checkpoints(run_directory))]
    groups, last_times_us = defaultdict[int, list[ForkId]](list), {}
    for time_us, items in group_forks_by_time(spec, fork_ids).items():
        start_us = starts_us[bisect_right(starts_us, time_us) - 1]
        groups[start_us] += items
        last_times_us[start_us] = time_us
    for start_us, group in groups.items():
        setup_s = _RESTORATION_S + _PREFIX_COST_RATIO * (last_times_us[start_us] - start_us) / 1e6
        fork_s = sum_fork_durations_s(spec, group) / len(group)
        # A new process of an advisor without an explicit state repeats the calls of the prefix.
        if spec.advisor.is_external and spec.advisor.max_batch_size is None:
            calls_s = _CALL_COST_RATIO * start_us / 1e6 * any(not x.advisor_draw for x in group)
            setup_s += calls_s
            fork_s += calls_s * (spec.advisor.kind == "command")
        size = min(
            max(even_size, _MIN_COST_RATIO * setup_s / fork_s),
            max(_USUAL_FORK_COUNT, _MAX_COST_RATIO * setup_s / fork_s),
        )
        size = ceil(len(group) / ceil(len(group) / ceil(size)))
        for index in range(0, len(group), size):
            yield TrialBatch(request._replace(fork_ids=group[index : index + size]), start_us)


def sum_fork_durations_s(spec: ExperimentSpec, fork_ids: Iterable[ForkId]) -> int:
    episodes = index_episodes(spec)
    return sum(
        compute_fork_duration_s(spec, episodes[x.start_s], x.has_faulty_leader) for x in fork_ids
    )
