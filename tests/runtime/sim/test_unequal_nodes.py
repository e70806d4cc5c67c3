import pytest

from gact.advisors.context import build_context
from gact.replication.messages.payloads import PayloadQuery
from gact.spec.experiment import build_cluster_config
from tests.runtime.sim.runs import build_spec, compute_digest, run_and_check
from tests.runtime.sim.test_hardware import MEGABYTE, NO_CPU, create_network, list_arrivals_ms

LINKS = [
    {"nodes": "0-3", "bandwidth_mbit_per_s": 80},
    {"nodes": "3-4", "ingress_mbit_per_s": 16},
    {"nodes": "1", "bandwidth_mbit_per_s": 40},
]


@pytest.mark.parametrize(
    ("source", "destination", "expected_ms"),
    [(0, 9, 100), (1, 9, 200), (3, 9, 100), (4, 9, 1), (9, 0, 1), (9, 3, 500), (0, 4, 500)],
)
def test_each_link_has_the_rate_of_its_last_override(source, destination, expected_ms):
    network = create_network(network={"overrides": LINKS})
    network.send_message(source, [destination], MEGABYTE)
    assert list_arrivals_ms(network) == [expected_ms]


@pytest.mark.parametrize(("hosts", "host_factor"), [({}, 1), ({"host_count": 10}, 1.6)])
def test_cpu_time_factor_multiplies_the_work_of_its_nodes(hosts, host_factor):
    overrides = [{"nodes": "1-2", "cpu_time_factor": 3}, {"nodes": "2", "cpu_time_factor": 0.5}]
    cpu = NO_CPU | {"receive_us": 100_000}
    network = create_network(hardware={"cpu": cpu, "overrides": overrides, **hosts})
    network.send_message(9, [0, 1, 2])
    times_ms = {node: time_us / 1000 for time_us, _, node, _ in network.collect_arrivals()}
    expected_ms = {0: 100 * host_factor, 1: 300 * host_factor, 2: 50 * host_factor}
    assert times_ms == pytest.approx(expected_ms, abs=1)


@pytest.mark.parametrize(
    ("keys", "expected_ms"),
    [
        ({"jitter_fraction": 0.1}, [10, 0.2]),
        ({"jitter_fraction": 0.1, "jitter_ms": 5}, [15, 5.2]),
        ({"jitter_ms": [[1, 30], [0, 0]]}, [30, 1]),
    ],
)
def test_jitter_depends_on_the_regions(keys, expected_ms):
    regions = {"regions": ["a", "b"], "round_trip_ms": [[2, 100], [100, 2]]}
    network = create_network(network=regions | keys)
    for index in range(300):
        network.send_message(0, [1, 2], PayloadQuery(index, b""), time_us=10**5 * index)
    jitters_ms = {1: [], 2: []}
    for time_us, _, node, message in network.collect_arrivals():
        jitters_ms[node].append(time_us / 1000 - 100 * message.round - (50 if node == 1 else 1))
    assert list(map(max, jitters_ms.values())) == pytest.approx(expected_ms, rel=0.05)


UNEQUAL = {
    "cluster": {"node_count": 7},
    "network": {"preset": "wan", "jitter_fraction": 0.05, "overrides": LINKS},
    "hardware": {"overrides": [{"nodes": "last:50%", "cpu_time_factor": 2}]},
}


def test_unequal_nodes_do_not_count_toward_f(tmp_path):
    run = run_and_check(tmp_path, **UNEQUAL, faults=[{"nodes": "f", "window_s": [5, 100]}])
    assert run.promises["progress"].status == "pass"
    assert run.metrics.acknowledged_count == run.metrics.offered_count


def test_memoization_does_not_change_a_run_of_unequal_nodes(tmp_path):
    specs = [build_spec(**UNEQUAL, duration_s=5, simulator={"memoize": x}) for x in (True, False)]
    assert compute_digest(specs[0], tmp_path / "a") == compute_digest(specs[1], tmp_path / "b")


def test_nodes_and_advisors_know_the_declared_links_and_processors():
    spec = build_spec(**UNEQUAL)
    config = build_cluster_config(spec)
    rates_mbit_per_s = [rate / 125_000 for rate in config.node_bytes_per_s]
    assert rates_mbit_per_s == [80, 40, 80, 16, 16, 2500, 2500]
    assert (config.max_round_trip_us, config.congestion_control) == (250_000, "cubic")
    assert (config.egress_bytes_per_s, config.broadcast_bytes_per_s) == (2_000_000, 5_000_000)
    context = build_context(spec, config)
    assert context.node_bandwidths_mbit_per_s == (80, 40, 80, 80, 2500, 2500, 2500)
    assert context.node_ingresses_mbit_per_s == (None, None, None, 16, 16, None, None)
    assert context.node_cpu_time_factors == (1, 1, 1, 1, 2, 2, 2)


def test_only_unequal_hardware_has_a_warning_for_live_runs():
    assert "of 3 nodes" in build_spec(**UNEQUAL).describe_simulated_hardware()
    assert build_spec(network={"overrides": LINKS[:1]}).describe_simulated_hardware() is None
