"""Finds and holds the nodes' listening ports."""

import errno
import secrets
import socket
from contextlib import ExitStack, suppress
from ipaddress import IPv4Address, IPv6Address, ip_address
from pathlib import Path

import psutil

from gact.errors import RunError
from gact.system import get_cache_directory
from gact.transport.listen_addresses import list_listen_hosts, resolve_listen_address

_EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
_PREFERRED_PORTS = range(20_000, 32_768)  # between Ray's workers and the default ephemeral range
_MIN_SPARE_PORT_COUNT = 2_000
_ATTEMPT_COUNT = 200


def reserve_ports(host: str, first_port: int | None, count: int, stack: ExitStack) -> range:
    """Reserve `count` consecutive ports, from `first_port` if given, until `stack` closes.

    A reserved port is bound but not listening. A node can listen on it, but another cluster's
    automatic selection skips it, even while that node is down. That selection also skips the
    ports of `register_ports`, unless the first half of its attempts find no others.
    """
    hosts, is_exclusive = list_listen_hosts(host), first_port is None
    for attempt_index in range(_ATTEMPT_COUNT):
        should_skip_registered = first_port is None and attempt_index < _ATTEMPT_COUNT // 2
        start = first_port or secrets.choice(list_automatic_ports(count)[:-count])
        ports = range(start, start + count)
        with ExitStack() as attempt:
            for port in ports:
                if not all(_bind_port(item, port, attempt, is_exclusive) for item in hosts):
                    break
            else:
                # Read after binding, because a cluster registers its ports before releasing them.
                if not should_skip_registered or _read_registered_ports().isdisjoint(ports):
                    stack.enter_context(attempt.pop_all())
                    return ports
        if first_port is not None:
            raise RunError(
                f"port {port} on {host} is in use; stop the program that listens on it, "
                "or choose another live.base_port"
            )
    raise RunError(f"found no {count} consecutive free ports on {host}; set live.base_port")


def register_ports(ports: range, directory: Path) -> None:
    """Keep automatic selection away from `ports` for as long as `directory` exists.

    A standing cluster needs its ports again after times in which no process of it holds them.
    """
    link = get_cache_directory() / "ports" / f"{ports.start}-{ports.stop}"
    with suppress(OSError):  # a cluster runs without a writable cache
        link.parent.mkdir(parents=True, exist_ok=True)
        link.unlink(missing_ok=True)
        link.symlink_to(directory.absolute())


def _read_registered_ports() -> set[int]:
    ports: set[int] = set()
    for link in get_cache_directory().glob("ports/[0-9]*-[0-9]*"):
        with suppress(OSError, ValueError):
            if link.exists():
                ports.update(range(*map(int, link.name.split("-"))))
            else:
                link.unlink()
    return ports


def list_automatic_ports(count: int) -> range:
    """Avoid the ephemeral range, in which outgoing connections occupy ports even after closing."""
    try:
        first, last = map(int, _EPHEMERAL_RANGE_PATH.read_text().split())
    except OSError:
        return _PREFERRED_PORTS
    ranges = (range(_PREFERRED_PORTS.start, first), range(10_000, first), range(last + 1, 65_536))
    usable = (ports for ports in ranges if len(ports) >= count + _MIN_SPARE_PORT_COUNT)
    return next(usable, _PREFERRED_PORTS)


def is_local_address(host: str) -> bool:
    """A successful `bind` does not suffice: with `ip_nonlocal_bind`, it accepts any address."""
    try:
        family, kind, _, _, address = socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM)[0]
        with socket.socket(family, kind) as probe:
            probe.bind(address)
    except OSError:
        return False
    bound = _parse_address(str(address[0]))
    assigned = (
        _parse_address(item.address)
        for items in psutil.net_if_addrs().values()
        for item in items
        if item.family in (socket.AF_INET, socket.AF_INET6)
    )
    return bound.is_loopback or bound.is_unspecified or bound in assigned


def _parse_address(text: str) -> IPv4Address | IPv6Address:
    address = ip_address(text.partition("%")[0])
    return (address.ipv4_mapped if isinstance(address, IPv6Address) else None) or address


def _bind_port(host: str, port: int, stack: ExitStack, is_exclusive: bool) -> bool:
    """Return False if the port is in use. With `is_exclusive`, a reserved port is in use too."""
    try:
        family, address = resolve_listen_address(host)
        reservation = stack.enter_context(socket.socket(family, socket.SOCK_STREAM))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, not is_exclusive)
        if family == socket.AF_INET6:  # as `socket.create_server` does
            reservation.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, True)
        reservation.bind((address, port))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
    except OSError as error:
        if error.errno != errno.EADDRINUSE:
            raise RunError(f"cannot listen on {host}:{port}: {error.strerror}") from error
        return False
    return True
