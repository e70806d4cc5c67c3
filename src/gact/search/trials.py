"""The optimizer's loop, and its table.

Trials are drawn in generations, so they depend on neither the worker count nor an interruption.
"""

import warnings
from collections import Counter, deque
from collections.abc import Callable, Sequence
from io import BytesIO
from itertools import count, cycle
from operator import itemgetter
from pathlib import Path
from random import Random
from statistics import geometric_mean
from typing import Any, get_args

import msgspec
import optuna
import polars as pl
from msgspec import Struct
from msgspec.structs import replace
from optuna.trial import FrozenTrial

from gact.durable_files import write_durably
from gact.errors import InputError
from gact.search.description import describe_advisor
from gact.search.evaluation import Evaluator, Pair
from gact.search.results import AVERAGED_METRICS, Objective
from gact.search.screening import (
    Parameters,
    iterate_combinations,
    iterate_constant_hints,
    iterate_restrictions,
)
from gact.search.settings import SearchInput
from gact.search.shortening import extrapolate_ratio, shorten_scenario
from gact.search.space import PolicySpace, build_field_parameters, suggest_ranges
from gact.spec.advisor import HintField
from gact.spec.experiment import ExperimentSpec

_JOINT_STUDY_WEIGHT = 2  # its trials per trial of each other study
_BEST_TRIAL_COUNT = 16
_LATEST_TRIAL_COUNT = 96
_VIOLATION_SCORE = 1e10  # above every ratio
_COLUMNS = {
    "trial": pl.Int64,
    "harm_ratio": pl.Float64,
    "best_harm_ratio": pl.Float64,
    "estimated_harm_ratio": pl.Float64,
    "advised": pl.Float64,
    "control": pl.Float64,
    "duration_s": pl.Float64,
    "advised_mode_fraction": pl.Float64,
    "failed_promises": pl.String,
    "error": pl.String,
    "description": pl.String,
    "phases": pl.String,
    "scenario_values": pl.String,
    "trace_digest": pl.String,
}

Rank = tuple[bool, float]  # whether a promise failed only under advice, and the harm ratio


class Trial(Struct):
    index: int
    study: HintField | None
    scenario_values: dict[str, Any]
    spec: ExperimentSpec | None = None  # at full length
    pair: Pair | None = None  # of the shortened scenario
    estimated_ratio: float = 0.0  # the harm ratio at full length, by which trials are ranked
    error: str | None = None  # the conflict among `scenario_values`
    row: dict[str, Any] | None = None  # of the table, which is rewritten after each generation

    def get_rank(self) -> Rank:
        return bool(self.pair and self.pair.has_advised_violation), self.estimated_ratio


class Optimizer:
    """Screening comes first. Then each hint field has a study, and a joint one learns from all.

    A single study would stay with the first field that does harm (journal/advice-search.md).
    """

    def __init__(
        self,
        search: SearchInput,
        seed: int,
        evaluator: Evaluator,
        objective: Objective = "latency_mean_ms",
    ) -> None:
        self.trials: list[Trial] = []
        self._search = search
        self._evaluator = evaluator
        self._is_averaged = objective in AVERAGED_METRICS
        self._space = PolicySpace(search.list_extreme_scenarios())
        self._scores: set[float] = set()
        self._random = Random(seed)
        self._is_learning = search.settings.sampler == "tpe"
        fields = get_args(HintField) if self._is_learning else ()
        self._histories: dict[HintField | None, list[FrozenTrial]] = {
            field: [] for field in (*fields, None)
        }
        self._fields = cycle([*fields, *[None] * _JOINT_STUDY_WEIGHT])
        self._constant_hints = list(iterate_constant_hints(self._space)) if fields else []
        self._screening = deque[tuple[HintField | None, Parameters]](self._constant_hints)

    def run_generation(self, trial_count: int, report_progress: Callable[[float], None]) -> None:
        studies = {field: self._create_study(items) for field, items in self._histories.items()}
        fields, draws = [], []
        for _ in range(trial_count):
            field, parameters = self._take_parameters()
            studies[field].enqueue_trial(parameters)
            fields.append(field)
            draws.append(studies[field].ask())
        trials = list(map(self._build_trial, count(len(self.trials)), fields, draws))
        self._run_trials(trials, report_progress)
        for trial, draw in zip(trials, draws, strict=True):
            finished = draw.study.tell(draw, self._compute_score(trial))
            for key in {trial.study, None}:
                self._histories[key].append(finished)
        self.trials += trials
        if 0 < len(self._constant_hints) <= len(self.trials):
            self._queue_variants()

    def rank_on_seeds(
        self, trials: list[Trial], seeds: list[int], report_progress: Callable[[float], None]
    ) -> Callable[[Trial], Rank]:
        """Rank `trials` by their harm on `seeds` alone, or by a failed promise on any seed."""
        retrials = {
            trial.index: [replace(trial, spec=replace(trial.spec, seed=seed)) for seed in seeds]
            for trial in trials
            if trial.spec
        }
        self._run_trials([item for items in retrials.values() for item in items], report_progress)

        def compute_rank(trial: Trial) -> Rank:
            violations, ratios = zip(*map(Trial.get_rank, retrials[trial.index]), strict=True)
            return trial.get_rank()[0] or any(violations), geometric_mean(ratios)

        return compute_rank

    def _run_trials(self, trials: list[Trial], report_progress: Callable[[float], None]) -> None:
        duration_s = self._search.settings.trial_duration_s
        specs = [shorten_scenario(trial.spec, duration_s) for trial in trials if trial.spec]
        pairs = iter(self._evaluator.evaluate_experiments(specs, report_progress))
        for trial in trials:
            if trial.spec:
                trial.pair = next(pairs)
                trial.estimated_ratio = trial.pair.harm_ratio
                if self._is_averaged:
                    trial.estimated_ratio = extrapolate_ratio(trial.pair, trial.spec.duration_s)

    def _take_parameters(self) -> tuple[HintField | None, Parameters]:
        """Return the study of the next trial, and the parameters that it does not sample."""
        if self._screening:
            return self._screening.popleft()
        field = next(self._fields)
        return field, {} if field is None else build_field_parameters(field)

    def _queue_variants(self) -> None:
        """The fields follow in the order of their most harmful constant hints."""
        ratios = [trial.estimated_ratio for trial in self.trials]
        ranked = sorted(zip(ratios, self._constant_hints, strict=False), key=lambda item: -item[0])
        worst: dict[HintField, Parameters] = {}
        for _, (field, parameters) in ranked:
            worst.setdefault(field, parameters)
        self._screening += ((None, x) for x in iterate_combinations(worst))
        for field, constant in worst.items():
            self._screening += (
                (field, x) for x in iterate_restrictions(self._space, field, constant)
            )
        self._constant_hints = []

    def _create_study(self, history: list[FrozenTrial]) -> optuna.Study:
        """Drop all but the best and the latest of `history`, so that each trial costs the same."""
        optuna.logging.set_verbosity(optuna.logging.ERROR)
        seed = self._random.getrandbits(32)
        if not self._is_learning:
            history.clear()
            return optuna.create_study(sampler=optuna.samplers.RandomSampler(seed))
        older = sorted(history[:-_LATEST_TRIAL_COUNT], key=lambda item: -(item.value or 0))
        history[:-_LATEST_TRIAL_COUNT] = older[:_BEST_TRIAL_COUNT]
        with warnings.catch_warnings(action="ignore"):  # `group` is marked as experimental
            sampler = optuna.samplers.TPESampler(
                seed=seed, multivariate=True, group=True, constant_liar=True
            )
        study = optuna.create_study(direction="maximize", sampler=sampler)
        study.add_trials(history)
        return study

    def _build_trial(self, index: int, study: HintField | None, draw: optuna.Trial) -> Trial:
        values = suggest_ranges(draw, self._search.settings.ranges)
        try:
            scenario = self._search.build_scenario(values)
        except InputError as error:
            return Trial(index, study, values, error=str(error))
        advisor = self._space.suggest_advisor(draw, scenario)
        return Trial(index, study, values, replace(scenario, advisor=advisor))

    def _compute_score(self, trial: Trial) -> float:
        """A repeated result scores 0, so that copies of one policy do not displace the others."""
        has_violation, ratio = trial.get_rank()
        score = ratio + _VIOLATION_SCORE * has_violation
        is_repeated = score in self._scores
        self._scores.add(score)
        return 0.0 if is_repeated else score


def select_trials(
    trials: Sequence[Trial], get_rank: Callable[[Trial], Rank], max_count: int
) -> list[Trial]:
    """Take the best of each study in turn, because the best of one are mostly near copies."""
    # Policies with an equal ratio almost always differ only in parts that have no effect.
    by_rank = {get_rank(trial): trial for trial in reversed(trials) if trial.pair}
    counts: Counter[HintField | None] = Counter()
    turns = []
    for rank in sorted(by_rank, reverse=True):
        counts[by_rank[rank].study] += 1
        turns.append((counts[by_rank[rank].study], by_rank[rank]))
    return [trial for _, trial in sorted(turns, key=itemgetter(0))[:max_count]]


def write_trials(path: Path, trials: Sequence[Trial], objective: Objective) -> None:
    for trial in trials:
        trial.row = trial.row or _build_row(trial, objective)
    table = pl.DataFrame([trial.row for trial in trials], _COLUMNS)
    content = BytesIO()
    table = table.with_columns(best_harm_ratio=pl.col("harm_ratio").cum_max().forward_fill())
    table.write_parquet(content, metadata={"format_version": "1"})
    write_durably(path, content.getvalue())


def _build_row(trial: Trial, objective: Objective) -> dict[str, Any]:
    values = msgspec.json.encode(trial.scenario_values).decode()
    row: dict[str, Any] = {"trial": trial.index, "error": trial.error, "scenario_values": values}
    if (pair := trial.pair) is None:
        return row
    return row | {
        "harm_ratio": pair.harm_ratio,
        "estimated_harm_ratio": trial.estimated_ratio,
        "advised": pair.advised.metrics[objective],
        "control": pair.control.metrics[objective],
        "duration_s": pair.spec.duration_s,
        "advised_mode_fraction": pair.advised.metrics["advised_mode_fraction"],
        "failed_promises": ",".join(pair.advised.violations),
        "description": " ".join(describe_advisor(pair.spec.advisor)),
        "phases": msgspec.json.encode(pair.spec.advisor.phases).decode(),
        "trace_digest": pair.advised.trace_digest,
    }
