import pytest

from tests.consensus.test_sync_under_load import STEP_S, LoadedCluster

DEADLINE_S = 50.4  # the progress deadline with one faulty leader


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a silent source holds each query")
def test_cluster_commits_after_a_slow_link_becomes_fast_and_a_source_stops():
    cluster = LoadedCluster(1, store_bytes=100_000, value_bytes=1_000_000, interval_s=10)
    for _ in range(round(60 / STEP_S)):
        cluster.run_step()
    network = cluster.network
    network.drop_messages(lambda *_: False)
    network.stop_node(1)
    network.run_for(1)
    height = network.get_height(2)
    network.run_for(DEADLINE_S)
    assert network.get_height(2) > height
