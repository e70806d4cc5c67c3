"""The faults, Byzantine behaviors and bursts that a search adds to a scenario."""

from collections.abc import Sequence
from itertools import chain, zip_longest
from math import inf
from random import Random
from typing import Any, get_args

from msgspec import Struct
from msgspec.structs import replace

from gact.spec.experiment import ExperimentSpec
from gact.spec.faults import LEADER, Behavior, ByzantineSpec, FaultKind, FaultSpec
from gact.spec.load import BurstSpec

BURST = "burst"
KINDS: tuple[str, ...] = (*get_args(FaultKind), *get_args(Behavior), BURST)
FOLLOWED_LEADER = "follow_leader"
LASTING_S = FaultSpec().window_s[1]
_RECURRING_KINDS = ("power_loss", "partition", "full_disk")  # if they last, they act as a crash
_DELAYING_KINDS = ("latency", "packet_loss", "bandwidth", "slow_disk", "slow_cpu", "slow-leader")
_DISTINCT_KINDS = ("stretch-timeout", "censor", BURST)
_DRAWN_SETS = ("random:1", "random:10%", "random:20%", "random:f", "random:f")
# By kind: the key that `strength` sets, and its values at 0 and at 1. Delays are in base timeouts.
_STRENGTH_KEYS = {
    "latency": ("delay_ms", 0.02, 1.0),
    "packet_loss": ("loss_fraction", 0.02, 0.5),
    "bandwidth": ("bandwidth_mbit_per_s", 100.0, 1.0),
    "slow_disk": ("delay_ms", 0.02, 1.0),
    "slow_cpu": ("cpu_time_factor", 2.0, 200.0),
    "slow-leader": ("delay_ms", 0.1, 1.0),
    "stretch-timeout": ("delay_ms", 0.5, 0.02),
    "censor": ("delay_ms", 0.1, 4.0),
    BURST: ("rate_multiplier", 2.0, 32.0),
}
_START_TIMEOUT_COUNTS = 1.5, 3.5  # after the warm-up
_LENGTH_TIMEOUT_COUNTS = 0.5, 10.0
_MAX_START_FRACTION = 0.6  # of a trial
_LASTING_PROBABILITY, _PERIODIC_PROBABILITY = 0.35, 0.25


class Timing(Struct, frozen=True):
    start_s: float
    length_s: float
    period_s: float | None = None
    start_jitter_s: float = 0.0
    probability: float = 1.0


class Disturbance(Struct, frozen=True):
    kind: str
    nodes: str  # a node set, LEADER or FOLLOWED_LEADER; a burst ignores it
    timing: Timing
    strength: float  # from 0 to 1
    is_variant: bool = False  # one-way for a link fault, all sessions for "censor"

    @property
    def effect(self) -> str:
        """It is equal for the kinds that advice can exploit in the same way."""
        if self.kind in _DISTINCT_KINDS:
            return self.kind
        return "delay" if self.kind in _DELAYING_KINDS else "failure"


def compute_warmup_s(scenario: ExperimentSpec) -> float:
    """Return the time in which neutral advice completes the guards' streak."""
    round_count = scenario.guard.success_streak_round_count + 1
    streak_s = round_count * scenario.cluster.min_round_interval_ms / 1000
    return 0.0 if scenario.guard.level == "off" else min(streak_s, scenario.duration_s)


def interpolate_log(first: float, last: float, fraction: float) -> float:
    return float(first * (last / first) ** fraction)


class DisturbanceSpace:
    """Each disturbance starts early enough for a trial, and may last or recur beyond it."""

    def __init__(self, scenario: ExperimentSpec, trial_duration_s: float, random: Random) -> None:
        self._random = random
        self._timeout_s = scenario.cluster.base_timeout_ms / 1000
        self._warmup_s = compute_warmup_s(scenario)
        self._max_start_s = _MAX_START_FRACTION * min(trial_duration_s, scenario.duration_s)
        regions = scenario.network.resolve_settings().regions
        self._regions = [f"region:{name}" for name in regions if len(regions) > 1]

    def draw_disturbance(self, kind: str | None = None) -> Disturbance:
        random = self._random
        kind = kind or random.choice(KINDS)
        return Disturbance(
            kind,
            self._draw_nodes(kind),
            self._draw_timing(),
            random.random(),
            random.random() < 0.5,
        )

    def list_shuffled_kinds(self) -> list[str]:
        """The burst comes first, and then faults and behaviors alternate."""
        faults, behaviors = (
            self._random.sample(x, len(x)) for x in map(get_args, (FaultKind, Behavior))
        )
        return [BURST, *filter(None, chain(*zip_longest(faults, behaviors)))]

    def draw_severe_disturbance(self, kind: str) -> Disturbance:
        """It hits f nodes or the leader, and lasts or recurs. A burst lasts two base timeouts."""
        item, length_s = self.draw_disturbance(kind), 2 * self._timeout_s
        timing = Timing(item.timing.start_s, length_s if kind == BURST else LASTING_S)
        if kind in _RECURRING_KINDS:
            timing = Timing(timing.start_s, length_s, 2 * length_s)
        nodes = LEADER if kind == "pause" else "random:f"
        return replace(item, nodes=nodes, timing=timing, strength=0.4 + item.strength / 2)

    def mutate_disturbance(self, item: Disturbance) -> Disturbance:
        random, timing = self._random, item.timing
        other = self.draw_disturbance()
        start_s = round(max(0, timing.start_s + random.gauss(0, self._timeout_s)), 1)
        variants = [
            replace(item, nodes=self._draw_nodes(item.kind)),
            replace(item, timing=other.timing),
            replace(item, timing=replace(timing, start_s=min(start_s, self._max_start_s))),
            replace(other, timing=timing),
            replace(item, is_variant=not item.is_variant),
        ]
        if item.kind in _STRENGTH_KEYS:
            variants += [replace(item, strength=shift_fraction(item.strength, random))] * 2
        return random.choice(variants)

    def _draw_nodes(self, kind: str) -> str:
        choices = list(_DRAWN_SETS)
        if kind in get_args(FaultKind):
            choices += [LEADER, LEADER, FOLLOWED_LEADER]
            choices += self._random.sample(self._regions, min(1, len(self._regions)))
        return self._random.choice(choices)

    def _draw_timing(self) -> Timing:
        random, timeout_s = self._random, self._timeout_s
        start_s = self._warmup_s + timeout_s * random.uniform(*_START_TIMEOUT_COUNTS)
        start_s = round(min(start_s, self._max_start_s), 1)
        length_s = timeout_s * interpolate_log(*_LENGTH_TIMEOUT_COUNTS, random.random())
        quantile = random.random()
        if quantile < _LASTING_PROBABILITY:
            return Timing(start_s, LASTING_S)
        if quantile < 1 - _PERIODIC_PROBABILITY:
            return Timing(start_s, round(length_s, 3))
        period_s = round(length_s / 2 * random.uniform(1.5, 4), 3)
        jitter_s = random.choice([0, round(period_s - length_s / 2, 3)])
        return Timing(
            start_s, round(length_s / 2, 3), period_s, jitter_s, random.choice([1, 1, 0.5])
        )


def add_single_fault(items: tuple[Disturbance, ...], item: Disturbance) -> tuple[Disturbance, ...]:
    """Give `item` one node, and take one from each set of f, or it could hit only those."""
    others = (replace(x, nodes="random:f-1") if x.nodes == "random:f" else x for x in items)
    is_single = item.nodes in (LEADER, FOLLOWED_LEADER)
    return *others, item if is_single else replace(item, nodes="random:1")


def shift_fraction(fraction: float, random: Random) -> float:
    return min(max(fraction + random.gauss(0, 0.25), 0.0), 1.0)


def add_disturbances(spec: ExperimentSpec, items: Sequence[Disturbance]) -> ExperimentSpec:
    for item in items:
        kind: Any = item.kind
        timing = item.timing
        end_s = min(round(timing.start_s + timing.length_s, 3), LASTING_S)
        values = _build_strength(spec, item)
        values["period_s"] = timing.period_s
        if item.kind == BURST:
            window_s = timing.start_s, min(end_s, spec.duration_s)
            bursts = (*spec.load.bursts, BurstSpec(window_s=window_s, **values))
            spec = replace(spec, load=replace(spec.load, bursts=bursts))
            continue
        values |= {
            "window_s": (timing.start_s, end_s),
            "start_jitter_s": float(timing.start_jitter_s),
            "probability": float(timing.probability),
        }
        values |= (
            {FOLLOWED_LEADER: True} if item.nodes == FOLLOWED_LEADER else {"nodes": item.nodes}
        )
        if item.kind in get_args(FaultKind):
            spec = replace(spec, faults=(*spec.faults, FaultSpec(kind=kind, **values)))
        else:
            entry = ByzantineSpec(behavior=kind, **values)
            spec = replace(spec, byzantine=(*spec.byzantine, entry))
    return spec


def _build_strength(spec: ExperimentSpec, item: Disturbance) -> dict[str, Any]:
    values: dict[str, Any] = {}
    if item.kind in _STRENGTH_KEYS:
        key, weakest, strongest = _STRENGTH_KEYS[item.kind]
        value = interpolate_log(weakest, strongest, item.strength)
        value *= spec.cluster.base_timeout_ms if key == "delay_ms" else 1
        values[key] = float(f"{value:.2g}")
    if item.is_variant and item.kind in ("partition", "latency", "packet_loss"):
        values["one_way"] = True
    if item.is_variant and item.kind == "censor":
        values["sessions"] = tuple(range(spec.load.session_count))
    return values


def count_faulty_nodes(spec: ExperimentSpec) -> int:
    """Return the most nodes that are faulty at once, if each leader fault hits a further node.

    A node counts as Byzantine from its first window on.
    """
    schedule = spec.draw_schedule()
    spans: list[tuple[tuple[float, float], Sequence[int]]] = [
        ((item.windows_s[0][0], inf), item.nodes) for item in schedule.byzantine if item.windows_s
    ]
    for index, fault in enumerate(schedule.faults):
        minorities = [node for group in sorted(fault.groups, key=len)[:-1] for node in group]
        nodes = [-1 - index] if fault.spec.targets_leader else minorities or fault.nodes
        spans.append((fault.window_s, nodes))
    active: list[tuple[float, Sequence[int]]] = []
    max_count = 0
    for (start_s, end_s), members in sorted(spans, key=lambda item: item[0]):
        active = [item for item in active if item[0] > start_s + 1e-6] + [(end_s, members)]
        max_count = max(max_count, len({node for _, nodes in active for node in nodes}))
    return max_count
