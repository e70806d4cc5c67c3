"""The checkers' own models of the guard's counters, as loops over each node's evaluations.

The rows of node `n` are `bounds[n]` to `bounds[n + 1]`. A `state` array has an equal part for each
node, which carries over to the next segment and is cleared at each of the node's starts.
"""

from gact.arrays import ByteArray, IntArray

EXCLUDED, BASELINE, ADVISED = range(3)  # the leader of a round
GROUP_COUNT = 16
WAIT_ROW_COUNT = 16
# A node's part of the state of `measure_waits`. The sums, totals and excesses are by group.
_ROUND, _SOURCES, _VIEW_COUNT, _MEAN_LOAD, _VIEW_LOAD, _VIEW_SUMS = 0, 1, 17, 18, 19, 20
_TOTALS = _VIEW_SUMS + 4 * GROUP_COUNT
_EXCESSES = _TOTALS + 2 * GROUP_COUNT
_ROUND_TIMES = _EXCESSES + GROUP_COUNT  # the time and the count of baseline, then of advised rounds
WAIT_STATE_WIDTH = _ROUND_TIMES + 4

OMISSION_STATE_WIDTH = 4
MASK_SESSION_COUNT = 62
NONEMPTY_BIT = 1 << MASK_SESSION_COUNT


def count_in_window(
    bounds: IntArray,
    node_count: int,
    column: IntArray,
    is_reset: ByteArray,
    retracts_previous: ByteArray,
    length: int,
    state: IntArray,
) -> int:
    """Replace `column` by its sum over the last `length` rows after the latest reset row.

    A row with `retracts_previous` sets the value of the row before it to 0.
    A node's state is its row count, its sum and a ring buffer of `length` values.
    """
    for node in range(node_count):
        offset = node * (length + 2)
        count, total = state[offset], state[offset + 1]
        for row in range(bounds[node], bounds[node + 1]):
            if is_reset[row]:
                count = total = 0
            else:
                if retracts_previous[row] and count > 0:
                    cell = offset + 2 + (count - 1) % length
                    total -= state[cell]
                    state[cell] = 0
                cell = offset + 2 + count % length
                total += column[row] - (state[cell] if count >= length else 0)
                state[cell] = column[row]
                count += 1
            column[row] = total
        state[offset], state[offset + 1] = count, total
    return 0


def find_omissions(
    bounds: IntArray,
    node_count: int,
    is_start: ByteArray,
    has_committed: ByteArray,
    is_judged: ByteArray,
    present_masks: IntArray,
    busy_masks: IntArray,
    state: IntArray,
    is_omitted: ByteArray,
) -> int:
    """Mark the judged rows whose last three blocks are not empty, but lack a busy session."""
    for node in range(node_count):
        offset = node * OMISSION_STATE_WIDTH
        busy, newest = state[offset], state[offset + 1]
        middle, oldest = state[offset + 2], state[offset + 3]
        for row in range(bounds[node], bounds[node + 1]):
            if is_start[row]:
                busy = newest = middle = oldest = 0
            if has_committed[row]:
                newest, middle, oldest = present_masks[row], newest, middle
                busy = busy & ~newest | busy_masks[row]
            if is_judged[row]:
                present = newest | middle | oldest
                if busy & ~present and newest & middle & oldest & NONEMPTY_BIT:
                    is_omitted[row] = 1
                busy &= present
        state[offset], state[offset + 1] = busy, newest
        state[offset + 2], state[offset + 3] = middle, oldest
    return 0


def find_backoff_ends(
    bounds: IntArray,
    node_count: int,
    is_start: ByteArray,
    failed_leaders: IntArray,
    nominees: IntArray,
    times_us: IntArray,
    first_backoff_us: int,
    state: IntArray,
    ends_us: IntArray,
) -> int:
    """Write the end of the backoff from each row's nominee. The ids are members, or negative.

    A node's state is the length and the end of its backoff from each node.
    """
    for node in range(node_count):
        offset = 2 * node * node_count
        for row in range(bounds[node], bounds[node + 1]):
            if is_start[row]:
                _clear_cells(state, offset, 2 * node_count)
            if failed_leaders[row] >= 0:
                cell = offset + 2 * failed_leaders[row]
                state[cell] = max(min(2 * state[cell], 1 << 50), first_backoff_us)
                state[cell + 1] = times_us[row] + state[cell]
            if nominees[row] >= 0:
                ends_us[row] = state[offset + 2 * nominees[row] + 1]
    return 0


def measure_waits(
    bounds: IntArray,
    node_count: int,
    is_start: ByteArray,
    block_indexes: IntArray,
    block_rounds: IntArray,
    sources: IntArray,
    wait_counts: IntArray,
    round_sources: IntArray,
    rounds_us: IntArray,
    constants: IntArray,
    state: IntArray,
    excesses: IntArray,
) -> int:
    """Write the excess wait that each row's view adds, in fixed-point rounds.

    A row's block index, or -1, selects a matrix of `wait_counts`. `round_sources` and `rounds_us`
    describe the round that it ends. `constants` are the view's round count, the group count and the
    fields of `WaitConstants`.
    """
    for node in range(node_count):
        offset = node * WAIT_STATE_WIDTH
        for row in range(bounds[node], bounds[node + 1]):
            if is_start[row]:
                _clear_cells(state, offset, WAIT_STATE_WIDTH)
            if block_indexes[row] >= 0:
                previous_round = state[offset + _ROUND]
                _add_source(state, offset, block_rounds[row], sources[row])
                _add_block(state, offset, wait_counts, block_indexes[row], constants[0])
                if block_rounds[row] // constants[0] > previous_round // constants[0]:
                    excesses[row] = _close_view(state, offset, constants)
            if round_sources[row] != EXCLUDED:
                cell = offset + _ROUND_TIMES + 2 * (round_sources[row] - BASELINE)
                state[cell] += rounds_us[row]
                state[cell + 1] += constants[2]
    return 0


def _clear_cells(state: IntArray, start: int, count: int) -> None:
    for cell in range(start, start + count):
        state[cell] = 0


def _add_source(state: IntArray, offset: int, block_round: int, source: int) -> None:
    shift, first = block_round - state[offset + _ROUND], offset + _SOURCES
    if shift < 1:
        shift = WAIT_ROW_COUNT
    for age in range(WAIT_ROW_COUNT - 1, 0, -1):
        state[first + age] = state[first + age - shift] if age >= shift else EXCLUDED
    state[offset + _ROUND], state[first] = block_round, source


def _add_block(
    state: IntArray, offset: int, wait_counts: IntArray, block_index: int, span_round_count: int
) -> None:
    is_sample = True
    for age in range(span_round_count):
        is_sample = is_sample and state[offset + _SOURCES + age] != EXCLUDED
    start = block_index * WAIT_ROW_COUNT * GROUP_COUNT
    for group in range(GROUP_COUNT):
        state[offset + _VIEW_LOAD] += wait_counts[start + group]
    for age in range(WAIT_ROW_COUNT):
        source = state[offset + _SOURCES + age]
        if source == ADVISED or (is_sample and source == BASELINE):
            # The sums are baseline commands, baseline waits, advised commands and advised waits.
            sums = offset + _VIEW_SUMS + (2 * (source - BASELINE) + min(age, 1)) * GROUP_COUNT
            total = 0
            for group in range(GROUP_COUNT):
                state[sums + group] += wait_counts[start + age * GROUP_COUNT + group]
                total += wait_counts[start + age * GROUP_COUNT + group]
            if total == 0:  # no later row has more
                break


def _close_view(state: IntArray, offset: int, constants: IntArray) -> int:
    group_count, scale, margin = constants[1], constants[2], constants[3]
    carried_round_count, baseline_view_count = constants[4], constants[5]
    load_view_count, max_load_factor, min_carried_count = constants[6], constants[7], constants[8]
    view_count = state[offset + _VIEW_COUNT] = min(state[offset + _VIEW_COUNT] + 1, load_view_count)
    view_load = state[offset + _VIEW_LOAD] * scale
    state[offset + _MEAN_LOAD] += (view_load - state[offset + _MEAN_LOAD]) // view_count
    load = max(state[offset + _MEAN_LOAD], view_load // max_load_factor + 1)
    max_excess = max(load * carried_round_count // group_count, min_carried_count * scale)
    min_latency, min_timed_count = constants[9], constants[10]
    times, speedup, charged = offset + _ROUND_TIMES, scale, 0
    for cell in range(times, times + 4):
        state[cell] -= state[cell] // baseline_view_count
    if min(state[times + 1], state[times + 3]) >= min_timed_count * scale:
        baseline_us = state[times] * scale // state[times + 1]
        advised_us = state[times + 2] * scale // state[times + 3]
        speedup = max(baseline_us * scale // max(advised_us, 1), scale)
    for group in range(GROUP_COUNT):
        sums, totals = offset + _VIEW_SUMS + group, offset + _TOTALS + group
        if state[sums] or state[sums + GROUP_COUNT]:
            for index in range(0, 2 * GROUP_COUNT, GROUP_COUNT):
                decay = state[totals + index] // baseline_view_count
                state[totals + index] += state[sums + index] * scale - decay
        command_count, wait_count = state[sums + 2 * GROUP_COUNT], state[sums + 3 * GROUP_COUNT]
        if command_count or wait_count:
            mean_wait = state[totals + GROUP_COUNT] * scale // max(state[totals], 1)
            mean_wait = min(mean_wait, constants[11] * scale)
            lag = mean_wait * mean_wait // (2 * constants[0] * scale)
            carried = max(max_excess, load * lag // (group_count * scale))
            allowed = (mean_wait + min_latency) * speedup // scale - min_latency + margin
            cell = offset + _EXCESSES + group
            excess = max(state[cell] + wait_count * scale - command_count * allowed, 0)
            state[cell] = min(excess, carried)
            charged += excess - state[cell]
    _clear_cells(state, offset + _VIEW_LOAD, _TOTALS - _VIEW_LOAD)
    result: int = charged * scale // load
    return result
