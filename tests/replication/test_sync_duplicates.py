"""A catch-up limits the copies of a block, and replaces sources that fail, stall or lie."""

from collections import Counter

import pytest
from msgspec.structs import replace

from gact.replication.messages.sync import ChunkResponse, SyncResponse
from tests.replication.test_sync_under_load import STEP_S, IngressLink
from tests.support.scripted_network import SECOND, ScriptedNetwork

DEADLINE_S = 75.6  # the progress deadline with four faulty leaders


def build_halted_network(node_count=13):
    """The quorum needs node 0, which is stopped and lacks three blocks of 1 MB."""
    network = ScriptedNetwork(node_count, snapshot_interval_bytes=12 << 20)
    network.run_until_commits(3)
    network.stop_node(0)
    for _ in range(3):
        network.submit_requests(network.build_request(command_count=1, value=bytes(1_000_000)))
        network.run_until_commits(3)
    network.run_until_commits(10)
    for node in range(2, 2 + (node_count - 1) // 3):
        network.stop_node(node)
    network.run_for(1)
    return network


def count_sent_bytes(network):
    range_bytes = sum(len(response.chunk) for response in network.list_sent(ChunkResponse))
    return range_bytes + sum(response.size_bytes for response in network.list_sent(SyncResponse))


def test_cluster_commits_when_it_needs_a_node_that_lags_behind_an_idle_slow_link():
    network = build_halted_network()
    link, target_height = IngressLink(network, mbit_per_s=1), network.get_height(1) + 2
    network.start_node(0)
    deadline_us = network.now_us + DEADLINE_S * SECOND
    while network.get_height(0) < target_height:
        assert network.now_us < deadline_us, f"node 0 is at height {network.get_height(0)}"
        link.run_step()


@pytest.mark.parametrize("mbit_per_s", [0.38, 0.4, 0.41])
def test_cluster_commits_when_a_lagging_node_needs_20_s_for_each_of_three_blocks(mbit_per_s):
    network = build_halted_network()
    link, height = IngressLink(network, mbit_per_s), network.get_height(1)
    network.start_node(0)
    for _ in range(round(DEADLINE_S / STEP_S)):
        link.run_step()
    assert network.get_height(1) > height
    assert count_sent_bytes(network) < 3_750_000


def test_catch_up_uses_other_sources_if_a_link_stays_cut_beside_f_stopped_nodes():
    for source in (1, 3):
        network = build_halted_network(node_count=4)
        network.drop_messages(lambda _, __, message: type(message) in (SyncResponse, ChunkResponse))
        network.start_node(0)
        network.run_for(15)
        target_height = network.get_height(1)
        link = {0, source}
        network.drop_messages(lambda sender, receiver, _, link=link: {sender, receiver} == link)
        network.run_for(40)
        assert network.get_height(0) >= target_height


@pytest.mark.parametrize("empty_block_count", [2, 20], ids=["short-gap", "long-gap"])
@pytest.mark.parametrize(("stopped_nodes", "max_bytes"), [((2, 3), 1_050_000), ((), 1_250_000)])
def test_large_block_crosses_a_slow_link_once(empty_block_count, stopped_nodes, max_bytes):
    network = ScriptedNetwork(7, snapshot_interval_bytes=12 << 20)
    network.run_until_commits(3)
    network.stop_node(0)
    network.submit_requests(network.build_request(command_count=1, value=bytes(1_000_000)))
    network.run_until_commits(1 + empty_block_count)
    for node in stopped_nodes:
        network.stop_node(node)
    network.run_for(0.1)
    link, target_height = IngressLink(network, mbit_per_s=1), network.get_height(1)
    network.start_node(0)
    for _ in range(round(50 / STEP_S)):  # one copy takes 8 s
        link.run_step()
    assert network.get_height(0) >= target_height
    assert count_sent_bytes(network) < max_bytes


def corrupt_range(response):
    return [replace(response, chunk=bytes(len(response.chunk)))]


FAULTS = {
    "withholds": lambda response, count: [],
    "refuses": lambda response, count: [replace(response, chunk=b"", total_bytes=0)],
    "stops": lambda response, count: [response] if count < 2 else [],
    "corrupts": lambda response, count: corrupt_range(response),
    "corrupts-and-stops": lambda response, count: corrupt_range(response) if count < 2 else [],
    "truncates": lambda response, count: [replace(response, chunk=response.chunk[:1])],
    "claims-a-terabyte": lambda response, count: [replace(response, total_bytes=1 << 40)],
    "claims-one-byte": lambda response, count: [replace(response, chunk=b"x", total_bytes=1)],
}


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize(("delay_us", "timeout_s"), [(1_000, 10), (100_000, 25)])
def test_sources_that_list_blocks_and_do_not_deliver_them_are_replaced(fault, delay_us, timeout_s):
    """The first f sources that are asked for a range are faulty."""
    network, counts = build_halted_network(), Counter()

    def forge_range(sender, destination, message):
        if type(message) is ChunkResponse and len({*counts, sender}) <= network.config.f:
            counts[sender] += 1
            return FAULTS[fault](message, counts[sender])
        return [message]

    for node in range(network.config.node_count):
        if node not in network.nodes:
            network.start_node(node)
    network.intercept, network.delay_us = forge_range, delay_us
    target_height = network.get_height(1)
    network.run_until(lambda: network.get_height(0) >= target_height, timeout_s)
    assert len(counts) == network.config.f
    assert not network.has_fork()


def test_source_that_sends_each_range_just_in_time_loses_its_block():
    network, held = build_halted_network(), []

    def hold_range(sender, destination, message):
        is_held = type(message) is ChunkResponse and (not held or sender == held[0][0])
        held.extend([(sender, destination, message)] * is_held)
        return is_held

    network.drop_messages(hold_range)
    network.start_node(0)
    target_height, index = network.get_height(1), 0
    for _ in range(20):
        network.run_for(0.24)
        if index < len(held):
            network.deliver(*held[index])
            index += 1
    assert index
    assert network.get_height(0) >= target_height


@pytest.mark.parametrize("outage_s", [5, 20, 200])
def test_catch_up_resumes_after_the_responses_of_all_sources_were_lost(outage_s):
    network = build_halted_network()
    network.drop_messages(lambda _, __, message: type(message) in (SyncResponse, ChunkResponse))
    network.start_node(0)
    network.run_for(outage_s)
    target_height = network.get_height(1)
    assert network.get_height(0) < target_height
    network.drop_messages(lambda *_: False)
    network.run_for(15)
    assert network.get_height(0) >= target_height
