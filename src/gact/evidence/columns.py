"""The stored form of a segment. Values become small residuals, which compress well."""

from typing import Annotated

import msgspec
import numpy as np

from gact.arrays import ByteArray, IntArray
from gact.core.hint_words import SLOT_COUNT
from gact.evidence.compiled import PREDICTOR_WIDTH, kernels
from gact.evidence.entries import (
    ENTRY_TYPES,
    TAGS,
    Arrival,
    CommittedBlock,
    Entry,
    Observation,
    RecordedOutcome,
)
from gact.evidence.planes import pack_integers, unpack_integers
from gact.evidence.segment import Segment
from gact.evidence.spans import StoredSpans, extract_spans, restore_spans
from gact.evidence.version_2_values import restore_values

_MAX_NODE_STRIDE = 32
_ENTRIES_DECODER = msgspec.msgpack.Decoder(list[Entry])


class StoredSegment(msgspec.Struct, array_like=True):
    first_time_us: int  # of the observations, so that a query can skip the segment
    last_time_us: int
    row_counts: list[int]
    first_evaluation_indexes: bytes  # per node, packed
    entries: msgspec.Raw
    index_bytes: int
    indexes: memoryview  # little-endian
    base_values: bytes | None  # per entry, packed; only format version 2 has them
    residuals: list[bytes]  # per entry type, packed
    # Format version 2 lacks the rest.
    choices: bytes = b""  # per residual
    node_stride: Annotated[int, msgspec.Meta(ge=1, le=_MAX_NODE_STRIDE)] = 1
    spans: StoredSpans | None = None


def encode_segment(segment: Segment) -> bytes:
    residuals, choices = np.empty_like(segment.values), np.zeros(len(segment.values), np.uint8)
    node_stride = _choose_node_stride(segment)
    _convert_residuals(segment, node_stride, residuals, choices, is_decoding=False)
    entries, spans = extract_spans(segment.entries)
    times_us = segment.values.take(segment.find_rows(Observation))
    index_bytes = 2 if len(segment.entries) <= 1 << 16 else 4
    stored = StoredSegment(
        first_time_us=int(times_us.min()) if len(times_us) else 0,
        last_time_us=int(times_us.max(initial=0)),
        row_counts=segment.row_counts.tolist(),
        first_evaluation_indexes=pack_integers(segment.first_evaluation_indexes),
        entries=msgspec.Raw(msgspec.msgpack.encode(entries)),
        index_bytes=index_bytes,
        indexes=segment.indexes.astype(f"<u{index_bytes}").view(np.uint8).data,
        base_values=None,
        residuals=list(map(pack_integers, segment.split_by_tag(residuals))),
        choices=choices[: _count_choices(segment)].tobytes(),
        node_stride=node_stride,
        spans=spans,
    )
    return msgspec.msgpack.encode(stored)


def decode_segment(stored: StoredSegment) -> Segment:
    """Raise ValueError if the columns are inconsistent. The kernels rely on these checks."""
    if stored.index_bytes not in (2, 4):
        raise ValueError(f"index_bytes is {stored.index_bytes}, expected 2 or 4")
    entries = _ENTRIES_DECODER.decode(stored.entries)
    if stored.spans is not None:
        restore_spans(entries, stored.spans)
    indexes = np.frombuffer(stored.indexes, f"<u{stored.index_bytes}")
    if sum(stored.row_counts) != len(indexes) or min(stored.row_counts, default=0) < 0:
        raise ValueError(f"row_counts do not add up to {len(indexes)} rows")
    if len(indexes) and indexes.max().item() >= len(entries):
        raise ValueError(f"an entry index is not below the entry count {len(entries)}")
    segment = Segment(
        entries,
        np.array(stored.row_counts, np.int64),
        indexes.astype(np.int64),
        np.empty(len(indexes), np.int64),
        np.zeros(len(stored.row_counts), np.int64),
    )
    unpack_integers(stored.first_evaluation_indexes, segment.first_evaluation_indexes)
    _check_evaluations(segment)
    _decode_values(stored, segment)
    return segment


def _check_evaluations(segment: Segment) -> None:
    if not np.array_equal(segment.find_rows(Observation) + 1, segment.find_rows(RecordedOutcome)):
        raise ValueError("an Observation and its RecordedOutcome are not adjacent")
    hint_counts = segment.map_entries(RecordedOutcome, lambda outcome: len(outcome.hints))
    if hint_counts @ segment.entry_row_counts != len(segment.find_rows(Arrival)):
        raise ValueError(
            "the Arrival records do not match the hints of the RecordedOutcome records"
        )


def _decode_values(stored: StoredSegment, segment: Segment) -> None:
    residuals = np.zeros_like(segment.values)
    columns, column_count = segment.split_by_tag(residuals), len(stored.residuals)
    # An earlier format version has fewer entry types.
    if column_count > len(ENTRY_TYPES) or any(map(len, columns[column_count:])):
        raise ValueError(f"{column_count} columns do not match the entry types")
    for planes, column in zip(stored.residuals, columns, strict=False):
        unpack_integers(planes, column)
    if stored.base_values is None:
        if len(stored.choices) != (count := _count_choices(segment)):
            raise ValueError(f"there are {len(stored.choices)} choices, expected {count}")
        choices = np.frombuffer(stored.choices, np.uint8).copy()
        _convert_residuals(segment, stored.node_stride, residuals, choices, is_decoding=True)
    else:
        base_values = np.zeros(len(segment.entries), np.int64)
        unpack_integers(stored.base_values, base_values)
        restore_values(segment, columns, base_values)


def _choose_node_stride(segment: Segment) -> int:
    """Return the distance between nodes with similar times, such as the number of regions."""
    counts = segment.entry_row_counts * (segment.entry_tags == TAGS[CommittedBlock])
    if (max_stride := min(_MAX_NODE_STRIDE, counts.max(initial=0) // 8)) < 2:
        return 1
    rows = segment.find_rows(CommittedBlock)
    rows = rows[segment.indexes.take(rows) == counts.argmax()]
    times_us = np.zeros(len(segment.row_counts))
    times_us[segment.row_ends.searchsorted(rows, "right")] = segment.values[rows]

    def count_bits(stride: int) -> float:
        return float(np.frexp(times_us - np.roll(times_us, stride))[1].sum())

    return min(range(1, max_stride + 1), key=count_bits)


def _count_choices(segment: Segment) -> int:
    return segment.tag_offsets.item(TAGS[CommittedBlock] + 1)


def _convert_residuals(
    segment: Segment,
    node_stride: int,
    residuals: IntArray,
    choices: ByteArray,
    *,
    is_decoding: bool,
) -> None:
    nodes = (np.arange(len(segment.row_counts)) % node_stride).argsort(kind="stable")
    nodes = nodes[segment.row_counts[nodes] > 0]
    kernels.convert_residuals(
        is_decoding,
        segment.indexes,
        segment.values,
        len(residuals),
        np.column_stack((segment.row_ends - segment.row_counts, segment.row_ends))[nodes],
        segment.entry_tags,
        segment.entry_slots,
        np.zeros(SLOT_COUNT, np.int64),
        residuals,
        choices,
        segment.tag_offsets.copy(),
        np.zeros((len(segment.entries), 2, PREDICTOR_WIDTH), np.int64),
    )
