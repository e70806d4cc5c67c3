"""A node's report of one guard evaluation, as a row of integers."""

(
    REPORT_NODE,
    REPORT_DECISION,
    REPORT_TIME,
    REPORT_ROUND,
    REPORT_KIND,
    REPORT_BACKLOG,
    REPORT_ROUND_TIME,
    REPORT_PENDING_AGE,
    REPORT_MIN_TIMEOUT,
    REPORT_VIEW_DURATION,
    REPORT_TIMEOUT,
    REPORT_BATCH_LIMIT,
    REPORT_DELAYS,
) = range(13)
REPORT_FIRST_VALUE = REPORT_BACKLOG
REPORT_WIDTH = 16

# An early report is the simulator's copy of an entry report that follows later. Its node gets the
# call's hints, but it counts toward no call and is in no observation.
ENTRY_REPORT, TIMEOUT_REPORT, EARLY_REPORT = range(3)
