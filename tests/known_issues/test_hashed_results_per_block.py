"""A node hashes all read results of a block in one step, during which it commits nothing else."""

import pytest

from gact.core.config import MAX_RESULT_BYTES
from gact.state.result_chains import ResultChains
from tests.support.client_network import add_command
from tests.support.limited_network import LimitedNetwork


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="results are bounded per session")
def test_read_results_of_one_block_have_a_bounded_total(monkeypatch):
    add_block, result_sizes_bytes = ResultChains.add_block, []

    def measure_block(chains, height, requests, reads):
        result_sizes_bytes.append(len(reads.defer_values(slice(None))))
        return add_block(chains, height, requests, reads)

    network = LimitedNetwork(4, max_admitted_bytes=2 << 20)
    queues = [network.attach_session(session) for session in range(16)]
    for queue in queues:
        network.execute_command(queue, b"other", b"")
    network.execute_command(queues[0], b"key", bytes(1_000_000))
    monkeypatch.setattr(ResultChains, "add_block", measure_block)
    gets = [add_command(queue, b"key") for queue in queues for _ in range(8)]
    limit_bytes = 8 * MAX_RESULT_BYTES
    network.run_until(
        lambda: max(result_sizes_bytes, default=0) > limit_bytes or all(get.done() for get in gets)
    )
    assert max(result_sizes_bytes) <= limit_bytes
