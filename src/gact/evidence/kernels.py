"""The loops over a segment's records. `gact.evidence.compiled` has them as object code."""

from gact.arrays import ByteArray, IntArray
from gact.evidence.compiled import CANDIDATE_COUNT, PREDICTOR_WIDTH
from gact.native.memory import get_address, prefetch_memory

# The tags of `gact.evidence.entries`, which the stored format fixes.
_DELIVERY, _ARRIVAL, _OBSERVATION, _OUTCOME, _COMMIT = range(5)
_DELIVERED_WORD, _ADVISED_WORD, _EFFECTIVE_WORD = range(18, 21)
_NODE_MASK = 0xFFFFFFFF
_RELATIVE_COUNT = 2  # of the candidates
_CLUSTER_WIDTH_US = 1024
_SWITCH_GAIN_BITS = 3


def list_used_entries(records: IntArray, row_count: int, counts: IntArray, used: IntArray) -> int:
    """Count each entry's records, and list the entries by first use. Return how many there are."""
    used_count = 0
    for row in range(row_count):
        index = records[2 * row] >> 32
        if counts[index] == 0:
            used[used_count] = index
            used_count += 1
        counts[index] += 1
    return used_count


def replace_indexes(records: IntArray, row_count: int, new_indexes: IntArray) -> int:
    for row in range(row_count):
        word = records[2 * row]
        records[2 * row] = new_indexes[word >> 32] << 32 | word & _NODE_MASK
    return 0


def count_node_records(records: IntArray, row_count: int, counts: IntArray, node_count: int) -> int:
    """Return a node that is not below `node_count`, or -1."""
    for row in range(row_count):
        node: int = records[2 * row] & _NODE_MASK
        if node >= node_count:
            return node
        counts[node] += 1
    return -1


def sort_records(
    records: IntArray, row_count: int, next_rows: IntArray, indexes: IntArray, values: IntArray
) -> int:
    """Split `records` into columns that are sorted by node. `next_rows` has each node's first."""
    for row in range(row_count):
        word = records[2 * row]
        target = next_rows[word & _NODE_MASK]
        next_rows[word & _NODE_MASK] = target + 1
        indexes[target], values[target] = word >> 32, records[2 * row + 1]
        prefetch_memory(get_address(indexes) + 8 * target + 128)
        prefetch_memory(get_address(values) + 8 * target + 128)
    return 0


def count_entry_rows(indexes: IntArray, row_count: int, counts: IntArray) -> int:
    for row in range(row_count):
        counts[indexes[row]] += 1
    return 0


def sort_rows_by_tag(
    indexes: IntArray, row_count: int, entry_tags: ByteArray, cursors: IntArray, rows: IntArray
) -> int:
    """`cursors` has each tag's first position in `rows`."""
    for row in range(row_count):
        tag = entry_tags[indexes[row]]
        cursor = cursors[tag]
        rows[cursor], cursors[tag] = row, cursor + 1
    return 0


def select_rows(indexes: IntArray, row_count: int, is_selected: ByteArray, rows: IntArray) -> int:
    """Return the number of rows whose entry `is_selected`. `rows` needs space for one more."""
    count = 0
    for row in range(row_count):
        rows[count] = row
        count += is_selected[indexes[row]]
    return count


def expand_records(
    indexes: IntArray, values: IntArray, start: int, end: int, digests: IntArray, output: IntArray
) -> int:
    """Write each row as the two words of its entry's digest and its value. Return the bytes."""
    for row in range(start, end):
        index, offset = indexes[row], 3 * (row - start)
        output[offset], output[offset + 1] = digests[2 * index], digests[2 * index + 1]
        output[offset + 2] = values[row]
    return 24 * (end - start)


def tabulate_words(
    indexes: IntArray,
    values: IntArray,
    row_count: int,
    entry_tags: ByteArray,
    entry_slots: IntArray,
    entry_hint_indexes: IntArray,
    table: IntArray,
    slot_count: int,
    column_count: int,
) -> int:
    """Fill `table`, by kind of word, slot and owner. Return a word's row if it has no owner, or -1.

    The owner is the index of a delivery, of an arrival or of an outcome.
    """
    delivery_count = arrival_count = outcome_count = 0
    for row in range(row_count):
        index = indexes[row]
        tag = entry_tags[index]
        delivery_count += tag == _DELIVERY
        arrival_count += tag == _ARRIVAL
        outcome_count += tag == _OUTCOME
        if _DELIVERED_WORD <= tag <= _EFFECTIVE_WORD:
            owner = delivery_count - 1 if tag == _DELIVERED_WORD else outcome_count
            if tag == _ADVISED_WORD:
                owner = arrival_count + entry_hint_indexes[index]
            if not 0 <= owner < column_count:
                return row
            table_row = (tag - _DELIVERED_WORD) * slot_count + entry_slots[index]
            table[table_row * column_count + owner] = values[row]
    return -1


def convert_residuals(
    is_decoding: int,
    indexes: IntArray,
    values: IntArray,
    row_count: int,
    ranges: IntArray,
    entry_tags: ByteArray,
    entry_slots: IntArray,
    last_words: IntArray,
    residuals: IntArray,
    choices: ByteArray,
    cursors: IntArray,
    predictors: IntArray,
) -> int:
    """Compute `residuals` and `choices`, which are sorted by tag, from `values`, or the reverse.

    A time is stored as its difference from one of its entry's candidates. Two are relative: an
    earlier time of the node, plus the interval that the previous node had. The others are recent
    times of other nodes. Any prediction is lossless, so the boundaries between nodes are ignored.
    A word is stored as its exclusive or with the previous word of its slot, in `last_words`.
    Rows are visited in the order of `ranges`, whose (start, end) pairs must not be empty.
    A change to the candidates is a change of the stored format.
    """
    delivery_us = commit_us = observation_us = previous_observation_us = 0
    round_start_us = clock_offset_us = observation_index = 0
    has_committed = False
    row = end = range_count = 0
    for _ in range(row_count):
        row += 1
        if row >= end:
            row, end = ranges[2 * range_count], ranges[2 * range_count + 1]
            range_count += 1
        index = indexes[row]
        tag = entry_tags[index]
        cursor = cursors[tag]
        cursors[tag] = cursor + 1
        if _DELIVERED_WORD <= tag <= _EFFECTIVE_WORD:
            slot = entry_slots[index]
            if is_decoding:
                values[row] = residuals[cursor] ^ last_words[slot]
            else:
                residuals[cursor] = values[row] ^ last_words[slot]
            last_words[slot] = values[row]
            continue
        if tag == _ARRIVAL or tag > _COMMIT:
            prediction = delivery_us if tag == _ARRIVAL else 0
            if is_decoding:
                values[row] = prediction + residuals[cursor]
            else:
                residuals[cursor] = values[row] - prediction
            continue

        offset = 2 * index * PREDICTOR_WIDTH
        if tag == _DELIVERY:
            references = delivery_us, observation_us
        elif tag == _COMMIT:
            references = commit_us, observation_us - clock_offset_us
        elif tag == _OBSERVATION:
            references = commit_us + clock_offset_us, observation_us
        else:
            references = observation_us - previous_observation_us, observation_us - round_start_us
            offset = (2 * observation_index + 1) * PREDICTOR_WIDTH  # an outcome spans many rounds

        last_choice = predictors[offset + CANDIDATE_COUNT]
        if is_decoding:
            choice = (last_choice + choices[cursor]) & CANDIDATE_COUNT - 1
            value = residuals[cursor] + _get_candidate(predictors, offset, references, choice)
            values[row] = value
        else:
            value = values[row]
            choice = _choose_candidate(predictors, offset, references, value)
            choices[cursor] = (choice - last_choice) & CANDIDATE_COUNT - 1
            residuals[cursor] = value - _get_candidate(predictors, offset, references, choice)
        _update_predictor(predictors, offset, references, choice, value)

        if tag == _DELIVERY:
            delivery_us = value
        elif tag == _COMMIT:
            commit_us, has_committed = value, True
        elif tag == _OBSERVATION:
            if has_committed:
                clock_offset_us, has_committed = value - commit_us, False
            previous_observation_us, observation_us = observation_us, value
            observation_index = index
        else:
            round_start_us = observation_us - value
    return 0


def _get_candidate(
    predictors: IntArray, offset: int, references: tuple[int, int], choice: int
) -> int:
    reference = references[0] if choice == 0 else references[1] if choice == 1 else 0
    candidate: int = reference + predictors[offset + choice]
    return candidate


def _choose_candidate(
    predictors: IntArray, offset: int, references: tuple[int, int], value: int
) -> int:
    """Keep the last choice, which is the cheapest to store, unless another is much closer."""
    choice: int = predictors[offset + CANDIDATE_COUNT]
    limit = abs(value - _get_candidate(predictors, offset, references, choice)) >> _SWITCH_GAIN_BITS
    if limit:
        for other in range(CANDIDATE_COUNT):
            error = abs(value - _get_candidate(predictors, offset, references, other))
            if error < limit:
                choice, limit = other, error
    return choice


def _update_predictor(
    predictors: IntArray, offset: int, references: tuple[int, int], choice: int, value: int
) -> None:
    """A value that is far from its candidate replaces the oldest absolute candidate."""
    slot = choice
    if abs(value - _get_candidate(predictors, offset, references, choice)) > _CLUSTER_WIDTH_US:
        replacement_count = predictors[offset + CANDIDATE_COUNT + 1]
        predictors[offset + CANDIDATE_COUNT + 1] = replacement_count + 1
        slot = _RELATIVE_COUNT + replacement_count % (CANDIDATE_COUNT - _RELATIVE_COUNT)
    predictors[offset + slot] = value
    predictors[offset], predictors[offset + 1] = value - references[0], value - references[1]
    predictors[offset + CANDIDATE_COUNT] = choice


def split_planes(values: IntArray, count: int, planes: ByteArray) -> int:
    """Write the byte planes of the zigzag-encoded `values`. Return how many are needed."""
    bits = plane_count = 0
    for index in range(count):
        bits |= values[index] << 1 ^ values[index] >> 63
    while plane_count < 8 and bits >> 8 * plane_count:
        for index in range(count):
            unsigned = values[index] << 1 ^ values[index] >> 63
            planes[plane_count * count + index] = unsigned >> 8 * plane_count & 0xFF
        plane_count += 1
    return plane_count


def join_planes(planes: bytes, plane_count: int, values: IntArray, count: int) -> int:
    """Reverse `split_planes`. `values` must be zero."""
    for plane in range(plane_count):
        for index in range(count):
            values[index] |= planes[plane * count + index] * (1 << 8 * plane)
    for index in range(count if plane_count else 0):
        values[index] = values[index] >> 1 & 0x7FFFFFFFFFFFFFFF ^ -(values[index] & 1)
    return 0
