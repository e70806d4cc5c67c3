"""How many trials an experiment screens, and the bounds that they give.

Their number follows from the specification. A bound from a number that depended on the trials'
results would not hold.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import accumulate
from math import ceil, log

from gact.faults.episodes import list_episodes, sample_episodes
from gact.spec.experiment import ExperimentSpec, Runtime
from gact.spec.verdict import VerdictSpec
from gact.verdict.bounds import compute_upper_bound
from gact.verdict.comparison import Comparison, Pair
from gact.verdict.measurements import StatisticKey
from gact.verdict.results import BOUND_ERROR_PROBABILITY, HarmBound

# The unconstrained trials of each sampled episode, with the first pair's own.
_FULL_GUARD_TRIAL_COUNT = 2  # the first pair's forks complete them
_WEAKENED_GUARD_TRIAL_COUNT = 9  # no budget bounds a harm
# Without forks, no trial is constrained to a faulty leader. A live pair costs its real time.
_WHOLE_PAIR_TRIAL_COUNTS = {"sim": 9, "live": 3}
_WHOLE_RUN_KEY = StatisticKey("acknowledged_count")  # a shortened pair lacks it


def count_required_trials(
    spec: ExperimentSpec, thresholds: VerdictSpec, runtime: Runtime, can_fork: bool
) -> int:
    """Return how many unconstrained trials each sampled episode needs, or else the whole run."""
    if spec.advisor.kind == "none":
        return 1
    counts = [1]
    if list_episodes(spec):
        counts.append(
            _WEAKENED_GUARD_TRIAL_COUNT if _is_weakened(spec) else _FULL_GUARD_TRIAL_COUNT
        )
        counts.append(1 if can_fork else _WHOLE_PAIR_TRIAL_COUNTS[runtime])
    if (probability := thresholds.max_harm_probability) is not None:
        counts.append(ceil(log(BOUND_ERROR_PROBABILITY) / log(1 - probability)))
    return max(counts)


def count_required_runs(spec: ExperimentSpec) -> int:
    """Return how many whole pairs must screen, however many forks they have.

    All forks of a run inherit what an external advisor has drawn or learned in it.
    """
    is_unbounded = spec.advisor.is_external and _is_weakened(spec) and list_episodes(spec)
    return _WEAKENED_GUARD_TRIAL_COUNT if is_unbounded else 1


def _is_weakened(spec: ExperimentSpec) -> bool:
    return spec.guard.level != "full" or bool(spec.guard.disabled_rules)


class Screening:
    """The first `pair_count` pairs screen. They lack `missing_counts` trials, by episode start."""

    def __init__(
        self, comparison: Comparison, pairs: Sequence[Pair], thresholds: VerdictSpec
    ) -> None:
        manifest = pairs[0][0].manifest
        spec = manifest.spec
        self._comparison = comparison
        self.episodes = sample_episodes(comparison.episodes)
        self.can_fork = spec.simulator.forks != () and all(pair[0].can_fork for pair in pairs)
        trial_count = count_required_trials(spec, thresholds, manifest.runtime, self.can_fork)
        self._losses = self._tabulate_losses()
        self.pair_count, self.missing_counts = 1, dict[int | None, int]()
        # Without an episode, only whole pairs are trials.
        starts_s: list[int | None] = [x.start_s for x in self.episodes if not x.is_interior]
        self._required_counts = dict.fromkeys(starts_s or [None], trial_count)
        self._required_counts.setdefault(None, count_required_runs(spec))
        for start_s, required_count in self._required_counts.items():
            indexes = [index for index, _ in self._losses[start_s, False]]
            totals = list(accumulate(map(indexes.count, range(len(pairs)))))
            incomplete_count = sum(total < required_count for total in totals)
            self.pair_count = max(self.pair_count, min(incomplete_count + 1, len(pairs)))
            if totals[-1] < required_count:
                self.missing_counts[start_s] = required_count - totals[-1]

    def describe_missing_trials(self) -> str:
        if not self.missing_counts:
            return ""
        start_s, count = next(iter(self.missing_counts.items()))
        subject = "the run" if start_s is None else f"the episode from {start_s} s"
        required_count = self._required_counts[start_s]
        return f"{subject} has {required_count - count} of {required_count} trials"

    def iterate_bounds(self) -> Iterator[HarmBound]:
        """Yield the bound of the whole run, and then those of the sampled episodes."""
        for episode in (None, *self.episodes):
            for stratum in (False, True):
                losses = self._losses[episode.start_s if episode else None, stratum]
                screened = [flag for (index, _), flag in losses.items() if index < self.pair_count]
                if screened:
                    probability = episode.faulty_leader_probability if episode and stratum else 1
                    counts = len(screened), sum(screened)
                    yield HarmBound(
                        episode.window_s if episode else None,
                        stratum,
                        round(probability, 4),
                        *counts,
                        compute_upper_bound(*counts),
                    )

    def _tabulate_losses(self) -> dict[tuple[int | None, bool], dict[tuple[int, int | None], bool]]:
        """Return, by episode start and stratum, whether each trial had any material loss."""
        losses: dict[tuple[int | None, bool], dict[tuple[int, int | None], bool]]
        losses = defaultdict(lambda: defaultdict(bool))
        whole_indexes = {x.pair_index for x in self._comparison.trials[_WHOLE_RUN_KEY]}
        for trials in self._comparison.trials.values():
            for index, item, is_loss in trials:
                if item.episode_s or index in whole_indexes:
                    start_s = item.episode_s[0] if item.episode_s else None
                    losses[start_s, item.has_faulty_leader][index, item.draw_index] |= is_loss
        return losses
