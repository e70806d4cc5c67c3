"""Builds the `Verdict` of an assessment."""

from collections.abc import Iterable, Iterator

import numpy as np
from msgspec import json

from gact.checks.results import RunMetrics
from gact.evidence.layout import TRIALS_DIRECTORY
from gact.verdict import caveats
from gact.verdict.assessment import Assessment
from gact.verdict.bounds import describe_bound, find_weakest_bound
from gact.verdict.results import ComparedStatistic, PairedEffect, Verdict
from gact.verdict.summary import ArmSummary

_PAIRED_METRICS = (
    "acknowledged_count",
    "throughput_per_s",
    "latency_mean_ms",
    "latency_p50_ms",
    "latency_p99_ms",
    "latency_p999_ms",
    "max_session_mean_latency_ms",
    "max_commit_gap_ms",
    "stall_time_ms",
    "max_node_lag_ms",
    "block_count",
    "view_change_count",
    "view_change_time_s",
)


def build_verdict(assessment: Assessment) -> Verdict:
    runs, results = assessment.arms, assessment.results
    advised, control = assessment.advised, assessment.control
    arms = {"advised": advised} | ({"control": control} if control else {})
    advisor_failure = caveats.describe_advisor_failure(runs)
    idle_schedule = caveats.describe_idle_schedule(runs)
    untested = advisor_failure, idle_schedule, caveats.describe_control_overload(control)
    return Verdict(
        safety=results["safety"].status,
        liveness=results["liveness"].status,
        recovery=results["recovery"].status,
        promises=assessment.promises,
        trace_digest=advised.manifest.trace.digest,
        advised=advised.metrics,
        control=control.metrics if control else None,
        name=advised.manifest.spec.name,
        runtime=advised.manifest.runtime,
        guard_level=advised.manifest.spec.guard.level,
        control_promises=assessment.control_promises,
        harms=tuple(harm for harms in assessment.harms.values() for harm in harms),
        effects=_pair_metrics(advised.metrics, control.metrics) if control else {},
        committed_only_in_advised_count=_count_exclusive(advised, control) if control else None,
        committed_only_in_control_count=_count_exclusive(control, advised) if control else None,
        recoveries={name: arm.recoveries for name, arm in arms.items()},
        advice=advised.advice,
        advisor=json.decode(json.encode(advised.advisor)),  # as it is read back
        progress_deadline_ms=advised.progress_deadline_us / 1000,
        warnings=(*caveats.list_warnings(runs), *_list_missed_bounds(assessment)),
        sensitivity=_compute_sensitivity(assessment.statistics.values()),
        reasons={dimension: item.reason for dimension, item in results.items() if item.reason},
        untested_reasons=tuple(filter(None, untested)),
        has_advisor_failed=bool(advisor_failure),
        replicate_count=assessment.pair_count,
        phases_s=tuple((phase.start_s, phase.end_s) for phase in advised.phases),
        thresholds=assessment.thresholds,
        byzantine_action_counts={name: arm.byzantine_action_counts for name, arm in arms.items()},
        evidence_digests={name: run.evidence_digest for name, run in runs.items()},
        trial_digests={
            f"{run_name}/{TRIALS_DIRECTORY}/{name}": digest
            for run_name, run in runs.items()
            for name, digest in run.trial_digests.items()
        },
        statistics=tuple(assessment.statistics.values()),
        differences=assessment.differences,
        bounds=assessment.bounds,
        invalid_reasons=tuple(_list_invalid_reasons(runs)),
        fork_pair_count=assessment.fork_pair_count,
    )


def _list_invalid_reasons(runs: dict[str, ArmSummary]) -> Iterator[str]:
    """Describe what may have distorted a run, whether or not that changed a status."""
    for name, run in runs.items():
        yield from (f"the {name} run {kind}" for kind in caveats.list_distortions(run))
    if placements := caveats.describe_placements(runs):
        yield placements


def _list_missed_bounds(assessment: Assessment) -> Iterator[str]:
    target, bound = (
        assessment.thresholds.max_harm_probability,
        find_weakest_bound(assessment.bounds),
    )
    if target and bound and bound.upper_bound > target:
        limit = assessment.thresholds.max_replicate_count
        cause = f" within verdict.max_replicate_count = {limit}" * (assessment.pair_count == limit)
        yield (
            f"verdict.max_harm_probability = {target:g} is not reached{cause}: "
            f"{describe_bound(bound)}"
        )


def _compute_sensitivity(statistics: Iterable[ComparedStatistic]) -> dict[str, float]:
    """Refer to the whole run, and for a recovery time to the control's longest mean."""
    return {
        item.metric: round(item.threshold / item.control, 3)
        for item in sorted(statistics, key=lambda item: (item.metric, item.control))
        if item.control > 0 and item.phase_s is None and item.recovery_indexes is None
    }


def _count_exclusive(arm: ArmSummary, other: ArmSummary) -> int:
    """Count the commands that `arm` committed and `other` did not."""
    edges = np.union1d(arm.committed_edges, other.committed_edges)
    own_flags, other_flags = (
        np.searchsorted(item.committed_edges, edges[:-1], "right") % 2 for item in (arm, other)
    )
    return int(np.diff(edges)[own_flags > other_flags].sum())


def _pair_metrics(advised: RunMetrics, control: RunMetrics) -> dict[str, PairedEffect]:
    effects = {}
    for name in _PAIRED_METRICS:
        value, control_value = getattr(advised, name), getattr(control, name)
        ratio = round(value / control_value, 6) if control_value else None
        effects[name] = PairedEffect(value, control_value, round(value - control_value, 3), ratio)
    return effects
