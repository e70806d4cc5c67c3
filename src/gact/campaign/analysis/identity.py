"""Identifies a finding across campaigns, whose entries may have other names, orders and seeds."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import chain, groupby, product
from operator import itemgetter
from typing import Any, NamedTuple

import msgspec
from msgspec import Struct

from gact.campaign.analysis.labels import Labels, remove_variant_numbers, select_advisor_settings
from gact.campaign.plan import PlannedExperiment
from gact.evidence.documents import hash_table
from gact.spec.overrides import flatten_table

_DIGEST_LENGTH = 16
_UNIDENTIFYING_KEYS = ("name", "seed", "replicate", "cluster.node_count", "advisor.seed")
# These name the model's files and version, or say how a run is executed and judged.
_DETAIL_PREFIXES = (
    *("advisor.directory", "advisor.digest", "advisor.version", "advisor.files"),
    *("advisor.read_paths", "advisor.source", "plugins.sources", "plugins.checkers"),
    *("plugins.metrics", "verdict.", "simulator.", "live."),
)


class _Distance(NamedTuple):
    """An earlier field takes precedence."""

    advisor_key_count: int
    has_other_node_counts: bool
    label_count: int
    detail_count: int
    has_other_seeds: bool
    is_retired: bool


_Candidate = tuple[_Distance, int, int]  # with the indexes in the first and the second campaign


class FindingIdentity(Struct, frozen=True, array_like=True):
    """It has digests instead of values, because an advisor's options may be secret."""

    scenario: str  # of the scenario, the guard policy and the runtime
    advisor: dict[str, str]  # by key
    labels: dict[str, str]  # without variant numbers
    details: dict[str, str]  # by key or table; they only choose among otherwise equal findings
    node_counts: list[int]
    seeds: list[int]

    def has_equal_settings(self, other: "FindingIdentity") -> bool:
        return (self.scenario, self.advisor, self.details) == (
            other.scenario,
            other.advisor,
            other.details,
        )


def identify_findings(
    experiments: Iterable[PlannedExperiment], labels: Mapping[str, Labels]
) -> dict[str, FindingIdentity]:
    """Return the identities by experiment id. The experiments of one finding share one object."""
    groups: dict[object, list[PlannedExperiment]] = defaultdict(list)
    for item in experiments:
        if item.spec:
            groups[labels[item.id], item.guard_label, item.runtime].append(item)
    identities = {}
    for members in groups.values():
        identity = _identify_finding(members, labels[members[0].id])
        identities.update({item.id: identity for item in members})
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
        in_entry: list[_Candidate] = []
        renamed: list[_Candidate] = []
        for old, new in product(*group):
            distance = _measure_distance(first[old], second[new], old in retired_indexes)
            is_same_entry = (
                is_sole_finding or first[old].labels["name"] == second[new].labels["name"]
            )
            if is_same_entry and not distance.is_retired:
                in_entry.append((distance, old, new))
            elif not distance.advisor_key_count:
                renamed.append((distance, old, new))
        # If one entry takes over another's checkpoint, equal settings leave two findings unmatched.
        by_settings, by_entry = (
            _select_closest(in_entry + renamed),
            _select_closest(in_entry, renamed),
        )
        matches |= by_entry if len(by_entry) > len(by_settings) else by_settings
    return matches


def _select_closest(*tiers: Iterable[_Candidate]) -> dict[int, int]:
    """Prefer an earlier tier, and then a lower distance. An ambiguous index stays unmatched."""
    matches: dict[int, int] = {}
    used_old, used_new = set[int](), set[int]()
    for distance, group in groupby(chain(*map(sorted, tiers)), itemgetter(0)):
        tied = [(old, new) for _, old, new in group if old not in used_old and new not in used_new]
        old_counts, new_counts = Counter(old for old, _ in tied), Counter(new for _, new in tied)
        has_equal_settings = not (distance.advisor_key_count or distance.detail_count)
        for old, new in tied:
            is_clear = has_equal_settings or old_counts[old] == new_counts[new] == 1
            if is_clear and old not in used_old and new not in used_new:
                used_old.add(old)
                used_new.add(new)
                matches[new] = old
        if not has_equal_settings:
            used_old.update(old_counts)
            used_new.update(new_counts)
    return matches


def _measure_distance(old: FindingIdentity, new: FindingIdentity, is_retired: bool) -> _Distance:
    def count_differences(first: dict[str, str], second: dict[str, str]) -> int:
        return len({key for key, _ in first.items() ^ second.items()})

    return _Distance(
        advisor_key_count=count_differences(old.advisor, new.advisor),
        has_other_node_counts=set(old.node_counts).isdisjoint(new.node_counts),
        label_count=count_differences(old.labels, new.labels),
        detail_count=count_differences(old.details, new.details),
        has_other_seeds=set(old.seeds).isdisjoint(new.seeds),
        is_retired=is_retired,
    )


def _identify_finding(members: Sequence[PlannedExperiment], labels: Labels) -> FindingIdentity:
    experiment, specs = members[0], [item.spec for item in members if item.spec]
    spec = specs[0]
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
        node_counts=sorted({item.cluster.node_count for item in specs}),
        seeds=sorted({item.seed for item in specs}),
    )


def _hash_value(value: Any) -> str:
    return hash_table(value)[:_DIGEST_LENGTH]
