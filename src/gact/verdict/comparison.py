"""Screens the statistics of one pair, and follows each material difference through its pairs."""

from collections.abc import Iterator, Sequence

from msgspec.structs import asdict

from gact.checks.results import RECOVERY_METRICS
from gact.spec.verdict import VerdictSpec
from gact.verdict.confirmation import CERTAIN_RATIO, decide_difference
from gact.verdict.harms import describe_difference
from gact.verdict.measurements import Statistics, measure_pair, measure_phase_stall_ms
from gact.verdict.metrics import build_metrics
from gact.verdict.pairs import compute_pair_duration_s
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
    suspect_indexes = {index for index, pair in enumerate(pairs) if is_advice_suspect(pair[0])}
    common_result: DifferenceResult | None = None
    # No list of an advisor's effects is complete: even rejected hints use a node's time.
    if advised.manifest.spec.advisor.kind == "none":
        common_result = "not_attributed"
    elif mean and mean.advised >= CERTAIN_RATIO * mean.control and 0 in suspect_indexes:
        common_result = "settled"
    measured = [statistics, *(measure_pair(*pair, thresholds) for pair in pairs[1:])]
    for key, item in material.items():
        # Pairs that were run for other thresholds may be too short.
        duration_s = compute_pair_duration_s(advised, item)
        values = [
            PairValues(index, pair[key].advised, pair[key].control)
            for index, pair in enumerate(measured)
            if key in pair and pairs[index][0].manifest.spec.duration_s >= duration_s
        ]
        stalls_ms = [
            measure_phase_stall_ms(pairs[pair.index][1], item.window_s[0])
            for pair in values
            if item.metric in _STALL_SAMPLING_METRICS
        ]
        metric, replicates = metrics[item.metric], tuple(values[1:])
        result = common_result or decide_difference(
            metric, values, len(material), is_at_limit, suspect_indexes, stalls_ms
        )
        description = describe_difference(item, metric, replicates)
        yield ScreenedDifference(
            **asdict(item), result=result, pairs=replicates, description=description
        )


def is_advice_suspect(advised: ArmSummary) -> bool:
    """Whether the trace shows advice that could cause an extreme value.

    A baseline can also collapse by itself, too rarely for a few controls to show it.
    """
    spec = advised.manifest.spec
    # An enforced budget allows its capacity, and the failed round that exhausts it.
    allowed_ms = spec.cluster.base_timeout_ms + spec.guard.get_baseline_max_timeout_ms()
    # A round that ends almost at once is charged almost nothing.
    return advised.max_budget_deficit_us > 1000 * allowed_ms or any(
        item.timeout_ms < spec.guard.timeout_envelope_ms[0] for item in advised.advice_in_force
    )
