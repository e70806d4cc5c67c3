import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from gact.checks.scanning.node_rows import NodeRows, group_rows
from gact.evidence.entries import Arrival
from gact.evidence.segment import Segment

NODE_COUNT = 3
ROWS = st.lists(st.tuples(st.integers(0, NODE_COUNT - 1), st.integers(0, 1), st.integers(0, 1)))


@given(st.lists(ROWS, max_size=4))
def test_scans_match_a_loop_across_segments(segments):
    shift_state, fill_state, count_state = np.zeros((3, NODE_COUNT), int)
    previous, filled, counts = ([0] * NODE_COUNT for _ in range(3))
    for rows in segments:
        rows.sort(key=lambda row: row[0])
        expected = []
        for node, value, flag in rows:
            filled[node] = value if flag else filled[node]
            counts[node] = value + (0 if flag else counts[node])
            expected.append([previous[node], filled[node], counts[node]])
            previous[node] = value

        nodes, values, flags = np.array(rows, int).reshape(-1, 3).T
        row_counts = np.bincount(nodes, minlength=NODE_COUNT)
        segment = Segment([Arrival()], row_counts, 0 * nodes, values, 0 * row_counts)
        scans = NodeRows(segment, np.arange(len(rows)))
        actual = (
            scans.shift_column(values, shift_state),
            scans.fill_forward(values, flags > 0, fill_state),
            scans.count_since(values > 0, flags > 0, count_state),
        )
        assert np.column_stack(actual).tolist() == expected


STEPS = st.tuples(
    st.integers(0, NODE_COUNT - 1), st.integers(0, 9), st.integers(-9, 9), st.integers(0, 1)
)


def iterate_segments(segments):
    for rows in segments:
        rows.sort(key=lambda row: row[0])
        nodes, *columns = np.array(rows, int).reshape(-1, 4).T
        row_counts = np.bincount(nodes, minlength=NODE_COUNT)
        yield Segment([Arrival()], row_counts, 0 * nodes, nodes, 0 * row_counts), rows, columns


@given(st.lists(st.lists(STEPS), max_size=4))
def test_accumulate_above_matches_a_loop_across_segments(segments):
    state, totals = np.zeros(NODE_COUNT, int), [0] * NODE_COUNT
    for segment, rows, (floors, increments, flags) in iterate_segments(segments):
        expected = []
        for node, floor, increment, is_reset in rows:
            totals[node] = floor if is_reset else max(floor, totals[node] + increment)
            expected.append(totals[node])
        scans = NodeRows(segment, np.arange(len(rows)))
        assert scans.accumulate_above(floors, flags > 0, state, increments).tolist() == expected


@given(st.lists(st.lists(STEPS), max_size=4))
def test_reduce_between_matches_a_loop_across_segments(segments):
    state, maxima = np.zeros(NODE_COUNT, int), [0] * NODE_COUNT
    for segment, rows, (values, _, flags) in iterate_segments(segments):
        expected = []
        for node, value, _, is_selected in rows:
            expected += [maxima[node]] * is_selected
            maxima[node] = 0 if is_selected else max(maxima[node], value)
        scans, other_rows = NodeRows(segment, flags.nonzero()[0]), np.flatnonzero(flags == 0)
        assert scans.reduce_between(other_rows, values[other_rows], state).tolist() == expected


@given(st.lists(st.lists(STEPS), max_size=4))
def test_fill_from_matches_a_loop_across_segments(segments):
    state, latest = np.zeros(NODE_COUNT, int), [0] * NODE_COUNT
    for segment, rows, (values, _, flags) in iterate_segments(segments):
        expected = []
        for node, value, _, is_selected in rows:
            expected += [latest[node]] * is_selected
            latest[node] = latest[node] if is_selected else value
        scans, other = (NodeRows(segment, np.flatnonzero(flags == flag)) for flag in (1, 0))
        assert scans.fill_from(other, values[other.rows], state).tolist() == expected


@given(st.lists(st.integers(0, 5) | st.integers(-(2**63), 2**63 - 1)))
def test_group_rows_matches_numpy(keys):
    keys = np.array(keys, np.int64)
    _, *expected = np.unique(keys, return_index=True, return_counts=True)
    assert np.array_equal(group_rows(keys), expected)


def test_scan_refuses_a_column_of_another_length():
    [(segment, _, (values, _, flags))] = iterate_segments([[(0, 1, 0, 1), (1, 2, 0, 0)]])
    with pytest.raises(ValueError, match="lengths and types"):
        NodeRows(segment, np.arange(2)).fill_forward(values[:1], flags > 0, np.zeros(3, int))
