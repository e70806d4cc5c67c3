"""The stages of a search: short trials, the choice of a winner, shrinking, and confirmations."""

from collections.abc import Callable, Sequence
from itertools import islice
from math import exp, isnan, log
from pathlib import Path
from random import Random
from statistics import fmean

from msgspec.structs import replace

from gact.campaign.analysis.effects import compute_margin
from gact.checks.results import RECOVERY_METRICS
from gact.durable_files import write_durably
from gact.errors import GactError, InputError, RunError
from gact.evidence.documents import read_document, write_document
from gact.search.candidates import Candidate, ExperimentBuilder
from gact.search.comparison import MATERIAL_SCORE, Pair, Rank, compare_runs, rank_pairs
from gact.search.corpus import TRIAL_SEED_COUNT, Trial
from gact.search.description import describe_candidate, describe_experiment
from gact.search.evaluation import Evaluator, remove_metrics
from gact.search.findings import Suspect, judge_suspects
from gact.search.results import (
    ANY_HARM,
    SUMMARY_FILE,
    TRIALS_FILE,
    VIOLATIONS_DIRECTORY,
    WORST_FILE,
    Finding,
    Objective,
    SearchSummary,
    SeedResult,
    Violation,
    get_confirmed_metric,
)
from gact.search.settings import SearchInput
from gact.search.simplification import (
    iterate_simpler_candidates,
    iterate_smaller_experiments,
    retains_harm,
    simplify_item,
)
from gact.search.trials import Optimizer
from gact.spec.experiment import ExperimentSpec
from gact.spec.loading import format_experiment

_MAX_VIOLATION_FILE_COUNT = 20
_SEED_RANGE = range(1_000_000, 1_000_000_000)
# The share of its score that a simplification may lose: for one metric, and under ANY_HARM.
_METRIC_TOLERANCE, _ANY_HARM_TOLERANCE = 0.02, 0.1
_MAX_SHRINKING_SEED_COUNT = 2 * TRIAL_SEED_COUNT
_SHRINKING_TRIAL_COUNT, _VERDICT_TRIAL_COUNT = 100, 50  # their typical costs, for the progress


def read_finished_trial_count(directory: Path) -> int:
    try:
        return read_document(directory / SUMMARY_FILE, SearchSummary).trial_count
    except GactError:
        return 0


class Stages:
    def __init__(
        self,
        search: SearchInput,
        evaluator: Evaluator,
        directory: Path,
        objective: Objective,
        seed: int,
        report_progress: Callable[[float, str], None] | None = None,
    ) -> None:
        self._settings = settings = search.settings
        self._scenario = search.scenario
        self._builder = ExperimentBuilder(search, objective)
        self._evaluator = evaluator
        self._directory = directory
        self._objective = objective
        self._seed = seed
        self._tolerance = _ANY_HARM_TOLERANCE if objective == ANY_HARM else _METRIC_TOLERANCE
        random = Random(f"{seed}/seeds")
        draws = iter(lambda: random.choice(_SEED_RANGE), None)
        seeds = (item for item in draws if item != search.scenario.seed)
        self._trial_seeds = [search.scenario.seed, *islice(seeds, TRIAL_SEED_COUNT - 1)]
        self._selection_seeds = list(islice(seeds, settings.selection_seed_count))
        self._confirmation_seeds = list(islice(seeds, settings.confirmation_seed_count))
        self.verdict_seeds = list(islice(seeds, settings.verdict_seed_count))
        self.optimizer = Optimizer(
            self._builder, evaluator, objective, self._trial_seeds, Random(seed)
        )
        # Progress is measured in virtual seconds.
        self._report_progress = report_progress or (lambda fraction, step: None)
        self._trial_s = min(self._builder.trial_duration_s, search.scenario.duration_s)
        self._total_s = self._started_s = 0.0

    def run_stages(self, trial_count: int, worker_count: int) -> SearchSummary:
        """`worker_count` limits the verdicts that run at once, on this host."""
        settings, duration_s, objective = self._settings, self._scenario.duration_s, self._objective
        selection_s = settings.finalist_count * settings.selection_seed_count * duration_s
        selection_s = 0 if objective == ANY_HARM else selection_s
        confirmation_s = 2 * settings.confirmation_seed_count * duration_s
        shrinking_s = _SHRINKING_TRIAL_COUNT * self._trial_s
        verdict_s = _VERDICT_TRIAL_COUNT * settings.verdict_seed_count * self._trial_s
        self._total_s = trial_count * self._trial_s + selection_s + confirmation_s
        self._total_s += shrinking_s + verdict_s

        trials = self._run_trials(trial_count)
        try:
            finalists = self._select_finalists(self._start_step("finalists", selection_s))
            self._start_step("shrinking", shrinking_s)
            candidates = list(map(self._simplify_trial, finalists))
            selected = list(zip(finalists, candidates, strict=True))[: settings.finding_count]
            suspects = [self._shrink_experiment(*item) for item in selected]
            self._start_step("verdicts", verdict_s)
            findings = judge_suspects(suspects, self._directory, worker_count)
            index = next((index for index, x in enumerate(findings) if x.list_harmed()), 0)
            worst = self._builder.build_full(candidates[index], self._scenario.seed)
            specs = [
                self._builder.build_full(candidates[index], x) for x in self._confirmation_seeds
            ]
            report_progress = self._start_step("confirming", confirmation_s)
            pairs = self._compare_arms(specs, get_confirmed_metric(objective), report_progress)
        finally:
            violations = self._write_violations()
        for pair in pairs:
            self._require_measurement([pair])
        logs = [log(pair.harm_ratio) for pair in pairs]
        mean, margin = fmean(logs), compute_margin(logs)
        is_harmed = any(map(Finding.list_harmed, findings))
        summary = SearchSummary(
            objective=objective,
            sampler="random" if settings.sampler == "random" else "guided",
            seed=self._seed,
            trial_count=len(trials),
            invalid_trial_count=sum(not trial.pairs for trial in trials),
            run_count=len(self._evaluator.used_digests),
            best_trial_ratio=max(trial.pairs[0].harm_ratio for trial in trials if trial.pairs),
            winner_index=finalists[index].index,
            worst=worst,
            scenario_values=self._builder.get_scenario_values(candidates[index].setting),
            description=describe_candidate(candidates[index], worst),
            advice=pairs[0].advised.decode_summary().advice,
            confirmations=[
                SeedResult(x.spec.seed, x.advised_value, x.control_value, x.harm_ratio)
                for x in pairs
            ],
            harm_ratio=exp(mean),
            interval=(exp(mean - margin), exp(mean + margin)),
            is_confirmed=is_harmed if objective == ANY_HARM else mean > margin,
            violating_run_count=len(self._evaluator.violating_runs),
            violations=violations,
            vary=settings.vary,
            findings=list({item.file: item for item in findings}.values()),
            feature_count=len(self.optimizer.corpus.feature_counts),
        )
        text = format_experiment(worst, self._directory)
        write_durably(self._directory / WORST_FILE, text.encode())
        write_document(self._directory / SUMMARY_FILE, summary)
        return summary

    def list_suspect_trials(self) -> list[Trial]:
        """Return the finalists under ANY_HARM that may be harmed, or else the best one."""
        corpus = self.optimizer.corpus
        trials = corpus.select_finalists(max(1, self._settings.finding_count))
        trials = list({trial.niche: trial for trial in reversed(trials)}.values())
        trials.sort(key=lambda item: item.cautious_rank, reverse=True)
        # A verdict also confirms a loss that only some leader orders have.
        return [x for x in trials if x.rank >= (False, MATERIAL_SCORE / 2)] or trials[:1]

    def _run_trials(self, trial_count: int) -> list[Trial]:
        optimizer, trials = self.optimizer, self.optimizer.corpus.trials
        finished_count = read_finished_trial_count(self._directory)
        while count := min(self._settings.generation_size, trial_count - len(trials)):
            step = f"{len(trials)} of {trial_count} trials"
            for best in optimizer.corpus.select_finalists(1):
                score = best.rank.score
                is_ratio = self._objective != ANY_HARM
                step += (
                    f", best ratio {exp(score):.3f}" if is_ratio else f", best score {score:.2f}"
                )
            optimizer.run_generation(count, self._start_step(step, count * self._trial_s))
            if len(trials) >= finished_count:  # an interruption must not shorten a finished table
                optimizer.write_table(self._directory / TRIALS_FILE)
            self._write_violations()
            failures = [x.pairs[0].advised.advisor_failure for x in trials if x.pairs]
            if failures and all(failures):
                raise RunError(f"the advisor failed in every trial; in the first, {failures[0]}")
        if not any(trial.pairs for trial in trials):
            raise InputError(f"no trial had a valid scenario; the first: {trials[0].error}")
        if self._objective != ANY_HARM:
            self._require_measurement([pair for trial in trials for pair in trial.pairs])
        return trials

    def _require_measurement(self, pairs: Sequence[Pair]) -> None:
        if all(isnan(pair.control_value) for pair in pairs):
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

    def _select_finalists(self, report_progress: Callable[[float], None]) -> list[Trial]:
        """For one metric, return only the trial that is most harmful at full length."""
        if self._objective == ANY_HARM:
            return self.list_suspect_trials()
        trials = self.optimizer.corpus.select_finalists(self._settings.finalist_count)
        ranks = self._rank_at_full_length([trial.candidate for trial in trials], report_progress)
        return [trials[ranks.index(max(ranks))]]

    def _simplify_trial(self, trial: Trial) -> Candidate:
        """For one metric, the result must also keep the trial's harm at full length."""
        seeds, build_trial = self._list_shrinking_seeds(trial), self._builder.build_trial

        def rank_candidate(candidate: Candidate) -> Rank:
            return self._rank_groups([[build_trial(candidate, seed) for seed in seeds]])[0]

        simplified = simplify_item(
            trial.candidate, iterate_simpler_candidates, rank_candidate, self._tolerance
        )
        if self._objective == ANY_HARM:
            return simplified
        ranks = self._rank_at_full_length([simplified, trial.candidate], lambda fraction: None)
        return simplified if retains_harm(ranks[0], ranks[1], self._tolerance) else trial.candidate

    def _shrink_experiment(self, trial: Trial, candidate: Candidate) -> Suspect:
        """A failed promise may need its seed, which then gets a verdict too."""
        seeds = self._list_shrinking_seeds(trial)

        def rank_spec(spec: ExperimentSpec) -> Rank:
            return self._rank_groups([[replace(spec, seed=seed) for seed in seeds]])[0]

        spec = remove_metrics(self._builder.build_trial(candidate, seeds[0]))
        spec = simplify_item(spec, iterate_smaller_experiments, rank_spec, self._tolerance)
        verdict_seeds = seeds * trial.rank.has_violation + self.verdict_seeds
        description = describe_experiment(spec, has_rules=bool(candidate.rules))
        spec = replace(spec, seed=verdict_seeds[0])
        metric, has_violation = trial.pairs[0].metric, trial.rank.has_violation
        return Suspect(trial.index, spec, verdict_seeds, metric, description, has_violation)

    def _list_shrinking_seeds(self, trial: Trial) -> list[int]:
        """On the trials' seeds alone, luck would keep needless parts."""
        violating_seeds = [pair.spec.seed for pair in trial.pairs if pair.has_advised_violation]
        seeds = self._selection_seeds[:_MAX_SHRINKING_SEED_COUNT]
        return violating_seeds[:1] or seeds + self._trial_seeds[:2] * (self._objective == ANY_HARM)

    def _rank_at_full_length(
        self, candidates: Sequence[Candidate], report_progress: Callable[[float], None]
    ) -> list[Rank]:
        seeds, build_full = self._selection_seeds, self._builder.build_full
        groups = [[build_full(item, seed) for seed in seeds] for item in candidates]
        return self._rank_groups(groups, report_progress)

    def _rank_groups(
        self,
        groups: list[list[ExperimentSpec]],
        report_progress: Callable[[float], None] = lambda fraction: None,
    ) -> list[Rank]:
        specs = [spec for group in groups for spec in group]
        pairs = iter(self._compare_arms(specs, self._objective, report_progress))
        return [rank_pairs(list(islice(pairs, len(group)))) for group in groups]

    def _compare_arms(
        self,
        specs: list[ExperimentSpec],
        objective: Objective,
        report_progress: Callable[[float], None],
    ) -> list[Pair]:
        arms = zip(specs, self._evaluator.run_arms(specs, report_progress), strict=True)
        return [compare_runs(spec, *runs, objective) for spec, runs in arms]

    def _start_step(self, step: str, work_s: float) -> Callable[[float], None]:
        start_s = self._started_s
        self._started_s += work_s

        def report_fraction(fraction: float) -> None:
            self._report_progress((start_s + fraction * work_s) / self._total_s, step)

        report_fraction(0)
        return report_fraction

    def _write_violations(self) -> list[Violation]:
        violations, directory = [], self._directory / VIOLATIONS_DIRECTORY
        runs = islice(self._evaluator.violating_runs.items(), _MAX_VIOLATION_FILE_COUNT)
        for digest, (spec, result) in runs:
            name = f"{digest[:16]}.toml"
            directory.mkdir(exist_ok=True)
            write_durably(directory / name, format_experiment(spec, directory).encode())
            is_control = spec.advisor.kind == "none"
            violations.append(
                Violation(f"{VIOLATIONS_DIRECTORY}/{name}", is_control, result.violations)
            )
        return violations
