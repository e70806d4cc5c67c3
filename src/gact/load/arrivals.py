"""The scheduled times of commands, and the request boundaries that follow from them."""

from math import ceil

import numpy as np
from msgspec import Struct

from gact.arrays import IntArray
from gact.load.compiled import kernels
from gact.load.sampling import MEAN_GAP
from gact.spec.load import LoadSpec
from gact.units import convert_to_us

_MAX_PHASE_STEP_US = 100_000
"""With a longer interval, groups of sessions take turns, which spreads the leader's work."""


class RequestSchedule(Struct, frozen=True):
    """The requests of one chunk: consecutive commands of a session that are generated together."""

    session: int
    first_request_index: int
    first_command_index: int
    bounds: IntArray  # request i has the chunk's commands from bounds[i] up to bounds[i + 1]
    first_scheduled_us: IntArray
    last_scheduled_us: IntArray
    due_us: IntArray  # the end of the run interval in which the request's commands arrive

    @property
    def scheduled_us(self) -> IntArray:
        """The time from which a request's commands wait on average."""
        return (self.first_scheduled_us + self.last_scheduled_us) >> 1


class RateProfile:
    """Converts between time and intensity: the expected command count so far, times MEAN_GAP."""

    def __init__(self, load: LoadSpec, duration_s: float) -> None:
        self._interval_us = load.get_request_interval_us()
        self._last_us = convert_to_us(duration_s) - 1
        times_s, multipliers = load.list_rate_segments(duration_s)
        counts = np.diff(times_s) * np.array(multipliers) * load.rate_per_s
        self._times_us = np.array(times_s) * 1e6
        self._intensities = np.concatenate(([0], counts.cumsum())) * MEAN_GAP
        self.peak_rate_per_s = load.rate_per_s * max(multipliers)
        self.total_intensity = float(self._intensities[-1])

    def cut_requests(
        self, session: int, arrivals: IntArray, share: float, max_command_count: int
    ) -> tuple[IntArray, IntArray, IntArray, IntArray]:
        """Return the arrays of a `RequestSchedule`.

        `arrivals` are the ascending intensities at which the commands of a session arrive, and
        `share` is that session's fraction of the rate.
        """
        interval_us = self._interval_us
        phase_count = ceil(interval_us / _MAX_PHASE_STEP_US)
        phase_us = session % phase_count * interval_us // phase_count
        count = len(arrivals)
        rows = np.empty((count + 1, 4), np.int64)
        profile = (self._times_us, self._intensities, len(self._times_us), self._last_us)
        request_count = kernels.cut_requests(
            *profile, interval_us, phase_us, share, arrivals, count, max_command_count, rows
        )
        columns = rows[: request_count + 1].T.copy()
        return columns[0], columns[1, :-1], columns[2, :-1], columns[3, :-1]
