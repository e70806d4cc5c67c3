from itertools import combinations

import pytest
from msgspec.structs import replace

from gact.core.config import ClusterConfig
from gact.core.effects import Persist
from gact.crypto.bitmaps import count_nodes
from gact.node.node import Node
from gact.replication.messages.blocks import Certificates, Proposal
from gact.replication.messages.rounds import Timeout, Vote
from gact.replication.shared import SharedWork
from tests.support.mutations import list_mutations
from tests.support.scripted_network import Disk, ScriptedLogic, ScriptedNetwork


def start_observer(network):
    node = Node(0, ScriptedLogic(network.shared), network.scheme.get_signer(0))
    node.start(0, Disk().recover_synced(), None)
    return node


@pytest.fixture(scope="module")
def network():
    """A history with an endorsed QC and a TC."""
    network = ScriptedNetwork(7)
    network.set_parameters(nominee=network.get_leader(3))
    network.run_to_round(6)
    network.stop_node(network.get_leader(3))
    network.run_to_round(14)
    return network


@pytest.mark.parametrize("node_count", range(4, 10))
def test_quorum_is_the_smallest_size_whose_intersections_hold_a_correct_node(node_count):
    for f in range((node_count - 1) // 3 + 1):
        config = ClusterConfig(cluster_id=b"", seed=0, node_count=node_count, f=f, session_count=1)
        expected = next(
            size
            for size in range(1, node_count + 1)
            if all(
                len(set(range(size)) & set(other)) > f
                for other in combinations(range(node_count), size)
            )
        )
        assert 2 * f + 1 <= config.quorum == expected <= node_count - f


@pytest.mark.parametrize("kind", ["endorsed-qc", "tc"])
def test_each_changed_certificate_field_is_refused_with_a_warm_cache(network, kind):
    certificates = next(
        sent
        for sent in network.list_sent(Certificates)
        if (sent.entry_tc if kind == "tc" else any(sent.high_qc.endorsers))
    )
    assert network.shared.verifier.check_certificates(certificates)
    observer = start_observer(network)
    mutations = list_mutations(certificates)
    assert len(mutations) > 40
    for mutation in mutations:
        assert observer.handle_message(1, 1, mutation) == []
        assert observer.get_status().round == 1
    observer.handle_message(1, 1, certificates)
    assert observer.get_status().round > 1


def test_each_changed_header_field_is_refused_with_a_warm_cache(network):
    header = next(sent.header for sent in network.list_sent(Proposal) if sent.header.entry_tc)
    observer = start_observer(network)
    for mutation in list_mutations(header):
        assert observer.handle_message(1, header.proposer, mutation) == []
    assert observer.handle_message(1, header.proposer, header)


def test_certificate_of_another_cluster_is_refused(network):
    other = SharedWork(replace(network.config, cluster_id=b"d" * 32), network.scheme)
    qc = network.list_sent(Certificates)[-1].high_qc
    assert network.shared.verifier.is_valid_qc(qc)
    assert not other.verifier.is_valid_qc(qc)


def test_repeated_votes_and_timeouts_count_once():
    network = ScriptedNetwork(10)
    repeated_types = set()

    def repeat_shares(sender, destination, message):
        repeated_types.add(type(message))
        return [message, message]

    network.intercept = repeat_shares
    network.stop_node(network.get_leader(2))
    network.run_to_round(11)
    assert {Vote, Timeout} <= repeated_types
    header = next(sent.header for sent in network.list_sent(Proposal) if sent.header.entry_tc)
    assert count_nodes(header.parent_qc.voters) == network.config.quorum == 7
    assert sum(count_nodes(bitmap) for _, bitmap in header.entry_tc.groups) == 7

    leader = network.get_leader(3)
    for node in [node for node in network.nodes if node != leader][:3]:
        network.stop_node(node)
    network.run_for(1)
    round_number = network.nodes[leader].get_status().round
    network.run_for(20)
    assert network.nodes[leader].get_status().round == round_number
    persist_count = len(network.list_effects(Persist))
    network.run_for(20)
    assert len(network.list_effects(Persist)) == persist_count
