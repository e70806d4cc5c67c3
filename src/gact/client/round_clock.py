"""Converts a client's own time into the stamps of its requests."""

from collections import deque
from statistics import median_low

from gact.core.stamps import NO_STAMP, STAMP_STEP_COUNT

IDLE_ROUND_COUNT = 16
"""A client that has seen no certificate for this many rounds no longer knows the round."""

_SAMPLE_COUNT = 7


class RoundClock:
    """Extrapolates from the last certificate: a leader that holds all commands sends no other."""

    def __init__(self, round_interval_us: int) -> None:
        self.certified_round = 0  # of the highest verified QC
        self._certified_us = 0
        self._min_round_us = self._round_us = max(round_interval_us, 1)
        self._durations_us: deque[int] = deque(maxlen=_SAMPLE_COUNT)

    def record_certificate(self, now_us: int, round_number: int) -> None:
        if round_number <= self.certified_round:
            return
        if self.certified_round:
            round_count = round_number - self.certified_round
            self._durations_us.append((now_us - self._certified_us) // round_count)
            self._round_us = max(median_low(self._durations_us), self._min_round_us)
        self.certified_round, self._certified_us = round_number, now_us

    def compute_stamp(self, now_us: int) -> int:
        step_count = STAMP_STEP_COUNT * max(now_us - self._certified_us, 0) // self._round_us
        if not self.certified_round or step_count >= STAMP_STEP_COUNT * IDLE_ROUND_COUNT:
            return NO_STAMP
        return STAMP_STEP_COUNT * self.certified_round + step_count
