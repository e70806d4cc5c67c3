"""What changed from one night to the next, and which changes are regressions."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from math import hypot, log
from statistics import fmean
from typing import NamedTuple

from gact.campaign.analysis.effects import METRICS, PooledMetric
from gact.report.effect_changes import MIN_RELATIVE_CHANGE
from gact.report.effect_text import format_effect_value
from gact.series.nights import STATUS_ORDER, NightEffect, NightFinding, NightSummary
from gact.verdict.confirmation import compute_mean_bounds
from gact.verdict.results import RARELY_ADVISED_FRACTION

FALSE_REGRESSION_PROBABILITY = 0.01  # of one night; it is divided among its tests
_FAILED_STATUSES = STATUS_ORDER[:3]
# The mean of a total is no mean of its seeds' ratios, so a total has no test.
_TESTED_METRICS = [metric for metric in METRICS if not metric.is_total]
_MIN_DIFFERENCE = 1


class Change(NamedTuple):
    finding: NightFinding
    description: str
    is_regression: bool = False
    is_missing: bool = False  # only the earlier night has `finding`


def match_findings(
    previous: Sequence[NightFinding], current: Sequence[NightFinding]
) -> dict[int, int]:
    """Return indexes in `previous`, by index in `current`.

    Findings correspond by their labels. The only one with another advisor corresponds too.
    """
    matches: dict[int, int] = {}
    ignored_keys: list[tuple[str, ...]] = [(), ("advisor",)]
    if len(previous) == len(current) == 1:
        ignored_keys.append(tuple(current[0].key))
    for ignored in ignored_keys:
        groups: dict[tuple[str, ...], tuple[list[int], list[int]]] = defaultdict(lambda: ([], []))
        sides = (previous, set(matches.values())), (current, set(matches))
        for side, (findings, matched) in enumerate(sides):
            for index, finding in enumerate(findings):
                if index not in matched:
                    key = (value for name, value in finding.key.items() if name not in ignored)
                    groups[tuple(key)][side].append(index)
        matches |= {new[0]: old[0] for old, new in groups.values() if len(old) == len(new) == 1}
    return matches


def list_changes(previous: NightSummary, current: NightSummary) -> list[Change]:
    """Return the changes of status, and the confirmed changes of effects. Regressions are first."""
    matches = match_findings(previous.findings, current.findings)
    probability = FALSE_REGRESSION_PROBABILITY / (max(1, len(matches)) * len(_TESTED_METRICS))
    changes: list[Change] = []
    for index, finding in enumerate(current.findings):
        if index in matches:
            earlier = previous.findings[matches[index]]
            changes += _compare_statuses(earlier, finding)
            changes += _compare_effects(earlier, finding, probability)
        else:
            is_failed = finding.status in _FAILED_STATUSES
            changes.append(Change(finding, f"is new, and {finding.status}", is_failed))
    missing = set(range(len(previous.findings))).difference(matches.values())
    changes += [
        Change(previous.findings[index], "has no result", is_missing=True)
        for index in sorted(missing)
    ]
    return sorted(changes, key=lambda change: not change.is_regression)


def _compare_statuses(earlier: NightFinding, finding: NightFinding) -> Iterator[Change]:
    for name in finding.failed_promises:
        if name not in earlier.failed_promises:
            yield Change(finding, f"the promise {name} now fails", is_regression=True)
    for name in earlier.failed_promises:
        if name not in finding.failed_promises:
            yield Change(finding, f"the promise {name} no longer fails")
    for dimension, status in finding.statuses.items():
        if status != (old_status := earlier.statuses[dimension]):
            is_worse = STATUS_ORDER.index(status) < STATUS_ORDER.index(old_status)
            description = f"{dimension} went from {old_status} to {status}"
            yield Change(finding, description, is_worse and status in _FAILED_STATUSES)
    fractions = earlier.advised_mode_fraction, finding.advised_mode_fraction
    if min(fractions) < RARELY_ADVISED_FRACTION <= max(fractions):
        percentages = " to ".join(f"{fraction:.0%}" for fraction in fractions)
        yield Change(finding, f"the time in advised mode went from {percentages}")


def _compare_effects(
    earlier: NightFinding, finding: NightFinding, probability: float
) -> Iterator[Change]:
    for metric in _TESTED_METRICS:
        old, new = earlier.effects.get(metric.key), finding.effects.get(metric.key)
        if old and new and (direction := _test_change(metric, old, new, probability)):
            values = (format_effect_value(metric, effect.value) for effect in (old, new))
            description = f"the effect on {metric.title} went from {' to '.join(values)}"
            yield Change(finding, description, (direction > 0) != metric.is_higher_better)


def _test_change(
    metric: PooledMetric, old: NightEffect, new: NightEffect, probability: float
) -> int:
    """Return 1 for a confirmed, material rise, -1 for such a fall, and otherwise 0."""
    is_ratio = metric.scale == "ratio"
    old_values, new_values = (
        {seed: log(value) if is_ratio else value for seed, value in effect.values_by_seed.items()}
        for effect in (old, new)
    )
    seeds = old_values.keys() & new_values.keys()
    if 2 * len(seeds) > min(len(old_values), len(new_values)):
        samples = [[new_values[seed] - old_values[seed] for seed in sorted(seeds)]]
    else:
        samples = [list(new_values.values()), [-value for value in old_values.values()]]
    if min(map(len, samples)) < 2:
        return 0
    change = sum(map(fmean, samples))
    higher, lower = (new, old) if change > 0 else (old, new)
    min_change = log(1 + MIN_RELATIVE_CHANGE) if is_ratio else _MIN_DIFFERENCE
    if abs(change) < min_change or higher.is_upper_bound or lower.is_lower_bound:
        return 0
    # The margins of independent means add in quadrature, which is conservative.
    margins = (compute_mean_bounds(item, probability)[1] - fmean(item) for item in samples)
    return (abs(change) > hypot(*margins)) * (1 if change > 0 else -1)
