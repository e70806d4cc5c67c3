import numpy as np
import pytest
from msgspec import convert

from gact.crypto.hashing import hash_fields
from gact.evidence.clients import ClientEvidence
from gact.load import sampling
from gact.load.upgrades import build_recorded_workload
from gact.load.workload import Workload
from gact.spec.experiment import ExperimentSpec, build_cluster_config, build_control_spec
from gact.state import request_row
from gact.state.columns import read_commands
from gact.state.commands import NO_VALUE
from gact.state.requests import describe_requests
from tests.support.tables import build_request


def build_spec(load, **keys):
    return convert({"duration_s": 10, "load": load, **keys}, ExperimentSpec)


def build_workload(spec, **flags):
    return build_recorded_workload(spec, ClientEvidence([], True, **flags))


def list_schedules(spec, **flags):
    workload = build_workload(spec, **flags)
    sessions = range(spec.load.session_count)
    return [schedule for session in sessions for schedule in workload.iterate_schedules(session)]


def list_chunks(spec, **flags):
    chunks = map(build_workload(spec, **flags).build_chunk, list_schedules(spec, **flags))
    return [list(map(chunk.get_commands, range(len(chunk.rows)))) for chunk in chunks]


def count_arrivals(spec, bin_s):
    schedules = list_schedules(spec)
    times_us = np.concatenate([schedule.last_scheduled_us for schedule in schedules])
    counts = np.concatenate([np.diff(schedule.bounds) for schedule in schedules])
    return np.bincount(times_us // round(bin_s * 1e6), counts, round(spec.duration_s / bin_s))


def hash_workload(spec, **flags):
    schedules = list_schedules(spec, **flags)
    times = [(s.first_scheduled_us.tolist(), s.due_us.tolist()) for s in schedules]
    return hash_fields(times, list_chunks(spec, **flags)).hex()[:16]


MIXED_LOAD = {
    "rate_per_s": 2000,
    "key_count": 5_000_000,
    "command_sizes": [{"size_bytes": 33, "weight": 9}, {"size_bytes": 4096}],
    "bursts": [{"window_s": [1, 2], "rate_multiplier": 5, "period_s": 4}],
}


def test_workload_depends_on_the_seed_and_not_on_the_advisor():
    spec = build_spec(MIXED_LOAD, advisor={"kind": "flapping"})
    assert hash_workload(spec) == hash_workload(build_control_spec(spec))
    assert hash_workload(spec) != hash_workload(build_spec(MIXED_LOAD, seed=2))


@pytest.mark.parametrize(
    "keys",
    [
        {"load": {"arrivals": "uniform"}},
        {"load": {}, "seed": 2},
        {"load": {}, "duration_s": 11},
        {"load": {}, "network": {"preset": "wan"}},
        {"load": {}, "guard": {"batch_limit_envelope": [7, 65536]}},
    ],
)
def test_workloads_are_equal_only_if_their_schedules_are(keys):
    """Equality is the key of the schedule cache."""
    spec, other_spec = build_spec({}), build_spec(**keys)
    assert hash_workload(spec) != hash_workload(other_spec)
    assert Workload(spec) != Workload(other_spec)
    assert Workload(other_spec) in {Workload(build_control_spec(other_spec))}


def test_workload_matches_the_stored_format():
    """Recorded requests are rebuilt from the seed: a new digest needs a new FORMAT_VERSION."""
    spec = build_spec(MIXED_LOAD)
    assert hash_workload(spec, has_value_pool=False, has_long_chunks=False) == "709985f70f7ee975"
    assert hash_workload(spec, has_long_chunks=False) == "5d599b780ae71182"
    assert hash_workload(spec) == "86664e1f67e18bfb"


def test_values_rarely_repeat_so_that_a_stale_read_differs():
    requests = [
        request for chunk in list_chunks(build_spec({}, duration_s=0.2)) for request in chunk
    ]
    values = [value for request in requests for _, value in read_commands(request) if value]
    assert len(set(values)) > 0.9 * len(values) > 3000


def test_poisson_counts_have_equal_mean_and_variance():
    counts = count_arrivals(build_spec({}, duration_s=200), 0.1)
    assert counts.mean() == pytest.approx(2000, rel=0.002)
    assert counts.var() == pytest.approx(2000, rel=0.1)


def test_uniform_arrivals_offer_the_exact_rate():
    spec = build_spec({"arrivals": "uniform", "session_count": 1})
    assert count_arrivals(spec, 0.1).tolist() == [2000] * 100


@pytest.mark.parametrize("exponent", [0, 0.8, 2])
def test_uniform_arrivals_of_many_sessions_offer_the_rate_in_each_second(exponent):
    load = {"arrivals": "uniform", "rate_per_s": 100, "session_count": 4096}
    counts = count_arrivals(build_spec(load | {"client_zipf_exponent": exponent}, duration_s=30), 1)
    assert counts.sum() == pytest.approx(3000, rel=0.01)
    assert 80 < counts.min() <= counts.max() < 120


def test_stored_uniform_load_without_phases_is_rebuilt_as_it_ran():
    load = {"arrivals": "uniform", "rate_per_s": 100, "session_count": 4096}
    spec = build_spec(load | {"client_zipf_exponent": 0}, duration_s=30)
    workload = build_workload(spec, has_session_phases=False, has_long_chunks=False)
    schedules = (item for session in range(4096) for item in workload.iterate_schedules(session))
    assert sum(item.bounds[-1] for item in schedules) == 4096
    assert workload != Workload(spec)


def test_bursts_repeat_overlap_and_pause():
    bursts = [
        {"window_s": [1, 2], "rate_multiplier": 3, "period_s": 4},
        {"window_s": [5, 7], "rate_multiplier": 2},
        {"window_s": [3, 4], "rate_multiplier": 0},
    ]
    multipliers = count_arrivals(build_spec({"bursts": bursts}), 1) / 20_000
    assert multipliers == pytest.approx([1, 3, 1, 0, 1, 6, 2, 1, 1, 3], rel=0.03)


@pytest.mark.parametrize("rate_per_s", [3, 300, 30_000])
def test_requests_are_due_at_the_end_of_their_commands_interval(rate_per_s):
    schedules = list_schedules(build_spec({"rate_per_s": rate_per_s, "session_count": 1}))
    first_us, last_us, due_us = np.hstack(
        [(s.first_scheduled_us, s.last_scheduled_us, s.due_us) for s in schedules]
    )
    assert (due_us - 100_000 <= first_us).all()
    assert (first_us <= last_us).all() and (last_us < due_us).all()
    assert (last_us[:-1] <= first_us[1:]).all()


def test_long_request_intervals_are_staggered():
    schedules = list_schedules(build_spec({"run_interval_ms": 400, "session_count": 4}))
    phases_us = {(s.session, due_us % 400_000) for s in schedules for due_us in s.due_us.tolist()}
    assert phases_us == {(session, session * 100_000) for session in range(4)}


def test_zero_rate_offers_nothing():
    assert list_schedules(build_spec({"rate_per_s": 0})) == []


@pytest.mark.parametrize(
    ("key_count", "exponent"), [(1, 1.1), (3, 0), (100_000, 1.1), (5_000_000, 0.9), (1000, 4)]
)
def test_keys_follow_the_zipf_distribution(key_count, exponent):
    words = sampling.open_stream(("test",)).digest(8_000_000)
    counts = np.bincount(sampling.select_zipf_ranks(words, key_count, exponent), None, key_count)
    expected = (np.arange(1.0, key_count + 1) ** -exponent).cumsum()
    assert len(counts) == key_count
    assert np.abs(counts.cumsum() / counts.sum() - expected / expected[-1]).max() < 0.002


def test_sizes_and_reads_follow_their_weights():
    columns = [
        request.value_lengths for chunk in list_chunks(build_spec(MIXED_LOAD)) for request in chunk
    ]
    lengths = np.frombuffer(b"".join(columns), "<u4")
    values, counts = np.unique(lengths, return_counts=True)
    assert values.tolist() == [25, 4088, NO_VALUE]
    assert counts / len(lengths) == pytest.approx([0.81, 0.09, 0.1], abs=0.005)


@pytest.mark.parametrize(
    "keys",
    [
        {"load": {"session_count": 1}},
        {"load": {"session_count": 1, "rate_per_s": 60, "command_size_bytes": 700_000}},
        {"load": MIXED_LOAD, "guard": {"batch_limit_envelope": [7, 65536]}},
    ],
)
def test_requests_are_legal(keys):
    spec = build_spec(**keys, duration_s=1)
    config = build_cluster_config(spec)
    requests = [build_request(0, 1, commands) for chunk in list_chunks(spec) for commands in chunk]
    rows = np.concatenate([Workload(spec).build_chunk(item).rows for item in list_schedules(spec)])
    columns = [*range(request_row.COMMAND_COUNT, request_row.KEY_LENGTHS), request_row.GET_COUNT]
    assert requests and (describe_requests(requests).rows[:, columns] == rows[:, columns]).all()
    assert all(0 < request.command_count <= config.max_run_command_count for request in requests)
    assert all(request.size_bytes <= config.max_run_bytes for request in requests)


def test_clients_are_placed_by_region_weight():
    regions = [{"region": "asia", "weight": 3}, {"region": "us-west"}]
    load = {"client_regions": regions, "client_zipf_exponent": 0}
    population = Workload(build_spec(load, network={"preset": "wan"})).population
    region_shares = np.bincount(population.session_regions, population.session_shares)
    assert region_shares == pytest.approx([0, 0.25, 0, 0.75], abs=0.002)


def test_skewed_clients_skew_the_session_rates():
    spec = build_spec({"client_count": 3, "client_zipf_exponent": 1, "session_count": 4})
    counts = np.zeros(4)
    for schedule in list_schedules(spec):
        counts[schedule.session] += schedule.bounds[-1]
    assert counts / 200_000 == pytest.approx([6 / 11, 3 / 11, 2 / 11, 0], rel=0.02)
