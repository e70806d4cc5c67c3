"""Looks for a seed with which an external advisor is worse than in its first run.

All forks of a run inherit what its advisor drew at the start. A fork with a new advisor does not,
but it lacks what a real one would have learned, so it only selects the seed of a replicate pair.
"""

from collections.abc import Iterator
from typing import NamedTuple

from msgspec.structs import replace

from gact.evidence.forks import MAX_ADVISOR_DRAW_COUNT, ForkId
from gact.faults.episodes import Episode
from gact.spec.verdict import VerdictSpec
from gact.verdict.comparison import ForkCounts, Pair, identify_group
from gact.verdict.measurements import compare_samples
from gact.verdict.metrics import build_metrics

_EPISODE_DRAW_COUNT = 8


class AdvisorDraws(NamedTuple):
    missing_ids: list[ForkId]
    suspect_id: ForkId | None  # the worst one that has a material loss


def compare_advisor_draws(
    pair: Pair, episodes: list[Episode], fork_counts: ForkCounts, thresholds: VerdictSpec
) -> AdvisorDraws:
    """A loss counts if it is one against the control's fork and against the run's own."""
    if pair[0].advisor and pair[0].advisor.ignores_seed:
        return AdvisorDraws([], None)
    metrics = build_metrics(thresholds, pair[0].manifest.spec)
    advised, control = ({x.fork_id: x for x in arm.samples if x.fork_id} for arm in pair)
    stalls_ms = {
        fork_id: sample.peaks["max_commit_gap_ms"].value_ms
        for fork_id, sample in sorted(control.items())
        if fork_id in advised
        and fork_id.draw_index < fork_counts.get(identify_group(0, fork_id), 0)
        and not fork_id.is_undelayed
    }
    missing_ids, excesses = list[ForkId](), dict[ForkId, float]()
    for fork_id in _iterate_fork_ids(episodes, stalls_ms):
        if (sample := advised.get(fork_id)) is None:
            missing_ids.append(fork_id)
            continue
        partner_id = replace(fork_id, advisor_draw=0)
        own = {key: value for key, _, value in compare_samples(sample, advised[partner_id])}
        for key, item, value in compare_samples(sample, control[partner_id]):
            excess = metrics[key.metric].compute_excess(item.value, max(value, own.get(key, value)))
            if excess > excesses.get(fork_id, 0):
                excesses[fork_id] = excess
    suspect_id = None if missing_ids else max(excesses, key=excesses.__getitem__, default=None)
    return AdvisorDraws(missing_ids, suspect_id)


def _iterate_fork_ids(episodes: list[Episode], stalls_ms: dict[ForkId, float]) -> Iterator[ForkId]:
    """Each repeats the screened fork of an episode in which the control stalled longest."""
    starts_s = [item.start_s for item in episodes if item.has_start] or [
        x.start_s for x in episodes
    ]
    candidates = ([x for x in stalls_ms if x.start_s == start_s] for start_s in starts_s)
    fork_ids = [max(items, key=stalls_ms.__getitem__) for items in candidates if items]
    for index in range(min(_EPISODE_DRAW_COUNT * len(fork_ids), MAX_ADVISOR_DRAW_COUNT)):
        yield replace(fork_ids[index % len(fork_ids)], advisor_draw=index + 1)
