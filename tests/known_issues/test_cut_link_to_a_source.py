import pytest

from gact.consensus.messages import ChunkResponse, SyncResponse
from tests.consensus.test_sync_duplicates import build_halted_network


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="f + 1 silent sources look busy")
def test_catch_up_uses_other_sources_if_a_link_stays_cut_beside_f_stopped_nodes():
    for source in (1, 3):
        network = build_halted_network(node_count=4)
        network.drop_messages(lambda _, __, message: type(message) in (SyncResponse, ChunkResponse))
        network.start_node(0)
        network.run_for(15)
        target_height = network.get_height(1)
        link = {0, source}
        network.drop_messages(lambda sender, receiver, _, link=link: {sender, receiver} == link)
        network.run_for(40)
        assert network.get_height(0) >= target_height
