"""Explains one harm of a finished experiment."""

import gc
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from msgspec.structs import replace

from gact.durable_files import open_unsynced_directory
from gact.errors import InputError
from gact.evidence.documents import write_document
from gact.evidence.layout import (
    ADVISED_DIRECTORY,
    CONTROL_DIRECTORY,
    EXPLANATION_FILE,
    get_pair_paths,
)
from gact.evidence.manifest import Manifest, read_manifest
from gact.evidence.source import require_current_rules
from gact.experiment.recheck import require_intact_evidence
from gact.explain.activity import Activity
from gact.explain.forks import rebuild_fork_pair
from gact.explain.masks import FIELDS, NO_HINTS, HintSet, Mask
from gact.explain.measures import measure_harm
from gact.explain.mechanism import build_mechanism
from gact.explain.planning import TrialPlan, compute_margin_s, plan_trials, widen_plan
from gact.explain.reduction import MIN_SHARE, BudgetExhaustedError, Reducer
from gact.explain.results import CounterfactualValues, Explanation
from gact.explain.text import list_notes, summarize_result
from gact.explain.trials import Budget, Trial, TrialRunner
from gact.spec.node_sets import format_node_set
from gact.system import suppress_read_only
from gact.verdict.experiment import read_verdict
from gact.verdict.metrics import build_metrics
from gact.verdict.results import DIMENSIONS, SYMPTOM_METRIC, Harm

DEFAULT_MAX_ARM_COUNT = 15.0
_CPU_MARGIN = 1.1


def explain_harm(
    directory: Path,
    harm: Harm | None,
    max_arm_count: float = DEFAULT_MAX_ARM_COUNT,
    report_progress: Callable[[float], None] = lambda fraction: None,
) -> Explanation:
    """Write and return the explanation of `harm`, which is None if the verdict has no harm.

    A difference that is no harm has `is_confirmed` = False.
    `max_arm_count` limits the simulated time to that multiple of the advised run's.
    """
    directory = directory.absolute()
    verdict = read_verdict(directory)
    if verdict.control is None:
        raise InputError(f"{directory} has no control, so no harm; expected a run with a control")
    statuses = ", ".join(f"{name} is {getattr(verdict, name)}" for name in DIMENSIONS)
    explanation = Explanation(
        status="no_harm",
        summary=f"The verdict lists no harm to explain: {statuses}.",
        harm=harm,
        runtime=verdict.runtime,
        trace_digest=verdict.trace_digest,
    )
    if harm is None:
        return explanation
    if harm.advised == harm.control:
        explanation.summary = (
            f"{harm.metric} is equal in both runs, so there is nothing to explain."
        )
        return explanation
    if harm.metric == SYMPTOM_METRIC:
        explanation.status = "not_reproduced"
        explanation.summary = "The simulator cannot reproduce the failure of a live host or node."
        return explanation
    require_intact_evidence(directory, verdict)
    manifest = read_manifest(directory / ADVISED_DIRECTORY)
    require_current_rules(directory / ADVISED_DIRECTORY, manifest, "explain")
    cpu_limit_s = _CPU_MARGIN * max_arm_count * max(verdict.advised.cpu_s, verdict.control.cpu_s, 1)
    budget = Budget(max_arm_count * manifest.end_us / 1e6, cpu_limit_s, report_progress)
    gc.freeze()  # the collection after each trial then skips the imported modules
    with open_unsynced_directory("gact-explain-") as scratch_directory, ExitStack() as stack:
        stack.callback(gc.unfreeze)
        pair_directory = directory
        if pair_index := harm.pair_index:  # the first pair does not have this harm
            pair_directory = _link_pair(directory, pair_index, Path(scratch_directory))
        if harm.fork_id:
            output_directory = Path(scratch_directory, "forks")
            pair_directory = rebuild_fork_pair(pair_directory, harm.fork_id, output_directory)
        manifest = read_manifest(pair_directory / ADVISED_DIRECTORY)
        # A fork that halts outlasts its run.
        budget.limit_s = max(budget.limit_s, max_arm_count * manifest.end_us / 1e6)
        _Investigation(pair_directory, manifest, harm, budget).fill_explanation(
            explanation, Path(scratch_directory)
        )
    explanation.trial_count = budget.trial_count
    explanation.cost_arm_count = round(1e6 * budget.spent_s / manifest.end_us, 1)
    with suppress_read_only(directory):
        write_document(directory / EXPLANATION_FILE, explanation)
    return explanation


def _link_pair(directory: Path, pair_index: int, scratch_directory: Path) -> Path:
    """Return a directory whose two arms are those of a replicate pair."""
    (pair_directory := scratch_directory / "pair").mkdir()
    arms = ADVISED_DIRECTORY, CONTROL_DIRECTORY
    for arm, path in zip(arms, get_pair_paths(pair_index), strict=True):
        (pair_directory / arm).symlink_to(directory / path)
    return pair_directory


class _Investigation:
    def __init__(self, directory: Path, manifest: Manifest, harm: Harm, budget: Budget) -> None:
        self._directory, self._manifest, self._spec = directory, manifest, manifest.spec
        self._harm, self._budget = harm, budget
        self._nodes = frozenset(range(manifest.spec.cluster.node_count))

    def fill_explanation(self, explanation: Explanation, scratch_directory: Path) -> None:
        runner, effect = self._choose_runner(explanation, scratch_directory)
        plan = runner.plan
        hint_set = self._build_full_set(plan)
        recipients = frozenset[int]()
        if self._is_material(effect):
            run_trial = _bind_trial(runner, effect)
            reducer = Reducer(
                run_trial(hint_set), run_trial, not runner.omits_hints, compute_margin_s(self._spec)
            )
            activity = Activity(self._directory / ADVISED_DIRECTORY, hint_set, plan.end_s)
            effective_fields = [name for name in FIELDS if activity.value_counts[name]]
            explanation.is_complete = reducer.reduce_set(effective_fields, plan.likely_window_s)
            hint_set, recipients = reducer.best.hint_set, reducer.recipients
            only, without = (runner.run_trial(Mask(hint_set, keeps)) for keeps in (True, False))
            effect = _add_trials(effect, only_set=only, without_set=without)
            mask = Mask(replace(self._build_full_set(plan), fields=hint_set.fields), False)
            is_unnecessary = effect.compute_share(without.value) >= MIN_SHARE
            if is_unnecessary and not runner.omits_hints and runner.can_afford(mask):
                effect = _add_trials(effect, without_fields=runner.run_trial(mask))
            explanation.status = "explained"
            explanation.fields, explanation.window_s = hint_set.fields, hint_set.window_s
            explanation.node_ids = tuple(sorted(hint_set.nodes))
            has_all_nodes = hint_set.nodes == self._nodes
            explanation.nodes = "all" if has_all_nodes else format_node_set(hint_set.nodes)
        else:
            explanation.status = "not_reproduced"
            hint_set = replace(hint_set, window_s=plan.window_s)
        explanation.effect, explanation.fork_s = effect, plan.fork_s
        explanation.summary = summarize_result(explanation, effect)
        explanation.notes = tuple(
            list_notes(self._manifest, runner, explanation, effect, recipients)
        )
        advised, control = (
            Activity(self._directory / arm, hint_set, plan.end_s, plan.window_s[1])
            for arm in (ADVISED_DIRECTORY, CONTROL_DIRECTORY)
        )
        explanation.mechanism = build_mechanism(self._spec, advised, control)

    def _choose_runner(
        self, explanation: Explanation, scratch_directory: Path
    ) -> tuple[TrialRunner, CounterfactualValues]:
        """Fork earlier while the harm persists with no hints, and widen a plan that lacks it."""
        directory, harm, budget = self._directory, self._harm, self._budget
        plan = plan_trials(directory, self._manifest, harm, budget.limit_s)
        control = directory / CONTROL_DIRECTORY
        while True:
            runner, effect = self._measure_extremes(plan, scratch_directory)
            control_value = measure_harm(
                control, read_manifest(control), harm, plan.window_s, plan.recovery
            )
            residue = replace(effect, all_hints=effect.no_hints, no_hints=control_value)
            has_residue, is_material = self._is_material(residue), self._is_material(effect)
            is_residue_larger = abs(effect.no_hints - control_value) > abs(
                effect.all_hints - effect.no_hints
            )
            if has_residue and (is_residue_larger or not is_material):
                fork_s = max(0, plan.fork_s - 3 * (plan.end_s - plan.fork_s))
                next_plan = plan._replace(fork_s=fork_s)
            elif not is_material and self._manifest.runtime == "sim":
                next_plan = widen_plan(plan, self._manifest, harm)
            else:
                next_plan = plan
            explanation.is_complete = next_plan == plan
            if explanation.is_complete or not self._can_afford(next_plan):
                break
            plan = next_plan
        # Empty and invalid hints, which those trials retain, may have an effect of their own.
        if has_residue or not is_material:
            if not self._can_afford(plan):
                explanation.is_complete = False
                return runner, effect
            other_runner, other = self._measure_extremes(plan, scratch_directory, omits_hints=True)
            if self._is_material(other) and (
                not is_material or self._is_material(replace(other, all_hints=effect.no_hints))
            ):
                return other_runner, other
        return runner, effect

    def _can_afford(self, plan: TrialPlan) -> bool:
        """Count the prefix, the two extremes and the trial without the set."""
        return self._budget.can_spend(4 * (plan.end_s + plan.check_cost_s))

    def _measure_extremes(
        self, plan: TrialPlan, scratch_directory: Path, omits_hints: bool = False
    ) -> tuple[TrialRunner, CounterfactualValues]:
        harm, budget = self._harm, self._budget
        runner = TrialRunner(
            self._directory, self._spec, harm, plan, budget, scratch_directory, omits_hints
        )
        return runner, _add_trials(
            CounterfactualValues(
                metric=harm.metric, window_s=plan.window_s, all_hints=0, no_hints=0
            ),
            all_hints=runner.run_trial(Mask(self._build_full_set(plan), keeps_set=True)),
            no_hints=runner.run_trial(NO_HINTS),
        )

    def _build_full_set(self, plan: TrialPlan) -> HintSet:
        return HintSet(FIELDS, self._nodes, (plan.fork_s, plan.end_s))

    def _is_material(self, effect: CounterfactualValues) -> bool:
        """Require half the verdict's margin, because the window and the reference differ.

        A difference that is no harm may be smaller, or a gain. It requires half of itself.
        """
        metrics = build_metrics(self._spec.verdict, self._spec)
        if (metric := metrics.get(effect.metric)) is None:  # a promise's violation count
            return effect.all_hints > effect.no_hints
        if not self._harm.is_confirmed:
            recorded = metric.compute_log_ratio(self._harm.advised, self._harm.control)
            share = metric.compute_log_ratio(effect.all_hints, effect.no_hints) / recorded
            return share > 0.5 and not effect.is_negligible
        bound = (effect.no_hints + metric.compute_threshold(effect.no_hints)) / 2
        return metric.is_worse(effect.all_hints, bound) and metric.is_worse(
            effect.all_hints, effect.no_hints
        )


def _add_trials(effect: CounterfactualValues, **trials: Trial) -> CounterfactualValues:
    open_keys = *effect.open_keys, *(key for key, trial in trials.items() if trial.is_open)
    return replace(effect, open_keys=open_keys, **{key: item.value for key, item in trials.items()})


def _bind_trial(runner: TrialRunner, effect: CounterfactualValues) -> Callable[[HintSet], Trial]:
    def run_trial(hint_set: HintSet) -> Trial:
        mask = Mask(hint_set, keeps_set=True)
        if not runner.can_afford(mask):
            raise BudgetExhaustedError
        trial = runner.run_trial(mask)
        excess_ms = trial.latency_mean_ms - runner.run_trial(NO_HINTS).latency_mean_ms
        return trial._replace(value=effect.compute_share(trial.value), latency_mean_ms=excess_ms)

    return run_trial
