"""What the clients currently see, and the file through which a live advisor host reads it."""

import os
import time
import zlib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from msgspec import Struct, msgpack

_STATUS_FILE = "client-status"
_MAX_PROCESSOR_FRACTION = 0.03


class ClientStatus(Struct, frozen=True, gc=False):
    """docs/reference/advice.md describes each field. Counts are of commands."""

    offered_per_s: int = 0
    acknowledged_per_s: int = 0
    latency_us: int = 0
    waiting_count: int = 0
    oldest_wait_us: int = 0
    # Since time zero.
    offered_count: int = 0
    acknowledged_count: int = 0
    total_wait_ms: int = 0


def publish_status(cluster_path: Path, status: ClientStatus) -> None:
    """Overwrite one small record in place. Its checksum exposes a concurrent read."""
    body = msgpack.encode(status)
    with suppress(OSError):  # the load must not depend on the advisor's input
        descriptor = os.open(cluster_path / _STATUS_FILE, os.O_WRONLY | os.O_CREAT, 0o644)
        with open(descriptor, "wb") as file:
            file.write(_build_header(body) + body)


class StatusPublisher:
    """Bounds the cost of the status, which grows with the number of sessions with a backlog."""

    def __init__(self, cluster_path: Path, measure_status: Callable[[int], ClientStatus]) -> None:
        self._cluster_path, self._measure_status = cluster_path, measure_status
        self._due_us: int | None = None

    def publish_if_due(self, now_us: int) -> None:
        if self._due_us is None or now_us >= self._due_us:
            start_s = time.thread_time()
            publish_status(self._cluster_path, self._measure_status(now_us))
            cost_us = 1e6 * (time.thread_time() - start_s)
            self._due_us = now_us + round(cost_us / _MAX_PROCESSOR_FRACTION)


def read_published_status(cluster_path: Path) -> ClientStatus | None:
    """Return None without a load process, or if it is writing."""
    try:
        content = (cluster_path / _STATUS_FILE).read_bytes()
    except OSError:
        return None
    header = content[:8]
    body = content[8:][: int.from_bytes(header[:4])]
    return (
        msgpack.decode(body, type=ClientStatus) if body and header == _build_header(body) else None
    )


def _build_header(body: bytes) -> bytes:
    return len(body).to_bytes(4) + zlib.crc32(body, 1).to_bytes(4)
