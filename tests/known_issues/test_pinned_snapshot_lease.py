import random

import pytest

from gact.replication.messages.sync import ChunkQuery
from tests.replication.test_sync_limits import build_network_with_snapshot

IS_DISPLACED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a source retains only two older snapshots"
)


@pytest.mark.parametrize("is_faulty", [False, pytest.param(True, marks=IS_DISPLACED)])
def test_long_transfer_finishes_while_a_member_renews_every_lease(is_faulty):
    """The transfer outlasts several snapshots, and each of them has a new value."""
    generator, heights = random.Random(1), set()
    network = build_network_with_snapshot(generator.randbytes(500_000), egress_bytes_per_s=200_000)
    for step in range(200):
        if step == 20:
            network.start_node(0)
        request = network.build_request(command_count=1, value=generator.randbytes(500_000))
        network.submit_requests(request, nodes=[1, 2, 3])
        heights.add(network.get_replica(1).tree.checkpoint_height)
        if is_faulty:
            network.drop_messages(lambda sender, destination, _: (sender, destination) == (3, 0))
            for source in (1, 2):
                for height in (min(heights), max(heights)):
                    network.deliver(3, source, ChunkQuery(height, 0))
        network.run_for(1)
        network.transcript.clear()
    assert network.get_height(0) > 0
