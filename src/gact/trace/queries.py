"""The rows that `gact trace` and `gact log` print."""

from collections.abc import Iterable, Iterator
from functools import lru_cache, partial
from typing import Any

import msgspec
import numpy as np

from gact.arrays import BoolArray, IntArray
from gact.core.hint_fields import HINT_FIELDS
from gact.core.structs import add_hint_attributes, list_trace_attributes
from gact.evidence.entries import (
    EPOCH_EVENT,
    NO_WINDOW_BYTES,
    Balance,
    BlockHeader,
    CommittedBlock,
    Observation,
    RecordedEvent,
    RecordedOutcome,
    Start,
)
from gact.evidence.packed_lines import unpack_lines
from gact.evidence.segment import Segment
from gact.evidence.words import SegmentWords, has_words
from gact.guard.hints import OriginalLine, decode_hint, split_original

ClosedRange = tuple[int, int]
_HintColumns = tuple[int, Any, OriginalLine | None, str, tuple[str, ...]]
"""Rows from its `Arrival` to the `Observation` or 0; the hint, its original, verdict and rules."""
_HINT_COLUMNS = [item[0] for field in HINT_FIELDS for item in list_trace_attributes(field)]


@add_hint_attributes(list_trace_attributes)
class DecisionRow(msgspec.Struct, gc=False):
    """One hint of an evaluation, or an evaluation with no hint. Values stand as after it."""

    node: int
    evaluation_index: int
    round: int
    time_us: int
    hint: Any  # a JSON object; text if the hint is malformed; None if it is missing
    verdict: str
    rules: tuple[str, ...]
    mode: str
    mode_reason: str
    timeout_ms: int
    batch_limit: int
    leader: int
    peers: tuple[int, ...]
    arrival_us: int | None
    trigger: str
    is_leader_advised: bool
    nominee: int | None
    baseline_timeout_ms: int
    baseline_batch_limit: int
    limits: tuple[str, ...]
    excess_count: int
    guard_level: str
    binding_timeout_ms: int
    window_bytes: int | None
    is_timeout_forced: bool
    charged_uses: tuple[str, ...]
    balances_us: tuple[int, ...]  # of `charged_uses`
    original_bytes: int | None  # these two describe the advisor's line if `hint` is shortened
    original_digest: str | None


def select_decision_rows(
    segments: Iterable[Segment],
    guard_level: str,
    node: int | None = None,
    rounds: ClosedRange | None = None,
    time_range_us: ClosedRange | None = None,
    verdict: str | None = None,
) -> Iterator[DecisionRow]:
    """Yield each node's rows in its own order, and different nodes' in approximate time order.

    `guard_level` is that of the evaluations that store none.
    """
    for segment in segments:
        rows = segment.find_rows(Observation)
        first_positions = rows.searchsorted(segment.row_counts.cumsum() - segment.row_counts)
        offsets = segment.first_evaluation_indexes - first_positions
        is_selected = _match_range(segment.values[rows], time_range_us)
        is_selected &= _match_range(segment.nodes[rows], None if node is None else (node, node))
        entry_rounds = segment.map_entries(Observation, lambda observation: observation.round)
        is_selected &= _match_range(entry_rounds, rounds)[segment.indexes[rows]]
        hints = segment.map_entries(
            RecordedOutcome, lambda item: _list_hints(item, verdict), object
        )
        words, is_per_node = SegmentWords(segment), segment.map_entries(RecordedOutcome, has_words)
        is_selected &= hints.astype(np.bool_)[segment.indexes[rows + 1]]
        selected = _sort_by_time(segment, rows[is_selected])
        balances_us = _group_balances(segment, rows)
        outcome_columns = segment.map_entries(
            RecordedOutcome, partial(_build_outcome_columns, guard_level), object
        )
        for (row_node, observation, time_us), row, position in zip(
            segment.iterate_records(selected),
            selected.tolist(),
            rows.searchsorted(selected).tolist(),
            strict=True,
        ):
            outcome_index = segment.indexes.item(row + 1)
            own_hints, columns = hints[outcome_index], outcome_columns[outcome_index]
            if is_per_node[outcome_index]:
                outcome = words.expand_outcome(segment.entries[outcome_index], position, row_node)
                own_hints = _list_hints(outcome, verdict)
                columns = _build_outcome_columns(guard_level, outcome)
            for distance, hint, original, hint_verdict, rules in own_hints:
                yield DecisionRow(
                    node=row_node,
                    evaluation_index=position + offsets.item(row_node),
                    round=observation.round,
                    time_us=time_us,
                    hint=hint,
                    verdict=hint_verdict,
                    rules=rules,
                    leader=observation.leader,
                    arrival_us=segment.values.item(row - distance) if distance else None,
                    trigger=observation.trigger,
                    is_leader_advised=observation.is_leader_advised,
                    is_timeout_forced=observation.is_timeout_forced,
                    charged_uses=tuple(balances_us.get(row, ())),
                    balances_us=tuple(balances_us.get(row, {}).values()),
                    original_bytes=original.size_bytes if original else None,
                    original_digest=original.digest if original else None,
                    **columns,
                )


def get_guard_level(outcome: RecordedOutcome, default_level: str) -> str:
    return outcome.guard_level or ("off" if outcome.mode_reason == "guard-off" else default_level)


def _build_outcome_columns(default_level: str, outcome: RecordedOutcome) -> dict[str, Any]:
    names = (*_HINT_COLUMNS, "mode", "mode_reason", "limits")
    return {name: getattr(outcome, name) for name in names} | {
        "excess_count": outcome.excess_count - len(_list_excess_hints(outcome.excess_packs)),
        "guard_level": get_guard_level(outcome, default_level),
        "nominee": outcome.nominee if outcome.nominee >= 0 else None,
        "binding_timeout_ms": outcome.get_expiry_ms(),
        "window_bytes": outcome.window_bytes if outcome.window_bytes < NO_WINDOW_BYTES else None,
    }


def select_commits(
    segments: Iterable[Segment], node: int | None = None
) -> Iterator[tuple[int, CommittedBlock, int, int | None]]:
    """Yield (node, entry, time_us, epoch), except for commits that a node repeats after a start.

    The trace may have lost a block's first commit. A repetition then shows in that the node has
    read both the block and its last committed one, of a greater height, from its disk.
    """
    committer_bitmaps: dict[bytes, int] = {}
    last_headers: dict[int, BlockHeader] = {}
    recovered_digests: dict[int, set[bytes]] = {}
    epochs: dict[int, int] = {}
    for segment in segments:
        rows = segment.select_rows(segment.match_entries((Start, CommittedBlock)))
        if len(epoch_rows := segment.find_event_rows(EPOCH_EVENT)):
            rows = np.union1d(rows, epoch_rows)
        if node is not None:
            rows = rows[segment.nodes[rows] == node]
        for row_node, entry, time_us in segment.iterate_records(_sort_by_time(segment, rows)):
            if isinstance(entry, Start):
                recovered_digests[row_node] = set(entry.block_digests)
                continue
            if isinstance(entry, RecordedEvent):
                epochs[row_node] = entry.value
                continue
            header, last_header = entry.header, last_headers.get(row_node, entry.header)
            bitmap = committer_bitmaps.get(header.digest, 0)
            committer_bitmaps[header.digest] = bitmap | 1 << row_node
            is_repeated = bitmap >> row_node & 1 or (
                header.height < last_header.height
                and {header.digest, last_header.digest} <= recovered_digests.get(row_node, set())
            )
            if not is_repeated:
                last_headers[row_node] = header
                yield row_node, entry, time_us, epochs.get(row_node)


def _group_balances(segment: Segment, observation_rows: IntArray) -> dict[int, dict[str, int]]:
    """Return the traced balances by the row of their evaluation's `Observation`, and by use."""
    rows = segment.find_rows(Balance)
    balances_us: dict[int, dict[str, int]] = {}
    keys = observation_rows[observation_rows.searchsorted(rows)].tolist()
    for key, (_, balance, value_us) in zip(keys, segment.iterate_records(rows), strict=True):
        balances_us.setdefault(key, {})[balance.use] = value_us
    return balances_us


def _match_range(values: IntArray, bounds: ClosedRange | None) -> BoolArray:
    if bounds is None:
        return np.ones(len(values), np.bool_)
    return (values >= bounds[0]) & (values <= bounds[1])


def _sort_by_time(segment: Segment, rows: IntArray) -> IntArray:
    """Preserve each node's order: a standing cluster's clock restarts with the cluster."""
    times_us = segment.values[rows]
    for _, node_rows in segment.slice_by_node(rows):
        times_us[node_rows] = np.maximum.accumulate(times_us[node_rows])
    return rows[times_us.argsort(kind="stable")]


def _list_hints(outcome: RecordedOutcome, verdict: str | None) -> list[_HintColumns]:
    hints: list[_HintColumns] = [
        (len(outcome.hints) - index, *_decode_line(hint.raw, hint.rules), hint.verdict, hint.rules)
        for index, hint in enumerate(outcome.hints)
        if verdict in (None, hint.verdict)
    ]
    if verdict in (None, "rejected"):
        hints += _list_excess_hints(outcome.excess_packs)
    if verdict in (None, "missing") and not (outcome.hints or outcome.excess_packs):
        hints.append((0, None, None, "missing", ()))
    return hints


@lru_cache(256)
def _list_excess_hints(packs: tuple[bytes, ...]) -> list[_HintColumns]:
    lines = [line for packed in packs for line in unpack_lines(packed)]
    return [(0, *_decode_line(line, ()), "rejected", ("rate",)) for line in lines]


def _decode_line(raw: bytes, rules: tuple[str, ...]) -> tuple[Any, OriginalLine | None]:
    """A key that the recording version did not know leaves the hint malformed."""
    line, original = split_original(raw)
    if "unknown-field" in rules or decode_hint(raw).hint is None:
        return line.decode(errors="backslashreplace"), original
    return msgspec.json.decode(line), original
