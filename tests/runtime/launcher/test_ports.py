import shutil
import socket
from contextlib import ExitStack

import pytest

from gact.errors import RunError
from gact.runtime.launcher import ports
from gact.spec.experiment import ExperimentSpec
from gact.standing.creation import create_standing_cluster

HOST = "127.0.0.1"


def test_port_in_use_is_named():
    with socket.create_server((HOST, 0)) as server, ExitStack() as stack:
        port = server.getsockname()[1]
        with pytest.raises(RunError, match=f"port {port} on {HOST} is in use"):
            ports.reserve_ports(HOST, port, 1, stack)


def test_reserved_port_accepts_a_listener_but_not_another_reservation(monkeypatch):
    with ExitStack() as stack:
        (port,) = ports.reserve_ports(HOST, None, 1, stack)
        socket.create_server((HOST, port)).close()
        monkeypatch.setattr(ports, "list_automatic_ports", lambda count: range(port, port + 2))
        with pytest.raises(RunError, match="no 1 consecutive free ports"):
            ports.reserve_ports(HOST, None, 1, stack)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_stopped_cluster_keeps_its_ports_until_it_is_deleted(monkeypatch, tmp_path, is_deleted):
    monkeypatch.setattr(ports, "get_cache_directory", lambda: tmp_path / "cache")
    cluster = create_standing_cluster(tmp_path / "cluster", ExperimentSpec())
    cluster_port = cluster.membership.endpoints[-1].port
    if is_deleted:
        shutil.rmtree(cluster.path)
    candidates = iter([cluster_port, cluster_port + 1])
    monkeypatch.setattr(ports.secrets, "choice", lambda _: next(candidates))
    monkeypatch.setattr(ports, "_bind_port", lambda *arguments, **options: True)
    with ExitStack() as stack:
        assert (ports.reserve_ports(HOST, None, 1, stack).start == cluster_port) == is_deleted


def test_registered_ports_are_used_if_no_others_are_free(monkeypatch, tmp_path):
    monkeypatch.setattr(ports, "get_cache_directory", lambda: tmp_path)
    ports.register_ports(range(1, 65_536), tmp_path)
    with ExitStack() as stack:
        assert len(ports.reserve_ports(HOST, None, 4, stack)) == 4


@pytest.mark.parametrize(("first", "last"), [(32_768, 60_999), (16_384, 32_767), (1_024, 60_000)])
def test_automatic_ports_avoid_the_ephemeral_range(monkeypatch, tmp_path, first, last):
    (tmp_path / "range").write_text(f"{first}\t{last}\n")
    monkeypatch.setattr(ports, "_EPHEMERAL_RANGE_PATH", tmp_path / "range")
    automatic_ports = ports.list_automatic_ports(1_000)
    assert len(automatic_ports) > 1_000
    assert set(automatic_ports).isdisjoint(range(first, last + 1))
