"""Measures the offered load and the clients' latency while a run lasts."""

from collections import deque
from collections.abc import Sequence
from pathlib import Path

from gact.arrays import IntArray
from gact.crypto.scheme import ContentHash
from gact.evidence.clients import EvidenceWriter
from gact.load.offers import Waits
from gact.spec.experiment import ExperimentSpec
from gact.transport.client_status import ClientStatus


class MeteredEvidenceWriter(EvidenceWriter):
    """A command waits from its scheduled time, also while a full window keeps it unsent."""

    def __init__(
        self, run_directory: Path, spec: ExperimentSpec, content_hash: ContentHash
    ) -> None:
        super().__init__(run_directory, content_hash)
        self.measured_us = 0
        self._window_us = spec.cluster.base_timeout_ms * 1000
        self._acknowledged_count = self._latency_sum_us = 0
        self._expired_count = self._expired_sum_us = 0
        # Time, offered count, acknowledged count and latency sum, at earlier measurements.
        self._history = deque([(0, 0, 0, 0)])

    def handle_acknowledgements(self, now_us: int, outcomes: IntArray, height: int) -> None:
        super().handle_acknowledgements(now_us, outcomes, height)
        command_counts, waits_us = outcomes[:, 3:].T.tolist()
        self._acknowledged_count += sum(command_counts)
        self._latency_sum_us += sum(waits_us)

    def handle_expiry(self, session: int, sequence: int, request_index: int, waits: Waits) -> None:
        self.record_expiry(session, sequence, request_index)
        self._expired_count += waits.expired_count
        self._expired_sum_us += waits.total_us

    def measure_status(self, now_us: int, open_waits: Sequence[Waits]) -> ClientStatus:
        """Rates and the latency start at the last measurement that is a base timeout old."""
        history, self.measured_us = self._history, now_us
        waiting_count = waiting_sum_us = oldest_wait_us = 0
        expired_count = self._expired_count
        for waits in open_waits:
            expired_count += waits.expired_count
            waiting_count += waits.command_count
            waiting_sum_us += waits.total_us
            oldest_wait_us = max(oldest_wait_us, waits.longest_us)
        total_count = self._acknowledged_count + expired_count + waiting_count
        history.append((now_us, total_count, self._acknowledged_count, self._latency_sum_us))
        while history[1][0] <= now_us - self._window_us:
            history.popleft()
        start_us, offered_count, acknowledged_count, latency_sum_us = history[0]
        count, duration_us = self._acknowledged_count - acknowledged_count, now_us - start_us or 1
        return ClientStatus(
            offered_per_s=(total_count - offered_count) * 1_000_000 // duration_us,
            acknowledged_per_s=count * 1_000_000 // duration_us,
            latency_us=(self._latency_sum_us - latency_sum_us) // count
            if count
            else oldest_wait_us,
            waiting_count=waiting_count,
            oldest_wait_us=oldest_wait_us,
            offered_count=total_count,
            acknowledged_count=self._acknowledged_count,
            total_wait_ms=(self._latency_sum_us + self._expired_sum_us + waiting_sum_us) // 1000,
        )
