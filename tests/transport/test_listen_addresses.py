"""The address that a host's nodes and its metrics server bind."""

import errno
import socket
from contextlib import ExitStack
from unittest.mock import MagicMock, Mock

import pytest

from gact.errors import RunError
from gact.runtime.launcher import metrics
from gact.runtime.launcher.ports import reserve_ports
from gact.transport.listen_addresses import list_listen_hosts
from gact.transport.membership import Endpoint
from gact.transport.tcp import bind_listener, bind_listeners


def get_family(address):
    return socket.AF_INET6 if ":" in address else socket.AF_INET


@pytest.mark.parametrize(
    ("host", "addresses", "expected_address"),
    [
        ("alias", ["127.0.1.1"], "0.0.0.0"),
        ("alias", ["127.0.1.1", "10.0.0.1"], "10.0.0.1"),
        ("Host0.example", ["127.0.0.1"], "0.0.0.0"),
        ("host0", ["10.0.0.1", "10.0.0.2"], "10.0.0.1"),
        ("alias", ["127.0.1.1", "fd00::1"], "fd00::1"),
        ("alias", ["fd00::1", "127.0.1.1", "10.0.0.1"], "10.0.0.1"),
        ("alias", ["::1", "fe80::1", "127.0.1.1"], "0.0.0.0"),
        ("host0", ["::1", "fd00::1"], "fd00::1"),
        ("host0", ["::1"], "::"),
        ("localhost", ["::1"], "::1"),
        ("alias", ["127.0.0.2"], "127.0.0.2"),
        ("localhost", ["127.0.0.1", "127.0.1.1"], "127.0.0.1"),
        ("127.0.1.1", ["127.0.1.1"], "127.0.1.1"),
    ],
)
def test_only_the_machines_own_name_skips_its_loopback_address(
    monkeypatch, host, addresses, expected_address
):
    results = [(get_family(item), socket.SOCK_STREAM, 0, "", (item, 0)) for item in addresses]
    monkeypatch.setattr(socket, "getaddrinfo", Mock(return_value=results))
    monkeypatch.setattr(socket, "gethostname", lambda: "host0")
    monkeypatch.setattr(socket, "create_server", create_server := Mock())
    monkeypatch.setattr(metrics, "start_http_server", start_http_server := Mock())
    bind_listener(Endpoint(host, 1), 0)
    metrics.start_metrics_server(Mock(), [], Endpoint(host, 2))
    for bound in (create_server.call_args.args[0][0], start_http_server.call_args.args[1]):
        assert (addresses[0] if bound == host else bound) == expected_address
    assert create_server.call_args.kwargs["family"] == get_family(expected_address)


def define_alias(monkeypatch, addresses):
    resolve_numeric = socket.getaddrinfo

    def resolve_host(host, *arguments, **options):
        items = addresses if host == "alias" else [host]
        return [resolve_numeric(item, *arguments, **options)[0] for item in items]

    monkeypatch.setattr(socket, "getaddrinfo", resolve_host)


@pytest.mark.parametrize("addresses", [["127.0.1.1"], ["::1", "127.0.0.1"]])
def test_ports_are_reserved_at_the_listen_address(monkeypatch, addresses):
    define_alias(monkeypatch, addresses)
    with ExitStack() as stack:
        port = stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
        with pytest.raises(RunError, match=f"port {port} on alias is in use"):
            reserve_ports("alias", port, 1, stack)


@pytest.mark.parametrize("addresses", [["127.0.1.1"], ["127.0.1.1", "fd00::1"]])
def test_own_name_is_reachable_in_both_families(monkeypatch, addresses):
    monkeypatch.setattr(socket, "socket", MagicMock())
    define_alias(monkeypatch, addresses)
    monkeypatch.setattr(socket, "create_server", create_server := Mock())
    bind_listeners(Endpoint("alias", 1), 0, Mock())
    options = [call.kwargs for call in create_server.call_args_list]
    assert len({item["family"] for item in options}) == 2 or options[0].get("dualstack_ipv6")


@pytest.mark.parametrize(
    ("addresses", "expected_others"),
    [
        (["127.0.1.1"], ["::"]),
        (["127.0.1.1", "fe80::1"], ["::"]),
        (["127.0.1.1", "fd00::1"], ["0.0.0.0"]),
        (["fd00::1", "10.0.0.1"], ["fd00::1"]),
        (["127.0.1.1", "10.0.0.1", "fe80::1"], []),
        (["127.0.0.1", "::1"], []),
        (["10.0.0.1"], []),
    ],
)
def test_second_listener_is_only_where_peers_may_connect(monkeypatch, addresses, expected_others):
    define_alias(monkeypatch, addresses)
    monkeypatch.setattr(socket, "socket", MagicMock())
    assert list_listen_hosts("alias") == ["alias", *expected_others]


def test_machine_without_ipv6_listens_on_ipv4(monkeypatch):
    define_alias(monkeypatch, ["127.0.1.1"])
    monkeypatch.setattr(socket, "socket", Mock(side_effect=OSError(errno.EAFNOSUPPORT, "")))
    assert list_listen_hosts("alias") == ["alias"]


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="the machine has no IPv6")
def test_ports_are_reserved_in_both_families(monkeypatch):
    define_alias(monkeypatch, ["127.0.1.1"])
    with ExitStack() as stack, socket.socket(socket.AF_INET6) as other:
        (port,) = reserve_ports("alias", None, 1, stack)
        other.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, True)
        with pytest.raises(OSError, match="in use"):
            other.bind(("::", port))


def test_ipv4_mapped_address_gets_no_listener(monkeypatch):
    define_alias(monkeypatch, ["127.0.0.1", "::ffff:127.0.0.1"])
    assert list_listen_hosts("alias") == ["alias"]
