import pytest

from gact.load.capacity import describe_capacity_warning
from gact.load.workload import Workload, list_schedules
from gact.spec.loading import build_experiment
from gact.state import request_row

SMALL_LOAD = {"rate_per_s": 1}
LARGE_LOAD = {"rate_per_s": 1, "command_size_bytes": 1 << 20}


def build_tables(round_trip_ms, algorithm, loss_fraction=0.0):
    network = {"round_trip_ms": [[round_trip_ms]], "loss_fraction": loss_fraction}
    return {"network": network | {"congestion_control": algorithm}}


@pytest.mark.parametrize(
    ("tables", "expected"),
    [
        ({"cluster": {"node_count": 1000}, "network": {"preset": "wan"}}, None),
        ({"load": SMALL_LOAD, "network": {"bandwidth_mbit_per_s": 0.25}}, None),
        ({"load": SMALL_LOAD, "network": {"bandwidth_mbit_per_s": 0.2}}, "minimum is 0.25 Mbit/s"),
        (build_tables(1990, "none"), None),
        (build_tables(3000, "none"), "can take 6.0 s"),
        (build_tables(3000, "none") | {"guard": {"timeout_envelope_ms": [500, 9010]}}, None),
        (build_tables(280, "cubic") | {"load": LARGE_LOAD}, None),
        (build_tables(290, "cubic") | {"load": LARGE_LOAD}, "can take 4.1 s"),
        (build_tables(100, "bbr", 0.01) | {"load": LARGE_LOAD}, None),
        (build_tables(100, "cubic", 0.01) | {"load": LARGE_LOAD}, "can take 15.8 s"),
        ({"load": LARGE_LOAD, "network": {"bandwidth_mbit_per_s": 9}}, None),
        ({"load": LARGE_LOAD, "network": {"bandwidth_mbit_per_s": 8}}, "1,048,710 bytes"),
        (
            {
                "load": LARGE_LOAD,
                "network": {"overrides": [{"nodes": "2", "ingress_mbit_per_s": 8}]},
            },
            "1,048,710 bytes",
        ),
        ({"hardware": {"overrides": [{"nodes": "2", "cpu_time_factor": 600}]}}, None),
        ({"hardware": {"overrides": [{"nodes": "2", "cpu_time_factor": 700}]}}, "can take 4.3 s"),
    ],
)
def test_warning_is_given_exactly_beyond_the_bound(tables, expected):
    warning = describe_capacity_warning(build_experiment(tables))
    assert warning is None if expected is None else expected in warning


@pytest.mark.parametrize("rate_per_s", [10, 1000, 50_000])
def test_estimate_bounds_the_largest_request(rate_per_s):
    load = {"rate_per_s": rate_per_s, "bursts": [{"window_s": [2, 8], "rate_multiplier": 5}]}
    workload = Workload(build_experiment({"duration_s": 10, "load": load}))
    bounds = [schedule.bounds for session in list_schedules(workload) for schedule in session]
    largest_bytes = 128 + 70 * max((item[1:] - item[:-1]).max() for item in bounds)
    assert largest_bytes <= workload.estimate_largest_request_bytes() <= 2 * largest_bytes


@pytest.mark.parametrize("large_weight", [0.01, 5, 50])
def test_estimate_bounds_the_largest_request_of_mixed_sizes(large_weight):
    sizes = [{"size_bytes": 256, "weight": 95}, {"size_bytes": 3456, "weight": large_weight}]
    load = {"rate_per_s": 20_000, "read_fraction": 0, "command_sizes": sizes}
    workload = Workload(build_experiment({"duration_s": 10, "load": load}))
    chunks = [workload.build_chunk(item) for items in list_schedules(workload) for item in items]
    largest_bytes = max(chunk.rows[:, request_row.SIZE_BYTES].max() for chunk in chunks)
    assert largest_bytes <= workload.estimate_largest_request_bytes() <= 2 * largest_bytes
