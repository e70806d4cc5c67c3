"""Spans: the long episodes whose forks repeat a loss that lies between two transitions.

A replicate pair would repeat the whole run up to there. journal/sequential-trials.md has the gain.
"""

from itertools import pairwise

from gact.faults.episodes import Episode, list_episodes
from gact.spec.experiment import ExperimentSpec

_MIN_GAP_TIMEOUT_COUNT = 15  # between the two episodes
_MAX_DURATION_FRACTION = 0.5  # of the run; a longer fork saves little


def list_spans(spec: ExperimentSpec) -> list[Episode]:
    """Each covers two consecutive episodes of transitions, and forks where the first one does."""
    episodes, spans = list_episodes(spec), []
    starts_s = {episode.start_s for episode in episodes}
    min_gap_s = _MIN_GAP_TIMEOUT_COUNT * spec.cluster.base_timeout_ms / 1000
    for first, last in pairwise(episode for episode in episodes if not episode.is_interior):
        start_s = first.start_s + 1  # it identifies the forks
        if (
            start_s not in starts_s
            and last.start_s - first.window_s[1] >= min_gap_s
            and last.window_s[1] - start_s <= _MAX_DURATION_FRACTION * spec.duration_s
        ):
            span = first._replace(
                window_s=(start_s, last.window_s[1]),
                deadline_s=last.deadline_s,
                transitions=first.transitions + last.transitions,
                exposures=(),
                can_delay=first.can_delay and last.can_delay,
            )
            spans.append(span)
    return spans
