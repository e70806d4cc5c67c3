"""Limits the rate of malformed and padded bodies, which no correct member sends.

Decoding one can take seconds, and the scheduler cannot preempt that.
"""

import time

_BURST_S = 2.0  # of penalties; an occasional short body does not cost a peer its other messages
_SHARE_DIVISOR = 8
_DECODED_BYTES_PER_S = 20e6  # of a body with the smallest requests


class Penalties:
    """A token bucket per peer. Each gets at most 1 / (_SHARE_DIVISOR * node_count) of the time."""

    def __init__(self, node_count: int) -> None:
        self._node_count = node_count
        self._end_times_s: dict[int, float] = {}

    def charge_peer(self, peer: int, processing_s: float, body_bytes: int) -> None:
        cost_s = processing_s + body_bytes / _DECODED_BYTES_PER_S
        start_s = max(self._end_times_s.get(peer, 0.0), time.monotonic())
        self._end_times_s[peer] = start_s + cost_s * _SHARE_DIVISOR * self._node_count

    def is_blocked(self, peer: int) -> bool:
        """Return whether the messages of `peer` are to be dropped now."""
        return peer in self._end_times_s and self._end_times_s[peer] > time.monotonic() + _BURST_S
