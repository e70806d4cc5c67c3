"""Selects the local address at which other machines reach a host."""

import socket
from ipaddress import ip_address

_DEBIAN_HOST_ADDRESS = "127.0.1.1"  # in /etc/hosts, for each of the machine's own names


def resolve_listen_address(host: str) -> tuple[socket.AddressFamily, str]:
    """Return the family and the address to bind. Raise OSError if `host` does not resolve.

    A machine may resolve its own name to a loopback address, unlike its peers. If it knows no
    other address of that name, it must listen on all.
    """
    results = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    addresses = [str(result[4][0]) for result in results]
    addresses.sort(key=lambda item: ip_address(item).version)
    is_ipv4 = ip_address(addresses[0]).version == 4
    labels = host.lower().split(".")
    is_own_name = (
        _DEBIAN_HOST_ADDRESS in addresses or labels[0] == socket.gethostname().lower().split(".")[0]
    )
    if is_own_name and host not in addresses and "localhost" not in labels:
        address = next(filter(_is_reachable_by_peers, addresses), "0.0.0.0" if is_ipv4 else "::")
        return socket.AF_INET if ip_address(address).version == 4 else socket.AF_INET6, address
    return (socket.AF_INET, addresses[0]) if is_ipv4 else (socket.AF_INET6, host)


def _is_reachable_by_peers(text: str) -> bool:
    """A link-local IPv6 address needs a scope id, which a peer's lookup does not return."""
    address = ip_address(text)
    return not (address.is_loopback or (address.version == 6 and address.is_link_local))
