"""Chooses what to explain: a harm, or a difference in a metric that has none."""

from collections.abc import Sequence
from pathlib import Path

from msgspec import convert
from msgspec.structs import asdict

from gact.errors import InputError
from gact.evidence.layout import ADVISED_DIRECTORY
from gact.evidence.manifest import read_manifest
from gact.evidence.source import require_current_rules
from gact.spec.experiment import ExperimentSpec
from gact.verdict.harms import describe_difference
from gact.verdict.metrics import build_metrics
from gact.verdict.results import Harm, Verdict


def choose_subject(
    directory: Path,
    spec: ExperimentSpec,
    verdict: Verdict,
    ranked_harms: Sequence[Harm],
    metric_name: str | None,
) -> Harm | None:
    """Return the worst harm in `metric_name`, or else its difference as an unconfirmed `Harm`."""
    harm = next((item for item in ranked_harms if metric_name in (None, item.metric)), None)
    if harm or metric_name is None or verdict.control is None:
        return harm
    advised = directory / ADVISED_DIRECTORY
    require_current_rules(advised, read_manifest(advised), "explain")
    thresholds = verdict.thresholds or spec.verdict
    statistics = verdict.statistics
    screened = [item for item in verdict.differences if item.metric == metric_name]
    compared = [
        item
        for item in statistics
        if item.metric == metric_name and not (item.phase_s or item.recovery_indexes)
    ]
    if not (screened or compared):
        names = sorted(
            {item.metric for item in ranked_harms} | {item.metric for item in statistics}
        )
        raise InputError(
            f"--metric {metric_name}: the verdict has no such harm or statistic; "
            f"expected one of {', '.join(names)}"
        )
    metric = build_metrics(thresholds, spec)[metric_name]
    item = max(
        screened or compared,
        key=lambda item: abs(metric.compute_log_ratio(item.advised, item.control)),
    )
    description = describe_difference(
        item, metric, getattr(item, "pairs", ()), getattr(item, "pair_index", 0)
    )
    return convert(asdict(item) | {"description": description, "is_confirmed": False}, Harm)
