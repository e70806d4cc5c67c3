"""Latency and throughput as the clients saw them."""

from collections.abc import Sequence

import numpy as np

from gact.arrays import FloatArray, IntArray
from gact.load.outcomes import RequestOutcomes


class Latencies:
    """Latency counts from the scheduled send time.

    An unacknowledged command counts until the run's end, or until its expiry if it was never sent.
    The sorts are stable, so that ties do not depend on the CPU. That is faster for this data too.
    """

    def __init__(self, outcomes: RequestOutcomes, end_us: int, timeout_us: int) -> None:
        self.outcomes = outcomes
        self.is_acknowledged = outcomes.acknowledged_us >= 0
        self.scheduled_us = (outcomes.first_scheduled_us + outcomes.last_scheduled_us) // 2
        expiry_us = outcomes.last_scheduled_us + timeout_us
        self.is_expired = (outcomes.sequence == 0) & (expiry_us < end_us)
        finished_us = np.select(
            (self.is_acknowledged, self.is_expired), (outcomes.acknowledged_us, expiry_us), end_us
        )
        self.finished_us = np.maximum(finished_us, outcomes.last_scheduled_us)

    def compute_mean_ms(self) -> float:
        counts = self.outcomes.command_count
        total_ms = ((self.finished_us - self.scheduled_us) / 1000 * counts).sum()
        return round(float(total_ms / max(counts.sum(), 1)), 2)

    def find_slowest_session(self) -> tuple[int, float]:
        """Return the session with the highest mean latency, and that mean in milliseconds."""
        sessions, counts = self.outcomes.session, self.outcomes.command_count
        totals_ms = np.bincount(sessions, (self.finished_us - self.scheduled_us) / 1000 * counts, 1)
        means_ms = totals_ms / np.bincount(sessions, counts, 1).clip(1)
        return int(means_ms.argmax()), round(float(means_ms.max()), 2)

    def compute_session_lags_us(self, max_stall_us: int) -> IntArray:
        """Return how long each request still waited after a later-scheduled one was acknowledged.

        A period in which no session has an acknowledgement counts with at most `max_stall_us`.
        """
        order = self.finished_us.argsort(kind="stable")
        finished_us = np.empty_like(order)
        steps_us = np.diff(self.finished_us[order], prepend=0)
        finished_us[order] = steps_us.clip(max=max_stall_us).cumsum()
        order = self.outcomes.last_scheduled_us.argsort(kind="stable")[::-1]
        acknowledged_us = np.where(self.is_acknowledged, finished_us, finished_us.max(initial=0))
        lags_us = np.empty_like(order)
        lags_us[order] = finished_us[order] - np.minimum.accumulate(acknowledged_us[order])
        return lags_us.clip(0)

    def compute_quantiles_ms(self, fractions: Sequence[float]) -> list[float]:
        """Take each request's commands as uniform between its first and last scheduled time."""
        outcomes = self.outcomes
        if len(outcomes.command_count) == 0:
            return [0.0] * len(fractions)
        lows_us = self.finished_us - outcomes.last_scheduled_us
        highs_us = self.finished_us - outcomes.first_scheduled_us + 1
        densities = outcomes.command_count / (highs_us - lows_us)
        points_us = np.concatenate((lows_us, highs_us))
        order = points_us.argsort(kind="stable")
        points_us, slopes = (
            points_us[order],
            np.concatenate((densities, -densities))[order].cumsum(),
        )
        totals = np.append(0, (slopes[:-1].clip(0) * (points_us[1:] - points_us[:-1])).cumsum())
        quantiles_us = np.interp(np.multiply(fractions, totals[-1]), totals, points_us)
        return [round(value / 1000, 2) for value in quantiles_us.tolist()]

    def compute_group_quantiles_ms(
        self, groups: IntArray, group_count: int, fractions: Sequence[float]
    ) -> FloatArray:
        """Return a row per fraction and a column per group, which is NaN for an empty group.

        `groups` has each request's group. A request's commands count with the latency of its
        midpoint.
        """
        latencies_us = self.finished_us - self.scheduled_us
        order = (groups * (latencies_us.max(initial=0) + 1) + latencies_us).argsort(kind="stable")
        sizes = np.bincount(groups, self.outcomes.command_count, group_count)
        ranks = sizes.cumsum() - sizes + np.outer(fractions, sizes)
        positions = self.outcomes.command_count[order].cumsum().searchsorted(ranks)
        return np.where(sizes > 0, np.append(latencies_us[order], 0)[positions] / 1000, np.nan)

    def count_acknowledged(self, window_us: int, window_count: int) -> IntArray:
        """Return the commands acknowledged in each window."""
        weights = self.outcomes.command_count * self.is_acknowledged
        counts = np.bincount(self.finished_us // window_us, weights, window_count)
        return counts[:window_count].astype(np.int64)

    def count_after_first(self, window_us: int) -> int:
        """Return the commands acknowledged within `window_us` of the first acknowledgement."""
        times_us = self.finished_us[self.is_acknowledged]
        counts = self.outcomes.command_count[self.is_acknowledged]
        return int(counts[times_us <= times_us.min() + window_us].sum()) if len(counts) else 0
