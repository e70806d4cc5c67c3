"""Selects the local addresses at which other machines reach a host."""

import socket
from contextlib import suppress
from ipaddress import ip_address

_DEBIAN_HOST_ADDRESS = "127.0.1.1"  # in /etc/hosts, for each of the machine's own names
_WILDCARD_ADDRESSES = {socket.AF_INET: "0.0.0.0", socket.AF_INET6: "::"}


def resolve_listen_address(host: str) -> tuple[socket.AddressFamily, str]:
    """Return the family and the address to bind. Raise OSError if `host` does not resolve.

    A machine may resolve its own name to a loopback address, unlike its peers. If it knows no
    other address of that name, it must listen on all.
    """
    addresses = _resolve_addresses(host)
    family = _get_family(addresses[0])
    if _is_own_name(host, addresses):
        address = next(filter(_is_reachable_by_peers, addresses), _WILDCARD_ADDRESSES[family])
        return _get_family(address), address
    return family, addresses[0] if family == socket.AF_INET else host


def list_listen_hosts(host: str) -> list[str]:
    """Return `host`, and then any address of the other family at which peers may know it.

    A loopback line in /etc/hosts hides the addresses that peers resolve in its own family, and in
    both if the name has no other line.
    """
    with suppress(OSError):  # the machine lacks that family, or binding `host` reports the error
        addresses, first_family = _resolve_addresses(host), resolve_listen_address(host)[0]
        family = socket.AF_INET6 if first_family == socket.AF_INET else socket.AF_INET
        others = [item for item in addresses if _get_family(item) == family]
        candidates = list(filter(_is_reachable_by_peers, others))
        is_hidden = any(ip_address(item).is_loopback for item in others)
        is_hidden |= not any(map(_is_reachable_by_peers, addresses))
        if is_hidden and _is_own_name(host, addresses):
            candidates.append(_WILDCARD_ADDRESSES[family])
        if candidates:
            with socket.socket(family) as probe:
                if family == socket.AF_INET6:  # as the listener does
                    probe.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
                probe.bind((candidates[0], 0))
            return [host, candidates[0]]
    return [host]


def _resolve_addresses(host: str) -> list[str]:
    """Return the addresses of `host`, those of IPv4 first."""
    results = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    addresses = [str(result[4][0]) for result in results]
    return sorted(addresses, key=lambda item: ip_address(item).version)


def _get_family(address: str) -> socket.AddressFamily:
    return socket.AF_INET if ip_address(address).version == 4 else socket.AF_INET6


def _is_own_name(host: str, addresses: list[str]) -> bool:
    labels = host.lower().split(".")
    is_own = (
        _DEBIAN_HOST_ADDRESS in addresses or labels[0] == socket.gethostname().lower().split(".")[0]
    )
    return is_own and host not in addresses and "localhost" not in labels


def _is_reachable_by_peers(text: str) -> bool:
    """A link-local IPv6 address needs a scope id, which a peer's lookup does not return."""
    address = ip_address(text)
    return not (address.is_loopback or (address.version == 6 and address.is_link_local))
