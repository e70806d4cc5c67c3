import pytest

from tests.replication.test_sync_under_load import LoadedCluster

DEADLINE_S = 50.4  # the progress deadline with one faulty leader


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="queued blocks precede all messages")
def test_cluster_commits_when_it_needs_a_node_that_lags_behind_a_slow_link():
    cluster = LoadedCluster(0.7, store_bytes=100_000, value_bytes=1_000_000, interval_s=14)
    cluster.run_for(90)
    network = cluster.network
    network.stop_node(1)
    cluster.run_for(1)
    height = network.get_height(2)
    cluster.run_for(DEADLINE_S)
    assert network.get_height(2) > height
