"""A node hashes all read results of a block in one step, during which it commits nothing else."""

import pytest

from gact.consensus import proposer
from gact.core.config import MAX_RESULT_BYTES
from gact.state.result_chains import ResultChains
from tests.support.client_network import add_command
from tests.support.limited_network import LimitedNetwork


@pytest.mark.parametrize("has_faulty_leaders", [False, True])
def test_read_results_of_one_block_have_a_bounded_total(monkeypatch, has_faulty_leaders):
    add_block, result_sizes_bytes = ResultChains.add_block, []

    def measure_block(chains, height, requests, reads):
        result_sizes_bytes.append(len(reads.defer_values(slice(None))))
        return add_block(chains, height, requests, reads)

    network = LimitedNetwork(4)
    queues = [network.attach_session(session) for session in range(16)]
    for queue in queues:
        network.execute_command(queue, b"other", b"")
    network.execute_command(queues[0], b"key", bytes(1_000_000))
    monkeypatch.setattr(ResultChains, "add_block", measure_block)
    gets = [add_command(queue, b"key") for queue in queues for _ in range(8)]
    if has_faulty_leaders:
        with monkeypatch.context() as patch:
            patch.setattr(proposer, "limit_results", lambda *arguments: arguments[3])
            network.run_until(lambda: network.list_trace_events("view_change"))
    limit_bytes = 8 * MAX_RESULT_BYTES
    network.run_until(
        lambda: max(result_sizes_bytes, default=0) > limit_bytes or all(get.done() for get in gets)
    )
    assert max(result_sizes_bytes) <= limit_bytes


@pytest.mark.parametrize("delay_s", [0, 0.4, 0.8])
def test_values_of_uncommitted_puts_count_and_small_gets_do_not_wait(monkeypatch, delay_s):
    add_block, result_sizes_bytes = ResultChains.add_block, []

    def measure_block(chains, height, requests, reads):
        result_sizes_bytes.append(len(reads.defer_values(slice(None))))
        return add_block(chains, height, requests, reads)

    network = LimitedNetwork(4, max_admitted_bytes=2 << 20)
    writer, small_reader, *readers = queues = [network.attach_session(item) for item in range(16)]
    for queue in queues:
        network.execute_command(queue, b"other", b"")
    monkeypatch.setattr(ResultChains, "add_block", measure_block)
    add_command(writer, b"key", value := bytes(100_000))
    network.run_for(delay_s)
    gets = [add_command(queue, b"key") for queue in readers for _ in range(80)]
    small_get = add_command(small_reader, b"other")
    network.run_until(small_get.done)
    assert not all(get.done() for get in gets)
    network.run_until(lambda: all(get.done() for get in gets))
    assert 7 * MAX_RESULT_BYTES < max(result_sizes_bytes) <= 8 * MAX_RESULT_BYTES
    assert all(get.result() == value for get in gets)
