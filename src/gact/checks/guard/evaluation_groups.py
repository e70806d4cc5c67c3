"""The correct nodes' guard evaluations, with equal ones merged."""

from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

from gact.arrays import IntArray
from gact.evidence.entries import Observation, RecordedOutcome
from gact.evidence.manifest import Manifest
from gact.evidence.reader import iterate_segments
from gact.evidence.words import SegmentWords, has_words


class EvaluationGroup(NamedTuple):
    """The times and the per-node values are those of the group's median evaluation."""

    observation: Observation
    outcome: RecordedOutcome
    nodes: IntArray  # one per evaluation
    time_us: int
    arrival_us: int  # of the last hint; without one, `time_us`
    previous_round_us: int
    # The outcome with its templates, and with an array by evaluation for each per-node value.
    parameters: RecordedOutcome


def iterate_evaluation_groups(
    run_directory: Path,
    manifest: Manifest,
    time_range_us: tuple[int, int] | None = None,
    arrival_bounds_us: IntArray | None = None,
    has_exact_times: bool = False,
) -> Iterator[EvaluationGroup]:
    """Yield groups in approximate time order. None spans one of the sorted `arrival_bounds_us`.

    With `has_exact_times`, only simultaneous evaluations without per-node values are merged.
    """
    is_correct = np.ones(manifest.spec.cluster.node_count, np.bool_)
    is_correct[list(manifest.spec.list_byzantine_nodes())] = False
    for whole_segment in iterate_segments(run_directory, manifest.trace, time_range_us):
        segment = whole_segment.select_nodes(is_correct)
        entries, indexes, values = segment.entries, segment.indexes, segment.values
        rows = observation_rows = segment.find_rows(Observation)
        words = SegmentWords(segment)
        if time_range_us is not None:
            rows = rows[(values[rows] >= time_range_us[0]) & (values[rows] <= time_range_us[1])]
        has_hint = segment.map_entries(RecordedOutcome, lambda outcome: bool(outcome.hints))
        arrivals_us = values[rows - has_hint[indexes[rows + 1]]]
        keys = indexes[rows] * len(entries) + indexes[rows + 1]
        if arrival_bounds_us is not None:
            keys *= len(arrival_bounds_us) + 1
            keys += arrival_bounds_us.searchsorted(arrivals_us, "right")
        order = np.lexsort((values[rows], keys))
        rows, arrivals_us = rows[order], arrivals_us[order]
        is_bound = np.diff(keys[order], prepend=-1, append=-1) != 0
        if has_exact_times:
            for times_us in (values[rows], arrivals_us, values[rows + 1]):
                is_bound[1:-1] |= np.diff(times_us) != 0
            is_bound[1:] |= segment.map_entries(RecordedOutcome, has_words, np.bool_)[
                indexes[rows + 1]
            ]
        bounds = is_bound.nonzero()[0]
        medians, nodes = (bounds[:-1] + bounds[1:]) // 2, segment.nodes[rows]
        positions = observation_rows.searchsorted(rows)
        table = np.array((bounds[:-1], bounds[1:], rows[medians], arrivals_us[medians])).T
        for start, end, row, arrival_us in table[
            values[table[:, 2]].argsort(kind="stable")
        ].tolist():
            outcome, median = entries[indexes.item(row + 1)], (start + end) // 2
            yield EvaluationGroup(
                entries[indexes.item(row)],
                words.expand_outcome(outcome, positions.item(median), nodes.item(median)),
                nodes[start:end],
                values.item(row),
                arrival_us,
                values.item(row + 1),
                words.bind_outcomes(outcome, positions[start:end]),
            )
