"""The `[live]` table: where the processes of a live cluster listen and store their data."""

from ipaddress import ip_address
from typing import Annotated

from msgspec import Meta, Struct


class LiveSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    # Node i listens on base_port + i. None selects a free range.
    base_port: Annotated[int, Meta(ge=1, le=65535)] | None = None
    # The parent of the nodes' data directories on each host. None: the cluster directory.
    data_directory: str | None = None
    # A standing cluster's host addresses; each gets an equal range of node ids.
    hosts: tuple[str, ...] = ()
    # A standing cluster serves Prometheus metrics on this port of each host.
    metrics_port: Annotated[int, Meta(ge=1, le=65535)] | None = None
    # A standing cluster's node keeps this much of its compressed trace. None keeps all of it.
    trace_retention_bytes: Annotated[int, Meta(ge=1)] | None = None
    # With Ray, the number of hosts to use. None uses each host that has CPUs.
    host_count: Annotated[int, Meta(ge=1)] | None = None
    start_timeout_s: Annotated[float, Meta(gt=0, le=86400)] = 120.0
    # How long the end of a run waits for a lost host to return with its evidence.
    host_return_timeout_s: Annotated[float, Meta(ge=0, le=86400)] = 300.0
    # False: `[network]` describes the real network, so the members add only the faults.
    emulate_network: bool = True

    @property
    def has_real_links(self) -> bool:
        """Whether the `[network]` bandwidths describe links between a standing cluster's hosts."""
        return len({host for host in self.hosts if not _is_loopback(host)}) > 1


def _is_loopback(host: str) -> bool:
    try:
        return ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
