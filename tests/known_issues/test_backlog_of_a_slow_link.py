import pytest

from tests.consensus.test_sync_under_load import LoadedCluster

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


STAYS_BEHIND = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each snapshot lengthens the queue"
)


@pytest.mark.parametrize("store_mb", [pytest.param(3, marks=STAYS_BEHIND), 4])
def test_node_catches_up_under_a_load_of_four_fifths_of_its_link(store_mb):
    settings = {"node_count": 7, "snapshot_interval_bytes": 12 << 20}
    cluster = LoadedCluster(1, store_mb * 10**6, value_bytes=200_000, interval_s=2, **settings)
    # Three times the store's time on the free bandwidth.
    cluster.run_until_caught_up(timeout_s=120 * store_mb)
