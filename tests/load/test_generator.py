import tracemalloc
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from gact.core.effects import Send
from gact.evidence.clients import get_evidence_path, read_client_evidence
from gact.load.catalog import RequestCatalog
from gact.load.outcomes import read_request_outcomes
from gact.load.window import WINDOW_REQUEST_COUNT
from gact.replication.messages.clients import Acknowledgement, Refusal, Submit
from gact.runtime.sim.experiment import SimRun
from gact.state.heads import iterate_heads
from tests.runtime.sim.runs import build_spec
from tests.support.client_network import LoadNetwork, run_load_with_expiry


def test_every_request_is_answered_within_three_rounds(tmp_path):
    network = LoadNetwork(tmp_path, 6, read_fraction=1)
    network.drain_load()
    outcomes = read_request_outcomes(tmp_path, network.spec)
    latencies_us = outcomes.acknowledged_us - outcomes.first_scheduled_us
    assert outcomes.command_count.sum() == len(network.list_committed_commands()) > 2800
    assert latencies_us.min() > 400_000 and latencies_us.max() < 920_000
    sessions = read_client_evidence(tmp_path, network.spec.load.session_count).sessions
    answered_us = [
        table["time_us"].repeat(table["last_sequence"] - table["first_sequence"] + 1)
        for table in (session.results for session in sessions)
    ]
    delays_us = np.concatenate(answered_us) - outcomes.acknowledged_us
    assert delays_us == pytest.approx(400_000, abs=10_000)
    assert network.list_sent(Refusal) == []


def test_backlog_drains_in_full_blocks_from_a_bounded_window(tmp_path):
    settings = {"mempool_bytes": 300_000, "max_run_bytes": 100_000}
    network = LoadNetwork(tmp_path, 40, settings=settings)
    network.set_parameters(batch_limit=1000)
    network.run_outage(30)
    network.drain_load()
    counts = [header.command_count for header in network.list_committed_headers(0)]
    full_indexes = np.flatnonzero(np.array(counts) > 900)
    assert len(full_indexes) == full_indexes[-1] - full_indexes[0] + 1 >= 15
    assert (read_request_outcomes(tmp_path, network.spec).acknowledged_us > 0).all()
    submits = network.list_sent(Submit)
    assert (
        max(sum(request.size_bytes for request in submit.requests) for submit in submits) < 150_000
    )


def test_unsent_requests_expire_and_sent_requests_can_be_rebuilt(tmp_path):
    network = run_load_with_expiry(tmp_path)
    outcomes = read_request_outcomes(tmp_path, network.spec)
    is_expired = outcomes.sequence == 0
    assert 0.3 < is_expired.mean() < 0.8
    assert ((outcomes.acknowledged_us < 0) == is_expired).all()
    requests = sorted(network.list_committed_requests(), key=lambda request: request.session)
    assert [request.command_count for request in requests] == outcomes.command_count[
        ~is_expired
    ].tolist()
    catalog = RequestCatalog(tmp_path, network.spec)
    assert all(
        catalog.get_commands(r.session, r.sequence) == r.commands for r in reversed(requests)
    )
    with pytest.raises(KeyError):
        catalog.get_commands(requests[-1].session, requests[-1].sequence + 1)


def test_truncated_evidence_is_incomplete(tmp_path):
    LoadNetwork(tmp_path, 1).drain_load()
    assert read_client_evidence(tmp_path, 2).is_complete
    path = get_evidence_path(tmp_path)
    path.write_bytes(path.read_bytes()[:-1])
    assert not read_client_evidence(tmp_path, 2).is_complete


def test_window_bounds_the_signatures_that_a_new_leader_checks(tmp_path):
    network = LoadNetwork(tmp_path, 10, run_interval_ms=1)
    network.run_outage(10)
    network.drain_load()
    request_counts = Counter()  # a backlog is sent as several submits at one instant
    for time_us, sender, effect in network.transcript:
        if isinstance(effect, Send) and isinstance(effect.message, Submit):
            request_counts[time_us, sender, effect.destination] += len(effect.message.requests)
    largest_count = max(request_counts.values())
    assert len(network.list_committed_requests()) > 2 * WINDOW_REQUEST_COUNT
    assert largest_count == pytest.approx(WINDOW_REQUEST_COUNT / 2, rel=0.05)


def test_session_cannot_join_the_reply_group_with_a_guessed_number(tmp_path):
    network = LoadNetwork(tmp_path, 4, session_count=3)
    network.intercept = lambda sender, destination, message: [
        replace(message, group=1) if sender == 4 else message
    ]
    network.drain_load()
    replies = [send.message for send in network.list_effects(Send) if send.destination == 4]
    heads = [iterate_heads(item.heads) for item in replies if type(item) is Acknowledgement]
    assert {session for items in heads for session, _ in items} == {0}


def test_short_request_interval_takes_little_memory_in_the_simulator(tmp_path):
    spec = build_spec(duration_s=2, load={"run_interval_ms": 1})
    with SimRun(spec, tmp_path) as run:
        run.simulation.run_until(100_000)  # loads the kernels
        tracemalloc.start()
        try:
            run.simulation.run_until(1_100_000)
            assert tracemalloc.get_traced_memory()[1] < 100 << 20
        finally:
            tracemalloc.stop()
