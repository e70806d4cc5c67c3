"""The compared metrics, and when a difference in each is material."""

from collections.abc import Sequence
from math import log
from statistics import geometric_mean
from typing import NamedTuple

from gact.checks.results import RECOVERY_METRICS
from gact.spec.experiment import ExperimentSpec
from gact.spec.verdict import VerdictSpec
from gact.verdict.results import Dimension, PairValues


class Metric(NamedTuple):
    factor: float
    margin: float
    offset: float  # added to both values of a ratio, so that values near zero do not dominate it
    sign: int = 1  # -1: a lower value is worse
    dimension: Dimension = "liveness"

    def compute_threshold(self, control_value: float) -> float:
        return self.factor * control_value + self.margin

    def is_worse(self, value: float, bound: float) -> bool:
        return self.sign * value > self.sign * bound

    def compute_excess(self, advised_value: float, control_value: float) -> float:
        """Return the log ratio to the threshold: positive if the difference is material."""
        return self.compute_log_ratio(advised_value, self.compute_threshold(control_value))

    def compute_log_ratio(self, advised_value: float, control_value: float) -> float:
        """Return a value that is positive if `advised_value` is the worse one."""
        return self.sign * log((advised_value + self.offset) / (control_value + self.offset))

    def average_pairs(self, pairs: Sequence[PairValues]) -> tuple[float, float]:
        """Return the geometric means of the advised values and of the controls'."""
        advised = geometric_mean(pair.advised + self.offset for pair in pairs)
        control = geometric_mean(pair.control + self.offset for pair in pairs)
        return max(0, advised - self.offset), max(0, control - self.offset)


def build_metrics(thresholds: VerdictSpec, spec: ExperimentSpec) -> dict[str, Metric]:
    base_timeout_ms = spec.cluster.base_timeout_ms

    def build_duration(factor: float, margin_timeouts: float) -> Metric:
        return Metric(factor, margin_timeouts * base_timeout_ms, offset=base_timeout_ms)

    mean = build_duration(thresholds.mean_latency_factor, 0)
    tail = build_duration(thresholds.tail_latency_factor, thresholds.tail_latency_margin_timeouts)
    gap = build_duration(thresholds.commit_gap_factor, thresholds.commit_gap_margin_timeouts)
    recovery = build_duration(thresholds.recovery_factor, thresholds.recovery_margin_timeouts)
    plugin = Metric(mean.factor, mean.factor - 1, offset=1)  # the factor applies to value + 1
    return {
        "acknowledged_count": Metric(thresholds.min_acknowledged_ratio, 0, offset=1, sign=-1),
        "throughput_per_s": Metric(thresholds.min_throughput_ratio, 0, offset=1, sign=-1),
        "latency_mean_ms": mean,
        "max_session_mean_latency_ms": mean,
        "latency_p50_ms": build_duration(
            thresholds.median_latency_factor, thresholds.median_latency_margin_timeouts
        ),
        "latency_p99_ms": tail,
        "latency_p999_ms": tail,
        "max_window_latency_ms": tail,
        "max_session_lag_ms": tail,
        "max_commit_gap_ms": gap,
        "stall_time_ms": gap,
        "max_node_lag_ms": gap,
        **dict.fromkeys(RECOVERY_METRICS, recovery._replace(dimension="recovery")),
        **dict.fromkeys(spec.plugins.list_metric_names(), plugin),
    }
