"""Combines the trials that the screening and the open differences need into one request."""

from collections import defaultdict
from collections.abc import Sequence
from math import ceil

from msgspec.structs import replace

from gact.evidence.forks import ForkId
from gact.spec.simulator import ForksSpec
from gact.verdict.comparison import Comparison, ForkCounts, ForkGroup
from gact.verdict.confirmation import MIN_PAIR_COUNT, compute_surplus_probability
from gact.verdict.differences import Decision
from gact.verdict.locations import are_losses_ordinary
from gact.verdict.pairs import PairRequest
from gact.verdict.results import Dimension
from gact.verdict.screening import Screening

_MAX_EPISODE_COUNT = 4  # of a dimension at a time
_LIKELY_HARM_PROBABILITY = 0.2  # of the sign test; an episode below it is followed alone


def plan_forks_of_decisions(
    comparison: Comparison, decisions: Sequence[Decision], can_add_pair: bool
) -> ForkCounts:
    """Return the next totals, for the few episodes of each dimension that lose most.

    One harm decides a dimension, so the long forks of spans wait for the others. Forks that cannot
    confirm one wait for the pairs that can.
    """

    def list_totals(decision: Decision) -> list[tuple[ForkGroup, int]]:
        items = decision.next_trials.fork_counts.items()
        return [(x, count) for x, count in items if count > comparison.fork_counts.get(x, 0)]

    def rank_decision(decision: Decision) -> tuple[bool, float]:
        item = decision.difference
        probability = compute_surplus_probability(item.pairs, comparison.metrics[item.metric])
        return not decision.next_trials.can_forks_confirm, probability

    is_pair_next = can_add_pair and any(
        item.next_trials.needs_pair
        and item.difference.episode_s is None
        and not are_losses_ordinary(comparison, item.difference.pair_index)
        for item in decisions
    )
    totals, episodes = dict[ForkGroup, int](), defaultdict[Dimension, set[object]](set)
    limits, waiting = dict[Dimension, int](), list(filter(list_totals, decisions))
    short = [item for item in waiting if not comparison.is_span(item.difference)]
    for decision in sorted(short or waiting, key=rank_decision):
        item, selected = decision.difference, episodes[decision.difference.dimension]
        is_likely = rank_decision(decision)[1] < _LIKELY_HARM_PROBABILITY
        limit = limits.setdefault(item.dimension, 1 if is_likely else _MAX_EPISODE_COUNT)
        key = item.episode_s, item.has_faulty_leader
        if (key in selected or len(selected) < limit) and (
            decision.next_trials.can_forks_confirm or not is_pair_next
        ):
            selected.add(key)
            for group, count in list_totals(decision):
                totals[group] = max(count, totals.get(group, 0))
    return totals


def build_fork_request(
    totals: ForkCounts, missing_forks: Sequence[tuple[int, ForkId]]
) -> dict[int, tuple[ForksSpec, ...]]:
    """Return the forks by the index of their pair. An arm may already have some of them."""
    forks = defaultdict(list)
    for (index, start_s, stratum, is_undelayed, advisor_draw), count in totals.items():
        item = ForksSpec(start_s=start_s, has_faulty_leader=stratum, is_undelayed=is_undelayed)
        forks[index].append(replace(item, count=count, advisor_draw=advisor_draw))
    for index, fork_id in missing_forks:
        item = ForksSpec(
            start_s=fork_id.start_s,
            has_faulty_leader=fork_id.has_faulty_leader,
            first_index=fork_id.draw_index,
            count=fork_id.draw_index + 1,
            advisor_draw=fork_id.advisor_draw,
            is_undelayed=fork_id.is_undelayed,
        )
        forks[index].append(item)
    return {index: tuple(items) for index, items in forks.items()}


def plan_pair(
    request: PairRequest,
    comparison: Comparison,
    screening: Screening | None,
    decisions: Sequence[Decision],
) -> PairRequest | None:
    """Return `request`, only as long as is needed, or None if no pair would help.

    One pair decides nothing, so those of differences come in equal batches, which may run at once.
    """
    spec, durations = comparison.spec, comparison.durations
    waiting = [item for item in decisions if item.next_trials.needs_pair]
    durations_s = [durations.get_duration_s(item.difference) for item in waiting]
    seeds = [
        item.next_trials.advisor_seed
        for item in waiting
        if item.difference.episode_s
        or not are_losses_ordinary(comparison, item.difference.pair_index)
    ]
    likely_counts = [item.next_trials.likely_count for item in waiting]
    if screening and request.needed_count < screening.run_count:
        if suspect_id := screening.suspect_id:
            seeds.insert(0, replace(spec, replicate=suspect_id.advisor_draw).select_advisor_seed())
            window_s = comparison.episodes[suspect_id.start_s].window_s
            durations_s.append(durations.compute_episode_duration_s(window_s))
        else:
            durations_s.append(spec.duration_s)
            likely_counts.append(0 if waiting else screening.run_count - 1)
    elif waiting:
        likely_counts.append(MIN_PAIR_COUNT * ceil(request.needed_count / MIN_PAIR_COUNT))
        if (request.needed_count - 1) % MIN_PAIR_COUNT:
            previous = comparison.pairs[-1][0].manifest.spec
            durations_s.append(previous.duration_s)
            seeds.append(previous.advisor.seed)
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
