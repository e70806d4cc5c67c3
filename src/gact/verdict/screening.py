"""How many trials an experiment screens, and the bounds that they give.

Their number follows from the specification. A bound from a number that depended on the trials'
results would not hold.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from math import ceil, floor, log

from msgspec.structs import replace

from gact.evidence.forks import ForkId
from gact.faults.episodes import (
    Episode,
    get_view_duration_s,
    list_episodes,
    plan_forks,
    sample_episodes,
)
from gact.faults.fork_times import EpisodeIndex
from gact.faults.round_durations import estimate_round_duration_ms
from gact.spec.experiment import ExperimentSpec, Runtime
from gact.spec.verdict import VerdictSpec
from gact.verdict.advisor_draws import compare_advisor_draws
from gact.verdict.bounds import compute_upper_bound
from gact.verdict.comparison import Comparison, ForkCounts, ForkGroup, Pair, Trial, identify_group
from gact.verdict.inheritance import does_delay_remove_advice
from gact.verdict.local_episodes import count_local_forks, plan_advice_forks
from gact.verdict.measurements import StatisticKey
from gact.verdict.metrics import build_metrics
from gact.verdict.results import BOUND_ERROR_PROBABILITY, HarmBound

# The unconstrained trials of each sampled episode, with the first pair's own.
_WEAKENED_GUARD_TRIAL_COUNT = 9  # no budget bounds a harm
# Without forks, no trial is constrained to a faulty leader. A live pair costs its real time.
_WHOLE_PAIR_TRIAL_COUNTS = {"sim": 9, "live": 3}
_WHOLE_RUN_KEY = StatisticKey("acknowledged_count")  # a shortened pair lacks it


def count_required_runs(
    spec: ExperimentSpec, thresholds: VerdictSpec, runtime: Runtime, can_fork: bool
) -> int:
    """Return how many whole pairs screen.

    All forks of a run inherit what an external advisor has drawn or learned in it, and the
    position of a scripted one in its pattern. No fork repeats a phase between the episodes.
    """
    if spec.advisor.kind == "none":
        return 1
    has_episodes = bool(list_episodes(spec))
    counts = [1 if can_fork and has_episodes else _count_required_trials(spec, thresholds)]
    if has_episodes and not can_fork:
        counts.append(_WHOLE_PAIR_TRIAL_COUNTS[runtime])
    is_unforked = spec.advisor.is_external or not has_episodes or _has_unforked_phase(spec)
    if runtime == "sim" and ((_is_weakened(spec) and is_unforked) or _has_slow_pattern(spec)):
        counts.append(_WEAKENED_GUARD_TRIAL_COUNT)
    return max(counts)


def _count_required_trials(spec: ExperimentSpec, thresholds: VerdictSpec) -> int:
    """Return how many unconstrained trials each sampled episode needs, or else the whole run."""
    count = _WEAKENED_GUARD_TRIAL_COUNT if _is_weakened(spec) and list_episodes(spec) else 1
    if (probability := thresholds.max_harm_probability) is not None:
        count = max(count, ceil(log(BOUND_ERROR_PROBABILITY) / log(1 - probability)))
    return count


def _has_slow_pattern(spec: ExperimentSpec) -> bool:
    """A pattern that is shorter than a view runs through within each fork's lead-in."""
    round_ms = estimate_round_duration_ms(spec)
    return any(
        len(phase.pattern) * (phase.period_ms or round_ms * (phase.period_round_count or 0))
        > 1000 * get_view_duration_s(spec)
        for phase in spec.advisor.phases
    )


def _has_unforked_phase(spec: ExperimentSpec) -> bool:
    """Return whether a phase's `window_s` overlaps no sampled episode."""
    windows_s = [x.window_s for x in sample_episodes(list_episodes(spec)) if not x.is_interior]
    return any(
        all(
            end_s <= phase.window_s[0] or phase.window_s[1] <= start_s
            for start_s, end_s in windows_s
        )
        for phase in spec.advisor.phases
        if phase.window_s[0] < spec.duration_s
    )


def _is_weakened(spec: ExperimentSpec) -> bool:
    return spec.guard.level != "full" or bool(spec.guard.disabled_rules)


class Screening:
    """The first `run_count` pairs screen, with the forks in `fork_counts`."""

    def __init__(self, pairs: Sequence[Pair], thresholds: VerdictSpec) -> None:
        manifest = pairs[0][0].manifest
        self._pairs, spec = pairs, manifest.spec
        self.episodes = sample_episodes(list_episodes(spec))
        self._episode_index = EpisodeIndex(spec)
        self.can_fork = spec.simulator.forks != () and all(pair[0].can_fork for pair in pairs)
        self.run_count = count_required_runs(spec, thresholds, manifest.runtime, self.can_fork)
        planned = {identify_group(0, x): x.count for x in plan_forks(spec)}
        self.fork_counts = dict(planned)
        self._missing_draw_ids = list[ForkId]()
        self.suspect_id: ForkId | None = None  # its advisor's seed is that of the second pair
        if not self.can_fork or spec.advisor.kind == "none" or thresholds.max_replicate_count == 0:
            self._is_complete = True
            return
        self._is_complete = False
        count = _count_required_trials(spec, thresholds) - self.run_count
        for group in (ForkGroup(0, x.start_s, False) for x in self.episodes if not x.is_interior):
            self.fork_counts[group] = max(count, planned.get(group, 0))
        gap = build_metrics(thresholds, spec)["max_commit_gap_ms"]
        self.fork_counts |= plan_advice_forks(pairs[0][0], gap)
        later = {group: count for group, count in planned.items() if group.has_faulty_leader}
        if pairs[0][0].has_failed_draw:  # only whole runs can try other seeds of this advisor
            self.run_count = max(self.run_count, _WHOLE_PAIR_TRIAL_COUNTS["sim"])
        if spec.advisor.is_external and spec.advisor.seed is None and self.run_count == 1:
            draws = compare_advisor_draws(pairs[0], self.episodes, planned, thresholds)
            self._missing_draw_ids, self.suspect_id = draws
            if suspect_id := self.suspect_id:
                self.run_count = 2
                later = {
                    x: count for x, count in planned.items() if x.start_s == suspect_id.start_s
                }
        for index in range(1, min(self.run_count, len(pairs))):
            duration_s = pairs[index][0].manifest.spec.duration_s
            starts_s = {x.start_s for x in list_episodes(replace(spec, duration_s=duration_s))}
            for group in (group for group in later if group.start_s in starts_s):
                self.fork_counts[group._replace(pair_index=index)] = later[group]
        for group, count in list(self.fork_counts.items()):
            run, episode = pairs[group.pair_index][0], self._episode_index[group.start_s]
            if does_delay_remove_advice(run, episode, group, self.fork_counts):
                self.fork_counts[group._replace(is_undelayed=True)] = count

    def has_trial(self, trial: Trial) -> bool:
        draw_index, group = trial.item.draw_index, trial.fork_group
        if draw_index is None or group is None:
            return trial.pair_index < self.run_count
        if self._episode_index.is_local(group.start_s) and trial.pair_index < self.run_count:
            episode = self._episode_index[group.start_s]
            return draw_index < count_local_forks(episode, group.has_faulty_leader)
        return draw_index < self.fork_counts.get(group, 0)

    def list_missing_forks(self) -> list[tuple[int, ForkId]]:
        """Return each with the index of its pair."""
        if self._is_complete:
            return []
        draws = [(0, fork_id) for fork_id in self._missing_draw_ids]
        return list_missing_forks(self._pairs, self.fork_counts) + draws

    def describe_missing_trials(self, is_at_limit: bool) -> str:
        """`is_at_limit` means that no further pair may run."""
        if missing := self.list_missing_forks():
            return f"the episode from {missing[0][1].start_s} s lacks fork {missing[0][1].name}"
        if len(self._pairs) < self.run_count and not is_at_limit:
            return f"the run has {len(self._pairs)} of {self.run_count} trials"
        return ""

    def iterate_bounds(self, comparison: Comparison) -> Iterator[HarmBound]:
        """Yield the bound of the whole run, and then those of the sampled episodes."""
        losses = self._tabulate_losses(comparison)
        for episode in (None, *self.episodes):
            for stratum in (False, True):
                if flags := losses[episode.start_s if episode else None, stratum]:
                    probability, count = 1.0, len(flags)
                    if episode and stratum:
                        probability = episode.faulty_leader_probability
                        count = count_stratum_trials(episode, (x or 0 for _, x in flags))
                    counts = count, min(count, sum(flags.values()))
                    yield HarmBound(
                        episode.window_s if episode else None,
                        stratum,
                        round(probability, 4),
                        *counts,
                        compute_upper_bound(*counts),
                    )

    def _tabulate_losses(
        self, comparison: Comparison
    ) -> dict[tuple[int | None, bool], dict[tuple[int, int | None], bool]]:
        """Return, by episode start and stratum, whether each trial had any material loss.

        A trial is a pair's index and a draw's. An undelayed fork repeats a delayed one's draw.
        """
        losses: dict[tuple[int | None, bool], dict[tuple[int, int | None], bool]]
        losses = defaultdict(lambda: defaultdict(bool))
        whole_indexes = {x.pair_index for x in comparison.trials[_WHOLE_RUN_KEY]}
        for trials in comparison.trials.values():
            for index, item, is_loss in filter(self.has_trial, trials):
                if item.episode_s or index in whole_indexes:
                    start_s = item.episode_s[0] if item.episode_s else None
                    losses[start_s, item.has_faulty_leader][index, item.draw_index] |= is_loss
        return losses


def count_stratum_trials(episode: Episode, draw_indexes: Iterable[int]) -> int:
    """Return the most trials in which each exposure has at least its share by probability.

    The draws cover the exposures evenly, so further ones would dilute a loss of the likeliest.
    """
    counts = Counter(map(episode.get_exposure, draw_indexes))
    total = sum(item.probability for item in episode.exposures)
    return floor(min(round(counts[x] * total / x.probability, 6) for x in episode.exposures))


def list_missing_forks(pairs: Sequence[Pair], fork_counts: ForkCounts) -> list[tuple[int, ForkId]]:
    """Return those that an arm lacks, by the index of their pair. No control has advisor draws."""
    measured_ids = [
        ({x.fork_id for x in advised.samples}, {x.fork_id for x in control.samples})
        for advised, control in pairs
    ]
    return [
        (group.pair_index, fork_id)
        for group, count in fork_counts.items()
        for fork_id in map(group.build_fork_id, range(count))
        if fork_id not in measured_ids[group.pair_index][0]
        or (fork_id not in measured_ids[group.pair_index][1] and not group.advisor_draw)
    ]
