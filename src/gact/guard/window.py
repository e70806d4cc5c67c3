"""The congestion window: the most payload that a leader puts into one block.

journal/congestion-window.md has the measurements behind each rule.
"""

from bisect import bisect_right

from msgspec import Struct
from msgspec.structs import replace

from gact.core.config import NO_NODE, ClusterConfig
from gact.core.facts import RoundSample
from gact.core.local import flag_different, flag_less, select_value
from gact.core.parameters import NodeObservation
from gact.core.views import JOLTEON_VIEWS, SPAN_ROUND_COUNT, ViewLayout

OCTAVE_STEP_COUNT = 4
MIN_WINDOW_BYTES = 2 << 10
MAX_INITIAL_WINDOW_BYTES = 2 << 20
MAX_DECREASE_STEP_COUNT = 2 * OCTAVE_STEP_COUNT
PROBE_STEP_COUNT = 3 * OCTAVE_STEP_COUNT
SAMPLE_COUNT = 2 * SPAN_ROUND_COUNT

# Quarter octaves up to the largest legal `max_block_bytes`, as integers for exact replay.
STEP_BYTES = tuple(
    (MIN_WINDOW_BYTES << octave) * numerator // 32
    for octave in range(20)
    for numerator in (32, 38, 45, 54)
)


class WindowLimits(Struct, frozen=True):
    max_bytes: int
    max_step: int
    initial_step: int
    fast_round_ms: int  # shorter rounds are not told apart
    duration_step_ms: int
    views: ViewLayout = JOLTEON_VIEWS  # stored plug-ins set only the fields above
    spread_ms: int = 0  # what a distant leader or a cold connection adds to the shortest round
    capacity_bytes: int | None = None  # the largest payload within the capacity condition


class WindowState(Struct, frozen=True, gc=False):
    step: int | None = None  # None: `WindowLimits.initial_step`
    samples: tuple[RoundSample, ...] = ()  # the latest certified rounds, oldest first
    # A decrease that one leader's rounds call for, until another leader's confirm or refute it.
    pending_leader: int = NO_NODE
    pending_step: int = 0


def convert_to_step(size_bytes: int) -> int:
    """Return the highest step of at most `size_bytes`, or 0."""
    return max(bisect_right(STEP_BYTES, size_bytes) - 1, 0)


def build_window_limits(config: ClusterConfig) -> WindowLimits:
    """The initial window crosses the relay tree in a fast round, at the declared bandwidth.

    It also meets the capacity condition, because a block that TCP cannot carry in time delays the
    later rounds on its connections.
    """
    fast_round_us = max(config.base_timeout_us // 4, config.round_interval_us * 5 // 4)
    initial_bytes = config.egress_bytes_per_s * config.base_timeout_us // 4_000_000
    initial_bytes = min(initial_bytes // (2 * config.fan_out), MAX_INITIAL_WINDOW_BYTES)
    initial_bytes = min(initial_bytes, config.max_initial_window_bytes or initial_bytes)
    max_step = convert_to_step(config.max_block_bytes - 1) + 1
    return WindowLimits(
        max_bytes=config.max_block_bytes,
        max_step=max_step,
        initial_step=min(convert_to_step(initial_bytes), max_step),
        fast_round_ms=max(fast_round_us // 1000, 1),
        duration_step_ms=max(config.base_timeout_us // 16_000, 1),
        views=config.views,
        spread_ms=3 * config.max_round_trip_us // 2000,
        capacity_bytes=config.max_initial_window_bytes,
    )


def measure_round(limits: WindowLimits, observation: NodeObservation) -> RoundSample | None:
    """Return the round that has just ended, or None if its size or duration is unknown.

    Its `duration_ms` and `is_own` are local integers.
    """
    size_bytes, leader = observation.previous_block_bytes, observation.previous_leader
    if size_bytes < 0:
        return None
    if observation.trigger == "tc":
        return RoundSample(convert_to_step(size_bytes), 0, leader, 0, False)
    round_us, step_ms = observation.previous_round_us, limits.duration_step_ms
    if observation.trigger != "qc" or round_us == 0:
        return None
    is_slow = flag_less(1000 * limits.fast_round_ms, round_us)
    slow_ms = (round_us + (1000 * step_ms - 1)) // (1000 * step_ms) * step_ms
    duration_ms = select_value(is_slow, slow_ms, limits.fast_round_ms)
    is_own = flag_less(flag_different(leader, observation.node), is_slow)
    index = limits.views.get_round_index(observation.round - 1)
    return RoundSample(convert_to_step(size_bytes), duration_ms, leader, index, is_own)


def resolve_sample(sample: RoundSample, duration_ms: int, is_own: int) -> RoundSample:
    """Return `sample` with the plain values of those two local integers."""
    return replace(sample, duration_ms=int(duration_ms), is_own=bool(is_own))


def get_step(limits: WindowLimits, state: WindowState) -> int:
    return limits.initial_step if state.step is None else state.step


def estimate_delay_ms(limits: WindowLimits, samples: tuple[RoundSample, ...]) -> int:
    """Return the time that recent rounds took at any block size."""
    return min([sample.duration_ms for sample in samples], default=limits.fast_round_ms)


def compute_window_bytes(limits: WindowLimits, state: WindowState, starts_span: bool) -> int:
    """After a span with no fast round, the next block is small: its duration is delay alone.

    Otherwise a standing backlog would pass for delay, and raise the target without end.
    """
    step = get_step(limits, state)
    last_span = state.samples[-SPAN_ROUND_COUNT:]
    if starts_span and estimate_delay_ms(limits, last_span) > limits.fast_round_ms:
        step = max(step - PROBE_STEP_COUNT, 0)
    return min(STEP_BYTES[step], limits.max_bytes)


def advance_window(
    limits: WindowLimits, state: WindowState, sample: RoundSample, timeout_ms: int
) -> WindowState:
    """`timeout_ms` is the baseline timeout."""
    if sample.duration_ms == 0:
        if sample.size_step == 0:
            return state
        third_step = convert_to_step(STEP_BYTES[sample.size_step] // 3)
        decreased = decrease_window(limits, state, state.samples, sample, third_step)
        # Such a failure may be the first sign of a thinner link, but confirms no earlier one.
        is_refuted = _has_certified_size(state.samples, sample)
        return replace(decreased, step=state.step) if is_refuted else decreased

    samples = (*state.samples, sample)[-SAMPLE_COUNT:]
    delay_ms = estimate_delay_ms(limits, samples)
    small_block_ms = _find_small_block_duration_ms(state.samples, sample)
    target_ms = min(2 * max(delay_ms, small_block_ms) + limits.spread_ms, timeout_ms * 7 // 8)
    if sample.duration_ms == limits.fast_round_ms:
        return increase_window(limits, state, samples, sample, limits.max_step)
    is_in_time = sample.duration_ms <= target_ms
    # Taking the whole duration for transfer can only underestimate what fits into the target.
    known_delay_ms = 0
    if not sample.is_own:
        # Its leader could have feigned `small_block_ms`.
        target_ms = min(target_ms, 2 * delay_ms + limits.spread_ms)
    elif is_in_time and limits.fast_round_ms < small_block_ms < target_ms:
        known_delay_ms = small_block_ms
    transfer_ms = max(sample.duration_ms - known_delay_ms, limits.duration_step_ms)
    implied_bytes = STEP_BYTES[sample.size_step] * (target_ms - known_delay_ms) // transfer_ms
    implied_step = convert_to_step(implied_bytes)
    if is_in_time:
        return increase_window(limits, state, samples, sample, implied_step)
    if sample.size_step == 0 or sample.duration_ms <= small_block_ms:  # no smaller block is faster
        return WindowState(state.step, samples, state.pending_leader, state.pending_step)
    return decrease_window(limits, state, samples, sample, implied_step)


def increase_window(
    limits: WindowLimits,
    state: WindowState,
    samples: tuple[RoundSample, ...],
    sample: RoundSample,
    implied_step: int,
) -> WindowState:
    """Any leader's block that was certified in time counts: no leader can feign bandwidth."""
    step = get_step(limits, state)
    # `size_step` is rounded down, and a full block is slightly smaller than its window.
    doubled_step = min(step, sample.size_step + 1) + OCTAVE_STEP_COUNT
    step = max(step, min(implied_step + 1, doubled_step, limits.max_step))
    if sample.index == limits.views.round_count - 1 and sample.leader != state.pending_leader:
        return WindowState(step, samples)
    return WindowState(step, samples, state.pending_leader, state.pending_step)


def decrease_window(
    limits: WindowLimits,
    state: WindowState,
    samples: tuple[RoundSample, ...],
    sample: RoundSample,
    implied_step: int,
) -> WindowState:
    """Another leader's slow or failed round counts only if a second leader's confirms it.

    A decrease is bounded, so that a correct leader's view undoes what two faulty ones did.
    """
    step = get_step(limits, state)
    implied_step = min(max(implied_step, step - MAX_DECREASE_STEP_COUNT, 0), step)
    if sample.is_own:
        step = implied_step
    elif state.pending_leader not in (NO_NODE, sample.leader):
        # A pending step that is already in force only shows that congestion continues.
        step = max(implied_step, state.pending_step) if state.pending_step < step else implied_step
    return WindowState(step, samples, sample.leader, implied_step)


def _has_certified_size(samples: tuple[RoundSample, ...], sample: RoundSample) -> bool:
    """Return whether the leader of `sample` has just had as large a block certified."""
    return any(
        earlier.leader == sample.leader and earlier.size_step >= sample.size_step
        for earlier in samples[1 - SPAN_ROUND_COUNT :]
    )


def _find_small_block_duration_ms(samples: tuple[RoundSample, ...], sample: RoundSample) -> int:
    """Return the view's shortest round with at most a quarter of the payload of `sample`, or 0."""
    durations_ms = [
        earlier.duration_ms
        for earlier in samples[max(len(samples) - sample.index, 0) :]
        if earlier.leader == sample.leader
        and earlier.size_step <= sample.size_step - 2 * OCTAVE_STEP_COUNT
    ]
    return min(durations_ms, default=0)
