"""Describes differences, and builds the harms that a verdict lists with the advice in force."""

from collections.abc import Iterable, Iterator

from gact.checks.results import AdviceInForce, PromiseResult
from gact.verdict.comparison import Comparison, Difference
from gact.verdict.results import HARMFUL_RESULTS, OPEN_RESULTS, Dimension, Harm
from gact.verdict.summary import ArmSummary

_LOOKBACK_S = 30


def find_promise_harms(
    dimension: Dimension, failures: dict[str, PromiseResult], advised: ArmSummary
) -> Iterator[Harm]:
    """`failures` has the promises that fail under advice only."""
    for name, result in failures.items():
        window_s = (result.first_violation_us or 0) / 1e6, advised.manifest.end_us / 1e6
        yield Harm(
            dimension=dimension,
            metric=name,
            advised=result.violation_count,
            control=0,
            threshold=0,
            window_s=window_s,
            description=f"{name} fails in the advised run only: {result.violations[0]}",
            advice_in_force=_find_advice_in_force(advised, *window_s),
        )


def find_measured_harms(differences: Iterable[Difference], advised: ArmSummary) -> Iterator[Harm]:
    """List a harm of the whole run only if it never ended, or no phase has one in that metric."""
    listed = [item for item in differences if item.result in (*HARMFUL_RESULTS, *OPEN_RESULTS)]
    if not any(item.result in HARMFUL_RESULTS for item in listed):
        return
    located = {
        (item.comparison.statistic.metric, item.result in HARMFUL_RESULTS)
        for item in listed
        if item.comparison.statistic.phase_s
    }
    for item in listed:
        comparison, is_confirmed = item.comparison, item.result in HARMFUL_RESULTS
        (metric, phase_s, _), measurement = comparison.statistic, comparison.advised
        is_located = {(metric, True), (metric, is_confirmed)} & located
        if phase_s is None and is_located and not measurement.is_open:
            continue
        start_s, end_s = (round(float(time_s), 3) for time_s in measurement.window_s)
        yield Harm(
            dimension=comparison.metric.dimension,
            metric=metric,
            advised=round(measurement.value, 3),
            control=round(comparison.control_value, 3),
            threshold=round(comparison.threshold, 3),
            is_confirmed=is_confirmed,
            is_open=measurement.is_open,
            window_s=(start_s, end_s),
            phase_s=phase_s,
            description=describe_difference(item),
            session=measurement.session,
            node=measurement.node,
            advice_in_force=_find_advice_in_force(advised, measurement.peak_s or start_s, end_s),
        )


def describe_difference(difference: Difference) -> str:
    text, pairs = _describe_comparison(difference.comparison), difference.pairs
    if not pairs:
        return text
    metric, count = difference.comparison.metric, len(pairs)
    material_count = sum(metric.compute_excess(pair.advised, pair.control) > 0 for pair in pairs)
    advised_mean = metric.compute_geometric_mean(pair.advised for pair in pairs)
    control_mean = metric.compute_geometric_mean(pair.control for pair in pairs)
    return (
        f"{text}; it is material in {material_count} of {count} replicate pair{'s' * (count > 1)}, "
        f"with geometric means of {advised_mean:,.0f} against {control_mean:,.0f}"
    )


def _describe_comparison(comparison: Comparison) -> str:
    advised, (name, _, table) = comparison.advised, comparison.statistic
    subjects = {"session": advised.session, "node": advised.node}
    prefix = "".join(f"{key} {index}: " for key, index in subjects.items() if index is not None)
    verb = "never ended, after" if advised.is_open else "is"
    location = "from"
    if table is not None:
        name, location = f"the mean {name} of [[{table}]]", "with the worst from"
        verb = "includes a time that never ended, and is over" if advised.is_open else "is"
    return (
        f"{prefix}{name} {verb} {advised.value:,.0f} against the control's "
        f"{comparison.control_value:,.0f} (threshold {comparison.threshold:,.0f}) "
        f"{location} {advised.window_s[0]:.1f} s to {advised.window_s[1]:.1f} s"
    )


def _find_advice_in_force(arm: ArmSummary, start_s: float, end_s: float) -> AdviceInForce | None:
    """Return the advice nearest to `start_s`, from shortly before the window to its end."""
    first_s = int(start_s) - _LOOKBACK_S
    candidates = (item for item in arm.advice_in_force if first_s <= item.time_s <= end_s)
    return min(candidates, key=lambda item: abs(item.time_s - int(start_s)), default=None)
