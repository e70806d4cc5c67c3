"""Screens the statistics of one pair, and follows each material difference through its pairs."""

from typing import NamedTuple

from gact.checks.results import RECOVERY_METRICS
from gact.spec.verdict import VerdictSpec
from gact.verdict.confirmation import CERTAIN_RATIO, decide_difference
from gact.verdict.measurements import Measurement, Statistic, measure_pair, measure_phase_stall_ms
from gact.verdict.metrics import Metric, build_metrics
from gact.verdict.results import DifferenceResult, PairValues
from gact.verdict.summary import ArmSummary

_MAX_PAIR_COUNTS = {"sim": 8, "live": 4}
# Any stall that happens to meet a recovery, or a block that only some nodes have, sets these.
_STALL_SAMPLING_METRICS = (*RECOVERY_METRICS, "max_node_lag_ms")


class Comparison(NamedTuple):
    """One statistic of the screening pair."""

    statistic: Statistic
    metric: Metric
    advised: Measurement
    control_value: float

    @property
    def threshold(self) -> float:
        return self.metric.compute_threshold(self.control_value)

    @property
    def is_material(self) -> bool:
        return self.metric.is_worse(self.advised.value, self.threshold)


class Difference(NamedTuple):
    comparison: Comparison
    pairs: list[PairValues]
    result: DifferenceResult


class Screening:
    def __init__(
        self, advised: ArmSummary, control: ArmSummary | None, thresholds: VerdictSpec
    ) -> None:
        self._thresholds = thresholds
        self._pairs: list[dict[Statistic, tuple[Measurement, float]]] = []
        self._controls = [control] if control else []
        limit = thresholds.max_replicate_count
        self.max_pair_count = _MAX_PAIR_COUNTS[advised.manifest.runtime] if limit is None else limit
        self.comparisons: list[Comparison] = []
        if control is not None and control.metrics.block_count:
            metrics = build_metrics(thresholds, advised.manifest.spec.cluster.base_timeout_ms)
            self.comparisons = [
                Comparison(statistic, metrics[statistic.metric], *values)
                for statistic, values in measure_pair(advised, control, thresholds).items()
            ]
        # Advice that never moved a parameter from its baseline caused no difference.
        is_traced = advised.promises["trace"].status == "pass"
        self._is_attributable = not is_traced or any(advised.advice.effect_counts.values())

    def add_pair(self, advised: ArmSummary, control: ArmSummary) -> None:
        self._pairs.append(measure_pair(advised, control, self._thresholds))
        self._controls.append(control)

    def list_differences(self) -> list[Difference]:
        """Return each material difference, decided on all pairs so far."""
        material = [item for item in self.comparisons if item.is_material]
        is_settled = any(
            item.statistic == Statistic("latency_mean_ms")
            and item.advised.value >= CERTAIN_RATIO * item.control_value
            for item in material
        )
        is_at_limit = len(self._pairs) >= self.max_pair_count
        differences = []
        for item in material:
            pairs = [
                PairValues(index, values[0].value, values[1])
                for index, pair in enumerate(self._pairs, 1)
                if (values := pair.get(item.statistic))
            ]
            result: DifferenceResult = "settled" if self._is_attributable else "not_attributed"
            if self._is_attributable and not is_settled:
                screened = PairValues(0, item.advised.value, item.control_value)
                stalls_ms = [
                    measure_phase_stall_ms(control, item.advised.window_s[0])
                    for control in self._controls
                    if item.statistic.metric in _STALL_SAMPLING_METRICS
                ]
                result = decide_difference(
                    item.metric, screened, pairs, len(material), is_at_limit, stalls_ms
                )
            differences.append(Difference(item, pairs, result))
        return differences
