"""The times at which a run's forks start."""

from collections import defaultdict
from collections.abc import Iterable

from gact.errors import InputError
from gact.evidence.forks import ForkId
from gact.faults.episodes import Episode, list_episodes
from gact.faults.spans import list_spans
from gact.spec.experiment import ExperimentSpec


def index_episodes(spec: ExperimentSpec) -> dict[int, Episode]:
    """Return all that a fork can cover, by `start_s`."""
    return {episode.start_s: episode for episode in (*list_episodes(spec), *list_spans(spec))}


def group_forks_by_time(
    spec: ExperimentSpec, fork_ids: Iterable[ForkId]
) -> dict[int, list[ForkId]]:
    """Return them by ascending `fork_time_s` of their episodes, in microseconds."""
    groups, episodes = defaultdict(list), index_episodes(spec)
    for fork_id in sorted(set(fork_ids)):
        if fork_id.start_s not in episodes:
            raise InputError(
                f"simulator.forks has start_s = {fork_id.start_s}; expected the start of an "
                f"episode: {', '.join(map(str, episodes)) or 'the experiment has none'}"
            )
        groups[1_000_000 * episodes[fork_id.start_s].fork_time_s].append(fork_id)
    return dict(sorted(groups.items()))
