"""Shortens a scenario for trials, and keeps every fault and the order of all transitions."""

from itertools import accumulate, chain, pairwise
from math import inf

import msgspec
import numpy as np
from msgspec.structs import replace

from gact.faults.windows import iterate_single_behaviors, iterate_single_faults
from gact.search.evaluation import Pair
from gact.spec.experiment import ExperimentSpec
from gact.spec.faults import FaultSpec
from gact.spec.load import BurstSpec
from gact.spec.schema import validate_table

_MIN_INTERVAL_TIMEOUT_COUNT = 6
_MIN_PERIOD_COUNT = 3
_MAX_RATE_MULTIPLIER = 1000.0  # of one burst


def shorten_scenario(spec: ExperimentSpec, target_duration_s: float) -> ExperimentSpec:
    """Scale each interval between transitions, but not below six base timeouts or a streak.

    A burst whose period would fall below that minimum is no transition. It repeats less often.
    """
    streak_ms = spec.guard.success_streak_round_count * spec.cluster.min_round_interval_ms
    timeout_ms = spec.cluster.base_timeout_ms
    min_length_s = max(_MIN_INTERVAL_TIMEOUT_COUNT * timeout_ms, streak_ms + timeout_ms) / 1000
    scale = target_duration_s / spec.duration_s
    frequent = [
        item for item in spec.load.bursts if 0 < (item.period_s or 0) * scale < min_length_s
    ]
    rare = tuple(item for item in spec.load.bursts if item not in frequent)
    end_s = spec.duration_s + spec.drain_timeout_s
    faults = [fault for fault in iterate_single_faults(spec) if fault.window_s[0] < end_s]
    load = replace(spec.load, rate_file=None, bursts=rare)
    times_s, multipliers = load.list_rate_segments(spec.duration_s)
    bursts = [
        BurstSpec(window_s=window_s, rate_multiplier=factor)
        for window_s, multiplier in zip(pairwise(times_s), multipliers, strict=True)
        for factor in _split_multiplier(multiplier)
    ]
    behaviors = list(iterate_single_behaviors(spec))
    windows_s = [item.window_s for item in faults] + [item.window_s for item in behaviors]
    times_s = sorted({*times_s, *(min(time_s, spec.duration_s) for time_s in chain(*windows_s))})
    lengths_s = [min(item, max(item * scale, min_length_s)) for item in np.diff(times_s)]
    new_times_s = list(accumulate(lengths_s, initial=0.0))

    def map_time(time_s: float) -> float:
        excess_s = max(0.0, min(time_s, FaultSpec().window_s[1]) - spec.duration_s)
        return round(float(np.interp(time_s, times_s, new_times_s)) + excess_s, 6)

    def map_window(window_s: tuple[float, float]) -> tuple[float, float]:
        return map_time(window_s[0]), map_time(window_s[1])

    duration_s = map_time(spec.duration_s)
    if duration_s >= spec.duration_s:
        return spec
    bursts = [replace(item, window_s=map_window(item.window_s)) for item in bursts]
    bursts += [_fit_period(item, map_time(item.window_s[0]), duration_s) for item in frequent]
    load = replace(spec.load, bursts=tuple(bursts))
    if load.rate_file:
        load = replace(load, rate_speedup=load.rate_speedup * spec.duration_s / duration_s)
    shortened = replace(
        spec,
        duration_s=duration_s,
        load=load,
        faults=tuple(replace(item, window_s=map_window(item.window_s)) for item in faults),
        byzantine=tuple(replace(x, window_s=map_window(x.window_s)) for x in behaviors),
    )
    try:  # it may exceed a limit, such as the number of bursts or of faults
        validate_table(msgspec.json.decode(msgspec.json.encode(shortened), type=ExperimentSpec))
    except ValueError:
        return spec
    return shortened


def extrapolate_ratio(pair: Pair, duration_s: float) -> float:
    """Estimate the harm ratio of a mean over `duration_s` from that of the shortened `pair`.

    Each cost budget starts full, so a trial can spend it much faster than a long run. That run
    repeats the trial's harm only as often as its capacity and refill cover the trial's charges.
    """
    spec, control_us = pair.spec, pair.control.charges_us
    budget_us = 1000 * spec.cluster.base_timeout_ms + 1e4 * spec.guard.budget_percent * duration_s
    charges_us = [value - control_us.get(use, 0) for use, value in pair.advised.charges_us.items()]
    repeat_count = max(1, budget_us / max([1, *charges_us]))
    harmed_fraction = repeat_count * spec.duration_s / duration_s
    return pair.harm_ratio if harmed_fraction >= 1 else 1 + (pair.harm_ratio - 1) * harmed_fraction


def _split_multiplier(multiplier: float) -> list[float]:
    """Return the multipliers of overlapping bursts that have this product."""
    factors = []
    while _MAX_RATE_MULTIPLIER < multiplier < inf:
        factors.append(_MAX_RATE_MULTIPLIER)
        multiplier /= _MAX_RATE_MULTIPLIER
    return factors if multiplier == 1 else [*factors, multiplier]


def _fit_period(burst: BurstSpec, start_s: float, duration_s: float) -> BurstSpec:
    """Keep the period, unless the shortened run would then have fewer than three of them."""
    period_s = burst.period_s or duration_s
    scale = min(1.0, duration_s / (_MIN_PERIOD_COUNT * period_s))
    length_s = (burst.window_s[1] - burst.window_s[0]) * scale
    return replace(burst, window_s=(start_s, start_s + length_s), period_s=period_s * scale)
