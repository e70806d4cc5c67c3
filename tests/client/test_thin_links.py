"""The library builds no request that the links cannot commit."""

import asyncio

import pytest

import gact
from gact.client.pacing import MAX_BATCH_BYTES, compute_batch_bytes
from gact.errors import InputError
from tests.client.test_library import run_gact
from tests.support.client_network import ClientNetwork, add_command, build_initial_get


@pytest.mark.parametrize("egress_bytes_per_s", [12_500, 1_250_000, 1_250_000_000])
def test_only_a_single_command_makes_a_request_larger_than_a_batch(egress_bytes_per_s):
    network = ClientNetwork(egress_bytes_per_s=egress_bytes_per_s)
    queue, batch_bytes = network.attach_queue(), compute_batch_bytes(network.config)
    sizes = [*[300] * 150, MAX_BATCH_BYTES, *[300] * 50]
    puts = [add_command(queue, b"k", bytes(size)) for size in sizes]
    network.run_until(puts[-1].done, 60)
    network.run_for(1)  # followers commit one round after the leader
    expected = [build_initial_get(1), *((b"k", bytes(size)) for size in sizes)]
    assert network.list_committed_commands() == expected
    requests = network.list_committed_requests()
    assert [item.command_count for item in requests if item.size_bytes > batch_bytes] == [1]
    assert batch_bytes <= max(egress_bytes_per_s // 32, 2048)


@pytest.mark.live
def test_backlog_on_thin_links_is_acknowledged_and_blocks_no_other_client(tmp_path):
    directory = tmp_path / "cluster"

    async def write_keys():
        async with (
            gact.AsyncClient(directory, timeout_s=200) as busy,
            gact.AsyncClient(directory) as other,
        ):
            with pytest.raises(InputError, match=r"network\.bandwidth_mbit_per_s .* at most"):
                await busy.put(b"large", bytes(1 << 20))
            puts = asyncio.gather(*(busy.put(b"%d" % key, bytes(10_000)) for key in range(250)))
            for key in range(3):
                await other.put(b"other-%d" % key, b"value")
            assert not puts.done()
            await puts
            assert await other.get(b"249") == bytes(10_000)

    options = ("--nodes", 16, "--advisor", "none", "--set", "network.bandwidth_mbit_per_s=10")
    try:
        result = run_gact("cluster", "up", "--directory", directory, *options)
        assert result.returncode == 0, result.stderr
        asyncio.run(write_keys())
    finally:
        run_gact("cluster", "down", "--directory", directory)
