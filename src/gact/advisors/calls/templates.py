"""Turns per-node advice into templates, which nodes share, and each node's words.

The simulator then runs one evaluation for all nodes whose values pass the same comparisons.
journal/per-node-hints.md has the measurements.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import chain, groupby
from operator import attrgetter
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from gact.advisors.calls import call_kernels
from gact.arrays import BoolArray, IntArray
from gact.core.hint import Hint
from gact.core.hint_fields import NODE_LIST_FIELDS, PEERS
from gact.core.hint_words import MAX_PEER, MIN_PEER, NUMBER_NAMES, PER_NODE_NAMES, Shape
from gact.core.local_parameters import MAX_LOCAL_PEER_COUNT
from gact.guard.array_hints import ArrayHint, IntegerArray
from gact.guard.hints import MAX_HINT_BYTES, TRACED_PREFIX_BYTES
from gact.native.loader import KernelModule
from gact.spec.experiment import ExperimentSpec

MIN_MERGED_COUNT = 16
"""Fewer hints for one node each cost less as they are."""

_ABSENT = -1
_KERNELS = KernelModule(call_kernels.__name__)
_NO_HINT = Hint(0)
_DECODER = msgspec.json.Decoder(Hint)
_get_shared_fields = attrgetter(*set(Hint.__struct_fields__).difference(PER_NODE_NAMES, ["nodes"]))


class TemplateGroup(NamedTuple):
    """The nodes of an `ArrayHint` whose entries have one shape."""

    indexes: IntArray  # into its `nodes`
    shape: Shape | None  # None if words cannot hold the entries
    has_empty_peers: bool
    words: list[IntArray]  # per slot of `shape`, one for each of `indexes`


def parse_integer_array(text: bytes, depth: int) -> IntegerArray | None:
    """An `ArrayParser`. A Python object per entry would cost ten times as much."""
    values, width = np.empty(len(text) // 2, np.int64), np.zeros(1, np.int64)
    if not (count := _KERNELS.parse_integers(text, len(text), depth, values, width)):
        return None
    values = values[:count] if depth == 1 else values[:count].reshape(-1, width.item())
    return IntegerArray(values, b"".join(text.split()))


def group_by_shape(hint: ArrayHint) -> Iterator[TemplateGroup]:
    fields: dict[str, Any] = {}
    keys, names = np.zeros(len(hint.nodes), np.int64), sorted({*hint.columns} & {*NUMBER_NAMES})
    for bit, name in enumerate(names):
        fields[name], is_present = _tabulate_numbers(hint.columns[name])
        keys |= is_present << bit
    peer_counts = np.full(len(keys), _ABSENT)
    if PEERS.name in hint.columns:
        fields[PEERS.name], peer_counts = _tabulate_peers(hint.columns[PEERS.name])
    keys += peer_counts * (1 << len(names))
    for key in set(keys.tolist()) if keys.min() < keys.max() else keys[:1].tolist():
        indexes, peer_count = np.flatnonzero(keys == key), key >> len(names)
        present = [name for bit, name in enumerate(names) if key >> bit & 1]
        shape = Shape(tuple(filter(present.__contains__, NUMBER_NAMES)), max(peer_count, 0))
        if peer_count > MAX_LOCAL_PEER_COUNT:
            yield TemplateGroup(indexes, None, False, [])
            continue
        selected = {name: column.take(indexes, -1) for name, column in fields.items()}
        if shape.peer_count:
            selected[PEERS.name] = selected[PEERS.name][: shape.peer_count]
        yield TemplateGroup(indexes, shape, peer_count == 0, shape.pack_fields(selected))


def _tabulate_numbers(column: Sequence[int | None]) -> tuple[IntArray, BoolArray]:
    """Return the values, and which are present."""
    if isinstance(column, IntegerArray):
        return column.values, np.ones(len(column), np.bool_)
    if None not in column:
        return np.fromiter(column, np.int64), np.ones(len(column), np.bool_)
    values = np.fromiter([value or 0 for value in column], np.int64)
    return values, np.array([value is not None for value in column])


def _tabulate_peers(column: Sequence[tuple[int, ...] | None]) -> tuple[IntArray, IntArray]:
    """Return a row per list index, and each list's length, or a larger one if it does not fit."""
    if isinstance(column, IntegerArray):
        table, lengths = column.values, np.full(len(column), column.values.shape[1])
    else:
        table, lengths = _pad_lists(column)
    if table.size and (table.min() < MIN_PEER or table.max() > MAX_PEER):
        lengths[((table < MIN_PEER) | (table > MAX_PEER)).any(1)] = MAX_LOCAL_PEER_COUNT + 1
    return table.T, lengths


def _pad_lists(column: Sequence[tuple[int, ...] | None]) -> tuple[IntArray, IntArray]:
    lengths = np.fromiter([_ABSENT if peers is None else len(peers) for peers in column], np.int64)
    lists = filter(None, column)
    if lengths.max() > MAX_LOCAL_PEER_COUNT:
        lengths = lengths.clip(max=MAX_LOCAL_PEER_COUNT + 1)
        lists = (peers[: MAX_LOCAL_PEER_COUNT + 1] for peers in lists)  # type: ignore[assignment]
    is_present = np.arange(max(lengths.max(), 0)) < lengths[:, None]
    table = np.zeros(is_present.shape, np.int64)
    table[is_present] = np.fromiter(chain.from_iterable(lists), np.int64)
    return table, lengths


def merge_lines(
    lines: Sequence[bytes], spec: ExperimentSpec
) -> Iterator[tuple[Sequence[bytes], list[ArrayHint] | None]]:
    """Divide `lines` into runs, and yield each with the array hints that equal it, or with None.

    The lines of a merged run come without their padding. The result is the same for the compact
    forms that the log of answers holds.
    """
    if len(set(lines)) < MIN_MERGED_COUNT:  # a flood may repeat one line a thousand times
        yield lines, None
        return
    hints, end = _decode_lines(lines), 0
    for is_mergeable, flags in groupby(_match_mergeable_hints(hints, spec)):
        start, end = end, end + len(list(flags))
        run_lines, run_hints = lines[start:end], hints[start:end]
        merged = _merge_hints(run_hints) if is_mergeable else None
        if merged and max(map(len, run_lines)) > TRACED_PREFIX_BYTES:
            run_lines = list(map(msgspec.json.encode, run_hints))
        yield run_lines, merged


def _decode_lines(lines: Sequence[bytes]) -> list[Hint]:
    """An invalid line becomes a hint for all nodes, which is never merged."""
    hints = []
    for line in lines:
        try:
            hints.append(_DECODER.decode(line) if len(line) <= MAX_HINT_BYTES else _NO_HINT)
        except (ValueError, RecursionError):
            hints.append(_NO_HINT)
    return hints


def _match_mergeable_hints(hints: list[Hint], spec: ExperimentSpec) -> list[bool]:
    """Those are for one node, and have no list that compaction must bound."""
    node_count = spec.cluster.node_count
    flags = [type(hint.nodes) is int and 0 <= hint.nodes < node_count for hint in hints]
    for field in NODE_LIST_FIELDS:
        limit = MAX_LOCAL_PEER_COUNT if field is PEERS else getattr(spec.guard, field.envelope_key)
        lists = list(map(attrgetter(field.name), hints))
        if max(map(len, filter(None, lists)), default=0) > limit:
            flags = [ok and len(item or ()) <= limit for ok, item in zip(flags, lists, strict=True)]
    return flags


def _merge_hints(hints: list[Hint]) -> list[ArrayHint] | None:
    """Each node's hints keep their order. Return None unless merging saves enough of them."""
    nodes: list[Any] = list(map(attrgetter("nodes"), hints))
    ranks = [0] * len(nodes)  # the number of earlier hints for the same node
    if len(set(nodes)) < len(nodes):
        counts: dict[int, int] = defaultdict(int)
        for index, node in enumerate(nodes):
            ranks[index], counts[node] = counts[node], counts[node] + 1
    groups: dict[tuple[int, object], list[Hint]] = defaultdict(list)
    for key, hint in zip(
        zip(ranks, map(_get_shared_fields, hints), strict=True), hints, strict=True
    ):
        groups[key].append(hint)
    if len(groups) * MIN_MERGED_COUNT > len(hints):
        return None
    return [_build_array_hint(groups[key]) for key in sorted(groups, key=lambda key: key[0])]


def _build_array_hint(hints: list[Hint]) -> ArrayHint:
    columns = {name: list(map(attrgetter(name), hints)) for name in PER_NODE_NAMES}
    return ArrayHint(
        replace(hints[0], nodes="all", **dict.fromkeys(PER_NODE_NAMES)),
        list(map(attrgetter("nodes"), hints)),
        {name: column for name, column in columns.items() if column.count(None) < len(column)},
    )
