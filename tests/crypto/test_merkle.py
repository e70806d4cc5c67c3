"""The digest caches retain their arguments, which may come from a Byzantine node."""

import sys

from msgspec.structs import replace

from gact.replication.sync.snapshot_transfer import is_valid_offer
from gact.state.commands import SessionHead
from tests.support.scripted_network import ScriptedNetwork


def test_oversized_digest_in_a_snapshot_offer_is_not_retained():
    network, digest = ScriptedNetwork(snapshot_interval_block_count=4), bytes(34)
    network.run_to_round(16)
    offer = network.nodes[0].state.replica.tree.checkpoint.offer
    reference_count = sys.getrefcount(digest)
    assert is_valid_offer(offer, network.shared)
    assert not is_valid_offer(
        replace(offer, heads=(SessionHead(1, digest), *offer.heads[1:])), network.shared
    )
    assert sys.getrefcount(digest) == reference_count
