"""A gap of a few rounds takes one query, and only unanswered ones lead to a download."""

import pytest
from msgspec.structs import replace

from gact.core.effects import Send
from gact.replication.messages.sync import SyncQuery, SyncResponse
from tests.support.scripted_network import ScriptedNetwork


def build_lagging_network(round_count):
    """Return a network and a node that has just missed the messages of `round_count` rounds."""
    network = ScriptedNetwork(13)
    lagging = network.get_leader(7)
    network.run_to_round(3)
    network.drop_messages(lambda sender, destination, _: lagging in (sender, destination))
    network.run_until(lambda: network.get_height(network.get_leader(1)) >= 1 + round_count)
    network.drop_messages(lambda *_: False)
    network.transcript.clear()
    return network, lagging


def list_queries(network, node):
    return [
        (time_us, effect.message)
        for time_us, sender, effect in network.transcript
        if sender == node and type(effect) is Send and type(effect.message) is SyncQuery
    ]


def run_until_caught_up(network, node):
    height = network.get_height(network.get_leader(1))
    network.run_until(lambda: network.get_height(node) >= height, timeout_s=3)


@pytest.mark.parametrize(("round_count", "is_download"), [(3, False), (12, True)])
def test_only_a_long_gap_starts_a_download(round_count, is_download):
    network, lagging = build_lagging_network(round_count)
    run_until_caught_up(network, lagging)
    queries = [query for _, query in list_queries(network, lagging)]
    assert [bool(query.query_id) for query in queries] == [is_download]  # a download numbers them


def test_unanswered_query_starts_a_download_that_asks_two_sources():
    network, lagging = build_lagging_network(3)
    network.drop_messages(
        lambda _, __, message: type(message) is SyncResponse and not message.query_id
    )
    run_until_caught_up(network, lagging)
    queries = list_queries(network, lagging)
    assert [(time_us - queries[0][0]) // 1000 for time_us, _ in queries] == [0, 250, 250]
    assert [bool(query.query_id) for _, query in queries] == [False, True, True]


def test_refused_query_starts_a_download_at_once():
    network, lagging = build_lagging_network(3)
    network.intercept = lambda _, __, message: [
        replace(message, proposals=())
        if type(message) is SyncResponse and not message.query_id
        else message
    ]
    run_until_caught_up(network, lagging)
    assert [time_us for time_us, _ in list_queries(network, lagging)][1:] == [
        list_queries(network, lagging)[0][0] + 2 * network.delay_us
    ]
