"""A shortened timeout only signals; a quorum of signals makes every node give up the view."""

import pytest
from msgspec.structs import replace

from gact.consensus.safety_rules import sign_signal
from gact.core.effects import Multicast, Persist
from gact.replication.messages.blocks import Certificates, Proposal, TimeoutCertificate
from gact.replication.messages.rounds import (
    SIGNAL_GROUP,
    SignalCertificate,
    Timeout,
    TimeoutSignal,
    Vote,
)
from tests.support.scripted_network import ScriptedDecision, ScriptedNetwork


def shorten_timeouts(network, nodes=None, timeout_ms=100):
    network.set_parameters(nodes, timeout_ms=timeout_ms, binding_timeout_ms=2000)


def withhold_certificate(network):
    """Return a signal certificate for round 2 that no running node has seen."""
    collector = network.get_leader(3)
    shorten_timeouts(network)
    network.drop_messages(
        lambda sender, destination, message: (
            (isinstance(message, TimeoutSignal) and destination != collector) or sender == collector
        )
    )
    network.run_until(lambda: network.list_sent(SignalCertificate))
    network.stop_node(collector)
    network.set_parameters(timeout_ms=2000)
    certificate = network.list_sent(SignalCertificate)[0]
    assert certificate.round == 2
    return collector, certificate


def test_nodes_that_could_deny_a_qc_keep_voting_after_their_shortened_timeout():
    network = ScriptedNetwork(7)
    shorten_timeouts(network, range(4))
    assert network.run_to_round(13) < 5
    assert network.list_sent(TimeoutSignal)
    assert not network.list_sent(Timeout | SignalCertificate)
    assert [vote.round for vote in network.list_sent(Vote, 0)][:12] == list(range(1, 13))


@pytest.mark.parametrize(("signal_count", "expected_s"), [(4, 2.0), (5, 0.6)])
def test_dead_leader_is_replaced_early_at_exactly_a_quorum_of_signals(signal_count, expected_s):
    network = ScriptedNetwork(7)
    dead = network.get_leader(2)
    network.stop_node(dead)
    shorten_timeouts(network, list(network.nodes)[:signal_count], 600)
    network.run_to_round(5)
    assert network.run_to_round(9) == pytest.approx(expected_s, abs=0.02)


def test_node_with_the_baseline_timeout_is_forced_and_syncs_before_its_timeout():
    network = ScriptedNetwork(7)
    collector, certificate = withhold_certificate(network)
    decision, persist, send = network.deliver(collector, network.get_leader(5), certificate)
    assert type(decision) is ScriptedDecision
    assert (decision.observation.trigger, decision.observation.is_timeout_forced) == (
        "timeout",
        True,
    )
    assert (type(persist), persist.sync, persist.record.voted_round) == (Persist, True, 4)
    assert (type(send), send.message.cause) == (Multicast, certificate)
    assert not network.deliver(collector, network.get_leader(5), certificate)


def test_certificate_shown_to_a_few_nodes_just_before_a_qc_does_not_stall_the_view():
    network = ScriptedNetwork(7)
    collector, certificate = withhold_certificate(network)
    network.run_until(lambda: network.list_sent(Proposal)[-1].header.round == 3)
    victims = set(network.nodes) - set(map(network.get_leader, range(1, 5)))
    for victim in sorted(victims)[:2]:
        assert network.deliver(collector, victim, certificate)
    assert network.run_to_round(5) < 0.02


def test_timeouts_count_toward_a_signal_certificate():
    network = ScriptedNetwork(7)
    network.stop_node(network.get_leader(2))
    network.run_to_round(4)
    nodes = list(network.nodes)
    network.set_parameters(nodes[:1], timeout_ms=500)
    shorten_timeouts(network, nodes[1:4], 600)
    network.set_parameters(nodes[4:5], timeout_ms=700)
    assert network.run_to_round(9) < 0.4 + 0.72
    assert [group for group, _ in network.list_sent(SignalCertificate)[0].groups] == [
        SIGNAL_GROUP,
        4,
    ]


@pytest.mark.parametrize("group", [SIGNAL_GROUP, 0, 3])
def test_signals_are_not_a_timeout_certificate(group):
    network = ScriptedNetwork(7)
    network.run_to_round(3)
    shorten_timeouts(network)
    network.run_until(lambda: network.list_sent(SignalCertificate))
    signals = network.list_sent(SignalCertificate)[0]
    assert signals.round == 4
    tc = TimeoutCertificate(4, ((group, signals.groups[0][1]),), signals.signature)
    assert not network.shared.verifier.is_valid_tc(tc)


def test_signals_that_are_resent_as_timeouts_form_no_timeout_certificate():
    network = ScriptedNetwork(7)
    network.run_to_round(4)
    collector = network.get_leader(2)
    certificates = Certificates(replace(network.shared.genesis_qc, round=SIGNAL_GROUP), None)
    entry = network.get_replica(collector).entry
    for node_id in network.nodes:
        signal = sign_signal(network.scheme.get_signer(node_id), network.config.cluster_id, entry)
        timeout = Timeout(4, certificates, signal.share, signal.signature)
        network.deliver(node_id, collector, timeout)
    assert not network.list_trace_events("view_change")
    assert all(item.entry_tc is None for item in network.list_sent(Certificates))


def test_altered_or_outdated_certificate_is_ignored():
    network = ScriptedNetwork(7)
    collector, certificate = withhold_certificate(network)
    node = network.get_leader(5)
    for altered in (
        replace(certificate, round=1),
        replace(certificate, signature=bytes(8)),
        replace(certificate, groups=()),
        replace(certificate, groups=((0, certificate.groups[0][1]),)),
    ):
        assert not network.deliver(collector, node, altered)
    network.run_to_round(5)
    assert not network.deliver(collector, node, certificate)
