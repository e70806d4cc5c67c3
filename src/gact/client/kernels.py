"""The compiled passes of a client. Only `gact.native.compiler` imports this module.

`sessions` has a `session_row` for each session of the cluster. The open `requests` and the
`awaited` sequences are sorted by session and sequence, so each session's counts give its range.
"""

from gact.arrays import IntArray
from gact.client.pacing import (
    MAX_SUBMIT_BYTES,
    MAX_UNSOLICITED_WEIGHT,
    MIN_UNSOLICITED_DIVISOR,
)
from gact.client.session_row import (
    AHEAD_COUNT,
    AWAITED_COUNT,
    BACKOFF_US,
    COPY_COUNT,
    GROUP,
    HAS_NEW_LEADER,
    HAS_UNSENT,
    IS_HEAD_OWN,
    LIMIT_BYTES,
    LINK_FREE_US,
    NOMINEE_COUNT,
    NOT_OWNED,
    OFFERED_COUNT,
    OPEN_BYTES,
    OPEN_COUNT,
    OUTCOME_WIDTH,
    REFUSED_SEQUENCE,
    RESULT_QUERY_COUNT,
    RESULT_RETRY_US,
    RESUME_US,
    RETRY_ROUND,
    RETRY_US,
    SENT_COUNT,
    UNSOLICITED_BYTES,
    WAITING_US,
    WAITING_VIEW,
    WIDTH,
)
from gact.core.config import NO_NODE
from gact.core.environment import NEVER
from gact.native.memory import Int64Column
from gact.replication.mempool import submit_row
from gact.replication.mempool.unsolicited import LIMIT_BLOCK_COUNT
from gact.state import head_row, request_row, result_row
from gact.state.kernel_support import are_equal_digests, copy_words, get_head_sequence


def _get_size_bytes(requests: IntArray, index: int) -> int:
    return int(requests[index * request_row.WIDTH + request_row.SIZE_BYTES])


def add_requests(
    sessions: IntArray,
    session_count: int,
    open_count: int,
    new: IntArray,
    new_count: int,
    indexes: IntArray,
) -> int:
    """Write the order of the open requests and the `new` ones, whose sessions ascend."""
    position = open_index = new_index = 0
    for session in range(session_count):
        row = session * WIDTH
        for _ in range(sessions[row + OPEN_COUNT]):
            indexes[position], position, open_index = open_index, position + 1, open_index + 1
        while (
            new_index < new_count
            and new[new_index * request_row.WIDTH + request_row.SESSION] == session
        ):
            sessions[row + OPEN_COUNT] += 1
            sessions[row + OPEN_BYTES] += _get_size_bytes(new, new_index)
            sessions[row + HAS_UNSENT] = 1
            indexes[position], position = open_count + new_index, position + 1
            new_index += 1
    return position


def _count_prefix(sessions: IntArray, row: int, requests: IntArray, start: int, limit: int) -> int:
    """Return the number of the first open requests that fit into the bytes of column `limit`."""
    count: int = sessions[row + OPEN_COUNT]
    free_bytes = sessions[row + limit]
    if sessions[row + OPEN_BYTES] > free_bytes:
        for index in range(count):
            free_bytes -= _get_size_bytes(requests, start + index)
            if free_bytes < 0:
                return index
    return count


def _add_submit(
    sessions: IntArray,
    session: int,
    heads: IntArray,
    node: int,
    view: int,
    submits: IntArray,
    submit: int,
) -> None:
    """Write an empty submit at the offset `submit`."""
    for column in range(submit_row.WIDTH):
        submits[submit + column] = 0
    submits[submit + submit_row.SESSION], submits[submit + submit_row.NODE] = session, node
    submits[submit + submit_row.VIEW] = view
    submits[submit + submit_row.ACKNOWLEDGED_SEQUENCE] = get_head_sequence(heads, session)
    submits[submit + submit_row.GROUP] = sessions[session * WIDTH + GROUP]


def _fill_submit(requests: IntArray, start: int, stop: int, submits: IntArray, submit: int) -> int:
    """Give the submit the first requests of that range that fit. Return the index after them."""
    index, size_bytes = start, 0
    while index < stop and (
        index == start or size_bytes + _get_size_bytes(requests, index) <= MAX_SUBMIT_BYTES
    ):
        size_bytes, index = size_bytes + _get_size_bytes(requests, index), index + 1
    submits[submit + submit_row.SIZE_BYTES] = size_bytes
    submits[submit + submit_row.FIRST_REQUEST] = start
    submits[submit + submit_row.REQUEST_COUNT] = index - start
    return index


def _occupy_link(
    sessions: IntArray, row: int, now_us: int, bytes_per_s: int, size_bytes: int
) -> None:
    link_us = size_bytes * 1_000_000 // bytes_per_s
    sessions[row + LINK_FREE_US] = max(sessions[row + LINK_FREE_US], now_us) + link_us


def send_requests(
    sessions: IntArray,
    session_count: int,
    heads: IntArray,
    requests: IntArray,
    awaited: IntArray,
    now_us: int,
    retry_us: int,
    max_queued_us: int,
    bytes_per_s: int,
    leader: int,
    view: int,
    next_leaders: IntArray,
    submits: IntArray,
    deadline_us: IntArray,
) -> int:
    """Return the number of `submits`. Lower `deadline_us[0]` to each new timer.

    A session sends the requests within UNSOLICITED_BYTES, and offers the rest of LIMIT_BYTES.
    The two `next_leaders` get the former too, in full submits only. Their connections are then past
    slow start when the next view begins, and the backlog has already crossed them.
    """
    count = end = awaited_end = 0
    for session in range(session_count):
        row, start, awaited_start = session * WIDTH, end, awaited_end
        end += sessions[row + OPEN_COUNT]
        awaited_end += sessions[row + AWAITED_COUNT]
        if not sessions[row + HAS_UNSENT]:
            continue
        sessions[row + HAS_UNSENT] = 0
        if sessions[row + HAS_NEW_LEADER] and sessions[row + RESUME_US] == NEVER:
            sessions[row + HAS_NEW_LEADER] = 0
            if start == end and awaited_start < awaited_end:  # that leader may certify the results
                submit, count = count * submit_row.WIDTH, count + 1
                _add_submit(sessions, session, heads, leader, view, submits, submit)
                submits[submit + submit_row.OVERDUE_RESULT_SEQUENCE] = awaited[awaited_start]
        index = start + sessions[row + SENT_COUNT]
        stop = start + max(_count_prefix(sessions, row, requests, start, LIMIT_BYTES), 1)
        is_offered = start + sessions[row + OFFERED_COUNT] >= stop
        if start == end or is_offered or sessions[row + RESUME_US] != NEVER:
            continue
        if sessions[row + RETRY_US] == NEVER:
            sessions[row + RETRY_US] = retry_us + sessions[row + BACKOFF_US]
            sessions[row + WAITING_VIEW], sessions[row + WAITING_US] = view, now_us
            deadline_us[0] = min(deadline_us[0], retry_us)
        sent_stop = index  # a grant may be in transit for the offered requests
        unsolicited_count = _count_prefix(sessions, row, requests, start, UNSOLICITED_BYTES)
        unsolicited_stop = min(start + unsolicited_count, stop)
        if sessions[row + OFFERED_COUNT] == sessions[row + SENT_COUNT]:
            sent_stop = unsolicited_stop
        while index < sent_stop:
            # Requests that are queued for one leader cannot be withdrawn for the next.
            if sessions[row + LINK_FREE_US] > now_us + max_queued_us:
                sessions[row + RESUME_US] = sessions[row + LINK_FREE_US] - max_queued_us
                deadline_us[0] = min(deadline_us[0], sessions[row + RESUME_US])
                stop = index
                break
            submit, count = count * submit_row.WIDTH, count + 1
            _add_submit(sessions, session, heads, leader, view, submits, submit)
            submits[submit + submit_row.IS_CONTINUATION] = index > start
            index = _fill_submit(requests, index, sent_stop, submits, submit)
            _occupy_link(
                sessions, row, now_us, bytes_per_s, submits[submit + submit_row.SIZE_BYTES]
            )
        sessions[row + SENT_COUNT], sessions[row + OFFERED_COUNT] = index - start, stop - start
        if index < stop:
            submit, count = count * submit_row.WIDTH, count + 1
            _add_submit(sessions, session, heads, leader, view, submits, submit)
            describe_offer(sessions, session, requests, index, stop, submits, submit)
        for rank in range(2):
            node, column = next_leaders[rank], row + AHEAD_COUNT + rank
            while node != NO_NODE and sessions[row + LINK_FREE_US] <= now_us + max_queued_us:
                submit, index = count * submit_row.WIDTH, start + sessions[column]
                _add_submit(sessions, session, heads, node, view, submits, submit)
                submits[submit + submit_row.IS_CONTINUATION] = 1
                index = _fill_submit(requests, index, unsolicited_stop, submits, submit)
                if index >= unsolicited_stop:  # the submit is not full
                    break
                size_bytes = submits[submit + submit_row.SIZE_BYTES]
                _occupy_link(sessions, row, now_us, bytes_per_s, size_bytes)
                sessions[column], count = index - start, count + 1
    return count


def describe_offer(
    sessions: IntArray,
    session: int,
    requests: IntArray,
    start: int,
    stop: int,
    submits: IntArray,
    submit: int,
) -> int:
    """Let the submit at the offset `submit` offer the requests from `start` to before `stop`."""
    total_bytes = max_bytes = 0
    for index in range(start, stop):
        total_bytes += _get_size_bytes(requests, index)
        max_bytes = max(max_bytes, _get_size_bytes(requests, index))
    last = (stop - 1) * request_row.WIDTH
    submits[submit + submit_row.OFFERED_SEQUENCE] = requests[last + request_row.SEQUENCE]
    submits[submit + submit_row.OFFERED_BYTES] = total_bytes
    submits[submit + submit_row.MAX_OFFERED_BYTES] = max_bytes
    submits[submit + submit_row.WAITING_VIEW] = sessions[session * WIDTH + WAITING_VIEW]
    return 0


def expire_timers(
    sessions: IntArray, session_count: int, now_us: int, overdue_sessions: IntArray
) -> int:
    """End the suspensions that are due, and return the number of sessions that have to retry."""
    count = 0
    for session in range(session_count):
        row = session * WIDTH
        if now_us >= sessions[row + RESUME_US]:
            sessions[row + RESUME_US], sessions[row + HAS_UNSENT] = NEVER, 1
        if now_us >= min(sessions[row + RETRY_US], sessions[row + RESULT_RETRY_US]):
            overdue_sessions[count], count = session, count + 1
    return count


def find_deadline(sessions: IntArray, session_count: int) -> int:
    deadline_us = NEVER
    for row in range(0, session_count * WIDTH, WIDTH):
        retry_us = min(sessions[row + RETRY_US], sessions[row + RESULT_RETRY_US])
        deadline_us = min(deadline_us, retry_us, sessions[row + RESUME_US])
    return deadline_us


def _is_higher_head(sessions: IntArray, heads: IntArray, new: Int64Column, head: int) -> bool:
    session = new[head + head_row.SESSION]
    known_sequence = get_head_sequence(heads, session)
    is_owned = sessions[session * WIDTH + GROUP] != NOT_OWNED
    return bool(is_owned and new[head + head_row.SEQUENCE] > known_sequence)


def has_higher_head(
    sessions: IntArray, session_count: int, heads: IntArray, new: Int64Column, new_count: int
) -> int:
    """Return whether the sessions of the `new` heads exist and ascend, and one head is news."""
    previous_session, is_higher = -1, False
    for head in range(0, new_count * head_row.WIDTH, head_row.WIDTH):
        if not previous_session < new[head + head_row.SESSION] < session_count:
            return 0
        previous_session = new[head + head_row.SESSION]
        is_higher |= _is_higher_head(sessions, heads, new, head)
    return is_higher


def _update_limit(
    sessions: IntArray, row: int, acknowledged_bytes: int, min_bytes: int, max_bytes: int
) -> None:
    """The limit decays only while it binds: a light load says nothing about capacity."""
    limit_bytes = sessions[row + LIMIT_BYTES]
    if sessions[row + OPEN_BYTES] > limit_bytes:
        limit_bytes -= limit_bytes // 4
    limit_bytes = max(limit_bytes, LIMIT_BLOCK_COUNT * acknowledged_bytes, min_bytes)
    sessions[row + LIMIT_BYTES] = min(limit_bytes, max_bytes)


def _update_unsolicited(
    sessions: IntArray,
    row: int,
    session_count: int,
    equal_bytes: int,
    acknowledged_bytes: int,
    block_share: float,
) -> None:
    """A session's part follows its share of the block. Only its own bytes justify a large one."""
    shared_bytes = int(equal_bytes * max(block_share * session_count, 1))
    doubled_bytes = min(2 * sessions[row + UNSOLICITED_BYTES], MAX_UNSOLICITED_WEIGHT * equal_bytes)
    max_bytes = equal_bytes * session_count // MIN_UNSOLICITED_DIVISOR
    own_bytes = min(LIMIT_BLOCK_COUNT * acknowledged_bytes, max_bytes)
    sessions[row + UNSOLICITED_BYTES] = min(max(doubled_bytes, own_bytes), shared_bytes)


def _restart_result_timer(sessions: IntArray, row: int, retry_us: int) -> None:
    sessions[row + RESULT_RETRY_US] = retry_us if sessions[row + AWAITED_COUNT] else NEVER
    sessions[row + RESULT_QUERY_COUNT] = 0


def acknowledge_requests(
    sessions: IntArray,
    session_count: int,
    heads: IntArray,
    requests: IntArray,
    awaited: IntArray,
    new: Int64Column,
    new_count: int,
    now_us: int,
    retry_us: int,
    min_limit_bytes: int,
    max_limit_bytes: int,
    unsolicited_bytes: int,
    block_bytes: int,
    view: int,
    open_indexes: IntArray,
    next_awaited: IntArray,
    outcomes: IntArray,
    foreign_indexes: IntArray,
    counts: IntArray,
) -> int:
    """Adopt the `new` heads that are in their sessions' own chains.

    An outcome is a session, its last acknowledged sequence, and the acknowledged requests, commands
    and total wait. `foreign_indexes` name the other new heads. `counts` are those of the outputs.
    Return whether a session has unsent requests.
    """
    open_count = awaited_count = outcome_count = foreign_count = 0
    start = awaited_index = new_index = has_unsent = 0
    for session in range(session_count):
        row, head = session * WIDTH, new_index * head_row.WIDTH
        end = start + sessions[row + OPEN_COUNT]
        for _ in range(sessions[row + AWAITED_COUNT]):
            next_awaited[awaited_count] = awaited[awaited_index]
            awaited_count, awaited_index = awaited_count + 1, awaited_index + 1
        is_named = new_index < new_count and new[head + head_row.SESSION] == session
        new_index += is_named
        if is_named and _is_higher_head(sessions, heads, new, head):
            own_head = session * head_row.WIDTH
            count = new[head + head_row.SEQUENCE] - heads[own_head + head_row.SEQUENCE]
            last = (start + count - 1) * request_row.WIDTH
            if count <= end - start and are_equal_digests(
                requests, last + request_row.DIGEST, new, head + head_row.DIGEST
            ):
                size_bytes = command_count = wait_us = 0
                for request in range(start * request_row.WIDTH, last + 1, request_row.WIDTH):
                    own_count = requests[request + request_row.COMMAND_COUNT]
                    size_bytes += requests[request + request_row.SIZE_BYTES]
                    command_count += own_count
                    wait_us += own_count * (now_us - requests[request + request_row.SCHEDULED_US])
                    if requests[request + request_row.GET_COUNT]:
                        next_awaited[awaited_count] = requests[request + request_row.SEQUENCE]
                        awaited_count += 1
                        sessions[row + AWAITED_COUNT] += 1
                copy_words(heads, own_head, new, head, head_row.WIDTH)
                _update_limit(sessions, row, size_bytes, min_limit_bytes, max_limit_bytes)
                start += count
                sessions[row + OPEN_COUNT], sessions[row + IS_HEAD_OWN] = end - start, 1
                sessions[row + OPEN_BYTES] -= size_bytes
                for column in range(row + SENT_COUNT, row + NOMINEE_COUNT + 1):
                    sessions[column] = max(sessions[column] - count, 0)
                sessions[row + HAS_UNSENT] |= sessions[row + OFFERED_COUNT] < end - start
                share = size_bytes / max(block_bytes, 1)
                _update_unsolicited(
                    sessions, row, session_count, unsolicited_bytes, size_bytes, share
                )
                sessions[row + WAITING_VIEW], sessions[row + WAITING_US] = view, now_us
                if sessions[row + RESULT_RETRY_US] == NEVER:
                    _restart_result_timer(sessions, row, retry_us)
                outcome, outcome_count = outcome_count * OUTCOME_WIDTH, outcome_count + 1
                outcomes[outcome], outcomes[outcome + 1] = session, new[head + head_row.SEQUENCE]
                outcomes[outcome + 2], outcomes[outcome + 3] = count, command_count
                outcomes[outcome + 4] = wait_us
            else:
                foreign_indexes[foreign_count], foreign_count = new_index - 1, foreign_count + 1
            backoff_us = sessions[row + BACKOFF_US] = sessions[row + BACKOFF_US] // 2
            sessions[row + RETRY_US] = retry_us + backoff_us if start < end else NEVER
            sessions[row + RETRY_ROUND] = sessions[row + REFUSED_SEQUENCE] = NEVER
            sessions[row + COPY_COUNT] = 1
        for index in range(start, end):
            open_indexes[open_count], open_count = index, open_count + 1
        start, has_unsent = end, has_unsent | sessions[row + HAS_UNSENT]
    counts[0], counts[1] = open_count, awaited_count
    counts[2], counts[3] = outcome_count, foreign_count
    return has_unsent


def _covers_sequence(entries: Int64Column, entry: int, sequence: int) -> bool:
    return (
        entries[entry + result_row.REQUEST_COUNT] > 0
        and entries[entry + result_row.FIRST_SEQUENCE] <= sequence
        and sequence <= entries[entry + result_row.LAST_SEQUENCE]
    )


def list_awaited_entries(
    sessions: IntArray,
    session_count: int,
    awaited: IntArray,
    entries: Int64Column,
    entry_count: int,
    indexes: IntArray,
) -> int:
    """Return the number of the well-formed `entries` that answer an awaited request."""
    count = index = end = 0
    for session in range(session_count):
        position, end = end, end + sessions[session * WIDTH + AWAITED_COUNT]
        while index < entry_count:
            entry = index * result_row.WIDTH
            if entries[entry + result_row.SESSION] != session:
                break
            if entries[entry + result_row.REQUEST_COUNT]:
                first_sequence = entries[entry + result_row.FIRST_SEQUENCE]
                while position < end and awaited[position] < first_sequence:
                    position += 1
                if position < end and _covers_sequence(entries, entry, awaited[position]):
                    indexes[count], count = index, count + 1
            index += 1
    return count


def accept_results(
    sessions: IntArray,
    session_count: int,
    awaited: IntArray,
    entries: Int64Column,
    entry_count: int,
    now_us: int,
    retry_us: int,
    deadline_us: IntArray,
) -> int:
    """Remove from `awaited` what the verified `entries` answer, and return the remaining count."""
    count = position = index = 0
    for session in range(session_count):
        row, first_count, is_oldest_answered = session * WIDTH, count, False
        own_count = sessions[row + AWAITED_COUNT]
        for own_index in range(own_count):
            sequence, entry = awaited[position + own_index], index * result_row.WIDTH
            while index < entry_count and (
                entries[entry + result_row.SESSION],
                entries[entry + result_row.LAST_SEQUENCE],
            ) < (session, sequence):
                index, entry = index + 1, entry + result_row.WIDTH
            if (
                index < entry_count
                and entries[entry + result_row.SESSION] == session
                and _covers_sequence(entries, entry, sequence)
            ):
                is_oldest_answered |= own_index == 0
            else:
                awaited[count], count = sequence, count + 1
        position += own_count
        sessions[row + AWAITED_COUNT] = count - first_count
        if is_oldest_answered:
            _restart_result_timer(sessions, row, retry_us)
        elif count - first_count < own_count and sessions[row + RESULT_QUERY_COUNT] == 0:
            sessions[row + RESULT_RETRY_US] = now_us  # an earlier reply was lost
        deadline_us[0] = min(deadline_us[0], sessions[row + RESULT_RETRY_US])
    return count


def sum_counts(sessions: IntArray, session_count: int, column: int) -> int:
    total = 0
    for session in range(session_count):
        total += sessions[session * WIDTH + column]
    return total
