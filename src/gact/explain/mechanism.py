"""Describes what a set of hints did to the views and blocks, and why the guard allowed it."""

from collections import Counter
from collections.abc import Iterator, Sequence
from statistics import fmean, median

from gact.core.hint_fields import (
    HINT_FIELDS,
    LEADER_ORDER,
    NUMBER_FIELDS,
    AnyHintField,
    NumberField,
)
from gact.explain.activity import Activity
from gact.explain.results import Mechanism, View
from gact.spec.experiment import ExperimentSpec
from gact.spec.guard import FIXED_RULES

_MAX_VIEW_COUNT = 20
_SLOW_FACTOR = 1.5  # of the control's median certified view
_HELD_ROUND_COUNT = 0.2  # the mean wait beyond the control's that is worth reporting
_ALARMS = (
    "premature-timeout",
    "advised-leader-failed",
    "advised-leader-slow",
    "session-omitted",
    "pending-too-old",
)
_RULES_BY_USE = {  # other than the envelope
    "longer timeout": ("cost-budget", "timeout-hold", "leader-heartbeat"),
    "shorter timeout": (
        "timeout-near-round-time",
        "timeout-short-for-batch",
        "early-timeout-quorum",
        "cost-budget",
        "premature-timeout",
    ),
    "larger batch limit": ("timeout-short-for-batch", "congestion-window"),
    "smaller batch limit": ("batch-below-load", "cost-budget", "pending-too-old"),
    "leader": (
        "recent-leader",
        "advised-leader-timeout",
        "cost-budget",
        "advised-leader-failed",
        "advised-leader-slow",
        "session-omitted",
    ),
    "peer": ("peer-slots", "cost-budget"),
}


def build_mechanism(spec: ExperimentSpec, advised: Activity, control: Activity) -> Mechanism:
    if usual_ms := [view.duration_ms for view in control.views if not view.has_failed]:
        limit_ms = _SLOW_FACTOR * median(usual_ms)
        for view in (*advised.views, *control.views):
            view.is_slow = not view.has_failed and view.duration_ms > limit_ms
    uses = [(field, *use) for field in HINT_FIELDS for use in _describe_uses(advised, field)]
    use_rules = [
        name for field, use, _ in uses for name in (field.rule, *_RULES_BY_USE.get(use, ()))
    ]
    rules = {
        name: _describe_rule(spec, advised, name)
        for name in (*use_rules, *filter(advised.alarm_nodes.__contains__, _ALARMS))
    }
    period = "From {} s to {} s".format(*advised.window_s)
    affected = [view for view in advised.views if view.has_failed or view.is_slow]
    longest = sorted(affected, key=lambda view: view.duration_ms)[-_MAX_VIEW_COUNT:]
    return Mechanism(
        views=tuple(sorted(longest, key=lambda view: view.view)),
        rules=rules,
        description=(
            *(sentence for _, _, sentence in uses),
            f"{period} in the advised run, {_describe_progress(advised)}.",
            f"In the control, {_describe_progress(control)}.",
            *_describe_advised_leaders(spec, advised),
            *_describe_waits(advised, control),
        ),
    )


def _describe_uses(activity: Activity, field: AnyHintField) -> Iterator[tuple[str, str]]:
    """Yield each use of `field` that took effect, with its commonest values."""
    counts = activity.value_counts.get(field.name, Counter())
    if not isinstance(field, NumberField):
        role = "nominees" if field is LEADER_ORDER else f"first {field.noun}s"
        if nodes := ", ".join(str(node) for (node, _), _ in counts.most_common(5)):
            yield field.noun, f"The commonest advised {role} were the nodes {nodes}."
        return
    unit = "ms" if field.unit == "milliseconds" else field.unit
    for is_higher, comparative in enumerate(field.comparatives):
        use = f"{comparative} {field.noun}"
        pairs = Counter({pair: counts[pair] for pair in counts if (pair[0] > pair[1]) == is_higher})
        for (value, baseline), _ in pairs.most_common(1):
            yield (
                use,
                f"A {use} was in force in {pairs.total():,} evaluations, most often "
                f"{value:,} {unit} against the baseline's {baseline:,}.",
            )


def _describe_rule(spec: ExperimentSpec, activity: Activity, name: str) -> str:
    guard = spec.guard
    if guard.level == "off" or (guard.level == "envelope-only" and name not in FIXED_RULES):
        return f'is off at guard.level = "{guard.level}"'
    if name in guard.disabled_rules:
        return "is in guard.disabled_rules"
    if name in _ALARMS:
        count = len(activity.alarm_nodes.get(name, ()))
        return f"made {count} of the nodes fall back" if count else "raised no alarm"
    if count := activity.rule_counts[name]:
        return f"rejected or limited hints in {count:,} evaluations, and let the others through"
    bounds = {field.rule: getattr(guard, field.envelope_key) for field in NUMBER_FIELDS}
    return "let every hint through" + (f": {list(bounds[name])}" if name in bounds else "")


def _describe_progress(activity: Activity) -> str:
    failed = [view for view in activity.views if view.has_failed]
    slow = [view for view in activity.views if view.is_slow]
    full_counts = [count for count, is_full in activity.block_counts.values() if is_full]
    return (
        f"{len(failed)} of {len(activity.views)} views failed{_describe_views(failed)}, "
        f"{len(slow)} were slow{_describe_views(slow)}, and {len(full_counts)} of "
        f"{len(activity.block_counts)} blocks were full"
        + (f" (at a median of {median(full_counts):,.0f} commands)" if full_counts else "")
        + (f"; {count} of the nodes timed out" if (count := len(activity.timeout_nodes)) else "")
    )


def _describe_advised_leaders(spec: ExperimentSpec, activity: Activity) -> Iterator[str]:
    leaders = [view.leader for view in activity.views if view.was_advised]
    first_s, last_s = activity.window_s
    for drawn in spec.draw_schedule().byzantine:
        entry, nodes = drawn.spec, set(drawn.nodes)
        is_active = any(window[0] <= last_s and first_s <= window[1] for window in drawn.windows_s)
        if is_active and (count := sum(leader in nodes for leader in leaders)):
            yield (
                f"The nominee was Byzantine, with behavior = {entry.behavior!r}, in {count} of the "
                f"{len(leaders)} views with an advised leader."
            )


def _describe_waits(advised: Activity, control: Activity) -> Iterator[str]:
    """A block that is not full had room for the commands that it left waiting."""
    waits = [_compute_mean_wait(activity) for activity in (advised, control)]
    full_count = sum(is_full for _, is_full in advised.block_counts.values())
    if waits[0] > waits[1] + _HELD_ROUND_COUNT:
        has_failure = any(view.has_failed for view in advised.views)
        yield (
            f"Commands waited at least {waits[0]:.1f} rounds for a block on average, against "
            f"{waits[1]:.1f} in the control."
            + (
                ""
                if full_count or has_failure
                else " The leaders held them, although blocks had room."
            )
        )


def _compute_mean_wait(activity: Activity) -> float:
    rows = [counts for counts in activity.wait_counts.values() if counts]
    return sum(sum(counts[1:]) for counts in rows) / max(1, sum(counts[0] for counts in rows))


def _describe_views(views: Sequence[View]) -> str:
    if not views:
        return ""
    return (
        f" ({fmean(view.duration_ms for view in views):,.0f} ms on average; "
        f"{sum(view.is_leader_faulty for view in views)} with a faulty leader, "
        f"{sum(view.was_advised for view in views)} with an advised one)"
    )
