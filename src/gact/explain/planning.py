"""Chooses the fork time and the measured window, within a limit on the simulated time."""

from math import ceil, dist, floor
from pathlib import Path
from typing import NamedTuple

import numpy as np

from gact.checks.results import PROMISE_NAMES, RECOVERY_METRICS, Recovery
from gact.checks.scanning.faults import list_outages
from gact.evidence.layout import ADVISED_DIRECTORY, CONTROL_DIRECTORY
from gact.evidence.manifest import Manifest, read_manifest
from gact.explain.measures import compute_waits_ms, needs_checkers
from gact.spec.experiment import ExperimentSpec
from gact.verdict.measurements import identify_recovery, measure_recovery
from gact.verdict.results import Harm
from gact.verdict.summary import load_summary

# In base timeouts.
_LOOKBACK_TIMEOUT_COUNT = 15  # from the fork to the onset
_MARGIN_TIMEOUT_COUNT = 5  # around the harm, which other hints may move
_SETTLING_TIMEOUT_COUNT = 3  # for the window's last commands
_MIN_EXCERPT_TIMEOUT_COUNT = 20
_MIN_TRIAL_COUNT = 14
_CHECK_COST_FRACTION = 0.4  # of simulating the same time
_TOTAL_METRICS = (
    *("acknowledged_count", "throughput_per_s", "stall_time_ms", "max_session_mean_latency_ms"),
    *("latency_mean_ms", "latency_p50_ms", "latency_p99_ms"),
)


class TrialPlan(NamedTuple):
    fork_s: int  # every trial has all hints before it
    window_s: tuple[int, int]
    likely_window_s: tuple[int, int]  # of the harmful hints
    end_s: int
    check_cost_s: float  # of measuring one trial, as simulated time
    is_excerpt: bool  # the harm continues after `window_s`
    recovery: Recovery | None  # the one that a metric of RECOVERY_METRICS describes


def plan_trials(directory: Path, manifest: Manifest, harm: Harm, budget_s: float) -> TrialPlan:
    timeout_s, run_end_s = manifest.spec.cluster.base_timeout_ms / 1000, ceil(manifest.end_us / 1e6)
    onset_s, last_s = harm.window_s
    # The threshold is on the worse side of the control.
    is_gain = (harm.advised - harm.control) * (harm.threshold - harm.control) < 0
    recovery = None
    if harm.metric in RECOVERY_METRICS:
        recovery, (onset_s, last_s) = _select_recovery(directory, manifest, harm, is_gain)
    elif harm.metric in _TOTAL_METRICS:
        onset_s, last_s = _locate_excess(
            directory, manifest, floor(onset_s), ceil(last_s), -1 if is_gain else 1
        )
    elif harm.metric == "progress":
        last_s = _locate_excess(directory, manifest, min(floor(onset_s), run_end_s - 1), run_end_s)[
            1
        ]
    elif harm.metric in PROMISE_NAMES:
        last_s = onset_s
    fork_s = max(0, floor(onset_s - _LOOKBACK_TIMEOUT_COUNT * timeout_s))
    margin_s, settling_s = compute_margin_s(manifest.spec), _SETTLING_TIMEOUT_COUNT * timeout_s
    affordable_s = max(
        fork_s + (budget_s - fork_s) / _MIN_TRIAL_COUNT - margin_s - settling_s,
        onset_s + _MIN_EXCERPT_TIMEOUT_COUNT * timeout_s,
    )
    # A part of a recovery, of a deadline or of a plug-in's input would not show the harm.
    indivisible = *RECOVERY_METRICS, "progress", *manifest.spec.plugins.list_metric_names()
    is_excerpt = affordable_s < last_s and harm.metric not in indivisible
    if is_excerpt:
        last_s = affordable_s
    window_s = max(0, floor(onset_s - margin_s)), min(ceil(last_s + margin_s), run_end_s)
    end_s = min(ceil(window_s[1] + settling_s), run_end_s)
    check_cost_s = _CHECK_COST_FRACTION * end_s * needs_checkers(manifest.spec, harm.metric)
    likely_window_s = max(fork_s, floor(onset_s - 2 * timeout_s)), ceil(last_s + timeout_s)
    return TrialPlan(fork_s, window_s, likely_window_s, end_s, check_cost_s, is_excerpt, recovery)


def compute_margin_s(spec: ExperimentSpec) -> float:
    """Return how far the removal of hints may move a harm that is still the same one."""
    return _MARGIN_TIMEOUT_COUNT * spec.cluster.base_timeout_ms / 1000


def widen_plan(plan: TrialPlan, manifest: Manifest, harm: Harm) -> TrialPlan:
    """Return the plan that starts at time zero, and measures the harm's whole phase or run."""
    end_s = ceil(manifest.end_us / 1e6)
    return plan._replace(
        fork_s=0,
        window_s=plan.window_s if plan.recovery else harm.phase_s or (0, end_s),
        end_s=end_s,
        check_cost_s=plan.check_cost_s * end_s / plan.end_s,
        is_excerpt=False,
    )


def estimate_min_cost_s(spec: ExperimentSpec, harm: Harm) -> float:
    """Return the simulated time that the shortest useful explanation needs."""
    timeout_count = _LOOKBACK_TIMEOUT_COUNT + _MIN_EXCERPT_TIMEOUT_COUNT
    onset_s, last_s = harm.window_s
    trial_s = min(timeout_count * spec.cluster.base_timeout_ms / 1000, spec.duration_s)
    if needs_checkers(spec, harm.metric):
        trial_s = max(trial_s, last_s - onset_s) + _CHECK_COST_FRACTION * last_s
    return onset_s + _MIN_TRIAL_COUNT / 2 * trial_s


def _select_recovery(
    directory: Path, manifest: Manifest, harm: Harm, is_gain: bool
) -> tuple[Recovery | None, tuple[float, float]]:
    """Return the recovery that differs most in the harm's direction, and its longer period."""
    advised, control = (
        {
            identify_recovery(item): (item, measure_recovery(item, harm.metric))
            for item in load_summary(directory / arm).recoveries
            if item.has_metric(harm.metric)
        }
        for arm in (ADVISED_DIRECTORY, CONTROL_DIRECTORY)
    )
    pairs = [
        (item, time, control[key][1]) for key, (item, time) in advised.items() if key in control
    ]
    if not pairs:
        return None, harm.window_s
    recovery, *times = min(pairs, key=lambda pair: dist(pair[1].window_s, harm.window_s))
    if is_gain:  # the harm's window is that of the recovery that gained least
        pairs = [pair for pair in pairs if pair[0].table == recovery.table]
        recovery, *times = min(pairs, key=lambda pair: pair[1].value - pair[2].value)
    onset_s, duration_us = times[0].window_s[0], round(1000 * max(time.value for time in times))
    end_us = round(1e6 * onset_s) + duration_us
    for outage in list_outages(manifest):  # a recovery's time omits them
        if outage.start_us <= end_us:
            end_us += max(0, outage.end_us - max(outage.start_us, round(1e6 * onset_s)))
    return recovery, (onset_s, end_us / 1e6)


def _locate_excess(
    directory: Path, manifest: Manifest, start_s: int, end_s: int, sign: int = 1
) -> tuple[int, int]:
    """Return the interval in which the advised run's excess latency, times `sign`, is largest."""
    control_directory = directory / CONTROL_DIRECTORY
    excess_ms = (
        sign
        * (
            compute_waits_ms(directory / ADVISED_DIRECTORY, manifest, end_s)
            - compute_waits_ms(control_directory, read_manifest(control_directory), end_s)
        )[start_s:]
    )
    # The maximum subarray. The offset excludes seconds with hardly any excess.
    sums = np.append(0, (excess_ms - abs(excess_ms.mean()) / 20).cumsum())
    last = int((sums - np.minimum.accumulate(sums)).argmax())
    first = int(sums[: last + 1].argmin())
    return (start_s + first, start_s + last) if first < last else (start_s, end_s)
