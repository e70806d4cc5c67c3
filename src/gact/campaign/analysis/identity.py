"""Identifies a finding across campaigns, whose entries may have other names, orders and seeds."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from itertools import product
from typing import Any

import msgspec
from msgspec import Struct

from gact.campaign.analysis.labels import Labels, remove_variant_numbers, select_advisor_settings
from gact.campaign.plan import PlannedExperiment
from gact.evidence.documents import hash_table
from gact.spec.experiment import ExperimentSpec
from gact.spec.overrides import flatten_table

_DIGEST_LENGTH = 16
_UNIDENTIFYING_KEYS = ("name", "seed", "replicate", "cluster.node_count", "advisor.seed")
# These name the model's files and version, or say how a run is executed and judged.
_DETAIL_PREFIXES = (
    *("advisor.directory", "advisor.digest", "advisor.version", "advisor.files"),
    *("advisor.read_paths", "advisor.source", "plugins.sources", "plugins.checkers"),
    *("plugins.metrics", "verdict.", "simulator.", "live."),
)
_Distance = tuple[int, int, int, bool]  # in `advisor`, `labels` and `details`; is retired


class FindingIdentity(Struct, frozen=True, array_like=True):
    """It has digests instead of values, because an advisor's options may be secret."""

    scenario: str  # of the scenario, the guard policy and the runtime
    advisor: dict[str, str]  # by key
    labels: dict[str, str]  # without variant numbers
    details: dict[str, str]  # by key or table; they only choose among otherwise equal findings


def identify_findings(
    experiments: Iterable[PlannedExperiment], labels: Mapping[str, Labels]
) -> dict[str, FindingIdentity]:
    """Return the identities by experiment id. The experiments of one finding share one object."""
    by_finding: dict[object, FindingIdentity] = {}
    identities = {}
    for item in experiments:
        if item.spec:
            key = labels[item.id], item.guard_label, item.runtime
            if key not in by_finding:
                by_finding[key] = _identify_finding(item, item.spec, labels[item.id])
            identities[item.id] = by_finding[key]
    return identities


def match_findings(
    first: Sequence[FindingIdentity],
    second: Sequence[FindingIdentity],
    retired_indexes: Collection[int] = (),
) -> dict[int, int]:
    """Return indexes in `first`, by index in `second`. Corresponding findings have one `scenario`.

    An advisor corresponds to one with equal settings. Otherwise it replaces the closest one of its
    entry, unless another is as close. No advisor replaces one of `retired_indexes` in `first`.
    """
    groups: dict[str, tuple[list[int], list[int]]] = defaultdict(lambda: ([], []))
    for side, identities in enumerate((first, second)):
        for index, identity in enumerate(identities):
            groups[identity.scenario][side].append(index)
    is_sole_finding = len(first) - len(retired_indexes) == len(second) == 1
    matches: dict[int, int] = {}
    for group in groups.values():
        pairs: dict[_Distance, list[tuple[int, int]]] = defaultdict(list)
        for old, new in product(*group):
            is_retired = old in retired_indexes
            has_same_entry = (
                is_sole_finding or first[old].labels["name"] == second[new].labels["name"]
            )
            if first[old].advisor == second[new].advisor or (has_same_entry and not is_retired):
                pairs[_measure_distance(first[old], second[new], is_retired)].append((old, new))
        matches.update(_select_closest(pairs))
    return matches


def _select_closest(pairs: Mapping[_Distance, list[tuple[int, int]]]) -> Iterator[tuple[int, int]]:
    """Yield an index in `second`, and one in `first`. An ambiguous index stays unmatched."""
    used_old, used_new = set[int](), set[int]()
    for distance in sorted(pairs):
        tied = [(old, new) for old, new in pairs[distance] if old not in used_old]
        tied = [(old, new) for old, new in tied if new not in used_new]
        old_counts, new_counts = Counter(old for old, _ in tied), Counter(new for _, new in tied)
        has_equal_settings = distance[0] == distance[2] == 0
        for old, new in tied:
            is_clear = has_equal_settings or old_counts[old] == new_counts[new] == 1
            if is_clear and old not in used_old and new not in used_new:
                used_old.add(old)
                used_new.add(new)
                yield new, old
        if not has_equal_settings:
            used_old.update(old_counts)
            used_new.update(new_counts)


def _measure_distance(old: FindingIdentity, new: FindingIdentity, is_retired: bool) -> _Distance:
    def count_differences(first: dict[str, str], second: dict[str, str]) -> int:
        return len({key for key, _ in first.items() ^ second.items()})

    return (
        count_differences(old.advisor, new.advisor),
        count_differences(old.labels, new.labels),
        count_differences(old.details, new.details),
        is_retired,
    )


def _identify_finding(
    experiment: PlannedExperiment, spec: ExperimentSpec, labels: Labels
) -> FindingIdentity:
    table = msgspec.to_builtins(spec)
    table["advisor"] = msgspec.to_builtins(select_advisor_settings(spec.advisor))
    table["advisor"]["directory"] = spec.advisor.directory
    latency = table["advisor"]["latency"]
    if isinstance(latency, dict) and latency["trial_digest"]:  # it measured that night's model
        table["advisor"]["latency"] = None
    settings = flatten_table(table)
    for key in _UNIDENTIFYING_KEYS:
        del settings[key]

    def pop_digests(prefixes: tuple[str, ...]) -> dict[str, str]:
        keys = [key for key in settings if key.startswith(prefixes)]
        return {key: _hash_value(settings.pop(key)) for key in keys}

    details = {key: _hash_value(pop_digests((key,))) for key in _DETAIL_PREFIXES}
    advisor = pop_digests(("advisor.",))
    return FindingIdentity(
        scenario=_hash_value([settings, experiment.runtime]),
        advisor=advisor,
        labels={
            "name": experiment.name,
            "scenario": remove_variant_numbers(labels.scenario),
            "advisor": remove_variant_numbers(labels.advisor),
        },
        details=details,
    )


def _hash_value(value: Any) -> str:
    return hash_table(value)[:_DIGEST_LENGTH]
