"""The text form of a comparison."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from gact.campaign.analysis.effects import METRICS
from gact.campaign.results import ARMS
from gact.report.comparison import Changes, ExperimentComparison, ResultComparison
from gact.report.effect_changes import MIN_RELATIVE_CHANGE, EffectChange
from gact.report.effect_text import format_effect, format_effect_value
from gact.report.formatting import (
    escape_line,
    format_bound,
    format_count,
    format_number,
    format_ratio,
)
from gact.spec.schema import format_value

_MAX_LISTED_COUNT = 20
_HOST_METRICS = tuple(f"{arm}_{key}" for arm in ARMS for key in ("cpu_s", "wall_s"))
_POOLED_METRICS = tuple(f"{arm}_{metric.key}" for arm in ARMS for metric in METRICS)


def format_comparison(comparison: ResultComparison) -> str:
    if not comparison.is_campaign:
        return _format_runs(comparison.pairs[0])
    pairs, effects = comparison.pairs, [item for item in comparison.effects if item.is_significant]
    common_inputs = {
        key: values
        for key, values in (pairs[0].inputs.items() if pairs else ())
        if all(pair.inputs.get(key) == values for pair in pairs)
    }
    details = []
    for pair in pairs:
        inputs = {key: values for key, values in pair.inputs.items() if key not in common_inputs}
        metrics = _format_metrics(pair, _POOLED_METRICS, MIN_RELATIVE_CHANGE)
        details += _format_entry(pair, _format_changes(inputs) + metrics)
    sections = {
        "Verdicts that changed": list(_format_verdicts(pairs)),
        "Pooled effects that changed, with 95% intervals": list(_format_effect_groups(effects)),
        "In every experiment": _format_changes(common_inputs),
        "In single experiments": _truncate_entries(details),
    }
    lines = [
        f"{len(pairs)} experiments in both: "
        f"{sum(bool(pair.verdicts) for pair in pairs)} with a changed verdict, "
        f"{sum(pair.has_same_trace for pair in pairs)} with an identical trace; "
        f"{format_count(len(effects), 'pooled effect')} changed"
    ]
    for title, entries in sections.items():
        lines += ["", f"{title}:", *entries] if entries else []
    for side, names in (("first", comparison.only_in_first), ("second", comparison.only_in_second)):
        entries = _truncate_entries([f"Only in the {side}: {name}" for name in names])
        lines += ["", *entries] if entries else []
    return "\n".join(lines)


def _format_runs(pair: ExperimentComparison) -> str:
    keys = [key for key in pair.metrics if key not in _HOST_METRICS]
    sections = {
        "Verdicts": _format_changes(pair.verdicts),
        "Inputs": _format_changes(pair.inputs),
        "Metrics": _format_metrics(pair, keys, 0),
    }
    lines = [f"The traces {'are identical' if pair.has_same_trace else 'differ'}."]
    for title, entries in sections.items():
        lines += [f"{title}:", *(entries or ["  no change"])]
    return "\n".join(lines)


def _format_verdicts(pairs: Sequence[ExperimentComparison]) -> Iterator[str]:
    """Group equal changes. Newly failed promises come first, and then new harms."""

    def rank_pair(pair: ExperimentComparison) -> list[bool]:
        statuses = [second for _, second in pair.verdicts.values()]
        return [status not in statuses for status in ("fail", "harmed")]

    ids_by_change: dict[tuple[str, ...], list[str]] = defaultdict(list)
    for pair in sorted((pair for pair in pairs if pair.verdicts), key=rank_pair):
        ids_by_change[tuple(_format_changes(pair.verdicts))].append(f"  in {pair.second_id}")
    for changes, ids in ids_by_change.items():
        yield from changes
        yield from (f"  {entry}" for entry in _truncate_entries(ids))


def _format_effect_groups(effects: Sequence[EffectChange]) -> Iterator[str]:
    groups: dict[str, list[str]] = defaultdict(list)
    for item in effects:
        groups[item.group].append(_format_effect_change(item))
    for group, lines in groups.items():
        yield from (f"  {escape_line(group)}:", *lines)


def _format_entry(pair: ExperimentComparison, lines: list[str]) -> list[str]:
    return ["\n  ".join([f"  {pair.second_id}:", *lines])] if lines else []


def _truncate_entries(entries: list[str]) -> list[str]:
    omitted_count = len(entries) - _MAX_LISTED_COUNT
    note = [f"  and {omitted_count} more; --json has all"] if omitted_count > 0 else []
    return entries[:_MAX_LISTED_COUNT] + note


def _format_effect_change(item: EffectChange) -> str:
    change, metric = item.change, item.change.metric
    is_effect = item.quantity == "effect"
    first, second = (
        format_bound(open_count > 0, control_open_count > 0)
        + (format_effect_value(metric, value) if is_effect else format_number(value) + metric.unit)
        for value, (open_count, control_open_count) in zip(
            (change.control, change.advised), item.open_counts, strict=True
        )
    )
    seeds = format_count(change.seed_count, "paired seed" if item.is_paired else "unpaired seed")
    return (
        f"    {metric.title} {'against the control' if is_effect else 'with advice'} "
        f"{first} -> {second}: {format_effect(change)}, {seeds}"
    )


def _format_changes(changes: Changes) -> list[str]:
    return [
        escape_line(f"  {key}: {format_value(first)} -> {format_value(second)}")
        for key, (first, second) in changes.items()
    ]


def _format_metrics(
    pair: ExperimentComparison, keys: Sequence[str], min_change: float
) -> list[str]:
    lines = []
    for key, (first, second) in pair.metrics.items():
        if key in keys and None not in (first, second):
            was_open, is_open = pair.lower_bounds.get(key, (False, False))
            line = f"  {key}: {format_bound(was_open)}{format_number(first)} -> "
            line += format_bound(is_open) + format_number(second)
            if first:
                line += f" ({format_bound(is_open, was_open)}{format_ratio(second / first)})"
            lines += [line] if abs(second - first) >= min_change * abs(first) else []
    return lines
