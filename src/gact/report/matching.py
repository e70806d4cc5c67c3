"""Decides which experiments of two campaigns correspond."""

from collections import defaultdict
from collections.abc import Hashable, Iterator, Sequence
from itertools import product

import msgspec

from gact.campaign.analysis.identity import identify_findings, match_findings
from gact.campaign.analysis.labels import build_labels
from gact.campaign.outcomes import ExperimentOutcome
from gact.campaign.plan import PlannedExperiment
from gact.spec.overrides import flatten_table

KeyedExperiment = tuple[Hashable, PlannedExperiment]
_SEED_KEYS = frozenset(("seed", "replicate", "advisor.seed"))


def index_shared_findings(
    first: Sequence[ExperimentOutcome], second: Sequence[ExperimentOutcome]
) -> tuple[dict[str, int], dict[str, int]]:
    """Return an index by experiment id for each campaign. Corresponding findings have one index."""
    old, new = (
        identify_findings(experiments, build_labels(experiments))
        for experiments in ([item.experiment for item in side] for side in (first, second))
    )
    old_findings, new_findings = (
        list({id(x): x for x in side.values()}.values()) for side in (old, new)
    )
    matches = match_findings(old_findings, new_findings)
    indexes = {id(old_findings[index]): index for index in matches.values()}
    indexes |= {id(new_findings[new_index]): index for new_index, index in matches.items()}
    return (
        {name: indexes[id(item)] for name, item in old.items() if id(item) in indexes},
        {name: indexes[id(item)] for name, item in new.items() if id(item) in indexes},
    )


def match_experiments(
    first: Sequence[KeyedExperiment], second: Sequence[KeyedExperiment]
) -> list[tuple[int, int]]:
    """Return sorted pairs of indexes with equal keys. Each index is in at most one pair."""
    groups: dict[Hashable, list[dict[int, PlannedExperiment]]] = defaultdict(lambda: [{}, {}])
    for side, items in enumerate((first, second)):
        for index, (key, experiment) in enumerate(items):
            groups[key][side][index] = experiment
    return sorted(pair for group in groups.values() for pair in _match_closest(*group))


def _match_closest(
    first: dict[int, PlannedExperiment], second: dict[int, PlannedExperiment]
) -> Iterator[tuple[int, int]]:
    """Prefer the fewest different settings, then the fewest different seeds, then the order."""
    old, new = (
        {index: _encode_settings(item) for index, item in side.items()} for side in (first, second)
    )
    shared = set.intersection(*old.values(), *new.values())
    old, new = ({index: item - shared for index, item in side.items()} for side in (old, new))

    def count_differences(pair: tuple[int, int]) -> tuple[int, int]:
        keys = {key for key, _ in old[pair[0]] ^ new[pair[1]]}
        return len(keys - _SEED_KEYS), len(keys)

    for old_index, new_index in sorted(product(old, new), key=count_differences):
        if old_index in old and new_index in new:
            del old[old_index], new[new_index]
            yield old_index, new_index


def _encode_settings(experiment: PlannedExperiment) -> set[tuple[str, bytes]]:
    settings = flatten_table(msgspec.to_builtins(experiment.spec) or {})
    settings |= {"runtime": experiment.runtime, "advisor_digest": experiment.advisor_digest}
    return {(key, msgspec.json.encode(value, order="sorted")) for key, value in settings.items()}
