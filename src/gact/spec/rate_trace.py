"""A recorded rate of commands, and its mapping to the time of a run."""

from functools import lru_cache
from math import ceil
from typing import Annotated, Literal

import numpy as np
from msgspec import Meta, Struct

from gact.arrays import FloatArray
from gact.spec.data.urls import decode_data_url

MAX_INTERVAL_COUNT = 1_000_000
MAX_TRACE_RATE = 1e15
_MAX_REPEATED_INTERVAL_COUNT = 4 * MAX_INTERVAL_COUNT
_PEAK_MULTIPLIER = 2

RateLayout = Literal["rates", "counts", "trailing-counts", "requests", "series"]
Segments = tuple[FloatArray, FloatArray]
"""The boundaries in seconds of the intervals of constant rate, and their multipliers."""


class RateTrace(Struct, frozen=True):
    """Consecutive intervals of constant rate. Only the ratios of the rates matter."""

    lengths_us: tuple[Annotated[int, Meta(gt=0, le=2**62)], ...]
    rates: tuple[Annotated[float, Meta(ge=0, le=MAX_TRACE_RATE)], ...]

    def __post_init__(self) -> None:
        if not 0 < len(self.rates) == len(self.lengths_us):
            raise ValueError("expected as many rates as lengths_us, and at least one")


@lru_cache(4)  # every copy of a specification validates its peak rate
def fit_trace(url: str, start_s: float, speedup: float, duration_s: float) -> Segments:
    """Cut or repeat the trace to `duration_s`, and scale it to a mean multiplier of 1."""
    trace = decode_data_url(url, RateTrace, "load.rate_file")
    ends_s = np.cumsum(trace.lengths_us, dtype=float) / 1e6
    if start_s >= ends_s[-1]:
        raise ValueError(
            f"load.rate_start_s = {start_s:g}: expected less than the {ends_s[-1]:g} s "
            "of load.rate_file"
        )
    end_s = start_s + duration_s * speedup
    repeat_count = ceil(end_s / ends_s[-1])
    if repeat_count * len(ends_s) > _MAX_REPEATED_INTERVAL_COUNT:
        raise ValueError(
            f"load.rate_file has {len(ends_s)} rates and repeats {repeat_count} times in "
            f"duration_s = {duration_s:g}: expected at most {_MAX_REPEATED_INTERVAL_COUNT} in all"
        )
    starts_s = np.add.outer(ends_s[-1] * np.arange(repeat_count), np.append(0, ends_s[:-1]))
    times_s = np.append((starts_s.ravel() - start_s) / speedup, duration_s).clip(0, duration_s)
    is_used = np.diff(times_s) > 0
    times_s = np.append(times_s[:-1][is_used], duration_s)
    rates = np.tile(trace.rates, repeat_count)[is_used]
    total = (np.diff(times_s) * rates).cumsum()[-1]  # unlike `sum`, it has a fixed order
    if total == 0:
        raise ValueError(
            f"load.rate_file has no commands from {start_s:g} s to {end_s:g} s: expected a "
            "positive rate; load.rate_start_s selects another part"
        )
    return times_s, rates / total * duration_s


def multiply_segments(
    segments: Segments, times_s: list[float], multipliers: list[float]
) -> tuple[list[float], list[float]]:
    merged_s = np.union1d(segments[0], times_s)
    first, second = (
        np.take(values, np.searchsorted(boundaries_s, merged_s[:-1], "right") - 1)
        for boundaries_s, values in (segments, (times_s, multipliers))
    )
    return merged_s.tolist(), (first * second).tolist()


def list_peak_windows_s(segments: Segments) -> list[tuple[float, float]]:
    """Return the ranges of whole seconds that each have over twice the mean rate."""
    times_s, multipliers = segments
    totals = np.append(0, (np.diff(times_s) * multipliers).cumsum())
    means = np.diff(np.interp(np.arange(ceil(times_s[-1]) + 1), times_s, totals))
    edges_s = np.flatnonzero(np.diff(means > _PEAK_MULTIPLIER, prepend=False, append=False))
    return list(zip(edges_s[::2].tolist(), edges_s[1::2].tolist(), strict=True))
