"""Selects the algorithm of the sockets that cross real links."""

import socket
from contextlib import suppress
from functools import lru_cache
from ipaddress import ip_address
from typing import Any


def set_algorithm(tcp_socket: Any, name: str) -> None:
    """Keep the host's default for "none", and if the host lacks or forbids the algorithm."""
    if name != "none":
        with suppress(OSError):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name.encode())


@lru_cache(1024)
def _is_loopback(address: str) -> bool:
    return ip_address(address).is_loopback


def configure_connection(tcp_socket: Any, name: str) -> None:
    with suppress(OSError):  # the peer may have reset the connection
        if not _is_loopback(tcp_socket.getpeername()[0]):
            set_algorithm(tcp_socket, name)


def probe_algorithm(name: str) -> str:
    """Return the algorithm that this host's sockets get for `network.congestion_control`."""
    with socket.socket() as probe:
        set_algorithm(probe, name)
        value = probe.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
    return value.rstrip(b"\0").decode()


def list_algorithm_warnings(name: str, actual_names: set[str] | None = None) -> list[str]:
    """`actual_names` has the results of `probe_algorithm`, by default that of this host."""
    return [
        f'a host does not permit network.congestion_control = "{name}", so its sockets use '
        f'"{actual}"; see the sysctl net.ipv4.tcp_allowed_congestion_control'
        for actual in sorted({probe_algorithm(name)} if actual_names is None else actual_names)
        if name not in ("none", actual)
    ]
