"""What a run's trace says about harms that only some leader orders and delays bring about."""

from collections.abc import Sequence
from itertools import compress

from gact.spec.advisor import AdvisorSpec
from gact.spec.verdict import VerdictSpec
from gact.verdict.metrics import build_metrics
from gact.verdict.summary import ArmSummary


def is_advice_suspect(advised: ArmSummary) -> bool:
    """Whether the trace shows advice that could cause an extreme value.

    A baseline can also collapse by itself, too rarely for a few controls to show it.
    """
    spec = advised.manifest.spec
    # An enforced budget allows its capacity, and the failed round that exhausts it.
    allowed_ms = spec.cluster.base_timeout_ms + spec.guard.get_baseline_max_timeout_ms()
    # A round that ends almost at once is charged almost nothing.
    is_too_short = advised.min_advised_timeout_ms < spec.guard.timeout_envelope_ms[0]
    return advised.max_budget_deficit_us > 1000 * allowed_ms or is_too_short


def describe_risky_advice(advised: ArmSummary, thresholds: VerdictSpec) -> str:
    """Return why one pair without a difference is no evidence of harmless advice, or "".

    A fault costs time only if the run meets it, for example when a crashed node has to lead.
    """
    guard, series = advised.manifest.spec.guard, advised.series
    is_weakened = guard.level != "full" or bool(guard.disabled_rules)
    max_delay_ms = _compute_max_delay_ms(advised, thresholds)
    for phase in advised.phases:
        # The last phase includes the drain.
        seconds = slice(phase.start_s, None if phase == advised.phases[-1] else phase.end_s)
        if phase.is_quiet or not any(series["effective_evaluation_count"][seconds]):
            continue
        period = f"during the disturbance from {phase.start_s} s to {phase.end_s} s"
        if (extension_ms := max(series["max_timeout_extension_ms"][seconds])) > max_delay_ms:
            return f"advice extended a timeout by {extension_ms:,} ms {period}"
        if is_weakened:
            return f"advice was in force under a weakened guard {period}"
    has_disturbance = not all(phase.is_quiet for phase in advised.phases)
    if is_weakened and has_disturbance and _is_reactive(advised.manifest.spec.advisor):
        return "the advisor can react to a disturbance under a weakened guard"
    if has_disturbance and _is_reactive(advised.manifest.spec.advisor):
        # A budget in debt hides a reaction that has its full effect at a later fault.
        limit_ms = advised.manifest.spec.cluster.base_timeout_ms + max_delay_ms
        if advised.max_withheld_timeout_ms > limit_ms:
            return f"the guard withheld a timeout of {advised.max_withheld_timeout_ms:,} ms"
    return ""


def describe_untriggered_advisor(advised_runs: Sequence[ArmSummary]) -> str:
    """Return why no run can show whether the advice is risky after a failed view, or ""."""
    spec = advised_runs[0].manifest.spec
    if not ((spec.faults or spec.byzantine) and _is_reactive(spec.advisor)):
        return ""
    view_change_counts = [
        count
        for run in advised_runs
        for count in compress(
            run.series["view_change_count"], run.series["advised_evaluation_count"]
        )
    ]
    if not view_change_counts or any(view_change_counts):
        return ""
    return "the advisor can react to a failed view, and none failed in advised mode"


def _is_reactive(advisor: AdvisorSpec) -> bool:
    """Whether `advisor` may change parameters only in the runs that meet a fault."""
    return advisor.is_external or any(phase.when or phase.when_mode for phase in advisor.phases)


def find_overrun_indexes(advised_runs: Sequence[ArmSummary], thresholds: VerdictSpec) -> set[int]:
    """Return the runs that waited materially longer on extended timeouts than another one did.

    A wait that all runs share, as in a partition, is steady, and the paired t test decides it.
    """
    overruns_us = [run.timeout_overrun_us for run in advised_runs]
    bound_us = min(overruns_us) + 1000 * _compute_max_delay_ms(advised_runs[0], thresholds)
    return {index for index, overrun_us in enumerate(overruns_us) if overrun_us > bound_us}


def _compute_max_delay_ms(advised: ArmSummary, thresholds: VerdictSpec) -> float:
    """Return the longest immaterial addition to a stall of one base timeout."""
    spec = advised.manifest.spec
    metric, timeout_ms = (
        build_metrics(thresholds, spec)["stall_time_ms"],
        spec.cluster.base_timeout_ms,
    )
    return metric.compute_threshold(timeout_ms) - timeout_ms
