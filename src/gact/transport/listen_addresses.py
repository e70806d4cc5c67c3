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
    addresses = [str(result[4][0]) for result in results if result[0] == socket.AF_INET]
    if not addresses:
        return socket.AF_INET6, host
    labels = host.lower().split(".")
    is_own_name = (
        _DEBIAN_HOST_ADDRESS in addresses or labels[0] == socket.gethostname().lower().split(".")[0]
    )
    if is_own_name and host not in addresses and "localhost" not in labels:
        addresses = [item for item in addresses if not ip_address(item).is_loopback] or ["0.0.0.0"]
    return socket.AF_INET, addresses[0]
