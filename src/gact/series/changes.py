"""What changed in each night, and which changes are regressions."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import filterfalse
from typing import Literal, NamedTuple

from gact.campaign.analysis.effects import PooledMetric
from gact.campaign.analysis.identity import match_findings
from gact.report.effect_text import format_effect_value
from gact.report.formatting import format_count
from gact.series.history import FAILED_STATUSES, Series, is_new_failure
from gact.series.nights import NightFinding, NightSummary
from gact.series.significance import (
    MIN_SEED_COUNT,
    TESTED_METRICS,
    EffectTest,
    compare_samples,
    confirm_tests,
)
from gact.verdict.results import RARELY_ADVISED_FRACTION

ChangeKind = Literal["regression", "change", "unconfirmed", "not compared"]
CHANGE_KINDS: tuple[ChangeKind, ...] = ("regression", "change", "unconfirmed", "not compared")


class Change(NamedTuple):
    finding: NightFinding
    description: str
    kind: ChangeKind = "change"
    is_missing: bool = False  # only an earlier night has `finding`

    @property
    def is_regression(self) -> bool:
        return self.kind == "regression"

    @property
    def text(self) -> str:
        is_confirmed = self.kind in ("regression", "change")
        return self.description if is_confirmed else f"{self.kind}: {self.description}"


class NightChanges(NamedTuple):
    changes: list[Change]  # in the order of CHANGE_KINDS
    compared_count: int  # of the findings that this night and an earlier one tested
    is_first: bool  # no earlier night has a result


class _Comparison(NamedTuple):
    node_counts: tuple[int, ...]
    base_name: str | None  # None: against the last night that measured the effect
    test: EffectTest


class History:
    def __init__(self) -> None:
        self.series: list[Series] = []
        self._planned_indexes: set[int] = set()  # in `series`, of the last night with a plan
        self._night_count = 0

    def add_night(self, name: str, night: NightSummary) -> NightChanges:
        """Compare `night` with the earlier nights, and make it a reference for the later ones."""
        is_first = not any(series.findings for series in self.series)
        expected_indexes = set(self._planned_indexes)
        indexes = self._assign_series(night)[: len(night.findings)]
        pairs = [(self.series[x], y) for x, y in zip(indexes, night.findings, strict=True)]
        comparisons = [list(_compare_effects(*pair)) for pair in pairs]
        groups: dict[object, list[EffectTest]] = defaultdict(list)
        for index, items in enumerate(comparisons):
            for item in items:
                groups[index, item.node_counts, item.base_name].append(item.test)
        confirmed_ids = confirm_tests(list(groups.values()))
        changes: list[Change] = []
        compared_count = 0
        for (series, finding), items in zip(pairs, comparisons, strict=True):
            confirmed = [item for item in items if id(item.test) in confirmed_ids]
            compared_count += any(
                subset.tested_count and series.has_tested(node_count)
                for node_count, subset in finding.subsets.items()
            )
            changes += _compare_statuses(series, finding)
            changes += _describe_effects(finding, items, confirmed)
            changes += (Change(finding, x, "not compared") for x in _list_gaps(series, finding))
            series.add_finding(self._night_count, name, finding, _list_changed_effects(confirmed))
        changes += [
            Change(self.series[index].latest, "has no result", "not compared", is_missing=True)
            for index in sorted((expected_indexes | self._planned_indexes).difference(indexes))
            if self.series[index].findings
        ]
        self._night_count += 1
        changes.sort(key=lambda change: CHANGE_KINDS.index(change.kind))
        return NightChanges([] if is_first else changes, compared_count, is_first)

    def _assign_series(self, night: NightSummary) -> list[int]:
        """Return the index in `series` of each finding, and then of each pending one."""
        identities = [*(item.identity for item in night.findings), *night.pending_identities]
        retired_indexes = set(range(len(self.series))) - self._planned_indexes
        matches = match_findings([x.identity for x in self.series], identities, retired_indexes)
        earlier = [(series, series.identity) for series in self.series]
        for index, identity in enumerate(identities):
            if index not in matches:
                matches[index] = len(self.series)
                self.series.append(Series(identity=identity))
        # An entry may have taken over node counts from one with equal settings, before or now.
        aliases = [*earlier, *((self.series[y], identities[x]) for x, y in matches.items())]
        for index, identity in enumerate(identities):
            series = self.series[matches[index]]
            for count in filterfalse(series.has_tested, identity.node_counts):
                for other, alias in aliases:
                    is_equal = any(map(alias.has_equal_settings, (identity, series.identity)))
                    if is_equal and other.has_tested(count):
                        series.adopt_references(other, count)
            series.identity = identity
        self._planned_indexes = set(matches.values()) or self._planned_indexes
        return [matches[index] for index in range(len(identities))]


def compare_nights(first: NightSummary, second: NightSummary) -> NightChanges:
    history = History()
    history.add_night("the first", first)
    return history.add_night("the second", second)._replace(is_first=False)


def _compare_statuses(series: Series, finding: NightFinding) -> Iterator[Change]:
    """A node count's new failure is a regression even if another node count had that failure."""
    if None not in series.statuses:
        if finding.status in FAILED_STATUSES:
            yield Change(finding, f"is new, and {finding.status}", "regression")
        return
    overall = series.statuses[None]
    subsets = [
        (count, series.statuses[count] if series.has_tested(count) else overall, subset)
        for count, subset in finding.subsets.items()
    ]
    for name in finding.failed_promises:
        if counts := [
            count
            for count, old, new in subsets
            if name in new.failed_promises and name not in old.failed_promises
        ]:
            text = f"the promise {name} now fails{_describe_scope(finding, counts)}"
            yield Change(finding, text, "regression")
    is_covered = overall.is_covered_by(finding)
    for name in overall.failed_promises:
        if is_covered and name not in finding.failed_promises:
            yield Change(finding, f"the promise {name} no longer fails")
    for dimension, status in finding.statuses.items():
        counts_by_change: dict[tuple[str, str], list[int]] = defaultdict(list)
        for count, old, new in subsets:
            if is_new_failure(old.statuses[dimension], new.statuses[dimension]):
                counts_by_change[old.statuses[dimension], new.statuses[dimension]].append(count)
        for (before, after), counts in counts_by_change.items():
            text = f"{dimension} went from {before} to {after}{_describe_scope(finding, counts)}"
            yield Change(finding, text, "regression")
        if status != (old_status := overall.statuses[dimension]) and not counts_by_change:
            is_pooled = all(new.statuses[dimension] != status for _, _, new in subsets)
            text = f"{dimension} went from {old_status} to {status}"
            if is_pooled and is_new_failure(old_status, status):
                yield Change(finding, text, "regression")
            elif is_covered:
                yield Change(finding, text)
    if series.advised_mode_fraction is not None and finding.effects:
        fractions = series.advised_mode_fraction, finding.advised_mode_fraction
        if min(fractions) < RARELY_ADVISED_FRACTION <= max(fractions):
            percentages = " to ".join(f"{fraction:.0%}" for fraction in fractions)
            yield Change(finding, f"the time in advised mode went from {percentages}")


def _compare_effects(series: Series, finding: NightFinding) -> Iterator[_Comparison]:
    """Test each metric pooled and at each node count, against the last and the base nights."""
    for metric in TESTED_METRICS:
        counts = tuple(
            count
            for count, subset in finding.subsets.items()
            if metric.key in subset.samples and (count, metric.key) in series.last_effects
        )
        scopes = dict.fromkeys([counts, *((count,) for count in counts)] if counts else ())
        for scope in scopes:
            last, base = (
                [references[count, metric.key] for count in scope]
                for references in (series.last_effects, series.base_effects)
            )
            candidates = [(None, last)] + [(base[0].night_name, base)] * (base != last)
            for base_name, references in candidates:
                pairs = [
                    (reference.samples, finding.subsets[count].samples)
                    for reference, count in zip(references, scope, strict=True)
                ]
                if test := compare_samples(metric, pairs):
                    yield _Comparison(scope, base_name, test)


def _list_changed_effects(confirmed: Iterable[_Comparison]) -> Iterator[tuple[int, str]]:
    """A regression includes the other metrics, so that it fails only one night."""
    for item in confirmed:
        for metric in TESTED_METRICS if item.test.is_worse else [item.test.metric]:
            yield from ((count, metric.key) for count in item.node_counts)


def _describe_effects(
    finding: NightFinding, comparisons: Sequence[_Comparison], confirmed: Sequence[_Comparison]
) -> Iterator[Change]:
    """Describe each confirmed change once, and the others in one line for each direction."""
    covered: dict[tuple[PooledMetric, bool], set[int]] = defaultdict(set)
    for item in confirmed:
        counts = covered[item.test.metric, item.test.is_worse]
        if counts.isdisjoint(item.node_counts):
            counts.update(item.node_counts)
            kind: ChangeKind = "regression" if item.test.is_worse else "change"
            yield Change(finding, _describe_comparison(finding, item), kind)
    for is_worse in (True, False):
        others = [
            item
            for item in comparisons
            if item.test.is_material
            and item.test.is_worse == is_worse
            and covered[item.test.metric, is_worse].isdisjoint(item.node_counts)
        ]
        if others:
            item = min(others, key=lambda item: item.test.probability)
            text = _describe_comparison(finding, item)
            titles = dict.fromkeys(x.test.metric.title for x in others)
            del titles[item.test.metric.title]
            if titles:
                text += f"; also {'worse' if is_worse else 'better'}: {', '.join(titles)}"
            reason = f"too few seeds to confirm it ({item.test.seed_count})"
            if item.test.is_bounded:
                reason = "a time never ended, so a value is only a bound"
            yield Change(finding, f"{text}; {reason}", "unconfirmed")


def _describe_comparison(finding: NightFinding, comparison: _Comparison) -> str:
    test, metric = comparison.test, comparison.test.metric
    unit = metric.unit * metric.is_total
    old, new = (format_effect_value(metric, x) + unit for x in (test.old_value, test.new_value))
    scope = _describe_scope(finding, comparison.node_counts)
    since = f" since {comparison.base_name}" if comparison.base_name else ""
    return f"the effect on {metric.title} went from {old} to {new}{scope}{since}"


def _list_gaps(series: Series, finding: NightFinding) -> Iterator[str]:
    """Yield what the comparison of `finding` omits."""
    if not finding.tested_count:
        yield "no finished experiment tested it"
        return
    if not series.has_tested():
        yield "no earlier night tested its settings"
        return
    counts_by_gap: dict[str, list[int]] = defaultdict(list)
    for count, subset in finding.subsets.items():
        references = (series.last_effects.get((count, key)) for key in subset.samples)
        seed_counts = (
            max((len(sample.values_by_seed) for sample in samples), default=0)
            for samples in (
                subset.samples.values(),
                (sample for item in references if item for sample in item.samples.values()),
            )
        )
        if not subset.tested_count:
            counts_by_gap["no finished experiment tested it"].append(count)
        elif not series.has_tested(count):
            counts_by_gap["no earlier night tested it"].append(count)
        elif (seed_count := min(seed_counts)) < MIN_SEED_COUNT:
            seeds = format_count(seed_count, "seed")
            counts_by_gap[f"too few seeds to test its effects: a night has {seeds}"].append(count)
    for text, counts in counts_by_gap.items():
        yield text + _describe_scope(finding, counts)
    if series.findings and (
        removed_counts := series.latest.subsets.keys() - finding.subsets.keys()
    ):
        yield f"has no result{_describe_scope(finding, sorted(removed_counts))}"


def _describe_scope(finding: NightFinding, node_counts: Sequence[int]) -> str:
    if finding.subsets.keys() == set(node_counts):
        return ""
    return f" with {' and '.join(map(str, node_counts))} nodes"
