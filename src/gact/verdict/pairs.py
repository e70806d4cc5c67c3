"""The runs of the replicate pairs that a verdict requests."""

from functools import cache
from typing import NamedTuple

from msgspec.structs import replace

from gact.evidence.layout import get_pair_paths
from gact.faults.fork_times import EpisodeIndex
from gact.spec.experiment import ExperimentSpec, build_control_spec
from gact.verdict.phases import compute_min_phase_length_s, list_phases
from gact.verdict.results import ComparedStatistic
from gact.verdict.summary import ArmSummary


class PairRun(NamedTuple):
    path: str  # relative to the experiment directory
    spec: ExperimentSpec


class PairRequest(NamedTuple):
    """The next pair. It depends on the earlier ones, so a later pair may be another one."""

    needed_count: int  # its index; pairs are numbered from 1
    max_count: int  # the verdict reads no pair beyond this one
    duration_s: float
    advisor_seed: int | None = None  # of an earlier loss that it repeats; None: a new one
    likely_count: int = 0  # the pairs up to this index will probably be needed, and be equal


def list_pair_runs(
    spec: ExperimentSpec,
    index: int,
    duration_s: float,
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
        simulator=replace(spec.simulator, forks=()),
    )
    return PairRun(advised_path, advised), PairRun(control_path, build_control_spec(advised))


class PairDurations:
    """The shortest runs that measure a statistic as the first run, `advised`, does."""

    def __init__(self, advised: ArmSummary, episodes: EpisodeIndex) -> None:
        self._advised = advised
        self._spec = advised.manifest.spec
        self._episodes = episodes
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
        spec, episode = self._spec, self._episodes[window_s[0]]
        if episode.window_s != window_s:  # the end of a shortened run
            return float("inf")
        duration_s = min(episode.deadline_s, spec.duration_s)
        shortened = EpisodeIndex(replace(spec, duration_s=duration_s))[episode.start_s]
        is_equal = shortened[:2] == episode[:2] and shortened.exposures == episode.exposures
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
