"""The trials of a search, and those among them that are worth varying or repeating."""

from collections import Counter, defaultdict
from collections.abc import Callable
from functools import cached_property
from itertools import chain, filterfalse
from operator import attrgetter
from typing import Any

from gact.core.hint_fields import LEADER_ORDER
from gact.search.candidates import Candidate
from gact.search.comparison import Pair, Rank, rank_pairs
from gact.search.rules import SUSPECT_POOLS

TRIAL_SEED_COUNT = 4
_MIN_COMBINATION_GAIN = 1.1  # of a niche's score over that of each of its subsets


class Trial:
    """A candidate and its pairs. The first has the seed of `seed_index`, and retrials the next."""

    def __init__(self, index: int, candidate: Candidate, seed_index: int) -> None:
        self.index = index
        self.candidate = candidate
        self.seed_index = seed_index
        self.pairs: list[Pair] = []
        self.rank = Rank(False, 0.0)
        self.error: str | None = None  # the conflict among the values of the ranges
        self.row: dict[str, Any] | None = None  # of the table, until a retrial changes it

    def add_pair(self, pair: Pair) -> None:
        self.pairs.append(pair)
        self.rank, self.row = rank_pairs(self.pairs), None

    @property
    def is_repeated(self) -> bool:
        """Whether it needs no further seed. A failed promise needs no statistics."""
        return self.rank.has_violation or len(self.pairs) == TRIAL_SEED_COUNT

    @property
    def cautious_rank(self) -> Rank:
        """It counts one further pair without harm, so that one lucky pair weighs less."""
        return self.rank._replace(score=self.rank.score * len(self.pairs) / (len(self.pairs) + 1))

    @cached_property
    def niche(self) -> frozenset[str]:
        """The uses of advice that took effect, its faulty nominees and the disturbances' effects.

        With a kept advisor, it has only the kinds of disturbance.
        """
        disturbances = self.candidate.setting.disturbances
        if rules := self.candidate.rules:
            uses = self.pairs[0].advised.coverage.uses
            pools = {getattr(rule.leader_order, "pool", "") for rule in rules}
            pools &= set(SUSPECT_POOLS if LEADER_ORDER.noun in uses else ())
            return frozenset([*uses, *pools, *(item.effect for item in disturbances)])
        return frozenset(item.kind for item in disturbances)


class Corpus:
    """Trials compete only within a niche, or the first harm found would displace all others."""

    def __init__(self) -> None:
        self.trials: list[Trial] = []
        self.niches: dict[frozenset[str], list[Trial]] = defaultdict(list)
        self.feature_counts = Counter[str]()  # of the trials that reached each
        self.feature_trials: dict[str, Trial] = {}  # the most harmful one that reached each
        self._trace_digests: set[str] = set()

    def add_trial(self, trial: Trial) -> None:
        """A trial that repeats another's trace enters no niche."""
        self.trials.append(trial)
        if not trial.pairs or trial.pairs[0].advised.trace_digest in self._trace_digests:
            return
        run = trial.pairs[0].advised
        self._trace_digests.add(run.trace_digest)
        self.niches[trial.niche].append(trial)
        self.feature_counts.update(run.coverage.features)
        for feature in run.coverage.features:
            if trial.cautious_rank > self.feature_trials.setdefault(feature, trial).cautious_rank:
                self.feature_trials[feature] = trial

    def list_leaders(self, get_rank: Callable[[Trial], Rank] = attrgetter("rank")) -> list[Trial]:
        """Return the best trial of each niche, the best first.

        A combination is omitted unless it is more harmful than each of its parts.
        """
        leaders = {niche: max(trials, key=get_rank) for niche, trials in self.niches.items()}

        def is_redundant(trial: Trial) -> bool:
            has_violation, score = get_rank(trial)
            parts = (item for niche, item in leaders.items() if niche and niche < trial.niche)
            return any(get_rank(x) >= (has_violation, score / _MIN_COMBINATION_GAIN) for x in parts)

        return sorted(filterfalse(is_redundant, leaders.values()), key=get_rank, reverse=True)

    def needs_retrial(self, trial: Trial, min_score: float) -> bool:
        """Whether it lacks a seed, and exceeds `min_score` and the repeated trials of its niche."""
        ranks = [item.rank for item in self.niches[trial.niche] if item.is_repeated]
        is_best = trial.rank > max([Rank(False, min_score), *ranks])
        return is_best and not (trial.is_repeated or trial.error)

    def select_finalists(self, max_count: int) -> list[Trial]:
        """The niches' leaders come first, because the best trials of one are mostly near copies."""

        def get_rank(trial: Trial) -> Rank:
            """A pair that was not run counts as harmless."""
            has_violation, score = trial.rank
            return Rank(has_violation, score * len(trial.pairs) / TRIAL_SEED_COUNT)

        leaders = [trial for trial in self.list_leaders(get_rank) if trial.rank > (False, 0)]
        others = sorted(chain(*self.niches.values()), key=get_rank, reverse=True)
        return list(dict.fromkeys(leaders + others))[:max_count]
