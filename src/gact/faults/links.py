"""Combines the faults of a link's two ends. Live shaping calls this; the simulator compiles it.

So it uses only numbers and indexing, and this module imports nothing of the package.
"""

from typing import Any

# Each address has a row per active fault that lists it, in ascending order of FAULT_INDEX.
COLUMN_COUNT = 8
FAULT_INDEX, GROUP, PARTITION, IS_ONE_WAY, DELAY_MS, JITTER_MS, LOSS_FRACTION, END_US = range(8)
NO_PARTITION, ISOLATES_NODES, SEPARATES_GROUPS = range(3)


def combine_link_faults(
    source_rows: Any, source_count: int, destination_rows: Any, destination_count: int
) -> tuple[bool, int, int, float, int]:
    """Return the fields of a `LinkFault`."""
    delay_ms = jitter_ms = end_us = 0.0
    delivered_fraction = 1.0
    source = destination = 0
    while source < source_count or destination < destination_count:
        has_source, has_destination = source < source_count, destination < destination_count
        if has_source and has_destination:
            order = source_rows[source, FAULT_INDEX] - destination_rows[destination, FAULT_INDEX]
            has_source, has_destination = order <= 0, order >= 0
        row = source_rows[source] if has_source else destination_rows[destination]
        is_affected = has_source or row[IS_ONE_WAY] == 0
        if row[PARTITION] != NO_PARTITION:
            if has_source and has_destination:
                distance = destination_rows[destination, GROUP] - row[GROUP]
                is_affected = distance > 0 or (distance < 0 and row[IS_ONE_WAY] == 0)
            elif row[PARTITION] == SEPARATES_GROUPS:
                is_affected = False
            if is_affected:
                return True, 0, 0, 0.0, 0
        elif is_affected:
            delay_ms += row[DELAY_MS]
            jitter_ms += row[JITTER_MS]
            delivered_fraction *= 1 - row[LOSS_FRACTION]
            end_us = max(end_us, row[END_US])
        source += has_source
        destination += has_destination
    delay_us, jitter_us = int(delay_ms * 1000 + 0.5), int(jitter_ms * 1000 + 0.5)
    return False, delay_us, jitter_us, 1 - delivered_fraction, int(end_us)
