"""The nodes' reports to the advisor, which receives them in the order of their times.

A busy node runs ahead of the event queue, so its report is *pending* until an event at the report's
time. A node reads hints only while it is idle or waits for a sync. If it has synced and runs again
before that event, an *early* copy of the report fetches its hints, and counts for nothing else.
"""

from gact.advisors.calls.report_layout import (
    EARLY_REPORT,
    ENTRY_REPORT,
    REPORT_DECISION,
    REPORT_FIRST_VALUE,
    REPORT_KIND,
    REPORT_NODE,
    REPORT_ROUND,
    REPORT_TIME,
    REPORT_WIDTH,
    TIMEOUT_REPORT,
)
from gact.arrays import IntArray
from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.events import create_event, push_event
from gact.runtime.sim.kernel.layout import NEXT_REPORT, NONE, Arrays


def create_report(arrays: Arrays, effects: IntArray, effect_row: int) -> None:
    """Perform the REPORT effect in that row, with the REPORT_VALUES that follow it."""
    run, pending = arrays.run[0], arrays.pending_reports
    process, row = arrays.processes[run.node], run.free_report
    run.free_report, pending[row, NEXT_REPORT] = pending[row, NEXT_REPORT], NONE
    run.free_report_count -= 1
    pending[row, REPORT_NODE], pending[row, REPORT_TIME] = run.node, run.time_us
    pending[row, REPORT_DECISION] = effects[effect_row, 1]
    pending[row, REPORT_ROUND] = effects[effect_row, 2]
    pending[row, REPORT_KIND] = effects[effect_row, 3]
    for offset in range(REPORT_WIDTH - REPORT_FIRST_VALUE):
        value = effects[effect_row + 1 + offset // 3, 1 + offset % 3]
        pending[row, REPORT_FIRST_VALUE + offset] = value
    if pending[row, REPORT_KIND] == ENTRY_REPORT:
        if process.first_report == NONE:
            process.first_report = row
        else:
            pending[process.last_report, NEXT_REPORT] = row
        process.last_report = row
    process.evaluation_us = run.time_us
    index = create_event(arrays, layout.REPORT_ARRIVAL, run.node)
    arrays.events[index].message, arrays.events[index].tag = effects[effect_row, 1], row
    push_event(arrays, run.time_us, index)


def has_report(arrays: Arrays, node: int) -> bool:
    """Whether `reports` has one of the node. `report_end` counts the cleared ones too."""
    return bool(arrays.processes[node].report_end > arrays.run[0].cleared_count)


def send_early_reports(arrays: Arrays, node: int) -> None:
    """Call this before the node runs again."""
    process = arrays.processes[node]
    while process.has_synced and process.first_report != NONE:
        _append_report(arrays, process.first_report, EARLY_REPORT)
        process.first_report = arrays.pending_reports[process.first_report, NEXT_REPORT]
    process.has_synced = 0


def receive_report(arrays: Arrays, node: int, row: int) -> None:
    """Pass a pending report to the advisor. Set `needs_advisor` if it can make a call due."""
    run, process, pending = arrays.run[0], arrays.processes[node], arrays.pending_reports
    kind, round_number = pending[row, REPORT_KIND], pending[row, REPORT_ROUND]
    _append_report(arrays, row, kind)
    if process.first_report == row:
        process.first_report = pending[row, NEXT_REPORT]
    pending[row, NEXT_REPORT], run.free_report = run.free_report, row
    run.free_report_count += 1
    if kind == TIMEOUT_REPORT:
        if round_number == run.due_round and run.time_us > run.timeout_expiry_us:
            run.missing_timeout_count -= 1
            run.needs_advisor |= run.missing_timeout_count <= 0
    elif process.reported_round != round_number:
        process.reported_round, counts = round_number, arrays.report_counts
        index = round_number & (len(counts) - 1)
        if counts[index, 0] != round_number:
            counts[index, 0], counts[index, 1] = round_number, 0
        counts[index, 1] += 1
        # A restarted node can be counted twice, so the count may pass a majority too early.
        excess_count = counts[index, 1] - (run.node_count // 2 + 1)
        run.needs_advisor |= excess_count == 0 or (
            excess_count > 0 and round_number > run.due_round
        )


def _append_report(arrays: Arrays, pending_row: int, kind: int) -> None:
    run, reports = arrays.run[0], arrays.reports
    row = run.report_count
    for column in range(REPORT_WIDTH):
        reports[row, column] = arrays.pending_reports[pending_row, column]
    reports[row, REPORT_KIND] = kind
    arrays.processes[reports[row, REPORT_NODE]].report_end = run.cleared_count + row + 1
    run.report_count = row + 1
