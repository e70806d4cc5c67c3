"""The kernel's arrays, and the codes that are stored in them."""

from collections.abc import Sequence
from math import prod
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gact.advisors.calls.report_layout import REPORT_WIDTH
from gact.faults import links

NONE = -1
NO_OBJECT, TIMER_OBJECT = 0, 1
LINE_BYTES = 64  # of the processor's caches
INPUT_HASH_MASK, LINE_WORD_COUNT = 63, 4  # see `prefetch`
ADDRESS_BITS = 20
"""A retained message is stored as its object id << ADDRESS_BITS | its signer."""

# The timing wheel: see `events`.
BUCKET_BITS = 10
SLOT_COUNT = 1 << BUCKET_BITS
BUCKET_COUNT = 1 << 12
WORD_COUNT = SLOT_COUNT >> 5
PAGE_LINK = 15  # a page has this many events, and then the position of the next page

# Events. The `tag` of a CHECKPOINT_END is the node's incarnation, and that of a REPORT_ARRIVAL is
# its row in `pending_reports`.
(
    FREE,
    MESSAGE,
    TIMER,
    CHECKPOINT_END,
    BULK_END,
    REPORT_ARRIVAL,
    LISTED,
    CANCELLED,
) = range(8)
# A message's stage: it is at its sender's host's link, at its receiver's links, or past them.
DELIVERED, ARRIVING, LEAVING = range(3)

# What the nodes of a host share.
CORES, FSYNCS, DISK_TRANSFERS, RESOURCE_COUNT = range(4)

# Instructions are rows of (code, target, left, right). `target` and `left` index `values`, and so
# does `right` unless the code has the IMMEDIATE bit. `instructions` converts them once they are
# linked. The first values are those named here.
NODE_VALUE, NOW_VALUE, SENDER_VALUE, DEADLINE_VALUE, INPUT_VALUE, FIRST_VALUE = range(6)
VALUE_COUNT = 4096  # per frame; a routine's arguments start at FIRST_VALUE
QUERY, IMMEDIATE = 32, 64
(
    LOAD_REGISTER,  # left: the column
    ADD,
    SUBTRACT,
    SUBTRACT_FROM,
    MULTIPLY,
    DIVIDE,
    MODULO,
    MINIMUM,
    MAXIMUM,
    AND,
    SHIFT_LEFT,
    BIT_LENGTH,  # of `left`
    STORE_REGISTER,  # target: the column
    CHECK_INDEX,  # left: the length that `right` must be below
    LOAD_TABLE,  # left: the table's column; this and the next one check their index
    LOOK_UP,  # left: the offset in `constants`, where an array follows its length
    LOAD_MAILBOX,  # left: a code below, plus the slot for a word; right: the hint's index
    PASS_ARGUMENT,  # target: its index
    CALL,  # target: the first of the values that get its log row; left: a `Call` in `objects`
    SPECIFIC,  # Python executes this step for each node
    RETURN,  # target: the next state; then `left` effects, and `right` rows of (position, value)
    SHIFT_RIGHT,  # only `instructions` writes this
) = range(22)
HINT_COUNT, HINT_OBJECT, HINT_ARRIVAL, HINT_FIRST_WORD = range(4)
# A query's code is QUERY with the accepted results of comparing `left` to `right`. After any other
# result, the program continues at the instruction `target`.
LESS, EQUAL, GREATER = 1, 2, 4
COMPARE = 24  # with accepted results, as in a query: `target` becomes 1 for those, and otherwise 0

# Effects are rows of a code and three arguments.
WAITS_FOR_SYNC = 32
(
    STORE_TABLE,  # column, index, value
    CLEAR_TABLE,  # column
    TAKE_HINTS,  # count, excess count
    UPDATE_DEADLINE,  # a timer's register may have changed
    TRACE,  # entry, value
    TRACE_TIME,  # entry or NO_OBJECT, the granularity of the event's time
    WORK,  # microseconds
    REPORT,  # decision, round, kind
    REPORT_VALUES,  # the next three columns of that report
    SAVE_COUNTERS,  # disk operation
    PERFORM_CALL,  # the start and the stop of a routine's rows in `call_effects`
    RETURN_VALUES,  # a routine's `CallOutcome` in `objects`, and then its results
) = range(12)
# These wait for the node's earlier syncs. Their first argument is an object id or NO_OBJECT.
(
    SELECT_MESSAGE,  # message, its signer or NONE for the node itself
    SELECT_RECIPIENTS,  # an array with 0 or 1 per address
    SEND_TO,  # -, destination
    SEND_RANGE,  # an array of nodes, start, stop
    SELECT_SKIPPED,  # -, two nodes that get no copy
    TRACE_PROPOSAL,  # entry, key, proposer; only if the node is the proposer and the key is new
    TRACE_VOTE,  # entry, microseconds of work, whether its value is the time
    TRACE_TIMEOUT,  # entry, key; only if the key is new
    APPEND_PROPOSAL,  # disk operation, height, bytes
    WRITE_DISK,  # disk operation, its kind, height
    BEGIN_SYNC,  # -, further bytes
    END_LOG_SYNC,  # entry; this begins the sync of the signing record
    DEFER_CHECKPOINT,  # disk operation, bytes
    END_CHECKPOINT,  # disk operation
) = range(WAITS_FOR_SYNC, WAITS_FOR_SYNC + 14)

# A frame executes the step function, at depth 0, or a routine that the frame before it has called.
MAX_DEPTH = 4
FIRST_IMMEDIATE = MAX_DEPTH * VALUE_COUNT  # in `values`; see `instructions`
AT_START, IN_PYTHON = -1, -2  # a frame's positions outside a program
# A row of `call_log` has these columns, and then the routine's results.
CALL_START, CALL_STOP, CALL_OUTCOME, CALL_FIRST_RESULT = range(4)
CALL_WIDTH = 78  # RETURN_VALUES fills three columns at a time

# A disk's log has rows of (operation's object id, kind, height).
(
    PROPOSAL_APPENDED,
    SAFETY_APPENDED,
    LOG_SYNCED,
    SIGNING_SYNCED,
    REJOINED,
    COUNTERS_SAVED,
    CHECKPOINT_BEGUN,
    CHECKPOINT_ENDED,
    CONFLICT_SAVED,
) = range(9)

NEXT_REPORT = REPORT_WIDTH
"""The column that links the unused pending reports, and each node's without an early copy."""

# Why the kernel returns.
(
    FINISHED,
    NEEDS_SPACE,  # nothing was done
    INTERRUPTED,  # for space; continue with RUN
    NEEDS_STEP,
    NEEDS_RECORDED_STEP,
    NEEDS_CALL,
    NEEDS_RECORDED_CALL,
    HAS_RETURNED,  # to a frame that Python executes
    NEEDS_ADVISOR,
    HAS_REPLY,
    HAS_SUBMITS,  # as NEEDS_STEP, with the count of `submit_ids` instead of the input
    HAS_HELD_EFFECTS,
    HAS_FAILED,  # an event is in the past
    REASON_COUNT,
) = range(14)

JITTER_STREAM, LINK_FAULT_STREAM, FSYNC_STREAM = range(3)


def _create_dtype(integers: str, floats: str = "", small_integers: str = "") -> np.dtype[Any]:
    groups = {"i8": integers, "f8": floats, "i4": small_integers}
    fields = [(name, code) for code, names in groups.items() for name in names.split()]
    return np.dtype(fields, align=True)


def _join_lines(*lines: np.dtype[Any]) -> np.dtype[Any]:
    """Return a record in which each of `lines` is one cache line."""
    if (size_bytes := max(line.itemsize for line in lines)) > LINE_BYTES:
        raise ValueError(f"a line has {size_bytes} bytes, expected at most {LINE_BYTES}")
    fields = [
        (name, field[0], LINE_BYTES * index + field[1])
        for index, line in enumerate(lines)
        for name, field in (line.fields or {}).items()
    ]
    names, formats, offsets = zip(*fields, strict=True)
    size_bytes = LINE_BYTES * len(lines)
    table: Any = {"names": names, "formats": formats, "offsets": offsets, "itemsize": size_bytes}
    dtype: np.dtype[Any] = np.dtype(table, align=True)
    return dtype


RUN = _create_dtype(
    # The event that is being handled, and how far its program got.
    "is_pending node time_us sender message signer depth call_effect_count "
    "bucket word event_us has_failed "
    "free_page free_event_count free_report free_report_count "
    "row_count report_count memo_count "
    "max_disk_count arena_count column_count timer_count "
    "margin disk_margin arena_margin held_count max_hint_count "
    # The advisor: the kernel returns only for a report that can make a call due.
    "cleared_count needs_advisor due_round missing_timeout_count timeout_expiry_us "
    "node_count memoize send_us retransmit_us max_queue_us spare_arrival_row first_stage "
    # `host_count` is 0 if each node has its own host.
    "host_count connect_us congestion_control",
    "loss_fraction host_disk_bytes_per_us",
)
PROCESS = _join_lines(
    # Each step uses the first two lines, and a sender the first line of each destination. `state`
    # is NONE while the node is down. `clock_us` is when it has finished its work so far, and it
    # starts no work at or after `hold_us`.
    _create_dtype(
        "state clock_us hold_us deadline_us timer_us",
        "cpu_time_factor",
        "region link_fault_count host_index drift_ppm",
    ),
    _create_dtype(
        "inbox_due_us later_timer_us report_end reported_round evaluation_us",
        "",
        "has_synced first_report last_report hint_count disk_count is_disk_full",
    ),
    _create_dtype(  # sending
        "control_end_us busy_until_us last_arrival_us bulk_end_us bulk_queued_us",
        "",
        "is_throttled bulk_first bulk_last last_destination arrival_row",
    ),
    _create_dtype(  # voting
        "unsynced_bytes fsync_delay_us checkpoint_delay_us proposal_key timeout_key",
        "disk_bytes_per_us",
        "disk_class incarnation is_compacted",
    ),
    _create_dtype("held_bytes crash_us", "", "held_first held_last inbox_first inbox_last"),
)
EVENT = _join_lines(
    _create_dtype(
        "time_us departure_us delay_us duration_us",
        "",
        "next kind stage destination sender signer message tag",
    )
)
CONNECTION = _create_dtype(  # see `tcp_model.ConnectionState`
    "flight_us last_arrival_us",  # the latter only on a data connection
    "",
    "window_bytes flight_bytes has_loss threshold_bytes peak_bytes growth_us",
)
SERVER = _create_dtype("free_us node")
# A hint's `size_bytes` is its omitted count. A `Call` has its routine's column as its `offset`, and
# its `CallOutcome` has the length of its log row. A routine's state has a `holder_count`. A `Call`
# has the position of its `program` for the initial state, or 0. A message has a `holder_count` of 1
# if many nodes send it to one, which then repeats the step, and it has the `copy_count` of its sent
# copies. See `inboxes` for `wait_us`.
OBJECT = _create_dtype(
    "size_bytes cost_us holder_count copy_count offset program wait_us", "", "is_bulk is_marked"
)
FRAME = _create_dtype(
    # An `is_unique` frame has an input that no other node gets, or a caller that is not recorded.
    "state input is_unique position failed_query query_count "
    # A step that starts again takes its first `logged_count` calls from `call_log`.
    "call_count logged_count"
)
COLUMN = _create_dtype("initial table_size stride holds_messages holds_state timer")


class Arrays(Struct):
    run: NDArray[Any]  # one RUN
    processes: NDArray[Any]  # a PROCESS per address
    events: NDArray[Any]
    free_events: NDArray[np.int32]  # a stack
    slots: NDArray[np.int32]  # rows of (first event, last event)
    buckets: NDArray[np.int32]  # rows of (first, next) positions in `pages`
    pages: NDArray[np.int32]
    occupancy: NDArray[np.int64]  # 32 bits each: the current bucket's lists that have events
    objects: NDArray[Any]  # an OBJECT per id
    columns: NDArray[Any]  # a COLUMN per register, table or routine; `timer` lists the timers
    registers: NDArray[np.int64]  # by node and column; for a table, its offset in `arena` or 0
    register_lines: NDArray[np.int64]  # see `prefetch`
    arena: NDArray[np.int64]  # the tables: see `tables`
    constants: NDArray[np.int64]
    mailboxes: NDArray[np.int64]  # by node, rows of (hint, arrival time, per-node words)
    submit_ids: NDArray[np.int64]  # the input of a step: see `inboxes`
    memo: NDArray[np.int64]  # a hash table with rows of (state and input, first instruction)
    holder_counts: NDArray[np.int64]  # the number of nodes in each state
    code: NDArray[np.int64]
    frames: NDArray[Any]
    values: NDArray[np.int64]
    call_log: NDArray[np.int64]  # by depth, the calls that the frame has completed
    call_effects: NDArray[np.int64]  # those of the current step's calls
    effects: NDArray[np.int64]  # those of the current step, or a command's arguments
    rows: NDArray[np.int64]  # trace records, as (entry << 32 | node, value)
    reports: NDArray[np.int64]
    pending_reports: NDArray[np.int64]  # each followed by its NEXT_REPORT
    report_counts: NDArray[np.int64]  # a ring with rows of (round, nodes that have entered it)
    disk_logs: NDArray[np.int32]  # by node
    region_delays_us: NDArray[np.int64]
    region_jitters_us: NDArray[np.float64]
    link_faults: NDArray[np.float64]  # by address, the rows of `faults.links`
    last_arrivals_us: NDArray[np.int64]  # rows by destination: see `propagation`
    arrival_owners: NDArray[np.int64]  # the node that last had each of those rows
    # These three have each address's egress link, then its ingress link, then both of each host.
    link_bytes_per_us: NDArray[np.float64]
    throttles: NDArray[np.float64]  # rows of (bytes per µs, end time), slowest first
    link_cursors: NDArray[np.int64]  # see `pass_link`
    connections: NDArray[Any]  # a CONNECTION each: see `windows`
    servers: NDArray[Any]  # a SERVER each
    pool_bounds: NDArray[np.int64]  # the first server by host and resource, and the end
    closed_connections: NDArray[np.uint8]  # by node and peer, with shared hosts
    streams: NDArray[np.uint64]  # one random stream per source, so that none shifts another
    fsync_quantiles: NDArray[np.float64]  # by disk class, rows of (probability, µs)
    exit: NDArray[np.int64]  # see `machine.Exit`


def allocate_array(shape: Sequence[int], dtype: np.dtype[Any]) -> NDArray[Any]:
    """Return zeros that start a cache line."""
    buffer = np.zeros(prod(shape) * dtype.itemsize + LINE_BYTES, np.uint8)
    return np.ndarray(shape, dtype, buffer, -buffer.ctypes.data % LINE_BYTES)


def create_arrays(node_count: int, address_count: int, max_hint_count: int) -> Arrays:
    def create_integers(*shape: int) -> NDArray[np.int64]:
        return allocate_array(shape, np.dtype(np.int64))

    session_count = address_count - node_count
    return Arrays(
        run=np.zeros(1, RUN),
        processes=allocate_array([address_count], PROCESS),
        events=np.zeros(0, EVENT),
        free_events=np.zeros(0, np.int32),
        slots=np.full((SLOT_COUNT, 2), NONE, np.int32),
        buckets=np.full((BUCKET_COUNT, 2), NONE, np.int32),
        pages=np.zeros(0, np.int32),
        occupancy=create_integers(WORD_COUNT),
        objects=np.zeros(1 << 10, OBJECT),
        columns=np.zeros(96, COLUMN),
        registers=create_integers(node_count, 96),
        register_lines=create_integers(INPUT_HASH_MASK + 2, LINE_WORD_COUNT),
        arena=create_integers(1),
        constants=create_integers(1 << 10),
        mailboxes=create_integers(node_count, max_hint_count, 2),
        submit_ids=create_integers(1 << 10),
        memo=create_integers(1 << 13, 2),
        holder_counts=create_integers(1 << 10),
        code=create_integers(1, 4),
        frames=np.zeros(MAX_DEPTH, FRAME),
        values=create_integers(FIRST_IMMEDIATE),
        call_log=create_integers(MAX_DEPTH, 4, CALL_WIDTH),
        call_effects=create_integers(1, 4),
        effects=create_integers(1 << 8, 4),
        rows=create_integers(1 << 10, 2),
        reports=create_integers(1, REPORT_WIDTH),
        pending_reports=create_integers(0, REPORT_WIDTH + 1),
        report_counts=create_integers(1 << 10, 2),
        disk_logs=np.zeros((node_count, 1, 3), np.int32),
        region_delays_us=create_integers(1, 1),
        region_jitters_us=np.zeros((1, 1)),
        link_faults=np.zeros((address_count, 0, links.COLUMN_COUNT)),
        last_arrivals_us=create_integers(session_count, address_count),
        arrival_owners=create_integers(session_count),
        link_bytes_per_us=np.zeros(0),
        throttles=np.zeros((address_count, 1, 2)),
        link_cursors=create_integers(0, 0),
        connections=np.zeros((0, 0), CONNECTION),
        servers=np.zeros(0, SERVER),
        pool_bounds=create_integers(0),
        closed_connections=np.zeros((0, 0), np.uint8),
        streams=np.zeros(3, np.uint64),
        fsync_quantiles=np.zeros((1, 2, 2)),
        exit=create_integers(9),
    )
