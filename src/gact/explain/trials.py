"""Counterfactual simulations, each forked from the latest checkpoint that its mask allows."""

import gc
import shutil
import time
from collections.abc import Callable
from math import ceil
from pathlib import Path
from tempfile import mkdtemp
from typing import NamedTuple

from msgspec.structs import replace

from gact.advisors.answers import Answer
from gact.advisors.context import build_context
from gact.advisors.hosting.builtin import AnswerFunction, create_builtin_advisor
from gact.advisors.observation import Observation
from gact.evidence.forks import get_fork_record
from gact.evidence.layout import ADVISED_DIRECTORY
from gact.evidence.manifest import read_manifest
from gact.explain.masks import ALL_HINTS, NO_HINTS, HintFilter, HintSet, Mask
from gact.explain.measures import measure_window
from gact.explain.planning import TrialPlan
from gact.explain.rejections import RecordedRejections
from gact.runtime.sim.copying import GraphCopier
from gact.runtime.sim.draws import AdvisorClock
from gact.runtime.sim.experiment import SimRun
from gact.spec.advisor import AdvisorSpec
from gact.spec.experiment import ExperimentSpec, build_cluster_config
from gact.spec.loading import FILE_ADVISOR_KINDS
from gact.verdict.results import Harm

_CHECKPOINT_COUNT = 6
_FORK_COST_S = 2  # as simulated time


class Trial(NamedTuple):
    value: float
    hint_set: HintSet  # the part of the mask's set that the advisor used
    node_groups: list[frozenset[int]]
    is_open: bool = False  # the metric's value is a lower bound
    latency_mean_ms: float = 0
    onset_s: float = 0  # of the stall, lag or violation that set `value`; else the window's start


class Budget:
    """Counts simulated time, so that the result does not depend on the machine's speed.

    `cpu_limit_s` applies only if the trials cost more per simulated second than the recorded runs.
    """

    def __init__(
        self, limit_s: float, cpu_limit_s: float, report_progress: Callable[[float], None]
    ) -> None:
        self.limit_s = limit_s
        self.spent_s = 0.0
        self.trial_count = 0
        self._cpu_deadline_s = time.process_time() + cpu_limit_s
        self._report_progress = report_progress

    def can_spend(self, duration_s: float) -> bool:
        has_cpu_time = time.process_time() < self._cpu_deadline_s
        return has_cpu_time and self.spent_s + duration_s <= self.limit_s

    def charge_time(self, duration_s: float) -> None:
        self.spent_s += duration_s
        self._report_progress(min(1.0, self.spent_s / self.limit_s))


class _Checkpoint(NamedTuple):
    run: SimRun
    compute_answer: AnswerFunction  # before the mask


def uses_recorded_hints(advisor: AdvisorSpec) -> bool:
    """Otherwise the advisor runs again, and reacts to each trial's own observations."""
    return advisor.kind in FILE_ADVISOR_KINDS or advisor.latency == "measured"


class TrialRunner:
    def __init__(
        self,
        directory: Path,
        spec: ExperimentSpec,
        harm: Harm,
        plan: TrialPlan,
        budget: Budget,
        scratch_directory: Path,
        omits_hints: bool = False,
    ) -> None:
        self.plan, self.omits_hints = plan, omits_hints
        self._spec, self._harm, self._budget = spec, harm, budget
        self._scratch_directory = scratch_directory
        self._trials: dict[Mask, Trial] = {}
        self._rejections = None
        if spec.guard.level == "full":  # no other level has forbid rules
            run_directory = directory / ADVISED_DIRECTORY
            self._rejections = RecordedRejections(run_directory, plan.fork_s, plan.end_s)
        if is_recorded := uses_recorded_hints(spec.advisor):
            spec = replace(spec, advisor=AdvisorSpec(kind="recorded", source=str(directory)))
        advisor = create_builtin_advisor(spec, build_context(spec, build_cluster_config(spec)))
        start = _Checkpoint(SimRun(spec, self._create_directory()), advisor)
        if record := get_fork_record(read_manifest(directory / ADVISED_DIRECTORY)):
            start.run.simulation.replace_leaders(record.first_view, record.leaders)
            start.run.simulation.delay_schedule(record.start_us, record.delay_us)
            if not is_recorded:
                clock = AdvisorClock(record.start_us, record.delay_us)
                start = start._replace(compute_answer=clock.wrap_advisor(advisor))
        prefix = self._fork_checkpoint(start, None)
        self._advance_run(prefix.run, plan.fork_s)
        # By time. They have no hints after `plan.fork_s`.
        self._checkpoints = {plan.fork_s: prefix}

    def can_afford(self, mask: Mask) -> bool:
        """A trial of only a set leaves the cost of a trial without that set."""
        cost_s = self._estimate_cost_s(mask) + mask.keeps_set * self._estimate_cost_s(ALL_HINTS)
        return mask in self._trials or self._budget.can_spend(cost_s)

    def run_trial(self, mask: Mask) -> Trial:
        if mask not in self._trials:
            trial = self._trials[mask] = self._simulate_mask(mask)
            self._trials.setdefault(Mask(trial.hint_set, mask.keeps_set), trial)
            gc.collect()  # a simulation has reference cycles
        return self._trials[mask]

    def _simulate_mask(self, mask: Mask) -> Trial:
        plan = self.plan
        hint_filter = HintFilter(self._spec, mask, self.omits_hints, self._rejections)
        fork = self._fork_checkpoint(self._checkpoints[self._find_start_s(mask)], hint_filter)
        if mask == NO_HINTS:
            step_s = ceil((plan.end_s - plan.fork_s) / (_CHECKPOINT_COUNT + 2))
            for time_s in range(plan.fork_s, plan.end_s, step_s)[1:_CHECKPOINT_COUNT]:
                self._advance_run(fork.run, time_s)
                self._checkpoints[time_s] = self._fork_checkpoint(fork, None)
        self._advance_run(fork.run, plan.end_s)
        directory, manifest = fork.run.run_directory, fork.run.finish_run()
        is_phase = self._harm.phase_s is not None
        measurement, latency = (
            measure_window(directory, manifest, metric, plan.window_s, plan.recovery, is_phase)
            for metric in (self._harm.metric, "latency_mean_ms")
        )
        shutil.rmtree(directory)
        self._budget.charge_time(_FORK_COST_S + plan.check_cost_s)
        self._budget.trial_count += 1
        used_set, node_groups = hint_filter.get_used_set(), hint_filter.list_node_groups()
        value, onset_s = measurement.value, measurement.window_s[0]
        return Trial(value, used_set, node_groups, measurement.is_open, latency.value, onset_s)

    def _find_start_s(self, mask: Mask) -> int:
        first_s = max(self.plan.fork_s, mask.hint_set.window_s[0] if mask.keeps_set else 0)
        return max(time_s for time_s in self._checkpoints if time_s <= first_s)

    def _estimate_cost_s(self, mask: Mask) -> float:
        return self.plan.end_s - self._find_start_s(mask) + _FORK_COST_S + self.plan.check_cost_s

    def _advance_run(self, run: SimRun, end_s: int) -> None:
        start_us = run.simulation.now_us
        gc.disable()  # automatic collections would scan every checkpoint
        try:
            run.simulation.run_until(1_000_000 * end_s)
        finally:
            gc.enable()
        self._budget.charge_time(end_s - start_us / 1e6)

    def _fork_checkpoint(self, source: _Checkpoint, hint_filter: HintFilter | None) -> _Checkpoint:
        directory = self._create_directory()
        advisor = GraphCopier(source.run.run_directory, directory).copy_object(
            source.compute_answer
        )

        def compute_masked_answer(observation: Observation) -> Answer:
            answer = advisor(observation)
            if hint_filter is not None:
                answer.lines = hint_filter.filter_lines(observation.time_us, answer.lines)
            return answer

        return _Checkpoint(source.run.fork(directory, compute_masked_answer), advisor)

    def _create_directory(self) -> Path:
        return Path(mkdtemp(dir=self._scratch_directory))
