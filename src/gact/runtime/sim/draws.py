"""The new random draws of a fork: its leader order, its delays and its advisor's numbers.

They depend on the run's timing seed and the fork's id, and not on the arm.
"""

from collections.abc import Callable, Iterator
from functools import partial
from itertools import count
from math import ceil
from pathlib import Path
from random import Random
from typing import Any

from msgspec.structs import replace

from gact.advisors.hosting.builtin import AnswerFunction
from gact.core.views import VIEW_ROUND_COUNT, get_last_round, get_view, is_reserved_view
from gact.crypto.hashing import hash_fields
from gact.evidence.forks import ForkId, ForkRecord
from gact.faults.episodes import LEAD_IN_VIEW_COUNT, Episode, Exposure, get_view_duration_s
from gact.replication.schedule import LeaderSchedule
from gact.runtime.sim.copying import GraphCopier
from gact.runtime.sim.simulation import Simulation
from gact.spec.experiment import ExperimentSpec, build_cluster_config

_MAX_VIEW_COUNT = 1024  # later views follow the baseline order again


def compute_fork_seed(spec: ExperimentSpec, fork_id: ForkId) -> int:
    labels = fork_id.start_s, fork_id.has_faulty_leader, fork_id.draw_index
    return int.from_bytes(hash_fields("fork", spec.compute_timing_seed(), *labels)[:7])


def redraw_simulation(
    simulation: Simulation, spec: ExperimentSpec, episode: Episode, fork_id: ForkId
) -> ForkRecord:
    """Give `simulation` the leader order and the delays of the fork `fork_id` from now on.

    The order is indexed from the fork, because the two arms are in different views.
    """
    seed, statuses = compute_fork_seed(spec, fork_id), simulation.get_statuses()
    random, node_count = Random(seed), spec.cluster.node_count
    round_number = max(simulation.find_highest_round(), 1)
    view_s = get_view_duration_s(spec)
    first_view = get_view(round_number) + LEAD_IN_VIEW_COUNT + episode.probe_view_count
    schedule = LeaderSchedule(replace(build_cluster_config(spec), seed=seed))
    view_count = ceil((episode.deadline_s - episode.start_s) / view_s)
    offset = random.randrange(node_count**2)
    views = range(offset, offset + min(view_count, _MAX_VIEW_COUNT))
    leaders = list(map(schedule.get_baseline_leader, views))
    if fork_id.has_faulty_leader and episode.exposures:
        exposure = episode.exposures[fork_id.draw_index % len(episode.exposures)]
        # A further faulty leader could set the longest gap of both arms, and hide a difference.
        others = sorted(set(range(node_count)).difference(exposure.nodes))
        leaders = [random.choice(others) if node in exposure.nodes else node for node in leaders]
        views = range(first_view, first_view + len(leaders))
        list_views = partial(_list_overlapping_views, views, round_number, simulation.now_us / 1e6)
        for view in _select_faulty_views(exposure, list_views, spec.cluster.base_timeout_ms / 1000):
            leaders[view - first_view] = random.choice(exposure.nodes)
    simulation.replace_leaders(first_view, tuple(leaders))
    simulation.reseed_delays(seed)
    heights = (statuses[x].committed_height if x in statuses else 0 for x in range(node_count))
    return ForkRecord(
        id=fork_id, first_view=first_view, leaders=tuple(leaders), heights=tuple(heights)
    )


def _select_faulty_views(
    exposure: Exposure, list_views: Callable[[float, float], list[int]], timeout_s: float
) -> Iterator[int]:
    """A reserved view is preferred, because advice cannot replace its leader."""
    views = list_views(*exposure.window_s)
    yield (view := next(filter(is_reserved_view, views), views[0]))
    if exposure.is_short and view > views[0] + 1:
        yield views[0]
    if exposure.repeat_window_s is not None:  # the first failed view delays the later ones
        views = list_views(*(time_s - timeout_s for time_s in exposure.repeat_window_s))
        yield next(filter(is_reserved_view, views), views[0])


def _list_overlapping_views(
    views: range, round_number: int, now_s: float, start_s: float, end_s: float
) -> list[int]:
    """Return at least one. Views are expected to continue at the run's mean rate of rounds."""
    round_s = now_s / round_number
    starts_s = {x: now_s + (get_last_round(x - 1) + 0.5 - round_number) * round_s for x in views}
    first_s = start_s - VIEW_ROUND_COUNT * round_s / 2
    inside = [view for view in views if first_s <= starts_s[view] < end_s - round_s]
    return inside or [max((x for x in views if starts_s[x] <= start_s), default=views[0])]


class _ReseedingCopier(GraphCopier):
    def __init__(self, seed: int) -> None:
        super().__init__(Path("/nonexistent"), Path())
        self._seeds = (f"{seed}/{index}" for index in count())

    def _create_copy(self, item: Any) -> Any:
        return Random(next(self._seeds)) if type(item) is Random else super()._create_copy(item)


def reseed_advisor(compute_answer: AnswerFunction, seed: int) -> AnswerFunction:
    """Return a copy of a built-in advisor that has its state, and other random numbers."""
    return _ReseedingCopier(seed).copy_object(compute_answer)
