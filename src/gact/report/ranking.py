"""Orders experiments, findings and harms, worst first."""

from collections.abc import Iterable
from math import log

from gact.campaign.analysis.findings import STATUS_ORDER, PooledFinding
from gact.campaign.outcomes import ExperimentOutcome
from gact.campaign.results import list_statuses
from gact.spec.experiment import ExperimentSpec
from gact.verdict.metrics import Metric, build_metrics
from gact.verdict.results import Harm, Verdict


def rank_outcomes(outcomes: Iterable[ExperimentOutcome]) -> list[ExperimentOutcome]:
    return sorted(outcomes, key=_compute_severity, reverse=True)


def rank_findings(findings: Iterable[PooledFinding]) -> list[PooledFinding]:
    """Failures come first, then other statuses from worst to best, then the largest mean cost."""

    def compute_key(finding: PooledFinding) -> tuple[float, ...]:
        statuses = finding.decision.statuses
        effect = finding.group and finding.group.effects.get("latency_mean_ms")
        return (
            statuses["safety"] not in ("harmed", "baseline_defect"),
            not (finding.is_harmed or finding.list_failed_promises()),
            finding.is_ablation,
            finding.group is None,
            min(map(STATUS_ORDER.index, statuses.values())),
            -effect.value if effect else 0,
        )

    return sorted(findings, key=compute_key)


def rank_harms(verdict: Verdict, spec: ExperimentSpec) -> list[Harm]:
    """Failed promises come first, then confirmed harms, and of those the times that never ended."""
    metrics = build_metrics(spec.verdict, spec)

    def compute_key(harm: Harm) -> tuple[float, ...]:
        metric = metrics.get(harm.metric)
        cost = _compute_cost(metric, harm.advised, harm.control) if metric else 0
        return harm.metric in verdict.promises, harm.is_confirmed, harm.is_open, cost

    return sorted(verdict.harms, key=compute_key, reverse=True)


def _compute_severity(outcome: ExperimentOutcome) -> tuple[float, ...]:
    """Harm under the full guard precedes harm in an ablation, where it is expected."""
    verdict, spec = outcome.verdict, outcome.experiment.spec
    if verdict is None or spec is None:
        return ()
    statuses = list_statuses(verdict)
    has_finding = verdict.has_failed_promise or "harmed" in statuses
    return (
        verdict.safety in ("harmed", "baseline_defect"),
        has_finding and not outcome.experiment.is_ablation,
        verdict.has_failed_promise,
        "harmed" in statuses,
        "inconclusive" in statuses or "baseline_defect" in statuses,
        _compute_run_cost(verdict, spec),
    )


def _compute_run_cost(verdict: Verdict, spec: ExperimentSpec) -> float:
    """Sum over the metrics of the whole run, so that a brief harm cannot outrank a lasting one."""
    total = 0.0
    for name, metric in build_metrics(spec.verdict, spec).items():
        if effect := verdict.effects.get(name):
            pairs = [(effect.advised, effect.control)]
        else:
            pairs = [(harm.advised, harm.control) for harm in verdict.harms if harm.metric == name]
        total += max((_compute_cost(metric, *pair) for pair in pairs), default=0)
    return total


def _compute_cost(metric: Metric, advised: float, control: float) -> float:
    """Return the log ratio in the worse direction. The offset discounts a small `control`."""
    return max(0, metric.sign * log((advised + metric.offset) / (control + metric.offset)))
