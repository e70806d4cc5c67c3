"""What the clients currently see, and the file through which a live advisor host reads it."""

import os
import time
import zlib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from msgspec import Struct, msgpack
from msgspec.structs import astuple, replace

_STATUS_PREFIX = "client-status-"  # followed by the first session of a load process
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


def publish_status(cluster_path: Path, status: ClientStatus, first_session: int = 0) -> None:
    """Overwrite one small record in place. Its checksum exposes a concurrent read."""
    body, path = msgpack.encode(status), cluster_path / f"{_STATUS_PREFIX}{first_session}"
    with suppress(OSError):  # the load must not depend on the advisor's input
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644)
        with open(descriptor, "wb") as file:
            file.write(_build_header(body) + body)


class StatusPublisher:
    """Bounds the cost of the status, which grows with the number of sessions with a backlog."""

    def __init__(
        self,
        cluster_path: Path,
        measure_status: Callable[[int], ClientStatus],
        first_session: int = 0,
    ) -> None:
        self._first_session = first_session
        self._cluster_path, self._measure_status = cluster_path, measure_status
        self._due_us: int | None = None

    def publish_if_due(self, now_us: int) -> None:
        if self._due_us is None or now_us >= self._due_us:
            start_s = time.thread_time()
            publish_status(self._cluster_path, self._measure_status(now_us), self._first_session)
            cost_us = 1e6 * (time.thread_time() - start_s)
            self._due_us = now_us + round(cost_us / _MAX_PROCESSOR_FRACTION)


def read_published_status(cluster_path: Path) -> ClientStatus | None:
    """Return the status of all sessions, or None without a load process or if one is writing."""
    statuses = read_shard_statuses(cluster_path).values()
    if not statuses or len(parts := list(filter(None, statuses))) < len(statuses):
        return None
    total = ClientStatus(*map(sum, zip(*map(astuple, parts), strict=True)))
    oldest_wait_us = max(part.oldest_wait_us for part in parts)
    latency_us = oldest_wait_us
    if total.acknowledged_per_s:
        weighted_us = sum(part.latency_us * part.acknowledged_per_s for part in parts)
        latency_us = weighted_us // total.acknowledged_per_s
    return replace(total, latency_us=latency_us, oldest_wait_us=oldest_wait_us)


def read_shard_statuses(cluster_path: Path) -> dict[int, ClientStatus | None]:
    """Return each load process's status by its first session, or None if it is writing."""
    paths = cluster_path.glob(f"{_STATUS_PREFIX}*")
    return {int(path.name.removeprefix(_STATUS_PREFIX)): _read_status(path) for path in paths}


def _read_status(path: Path) -> ClientStatus | None:
    try:
        content = path.read_bytes()
    except OSError:
        return None
    header = content[:8]
    body = content[8:][: int.from_bytes(header[:4])]
    return (
        msgpack.decode(body, type=ClientStatus) if body and header == _build_header(body) else None
    )


def _build_header(body: bytes) -> bytes:
    return len(body).to_bytes(4) + zlib.crc32(body, 1).to_bytes(4)
