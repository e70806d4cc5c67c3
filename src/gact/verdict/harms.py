"""Describes differences, and builds the harms that a verdict lists with the advice in force."""

from collections.abc import Iterable, Iterator, Sequence
from operator import attrgetter

from msgspec import convert
from msgspec.structs import replace

from gact.checks.forks import is_violation_of_fork
from gact.checks.results import AdviceInForce, PromiseResult
from gact.verdict.metrics import Metric
from gact.verdict.results import (
    HARMFUL_RESULTS,
    OPEN_RESULTS,
    ComparedStatistic,
    Dimension,
    Harm,
    PairValues,
    ScreenedDifference,
)
from gact.verdict.summary import ArmSummary

_LOOKBACK_S = 30
_identify_subject = attrgetter("metric", "table", "recovery_indexes")


def find_promise_harms(
    dimension: Dimension, failures: dict[str, PromiseResult], advised_runs: Sequence[ArmSummary]
) -> Iterator[Harm]:
    """`failures` has the promises that fail under advice only."""
    for name, result in failures.items():
        pair_index = [run.promises[name].status for run in advised_runs].index("fail")
        advised = advised_runs[pair_index]
        window_s = (result.first_violation_us or 0) / 1e6, advised.manifest.end_us / 1e6
        harm = Harm(
            dimension=dimension,
            metric=name,
            advised=result.violation_count,
            control=0,
            threshold=0,
            window_s=window_s,
            description=f"{name} fails in the advised run only: {result.violations[0]}",
            pair_index=pair_index,
            advice_in_force=_find_advice_in_force(advised, *window_s),
        )
        yield _add_failed_fork(harm, advised, result)


def _add_failed_fork(harm: Harm, advised: ArmSummary, result: PromiseResult) -> Harm:
    """Name the fork in which the promise fails, if it continues the advisor of its run."""
    for sample in advised.samples:
        fork_id = sample.fork_id
        if fork_id and not fork_id.advisor_draw and is_violation_of_fork(result, fork_id):
            return replace(
                harm,
                episode_s=sample.window_s,
                has_faulty_leader=fork_id.has_faulty_leader,
                draw_index=fork_id.draw_index,
                is_undelayed=fork_id.is_undelayed,
            )
    return harm


def find_measured_harms(
    differences: Iterable[ScreenedDifference], advised_runs: Sequence[ArmSummary]
) -> Iterator[Harm]:
    """List a harm of the whole run only if it never ended, or no phase has one in that metric.

    List a single recovery only if it is harmed and the mean of its table is not. Of the differences
    that describe the same times, list a confirmed one, and preferably one of whole runs.
    """
    candidates = [item for item in differences if item.result in (*HARMFUL_RESULTS, *OPEN_RESULTS)]
    harmed_means = {
        (item.metric, item.table)
        for item in candidates
        if item.result in HARMFUL_RESULTS and not item.recovery_indexes
    }
    listed: list[ScreenedDifference] = []
    for item in sorted(candidates, key=lambda x: (x.result in OPEN_RESULTS, x.fork_id is not None)):
        is_new = not any(_do_overlap(item, other) for other in listed)
        if is_new and (
            not item.recovery_indexes
            or (item.result in HARMFUL_RESULTS and (item.metric, item.table) not in harmed_means)
        ):
            listed.append(item)
    located = {(item.metric, item.result in HARMFUL_RESULTS) for item in listed if item.phase_s}
    for item in listed if any(item.result in HARMFUL_RESULTS for item in listed) else ():
        is_confirmed, (start_s, end_s) = item.result in HARMFUL_RESULTS, item.window_s
        is_located = {(item.metric, True), (item.metric, is_confirmed)} & located
        if item.phase_s or item.is_open or not is_located:
            advised = advised_runs[item.pair_index]
            advice = _find_advice_in_force(advised, item.peak_s or start_s, end_s)
            harm = convert(item, Harm, from_attributes=True)
            yield replace(harm, is_confirmed=is_confirmed, advice_in_force=advice)


def _do_overlap(first: ComparedStatistic, second: ComparedStatistic) -> bool:
    if _identify_subject(first) != _identify_subject(second):
        return False
    if first.phase_s is None or second.phase_s is None:
        return first.phase_s == second.phase_s
    return first.phase_s[0] < second.phase_s[1] and second.phase_s[0] < first.phase_s[1]


def describe_difference(
    item: ComparedStatistic,
    metric: Metric,
    pairs: Sequence[PairValues],
    pair_index: int = 0,
    stratum_probability: float | None = None,
) -> str:
    subjects = {"session": item.session, "node": item.node}
    prefix = "".join(f"{key} {index}: " for key, index in subjects.items() if index is not None)
    name, verb, location = item.metric, "never ended, after", "from"
    if item.recovery_indexes:
        entry_index, occurrence_index = item.recovery_indexes
        name = f"{name} of {item.table}[{entry_index}]"
        name += f", occurrence {occurrence_index}," if occurrence_index else ""
    elif item.table is not None:
        name, location = f"the mean {name} of [[{item.table}]]", "with the worst from"
        verb = "includes a time that never ended, and is over"
        name += "" if item.episode_s else f", over {_describe_mean_selection(item, metric)},"
    advised, control, threshold = map(format_value, (item.advised, item.control, item.threshold))
    text = (
        f"{prefix}{name} {verb if item.is_open else 'is'} {advised} against the "
        f"control's {control} (threshold {threshold}) "
        f"{location} {item.window_s[0]:.1f} s to {item.window_s[1]:.1f} s"
    )
    if item.fork_id:
        text = f"in fork {item.fork_id.name} of pair {pair_index}, {text}"
    elif pair_index:
        text = f"in replicate pair {pair_index}, {text}"
    if stratum_probability is not None:
        text += f", if a faulty node leads, as in {stratum_probability:.1%} of the leader orders"
    if not pairs:
        return text
    noun = "trials" if any(x.draw_index is not None for x in pairs) else "replicate pairs"
    material_count = sum(metric.compute_excess(pair.advised, pair.control) > 0 for pair in pairs)
    advised, control = map(format_value, metric.average_pairs(pairs))
    return (
        f"{text}; it is material in {material_count} of {len(pairs)} {noun}, with "
        f"geometric means of {advised} against {control}"
    )


def _describe_mean_selection(item: ComparedStatistic, metric: Metric) -> str:
    """A mean differs materially only if one of its recoveries does."""
    shorter_ms, longer_ms = sorted((item.advised, item.control))
    if metric.compute_excess(longer_ms, shorter_ms) > 0:
        return "only the recoveries that differ materially"
    return "the recoveries that differ materially, or else those that stall, or else all"


def format_value(value: float) -> str:
    return f"{value:,.0f}" if value >= 10 else f"{round(value, 3):g}"


def _find_advice_in_force(arm: ArmSummary, start_s: float, end_s: float) -> AdviceInForce | None:
    """Return the advice nearest to `start_s`, from shortly before the window to its end."""
    first_s = int(start_s) - _LOOKBACK_S
    candidates = (item for item in arm.advice_in_force if first_s <= item.time_s <= end_s)
    return min(candidates, key=lambda item: abs(item.time_s - int(start_s)), default=None)
