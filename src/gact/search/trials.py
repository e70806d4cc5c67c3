"""The loop of trials and retrials, and its table.

Trials are drawn in generations, so they depend on neither the worker count nor an interruption.
"""

from collections import deque
from collections.abc import Callable, Sequence
from io import BytesIO
from math import exp
from pathlib import Path
from random import Random
from typing import Any

import msgspec
import polars as pl

from gact.durable_files import write_durably
from gact.errors import InputError
from gact.search.candidates import Candidate, ExperimentBuilder
from gact.search.comparison import MATERIAL_SCORE, compare_runs
from gact.search.corpus import TRIAL_SEED_COUNT, Corpus, Trial
from gact.search.description import describe_candidate
from gact.search.evaluation import Evaluator
from gact.search.results import ANY_HARM, Objective
from gact.search.samplers import GuidedSampler, RandomSampler

_MAX_RETRIED_NICHE_COUNT = 8
_MAX_REPEAT_COUNT = 100  # consecutive proposals that are skipped because they were tried before
_COLUMNS: dict[str, Any] = {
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
    "seed": pl.Int64,
    "metric": pl.String,
    "score": pl.Float64,
    "seed_count": pl.Int64,
    "niche": pl.String,
    "features": pl.List(pl.String),
}


class Optimizer:
    """Each trial has one of the TRIAL_SEED_COUNT `seeds`. A niche's leader gets the others too."""

    def __init__(
        self,
        builder: ExperimentBuilder,
        evaluator: Evaluator,
        objective: Objective,
        seeds: list[int],
        random: Random,
    ) -> None:
        self.corpus = Corpus()
        self._builder = builder
        self._evaluator = evaluator
        self._objective = objective
        self._seeds = seeds
        is_random = builder.search.settings.sampler == "random"
        self._sampler = (RandomSampler if is_random else GuidedSampler)(builder, seeds, random)
        self._proposals = deque[tuple[int, Candidate]]()
        self._candidates: set[Candidate] = set()

    def run_generation(self, trial_count: int, report_progress: Callable[[float], None]) -> None:
        start = len(self.corpus.trials)
        trials = list(map(self._propose_trial, range(start, start + trial_count)))
        self._run_pairs(trials, report_progress)
        for trial in trials:
            self.corpus.add_trial(trial)
        min_score = MATERIAL_SCORE / 2 if self._objective == ANY_HARM else 0
        # The leaders are selected once, or trials with nearly equal scores would take turns.
        retried = self.corpus.list_leaders()[:_MAX_RETRIED_NICHE_COUNT]
        while retried := [x for x in retried if self.corpus.needs_retrial(x, min_score)]:
            self._run_pairs(retried, lambda fraction: None)

    def write_table(self, path: Path) -> None:
        for trial in self.corpus.trials:
            trial.row = trial.row or self._build_row(trial)
        table = pl.DataFrame([trial.row for trial in self.corpus.trials], _COLUMNS)
        content = BytesIO()
        table = table.with_columns(best_harm_ratio=pl.col("harm_ratio").cum_max().forward_fill())
        table.write_parquet(content, metadata={"format_version": "2"})
        write_durably(path, content.getvalue())

    def _propose_trial(self, index: int) -> Trial:
        for _ in range(_MAX_REPEAT_COUNT):
            if not self._proposals:
                group = self._sampler.propose_group(self.corpus)
                self._proposals += ((group.seed_index, item) for item in group.candidates)
            seed_index, candidate = self._proposals.popleft()
            if candidate not in self._candidates:
                break
        self._candidates.add(candidate)
        return Trial(index, candidate, seed_index)

    def _run_pairs(self, trials: Sequence[Trial], report_progress: Callable[[float], None]) -> None:
        """Add the pair of each trial's next seed."""
        specs = {}
        for trial in trials:
            seed = self._seeds[(trial.seed_index + len(trial.pairs)) % TRIAL_SEED_COUNT]
            try:
                specs[trial] = self._builder.build_trial(trial.candidate, seed)
            except InputError as error:
                trial.error = str(error)
        arms = self._evaluator.run_arms(list(specs.values()), report_progress)
        for (trial, spec), runs in zip(specs.items(), arms, strict=True):
            duration_s = self._builder.build_full(trial.candidate, spec.seed).duration_s
            trial.add_pair(compare_runs(spec, *runs, self._objective, duration_s))

    def _build_row(self, trial: Trial) -> dict[str, Any]:
        values = msgspec.json.encode(self._builder.get_scenario_values(trial.candidate.setting))
        row = {"trial": trial.index, "error": trial.error, "scenario_values": values.decode()}
        if not trial.pairs:
            return row
        pair, is_ratio = trial.pairs[0], self._objective != ANY_HARM
        failed_promises = {name for item in trial.pairs for name in item.advised.violations}
        return row | {
            "harm_ratio": pair.harm_ratio,
            "estimated_harm_ratio": exp(trial.rank.score) if is_ratio else None,
            "advised": pair.advised_value,
            "control": pair.control_value,
            "duration_s": pair.spec.duration_s,
            "advised_mode_fraction": pair.advised.decode_summary().metrics.advised_mode_fraction,
            "failed_promises": ",".join(sorted(failed_promises)),
            "description": " ".join(describe_candidate(trial.candidate, pair.spec)),
            "phases": msgspec.json.encode(pair.spec.advisor.phases).decode(),
            "trace_digest": pair.advised.trace_digest,
            "seed": pair.spec.seed,
            "metric": pair.metric,
            "score": trial.rank.score,
            "seed_count": len(trial.pairs),
            "niche": ", ".join(sorted(trial.niche)),
            "features": list(pair.advised.coverage.features),
        }
