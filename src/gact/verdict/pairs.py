"""The runs of the replicate pairs that a verdict requests."""

from collections.abc import Iterable
from functools import cache
from typing import NamedTuple

from msgspec.structs import replace

from gact.evidence.layout import get_pair_paths
from gact.faults.episodes import Episode, list_episodes, plan_forks
from gact.spec.experiment import ExperimentSpec, build_control_spec
from gact.spec.simulator import ForksSpec
from gact.verdict.confirmation import MIN_CLEARING_FORK_COUNT, MIN_HARM_PAIR_COUNT
from gact.verdict.phases import compute_min_phase_length_s, list_phases
from gact.verdict.results import ComparedStatistic
from gact.verdict.summary import ArmSummary

_MIN_FORK_COUNT = 2
_LONG_PAIR_TIMEOUT_COUNT = 120  # from here on, a run costs more than MIN_CLEARING_FORK_COUNT forks
_LAST_UNDOUBLED_INDEX = 6  # a difference that is open after this pair is rare, and needs more forks
_MAX_TOTAL_FORK_COUNT = 128  # of one run, unless each stratum has only _MIN_FORK_COUNT


class PairRun(NamedTuple):
    path: str  # relative to the experiment directory
    spec: ExperimentSpec


class PairRequest(NamedTuple):
    """The next pair. It depends on the earlier ones, so a later pair may be another one."""

    needed_count: int  # its index; pairs are numbered from 1
    max_count: int  # the verdict reads no pair beyond this one
    duration_s: float
    forks: tuple[ForksSpec, ...] = ()
    advisor_seed: int | None = None  # of an earlier run whose loss it repeats; None: a new one


def list_pair_runs(
    spec: ExperimentSpec,
    index: int,
    duration_s: float,
    forks: tuple[ForksSpec, ...] = (),
    advisor_seed: int | None = None,
) -> tuple[PairRun, PairRun]:
    """Return the advised run and the control of pair `index` of the experiment `spec`."""
    advised_path, control_path = get_pair_paths(index)
    advised = replace(
        spec,
        # The screening pair's own value is skipped, because that pair is not a fresh sample.
        replicate=index + (0 < spec.replicate <= index),
        duration_s=duration_s,
        advisor=spec.advisor if advisor_seed is None else replace(spec.advisor, seed=advisor_seed),
        simulator=replace(spec.simulator, forks=forks),
    )
    return PairRun(advised_path, advised), PairRun(control_path, build_control_spec(advised))


def plan_pair_forks(
    spec: ExperimentSpec,
    index: int,
    duration_s: float,
    open_items: Iterable[ComparedStatistic],
    missing_counts: dict[int | None, int],
    has_harm: bool,
) -> tuple[ForksSpec, ...]:
    """Return the forks of pair `index`: for its open differences, and for the missing trials.

    A steady harm needs few forks, so a short run has more only once that would have been found.
    An experiment that already `has_harm` in another dimension never has more.
    """
    strata = {(x.episode_s[0], x.has_faulty_leader) for x in open_items if x.episode_s}
    is_long = 1000 * duration_s >= _LONG_PAIR_TIMEOUT_COUNT * spec.cluster.base_timeout_ms
    count = (
        MIN_CLEARING_FORK_COUNT if (is_long or index > MIN_HARM_PAIR_COUNT) and not has_harm else 0
    )
    count <<= max(0, index - _LAST_UNDOUBLED_INDEX)
    count = max(_MIN_FORK_COUNT, min(count, _MAX_TOTAL_FORK_COUNT // max(1, len(strata))))
    counts = dict.fromkeys(strata, count)
    for item in plan_forks(spec) if missing_counts else ():
        if item.start_s in missing_counts:
            # The run itself is one of the unconstrained trials.
            missing_count = 0 if item.has_faulty_leader else missing_counts[item.start_s] - 1
            counts[item.start_s, item.has_faulty_leader] = max(item.count, missing_count)
    return tuple(
        ForksSpec(start_s=start_s, has_faulty_leader=stratum, count=count)
        for (start_s, stratum), count in sorted(counts.items())
    )


class PairDurations:
    """The shortest runs that measure a statistic as the first run, `advised`, does."""

    def __init__(self, advised: ArmSummary, episodes: list[Episode]) -> None:
        self._advised = advised
        self._spec = advised.manifest.spec
        self._episodes = {episode.window_s: episode for episode in episodes}
        self._compute_phase_duration_s = cache(self._compute_uncached_phase_duration_s)
        self.compute_episode_duration_s = cache(self._compute_uncached_episode_duration_s)

    def get_duration_s(self, item: ComparedStatistic) -> float:
        if item.episode_s:
            return self.compute_episode_duration_s(item.episode_s)
        if item.phase_s:
            return self._compute_phase_duration_s(item.phase_s[1])
        ends_s = [x.end_s for x in self._advised.recoveries if x.table == item.table]
        return self._compute_phase_duration_s(max(ends_s)) if ends_s else self._spec.duration_s

    def _compute_uncached_episode_duration_s(self, window_s: tuple[int, int]) -> float:
        """The load continues until the episode's deadline. A rate trace is scaled to the run."""
        spec, episode = self._spec, self._episodes.get(window_s)
        if episode is None:  # the end of a shortened run
            return float("inf")
        duration_s = min(episode.deadline_s, spec.duration_s)
        shortened = list_episodes(replace(spec, duration_s=duration_s))
        is_equal = any(x[:2] == episode[:2] and x.exposures == episode.exposures for x in shortened)
        return float(duration_s) if is_equal and not spec.load.rate_file else spec.duration_s

    def _compute_uncached_phase_duration_s(self, end_s: float) -> float:
        """The load continues for a phase of minimum length after the one that contains `end_s`."""
        spec, all_phases = self._spec, self._advised.phases
        phases = [phase for phase in all_phases if phase.start_s < end_s] or all_phases
        duration_s = min(phases[-1].end_s + compute_min_phase_length_s(spec), spec.duration_s)
        if spec.load.rate_file:
            return spec.duration_s
        is_equal = list_phases(replace(spec, duration_s=duration_s))[: len(phases)] == phases
        return float(duration_s) if is_equal else spec.duration_s
