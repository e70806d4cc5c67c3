"""The bounds on a restart poll's result, and a collector's successive polls."""

from types import SimpleNamespace

import pytest

from gact.consensus.restart.poll import is_valid_result, list_collectors
from gact.replication.messages.restart import Poll, PollAnswer, PollQuery, PollResult
from tests.replication.builders import NETWORK, QUORUM, encode_nodes
from tests.support.scripted_network import ScriptedNetwork


@pytest.mark.parametrize(
    ("signer_groups", "fields", "is_valid"),
    [
        ([range(5), range(5, 9)], {}, True),
        ([range(1, 9)], {}, False),
        ([[*range(8), 13]], {}, False),
        ([QUORUM] * 8, {"path": (bytes(32),) * 4, "signature": bytes(256)}, True),
        ([QUORUM] * 9, {}, False),
        ([QUORUM], {"path": (bytes(32),) * 5}, False),
        ([QUORUM], {"path": (bytes(31),)}, False),
        ([QUORUM], {"signature": bytes(257)}, False),
        ([], {"groups": ((1, encode_nodes(QUORUM) + b"\0"),)}, False),
    ],
)
def test_result_is_bounded_whatever_the_scheme_accepts(signer_groups, fields, is_valid):
    shared = SimpleNamespace(scheme=SimpleNamespace(verify_aggregate=lambda *_: True))
    replica = SimpleNamespace(
        config=NETWORK.config, entry=NETWORK.get_replica(0).entry, shared=shared
    )
    groups = tuple((1, encode_nodes(nodes)) for nodes in signer_groups)
    fields = {"path": (), "groups": groups, "signature": b"", **fields}
    result = PollResult(0, certificates=replica.entry.certificates, **fields)
    assert is_valid_result(replica, result, b"nonce") == is_valid


def test_request_during_an_open_poll_is_served_by_the_next_one():
    network = ScriptedNetwork(40)
    collector = list_collectors(network.shared.schedule)[0]
    network.deliver(1, collector, PollQuery(b"first"))
    network.run_until(lambda: network.list_sent(Poll))
    network.deliver(2, collector, PollQuery(b"second"))
    duration_s = network.run_until(lambda: len(network.list_sent(PollResult)) == 2, timeout_s=1)
    assert duration_s == pytest.approx(0.5, abs=0.01)
    assert len({poll.root for poll in network.list_sent(Poll)}) == 2


def test_poll_without_a_quorum_is_sent_four_times_to_nodes_that_have_not_answered():
    network = ScriptedNetwork(40)
    network.drop_messages(lambda sender, _, message: type(message) is PollAnswer and sender > 0)
    network.deliver(1, list_collectors(network.shared.schedule)[0], PollQuery(b"nonce"))
    network.run_for(3)
    assert [len(network.list_sent(PollAnswer, node)) for node in (0, 1)] == [1, 4]
