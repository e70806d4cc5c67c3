"""The observation of the whole cluster that an advisor receives once per round."""

from collections.abc import Sequence
from typing import Any

from msgspec import Struct

from gact.advisors.calls.report_kernels import PEER_DELAYS, VIEWS
from gact.arrays import IntArray
from gact.core.parameters import Trigger, encode_peer_delay
from gact.guard.records import Mode
from gact.transport.client_status import ClientStatus

FORMAT_VERSION = 3
"""A version only adds fields. Version 2 added `clients`, and version 3 the line's `call_id`."""

_PEER_RADIX = encode_peer_delay(peer=0, delay_us=1)


class ViewOutcome(Struct, frozen=True):
    view: int
    leader: int
    was_advised: bool
    has_failed: bool
    duration_us: int


class NodeReports(Struct, frozen=True):
    """Each node's latest report."""

    table: IntArray  # a row per field of `report_kernels` up to the view history
    decoded: Sequence[Any]  # the value of each code in `table`

    def decode_peer_delays(self) -> tuple[IntArray, IntArray]:
        """Return peers and fetch times, with a column per node. An absent time is negative."""
        encoded = self.table[PEER_DELAYS:VIEWS]
        delays_us = encoded // _PEER_RADIX
        return encoded - delays_us * _PEER_RADIX, delays_us


class Observation(Struct, frozen=True, kw_only=True):
    """docs/reference/advice.md describes each field."""

    format_version: int = FORMAT_VERSION
    round: int
    time_us: int
    trigger: Trigger
    node_count: int
    leader: int
    recent_leaders: tuple[int, ...]
    leader_outcomes: list[ViewOutcome]
    voters: bytes  # a bitmap
    committed_height: int
    committed_command_count: int
    block_command_count: int
    block_session_counts: bytes
    block_bytes: int
    is_block_full: bool
    timeout_ms: int
    batch_limit: int
    baseline_timeout_ms: int
    baseline_batch_limit: int
    mode: Mode
    previous_round_us: int
    backlog_count: int
    oldest_pending_age_us: int
    min_timeout_ms: int
    min_batch_limit: int
    live_nodes: bytes  # a bitmap
    clients: ClientStatus | None = None  # None in a standing cluster
    nodes: NodeReports  # the last field
