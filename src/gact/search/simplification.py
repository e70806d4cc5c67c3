"""Removes the parts of a candidate, and then of its experiment, that its harm does not need."""

from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

from msgspec.structs import replace

from gact.core.hint_fields import HINT_FIELD_NAMES
from gact.explore.reductions import count_events, list_reductions
from gact.search.candidates import Candidate
from gact.search.comparison import Rank
from gact.search.disturbances import Disturbance, Timing
from gact.search.rules import TIMING_KEYS, Rules, copy_keys
from gact.spec.advisor import PhaseSpec, SelectionSpec
from gact.spec.experiment import ExperimentSpec

_MIN_TOLERANCE = 0.004  # of a score
_MIN_NODE_COUNT = 16  # in a smaller cluster, a faulty node leads in nearly every run
_ItemT = TypeVar("_ItemT")


def retains_harm(rank: Rank, original: Rank, relative_tolerance: float) -> bool:
    tolerance = max(relative_tolerance * original.score, _MIN_TOLERANCE)
    return rank.has_violation or (
        not original.has_violation and rank.score >= original.score - tolerance
    )


def simplify_item(
    item: _ItemT,
    iterate_variants: Callable[[_ItemT], Iterable[_ItemT]],
    rank_item: Callable[[_ItemT], Rank],
    relative_tolerance: float,
) -> _ItemT:
    """In one pass, keep each removal that keeps the harm and any failed promise."""
    best, index = rank_item(item), 0
    while variants := [variant for variant in iterate_variants(item) if variant != item][index:]:
        if retains_harm(rank := rank_item(variants[0]), best, relative_tolerance):
            item, best = variants[0], max(best, rank)
        else:
            index += 1
    return item


def iterate_simpler_candidates(candidate: Candidate) -> Iterator[Candidate]:
    """Yield the larger removals first."""
    items = candidate.setting.disturbances
    settings = [items[:index] + items[index + 1 :] for index in range(len(items))]
    for index, item in enumerate(items):
        settings += [(*items[:index], x, *items[index + 1 :]) for x in _iterate_timings(item)]
    for disturbances in settings:
        yield replace(candidate, setting=replace(candidate.setting, disturbances=disturbances))
    for rules in dict.fromkeys(_iterate_rule_removals(candidate.rules)):
        yield replace(candidate, rules=rules)


def iterate_smaller_experiments(spec: ExperimentSpec) -> Iterator[ExperimentSpec]:
    """Each has the same advice, and fewer nodes or disturbances. Less time would inflate a mean."""
    for item in list_reductions(spec):
        is_smaller = _MIN_NODE_COUNT <= item.cluster.node_count < spec.cluster.node_count
        is_smaller |= count_events(item) < count_events(spec)
        if is_smaller and item.advisor == spec.advisor:
            yield item


def _iterate_timings(item: Disturbance) -> Iterator[Disturbance]:
    timing = item.timing
    yield replace(item, timing=Timing(timing.start_s, timing.length_s))
    yield replace(item, timing=Timing(timing.start_s, timing.length_s, timing.period_s))


def _iterate_rule_removals(rules: Rules) -> Iterator[Rules]:
    if len(rules) > 1:
        yield from (rules[:index] + rules[index + 1 :] for index in range(len(rules)))
    for field in HINT_FIELD_NAMES:
        yield tuple(replace(rule, **{field: None}) for rule in rules)
    for index, rule in enumerate(rules):
        for variant in _iterate_key_removals(rule):
            yield (*rules[:index], variant, *rules[index + 1 :])


def _iterate_key_removals(rule: PhaseSpec) -> Iterator[PhaseSpec]:
    yield copy_keys(rule, PhaseSpec(), TIMING_KEYS)
    for key in ("select", *HINT_FIELD_NAMES):
        yield replace(rule, **{key: None})
        if isinstance(selection := getattr(rule, key), SelectionSpec):
            for detail in ("count", "near_region", "rotation_round_count"):
                yield replace(rule, **{key: replace(selection, **{detail: None})})
