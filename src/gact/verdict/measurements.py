"""The statistics of a pair of runs: for the whole run, each phase, each episode and the recoveries.

None depends on when in its phase a stall happened.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import product
from operator import attrgetter
from statistics import fmean
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gact.arrays import FloatArray
from gact.checks.checked_run import STALL_TIMEOUT_FRACTION
from gact.checks.results import RECOVERY_METRICS, Recovery, ScheduleTable
from gact.spec.verdict import VerdictSpec
from gact.verdict.metrics import Metric, build_metrics
from gact.verdict.phases import Phase
from gact.verdict.results import ComparedStatistic
from gact.verdict.samples import EpisodeSample
from gact.verdict.summary import ArmSummary

_TOTAL_METRICS = ("acknowledged_count", "latency_mean_ms")
# Where a disturbance is active, the other extremes follow the longest commit gap.
_DISTURBED_PHASE_METRICS = (*_TOTAL_METRICS, "max_commit_gap_ms")
identify_recovery = attrgetter("table", "fault_index", "occurrence_index")


class StatisticKey(NamedTuple):
    """The fields that identify a `ComparedStatistic`."""

    metric: str
    phase_s: tuple[int, int] | None = None
    table: ScheduleTable | None = None
    recovery_indexes: tuple[int, int] | None = None
    has_faulty_leader: bool = False


Statistics = dict[StatisticKey, ComparedStatistic]


def identify_statistic(item: ComparedStatistic) -> StatisticKey:
    return StatisticKey(*attrgetter(*StatisticKey._fields)(item))


class Measurement(NamedTuple):
    value: float
    window_s: tuple[float, float]
    is_open: bool = False
    session: int | None = None
    node: int | None = None
    peak_s: float | None = None


_TimePair = tuple[Measurement, Measurement]  # of one recovery: advised, control


def measure_pair(advised: ArmSummary, control: ArmSummary, thresholds: VerdictSpec) -> Statistics:
    """Return the statistics of the two runs, without those of their forks."""
    items = iterate_statistics(advised, control, thresholds, advised.recoveries)
    return {identify_statistic(item): item for item in items if item.draw_index is None}


def iterate_statistics(
    advised: ArmSummary,
    control: ArmSummary,
    thresholds: VerdictSpec,
    first_recoveries: Sequence[Recovery],
) -> Iterator[ComparedStatistic]:
    """Yield each statistic of the two runs, and of each pair of their forks.

    `first_recoveries` are those of the experiment's first run. If one is alone in its table, then
    it is that table's mean, in every pair.
    """
    metrics = build_metrics(thresholds, advised.manifest.spec)
    counts = Counter(recovery.table for recovery in first_recoveries)

    def compare_values(key: StatisticKey, item: Measurement, value: float) -> ComparedStatistic:
        metric = metrics[key.metric]
        return ComparedStatistic(
            **key._asdict(),
            dimension=metric.dimension,
            advised=round(item.value, 3),
            control=round(value, 3),
            threshold=round(metric.compute_threshold(value), 3),
            is_open=item.is_open,
            window_s=(round(item.window_s[0], 3), round(item.window_s[1], 3)),
            peak_s=item.peak_s,
            session=item.session,
            node=item.node,
        )

    own, other = (dict(_measure_arm(arm, thresholds)) for arm in (advised, control))
    for key, item in own.items():
        if key in other:
            statistic = compare_values(key, item, other[key].value)
            is_censored = _is_lag_censored(item, statistic.threshold, control)
            yield replace(statistic, is_censored=is_censored)
    for key, item, value in _measure_recovery_means(advised, control, metrics):
        if key.table and counts[key.table] > 1:
            yield compare_values(key, item, value)
    control_samples = {(item.window_s, item.fork_id): item for item in control.samples}
    for sample in advised.samples:
        if control_sample := control_samples.get((sample.window_s, sample.fork_id)):
            fork_id = sample.fork_id
            # A stall time is material only if it would make that of the whole run so.
            own_sample = control_samples.get((sample.window_s, None))
            other_stall_ms = (control.metrics.stall_time_ms or 0) - (
                own_sample.peaks["stall_time_ms"].value_ms if own_sample else 0
            )
            for key, item, value in compare_samples(sample, control_sample):
                if key.metric == "stall_time_ms" and other_stall_ms > 0:
                    item = item._replace(value=item.value + other_stall_ms)
                    value += other_stall_ms
                is_sole = key.table is not None and counts[key.table] <= 1
                yield replace(
                    compare_values(key, item, value),
                    recovery_indexes=None if is_sole else key.recovery_indexes,
                    episode_s=sample.window_s,
                    has_faulty_leader=bool(fork_id and fork_id.has_faulty_leader),
                    draw_index=fork_id.draw_index if fork_id else None,
                    is_undelayed=bool(fork_id and fork_id.is_undelayed),
                )


def compare_samples(
    advised: EpisodeSample, control: EpisodeSample
) -> Iterator[tuple[StatisticKey, Measurement, float]]:
    """Yield each statistic of an episode that both have, with the two values."""
    for metric, peak in advised.peaks.items():
        if metric in control.peaks:
            window_s = peak.start_s, peak.start_s + peak.value_ms / 1000
            item = Measurement(peak.value_ms, window_s, node=peak.node)
            yield StatisticKey(metric, advised.window_s), item, control.peaks[metric].value_ms
    for metric in RECOVERY_METRICS:
        own, other = ([x for name, x in y.recoveries if name == metric] for y in (advised, control))
        for recovery, _, time, control_time in iterate_recovery_pairs(own, other, [metric]):
            if is_comparable(time, control_time):
                indexes = recovery.fault_index, recovery.occurrence_index
                yield StatisticKey(metric, None, recovery.table, indexes), time, control_time.value


def measure_chance_stall_ms(arm: ArmSummary, time_s: float) -> float:
    """Return the longest commit gap with a quorum in the phase that contains `time_s`.

    A stall is rare in any one disturbance, so a disturbed phase gets that of all of them.
    """
    phase = next(item for item in reversed(arm.phases) if item.start_s <= max(time_s, 0))
    phases = [phase] if phase.is_quiet else [item for item in arm.phases if not item.is_quiet]
    gaps_us = arm.series["commit_gap_us"]
    return max(max(gaps_us[item.start_s : item.end_s], default=0) for item in phases) / 1000


def _measure_arm(
    arm: ArmSummary, thresholds: VerdictSpec
) -> Iterator[tuple[StatisticKey, Measurement]]:
    series = {name: np.array(column, float) for name, column in arm.series.items()}
    span_s = max(1, round(thresholds.window_s * thresholds.consecutive_window_count))
    by_phase = {}
    for phase, p999_ms in zip(arm.phases, arm.phase_p999_ms, strict=True):
        # The last phase includes the drain.
        seconds = slice(phase.start_s, None if phase == arm.phases[-1] else phase.end_s)
        columns = {name: column[seconds] for name, column in series.items()}
        by_phase[phase] = _measure_phase(phase, columns, p999_ms, span_s)
    for metric, measurement in _measure_run(arm, list(by_phase.values())).items():
        yield StatisticKey(metric), measurement
    for phase, by_metric in by_phase.items() if len(by_phase) > 1 else ():
        for metric in by_metric if phase.is_quiet else _DISTURBED_PHASE_METRICS:
            yield StatisticKey(metric, (phase.start_s, phase.end_s)), by_metric[metric]


def _measure_phase(
    phase: Phase, columns: dict[str, FloatArray], p999_ms: float, span_s: int
) -> dict[str, Measurement]:
    offered_counts, sums_us = columns["offered_count"], columns["latency_sum_us"]
    length_s = min(phase.end_s - phase.start_s, len(offered_counts))
    span_s = min(span_s, length_s)

    def measure_maximum(values_us: FloatArray, window_length_s: float = 0) -> Measurement:
        start_s, value_ms = phase.start_s + int(values_us.argmax()), float(values_us.max()) / 1000
        return Measurement(value_ms, (start_s, start_s + (window_length_s or value_ms / 1000)))

    def sum_spans(values: FloatArray) -> FloatArray:
        totals = np.append(0, values[:length_s].cumsum())
        sums: FloatArray = totals[span_s:] - totals[:-span_s]
        return sums

    def build_total(value: float) -> Measurement:
        return Measurement(float(value), (phase.start_s, phase.end_s), peak_s=tail.window_s[0])

    window_means_us = sum_spans(sums_us) / sum_spans(offered_counts).clip(1)
    tail = measure_maximum(columns["latency_p999_us"])._replace(value=p999_ms)
    session = int(columns["lagging_session"][columns["session_lag_us"].argmax()])
    node = int(columns["lagging_node"][columns["node_lag_us"].argmax()])
    return {
        "acknowledged_count": build_total((offered_counts - columns["unacknowledged_count"]).sum()),
        "latency_mean_ms": build_total(sums_us.sum() / 1000 / max(offered_counts.sum(), 1)),
        "latency_p999_ms": tail,
        "max_window_latency_ms": measure_maximum(window_means_us, span_s),
        "max_session_lag_ms": measure_maximum(columns["session_lag_us"])._replace(session=session),
        "max_commit_gap_ms": measure_maximum(columns["commit_gap_us"]),
        "max_node_lag_ms": measure_maximum(columns["node_lag_us"])._replace(node=node),
    }


def _measure_run(arm: ArmSummary, phases: list[dict[str, Measurement]]) -> dict[str, Measurement]:
    metrics = arm.metrics

    def find_worst(metric: str) -> Measurement:
        return max((phase[metric] for phase in phases), key=lambda item: item.value)

    def build_total(metric: str, peak: Measurement) -> Measurement:
        window_s = 0, arm.manifest.spec.duration_s
        return Measurement(getattr(metrics, metric), window_s, peak_s=peak.window_s[0])

    tail, gap = find_worst("latency_p999_ms"), find_worst("max_commit_gap_ms")
    # Unlike a phase's gap, that of the whole run includes the time without a quorum.
    gap_start_s = arm.longest_gap_start_s
    gap_window_s = gap_start_s, gap_start_s + metrics.max_commit_gap_ms / 1000
    totals = (*_TOTAL_METRICS, "throughput_per_s", "latency_p50_ms", "latency_p99_ms")
    session_mean = build_total("max_session_mean_latency_ms", tail)
    return {
        **{metric: build_total(metric, tail) for metric in totals},
        **{name: session_mean._replace(value=value) for name, value in arm.plugin_metrics.items()},
        "max_session_mean_latency_ms": session_mean._replace(session=arm.slowest_session),
        "latency_p999_ms": tail._replace(value=metrics.latency_p999_ms),
        "max_window_latency_ms": find_worst("max_window_latency_ms"),
        "max_session_lag_ms": find_worst("max_session_lag_ms"),
        "max_commit_gap_ms": Measurement(
            metrics.max_commit_gap_ms, gap_window_s, metrics.is_commit_gap_open
        ),
        "stall_time_ms": build_total("stall_time_ms", gap),
        "max_node_lag_ms": find_worst("max_node_lag_ms")._replace(is_open=metrics.is_node_lag_open),
    }


def _measure_recovery_means(
    advised: ArmSummary, control: ArmSummary, metrics: dict[str, Metric]
) -> Iterator[tuple[StatisticKey, Measurement, float]]:
    """A table's mean shows a harm that meets another fault in each run."""
    pairs = defaultdict[StatisticKey, list[_TimePair]](list)
    stall_ms = STALL_TIMEOUT_FRACTION * advised.manifest.spec.cluster.base_timeout_ms
    for recovery, metric, time, control_time in iterate_recovery_pairs(
        advised.recoveries, control.recoveries, RECOVERY_METRICS
    ):
        if is_comparable(time, control_time):
            pairs[StatisticKey(metric, table=recovery.table)].append((time, control_time))
    for key, candidates in pairs.items():
        items = _select_recoveries(candidates, metrics[key.metric], stall_ms)
        worst, _ = max(items, key=lambda pair: pair[0].value - pair[1].value)
        mean_ms, control_ms = (fmean(x.value for x in times) for times in zip(*items, strict=True))
        is_open = any(time.is_open for time, _ in items)
        yield key, worst._replace(value=mean_ms, is_open=is_open), control_ms


def _select_recoveries(pairs: list[_TimePair], metric: Metric, stall_ms: float) -> list[_TimePair]:
    """Return the `pairs` that differ materially, or else those above `stall_ms`, or else all.

    The others would dilute the mean. The selection is symmetric in the two arms, because
    selecting only the slower advised times would bias the paired t test.
    """
    differing_pairs, stalled_pairs = [], []
    for pair in pairs:
        shorter_ms, longer_ms = sorted(time.value for time in pair)
        if longer_ms > metric.compute_threshold(shorter_ms):
            differing_pairs.append(pair)
        if longer_ms > stall_ms:
            stalled_pairs.append(pair)
    return differing_pairs or stalled_pairs or pairs


def measure_recovery(recovery: Recovery, metric: str) -> Measurement:
    is_open = metric in recovery.lower_bounds_ms
    value_ms = recovery.lower_bounds_ms[metric] if is_open else getattr(recovery, metric)
    start_s = recovery.start_s if metric == "failover_ms" else recovery.end_s
    return Measurement(value_ms, (start_s, start_s + value_ms / 1000), is_open)


def iterate_recovery_pairs(
    advised: Iterable[Recovery], control: Iterable[Recovery], metrics: Sequence[str]
) -> Iterator[tuple[Recovery, str, Measurement, Measurement]]:
    """Yield each recovery and metric for which both arms have a time, with the two times."""

    def has_time(recovery: Recovery, metric: str) -> bool:
        """A verdict of format version 1 or 2 lacks some metrics."""
        time_ms = recovery.lower_bounds_ms.get(metric, getattr(recovery, metric))
        return recovery.has_metric(metric) and time_ms is not None

    controls = {identify_recovery(recovery): recovery for recovery in control}
    for item, metric in product(advised, metrics):
        other = controls.get(identify_recovery(item))
        if other is not None and has_time(item, metric) and has_time(other, metric):
            yield item, metric, measure_recovery(item, metric), measure_recovery(other, metric)


def _is_lag_censored(item: Measurement, threshold_ms: float, control: ArmSummary) -> bool:
    """Return whether a lag is material only after `control` ended with the same node lagging."""
    if item.node is None or item.node not in control.open_lags:
        return False
    start_s, lag_ms = control.open_lags[item.node]
    observed_ms = lag_ms + 1000 * (start_s - item.window_s[0])
    is_in_flight = 2 * lag_ms < control.manifest.spec.cluster.base_timeout_ms
    return not is_in_flight and 0 <= observed_ms <= threshold_ms < item.value


def is_comparable(time: Measurement, control_time: Measurement) -> bool:
    """A control's lower bound shows only that a shorter time that ended is better."""
    return not (control_time.is_open and (time.is_open or time.value > control_time.value))
