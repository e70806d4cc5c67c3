"""The address that a host's nodes and its metrics server bind."""

import socket
from unittest.mock import Mock

import pytest

from gact.runtime.launcher import metrics
from gact.transport.membership import Endpoint
from gact.transport.tcp import bind_listener


@pytest.mark.parametrize(
    ("host", "addresses", "expected_address"),
    [
        ("alias", ["127.0.1.1"], "0.0.0.0"),
        ("alias", ["127.0.1.1", "10.0.0.1"], "10.0.0.1"),
        ("Host0.example", ["127.0.0.1"], "0.0.0.0"),
        ("host0", ["10.0.0.1", "10.0.0.2"], "10.0.0.1"),
        ("alias", ["127.0.0.2"], "127.0.0.2"),
        ("localhost", ["127.0.0.1", "127.0.1.1"], "127.0.0.1"),
        ("127.0.1.1", ["127.0.1.1"], "127.0.1.1"),
    ],
)
def test_only_the_machines_own_name_skips_its_loopback_address(
    monkeypatch, host, addresses, expected_address
):
    results = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (item, 0)) for item in addresses]
    monkeypatch.setattr(socket, "getaddrinfo", Mock(return_value=results))
    monkeypatch.setattr(socket, "gethostname", lambda: "host0")
    monkeypatch.setattr(socket, "create_server", create_server := Mock())
    monkeypatch.setattr(metrics, "start_http_server", start_http_server := Mock())
    bind_listener(Endpoint(host, 1), 0)
    metrics.start_metrics_server(Mock(), [], Endpoint(host, 2))
    for bound in (create_server.call_args.args[0][0], start_http_server.call_args.args[1]):
        assert (addresses[0] if bound == host else bound) == expected_address
