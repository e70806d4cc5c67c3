"""A view that abstaining nodes keep from getting a QC ends without a timeout."""

import pytest

from gact.replication.messages.rounds import (
    ABSTENTION_GROUP,
    SIGNAL_GROUP,
    AbstentionNotice,
    SignalCertificate,
    Timeout,
    Vote,
)
from gact.replication.quorum.statements import build_abstention_statement, sign_statement
from tests.replication.builders import VERIFIER, build_tc
from tests.support.scripted_network import ScriptedNetwork


def list_followers(network, views=(1, 2, 3)):
    return sorted(set(network.nodes) - set(map(network.get_leader, views)))


def send_false_notice(network, sender, destinations):
    entry = network.get_replica(sender).entry
    statement = build_abstention_statement(network.config.cluster_id, entry.view)
    signatures = sign_statement(network.scheme.get_signer(sender), statement)
    notice = AbstentionNotice(entry.view, entry.certificates, *signatures)
    for destination in destinations:
        network.deliver(sender, destination, notice)


@pytest.mark.parametrize(("restart_count", "expected_views"), [(2, []), (3, [1, 2])])
def test_views_end_at_once_exactly_if_the_others_are_no_quorum(restart_count, expected_views):
    network = ScriptedNetwork(7)
    network.run_to_round(2)
    for node in list_followers(network)[:restart_count]:
        network.start_node(node)
    duration_s = network.run_to_round(9)
    assert sorted(set(network.list_trace_events("view_change"))) == expected_views
    assert (duration_s < 0.05) == bool(expected_views)
    assert network.run_until_commits() < 1


def test_abstaining_leader_ends_its_view_alone():
    network = ScriptedNetwork(7)
    network.run_to_round(2)
    network.start_node(network.get_leader(2))
    network.run_to_round(5)
    assert network.run_to_round(9) < 0.02
    assert network.list_trace_events("abstained") == [1, 2]


@pytest.mark.parametrize("node_count", [4, 6, 7, 13])
def test_false_notices_of_f_nodes_end_no_view(node_count):
    network = ScriptedNetwork(node_count)
    liars = list_followers(network)[: network.config.f]
    for round_number in range(2, 13):
        network.run_to_round(round_number)
        for liar in liars:
            send_false_notice(network, liar, network.nodes)
    assert not network.list_sent(Timeout | SignalCertificate)


def fail_last_abstained_view(network):
    """Restart a follower, and let view 2 fail by its timeout. Return the followers."""
    restarted, *others = list_followers(network, views=range(1, 5))
    network.run_to_round(2)
    network.start_node(restarted)
    network.drop_messages(lambda _, __, message: type(message) is Vote and message.round == 6)
    network.run_to_round(9)
    return restarted, *others


def test_extended_notice_alone_ends_no_view_and_keeps_its_vote():
    network = ScriptedNetwork(10)
    _, *others = fail_last_abstained_view(network)
    for node in others[: network.config.f]:
        network.stop_node(node)
    network.run_to_round(13)
    assert network.list_trace_events("notice_extended") == [3]
    assert set(network.list_trace_events("view_change")) == {2}


def test_false_notices_end_only_one_view_after_an_abstention():
    network = ScriptedNetwork(10)
    _, *others = fail_last_abstained_view(network)
    for round_number in (9, 13, 14, 15, 16):
        network.run_to_round(round_number)
        for liar in others[: network.config.f]:
            send_false_notice(network, liar, network.nodes)
    network.run_to_round(17)
    assert set(network.list_trace_events("view_change")) == {2, 3}


def test_notice_still_counts_after_its_sender_has_timed_out():
    network = ScriptedNetwork(7)
    network.set_parameters(timeout_ms=6000)
    dead, abstaining, second_dead, early = list_followers(network)
    network.set_parameters([abstaining], timeout_ms=1000)
    network.set_parameters([early, network.get_leader(3)], timeout_ms=1500)
    network.run_to_round(2)
    network.stop_node(dead)
    network.stop_node(second_dead)
    network.start_node(abstaining)
    assert network.run_to_round(5) < 2
    assert ABSTENTION_GROUP not in dict(network.list_sent(SignalCertificate)[0].groups)


@pytest.mark.parametrize(
    ("groups", "is_valid"),
    [
        ([(ABSTENTION_GROUP, range(4))], False),
        ([(ABSTENTION_GROUP, range(5))], True),
        ([(ABSTENTION_GROUP, range(2)), (3, range(2, 5))], True),
        ([(SIGNAL_GROUP, range(1)), (ABSTENTION_GROUP, range(1, 8))], False),
        ([(SIGNAL_GROUP, range(1)), (ABSTENTION_GROUP, range(1, 9))], True),
    ],
)
def test_signals_count_only_toward_a_quorum(groups, is_valid):
    certificate = build_tc(4, *groups, certificate_type=SignalCertificate)
    assert VERIFIER.is_valid_signal_certificate(certificate) == is_valid


@pytest.mark.parametrize(
    "groups",
    [
        [(ABSTENTION_GROUP, range(13))],
        [(ABSTENTION_GROUP, range(1)), (3, range(1, 9))],
        [(3, range(5))],
    ],
)
def test_notices_and_blocking_sets_are_no_timeout_certificate(groups):
    assert not VERIFIER.is_valid_tc(build_tc(4, *groups))


def test_short_timeouts_of_restarted_nodes_end_the_view_after_their_notices():
    network = ScriptedNetwork(7)
    network.set_parameters(timeout_ms=6000)
    restarted, *others = list_followers(network)
    network.set_parameters([restarted, *others[:2]], timeout_ms=1000)
    network.run_to_round(2)
    network.start_node(restarted)
    network.run_to_round(8)
    network.stop_node(network.get_leader(3))
    assert network.run_to_round(13) < 2
