"""Restores a segment's values from the residuals of format version 2."""

import numpy as np

from gact.arrays import IntArray
from gact.evidence.entries import (
    ENTRY_TYPES,
    TAGS,
    Arrival,
    CommittedBlock,
    Delivery,
    Entry,
    Observation,
    PendingSince,
    RecordedOutcome,
)
from gact.evidence.segment import Segment

_DELTA_CODED_TYPES = (Delivery, Observation, CommittedBlock, PendingSince)


def restore_values(segment: Segment, columns: list[IntArray], base_values: IntArray) -> None:
    """`columns` is by entry type. A type's prediction reads only the types before it."""
    for entry_type, column in zip(ENTRY_TYPES, columns, strict=True):
        residuals = column.cumsum() if entry_type in _DELTA_CODED_TYPES else column
        predictions = _predict_values(segment, entry_type, base_values)
        segment.values[segment.find_rows(entry_type)] = residuals + predictions


def _predict_values(
    segment: Segment, entry_type: type[Entry], base_values: IntArray
) -> IntArray | int:
    rows = segment.find_rows(entry_type)
    if entry_type in (Delivery, Observation):
        return base_values[segment.indexes[rows]]
    source_rows = segment.find_rows(Delivery if entry_type is Arrival else Observation)
    if len(source_rows) == 0 or TAGS[entry_type] > TAGS[CommittedBlock]:
        return 0
    source_values = segment.values[source_rows]
    if entry_type is RecordedOutcome:
        return np.diff(source_values, prepend=0)
    # An arrival repeats the preceding delivery, and a commit precedes its round's observation.
    positions = source_rows.searchsorted(rows) - (entry_type is Arrival)
    return source_values.take(positions, mode="clip")
