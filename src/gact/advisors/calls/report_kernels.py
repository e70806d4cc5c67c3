"""The compiled loops that store the nodes' reports and aggregate them. See `gact.native`.

`table` has one row per field and one column per node, with each node's latest report.
"""

from typing import Annotated

import numpy as np

from gact.advisors.calls.report_layout import (
    EARLY_REPORT,
    ENTRY_REPORT,
    REPORT_BACKLOG,
    REPORT_BATCH_LIMIT,
    REPORT_DECISION,
    REPORT_DELAYS,
    REPORT_KIND,
    REPORT_MIN_TIMEOUT,
    REPORT_NODE,
    REPORT_PENDING_AGE,
    REPORT_ROUND,
    REPORT_ROUND_TIME,
    REPORT_TIMEOUT,
    REPORT_VIEW_DURATION,
    REPORT_WIDTH,
)
from gact.arrays import ByteArray, IntArray

VIEW_COUNT = 8
"""The number of recent views in an observation."""
MAX_VALUE = 1 << 53
"""A faulty node can report any integer, so magnitudes are clipped to what a float holds exactly."""
ABSENT = -(1 << 62)

_DELAY_COUNT = REPORT_WIDTH - REPORT_DELAYS

# The fields of `table`. Those before ROUND come from a summary; the first five are codes of values.
(
    LEADERS,
    VOTERS,
    COMMIT,
    ENTRY_TRIGGER,
    VERDICT,
    COMMITTED_HEIGHT,
    BASELINE_TIMEOUT,
    BASELINE_BATCH_LIMIT,
    IS_BASELINE,
    MIN_BATCH_LIMIT,
    ROUND,
    TIMEOUT,
    BATCH_LIMIT,
    MIN_TIMEOUT,
    BACKLOG,
    ROUND_TIME,
    PENDING_AGE,
    PEER_DELAYS,
) = range(18)
# The view history, oldest first. An outcome is leader << 2 | was_advised << 1 | has_failed.
VIEWS = PEER_DELAYS + _DELAY_COUNT
VIEW_OUTCOMES = VIEWS + VIEW_COUNT
VIEW_DURATIONS = VIEW_OUTCOMES + VIEW_COUNT
FIELD_COUNT = VIEW_DURATIONS + VIEW_COUNT

# A summary has the fields that all reporters of one decision share, and then these.
_ID, _IS_START, _VIEW, _VIEW_LEADER, _VIEW_FLAGS, SUMMARY_WIDTH = range(ROUND, ROUND + 6)
_Summaries = Annotated[bytes, np.float64]


def list_decisions(reports: IntArray, report_count: int, decision_ids: IntArray) -> int:
    """Write the distinct ids in ascending order, and return their count."""
    count = 0
    for row in range(report_count):
        decision_id = reports[row * REPORT_WIDTH + REPORT_DECISION]
        index, size = 0, count + 1
        while size > 1:
            half = size >> 1
            index += half * (decision_ids[index + half - 1] < decision_id)
            size -= half
        if index == count or decision_ids[index] != decision_id:
            for offset in range(count - index):
                decision_ids[count - offset] = decision_ids[count - offset - 1]
            decision_ids[index] = decision_id
            count += 1
    return count


def store_reports(
    table: IntArray,
    node_count: int,
    reports: IntArray,
    report_count: int,
    summaries: _Summaries,
    summary_count: int,
) -> int:
    """`summaries` has each decision of `reports`, in the order of their ids."""
    for row in range(report_count):
        report = row * REPORT_WIDTH
        if reports[report + REPORT_KIND] == EARLY_REPORT:
            continue
        node = reports[report + REPORT_NODE]
        summary = _find_summary(summaries, summary_count, reports[report + REPORT_DECISION])
        for field in range(ROUND):
            if field != ENTRY_TRIGGER or reports[report + REPORT_KIND] == ENTRY_REPORT:
                table[field * node_count + node] = _clip_value(summaries[summary + field])
        table[ROUND * node_count + node] = reports[report + REPORT_ROUND]
        table[TIMEOUT * node_count + node] = reports[report + REPORT_TIMEOUT]
        table[BATCH_LIMIT * node_count + node] = reports[report + REPORT_BATCH_LIMIT]
        table[MIN_TIMEOUT * node_count + node] = reports[report + REPORT_MIN_TIMEOUT]
        table[BACKLOG * node_count + node] = reports[report + REPORT_BACKLOG]
        table[ROUND_TIME * node_count + node] = reports[report + REPORT_ROUND_TIME]
        table[PENDING_AGE * node_count + node] = reports[report + REPORT_PENDING_AGE]
        for index in range(_DELAY_COUNT):
            delay = reports[report + REPORT_DELAYS + index]
            table[(PEER_DELAYS + index) * node_count + node] = delay
        if summaries[summary + _IS_START]:
            for field in range(VIEWS, FIELD_COUNT):
                table[field * node_count + node] = ABSENT
        view = _clip_value(summaries[summary + _VIEW])
        newest = (VIEW_COUNT - 1) * node_count + node
        # A node that repeated a view would have several votes on its duration.
        if view > max(-1, table[VIEWS * node_count + newest]):
            for field in range(VIEWS, FIELD_COUNT - 1):
                table[field * node_count + node] = table[(field + 1) * node_count + node]
            outcome = _clip_value(summaries[summary + _VIEW_LEADER]) << 2
            outcome |= int(summaries[summary + _VIEW_FLAGS])
            table[VIEWS * node_count + newest] = view
            table[VIEW_OUTCOMES * node_count + newest] = outcome
            table[VIEW_DURATIONS * node_count + newest] = reports[report + REPORT_VIEW_DURATION]
    return 0


def _find_summary(summaries: _Summaries, count: int, decision_id: int) -> int:
    index = 0
    while count > 1:
        half = count >> 1
        index += half * (summaries[(index + half) * SUMMARY_WIDTH + _ID] <= decision_id)
        count -= half
    return index * SUMMARY_WIDTH


def _clip_value(value: float) -> int:
    return int(max(-MAX_VALUE, min(value, MAX_VALUE)))


def aggregate_reports(
    table: IntArray,
    node_count: int,
    f: int,
    round_number: int,
    min_live_round: int,
    results: IntArray,
    live_bitmap: ByteArray,
    live: IntArray,
    selected: IntArray,
    scratch: IntArray,
) -> int:
    """Write each field's cluster-wide value to `results`, and set the live nodes' bits.

    f nodes cannot move a value out of the correct nodes' range. The backlog and its age are maxima
    instead: clients send to the leader, so only it has them. Some node is in `round_number`.
    The last three parameters are buffers of one, one and three values per node.
    """
    live_count = current_count = 0
    for node in range(node_count):
        live[live_count] = selected[current_count] = node
        is_live = table[ROUND * node_count + node] >= min_live_round
        live_bitmap[node >> 3] |= is_live << (node & 7)
        live_count += is_live
        current_count += table[ROUND * node_count + node] == round_number
    minority_count = (live_count - 1) >> 1
    faulty_count = min(f, minority_count)

    for field in range(COMMITTED_HEIGHT, PEER_DELAYS):
        for index in range(live_count):
            scratch[index] = table[field * node_count + live[index]]
        trimmed_count = minority_count
        if field == MIN_TIMEOUT or field == MIN_BATCH_LIMIT:  # noqa: SIM109
            trimmed_count = faulty_count
        elif field == BACKLOG or field == PENDING_AGE:  # noqa: SIM109
            trimmed_count = 0
        results[field] = _compute_trimmed_maximum(scratch, live_count, trimmed_count)

    for field in range(VIEWS + 1):
        if field not in (LEADERS, VOTERS, ENTRY_TRIGGER, VIEWS):
            continue
        width = 2 * VIEW_COUNT if field == VIEWS else 1
        node, count = _find_mode(table, node_count, field, width, selected, current_count, scratch)
        if count <= faulty_count:  # they can be most of those that have entered the round so far
            node, count = _find_mode(table, node_count, field, width, live, live_count, scratch)
        for index in range(field, field + width):
            results[index] = table[index * node_count + node]

    count = 0
    for index in range(live_count):
        selected[count] = live[index]
        count += table[COMMITTED_HEIGHT * node_count + live[index]] == results[COMMITTED_HEIGHT]
    node, count = _find_mode(table, node_count, COMMIT, 1, selected, count, scratch)
    results[COMMIT] = table[COMMIT * node_count + node]

    for slot in range(VIEW_COUNT):
        view, count = results[VIEWS + slot], 0
        for index in range(live_count if view != ABSENT else 0):
            for offset in range(VIEW_COUNT):
                position = (slot + offset) % VIEW_COUNT * node_count + live[index]
                if table[VIEWS * node_count + position] == view:
                    scratch[count] = table[VIEW_DURATIONS * node_count + position]
                    count += 1
                    break
        # Fewer than 2f + 1 nodes may have left the view, so the median alone could be inflated.
        trimmed_count = min(max(faulty_count, (count - 1) >> 1), count - 1)
        results[VIEW_DURATIONS + slot] = _compute_trimmed_maximum(scratch, count, trimmed_count)
    return 0


def _compute_trimmed_maximum(values: IntArray, count: int, trimmed_count: int) -> int:
    """Return the largest value but for `trimmed_count` others, by a branchless quickselect.

    `values` has three regions of `count` items: the input, and the two sides of its partition.
    """
    source, lower, upper = 0, count, 2 * count
    pivot = seed = 0
    while count:
        seed = (seed * 1664525 + 1013904223) & 0xFFFFFFFF
        pivot = values[source + (seed * count >> 32)]
        lower_count = upper_count = 0
        for index in range(source, source + count):
            value = values[lower + lower_count] = values[upper + upper_count] = values[index]
            lower_count += value < pivot
            upper_count += value > pivot
        if trimmed_count < upper_count:
            source, upper, count = upper, source, upper_count
        elif trimmed_count < count - lower_count:
            break
        else:
            trimmed_count -= count - lower_count
            source, lower, count = lower, source, lower_count
    return pivot


def _find_mode(
    table: IntArray,
    node_count: int,
    field: int,
    width: int,
    nodes: IntArray,
    count: int,
    groups: IntArray,
) -> tuple[int, int]:
    """Return the lowest node whose `width` fields are most common among `nodes`, and how common.

    `groups` receives a node and a count per distinct value.
    """
    group_count = group = max_count = 0
    for index in range(count):
        node = nodes[index]
        for _ in range(group_count):  # starts at the previous node's group
            if _are_equal(table, node_count, field, width, node, groups[2 * group]):
                break
            group = group + 1 if group + 1 < group_count else 0
        else:
            group, group_count = group_count, group_count + 1
            groups[2 * group], groups[2 * group + 1] = node, 0
        groups[2 * group + 1] += 1
        max_count = max(max_count, groups[2 * group + 1])
    for node in range(node_count):
        for group in range(group_count):
            is_mode = groups[2 * group + 1] == max_count
            if is_mode and _are_equal(table, node_count, field, width, node, groups[2 * group]):
                return node, max_count
    return 0, 0


def _are_equal(
    table: IntArray, node_count: int, field: int, width: int, first: int, second: int
) -> bool:
    end = field + width
    while field < end and table[field * node_count + first] == table[field * node_count + second]:
        field += 1
    return field == end
