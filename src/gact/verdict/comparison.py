"""Screens the statistics of a pair, and follows each material difference through its pairs."""

from collections.abc import Iterator, Sequence
from functools import partial

from msgspec.structs import asdict

from gact.checks.results import RECOVERY_METRICS
from gact.spec.verdict import VerdictSpec
from gact.verdict.confirmation import CERTAIN_RATIO, Causes, decide_difference
from gact.verdict.harms import describe_difference
from gact.verdict.measurements import (
    StatisticKey,
    Statistics,
    measure_pair,
    measure_phase_stall_ms,
)
from gact.verdict.metrics import build_metrics
from gact.verdict.pairs import compute_pair_duration_s
from gact.verdict.results import HARMFUL_RESULTS, DifferenceResult, PairValues, ScreenedDifference
from gact.verdict.risks import find_overrun_indexes, is_advice_suspect
from gact.verdict.summary import ArmSummary

Pair = tuple[ArmSummary, ArmSummary]  # advised, control

# Any stall that happens to meet a recovery, or a block that only some nodes have, sets these.
_STALL_SAMPLING_METRICS = (*RECOVERY_METRICS, "max_node_lag_ms")
_MEAN_LATENCY_KEY = StatisticKey("latency_mean_ms")


def iterate_differences(
    statistics: Statistics,
    pairs: Sequence[Pair],
    thresholds: VerdictSpec,
    is_at_limit: bool,
    is_risky: bool,
) -> Iterator[ScreenedDifference]:
    """`pairs` has the first pair, which `statistics` describes, and then its replicates.

    If the advice `is_risky`, every pair screens. Otherwise only the first does.
    """
    advised = pairs[0][0]
    metrics = build_metrics(thresholds, advised.manifest.spec)
    measured = [statistics, *(measure_pair(*pair, thresholds) for pair in pairs[1:])]
    screening_indexes: dict[StatisticKey, int] = {}
    for index, pair in enumerate(measured if is_risky else measured[:1]):
        for key, item in pair.items():
            # Whether a run has a recovery time depends on when it ends.
            is_compared = key.table is not None or key in statistics
            if is_compared and metrics[item.metric].is_worse(item.advised, item.threshold):
                screening_indexes.setdefault(key, index)
    advised_runs = [pair[0] for pair in pairs]
    suspect_indexes = {index for index, run in enumerate(advised_runs) if is_advice_suspect(run)}
    causes = Causes(suspect_indexes, find_overrun_indexes(advised_runs, thresholds))
    mean = statistics[_MEAN_LATENCY_KEY]
    is_mean_extreme = (
        screening_indexes.get(_MEAN_LATENCY_KEY) == 0
        and mean.advised >= CERTAIN_RATIO * mean.control
    )
    common_result: DifferenceResult | None = None
    # No list of an advisor's effects is complete: even rejected hints use a node's time.
    if advised.manifest.spec.advisor.kind == "none":
        common_result = "not_attributed"
    elif is_mean_extreme and 0 in suspect_indexes:
        common_result = "settled"
    # Single recoveries can be numerous, and must not weaken the tests of the other statistics.
    aggregate_count = sum(key.recovery_indexes is None for key in screening_indexes)
    for key, screening_index in screening_indexes.items():
        item = measured[screening_index][key]
        # Pairs that were run for other thresholds may be too short.
        duration_s = compute_pair_duration_s(advised, item)
        values = [
            PairValues(index, pair[key].advised, pair[key].control)
            for index, pair in enumerate(measured)
            if key in pair and pairs[index][0].manifest.spec.duration_s >= duration_s
        ]
        if all(pair.index != screening_index for pair in values):
            continue
        stalls_ms = [
            measure_phase_stall_ms(pairs[pair.index][1], item.window_s[0])
            for pair in values
            if item.metric in _STALL_SAMPLING_METRICS
        ]
        metric, replicates = metrics[item.metric], tuple(pair for pair in values if pair.index)
        values.sort(key=lambda pair: pair.index != screening_index)
        result, screened_count, recovery_count = common_result, aggregate_count, None
        if key.recovery_indexes:
            screened_count = len(screening_indexes)
            recovery_count = len(advised_runs[screening_index].recoveries)
            if result == "settled":  # an extreme mean latency does not show which one is slower
                result = None
        decide_values = partial(
            decide_difference,
            metric,
            screened_count=screened_count,
            is_at_limit=is_at_limit,
            causes=causes,
            chance_values=stalls_ms,
            recovery_count=recovery_count,
            replicate_count=len(pairs) - 1,
        )
        result = result or decide_values(values)
        uncensored = [x for x in values if not measured[x.index][key].is_censored]
        if result in HARMFUL_RESULTS and len(uncensored) < len(values):
            result = result if decide_values(uncensored) in HARMFUL_RESULTS else "undecided"
        description = describe_difference(item, metric, replicates, screening_index)
        yield ScreenedDifference(
            **asdict(item),
            result=result,
            pair_index=screening_index,
            pairs=replicates,
            description=description,
        )
