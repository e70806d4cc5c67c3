"""A request that the nodes' links cannot carry is refused, and blocks no later call."""

import pytest
from msgspec.structs import replace

import gact
from gact.errors import RequestRefusedError
from gact.load.capacity import estimate_request_round_ms
from gact.replication.mempool.requests import measure_backlog
from gact.replication.messages.clients import Refusal, Submit
from gact.replication.shared import SharedWork
from gact.spec.experiment import compute_max_admitted_bytes
from gact.spec.loading import build_experiment
from tests.client.test_library import run_gact
from tests.support.client_network import ClientNetwork, add_command

LIMIT_BYTES = 10_000


def build_network(limited_nodes, node_count=4):
    """The client does not know the limit."""
    network = ClientNetwork(node_count, session_count=16)
    config = replace(network.config, max_admitted_bytes=LIMIT_BYTES)
    for node in limited_nodes:
        network.logics[node].shared = SharedWork(config, network.scheme)
    return network


def list_committed_puts(network):
    network.run_for(10)
    return [key for key, value in network.list_committed_commands() if value is not None]


def test_node_holds_no_request_above_its_limit():
    network = build_network([0])
    network.submit_requests(network.build_request(value=bytes(LIMIT_BYTES)), nodes=[0])
    assert network.list_sent(Refusal) == [Refusal(0, 1, "too-large", LIMIT_BYTES)]
    assert measure_backlog(network.nodes[0].environment) == (0, 0)


@pytest.mark.parametrize("node_count", [4, 31])
@pytest.mark.parametrize("value_bytes", [40_000, 900_000])
def test_refused_put_fails_promptly_and_the_others_commit_once(node_count, value_bytes):
    network = build_network(range(node_count), node_count)
    queue = network.attach_queue()
    network.execute_command(queue, b"k")
    sizes = {b"before": 1, b"large": value_bytes, b"after": 1}
    _, large, after = [add_command(queue, key, bytes(size)) for key, size in sizes.items()]
    network.run_until(after.done, 5)
    with pytest.raises(RequestRefusedError, match="at most 10000") as error:
        large.result(0)
    assert not error.value.may_commit
    assert list_committed_puts(network) == [b"before", b"after"]


def test_refused_batch_is_split():
    network = build_network(range(4))
    queue, keys = network.attach_queue(), [b"%d" % index for index in range(20)]
    puts = [add_command(queue, key, bytes(3000)) for key in keys]
    network.run_until(puts[-1].done, 10)
    assert [put.result(0) for put in puts] == [None] * 20
    assert list_committed_puts(network) == keys


def test_f_refusals_fail_no_call():
    network = build_network([0])
    queue = network.attach_queue()
    for _ in range(6):
        network.execute_command(queue, b"k", bytes(40_000))
    assert network.list_sent(Refusal)
    assert list_committed_puts(network) == [b"k"] * 6


@pytest.mark.parametrize("is_rival_lost", [False, True])
def test_call_reports_whichever_of_the_request_and_its_rival_commits(is_rival_lost):
    network = build_network([])
    queue = network.attach_queue()
    network.execute_command(queue, b"k")
    large, after = add_command(queue, b"large", bytes(40_000)), add_command(queue, b"after", b"")
    network.run_for(0.05)
    network.drop_messages(lambda *delivery: is_rival_lost and type(delivery[2]) is Submit)
    for node in (0, 1):
        network.deliver(node, 4, Refusal(0, 2, "too-large", LIMIT_BYTES))
    network.run_until(large.done)
    network.drop_messages(lambda *delivery: False)
    network.execute_command(queue, b"last", b"")
    assert after.result(0) is None
    assert (large.exception(0) is None) == is_rival_lost
    assert list_committed_puts(network) == [b"large"] * is_rival_lost + [b"after", b"last"]


@pytest.mark.parametrize("round_trip_ms", [1, 300, 1500])
@pytest.mark.parametrize("key", ["bandwidth_mbit_per_s", "ingress_mbit_per_s"])
def test_limit_admits_the_capacity_condition_and_fits_the_largest_timeout(round_trip_ms, key):
    spec = build_experiment({"network": {key: 2, "round_trip_ms": [[round_trip_ms]]}})
    limit_bytes = compute_max_admitted_bytes(spec)
    assert estimate_request_round_ms(spec, limit_bytes) < 6000
    assert estimate_request_round_ms(spec, limit_bytes + 1) > 4000


@pytest.mark.live
def test_nodes_refuse_the_put_of_a_client_with_outdated_settings(tmp_path):
    directory = tmp_path / "cluster"
    options = "--directory", directory, "--advisor", "none"
    try:
        assert run_gact("cluster", "up", *options, "--nodes", 4).returncode == 0
        outdated = (directory / "cluster.json").read_bytes()
        assert run_gact("cluster", "down", "--directory", directory).returncode == 0
        result = run_gact("cluster", "up", *options, "--set", "network.ingress_mbit_per_s=1")
        assert result.returncode == 0, result.stderr
        (directory / "cluster.json").write_bytes(outdated)
        with gact.Client(directory) as client:
            with pytest.raises(RequestRefusedError):
                client.put(b"key", bytes(1 << 20))
            assert client.get(b"key") is None
    finally:
        run_gact("cluster", "down", "--directory", directory)
