"""Sessions upload to a home node, which forwards their requests to each leader."""

from collections import defaultdict
from itertools import pairwise, permutations

import pytest

from gact.core.effects import Send
from gact.load.homes import assign_homes
from gact.replication.messages.clients import Forward, LoadNotice, Submit
from gact.spec.loading import build_experiment
from tests.runtime.sim.runs import run_and_check
from tests.support.client_network import ClientNetwork, LoadNetwork, add_command
from tests.support.limited_network import LimitedNetwork


def count_sent_requests(network):
    return sum(len(submit.requests) for submit in network.list_sent(Submit))


def test_each_request_is_uploaded_once_whoever_leads(tmp_path):
    network = LoadNetwork(tmp_path, 6, session_count=256, rate_per_s=200)
    network.drain_load()
    assert count_sent_requests(network) == len(network.list_committed_requests()) > 500


@pytest.mark.parametrize(("session_count", "max_interval_count"), [(32, 1), (176, 1), (2000, 2)])
def test_retries_in_an_outage_are_on_time_and_starve_no_session(
    tmp_path, session_count, max_interval_count
):
    load = {"rate_per_s": 2 * session_count, "arrivals": "uniform", "timeout_ms": 1_000_000}
    network = LoadNetwork(tmp_path, 1, session_count=session_count, client_zipf_exponent=0, **load)
    network.drop_messages(lambda *delivery: True)
    network.run_for(100)
    times_us = defaultdict(list)
    for time_us, address, _ in network.transcript:
        if address >= network.config.node_count:
            times_us[address].append(time_us)
    assert len(times_us) == session_count
    gaps_us = [
        max(later - earlier for earlier, later in pairwise([*items, network.now_us]))
        for items in times_us.values()
    ]
    interval_us = network.spec.load.retry_interval_ms * 1000
    assert min(gaps_us) <= interval_us and max(gaps_us) <= max_interval_count * interval_us


def test_all_sessions_recover_soon_after_an_outage(tmp_path):
    network = LoadNetwork(tmp_path, 3, session_count=384, rate_per_s=300)
    network.run_outage(5)
    assert network.run_until(lambda: network.generator.is_drained, 60) < 3


@pytest.mark.parametrize(("fault", "max_s"), [("crash", 10), ("forwards nothing", 17)])
def test_faulty_home_is_replaced(tmp_path, fault, max_s):
    network = LoadNetwork(tmp_path, 3, session_count=256, rate_per_s=200)
    home, *_ = assign_homes(network.spec, range(256))
    if fault == "crash":
        network.stop_node(home.node)
    else:
        network.drop_messages(lambda sender, _, item: sender == home.node and type(item) is Forward)
        network.set_parameters(nominee=(home.node + 1) % 4)
    network.run_until(lambda: network.generator.is_drained, max_s)


def test_sessions_of_a_failed_home_spread_over_the_other_nodes():
    homes = assign_homes(build_experiment({"load": {"session_count": 4096}}), range(4096))
    moves = sorted(tuple(home.candidates[:2]) for home in homes)
    assert moves == sorted(permutations(range(4), 2))


def test_candidates_alternate_between_the_region_and_the_rest():
    table = {"cluster": {"node_count": 20}, "network": {"preset": "wan"}}
    spec = build_experiment(table | {"load": {"session_count": 4096}})
    homes, regions = assign_homes(spec, range(4096)), spec.list_address_regions()
    assert sorted(item for home in homes for item in home.sessions) == list(range(4096))
    assert len({home.node for home in homes}) == len(homes)
    for home in homes:
        is_near = [regions[node] == regions[20 + home.sessions[0]] for node in home.candidates]
        assert sorted(home.candidates) == list(range(20)) and is_near[0] and not all(is_near[1:3])


@pytest.mark.parametrize(
    "tables",
    [
        {"faults": [{"kind": "crash", "nodes": "leader", "window_s": [4, 12]}]},
        {"byzantine": [{"behavior": "censor", "nodes": "0-1", "sessions": list(range(0, 300, 3))}]},
        {"network": {"preset": "wan"}, "cluster": {"node_count": 7, "protocol": "simplex"}},
    ],
)
def test_simulated_load_of_many_sessions_is_acknowledged(tmp_path, tables):
    load = {"session_count": 300, "rate_per_s": 500, "read_fraction": 0.5, "key_count": 50}
    defaults = {"cluster": {"node_count": 7}, "advisor": {"kind": "none"}}
    run = run_and_check(tmp_path, duration_s=15, load=load, **(defaults | tables))
    assert run.metrics.acknowledged_count == run.metrics.offered_count
    assert {run.promises[name].status for name in ("agreement", "validity")} == {"pass"}


def test_separate_client_takes_a_home_during_a_long_wait_and_then_follows_the_leaders_again():
    network = ClientNetwork(session_count=1024)
    queue = network.attach_queue()
    queue.handle_reply(0, 0, LoadNotice(0, 100))
    network.execute_command(queue, b"k", b"0")
    network.drop_messages(lambda sender, destination, _: 4 in (sender, destination))
    put = add_command(queue, b"k", b"1")
    network.run_for(10)
    network.drop_messages(lambda *delivery: False)
    network.run_until(put.done)
    for expected_forwarding in (2, 0):
        network.transcript.clear()
        network.execute_command(queue, b"k", b"2")
        sends = [send for send in network.list_effects(Send, 4) if send.message.requests]
        assert sends[0].message.forwarding == expected_forwarding
        network.run_for(60)
        network.execute_command(queue, b"k", b"3")


@pytest.mark.parametrize("session", range(4))
def test_separate_client_among_many_meets_its_deadline_with_f_silent_homes(session):
    network = LimitedNetwork(13, session_count=1024)
    queue, address = network.attach_session(session), 13 + session
    queue.handle_reply(0, 0, LoadNotice(session, 1024))
    network.execute_command(queue, b"k", b"0")
    network.drop_messages(lambda sender, destination, _: address in (sender, destination))
    put = add_command(queue, b"k", b"1")
    network.run_for(8)
    (home,) = queue._router._routing.homes
    silent = set(home.candidates[:4])
    network.drop_messages(
        lambda sender, destination, _: sender == address and destination in silent
    )
    network.run_until(put.done, 85.5 - 8)


@pytest.mark.parametrize("table", ["faults", "byzantine"])
def test_wait_does_not_grow_with_the_number_of_faulty_candidates(tmp_path, table):
    tables = {
        "duration_s": 20,
        "drain_timeout_s": 200,
        "cluster": {"node_count": 100},
        "load": {"session_count": 256, "rate_per_s": 100},
        "advisor": {"kind": "none"},
    }
    (home,) = assign_homes(build_experiment(tables), range(256))
    entry = (
        {"kind": "crash", "window_s": [0, 1000]} if table == "faults" else {"behavior": "censor"}
    )
    entry["nodes"] = ",".join(map(str, home.candidates[:33]))
    run = run_and_check(tmp_path, **tables, **{table: [entry]})
    assert run.metrics.acknowledged_count == run.metrics.offered_count
    assert run.metrics.latency_p999_ms < 30_000  # 90 s if each candidate is tried
