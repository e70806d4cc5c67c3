"""A request's stamp tells when its client made it. It counts rounds, so no clocks need agree."""

from collections.abc import Iterable

STAMP_STEP_COUNT = 16
"""The steps of a stamp in one round."""

NO_STAMP = 0
MAX_STAMP = 1 << 40


def compute_mean_stamp(requests: Iterable[tuple[int, int]]) -> int:
    """Return the mean over the stamped commands of `requests`: (stamp, command count) pairs."""
    stamp_sum = stamped_count = 0
    for stamp, command_count in requests:
        if stamp != NO_STAMP:
            stamp_sum += stamp * command_count
            stamped_count += command_count
    return stamp_sum // stamped_count if stamped_count else NO_STAMP
