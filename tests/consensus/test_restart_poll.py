import pytest
from msgspec.structs import replace

from gact.consensus.restart.abstention import MAX_DIRECT_NODE_COUNT
from gact.consensus.restart.poll import list_collectors
from gact.consensus.restart.query_limit import BURST_QUERY_COUNT
from gact.crypto.bitmaps import build_bitmap, list_nodes
from gact.replication.messages.restart import (
    Poll,
    PollAnswer,
    PollQuery,
    PollResult,
    RestartAnswer,
    RestartQuery,
)
from gact.replication.messages.rounds import Vote
from gact.replication.quorum.statements import build_poll_statement
from tests.support.scripted_network import Disk, ScriptedNetwork

NODE_COUNT = MAX_DIRECT_NODE_COUNT + 8
QUORUM = 27
RestartMessage = PollQuery | Poll | PollAnswer | PollResult | RestartQuery | RestartAnswer


@pytest.fixture
def network():
    network = ScriptedNetwork(NODE_COUNT)
    network.collectors = list_collectors(network.shared.schedule)
    network.others = [node for node in range(NODE_COUNT) if node not in network.collectors]
    return network


def has_open_query(network, node):
    return network.get_replica(node).restart.nonce is not None


def intercept_result(network, node):
    network.drop_messages(lambda sender, destination, message: isinstance(message, PollResult))
    network.start_node(node)
    network.run_until(lambda: network.list_sent(PollResult))
    return network.list_sent(PollResult)[0]


def sign_result(network, result, signers_by_view, claimed_view_offset=0):
    scheme = network.shared.scheme
    root, cluster_id = network.list_sent(Poll)[0].root, network.shared.config.cluster_id
    signature = scheme.aggregate(
        scheme.get_signer(signer).sign_share(build_poll_statement(cluster_id, root, view))
        for view, signers in signers_by_view
        for signer in signers
    )
    groups = tuple(
        (view + claimed_view_offset, build_bitmap(signers, NODE_COUNT))
        for view, signers in signers_by_view
    )
    return replace(result, groups=groups, signature=signature)


def test_restart_of_all_nodes_takes_a_linear_number_of_messages(network):
    network.run_to_round(2)
    for node in range(NODE_COUNT):
        network.start_node(node)
    network.transcript.clear()
    network.run_until_commits(2, timeout_s=8)
    assert len(network.list_sent(RestartMessage)) <= 5 * NODE_COUNT
    assert not network.list_sent(RestartQuery)
    assert min(vote.round for vote in network.list_sent(Vote)) == 9


@pytest.mark.parametrize(("is_in_qc", "hold_round"), [(False, 12), (True, 16)])
def test_rolled_back_node_learns_the_view_from_the_result(network, is_in_qc, hold_round):
    nodes = [node for node in network.others if node != network.get_leader(2)]
    node = nodes[0 if is_in_qc else -1]
    network.run_to_round(6)
    network.disks[node] = Disk()
    network.drop_messages(
        lambda sender, destination, message: destination == node and type(message) is not PollResult
    )
    network.start_node(node)
    network.run_for(0.2)
    assert network.get_replica(node).restart.is_rolled_back == is_in_qc  # it then polls again
    network.run_until(lambda: not has_open_query(network, node))
    assert not network.list_sent(RestartQuery)
    assert network.get_replica(node).restart.hold_round == hold_round


def test_late_result_counts_from_the_view_of_its_answers(network):
    node = network.others[0]
    result = intercept_result(network, node)
    network.run_to_round(5)
    network.deliver(network.collectors[0], node, result)
    assert network.get_replica(node).restart.hold_round == 8


@pytest.mark.parametrize("views", [(0, 1), (1, 0)])
def test_abstention_counts_from_the_highest_view_of_the_answers(network, views):
    node = network.others[0]
    result = intercept_result(network, node)
    signers_by_view = list(zip(views, ([0], range(1, QUORUM)), strict=True))
    network.deliver(network.collectors[0], node, sign_result(network, result, signers_by_view))
    assert network.get_replica(node).restart.hold_round == 8


def test_result_for_an_earlier_nonce_does_not_count(network):
    node = network.others[0]
    result = intercept_result(network, node)
    network.start_node(node)
    network.deliver(network.collectors[0], node, result)
    assert has_open_query(network, node)


@pytest.mark.parametrize(
    ("signers_by_view", "claimed_view_offset", "is_valid"),
    [
        ([(1, range(QUORUM))], 0, True),
        ([(1, range(QUORUM - 1))], 0, False),
        ([(0, range(QUORUM - 1)), (1, range(QUORUM - 1))], 0, False),
        ([(2, range(QUORUM))], 0, False),  # the certificates enter view 1
        ([(2, range(QUORUM))], -1, False),
    ],
)
def test_result_needs_a_quorum_in_views_that_its_certificates_cover(
    network, signers_by_view, claimed_view_offset, is_valid
):
    node = network.others[0]
    result = intercept_result(network, node)
    forged = sign_result(network, result, signers_by_view, claimed_view_offset)
    network.deliver(network.collectors[0], node, forged)
    assert has_open_query(network, node) != is_valid


def test_nodes_without_their_disks_do_not_answer(network):
    lost_nodes = network.others[: NODE_COUNT - QUORUM + 1]
    for node in lost_nodes:
        network.disks[node] = Disk("empty")
        network.start_node(node)
    network.run_for(3)
    assert network.list_sent(PollAnswer)
    assert all(has_open_query(network, node) for node in lost_nodes)


@pytest.mark.parametrize("field", ["share", "view"])
def test_invalid_answer_does_not_block_a_poll(network, field):
    collector, node, forger = network.collectors[0], *network.others[:2]
    network.drop_messages(lambda sender, destination, message: sender == forger)
    network.start_node(node)
    network.run_until(lambda: network.list_sent(Poll, collector))
    poll, view = network.list_sent(Poll, collector)[0], 99 if field == "view" else 1
    statement = build_poll_statement(network.shared.config.cluster_id, poll.root, 99)
    share = network.shared.scheme.get_signer(forger).sign_share(statement)
    network.deliver(forger, collector, PollAnswer(poll.root, view, poll.certificates, share, b""))
    network.run_for(0.2)
    (result,) = network.list_sent(PollResult, collector)
    assert all(forger not in list_nodes(bitmap) for _, bitmap in result.groups)
    assert network.list_trace_events("node_banned", collector) == [forger] * (field == "share")
    assert not has_open_query(network, node)


def test_node_asks_its_peers_if_all_collectors_are_down(network):
    for collector in network.collectors:
        network.stop_node(collector)
    node = network.others[0]
    network.start_node(node)
    network.run_until(lambda: not has_open_query(network, node), timeout_s=15)
    assert not network.list_sent(PollResult)


def test_only_collectors_poll(network):
    first, second = network.others[:2]
    network.deliver(first, second, PollQuery(b"nonce"))
    network.deliver(first, second, Poll(bytes(32), network.get_replica(first).entry.certificates))
    network.run_for(1)
    assert not network.list_sent(Poll | PollAnswer)


def test_query_rate_is_limited_for_each_member():
    network = ScriptedNetwork()
    for _ in range(2):
        for sender in [1] * 100 + [2]:
            network.deliver(sender, 0, RestartQuery(bytes([sender])))
        network.run_for(1)
    nonces = [answer.nonce[0] for answer in network.list_sent(RestartAnswer)]
    assert (nonces.count(1), nonces.count(2)) == (BURST_QUERY_COUNT + 8, 2)
