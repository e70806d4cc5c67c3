import pytest

from gact.crypto.bitmaps import build_bitmap
from gact.replication.messages.blocks import Certificates, QuorumCertificate
from tests.support.scripted_network import ScriptedNetwork


def get_proposers(network, node=0):
    return {header.round: header.proposer for header in network.list_committed_headers(node)}


def test_each_order_rotates_through_all_nodes():
    network = ScriptedNetwork(12)
    assert {network.get_leader(view) for view in range(4, 52, 4)} == set(range(12))
    assert {network.get_leader(view) for view in range(1, 16) if view % 4} == set(range(12))


@pytest.mark.parametrize(("endorser_count", "is_advised"), [(5, False), (10, True)])
def test_nominee_needs_more_than_half_of_the_nodes(endorser_count, is_advised):
    network = ScriptedNetwork(10)
    nominee, leader = network.get_leader(5), network.get_leader(1)
    endorsers = [leader, *(node for node in range(10) if node != leader)][:endorser_count]
    network.set_parameters(endorsers, nominee=nominee)
    network.run_to_round(11)
    assert network.list_committed_headers(0)[3].nominee == nominee
    expected = nominee if is_advised else network.get_leader(2)
    assert [get_proposers(network)[number] for number in range(5, 9)] == [expected] * 4
    assert not network.list_trace_events("view_change")


def test_reserved_view_and_self_nomination_follow_the_baseline():
    network = ScriptedNetwork(10)
    nominee = next(n for n in range(10) if n not in map(network.get_leader, range(1, 6)))
    network.set_parameters(nominee=nominee)
    network.run_to_round(20)
    leaders = [get_proposers(network)[4 * view - 3] for view in range(2, 6)]
    assert leaders == [nominee, network.get_leader(3), network.get_leader(4), nominee]


def test_baseline_leader_follows_a_failed_advised_view():
    network = ScriptedNetwork(7)
    nominee = network.get_leader(6)
    network.stop_node(nominee)
    network.set_parameters(nominee=nominee)
    network.run_to_round(12)
    assert set(network.list_trace_events("view_change")) == {2}
    assert get_proposers(network, network.get_leader(1))[9] == network.get_leader(3)


@pytest.mark.parametrize("is_split", [False, True])
@pytest.mark.parametrize("role", ["leader", "nominee", "all"])
def test_commits_continue_after_a_crash_at_each_step_of_an_advised_handover(role, is_split):
    crash_rounds = set()
    for step_count in range(0, 90, 2):
        network = ScriptedNetwork()
        leader, nominee = network.get_leader(1), network.get_leader(3)
        network.set_parameters(nominee=nominee)
        if is_split:
            network.set_parameters([0, 1], nominee=network.get_leader(5))
        network.run_for(1.1)
        length = len(network.transcript) + step_count
        network.run_until(lambda network=network, length=length: len(network.transcript) >= length)
        crash_rounds.add(network.nodes[nominee].get_status().round)
        for node in {"leader": [leader], "nominee": [nominee], "all": range(4)}[role]:
            network.start_node(node)
        network.run_until_commits(4, timeout_s=10)
        assert not network.has_fork()
    assert {3, 4, 5, 6} <= crash_rounds


@pytest.mark.parametrize("node_count", [4, 7, 12, 150])
@pytest.mark.parametrize("is_advised", [False, True])
def test_byzantine_voters_cannot_change_whether_a_view_is_advised(node_count, is_advised):
    network = ScriptedNetwork(node_count)
    config, leader = network.config, network.get_leader(3 if is_advised else 2)
    # The f Byzantine voters do the opposite of the correct ones.
    endorsers = range(config.f, config.quorum) if is_advised else range(config.f)
    bitmaps = [build_bitmap(nodes, node_count) for nodes in (range(config.quorum), endorsers)]
    for round_number in (5, 6, 7):
        qc = QuorumCertificate(round_number, bytes(32), leader, *bitmaps, b"")
        entry = network.shared.verifier.get_entry(Certificates(qc, None))
        assert (entry.leader, entry.is_advised) == (leader, is_advised)


@pytest.mark.parametrize(
    ("attempt", "views", "distant_nodes"),
    [
        (0, range(6, 9), ()),
        (1, range(9, 15), ()),
        (2, range(14, 18), range(13, 17)),
        (3, range(6, 10), range(17, 21)),
    ],
)
def test_collectors_of_each_attempt(attempt, views, distant_nodes):
    network = ScriptedNetwork(40)
    expected = {*map(network.get_leader, views), *distant_nodes}
    assert set(network.shared.schedule.list_collectors(5, attempt)) == expected


def test_near_collectors_lead_the_next_twelve_views():
    network = ScriptedNetwork(40)
    leaders = set(map(network.get_leader, range(6, 18)))
    expected = tuple(int(node in leaders) for node in range(40))
    assert network.shared.mark_nodes(network.shared.schedule.list_near_collectors(5)) == expected


def test_order_depends_on_the_seed():
    orders = {tuple(map(ScriptedNetwork(12, seed=seed).get_leader, range(12))) for seed in (1, 2)}
    assert len(orders) == 2
