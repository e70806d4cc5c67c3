import pytest
from msgspec.structs import replace

from gact.core.effects import Persist
from gact.errors import InputError
from gact.replication.messages.clients import Refusal
from gact.replication.messages.payloads import PayloadQuery
from gact.replication.messages.sync import ChunkResponse
from gact.replication.records import SafetyRecord
from gact.replication.replica import create_replica_state
from gact.runtime.sim.hardware import create_kernel
from gact.runtime.sim.replay import replay_sim
from tests.runtime.sim.runs import build_spec, compute_digest, run_and_check
from tests.runtime.sim.test_network import RecordedNetwork

MEGABYTE = Refusal(0, 0, "x" * 1_000_000)
NO_CPU = {"receive_us": 0, "send_us": 0, "payload_mb_per_s": 1e9, "restart_ms": 0}
NO_FSYNC_LATENCY = {"fsync_p50_ms": 0, "fsync_p99_ms": 0, "fsync_p999_ms": 0}


def create_network(hardware=(), network=(), faults=()):
    """It has ten nodes, and no propagation delay."""
    result = RecordedNetwork()
    result.spec = build_spec(
        cluster={"node_count": 10},
        hardware={"cpu": NO_CPU, **dict(hardware)},
        network={"jitter_ms": 0, "round_trip_ms": [[0]], **dict(network)},
        faults=list(faults),
    )
    return result


def list_arrivals_ms(network):
    return [round(time_us / 1000) for time_us, *_ in network.collect_arrivals()]


def sync_then_send(network, nodes, size_bytes=0):
    state = create_replica_state(network.shared)
    proposal = state.tree.tip.proposal
    proposal = replace(proposal, header=replace(proposal.header, payload_bytes=size_bytes))
    record = SafetyRecord(1, 0, state.entry.certificates)
    for node in nodes:
        network.effects[node][0] = [Persist(proposal, sync=False), Persist(record, sync=True)]
        network.send_message(node, [node])
    return list_arrivals_ms(network)


def test_ingress_serializes_senders_and_overlaps_their_egress():
    network = create_network(network={"bandwidth_mbit_per_s": 80, "ingress_mbit_per_s": 80})
    for source in (1, 2, 3):
        network.send_message(source, [0], MEGABYTE)
    assert list_arrivals_ms(network) == [100, 200, 300]


def test_ingress_queue_holds_ten_seconds():
    network = create_network(network={"ingress_mbit_per_s": 7})
    network.send_message(1, [0] * 30, MEGABYTE)
    assert len(network.collect_arrivals()) == 9


def test_bulk_message_does_not_delay_a_round_at_the_ingress():
    network = create_network(network={"ingress_mbit_per_s": 8})
    network.send_message(1, [0], ChunkResponse(1, 0, bytes(1_000_000)))
    network.send_message(2, [0], MEGABYTE, time_us=100_000)
    network.send_message(1, [0], ChunkResponse(1, 0, bytes(5000)), time_us=200_000)
    assert list_arrivals_ms(network) == [1000, 1100, 2005]


@pytest.mark.parametrize(
    ("direction", "expected_ms"),
    [("egress", (100, 1)), ("ingress", (1, 100)), ("both", (100, 100))],
)
def test_bandwidth_fault_limits_its_direction(direction, expected_ms):
    fault = {"kind": "bandwidth", "bandwidth_mbit_per_s": 80, "direction": direction}
    network = create_network(faults=[fault])
    for source in (0, 1):
        network.send_message(source, [1 - source], MEGABYTE)
    times_ms = {source: round(time_us / 1000) for time_us, source, *_ in network.collect_arrivals()}
    assert (times_ms[0], times_ms[1]) == expected_ms


@pytest.mark.parametrize("hardware", [{}, {"host_count": 3, "host": {"bandwidth_mbit_per_s": 20}}])
def test_each_connection_keeps_its_order(hardware):
    fault = {"kind": "bandwidth", "nodes": "all", "direction": "ingress", "window_s": [0.1, 0.4]}
    network = create_network(
        hardware, {"jitter_ms": 30, "loss_fraction": 0.02}, [fault | {"bandwidth_mbit_per_s": 0.05}]
    )
    for index in range(900):
        destinations = [index * index % 7, index // 100]
        time_us = 1000 * index + 10**6 * (index // 300)
        network.send_message(index % 10, destinations, PayloadQuery(index, b""), time_us)
    arrivals = [(source, node, item.round) for _, source, node, item in network.collect_arrivals()]
    assert len(arrivals) == 1800
    assert sorted(arrivals, key=lambda item: item[:2]) == sorted(arrivals)


@pytest.mark.parametrize(
    ("links", "expected_ms"),
    [
        ([(0, 2), (1, 4)], [100, 200]),
        ([(2, 0), (4, 1)], [100, 200]),
        ([(0, 1), (1, 0)], [1, 1]),
    ],
    ids=["egress", "ingress", "within-the-host"],
)
def test_nodes_share_their_hosts_link(links, expected_ms):
    network = create_network({"host_count": 5, "host": {"bandwidth_mbit_per_s": 80}})
    for source, destination in links:
        network.send_message(source, [destination], MEGABYTE)
    assert list_arrivals_ms(network) == expected_ms


@pytest.mark.parametrize(
    ("destinations", "expected_ms"),
    [(range(10), [20] * 4 + [40] * 4 + [60] * 2), ([0, 0, 0, 1], [20, 20, 40, 60])],
)
def test_nodes_share_their_hosts_cores_and_use_one_each(destinations, expected_ms):
    host = {"core_count": 2, "cpu_time_factor": 2}
    network = create_network(
        {"host_count": 2, "host": host, "cpu": NO_CPU | {"receive_us": 10_000}}
    )
    network.send_message(9, destinations)
    assert sorted(list_arrivals_ms(network)) == expected_ms


def test_restarts_compete_for_cores_and_reopen_connections():
    host = {"core_count": 1, "cpu_time_factor": 1, "connect_us": 5_000}
    network = create_network(
        {"host_count": 2, "host": host, "cpu": NO_CPU | {"restart_ms": 100}},
        faults=[
            {"kind": "crash", "nodes": "0-4", "window_s": window_s}
            for window_s in ([1, 1.8], [1.9, 2])
        ],
    )
    network.send_message(9, [4], time_us=2_100_000)
    network.send_message(9, [4], time_us=3_000_000)
    network.send_message(9, [3], time_us=4_000_000)
    assert list_arrivals_ms(network) == [2505, 3000, 4010]


def test_nodes_share_their_hosts_disk_bandwidth():
    host = {"disk_bandwidth_mb_per_s": 10}
    network = create_network({"host_count": 2, "host": host, "disk": NO_FSYNC_LATENCY})
    assert sync_then_send(network, [0, 1, 2, 9], 10**6) == [100, 100, 200, 300]


def test_fsyncs_beyond_the_hosts_limit_wait():
    def measure_last_ms(count):
        disk = dict.fromkeys(NO_FSYNC_LATENCY, 100)
        hardware = {"host_count": 1, "host": {"concurrent_fsync_count": count}, "disk": disk}
        return max(sync_then_send(create_network(hardware), range(10)))

    assert measure_last_ms(10) <= 200
    assert 500 <= measure_last_ms(2) <= 1000


def test_overrides_apply_to_their_node_sets_in_order():
    overrides = [
        {"nodes": "0-4", "clock_bias_ppm": -9_000, "disk_bandwidth_mb_per_s": 10},
        {"nodes": "3-6", "clock_drift_ppm": 0},
        {"nodes": "9", "fsync_p50_ms": 1000},
    ]
    hardware = {"clock_drift_ppm": 1_000, "disk": NO_FSYNC_LATENCY, "overrides": overrides}
    network = create_network(hardware)
    drifts_ppm = create_kernel(network.spec).arrays.processes["drift_ppm"][:10].tolist()
    assert drifts_ppm == pytest.approx([-9_000] * 5 + [0] * 5, abs=1_000)
    assert drifts_ppm[3:7] == [-9_000, -9_000, 0, 0]
    assert len(set(drifts_ppm)) == 8
    *times_ms, slowest_ms = sync_then_send(network, [4, 5, 9], 10**6)
    assert times_ms == [1, 99]  # 100 ms on the slow clock
    assert 1000 <= slowest_ms <= 2001


def test_override_of_the_median_scales_the_other_percentiles():
    spec = build_spec(hardware={"overrides": [{"nodes": "1", "fsync_p50_ms": 15}]})
    assert [item.disk.fsync_p999_ms for item in spec.list_node_hardware()] == [15, 150, 15, 15]


def test_regions_have_the_sizes_of_their_weights():
    sizes = {"us-east": 70, "europe": 25, "asia": 5}
    entries = [{"region": name, "weight": size} for name, size in sizes.items()]
    spec = build_spec(
        cluster={"node_count": 100}, network={"preset": "wan", "node_regions": entries}
    )
    for index, name in enumerate(spec.network.resolve_settings().regions):
        nodes = spec.resolve_nodes(f"region:{name}")
        assert [spec.list_address_regions()[node] for node in nodes] == [index] * sizes.get(name, 0)
    assert spec.list_address_regions()[:20].count(0) == 14


@pytest.mark.parametrize(
    ("tables", "message"),
    [
        ({"hardware": {"host": {"core_count": 2}}}, "without host_count"),
        ({"hardware": {"overrides": [{"nodes": "7"}]}}, r"overrides\[0\].nodes"),
        ({"hardware": {"overrides": [{"nodes": "0", "fsync_p99_ms": 1}]}}, "non-decreasing"),
        (
            {
                "hardware": {
                    "clock_drift_ppm": 1,
                    "overrides": [{"nodes": "0", "clock_bias_ppm": 500_000}],
                }
            },
            "expected a rate within",
        ),
        ({"network": {"node_regions": [{"region": "locl"}]}}, "did you mean 'local'"),
        ({"network": {"node_regions": [{"region": "local"}] * 2}}, "expected it once"),
    ],
)
def test_inconsistent_keys_are_refused(tables, message):
    with pytest.raises(InputError, match=message):
        build_spec(**tables)


def test_whole_model_keeps_the_promises_replays_and_is_memoized_exactly(tmp_path):
    overrides = [
        {"nodes": "region:asia", "clock_bias_ppm": 200_000, "fsync_p50_ms": 20},
        {"nodes": "0", "clock_bias_ppm": -200_000},
    ]
    regions = [{"region": "europe", "weight": 3}, {"region": "asia"}]
    tables = {
        "cluster": {"node_count": 13, "snapshot_interval_block_count": 8},
        "network": {"preset": "wan", "ingress_mbit_per_s": 10, "node_regions": regions},
        "hardware": {"host_count": 3, "host": {"core_count": 1}, "overrides": overrides},
        "faults": [
            {"kind": "crash", "nodes": "leader", "window_s": [6, 10], "restart_disk": "empty"},
            {"kind": "power_loss", "nodes": "all", "window_s": [14, 15]},
            {"kind": "crash", "nodes": "all", "window_s": [15.3, 15.4]},
        ],
    }
    result = run_and_check(tmp_path / "run", **tables)
    assert {item.status for item in result.promises.values()} == {"pass", "not_checked"}
    assert result.metrics.acknowledged_count == result.metrics.offered_count
    assert replay_sim(tmp_path / "run").difference is None
    spec = build_spec(simulator={"memoize": False}, **tables)
    assert compute_digest(spec, tmp_path / "plain") == result.manifest.trace.digest
