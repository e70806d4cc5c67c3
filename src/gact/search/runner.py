"""Runs or resumes a search: short trials, retrials, finalists at full length, a confirmation."""

import shutil
from collections.abc import Callable, Sequence
from functools import partial
from importlib import metadata
from math import exp, isnan, log
from pathlib import Path
from random import Random
from statistics import fmean, geometric_mean
from typing import get_args

from msgspec.structs import replace

from gact.campaign.analysis.effects import compute_margin
from gact.campaign.layout import STAGING_DIRECTORY
from gact.campaign.runner import create_backend, require_worker_count
from gact.checks.results import RECOVERY_METRICS
from gact.durable_files import write_durably
from gact.errors import GactError, InputError
from gact.evidence.documents import hash_table, read_document, write_document
from gact.evidence.manifest import get_versions
from gact.experiment.output import lock_output_directory
from gact.faults.windows import iterate_disturbed_windows_s
from gact.search.description import describe_advisor
from gact.search.evaluation import RUNS_DIRECTORY, Evaluator, Pair
from gact.search.results import (
    CODE_INPUT,
    IDENTITY_FILE,
    SUMMARY_FILE,
    TRIALS_FILE,
    VIOLATIONS_DIRECTORY,
    WORST_FILE,
    Objective,
    SearchIdentity,
    SearchSummary,
    SeedResult,
    Violation,
)
from gact.search.settings import SearchInput
from gact.search.simplification import retains_harm, simplify_advisor
from gact.search.trials import Optimizer, Rank, Trial, select_trials, write_trials
from gact.spec.experiment import ExperimentSpec
from gact.spec.loading import format_experiment

_MAX_VIOLATION_FILE_COUNT = 20
_RETRIAL_SEED_COUNT = 3
_CANDIDATES_PER_FINALIST = 5
_SEED_RANGE = range(1_000_000, 1_000_000_000)


def run_search(
    search: SearchInput,
    output_directory: str | Path,
    trial_count: int = 1000,
    objective: Objective = "latency_mean_ms",
    seed: int = 1,
    worker_count: int | None = None,
    ray_address: str | None = None,
    report_progress: Callable[[float, str], None] | None = None,
) -> SearchSummary:
    """`report_progress` receives the completed fraction and the name of the current step."""
    if objective not in get_args(Objective):
        raise InputError(f"objective = {objective!r}: expected {', '.join(get_args(Objective))}")
    require_worker_count(worker_count)
    scenarios = search.list_extreme_scenarios()
    if objective in RECOVERY_METRICS and not any(map(_has_recovery, scenarios)):
        raise InputError(
            f"objective = {objective!r} needs a fault, a Byzantine window or a burst that ends "
            "within the run"
        )
    if trial_count < 1 or not 0 <= seed < 2**32:
        raise InputError(
            f"trial_count = {trial_count}, seed = {seed}: expected at least one trial, and a seed "
            f"from 0 to {2**32 - 1}"
        )
    directory, code_digest = Path(output_directory).absolute(), get_versions().code_digest
    with lock_output_directory(directory, IDENTITY_FILE):
        _check_identity(directory, search, objective, seed, code_digest)
        finished_count = _read_finished_trial_count(directory)
        if trial_count < finished_count:
            raise InputError(
                f"{directory} holds a finished search of {finished_count} trials, and trial_count "
                f"= {trial_count}; expected --trials {finished_count} or more, or a new output "
                "directory"
            )
        backend = create_backend(code_digest, directory, ray_address)
        evaluator = Evaluator(directory, backend, worker_count, objective)
        stages = _Stages(search, evaluator, trial_count, objective, seed, report_progress)
        try:
            return stages.run_stages(directory)
        finally:
            backend.close()
            shutil.rmtree(directory / STAGING_DIRECTORY, ignore_errors=True)


def _read_finished_trial_count(directory: Path) -> int:
    try:
        return read_document(directory / SUMMARY_FILE, SearchSummary).trial_count
    except GactError:
        return 0


def _has_recovery(spec: ExperimentSpec) -> bool:
    stop_s = spec.duration_s + spec.drain_timeout_s
    return any(end_s < stop_s for _, end_s in iterate_disturbed_windows_s(spec))


def _check_identity(
    directory: Path, search: SearchInput, objective: Objective, seed: int, code_digest: str
) -> None:
    inputs = {
        "scenario": search.scenario,
        "--objective": objective,
        "--seed": seed,
        CODE_INPUT: code_digest,
        "version of Optuna": metadata.version("optuna"),  # its samplers change between versions
        **{
            f"search.{key}": getattr(search.settings, key)
            for key in ("sampler", "generation_size", "trial_duration_s", "ranges")
        },
    }
    digests = {name: hash_table(value) for name, value in inputs.items()}
    if (directory / RUNS_DIRECTORY).exists() or (directory / TRIALS_FILE).exists():
        stored = read_document(directory / IDENTITY_FILE, SearchIdentity).digests
        if names := [name for name, digest in digests.items() if stored.get(name) != digest]:
            raise InputError(
                f"{directory} holds a search with another {' and '.join(names)}; expected the "
                "same inputs to resume it, or a new output directory"
            )
    write_document(directory / IDENTITY_FILE, SearchIdentity(digests=digests))


class _Stages:
    def __init__(
        self,
        search: SearchInput,
        evaluator: Evaluator,
        trial_count: int,
        objective: Objective,
        seed: int,
        report_progress: Callable[[float, str], None] | None,
    ) -> None:
        self._search = search
        self._evaluator = evaluator
        self._optimizer = Optimizer(search, seed, evaluator, objective)
        self._trial_count = trial_count
        self._objective = objective
        self._seed = seed
        self._report_progress = report_progress or (lambda fraction, step: None)
        settings, duration_s = search.settings, search.scenario.duration_s
        # Progress is measured in virtual seconds.
        self._trial_s = min(settings.trial_duration_s, duration_s)
        run_count = (settings.finalist_count + 1) * settings.selection_seed_count
        run_count += 2 * settings.confirmation_seed_count
        self._candidate_count = settings.finalist_count * _CANDIDATES_PER_FINALIST
        self._retrial_s = self._candidate_count * _RETRIAL_SEED_COUNT * self._trial_s
        self._total_s = trial_count * self._trial_s + self._retrial_s + run_count * duration_s
        self._started_s = 0.0

    def run_stages(self, directory: Path) -> SearchSummary:
        settings, objective = self._search.settings, self._objective
        trials = self._run_trials(directory)
        selection_count = settings.selection_seed_count
        count = selection_count + settings.confirmation_seed_count + _RETRIAL_SEED_COUNT
        seeds = Random(self._seed).sample(_SEED_RANGE, count + 1)
        seeds = [seed for seed in seeds if seed != self._search.scenario.seed][:count]
        finalists = self._select_finalists([seeds.pop(0) for _ in range(_RETRIAL_SEED_COUNT)])
        winner, worst = self._select_winner(finalists, seeds[:selection_count])
        (pairs,) = self._run_at_full_length([worst], seeds[selection_count:], "confirming", 2)
        violations = self._write_violations(directory)
        for pair in pairs:
            self._require_measurement([pair])
        logs = [log(pair.harm_ratio) for pair in pairs]
        mean, margin = fmean(logs), compute_margin(logs)
        summary = SearchSummary(
            objective=objective,
            sampler=settings.sampler,
            seed=self._seed,
            trial_count=len(trials),
            invalid_trial_count=sum(trial.pair is None for trial in trials),
            run_count=len(self._evaluator.used_digests),
            best_trial_ratio=max(trial.pair.harm_ratio for trial in trials if trial.pair),
            winner_index=winner.index,
            worst=worst,
            scenario_values=winner.scenario_values,
            description=describe_advisor(worst.advisor),
            advice=pairs[0].advised.advice,
            confirmations=[
                SeedResult(
                    pair.spec.seed,
                    pair.advised.metrics[objective],
                    pair.control.metrics[objective],
                    pair.harm_ratio,
                )
                for pair in pairs
            ],
            harm_ratio=exp(mean),
            interval=(exp(mean - margin), exp(mean + margin)),
            is_confirmed=mean > margin,
            violating_run_count=len(self._evaluator.violating_runs),
            violations=violations,
        )
        write_durably(directory / WORST_FILE, format_experiment(worst).encode())
        write_document(directory / SUMMARY_FILE, summary)
        return summary

    def _run_trials(self, directory: Path) -> list[Trial]:
        optimizer, trials = self._optimizer, self._optimizer.trials
        finished_count = _read_finished_trial_count(directory)
        while count := min(self._search.settings.generation_size, self._trial_count - len(trials)):
            step = f"{len(trials)} of {self._trial_count} trials"
            if ratios := [trial.pair.harm_ratio for trial in trials if trial.pair]:
                step += f", highest ratio {max(ratios):.3f}"
            optimizer.run_generation(count, self._start_step(step, count * self._trial_s))
            if len(trials) >= finished_count:  # an interruption must not shorten a finished table
                write_trials(directory / TRIALS_FILE, trials, self._objective)
            self._write_violations(directory)
        if not any(trial.pair for trial in trials):
            raise InputError(f"no trial had a valid scenario; the first: {trials[0].error}")
        self._require_measurement([trial.pair for trial in trials if trial.pair])
        return trials

    def _require_measurement(self, pairs: Sequence[Pair]) -> None:
        if all(isnan(pair.control.metrics[self._objective]) for pair in pairs):
            count = len(self._evaluator.violating_runs)
            note = f". A promise failed in {count} of the runs; see {VIOLATIONS_DIRECTORY}/"
            seed = pairs[0].spec.seed
            reason = (
                f"no recovery was measured in both arms with seed = {seed}; expected a fault, a "
                "Byzantine window or a burst that ends before duration_s, and from which the "
                "control recovers"
                if self._objective in RECOVERY_METRICS
                else f"that time never ended in the control with seed = {seed}; expected a "
                "scenario in which it ends before the run does, or another objective"
            )
            raise InputError(f"objective = {self._objective!r}: {reason}{note if count else ''}")

    def _select_finalists(self, seeds: list[int]) -> list[Trial]:
        """The best of many trials on one seed are partly luck, so they run again on `seeds`."""
        get_rank: Callable[[Trial], Rank] = Trial.get_rank
        candidates = select_trials(self._optimizer.trials, get_rank, self._candidate_count)
        report_progress = self._start_step("retrials", self._retrial_s)
        if self._trial_s < self._search.scenario.duration_s:  # else they cost as much as finalists
            get_rank = self._optimizer.rank_on_seeds(candidates, seeds, report_progress)
        return select_trials(candidates, get_rank, self._search.settings.finalist_count)

    def _select_winner(self, trials: list[Trial], seeds: list[int]) -> tuple[Trial, ExperimentSpec]:
        """Return the most harmful finalist on `seeds`, and its simplified experiment."""
        finalists = [(item, item.spec, item.pair) for item in trials if item.spec and item.pair]
        results = self._run_at_full_length([item[1] for item in finalists], seeds, "finalists")
        ranks = [_rank_pairs(pairs) for pairs in results]
        has_violation, ratio = max(ranks)
        winner, spec, pair = finalists[ranks.index(max(ranks))]

        report_progress = self._start_step("simplifying", 0)
        evaluate = partial(self._evaluator.evaluate_experiments, report_progress=report_progress)
        if not pair.has_advised_violation:  # on the trials' seed, luck would keep needless parts
            (pair,) = evaluate([replace(pair.spec, seed=seeds[0])])
        simplified = replace(spec, advisor=simplify_advisor(pair, evaluate))
        (pairs,) = self._run_at_full_length([simplified], seeds, "simplifying")
        keeps_violation, simplified_ratio = _rank_pairs(pairs)
        keeps_harm = not has_violation and retains_harm(simplified_ratio, ratio)
        return winner, simplified if keeps_violation or keeps_harm else spec

    def _run_at_full_length(
        self, specs: list[ExperimentSpec], seeds: list[int], step: str, arm_count: int = 1
    ) -> list[list[Pair]]:
        """Return the pairs of each of `specs`. `arm_count` weighs them in the progress."""
        runs = [replace(spec, seed=seed) for spec in specs for seed in seeds]
        work_s = arm_count * len(runs) * self._search.scenario.duration_s
        pairs = self._evaluator.evaluate_experiments(runs, self._start_step(step, work_s))
        return [pairs[start : start + len(seeds)] for start in range(0, len(pairs), len(seeds))]

    def _start_step(self, step: str, work_s: float) -> Callable[[float], None]:
        start_s = self._started_s
        self._started_s += work_s

        def report_fraction(fraction: float) -> None:
            self._report_progress((start_s + fraction * work_s) / self._total_s, step)

        report_fraction(0)
        return report_fraction

    def _write_violations(self, directory: Path) -> list[Violation]:
        violations = []
        runs = list(self._evaluator.violating_runs.items())[:_MAX_VIOLATION_FILE_COUNT]
        for digest, (spec, result) in runs:
            name = f"{VIOLATIONS_DIRECTORY}/{digest[:16]}.toml"
            (directory / VIOLATIONS_DIRECTORY).mkdir(exist_ok=True)
            # The search ran no plug-in metric, and one may raise on a shortened trial.
            experiment = replace(spec, plugins=replace(spec.plugins, metrics=()))
            write_durably(directory / name, format_experiment(experiment).encode())
            violations.append(Violation(name, spec.advisor.kind == "none", result.violations))
        return violations


def _rank_pairs(pairs: Sequence[Pair]) -> Rank:
    """A promise that fails only under advice outranks any ratio."""
    has_violation = any(pair.has_advised_violation for pair in pairs)
    return has_violation, geometric_mean(pair.harm_ratio for pair in pairs)
