import pytest

from tests.consensus.test_sync_under_load import IngressLink
from tests.support.scripted_network import SECOND, ScriptedNetwork

DEADLINE_S = 75.6  # the progress deadline with four faulty leaders


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="each block is requested many times")
def test_cluster_commits_when_it_needs_a_node_that_lags_behind_an_idle_slow_link():
    """Node 0 lacks three blocks of 1 MB, which need 24 s on its link."""
    network = ScriptedNetwork(13, snapshot_interval_bytes=12 << 20)
    network.run_until_commits(3)
    network.stop_node(0)
    for _ in range(3):
        network.submit_requests(network.build_request(command_count=1, value=bytes(1_000_000)))
        network.run_until_commits(3)
    network.run_until_commits(10)
    for node in range(2, 6):
        network.stop_node(node)
    network.run_for(1)
    link, target_height = IngressLink(network, mbit_per_s=1), network.get_height(1) + 2
    network.start_node(0)
    deadline_us = network.now_us + DEADLINE_S * SECOND
    while network.get_height(0) < target_height:
        if network.now_us >= deadline_us:
            raise TimeoutError(f"node 0 is at height {network.get_height(0)} of {target_height}")
        link.run_step()
