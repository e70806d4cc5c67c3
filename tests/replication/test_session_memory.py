"""A committed block costs no memory per session."""

import tracemalloc

import pytest

from gact.consensus.restart.epochs import SurvivingBlocks
from gact.replication.shared import SharedWork
from tests.support.scripted_network import ScriptedNetwork

BLOCK_COUNT = 60
SESSION_COUNT = 1024


@pytest.mark.parametrize("load", ["idle", "puts", "gets"])
def test_memory_per_block_does_not_grow_with_the_session_count(load):
    network = ScriptedNetwork(session_count=SESSION_COUNT)

    def measure_memory_after_commits(block_count):
        for _ in range(block_count):
            if load != "idle":
                request = network.build_request(value=b"v" if load == "puts" else None)
                network.submit_requests(request)
            network.run_until_commits()
        network.transcript.clear()
        return tracemalloc.get_traced_memory()[0]

    tracemalloc.start()
    try:
        start_bytes = measure_memory_after_commits(10)
        added_bytes = measure_memory_after_commits(BLOCK_COUNT) - start_bytes
    finally:
        tracemalloc.stop()
    assert network.get_replica(0).tree.checkpoint is None
    assert added_bytes / BLOCK_COUNT < 24 * SESSION_COUNT  # a table has at least 48 B per session


def test_recovery_holds_few_blocks_at_a_time():
    network = ScriptedNetwork(session_count=SESSION_COUNT)
    network.run_until_commits(BLOCK_COUNT)
    surviving = SurvivingBlocks(SharedWork(network.config, network.scheme))
    surviving.add_disk(network.disks[0].recover_synced())
    tracemalloc.start()
    try:
        assert surviving.execute_highest_chain().tip.block.height >= BLOCK_COUNT
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes / BLOCK_COUNT < 24 * SESSION_COUNT
