"""The checkers' loops over each node's rows. `compiled.py` has them as object code.

The rows of node `n` are `bounds[n]` to `bounds[n + 1]`. `NodeRows` documents the scans.
"""

from gact.arrays import ByteArray, IntArray

_NEVER = (1 << 63) - 1
_HASH_MULTIPLIER = 0x2545F4914F6CDD1D

# The tags of `gact.evidence.entries`, which the stored format fixes.
_DELIVERY, _OUTCOME, _START = 0, 3, 7
# The discrepancies between a node's deliveries and its verdicts.
UNDELIVERED_HINT, UNRECORDED_HINTS, UNDELIVERED_EXCESS, NEEDLESS_EXCESS = range(1, 5)


def fill_forward(
    bounds: IntArray, node_count: int, column: IntArray, is_set: ByteArray, last_values: IntArray
) -> int:
    for node in range(node_count):
        value = last_values[node]
        for row in range(bounds[node], bounds[node + 1]):
            value = column[row] = column[row] if is_set[row] else value
        last_values[node] = value
    return 0


def count_since(
    bounds: IntArray, node_count: int, column: IntArray, is_reset: ByteArray, last_values: IntArray
) -> int:
    for node in range(node_count):
        count = last_values[node]
        for row in range(bounds[node], bounds[node + 1]):
            count = column[row] = column[row] + (0 if is_reset[row] else count)
        last_values[node] = count
    return 0


def accumulate_above(
    bounds: IntArray,
    node_count: int,
    column: IntArray,
    is_reset: ByteArray,
    last_values: IntArray,
    increments: IntArray,
) -> int:
    for node in range(node_count):
        value = last_values[node]
        for row in range(bounds[node], bounds[node + 1]):
            floor = column[row]
            value = column[row] = floor if is_reset[row] else max(floor, value + increments[row])
        last_values[node] = value
    return 0


def find_next_positions(
    rows: IntArray, row_count: int, other_rows: IntArray, other_count: int, positions: IntArray
) -> int:
    """`rows.searchsorted(other_rows)` in linear time, for ascending `other_rows`."""
    position = 0
    for index in range(other_count):
        while position < row_count and rows[position] < other_rows[index]:
            position += 1
        positions[index] = position
    return 0


def group_keys(keys: IntArray, row_count: int, slots: IntArray, mask: int, groups: IntArray) -> int:
    """Write the first row and the row count of each distinct key, and return how many there are.

    `slots` is an empty hash table of `mask + 1` group numbers, which start at 1.
    """
    group_count = 0
    for row in range(row_count):
        slot = keys[row] * _HASH_MULTIPLIER >> 36 & mask
        while slots[slot] and keys[groups[2 * slots[slot] - 2]] != keys[row]:
            slot = slot + 1 & mask
        if not slots[slot]:
            groups[2 * group_count], groups[2 * group_count + 1] = row, 0
            group_count += 1
            slots[slot] = group_count
        groups[2 * slots[slot] - 1] += 1
    return group_count


def find_observation_times(
    bounds: IntArray,
    node_count: int,
    rounds: IntArray,
    times_us: IntArray,
    is_start: ByteArray,
    hint_counts: IntArray,
    observed_rounds: IntArray,
    history: IntArray,
    history_length: int,
    buffer: IntArray,
    observed_us: IntArray,
    is_dated: ByteArray,
) -> int:
    """Find each hint's observation: the node's first evaluation in the hint's round.

    `observed_us` receives its time, or -NEVER if that round has none. It is only an upper bound
    unless `is_dated`, since a node cannot date an observation that precedes its start or history.

    `history` holds a count per node, and then the (round, time) of its `history_length + 1` latest
    evaluations. `buffer` has space for those pairs and for all of one node's rows.
    """
    hint = 0
    for node in range(node_count):
        offset = node * (2 * history_length + 3) + 1
        count = history[offset - 1]
        _copy_words(history, offset, buffer, 0, 2 * count)
        for row in range(bounds[node], bounds[node + 1]):
            if is_start[row]:
                count = 0
            if count == 0 or buffer[2 * count - 2] != rounds[row]:
                buffer[2 * count], buffer[2 * count + 1] = rounds[row], times_us[row]
                count += 1
            for _ in range(hint_counts[row]):
                anchor = count - 1
                while anchor >= 0 and buffer[2 * anchor] > observed_rounds[hint]:
                    anchor -= 1
                is_exact = anchor >= 0 and buffer[2 * anchor] == observed_rounds[hint]
                observed_us[hint] = buffer[2 * anchor + 1] if is_exact else -_NEVER
                is_dated[hint] = anchor >= is_start[row] and count - anchor <= history_length
                hint += 1
        retained_count = history[offset - 1] = min(count, history_length + 1)
        _copy_words(buffer, 2 * (count - retained_count), history, offset, 2 * retained_count)
    return 0


def replay_mailboxes(
    bounds: IntArray,
    node_count: int,
    indexes: IntArray,
    values: IntArray,
    entry_tags: ByteArray,
    entry_hint_counts: IntArray,
    entry_drop_counts: IntArray,
    delivery_hashes: IntArray,
    hint_hashes: IntArray,
    hint_arrivals_us: IntArray,
    capacity: int,
    mailboxes: IntArray,
    carried: IntArray,
    queue: IntArray,
    problems: IntArray,
) -> int:
    """Match each verdict with a delivery. Write each problem's (row, kind, detail), and count them.

    `entry_hint_counts` has an outcome's number of hints, and `entry_drop_counts` the lines that a
    delivery stands for or an outcome's excess count. `hint_*` are by verdict.

    A mailbox is (pending count, dropped count, has overflowed). The pending hints' (hash, arrival
    time) are read from `carried` and left in `queue`, by node. A dropped hint has no verdict, and
    no excess count covers it yet. A count of omitted lines is queued too, negated.
    """
    hint = delivery = carried_start = queue_start = problem_count = 0
    for node in range(node_count):
        head, tail = queue_start, queue_start + 2 * mailboxes[3 * node]
        dropped_count, has_overflowed = mailboxes[3 * node + 1], mailboxes[3 * node + 2] > 0
        _copy_words(carried, carried_start, queue, head, tail - head)
        carried_start += tail - head
        for row in range(bounds[node], bounds[node + 1]):
            index = indexes[row]
            if entry_tags[index] == _START:
                head, dropped_count, has_overflowed = tail, 0, False
            elif entry_tags[index] == _DELIVERY:
                drop_count = entry_drop_counts[index]
                key = -drop_count if drop_count else delivery_hashes[delivery]
                queue[tail], queue[tail + 1] = key, values[row]
                tail, delivery = tail + 2, delivery + 1
            elif entry_tags[index] == _OUTCOME:
                time_us, kind, detail = values[row - 1], 0, 0
                has_overflowed |= tail - head > 2 * capacity
                # Each verdict takes its hint from the queue, and drops the hints before it.
                for position in range(entry_hint_counts[index]):
                    key, arrival_us = (
                        hint_hashes[hint + position],
                        hint_arrivals_us[hint + position],
                    )
                    while head < tail and not (
                        queue[head] == key and queue[head + 1] <= arrival_us
                    ):
                        has_overflowed |= queue[head] < 0
                        head, dropped_count = head + 2, dropped_count + max(1, -queue[head])
                    if head == tail or arrival_us > time_us:
                        kind, detail, dropped_count = UNDELIVERED_HINT, position, 0
                        break
                    head += 2
                hint += entry_hint_counts[index]
                if not kind:
                    while head < tail and queue[head + 1] <= time_us:
                        has_overflowed |= queue[head] < 0
                        head, dropped_count = head + 2, dropped_count + max(1, -queue[head])
                    dropped_count -= entry_drop_counts[index]
                    is_needless = entry_drop_counts[index] != 0 and not has_overflowed
                    kind, detail = _classify_drops(dropped_count, is_needless), abs(dropped_count)
                    dropped_count, has_overflowed = 0, False
                if kind:
                    offset = 3 * problem_count
                    problems[offset], problems[offset + 1], problems[offset + 2] = row, kind, detail
                    problem_count += 1
        _copy_words(queue, head, queue, queue_start, tail - head)
        queue_start += tail - head
        mailboxes[3 * node] = (tail - head) // 2
        mailboxes[3 * node + 1], mailboxes[3 * node + 2] = dropped_count, has_overflowed
    return problem_count


def _classify_drops(dropped_count: int, is_excess_needless: bool) -> int:
    if dropped_count:
        return UNRECORDED_HINTS if dropped_count > 0 else UNDELIVERED_EXCESS
    return NEEDLESS_EXCESS if is_excess_needless else 0


def _copy_words(source: IntArray, start: int, target: IntArray, offset: int, count: int) -> None:
    for index in range(count):
        target[offset + index] = source[start + index]
