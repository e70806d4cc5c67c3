import socket
from unittest.mock import Mock, call

import pytest

from gact.transport.congestion_control import (
    configure_connection,
    list_algorithm_warnings,
    probe_algorithm,
)


@pytest.mark.parametrize(
    ("peer", "name", "is_set"),
    [("192.0.2.1", "bbr", True), ("192.0.2.1", "none", False), ("::1", "bbr", False)],
)
def test_only_a_real_link_gets_the_algorithm(peer, name, is_set):
    tcp_socket = Mock(getpeername=lambda: (peer, 1))
    configure_connection(tcp_socket, name)
    expected = call(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
    assert tcp_socket.setsockopt.mock_calls == [expected] * is_set


def test_probe_reports_the_algorithm_that_runs():
    """Linux permits Reno to every user."""
    assert (probe_algorithm("reno"), list_algorithm_warnings("reno")) == ("reno", [])
    default = probe_algorithm("none")
    assert probe_algorithm("unknown") == default
    assert list_algorithm_warnings("none") == []
    (warning,) = list_algorithm_warnings("unknown")
    assert f'its sockets use "{default}"' in warning
