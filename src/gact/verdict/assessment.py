"""The status of each dimension, and the trials that could change one."""

import math
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from gact.checks.results import SAFETY_PROMISES, PromiseResult
from gact.evidence.layout import ADVISED_DIRECTORY, CONTROL_DIRECTORY, get_pair_paths
from gact.load.capacity import describe_capacity_warning
from gact.spec.experiment import ExperimentSpec, Runtime
from gact.spec.simulator import ForksSpec
from gact.spec.verdict import MAX_REPLICATE_COUNT, VerdictSpec
from gact.verdict import caveats
from gact.verdict.comparison import Comparison, ForkCounts, ForkGroup, Pair
from gact.verdict.confirmation import MIN_HARM_PAIR_COUNT, MIN_PAIR_COUNT
from gact.verdict.differences import Decision, DifferenceTracker
from gact.verdict.harms import find_measured_harms, find_promise_harms
from gact.verdict.pairs import PairRequest
from gact.verdict.requests import build_fork_request, plan_forks_of_decisions, plan_pair
from gact.verdict.results import (
    DIMENSIONS,
    OPEN_RESULTS,
    Dimension,
    DimensionStatus,
    Harm,
    HarmBound,
    ScreenedDifference,
)
from gact.verdict.screening import Screening, count_required_runs, list_missing_forks
from gact.verdict.summary import ArmSummary
from gact.verdict.symptoms import build_symptom_harm, describe_symptom, do_symptoms_follow_advice

MAX_PAIR_COUNTS = {"sim": 8, "live": 4}
_PROMISE_NAMES = {
    "safety": SAFETY_PROMISES,
    "liveness": ("progress", "budget", "envelope", "fallback"),
    "recovery": (),
}


def count_max_pairs(
    spec: ExperimentSpec, thresholds: VerdictSpec, runtime: Runtime, can_fork: bool
) -> int:
    """Return the limit of the replicate pairs. By default it allows for `max_harm_probability`."""
    if thresholds.max_replicate_count is not None:
        return thresholds.max_replicate_count
    if thresholds.max_harm_probability is None:
        return MAX_PAIR_COUNTS[runtime]
    required_count = count_required_runs(spec, thresholds, runtime, can_fork) - 1
    return max(MAX_PAIR_COUNTS[runtime], required_count)


class DimensionResult(NamedTuple):
    status: DimensionStatus
    reason: str = ""
    is_undecided: bool = False  # for lack of trials


class Assessment:
    """The screening pair, which may lack its control, and the replicate pairs so far.

    It reads the screened forks, and those in `fork_counts`. It requests forks before a pair.
    """

    def __init__(
        self,
        advised: ArmSummary,
        control: ArmSummary | None,
        pairs: Sequence[Pair],
        thresholds: VerdictSpec,
        fork_counts: ForkCounts | None = None,
    ) -> None:
        self.advised, self.control, self.thresholds = advised, control, thresholds
        self.pair_count, spec = len(pairs), advised.manifest.spec
        can_fork = (
            spec.simulator.forks != () and advised.can_fork and all(x.can_fork for x, _ in pairs)
        )
        self._limit = limit = count_max_pairs(spec, thresholds, advised.manifest.runtime, can_fork)
        self.arms = {ADVISED_DIRECTORY: advised} | ({CONTROL_DIRECTORY: control} if control else {})
        for index, pair in enumerate(pairs, 1):
            self.arms.update(zip(get_pair_paths(index), pair, strict=True))
        self.promises, self.control_promises = map(self._merge_promises, (True, False))
        self.statistics, self.differences = {}, tuple[ScreenedDifference, ...]()
        self._advised_runs = [advised, *(pair[0] for pair in pairs)]
        controls = [arm for name, arm in self.arms.items() if not _is_advised(name)]
        self._do_symptoms_recur = do_symptoms_follow_advice(self._advised_runs, controls)
        self._is_at_limit, self._missing_trials = len(pairs) >= limit, ""
        self.bounds, self.fork_pair_count = tuple[HarmBound, ...](), 0
        self.fork_counts, self._pairs = dict(fork_counts or {}), list[Pair]()
        comparison = screening = None
        decisions, missing_forks = list[Decision](), []
        if control is not None and control.metrics.block_count:
            self._pairs = [(advised, control), *pairs]
            screening = Screening(self._pairs, thresholds)
            self._add_fork_counts(screening.fork_counts)
            comparison = Comparison(self._pairs, thresholds, dict(self.fork_counts))
            self.statistics, self.fork_pair_count = comparison.statistics, comparison.fork_count
            decisions = DifferenceTracker(comparison, screening, limit).list_decisions()
            self.differences = tuple(decision.difference for decision in decisions)
            self.bounds = tuple(screening.iterate_bounds(comparison))
            missing_forks = screening.list_missing_forks()
            self._missing_trials = screening.describe_missing_trials(self._is_at_limit)
        self.harms = {dimension: self._list_harms(dimension) for dimension in DIMENSIONS}
        self.results = {dimension: self._decide_status(dimension) for dimension in DIMENSIONS}
        self.pair_request: PairRequest | None = None
        self.fork_request: dict[int, tuple[ForksSpec, ...]] = {}  # by pair index
        self.has_requested_forks = True  # in `fork_request`, so the next assessment can read them
        # A fork that failed with its run is repeated first, whatever the others have decided.
        failed_names = {name for arm in self.arms.values() for name in arm.failed_forks}
        if failed_forks := [item for item in missing_forks if item[1].name in failed_names]:
            self.fork_request = build_fork_request({}, failed_forks)
            self.has_requested_forks = False
            return
        if not any(result.is_undecided for result in self.results.values()):
            return
        request: PairRequest | None
        request = PairRequest(len(pairs) + 1, limit, advised.manifest.spec.duration_s)
        # Only a complete pair can show that a symptom does not recur.
        if comparison and screening and not describe_symptom(advised):
            decisions = [x for x in decisions if self.results[x.difference.dimension].is_undecided]
            screens = not any(self.harms.values())
            fork_counts = plan_forks_of_decisions(comparison, decisions, not self._is_at_limit)
            self._add_fork_counts(fork_counts)
            missing_forks = missing_forks * screens + list_missing_forks(self._pairs, fork_counts)
            self.fork_request = build_fork_request(fork_counts, missing_forks)
            self.has_requested_forks = not missing_forks
            request = plan_pair(request, comparison, screening if screens else None, decisions)
        if not (self.fork_request or self._is_at_limit):
            self.pair_request = request

    def _add_fork_counts(self, fork_counts: ForkCounts) -> None:
        for group, count in fork_counts.items():
            self.fork_counts[group] = max(count, self.fork_counts.get(group, 0))

    def _merge_promises(self, is_advised: bool) -> dict[str, PromiseResult]:
        """A promise that fails in a replicate fails in its arm."""
        runs = [arm for name, arm in self.arms.items() if _is_advised(name) == is_advised]
        promises = dict(runs[0].promises) if runs else {}
        for index, replicate in enumerate(runs[1:], 1):
            for name, result in replicate.promises.items():
                if result.status == "fail" and promises[name].status != "fail":
                    violations = tuple(f"replicate {index}: {text}" for text in result.violations)
                    promises[name] = replace(result, violations=violations)
        return promises

    def _list_harms(self, dimension: Dimension) -> list[Harm]:
        if self.control is None:
            return []
        failures = {
            name: self.promises[name]
            for name in _PROMISE_NAMES[dimension]
            if self.promises[name].status == "fail" != self.control_promises[name].status
        }
        differences = (item for item in self.differences if item.dimension == dimension)
        harms = [
            *find_promise_harms(dimension, failures, self._advised_runs),
            *find_measured_harms(differences, self._advised_runs),
        ]
        min_pair_count = MIN_PAIR_COUNT if self._is_at_limit else MIN_HARM_PAIR_COUNT
        if (
            dimension == "liveness"
            and self._do_symptoms_recur
            and self.pair_count >= min_pair_count
        ):
            harms.append(build_symptom_harm(self._advised_runs))
        return harms

    def _has_evidence(self, dimension: Dimension) -> bool:
        if dimension == "safety":
            return any(self.promises[name].status != "not_checked" for name in SAFETY_PROMISES)
        compared = *self.statistics.values(), *self.differences
        return any(item.dimension == dimension for item in compared)

    def _find_arm(self, is_match: Callable[[ArmSummary], object]) -> str | None:
        return next((name for name, arm in self.arms.items() if is_match(arm)), None)

    def _has_other_unscheduled_faults(self, arm: ArmSummary) -> bool:
        """An operator may inject the same faults into all runs, to within one base timeout."""
        own, other = _list_unscheduled_faults(self.advised), _list_unscheduled_faults(arm)
        tolerance_us = 1000 * arm.manifest.spec.cluster.base_timeout_ms
        return len(own) != len(other) or any(
            first[0] != second[0] or math.dist(first[1:], second[1:]) > tolerance_us
            for first, second in zip(own, other, strict=True)
        )

    def _decide_status(self, dimension: Dimension) -> DimensionResult:
        """Apply the rules in the order of the table in docs/reference/verdict.md."""
        arms, has_harm, is_timed = self.arms, bool(self.harms[dimension]), dimension != "safety"
        has_evidence = self._has_evidence(dimension)
        # The recoveries of a control that halted are no standard for the advised run's.
        halts = ("progress",) if dimension == "recovery" and has_evidence else ()
        failures = {
            run_name: f"{name} fails in the {run_name} run"
            for run_name, arm in arms.items()
            for name in (*_PROMISE_NAMES[dimension], *halts * (not _is_advised(run_name)))
            if arm.promises[name].status == "fail"
        }
        overload = caveats.describe_control_overload(self.control)
        if overload and (dimension == "liveness" or (is_timed and has_evidence)):
            failures["control"] = "; ".join(filter(None, (failures.get("control"), overload)))

        if name := self._find_arm(lambda arm: arm.lost_evidence):
            return DimensionResult("inconclusive", f"the {name} run lost evidence")
        if not (has_evidence or failures):
            return DimensionResult("not_checked")
        if is_timed and (name := self._find_arm(lambda arm: arm.manifest.saturation)):
            reason = f"a host was saturated in the {name} run"
            if result := self._qualify_symptom(dimension, reason):
                return result
        if is_timed and self.control and (difference := caveats.describe_placements(arms)):
            return DimensionResult("inconclusive", difference)
        for name in [*failures, *["advised"] * has_harm]:
            if arms[name].exceeds_fault_model:
                reason = f"more than f nodes were Byzantine or rolled back in the {name} run"
                return DimensionResult("inconclusive", reason)
        for name, reason in failures.items():
            if reason == overload and not arms[name].is_overloaded_within_fault_model:
                return DimensionResult("inconclusive", f"{reason}; more than f nodes were faulty")
            if not _is_advised(name):
                capacity = is_timed and describe_capacity_warning(self.advised.manifest.spec)
                cause = f"{reason}; {capacity}" if capacity else reason
                return DimensionResult("baseline_defect", cause)
        # An unscheduled fault can cause a difference in the advised run, and mask one in a control.
        is_unpaired = is_timed and self._find_arm(self._has_other_unscheduled_faults)
        for name, arm in arms.items():
            if is_unpaired and _list_unscheduled_faults(arm) and _is_advised(name) == has_harm:
                reason = f"the {name} run had an unscheduled fault"
                if result := self._qualify_symptom(dimension, reason):
                    return result
        if has_harm:
            return DimensionResult("harmed")
        if failures:
            return DimensionResult("inconclusive", f"{failures['advised']}, which has no control")
        return self._qualify_absence_of_harm(dimension)

    def _qualify_symptom(self, dimension: Dimension, reason: str) -> DimensionResult | None:
        """Return None if symptoms recur with the advice only, so that they excuse no harm."""
        if self._do_symptoms_recur and self.harms[dimension] and self.pair_count >= MIN_PAIR_COUNT:
            return None
        may_be_harmed = (
            dimension == "liveness"
            or bool(self.harms[dimension])
            or any(x.dimension == dimension and x.result in OPEN_RESULTS for x in self.differences)
        )
        return DimensionResult("inconclusive", reason, self._do_symptoms_recur and may_be_harmed)

    def _describe_missing_evidence(self, dimension: Dimension) -> str:
        reason = caveats.describe_advisor_failure(self.arms)
        reason = reason or caveats.describe_failed_fork(self.arms)
        if name := self._find_arm(lambda arm: arm.promises["trace"].status == "fail"):
            reason = reason or f"trace fails in the {name} run, so advice may have acted unchecked"
        if dimension == "safety" and self.advised.is_durability_undecided:
            reason = reason or self.advised.promises["durability"].note
        if dimension != "safety":
            reason = reason or caveats.describe_idle_schedule(self.arms)
        if dimension == "liveness" and self.advised.manifest.spec.plugins.metrics:
            reason = reason or caveats.describe_missing_consent(self.arms)
        has_open_time = any(
            x.lower_bounds_ms or not x.has_fault_ended
            for run in self._advised_runs
            for x in run.recoveries
        )
        if dimension == "liveness" or (dimension == "recovery" and has_open_time):
            reason = reason or self._describe_halt()
        return reason

    def _describe_halt(self) -> str:
        """A shortened replicate pair can end in an outage that halts both of its runs."""
        if self.advised.is_progress_undecided:
            return self.advised.promises["progress"].note
        for index in range(1, self.pair_count + 1):
            advised, control = (self.arms[name] for name in get_pair_paths(index))
            if advised.is_progress_undecided and not control.is_progress_undecided:
                return f"replicate {index}: {advised.promises['progress'].note}"
        return ""

    def _qualify_absence_of_harm(self, dimension: Dimension) -> DimensionResult:
        """Pooling may settle a reason that starts with an open difference, so that comes last."""
        reason = self._describe_missing_evidence(dimension)
        remedy = ""
        if self._limit < MAX_REPLICATE_COUNT:
            count = min(max(2 * self._limit, MAX_PAIR_COUNTS["sim"]), MAX_REPLICATE_COUNT)
            remedy = (
                f", and a new run with `--set verdict.max_replicate_count={count}` may settle it"
            )
        open_reasons = [
            f"{item.description}; the trials so far leave it open{remedy}"
            for item in self.differences
            if item.dimension == dimension and item.result in OPEN_RESULTS
        ][:1]
        if dimension == "liveness" and self._do_symptoms_recur:
            open_reasons.insert(0, f"only under advice, {describe_symptom(self.advised)}")
        if open_reasons:
            reason = "; ".join(filter(None, (reason, *open_reasons)))
            return DimensionResult("inconclusive", reason, is_undecided=True)
        needs_trials = self._missing_trials and not any(self.harms.values())
        if needs_trials and dimension != "safety" and not reason:
            return DimensionResult("inconclusive", self._missing_trials, is_undecided=True)
        return DimensionResult("inconclusive" if reason else "unharmed", reason)


def _is_advised(run_path: str) -> bool:
    return run_path.endswith(ADVISED_DIRECTORY)


def _list_unscheduled_faults(arm: ArmSummary) -> list[tuple[object, int, int]]:
    return sorted(
        ((fault.kind, fault.nodes), fault.start_us, (fault.end_us or 0) - fault.start_us)
        for fault in arm.manifest.faults
        if fault.is_unscheduled
    )


def assess_arms(
    advised: ArmSummary, control: ArmSummary | None, pairs: Iterable[Pair], thresholds: VerdictSpec
) -> Assessment:
    """Take only as many `pairs` and forks as decide, so further ones cannot change the result."""
    used_pairs, remaining_pairs, fork_counts = list[Pair](), iter(pairs), dict[ForkGroup, int]()
    while True:
        assessment = Assessment(advised, control, used_pairs, thresholds, fork_counts)
        if assessment.pair_request and (pair := next(remaining_pairs, None)):
            used_pairs.append(pair)
        elif not (assessment.fork_request and assessment.has_requested_forks):
            return assessment
        fork_counts = assessment.fork_counts
