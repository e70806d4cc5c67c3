"""The `[load]` table of an experiment file."""

from bisect import bisect
from collections import Counter
from collections.abc import Sequence
from itertools import accumulate, pairwise
from math import ceil, fsum, prod
from typing import Annotated, Literal

from msgspec import Meta, Struct

from gact.core.config import Preload
from gact.spec.rate_trace import (
    RateLayout,
    Segments,
    fit_trace,
    list_peak_windows_s,
    multiply_segments,
)
from gact.spec.round_trips import suggest_region
from gact.state.commands import COMMAND_OVERHEAD_BYTES, REQUEST_OVERHEAD_BYTES

MAX_RATE_PER_S = 10_000_000
MAX_PRELOADED_KEY_COUNT = 100_000_000
MAX_PRELOADED_BYTES = 16 << 30
KEY_BYTES = 8
"""The size of a generated key. The rest of a put's `command_size_bytes` is its value."""

_CommandSize = Annotated[int, Meta(gt=KEY_BYTES, le=1 << 20)]
_Exponent = Annotated[float, Meta(ge=0, le=4)]
_Seconds = Annotated[float, Meta(ge=0, le=1e7)]
_Weight = Annotated[float, Meta(gt=0, le=1e12)]


class BurstSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Multiplies the rate in `window_s`, and again every `period_s`. Overlaps multiply."""

    window_s: tuple[_Seconds, _Seconds]
    rate_multiplier: Annotated[float, Meta(ge=0, le=1_000)] = 2.0
    period_s: Annotated[float, Meta(ge=0.1, le=1e7)] | None = None

    def check_values(self) -> None:
        start_s, end_s = self.window_s
        if end_s <= start_s:
            raise ValueError(f"window_s = {list(self.window_s)}: expected a start before the end")
        if self.period_s is not None and self.period_s < end_s - start_s:
            raise ValueError(
                f"period_s = {self.period_s}: expected at least the length of "
                f"window_s = {list(self.window_s)}"
            )


class CommandSizeSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    size_bytes: _CommandSize
    weight: _Weight = 1.0


class ClientRegionSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    region: str
    weight: _Weight = 1.0


class LoadSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    rate_per_s: Annotated[float, Meta(ge=0, le=MAX_RATE_PER_S)] = 20_000.0
    rate_file: str | None = None  # a path, which loading replaces with a data URL
    rate_columns: Annotated[tuple[str, ...], Meta(max_length=2)] = ()
    rate_layout: RateLayout | None = None  # by default, from the columns' names
    rate_time_format: str | None = None  # a unit, or a format of strptime
    rate_start_s: Annotated[float, Meta(ge=0, le=1e10)] = 0.0
    rate_speedup: Annotated[float, Meta(ge=1e-6, le=1e9)] = 1.0
    arrivals: Literal["poisson", "uniform"] = "poisson"
    bursts: Annotated[tuple[BurstSpec, ...], Meta(max_length=1_000)] = ()
    command_size_bytes: _CommandSize = 64
    # If not empty, this mix replaces command_size_bytes.
    command_sizes: Annotated[tuple[CommandSizeSpec, ...], Meta(max_length=256)] = ()
    key_count: Annotated[int, Meta(ge=1, le=1_000_000_000)] = 100_000
    preload_keys: bool = False
    key_zipf_exponent: _Exponent = 1.1
    read_fraction: Annotated[float, Meta(ge=0, le=1)] = 0.1
    session_count: Annotated[int, Meta(ge=1, le=4_096)] = 16
    client_count: Annotated[int, Meta(ge=1, le=1_000_000)] = 4_096
    client_zipf_exponent: _Exponent = 0.8
    # If empty, every region of the network has the same weight.
    client_regions: tuple[ClientRegionSpec, ...] = ()
    run_interval_ms: Annotated[int, Meta(ge=1, le=60_000)] | None = None
    retry_interval_ms: Annotated[int, Meta(ge=10, le=3_600_000)] = 1_500
    timeout_ms: Annotated[int, Meta(ge=1, le=10**10)] = 120_000

    def check_values(self) -> None:
        names = [entry.region for entry in self.client_regions]
        if len(set(names)) < len(names):
            raise ValueError(f"client_regions = {names}: expected distinct regions")
        if len(self.client_regions) > self.session_count:
            raise ValueError(
                f"session_count = {self.session_count}: expected at least one session for each "
                f"of the {len(self.client_regions)} client_regions"
            )
        if self.preload_keys:
            size_bytes = self.compute_mean_size_bytes()
            max_count = min(MAX_PRELOADED_KEY_COUNT, int(MAX_PRELOADED_BYTES / size_bytes))
            if self.key_count > max_count:
                raise ValueError(
                    f"key_count = {self.key_count}: expected at most {max_count} with "
                    f"preload_keys = true and commands of {size_bytes:.0f} bytes"
                )

    def build_preload(self) -> Preload | None:
        sizes = ((size.size_bytes - KEY_BYTES, size.weight) for size in self.list_command_sizes())
        return Preload(self.key_count, tuple(sizes)) if self.preload_keys else None

    def get_request_interval_us(self) -> int:
        """By default, many sessions cut requests less often: each costs a signature check."""
        return 1_000 * (self.run_interval_ms or min(max(self.session_count, 100), 400))

    def list_command_sizes(self) -> tuple[CommandSizeSpec, ...]:
        return self.command_sizes or (CommandSizeSpec(size_bytes=self.command_size_bytes),)

    def compute_mean_size_bytes(self) -> float:
        """Return the mean size of a put."""
        sizes = self.list_command_sizes()
        total_weight = fsum(size.weight for size in sizes)
        return fsum(size.size_bytes * size.weight for size in sizes) / total_weight

    def get_region_weights(self, regions: Sequence[str]) -> dict[int, float]:
        """Return the weight of each region that has clients, by index into `regions`."""
        if self.client_regions:
            return {regions.index(entry.region): entry.weight for entry in self.client_regions}
        return dict.fromkeys(range(min(len(regions), self.session_count)), 1.0)

    def assign_session_regions(self, regions: Sequence[str]) -> list[int]:
        """Give each region with clients one session, and apportion the others by weight."""
        weights = self.get_region_weights(regions)
        indexes, totals = list(weights), list(accumulate(weights.values()))
        spare_count = self.session_count - len(indexes)
        return indexes + [
            indexes[bisect(totals, totals[-1] * (spare + 0.5) / spare_count)]
            for spare in range(spare_count)
        ]

    def list_rate_segments(self, duration_s: float) -> tuple[list[float], list[float]]:
        """Return the boundaries of the intervals of constant rate, and their multipliers."""
        bursts, trace = self._list_burst_segments(duration_s), self._fit_trace(duration_s)
        return multiply_segments(trace, *bursts) if trace else bursts

    def list_burst_windows_s(self, duration_s: float) -> list[tuple[float, float]]:
        """Include the peaks of `rate_file`, but not its ordinary variation."""
        times_s, multipliers = self._list_burst_segments(duration_s)
        segments = zip(pairwise(times_s), multipliers, strict=True)
        windows_s = [window_s for window_s, multiplier in segments if multiplier != 1]
        trace = self._fit_trace(duration_s)
        return windows_s + (list_peak_windows_s(trace) if trace else [])

    def _fit_trace(self, duration_s: float) -> Segments | None:
        if not self.rate_file:
            return None
        return fit_trace(self.rate_file, self.rate_start_s, self.rate_speedup, duration_s)

    def _list_burst_segments(self, duration_s: float) -> tuple[list[float], list[float]]:
        changes = []
        for burst in self.bursts:
            start_s, end_s = burst.window_s
            period_s = burst.period_s or duration_s
            for repeat in range(ceil((duration_s - start_s) / period_s)):
                changes.append((start_s + repeat * period_s, burst.rate_multiplier, 1))
                changes.append(
                    (min(end_s + repeat * period_s, duration_s), burst.rate_multiplier, -1)
                )
        times_s, multipliers = [0.0], []
        active: Counter[float] = Counter()
        for time_s, multiplier, step in [*sorted(changes), (duration_s, 1.0, 0)]:
            if time_s > times_s[-1]:
                times_s.append(time_s)
                multipliers.append(prod(active.elements(), start=1.0))
            active[multiplier] += step
        return times_s, multipliers

    def check_limits(self, duration_s: float, max_run_bytes: int) -> None:
        """Raise ValueError if the peak rate is too high, or a command does not fit in a request."""
        peak_rate_per_s = self.rate_per_s * max(self.list_rate_segments(duration_s)[1])
        if peak_rate_per_s > MAX_RATE_PER_S:
            keys = "load.rate_file and load.bursts" if self.rate_file else "load.bursts"
            raise ValueError(
                f"{keys} give a peak rate of {peak_rate_per_s:.0f} commands/s: "
                f"expected at most {MAX_RATE_PER_S}"
            )
        size_bytes = max(size.size_bytes for size in self.list_command_sizes())
        max_size_bytes = max_run_bytes - REQUEST_OVERHEAD_BYTES - COMMAND_OVERHEAD_BYTES
        if size_bytes > max_size_bytes:
            raise ValueError(
                f"load has commands of {size_bytes} bytes: expected at most {max_size_bytes} with "
                f"cluster.max_run_bytes = {max_run_bytes}"
            )

    def check_regions(self, regions: Sequence[str]) -> None:
        """Raise ValueError unless each of `client_regions` is one of the network's `regions`."""
        for entry in self.client_regions:
            if entry.region not in regions:
                raise ValueError(
                    f"load.client_regions has region = {entry.region!r}: "
                    f"{suggest_region(entry.region, regions)}"
                )
