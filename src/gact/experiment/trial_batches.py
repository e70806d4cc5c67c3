"""Divides a run's trials among processes, each of which first has to restore the run.

Costs are in seconds that a fork simulates, so the division needs no estimate of the host's speed.
journal/trial-cost.md has the measurements.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import accumulate
from math import ceil
from typing import NamedTuple

from gact.evidence.forks import ForkId, list_checkpoints
from gact.experiment.trials import RunTrials, list_missing_forks
from gact.faults.episodes import compute_fork_duration_s
from gact.faults.fork_times import EpisodeIndex, group_forks_by_time
from gact.spec.experiment import ExperimentSpec

_RESTORATION_S = 12
# Per second of the run: simulating it again, and only repeating its advisor's calls.
_PREFIX_COST_RATIO, _CALL_COST_RATIO = 0.6, 0.15
# Of a batch's forks to its setup: with idle cores, and without.
_MIN_COST_RATIO, _MAX_COST_RATIO = 0.5, 4
_USUAL_S = 256  # of a batch with a cheap setup, without idle cores


class TrialBatch(NamedTuple):
    trials: RunTrials
    start_us: int  # the time of its checkpoint, or 0


def divide_trials(requests: Iterable[RunTrials], core_count: int) -> list[TrialBatch]:
    """Return the missing trials in about `core_count` batches, within limits of their cost."""
    requests = [x._replace(fork_ids=list_missing_forks(x.directory, x.fork_ids)) for x in requests]
    total_s = sum(sum_fork_durations_s(item.spec, item.fork_ids) for item in requests)
    even_s = total_s / max(core_count, 1)
    return [batch for item in requests for batch in _divide_run_trials(item, even_s)]


def _divide_run_trials(request: RunTrials, even_s: float) -> Iterator[TrialBatch]:
    spec, run_directory, fork_ids = request
    starts_us = [0, *sorted(list_checkpoints(run_directory))]
    groups, last_times_us = defaultdict[int, list[ForkId]](list), {}
    for time_us, items in group_forks_by_time(spec, fork_ids).items():
        start_us = starts_us[bisect_right(starts_us, time_us) - 1]
        groups[start_us] += items
        last_times_us[start_us] = time_us
    for start_us, group in groups.items():
        setup_s = _RESTORATION_S + _PREFIX_COST_RATIO * (last_times_us[start_us] - start_us) / 1e6
        costs_s = list[float](_iterate_durations_s(spec, group))
        # A new process of an advisor without an explicit state repeats the calls of the prefix.
        if spec.advisor.is_external and spec.advisor.max_batch_size is None:
            calls_s = _CALL_COST_RATIO * start_us / 1e6 * any(not x.advisor_draw for x in group)
            setup_s += calls_s
            costs_s = [cost_s + calls_s * (spec.advisor.kind == "command") for cost_s in costs_s]
        batch_s = min(
            max(even_s, _MIN_COST_RATIO * setup_s), max(_USUAL_S, _MAX_COST_RATIO * setup_s)
        )
        batch_s = sum(costs_s) / ceil(sum(costs_s) / batch_s)
        batches = defaultdict[int, list[ForkId]](list)
        for fork_id, cost_s, end_s in zip(group, costs_s, accumulate(costs_s), strict=True):
            batches[int((end_s - cost_s / 2) / batch_s)].append(fork_id)
        yield from (TrialBatch(request._replace(fork_ids=x), start_us) for x in batches.values())


def sum_fork_durations_s(spec: ExperimentSpec, fork_ids: Iterable[ForkId]) -> int:
    return sum(_iterate_durations_s(spec, fork_ids))


def _iterate_durations_s(spec: ExperimentSpec, fork_ids: Iterable[ForkId]) -> Iterator[int]:
    episodes = EpisodeIndex(spec)
    for item in fork_ids:
        yield compute_fork_duration_s(spec, episodes[item.start_s], item.has_faulty_leader)
