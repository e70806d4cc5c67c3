"""Resolves `[[faults]]` and `[[byzantine]]` into the times and nodes that the seed draws.

A draw does not make more than f nodes faulty by chance. See journal/seeded-faults.md.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import count, islice, takewhile

import numpy as np
from msgspec import Struct

from gact.spec.draws import create_generator, draw_nodes
from gact.spec.faults import ByzantineSpec, FaultSpec
from gact.spec.node_sets import NodeSets

MAX_OCCURRENCE_COUNT = 100_000
_JITTER_ATTEMPT_COUNT = 32
_ROUNDING_S = 1e-7  # windows that overlap by less are adjacent
_Nodes = tuple[int, ...]
_Window = tuple[float, float]


class FaultOccurrence(Struct, frozen=True):
    """One window of a fault: a period's, or a batch's of a rolling fault."""

    entry_index: int
    spec: FaultSpec
    window_s: _Window
    nodes: _Nodes  # with `groups`, their union; empty for "leader"
    groups: tuple[_Nodes, ...]


class ByzantineEntry(Struct, frozen=True):
    spec: ByzantineSpec
    windows_s: tuple[_Window, ...]  # disjoint and in order
    nodes: _Nodes
    groups: tuple[_Nodes, ...]
    targets: _Nodes | None


class Schedule(Struct, frozen=True):
    faults: tuple[FaultOccurrence, ...]
    fault_groups: tuple[tuple[_Nodes, ...], ...]  # by entry
    byzantine: tuple[ByzantineEntry, ...]


@dataclass
class _Demand:
    """The nodes that one occurrence makes faulty, while its times and nodes are being drawn."""

    entry: FaultSpec | ByzantineSpec
    labels: tuple[str | int, ...]  # of its random generators
    nodes: frozenset[int]
    drawn_count: int  # of further nodes, until they are drawn
    is_leader: bool = False
    batch_index: int = 0  # of a rolling fault
    free_nodes: frozenset[int] = frozenset()  # the drawn ones of `nodes`, if f restricts them


class _Timeline:
    """The demands and their windows. One that exceeds f by itself restricts no other."""

    def __init__(self, demands: list[_Demand], windows_s: list[_Window], f: int) -> None:
        self.demands, self._f = demands, f
        self.starts_s, self.ends_s = np.array(windows_s, float).reshape(-1, 2).T.copy()
        self._is_leader = np.array([item.is_leader for item in demands], bool)
        counts = np.array([_count_faulty([item]) for item in demands], int)
        self.is_counted = counts + self._is_leader <= f

    def is_restricted(self, index: int) -> bool:
        return bool(self.is_counted[index]) and not self.demands[index].entry.may_exceed_f

    def find_overlapping(self, index: int, shift_s: float = 0) -> tuple[list[_Demand], int]:
        """Return the other demands that overlap demand `index` once it is shifted.

        The second result is the most of them that target the leader at once. Each of those may
        hit another node.
        """
        start_s, end_s = self.starts_s[index] + shift_s, self.ends_s[index] + shift_s
        is_overlapping = self.is_counted & (self.starts_s < end_s - _ROUNDING_S)
        is_overlapping &= self.ends_s > start_s + _ROUNDING_S
        is_overlapping[index] = False
        others = is_overlapping.nonzero()[0]
        leaders = others[self._is_leader[others]]
        ends_s = np.sort(self.ends_s[leaders])
        ended_counts = ends_s.searchsorted(np.sort(self.starts_s[leaders]) + _ROUNDING_S)
        leader_count = (np.arange(1, len(leaders) + 1) - ended_counts).max(initial=0)
        return [self.demands[other] for other in others.tolist()], int(leader_count)

    def count_excess(self, index: int, shift_s: float = 0) -> int:
        """Return how many nodes above f the shifted demand adds to those that it overlaps."""
        if not self.is_restricted(index):
            return 0
        demand, (others, leader_count) = self.demands[index], self.find_overlapping(index, shift_s)
        limit = max(self._f - leader_count, _count_faulty(others))
        return max(0, _count_faulty([demand, *others]) + demand.is_leader - limit)


def _count_faulty(demands: Sequence[_Demand]) -> int:
    """Return the fewest nodes that meet `demands`, without leaders. Drawn nodes can be shared."""
    fixed_count = len(frozenset[int]().union(*(item.nodes for item in demands)))
    sizes = (len(item.nodes) + item.drawn_count for item in demands)
    return max([fixed_count, *sizes])


@lru_cache(maxsize=16)
def draw_schedule(
    faults: tuple[FaultSpec, ...],
    byzantine: tuple[ByzantineSpec, ...],
    node_sets: NodeSets,
    duration_s: float,
) -> Schedule:
    """Raise ValueError if there are more than MAX_OCCURRENCE_COUNT windows."""
    groups = tuple(
        node_sets.resolve_disjoint(fault.groups, "faults", index)
        for index, fault in enumerate(faults)
    )
    entries = [_draw_windows(index, x, node_sets, duration_s) for index, x in enumerate(byzantine)]
    # A node counts as Byzantine from its first window on, so all of them are drawn together.
    planned = [
        (_Demand(x, ("byzantine", index), *node_sets.parse(x.nodes)), (windows_s[0][0], np.inf))
        if windows_s
        else (_Demand(x, ("byzantine", index), frozenset(), 0), (np.inf, np.inf))
        for index, (x, windows_s) in enumerate(zip(byzantine, entries, strict=True))
    ]
    for index, fault in enumerate(faults):
        items = _iterate_demands(index, fault, groups[index], node_sets, duration_s)
        planned += islice(items, MAX_OCCURRENCE_COUNT + 1)
        _check_count(len(planned) - len(byzantine), f"faults[{index}]")
    timeline = _Timeline([x for x, _ in planned], [x for _, x in planned], node_sets.f)
    indexes = _draw_times(timeline, range(len(byzantine), len(planned)), node_sets.seed)
    _draw_targets(timeline, [*range(len(byzantine)), *indexes], node_sets)
    _remove_excess(timeline, node_sets.f)
    occurrences = []
    for index in indexes:
        demand = timeline.demands[index]
        entry_index = int(demand.labels[1])
        nodes = demand.nodes.union(*groups[entry_index])
        window_s = timeline.starts_s.item(index), timeline.ends_s.item(index)
        occurrences.append(
            FaultOccurrence(
                entry_index, faults[entry_index], window_s, (*sorted(nodes),), groups[entry_index]
            )
        )
    return Schedule(
        tuple(occurrences),
        groups,
        tuple(
            ByzantineEntry(
                entry,
                entries[index],
                tuple(sorted(timeline.demands[index].nodes)),
                node_sets.resolve_disjoint(entry.groups, "byzantine", index),
                None if entry.targets is None else node_sets.resolve(entry.targets),
            )
            for index, entry in enumerate(byzantine)
        ),
    )


def _check_count(occurrence_count: int, key: str) -> None:
    if occurrence_count > MAX_OCCURRENCE_COUNT:
        raise ValueError(
            f"{key} brings the schedule to more than {MAX_OCCURRENCE_COUNT:,} windows; expected a "
            "longer period_s or a larger rolling_node_count"
        )


def _iterate_shifts_s(entry: FaultSpec | ByzantineSpec, duration_s: float) -> Iterator[float]:
    """Yield the offset of the first period, and of each later one that starts under load."""
    yield 0
    if (period_s := entry.period_s) is not None:
        shifts_s = (round(index * period_s, 6) for index in count(1))
        yield from takewhile(lambda shift_s: entry.window_s[0] + shift_s < duration_s, shifts_s)


def _draw_windows(
    index: int, entry: ByzantineSpec, node_sets: NodeSets, duration_s: float
) -> tuple[_Window, ...]:
    generator = create_generator(node_sets.seed, "byzantine", index, "time")
    shifts_s = list(islice(_iterate_shifts_s(entry, duration_s), MAX_OCCURRENCE_COUNT + 1))
    _check_count(len(shifts_s), f"byzantine[{index}]")
    draws = [(shift_s, generator.random(), generator.random()) for shift_s in shifts_s]
    windows_s: list[_Window] = []
    for shift_s in sorted(
        round(shift_s + fraction * entry.start_jitter_s, 6)
        for shift_s, fraction, chance in draws
        if chance < entry.probability
    ):
        start_s, end_s = (time_s + shift_s for time_s in entry.window_s)
        if windows_s and start_s <= windows_s[-1][1] + 1e-6:
            start_s = windows_s.pop()[0]
        windows_s.append((start_s, end_s))
    return tuple(windows_s)


def _iterate_demands(
    index: int, fault: FaultSpec, groups: tuple[_Nodes, ...], node_sets: NodeSets, duration_s: float
) -> Iterator[tuple[_Demand, _Window]]:
    """Yield every occurrence that can be drawn, with its window before any jitter."""
    is_leader = fault.targets_leader
    nodes, drawn_count = (frozenset[int](), 0) if is_leader else node_sets.parse(fault.nodes)
    if groups:
        nodes = frozenset[int]().union(*sorted(groups, key=len)[:-1])
    for period_index, shift_s in enumerate(_iterate_shifts_s(fault, duration_s)):
        labels = "faults", index, period_index
        batches = [_Demand(fault, labels, nodes, drawn_count, is_leader)]
        if fault.rolling_interval_s is not None:
            batches = list(_iterate_batches(batches[0], fault.rolling_node_count))
        for demand in batches:
            offset_s = shift_s + demand.batch_index * (fault.rolling_interval_s or 0)
            yield demand, (fault.window_s[0] + offset_s, fault.window_s[1] + offset_s)


def _iterate_batches(demand: _Demand, size: int) -> Iterator[_Demand]:
    """Split `demand`. Its fixed nodes come first."""
    ids, node_count = sorted(demand.nodes), len(demand.nodes) + demand.drawn_count
    for batch_index, start in enumerate(range(0, node_count, size)):
        nodes = frozenset(ids[start : start + size])
        drawn_count = min(size, node_count - start) - len(nodes)
        yield _Demand(demand.entry, demand.labels, nodes, drawn_count, batch_index=batch_index)


def _draw_times(timeline: _Timeline, indexes: range, seed: int) -> list[int]:
    """Decide which occurrences take place, shift them, and return their indexes.

    The batches of one period of a rolling fault share both draws.
    """
    periods: dict[tuple[str | int, ...], list[int]] = {}
    for index in indexes:
        periods.setdefault(timeline.demands[index].labels, []).append(index)
    is_countable = timeline.is_counted.copy()
    optional = [x for x in indexes if timeline.demands[x].entry.probability < 1]
    timeline.is_counted[optional] = False
    selected = []
    for labels, members in periods.items():
        entry = timeline.demands[members[0]].entry
        if entry.probability < 1 or entry.start_jitter_s:
            generator = create_generator(seed, *labels, "time")
            if generator.random() >= entry.probability:
                continue
            timeline.is_counted[members] = is_countable[members]
            # The excess without any jitter is the user's, unless the occurrence is optional.
            limit = max(map(timeline.count_excess, members)) if entry.probability == 1 else 0
            attempt_count = _JITTER_ATTEMPT_COUNT if entry.start_jitter_s else 0
            shifts_s = [generator.random() * entry.start_jitter_s for _ in range(attempt_count)]
            shift_s = next(
                (
                    item
                    for item in (*(round(value, 6) for value in shifts_s), 0)
                    if all(timeline.count_excess(index, item) <= limit for index in members)
                ),
                None,
            )
            if shift_s is None:
                timeline.is_counted[members] = False
                continue
            timeline.starts_s[members] += shift_s
            timeline.ends_s[members] += shift_s
        selected += members
    return selected


def _draw_targets(timeline: _Timeline, indexes: list[int], node_sets: NodeSets) -> None:
    """Draw each demand's nodes. Once f are faulty, further ones come from among those."""
    earlier_batches: dict[tuple[str | int, ...], set[int]] = defaultdict(set)
    for index in sorted(indexes, key=timeline.starts_s.item):
        demand = timeline.demands[index]
        hit_nodes = earlier_batches[demand.labels]
        if demand.drawn_count:
            is_restricted = timeline.is_restricted(index)
            others, leader_count = timeline.find_overlapping(index) if is_restricted else ([], 0)
            faulty = demand.nodes.union(*(item.nodes for item in others))
            limit = node_sets.f if is_restricted else node_sets.node_count
            name = f"batch {demand.batch_index}" if demand.batch_index else "nodes"
            nodes = draw_nodes(
                create_generator(node_sets.seed, *demand.labels, name),
                node_sets.node_count,
                demand.nodes | hit_nodes,
                demand.drawn_count,
                faulty,
                limit - len(faulty) - leader_count,
            )
            if is_restricted:
                demand.free_nodes = frozenset(nodes) - hit_nodes - demand.nodes
            demand.nodes, demand.drawn_count = frozenset(nodes) - hit_nodes, 0
        hit_nodes |= demand.nodes


def _remove_excess(timeline: _Timeline, f: int) -> None:
    """A draw ignores what its window's later neighbors overlap, so those can end up above f."""
    if not any(demand.free_nodes for demand in timeline.demands):
        return
    indexes = sorted(timeline.is_counted.nonzero()[0].tolist(), key=timeline.starts_s.item)
    active = list[int]()
    for index in indexes:
        start_s = timeline.starts_s.item(index) + _ROUNDING_S
        active = [*(other for other in active if timeline.ends_s.item(other) > start_s), index]
        demands = [timeline.demands[other] for other in active]
        leader_count = sum(demand.is_leader for demand in demands)
        for node in sorted(frozenset[int]().union(*(demand.free_nodes for demand in demands))):
            if _count_faulty(demands) + leader_count <= f:
                break
            _replace_node(timeline, indexes, active, node)


def _replace_node(timeline: _Timeline, indexes: list[int], active: list[int], node: int) -> None:
    """Replace the drawn `node` by another one of `active`, in the chain of windows that have it.

    The whole chain changes or nothing does, so the number of faulty nodes rises at no time.
    """
    demands = timeline.demands
    holders = [demands[index] for index in active if node in demands[index].nodes]
    candidates = set[int]().union(*(demands[index].nodes for index in active))
    candidates.difference_update(*(demand.nodes for demand in holders))
    if not candidates or any(node not in demand.free_nodes for demand in holders):
        return
    chain, end_s, time_s = list[_Demand](), 0.0, timeline.starts_s.item(active[-1])
    for index in (index for index in indexes if node in demands[index].nodes):
        if (start_s := timeline.starts_s.item(index)) + _ROUNDING_S >= end_s:
            if start_s > time_s:
                break
            chain = []
        chain.append(demands[index])
        end_s = max(end_s, timeline.ends_s.item(index))
    labels = {demand.labels for demand in chain}  # the batches of a rolling fault are disjoint
    candidates.difference_update(*(demand.nodes for demand in demands if demand.labels in labels))
    if candidates and all(node in demand.free_nodes for demand in chain):
        for demand in chain:
            demand.nodes ^= {node, min(candidates)}
            demand.free_nodes ^= {node, min(candidates)}
