from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from gact.core.config import NO_NODE
from gact.crypto.scheme import MAX_SIGNATURE_BYTES
from gact.node.node import NodeEnvironment
from gact.replication.messages.rounds import Vote
from gact.replication.quorum.accumulator import Accumulator
from gact.replication.quorum.statements import build_group_statement, sign_statement
from tests.replication.builders import NETWORK, QUORUM, build_tc

get_statement = partial(build_group_statement, NETWORK.config, 12)


class Collector:
    def __init__(self, groups=()):
        self.accumulator = Accumulator("test")
        self.environment = NodeEnvironment(0, NETWORK.logics[0], None)
        self.replica = SimpleNamespace(
            shared=NETWORK.shared,
            config=NETWORK.config,
            environment=self.environment,
            effects=[],
            proofs=(),
        )
        for sender, group in enumerate(groups):
            assert self.add_share(sender, group)

    def add_share(self, sender, group, **fields):
        signatures = sign_statement(NETWORK.scheme.get_signer(sender), get_statement(group))
        message = replace(Vote(12, b"", NO_NODE, *signatures), **fields)
        self.environment.sender, self.environment.event = sender, message
        return self.accumulator.add_share(self.replica, group, message, get_statement)

    def aggregate_quorum(self, **keywords):
        return self.accumulator.aggregate_quorum(self.replica, get_statement, **keywords)

    def count_senders(self):
        return self.environment[self.accumulator.sender_count]


def build_aggregate(*groups):
    tc = build_tc(12, *groups)
    return dict(tc.groups), tc.signature


def test_later_share_replaces_that_of_the_same_sender():
    collector = Collector([0] * 8)
    assert collector.add_share(7, 1)
    assert (collector.count_senders(), collector.aggregate_quorum()) == (8, None)
    assert collector.add_share(8, 1)
    assert collector.aggregate_quorum() == build_aggregate((0, range(7)), (1, [7, 8]))
    assert collector.aggregate_quorum(min_group=1) is None


def test_only_the_eight_largest_groups_count():
    collector = Collector(range(9))
    assert collector.aggregate_quorum() is None
    assert collector.add_share(9, 8)
    expected = build_aggregate(*[(node, [node]) for node in range(7)], (8, [8, 9]))
    assert collector.aggregate_quorum() == expected


def test_removed_shares_do_not_count():
    collector = Collector([0] * 9 + [1] * 3)
    accumulator, environment = collector.accumulator, collector.environment
    assert accumulator.count_group(environment, 1) == 3
    accumulator.remove_group(environment, 1)
    assert collector.count_senders() == 9
    assert collector.aggregate_quorum() == build_aggregate((0, QUORUM))
    accumulator.clear_shares(environment)
    assert collector.add_share(0, 0)
    assert (collector.count_senders(), collector.aggregate_quorum()) == (1, None)


@pytest.mark.parametrize("excess_bytes", [0, 1])
def test_oversized_signatures_are_refused(excess_bytes):
    share, signature = bytes(MAX_SIGNATURE_BYTES), bytes(MAX_SIGNATURE_BYTES + excess_bytes)
    assert Collector().add_share(0, 0, share=share, signature=signature) == (excess_bytes == 0)


def test_invalid_share_bans_its_sender_and_later_shares_are_screened():
    collector = Collector([0] * 8)
    assert collector.add_share(12, 0, share=bytes(8))
    assert (collector.aggregate_quorum(), collector.count_senders()) == (None, 8)
    assert not collector.add_share(12, 0)
    assert not collector.add_share(11, 0, share=bytes(8))
    assert collector.add_share(8, 0)
    assert collector.aggregate_quorum() == build_aggregate((0, QUORUM))
    assert [effect.value for effect in collector.replica.effects] == [12, 11]
