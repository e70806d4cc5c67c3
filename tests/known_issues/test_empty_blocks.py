import pytest

from gact.replication.messages.rounds import Vote
from tests.support.scripted_network import ScriptedNetwork


@pytest.mark.xfail(strict=True, reason="a certified block may be locked, so leaders extend it")
def test_uncommitted_blocks_are_bounded_while_each_view_certifies_one():
    network = ScriptedNetwork()
    network.drop_messages(lambda _, __, message: type(message) is Vote and message.round % 4 != 1)
    block_counts = []
    for view in (40, 80):
        network.run_to_round(4 * view + 1, timeout_s=600)
        block_counts.append(len(network.get_replica(0).tree.blocks))
    assert block_counts[1] <= block_counts[0] + 16
