"""The time in which a declared network certifies a block. docs/reference/load.md has the rule."""

from bisect import bisect_right
from math import ceil, isqrt, log, sqrt

from msgspec import Struct

from gact.core.tcp_model import INITIAL_WINDOW_BYTES, MAX_WINDOW_BYTES, SEGMENT_BYTES
from gact.spec.hardware import CpuSpec
from gact.spec.network import CongestionControl

_MAX_PAYLOAD_BYTES = 1 << 50


class RoundModel(Struct, frozen=True, kw_only=True):
    node_count: int
    bytes_per_s: float  # of the slowest link
    round_trip_ms: float  # the longest
    congestion_control: CongestionControl
    loss_fraction: float = 0.0
    retransmit_timeout_ms: float = 0.0
    cpu: CpuSpec = CpuSpec()
    cpu_time_factor: float = 1.0  # of the slowest node

    @property
    def fan_out(self) -> int:
        return isqrt(self.node_count - 1) + 1

    def estimate_round_ms(self, payload_bytes: int) -> float:
        return self.estimate_transfer_ms(payload_bytes) + self.estimate_empty_round_ms()

    def estimate_empty_round_ms(self) -> float:
        """The leader sends each node a header and adds its vote. Each step verifies and signs."""
        cpu = self.cpu
        work_us = self.node_count * (cpu.send_us + cpu.receive_us + cpu.aggregate_share_us)
        work_us += 2 * (cpu.verify_aggregate_us + cpu.sign_share_us + cpu.sign_us)
        delay_ms = 2 * self.round_trip_ms + self._estimate_recovery_ms(self.node_count)
        return delay_ms + self.cpu_time_factor * work_us / 1000

    def estimate_transfer_ms(self, payload_bytes: int) -> float:
        """Return the time through both levels of the relay tree, over cold connections."""
        link_ms = 1000 * self.fan_out * payload_bytes / self.bytes_per_s
        hashing_ms = self.cpu_time_factor * payload_bytes / self.cpu.payload_mb_per_s / 1000
        if self.congestion_control == "none":
            return 2 * (link_ms + hashing_ms)
        header_bytes = SEGMENT_BYTES + self.node_count // 4  # at most, with its certificate
        return 2 * (self._estimate_level_ms(header_bytes + payload_bytes, link_ms) + hashing_ms)

    def find_capacity_bytes(self, timeout_ms: int) -> int:
        """Return the largest payload whose round takes at most two thirds of `timeout_ms`, or 0."""
        return self.find_max_payload_bytes(timeout_ms * 2 / 3 - self.estimate_empty_round_ms())

    def find_max_payload_bytes(self, transfer_ms: float) -> int:
        """Return the largest payload whose transfer takes at most `transfer_ms`, or 0."""
        sizes_bytes = range(1, _MAX_PAYLOAD_BYTES)
        return bisect_right(sizes_bytes, transfer_ms, key=self.estimate_transfer_ms)

    def _estimate_recovery_ms(self, segment_count: float) -> float:
        """Return the delay of the segment that is lost most often."""
        if not self.loss_fraction or self.congestion_control == "none":
            return 0.0
        loss_count = log(segment_count) / -log(self.loss_fraction)
        return loss_count * (self.round_trip_ms + self.retransmit_timeout_ms)

    def _estimate_level_ms(self, size_bytes: int, link_ms: float) -> float:
        """The copies open their windows together, until the link or the largest window binds."""
        loss_fraction, max_window_bytes = self.loss_fraction, float(MAX_WINDOW_BYTES)
        flight_ms = self.round_trip_ms
        if loss_fraction and self.congestion_control == "bbr":
            flight_ms *= 2  # a loss late in a paced flight holds back the next flight
        if loss_fraction and self.congestion_control == "cubic":
            segment_count = max(1 / sqrt(loss_fraction), 1)  # below the mean, after Mathis
            max_window_bytes = min(segment_count * SEGMENT_BYTES, max_window_bytes)
            flight_ms += self.retransmit_timeout_ms * loss_fraction**segment_count
            flight_ms /= 1 - loss_fraction
        window_bytes, remaining_bytes = float(INITIAL_WINDOW_BYTES), float(size_bytes)
        start_ms, end_ms = 0.0, link_ms
        while window_bytes < min(remaining_bytes, max_window_bytes):
            remaining_bytes, window_bytes = remaining_bytes - window_bytes, 2 * window_bytes
            start_ms += flight_ms
            end_ms = max(end_ms, start_ms + link_ms * remaining_bytes / size_bytes)
        flight_count = remaining_bytes / min(window_bytes, max_window_bytes)
        is_paced = self.congestion_control == "bbr" and size_bytes > INITIAL_WINDOW_BYTES
        start_ms += flight_ms * (flight_count if is_paced else ceil(flight_count) - 1)
        recovery_ms = self._estimate_recovery_ms(self.fan_out * size_bytes / SEGMENT_BYTES)
        return max(end_ms, start_ms) + recovery_ms
