"""The `[verdict]` table: the thresholds at which a difference from the control is material."""

from typing import Annotated

from msgspec import Meta, Struct

MAX_REPLICATE_COUNT = 100

Factor = Annotated[float, Meta(ge=1, le=1e6)]
Margin = Annotated[float, Meta(ge=0, le=1e6)]
Ratio = Annotated[float, Meta(ge=0, le=1)]


class VerdictSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A duration is material above `factor` times the control's plus `margin` base timeouts."""

    window_s: Annotated[float, Meta(ge=0.1, le=1e6)] = 10.0
    consecutive_window_count: Annotated[int, Meta(ge=1)] = 2
    min_acknowledged_ratio: Ratio = 0.99
    min_throughput_ratio: Ratio = 0.8
    mean_latency_factor: Factor = 1.2
    median_latency_factor: Factor = 1.25
    median_latency_margin_timeouts: Margin = 0.5
    tail_latency_factor: Factor = 1.25
    tail_latency_margin_timeouts: Margin = 0.5
    commit_gap_factor: Factor = 1.25
    commit_gap_margin_timeouts: Margin = 0.5
    recovery_factor: Factor = 1.25
    recovery_margin_timeouts: Margin = 0.5
    # Of replicate pairs. None: 8 in the simulator and 4 live.
    max_replicate_count: Annotated[int, Meta(ge=0, le=MAX_REPLICATE_COUNT)] | None = None
    # Adds trials until a run without a loss has this bound. None: only the default trials.
    max_harm_probability: Annotated[float, Meta(ge=0.001, lt=1)] | None = None
    # Replaces the deadline of the `progress` promise that docs/reference/promises.md states.
    progress_deadline_ms: Annotated[int, Meta(ge=1)] | None = None
