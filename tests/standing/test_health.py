"""Which addresses `recover` and `status` take for running nodes."""

import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from gact.core.config import ClusterConfig
from gact.standing.health import find_listening_nodes
from gact.transport.authentication import build_challenge
from gact.transport.membership import Endpoint, create_cluster_directory


@pytest.mark.parametrize(
    ("greeting", "expected_nodes"),
    [(build_challenge(), {0}), (b"gact\x01", {0}), (None, {0}), (b"", set()), (b"SSH-2.0", set())],
    ids=["node", "earlier release", "paused node", "closing proxy", "other protocol"],
)
def test_listener_counts_unless_it_shows_that_it_is_no_node(tmp_path, greeting, expected_nodes):
    config = ClusterConfig(cluster_id=bytes(32), seed=1, node_count=4, f=1, session_count=1)
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as threads:
        cluster = create_cluster_directory(
            tmp_path, config, [Endpoint(*listener.getsockname())] * 4
        )
        result = threads.submit(find_listening_nodes, cluster, [0])
        if greeting is not None:
            with listener.accept()[0] as connection:
                connection.sendall(greeting)
        assert result.result() == expected_nodes


def test_probe_allows_a_round_trip_of_the_largest_timeout(tmp_path, monkeypatch):
    config = ClusterConfig(cluster_id=bytes(32), seed=1, node_count=4, f=1, session_count=1)
    create_connection = socket.create_connection

    def connect_with_delay(address, timeout_s):
        if timeout_s < config.max_timeout_us / 1e6:
            raise TimeoutError
        return create_connection(address, timeout_s)

    monkeypatch.setattr(socket, "create_connection", connect_with_delay)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        endpoints = [Endpoint(*listener.getsockname())] * 4
        cluster = create_cluster_directory(tmp_path, config, endpoints)
        assert find_listening_nodes(cluster, [0]) == {0}
