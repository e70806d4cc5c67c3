"""Screens the statistics of one pair, and follows each material difference through its pairs."""

from collections.abc import Iterator, Sequence

from msgspec.structs import asdict

from gact.checks.results import RECOVERY_METRICS
from gact.spec.verdict import VerdictSpec
from gact.verdict.confirmation import CERTAIN_RATIO, decide_difference
from gact.verdict.harms import describe_difference
from gact.verdict.measurements import Statistics, measure_pair, measure_phase_stall_ms
from gact.verdict.metrics import build_metrics
from gact.verdict.results import DifferenceResult, PairValues, ScreenedDifference
from gact.verdict.summary import ArmSummary

Pair = tuple[ArmSummary, ArmSummary]  # advised, control

# Any stall that happens to meet a recovery, or a block that only some nodes have, sets these.
_STALL_SAMPLING_METRICS = (*RECOVERY_METRICS, "max_node_lag_ms")


def iterate_differences(
    statistics: Statistics, pairs: Sequence[Pair], thresholds: VerdictSpec, is_at_limit: bool
) -> Iterator[ScreenedDifference]:
    """`pairs` has the screening pair, which `statistics` describes, and then its replicates."""
    advised = pairs[0][0]
    metrics = build_metrics(thresholds, advised.manifest.spec)
    material = {
        key: item
        for key, item in statistics.items()
        if metrics[item.metric].is_worse(item.advised, item.threshold)
    }
    mean = material.get(("latency_mean_ms", None, None))
    common_result: DifferenceResult | None = None
    if advised.promises["trace"].status == "pass" and not any(
        advised.advice.effect_counts.values()
    ):
        common_result = "not_attributed"
    elif mean and mean.advised >= CERTAIN_RATIO * mean.control:
        common_result = "settled"
    measured = [statistics, *(measure_pair(*pair, thresholds) for pair in pairs[1:])]
    for key, item in material.items():
        screened, *replicates = (
            PairValues(index, pair[key].advised, pair[key].control)
            for index, pair in enumerate(measured)
            if key in pair
        )
        stalls_ms = [
            measure_phase_stall_ms(control, item.window_s[0])
            for _, control in pairs
            if item.metric in _STALL_SAMPLING_METRICS
        ]
        metric = metrics[item.metric]
        result = common_result or decide_difference(
            metric, screened, replicates, len(material), is_at_limit, stalls_ms
        )
        description = describe_difference(item, metric, replicates)
        yield ScreenedDifference(
            **asdict(item), result=result, pairs=tuple(replicates), description=description
        )
