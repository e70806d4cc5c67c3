import pytest

from tests.consensus.test_sync_duplicates import DEADLINE_S, build_halted_network
from tests.consensus.test_sync_under_load import STEP_S, IngressLink


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="several peers send the first block")
def test_cluster_commits_when_a_lagging_node_needs_20_s_for_each_of_three_blocks():
    network = build_halted_network()
    link, height = IngressLink(network, mbit_per_s=0.4), network.get_height(1)
    network.start_node(0)
    for _ in range(round(DEADLINE_S / STEP_S)):
        link.run_step()
    assert network.get_height(1) > height
