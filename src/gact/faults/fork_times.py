"""The times at which a run's forks start."""

from collections import defaultdict
from collections.abc import Iterable
from itertools import count

from gact.errors import InputError
from gact.evidence.forks import ForkId
from gact.faults.episodes import (
    LOCAL_LEAD_VIEW_COUNT,
    Episode,
    build_local_episode,
    get_view_duration_s,
    list_episodes,
)
from gact.faults.spans import list_spans
from gact.spec.experiment import ExperimentSpec


class EpisodeIndex:
    """All that a fork can cover, by `start_s`. A local episode starts at each other second."""

    def __init__(self, spec: ExperimentSpec) -> None:
        self._spec = spec
        self._scheduled = {x.start_s: x for x in (*list_episodes(spec), *list_spans(spec))}
        self._local: dict[int, Episode] = {}

    def __getitem__(self, start_s: int) -> Episode:
        if episode := self._scheduled.get(start_s) or self._local.get(start_s):
            return episode
        return self._local.setdefault(start_s, build_local_episode(self._spec, start_s))

    def is_local(self, start_s: int) -> bool:
        return start_s not in self._scheduled

    def find_local_episode(self, time_s: float) -> Episode:
        """Return the one that repeats the view closest to `time_s`."""
        exact_s = max(0, time_s - LOCAL_LEAD_VIEW_COUNT * get_view_duration_s(self._spec))
        starts_s = (
            next(x for x in count(round(exact_s), step) if self.is_local(x)) for step in (-1, 1)
        )
        return self[min((x for x in starts_s if x >= 0), key=lambda x: abs(x - exact_s))]


def group_forks_by_time(
    spec: ExperimentSpec, fork_ids: Iterable[ForkId]
) -> dict[int, list[ForkId]]:
    """Return them by ascending `fork_time_s` of their episodes, in microseconds."""
    groups, episodes = defaultdict(list), EpisodeIndex(spec)
    for fork_id in sorted(set(fork_ids)):
        if fork_id.start_s >= spec.duration_s:
            raise InputError(
                f"simulator.forks has start_s = {fork_id.start_s}; expected a time before "
                f"duration_s = {spec.duration_s:g}"
            )
        groups[1_000_000 * episodes[fork_id.start_s].fork_time_s].append(fork_id)
    return dict(sorted(groups.items()))
