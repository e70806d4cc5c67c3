"""Cuts a harm's episode out of its experiment, as a stand-alone experiment."""

from collections.abc import Iterator
from itertools import count
from math import ceil, floor, sqrt
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gact.checks.results import PROMISE_NAMES, RECOVERY_METRICS
from gact.confirm.scaling import describe_size
from gact.evidence.manifest import read_manifest
from gact.explain.measures import compute_waits_ms
from gact.faults.episodes import get_cycle_duration_s, list_episodes
from gact.search.shortening import crop_scenario
from gact.spec.experiment import ExperimentSpec
from gact.verdict.results import Harm

# In base timeouts.
_MAX_WINDOW_TIMEOUT_COUNT = 12  # of a first excerpt
_MARGIN_TIMEOUT_COUNT = 2  # around the harm, and for the last commands
_GROWTH_FACTOR = 3  # of each longer excerpt's lead-in
_GOLDEN_RATIO = (1 + sqrt(5)) / 2  # its multiples are spread evenly modulo 1


class Draw(NamedTuple):
    spec: ExperimentSpec
    window_s: tuple[int, int]  # in which the harm is measured


class CaseLimits(NamedTuple):
    node_count: int | None = None  # None: as many as the hosts can carry
    duration_s: int = 300


class Case(NamedTuple):
    """All times are those of `spec`."""

    spec: ExperimentSpec
    window_s: tuple[int, int]
    excerpt_s: tuple[int, int]

    @property
    def duration_s(self) -> int:
        return self.excerpt_s[1] - self.excerpt_s[0]

    def describe_excerpt(self) -> str:
        return f"seconds {self.excerpt_s[0]} to {self.excerpt_s[1]} with {describe_size(self.spec)}"

    def build_draw(self, index: int) -> Draw:
        """Each has its own leader order, and meets the faults at its own position in the views."""
        spec, (start_s, end_s) = self.spec, self.excerpt_s
        shift_s = index * _GOLDEN_RATIO % 1 * get_cycle_duration_s(spec)
        offset_s = round(max(0, start_s - shift_s), 3)
        phases = tuple(
            replace(x, window_s=(max(0, x.window_s[0] - offset_s), x.window_s[1] - offset_s))
            for x in spec.advisor.phases
            if x.window_s[1] > offset_s
        )
        excerpt = replace(
            crop_scenario(spec, offset_s, min(end_s, spec.duration_s) - offset_s),
            replicate=index + 1,
            advisor=replace(spec.advisor, phases=phases),
        )
        return Draw(
            excerpt, (floor(self.window_s[0] - offset_s), ceil(self.window_s[1] - offset_s))
        )


def iterate_cases(spec: ExperimentSpec, window_s: tuple[int, int]) -> Iterator[Case]:
    """Yield ever longer excerpts, up to the one from time zero. The first has a streak's lead-in.

    A longer one has what the advisor learned earlier, and more of a loss that builds up.
    """
    cluster = spec.cluster
    margin_s = _MARGIN_TIMEOUT_COUNT * cluster.base_timeout_ms / 1000
    lead_s = spec.guard.success_streak_round_count * cluster.min_round_interval_ms / 1000 + margin_s
    for exponent in count():
        start_s = max(0, floor(window_s[0] - lead_s * _GROWTH_FACTOR**exponent))
        yield Case(spec, window_s, (start_s, ceil(window_s[1] + margin_s)))
        if not start_s:
            return


def locate_harm(spec: ExperimentSpec, harm: Harm, runs: tuple[Path, Path]) -> tuple[int, int]:
    """Return the window to measure. `runs` are the advised run and the control with `harm`."""
    for episode in list_episodes(spec):
        if episode.window_s == harm.episode_s:
            end_s = episode.get_end_s(harm.has_faulty_leader)
            if harm.metric in RECOVERY_METRICS:
                end_s = max(end_s, ceil(episode.transitions[-1].time_s + harm.advised / 1000))
            return episode.start_s, end_s
    timeout_s = spec.cluster.base_timeout_ms / 1000
    margin_s = _MARGIN_TIMEOUT_COUNT * timeout_s
    start_s, end_s = max(0, floor(harm.window_s[0] - margin_s)), ceil(harm.window_s[1] + margin_s)
    length_s = ceil(_MAX_WINDOW_TIMEOUT_COUNT * timeout_s)
    # A part of a recovery or of a deadline would not show the harm.
    if end_s - start_s <= length_s or harm.metric in (*RECOVERY_METRICS, *PROMISE_NAMES):
        return start_s, end_s
    advised_ms, control_ms = (compute_waits_ms(run, read_manifest(run), end_s) for run in runs)
    excesses_ms = np.convolve((advised_ms - control_ms)[start_s:], np.ones(length_s), "valid")
    # Of equally bad windows, an early one needs the shortest lead-in.
    start_s += int((excesses_ms >= excesses_ms.max() - abs(excesses_ms.max()) / 10).argmax())
    return start_s, start_s + length_s
