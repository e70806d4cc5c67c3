"""The trials of every statistic: the pairs of runs, and the pairs of their forks."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from functools import cached_property
from typing import NamedTuple

from msgspec.structs import replace

from gact.checks.results import RECOVERY_METRICS
from gact.evidence.forks import ForkId
from gact.faults.fork_times import EpisodeIndex
from gact.faults.spans import list_spans
from gact.spec.simulator import WITHDRAWN_DRAW, ForksSpec
from gact.spec.verdict import VerdictSpec
from gact.verdict.measurements import (
    StatisticKey,
    Statistics,
    identify_statistic,
    iterate_statistics,
    measure_chance_stall_ms,
)
from gact.verdict.metrics import build_metrics
from gact.verdict.pairs import PairDurations
from gact.verdict.results import ComparedStatistic, PairValues
from gact.verdict.summary import ArmSummary

Pair = tuple[ArmSummary, ArmSummary]  # advised, control

# Any stall that happens to meet a recovery, or a block that only some nodes have, sets these.
_STALL_SAMPLING_METRICS = (*RECOVERY_METRICS, "max_commit_gap_ms", "max_node_lag_ms")


class ForkGroup(NamedTuple):
    """The forks of one pair, episode and stratum. They are numbered from 0."""

    pair_index: int
    start_s: int
    has_faulty_leader: bool
    is_undelayed: bool = False
    advisor_draw: int = 0  # or WITHDRAWN_DRAW

    def build_fork_id(self, draw_index: int) -> ForkId:
        return ForkId(
            self.start_s, self.has_faulty_leader, draw_index, self.advisor_draw, self.is_undelayed
        )


def identify_group(pair_index: int, item: ForkId | ForksSpec) -> ForkGroup:
    return ForkGroup(pair_index, item.start_s, item.has_faulty_leader, item.is_undelayed)


ForkCounts = Mapping[ForkGroup, int]


class Trial(NamedTuple):
    pair_index: int
    item: ComparedStatistic
    is_loss: bool  # the advised value is materially worse

    @property
    def fork_group(self) -> ForkGroup | None:
        """None unless it measures an episode."""
        item = self.item
        return item.episode_s and ForkGroup(
            self.pair_index, item.episode_s[0], item.has_faulty_leader, item.is_undelayed
        )

    def get_values(self) -> PairValues:
        item = self.item
        values = item.advised, item.control, item.draw_index, item.is_censored, item.is_undelayed
        return PairValues(self.pair_index, *values)


class Comparison:
    """`pairs` starts with the first pair. Forks beyond `fork_counts` are ignored."""

    def __init__(
        self, pairs: Sequence[Pair], thresholds: VerdictSpec, fork_counts: ForkCounts
    ) -> None:
        first = pairs[0][0]
        self.pairs, self.fork_counts, self.spec = pairs, fork_counts, first.manifest.spec
        self._thresholds = thresholds
        self._withdrawn: dict[ForkGroup, list[ComparedStatistic]] = {}
        self.metrics = build_metrics(thresholds, self.spec)
        self.episodes = EpisodeIndex(self.spec)
        self._span_windows_s = {span.window_s for span in list_spans(self.spec)}
        self.durations = PairDurations(first, self.episodes)
        self.trials: dict[StatisticKey, list[Trial]] = defaultdict(list)  # by pair, then by draw
        for index, (advised, control) in enumerate(pairs):
            duration_s, advised = advised.manifest.spec.duration_s, self._select_forks(index)
            for item in iterate_statistics(advised, control, thresholds, first.recoveries):
                key = identify_statistic(item)
                # Whether a run has a recovery time depends on when it ends.
                is_known = index == 0 or key in self.trials or item.table or item.episode_s
                if is_known and (index == 0 or duration_s >= self.durations.get_duration_s(item)):
                    is_loss = self.metrics[item.metric].is_worse(item.advised, item.threshold)
                    self.trials[key].append(Trial(index, item, is_loss))

    @cached_property
    def statistics(self) -> Statistics:
        """Those of the first pair's two runs, without their forks and spans."""
        return {
            key: trial.item
            for key, trials in self.trials.items()
            for trial in trials
            if trial.pair_index == 0
            and trial.item.draw_index is None
            and not self.is_span(trial.item)
        }

    @cached_property
    def fork_count(self) -> int:
        """The number of pairs of forks."""
        forks = {(x.pair_index, x.item.fork_id) for trials in self.trials.values() for x in trials}
        return sum(fork_id is not None for _, fork_id in forks)

    def is_span(self, item: ComparedStatistic) -> bool:
        return item.episode_s in self._span_windows_s

    def list_chance_values(self, key: StatisticKey) -> list[float]:
        """Return the controls' values in the other stratum, and the stalls that it may sample."""
        trials = self.trials[key]
        other_stratum = self.trials.get(key._replace(has_faulty_leader=not key.has_faulty_leader))
        values = [trial.item.control for trial in other_stratum or ()]
        item = trials[0].item
        if key.metric in _STALL_SAMPLING_METRICS or item.episode_s:
            controls = (self.pairs[index][1] for index in {x.pair_index for x in trials})
            values += [measure_chance_stall_ms(arm, item.window_s[0]) for arm in controls]
        return values

    def tabulate_withdrawn_values(self, key: StatisticKey, group: ForkGroup) -> dict[int, float]:
        """Return, by draw, the values that the forks `group` have if their advice is withdrawn."""
        group = group._replace(advisor_draw=WITHDRAWN_DRAW)
        if group not in self._withdrawn:
            advised, control = self.pairs[group.pair_index]
            fork_ids = set(map(group.build_fork_id, range(self.fork_counts.get(group, 0))))
            samples = [
                replace(sample, fork_id=replace(sample.fork_id, advisor_draw=0))
                for sample in advised.samples
                if sample.fork_id and sample.fork_id in fork_ids
            ]
            arms, recoveries = (
                (replace(advised, samples=samples), control),
                self.pairs[0][0].recoveries,
            )
            self._withdrawn[group] = list(iterate_statistics(*arms, self._thresholds, recoveries))
        return {
            item.draw_index: item.advised
            for item in self._withdrawn[group]
            if item.draw_index is not None and identify_statistic(item) == key
        }

    def _select_forks(self, index: int) -> ArmSummary:
        advised = self.pairs[index][0]
        forks = {
            fork_id: sample
            for sample in advised.samples
            if (fork_id := sample.fork_id)
            and not fork_id.advisor_draw
            and fork_id.draw_index < self.fork_counts.get(identify_group(index, fork_id), 0)
        }
        samples = [sample for sample in advised.samples if sample.fork_id is None]
        return replace(advised, samples=samples + [forks[key] for key in sorted(forks)])
