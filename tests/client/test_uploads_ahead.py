"""The connections to an advised leader are as warm at the start of its view as a baseline one's."""

import pytest
from msgspec.structs import replace

from gact.client.pacing import MAX_SUBMIT_BYTES
from gact.core.effects import Send
from gact.replication.messages.clients import Acknowledgement, ReadResults, Redirect, Submit
from tests.support.client_network import LoadNetwork

NODE_COUNT = 7


def run_load(run_directory, redirect_nominee=None):
    """Return the network, whose guards nominate a node that is no baseline leader yet."""
    settings = {"congestion_control": "bbr", "max_round_trip_us": 200_000}
    network = LoadNetwork(run_directory, 6, NODE_COUNT, settings, command_size_bytes=4000)
    nominee = min(set(range(NODE_COUNT)) - set(map(network.get_leader, range(1, 5))))
    network.set_parameters(nominee=nominee)
    if redirect_nominee is not None:
        network.intercept = lambda sender, destination, message: [
            replace(message, nominee=redirect_nominee) if type(message) is Redirect else message
        ]
    network.drain_load()
    return network, nominee


def count_uploaded_bytes(network, node, view):
    return sum(
        len(request.commands.values)
        for send in network.list_effects(Send)
        if type(send.message) is Submit and (send.destination, send.message.view) == (node, view)
        for request in send.message.requests
    )


def test_nominee_gets_the_same_uploads_as_the_next_baseline_leader(tmp_path):
    network, nominee = run_load(tmp_path)
    size_bytes = count_uploaded_bytes(network, network.get_leader(4), view=3)
    assert count_uploaded_bytes(network, nominee, view=3) == size_bytes > 4 * MAX_SUBMIT_BYTES


@pytest.mark.parametrize("nominee", [-5, NODE_COUNT, 1 << 63])
def test_false_nominee_leaves_the_baseline_leader_its_uploads(tmp_path, nominee):
    network, _ = run_load(tmp_path, nominee)
    assert count_uploaded_bytes(network, network.get_leader(3), 2) > 4 * MAX_SUBMIT_BYTES


def test_node_that_only_gets_uploads_ahead_sends_no_proofs(tmp_path):
    network, _ = run_load(tmp_path)
    leaders = {header.proposer for header in network.list_committed_headers(0)}
    skipped_nodes = {network.get_leader(view) for view in (2, 3)} - leaders
    assert skipped_nodes
    for node in skipped_nodes:
        assert not network.list_sent(Acknowledgement | ReadResults, node)
