import copy

import pytest

from tests.support.scripted_network import ScriptedNetwork


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="a certified snapshot above a node's log in round and height proves no conflict",
)
def test_node_with_an_abandoned_history_does_not_replace_the_log_of_its_peers():
    network = ScriptedNetwork(snapshot_interval_block_count=8)
    peers = (1, 2, 3)

    def has_later_put(node):
        return b"later" in b"".join(network.disks[node].checkpoint.snapshot.chunks)

    network.run_until_commits(2)
    backups = copy.deepcopy(network.disks)
    network.submit_requests(network.build_request(value=b"abandoned"))
    network.run_until_commits(100, timeout_s=600)
    for node in peers:
        network.stop_node(node)
    network.run_for(1)  # discards the messages in flight
    network.stop_node(0)
    for node in peers:  # version 0.2.0 restored within the epoch
        network.disks[node] = backups[node]
        network.start_node(node)
    network.run_until_commits(2)
    network.submit_requests(network.build_request(session=1, value=b"later"))
    network.run_until_commits(20, timeout_s=600)
    assert all(map(has_later_put, peers))
    network.start_node(0)
    network.run_for(10)
    if not all(map(has_later_put, peers)):
        pytest.fail("a peer's checkpoint lacks the put that followed the restore")
