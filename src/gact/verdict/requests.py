"""Combines the trials that the screening and the open differences need into one request."""

from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from gact.evidence.forks import ForkId
from gact.spec.simulator import ForksSpec
from gact.verdict.comparison import Comparison, ForkCounts, ForkGroup
from gact.verdict.differences import Decision
from gact.verdict.pairs import PairRequest
from gact.verdict.screening import Screening


def plan_forks_of_decisions(comparison: Comparison, decisions: Sequence[Decision]) -> ForkCounts:
    """Return the totals that exceed those which `comparison` has read."""
    totals = dict[ForkGroup, int]()
    for decision in decisions:
        for group, count in decision.next_trials.fork_counts.items():
            if count > totals.get(group, comparison.fork_counts.get(group, 0)):
                totals[group] = count
    return totals


def build_fork_request(
    totals: ForkCounts, missing_forks: Sequence[tuple[int, ForkId]]
) -> dict[int, tuple[ForksSpec, ...]]:
    """Return the forks by the index of their pair. An arm may already have some of them."""
    forks = defaultdict(list)
    for (index, start_s, stratum), count in totals.items():
        forks[index].append(ForksSpec(start_s=start_s, has_faulty_leader=stratum, count=count))
    for index, fork_id in missing_forks:
        item = ForksSpec(
            start_s=fork_id.start_s,
            has_faulty_leader=fork_id.has_faulty_leader,
            first_index=fork_id.draw_index,
            count=fork_id.draw_index + 1,
            advisor_draw=fork_id.advisor_draw,
        )
        forks[index].append(item)
    return {index: tuple(items) for index, items in forks.items()}


def plan_pair(
    request: PairRequest,
    comparison: Comparison,
    screening: Screening | None,
    decisions: Sequence[Decision],
) -> PairRequest | None:
    """Return `request`, only as long as is needed, or None if no pair would help."""
    spec, durations = comparison.spec, comparison.durations
    waiting = [item for item in decisions if item.next_trials.needs_pair]
    durations_s = [durations.get_duration_s(item.difference) for item in waiting]
    seeds = [item.next_trials.advisor_seed for item in waiting]
    likely_counts = [item.next_trials.likely_count for item in waiting]
    if screening and request.needed_count < screening.run_count:
        if suspect_id := screening.suspect_id:
            seeds.insert(0, replace(spec, replicate=suspect_id.advisor_draw).select_advisor_seed())
            window_s = comparison.episodes[suspect_id.start_s].window_s
            durations_s.append(durations.compute_episode_duration_s(window_s))
        else:
            durations_s.append(spec.duration_s)
            likely_counts.append(0 if waiting else screening.run_count - 1)
    if not durations_s:
        return None
    # A plug-in checker or metric may depend on any part of the schedule.
    is_whole = spec.plugins.checkers or spec.plugins.metrics
    seed = next((item for item in seeds if item is not None), None)
    return request._replace(
        duration_s=spec.duration_s if is_whole else max(durations_s),
        advisor_seed=seed if spec.advisor.seed is None else None,
        likely_count=min(max(likely_counts, default=0), request.max_count),
    )
