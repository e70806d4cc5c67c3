"""Shortens a scenario for trials: to an excerpt, or with all its transitions in their order."""

from collections.abc import Iterable
from itertools import accumulate, chain, pairwise
from math import inf, modf
from typing import TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from gact.faults.windows import iterate_single_behaviors, iterate_single_faults
from gact.spec.experiment import ExperimentSpec
from gact.spec.faults import ByzantineSpec, FaultSpec
from gact.spec.load import BurstSpec, LoadSpec
from gact.spec.schema import validate_table

_MIN_INTERVAL_TIMEOUT_COUNT = 6
_MIN_PERIOD_COUNT = 3
_MAX_RATE_MULTIPLIER = 1000.0  # of one burst
_LASTING_S = FaultSpec().window_s[1]
_EntryT = TypeVar("_EntryT", FaultSpec, ByzantineSpec, BurstSpec)


def cut_excerpt(
    spec: ExperimentSpec, focus_fraction: float, lead_s: float, duration_s: float
) -> ExperimentSpec:
    """Keep `duration_s`, from `lead_s` before the transition that `focus_fraction` selects."""
    if duration_s >= spec.duration_s:
        return spec
    start_s = _select_transition_s(spec, focus_fraction) - lead_s
    return crop_scenario(spec, min(max(0.0, start_s), spec.duration_s - duration_s), duration_s)


def crop_scenario(spec: ExperimentSpec, start_s: float, duration_s: float) -> ExperimentSpec:
    """A disturbance that is active at `start_s` begins at time 0."""

    def crop_entries(entries: Iterable[_EntryT]) -> tuple[_EntryT, ...]:
        cropped = []
        for item in entries:
            first_s, last_s = (round(time_s - start_s, 6) for time_s in item.window_s)
            if first_s < duration_s and last_s > 0:
                cropped.append(replace(item, window_s=(max(0.0, first_s), last_s)))
        return tuple(cropped)

    bursts = crop_entries(_list_single_bursts(spec, spec.load.bursts))
    load = replace(_crop_rate_file(spec, start_s, duration_s), bursts=bursts)
    faults = crop_entries(iterate_single_faults(spec))
    return _replace_schedule(
        spec, duration_s, load, faults, crop_entries(iterate_single_behaviors(spec))
    )


def _crop_rate_file(spec: ExperimentSpec, start_s: float, duration_s: float) -> LoadSpec:
    """`rate_per_s` is the mean over the part that plays, so it changes with that part."""
    load = spec.load
    if not load.rate_file:
        return load
    times_s, multipliers = replace(load, bursts=()).list_rate_segments(spec.duration_s)
    mean = np.diff(np.clip(times_s, start_s, start_s + duration_s)) @ multipliers / duration_s
    if not mean:
        return replace(load, rate_file=None, rate_per_s=0)
    rate_start_s = load.rate_start_s + start_s * load.rate_speedup
    return replace(load, rate_start_s=rate_start_s, rate_per_s=float(mean * load.rate_per_s))


def _select_transition_s(spec: ExperimentSpec, fraction: float) -> float:
    """Each entry has an equal share of the fractions, however often it recurs."""
    schedule = spec.draw_schedule()
    groups = [[*item.windows_s] for item in schedule.byzantine]
    groups += [spec.load.list_burst_windows_s(spec.duration_s), *([] for _ in spec.faults)]
    for fault in schedule.faults:
        groups[len(spec.byzantine) + 1 + fault.entry_index].append(fault.window_s)
    times_s = [[x for x in sorted(chain(*group)) if x < spec.duration_s] for group in groups]
    times_s = list(filter(None, times_s)) or [[0.0]]
    remainder, index = modf(fraction * len(times_s))
    return times_s[int(index)][int(remainder * len(times_s[int(index)]))]


def shorten_scenario(spec: ExperimentSpec, target_duration_s: float) -> ExperimentSpec:
    """Scale each interval between transitions, but not below six base timeouts or a streak.

    An entry whose period would fall below that minimum is no transition. It repeats less often.
    """
    streak_ms = spec.guard.success_streak_round_count * spec.cluster.min_round_interval_ms
    timeout_ms = spec.cluster.base_timeout_ms
    min_length_s = max(_MIN_INTERVAL_TIMEOUT_COUNT * timeout_ms, streak_ms + timeout_ms) / 1000
    scale = target_duration_s / spec.duration_s

    def split_entries(entries: Iterable[_EntryT]) -> tuple[tuple[_EntryT, ...], list[_EntryT]]:
        frequent = [item for item in entries if 0 < (item.period_s or 0) * scale < min_length_s]
        return tuple(item for item in entries if item not in frequent), frequent

    rare_bursts, frequent_bursts = split_entries(spec.load.bursts)
    rare_faults, frequent_faults = split_entries(spec.faults)
    rare_behaviors, frequent_behaviors = split_entries(spec.byzantine)
    rare = replace(spec, faults=rare_faults, byzantine=rare_behaviors)
    end_s = spec.duration_s + spec.drain_timeout_s
    faults = [fault for fault in iterate_single_faults(rare) if fault.window_s[0] < end_s]
    behaviors, bursts = list(iterate_single_behaviors(rare)), _list_single_bursts(spec, rare_bursts)
    times_s = [0.0, spec.duration_s, *chain(*(item.window_s for item in bursts))]
    windows_s = [item.window_s for item in faults] + [item.window_s for item in behaviors]
    times_s = sorted({*times_s, *(min(time_s, spec.duration_s) for time_s in chain(*windows_s))})
    lengths_s = [min(item, max(item * scale, min_length_s)) for item in np.diff(times_s)]
    new_times_s = list(accumulate(lengths_s, initial=0.0))

    def map_time(time_s: float) -> float:
        excess_s = max(0.0, min(time_s, _LASTING_S) - spec.duration_s)
        return round(float(np.interp(time_s, times_s, new_times_s)) + excess_s, 6)

    def map_entries(singles: list[_EntryT], frequent: list[_EntryT]) -> tuple[_EntryT, ...]:
        mapped = [replace(x, window_s=tuple(map(map_time, x.window_s))) for x in singles]
        return tuple(
            mapped + [_fit_period(x, map_time(x.window_s[0]), duration_s) for x in frequent]
        )

    duration_s = map_time(spec.duration_s)
    if duration_s >= spec.duration_s:
        return spec
    load = replace(spec.load, bursts=map_entries(bursts, frequent_bursts))
    if load.rate_file:  # it plays faster
        load = replace(load, rate_speedup=load.rate_speedup * spec.duration_s / duration_s)
    return _replace_schedule(
        spec,
        duration_s,
        load,
        map_entries(faults, frequent_faults),
        map_entries(behaviors, frequent_behaviors),
    )


def _replace_schedule(
    spec: ExperimentSpec,
    duration_s: float,
    load: LoadSpec,
    faults: tuple[FaultSpec, ...],
    behaviors: tuple[ByzantineSpec, ...],
) -> ExperimentSpec:
    """Return `spec` if the result exceeds a limit, as on bursts."""
    result = replace(spec, duration_s=duration_s, load=load, faults=faults, byzantine=behaviors)
    try:
        validate_table(msgspec.json.decode(msgspec.json.encode(result), type=ExperimentSpec))
    except ValueError:
        return spec
    return result


def _list_single_bursts(spec: ExperimentSpec, bursts: tuple[BurstSpec, ...]) -> list[BurstSpec]:
    load = replace(spec.load, rate_file=None, bursts=bursts)
    times_s, multipliers = load.list_rate_segments(spec.duration_s)
    return [
        BurstSpec(window_s=window_s, rate_multiplier=factor)
        for window_s, multiplier in zip(pairwise(times_s), multipliers, strict=True)
        for factor in _split_multiplier(multiplier)
    ]


def _split_multiplier(multiplier: float) -> list[float]:
    """Return the multipliers of overlapping bursts that have this product."""
    factors = []
    while _MAX_RATE_MULTIPLIER < multiplier < inf:
        factors.append(_MAX_RATE_MULTIPLIER)
        multiplier /= _MAX_RATE_MULTIPLIER
    return factors if multiplier == 1 else [*factors, multiplier]


def _fit_period(entry: _EntryT, start_s: float, duration_s: float) -> _EntryT:
    """Keep the period, unless the shortened run would then have fewer than three of them."""
    period_s = entry.period_s or duration_s
    scale = min(1.0, duration_s / (_MIN_PERIOD_COUNT * period_s))
    length_s = (entry.window_s[1] - entry.window_s[0]) * scale
    if not isinstance(entry, BurstSpec):
        entry = replace(entry, start_jitter_s=min(entry.start_jitter_s, period_s) * scale)
    return replace(entry, window_s=(start_s, start_s + length_s), period_s=period_s * scale)
