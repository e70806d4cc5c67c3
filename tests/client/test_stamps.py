"""Requests state when they were made, and blocks how long their commands waited."""

import pytest
from msgspec import msgpack
from msgspec.structs import astuple, replace

from gact.client.round_clock import IDLE_ROUND_COUNT, RoundClock
from gact.core.stamps import MAX_STAMP, NO_STAMP, STAMP_STEP_COUNT
from gact.crypto.hashing import hash_fields
from gact.replication.effects import Commit
from gact.replication.messages.clients import Submit
from gact.state.commands import Request
from tests.support.client_network import ClientNetwork, LoadNetwork


def list_waits(network):
    """Return the rounds between each stamped request and its block."""
    return [
        commit.proposal.header.round - request.stamp / STAMP_STEP_COUNT
        for commit in network.list_effects(Commit, 0)
        for request in commit.proposal.requests
        if request.stamp != NO_STAMP
    ]


def test_stamp_advances_at_the_measured_round_duration_until_the_client_is_idle():
    clock = RoundClock(400_000)
    assert clock.compute_stamp(5) == NO_STAMP
    for round_number in (10, 11, 12):
        clock.record_certificate(800_000 * round_number, round_number)
    clock.record_certificate(800_000 * 12 + 100, 11)
    assert clock.compute_stamp(800_000 * 14 + 400_000) == 14.5 * STAMP_STEP_COUNT
    assert clock.compute_stamp(800_000 * (12 + IDLE_ROUND_COUNT)) == NO_STAMP


def test_commands_wait_at_most_about_a_round_under_correct_leaders(tmp_path):
    network = LoadNetwork(tmp_path, 8)
    network.drain_load()
    waits = list_waits(network)
    assert len(waits) > 100 and 0 <= min(waits) <= max(waits) <= 1.25


def test_wait_includes_the_rounds_in_which_no_leader_took_the_commands(tmp_path):
    network = LoadNetwork(tmp_path, 8)
    network.run_for(3)
    network.drop_messages(lambda sender, destination, message: isinstance(message, Submit))
    network.run_for(2)
    network.drop_messages(lambda *delivery: False)
    network.drain_load()
    assert 5 <= max(list_waits(network)) <= 10


def test_future_stamp_is_no_negative_wait_and_changes_no_other_session():
    network = ClientNetwork(session_count=3)
    network.run_for(1)
    for session, stamp in enumerate((MAX_STAMP, 1, NO_STAMP)):
        request = replace(network.build_request(session), stamp=stamp)
        network.submit_requests(network.sign_request(request))
    network.run_until(lambda: network.get_replica(0).tree.committed.header.command_count, 3)
    block = network.get_replica(0).tree.committed
    network.run_for(3)
    headers = network.list_committed_headers(0)
    assert [header for header in headers if header.command_count] == [block.header]
    assert block.round > 1 and block.wait_counts[:2] == ((2, 2, 0), (0, 2, 0))


@pytest.mark.parametrize(("stamp", "is_signed"), [(7, False), (-1, True), (MAX_STAMP + 1, True)])
def test_altered_or_illegal_stamp_is_not_committed(stamp, is_signed):
    network = ClientNetwork()
    request = replace(network.build_request(), stamp=stamp)
    network.submit_requests(network.sign_request(request) if is_signed else request)
    network.run_for(3)
    assert network.list_committed_requests() == []


def test_request_that_was_stored_without_a_stamp_keeps_its_digest():
    fields = astuple(ClientNetwork().build_request())[:6]
    stored = msgpack.decode(msgpack.encode(fields), type=Request)
    assert (stored.stamp, stored.digest) == (NO_STAMP, hash_fields("run", *fields[:5]))
